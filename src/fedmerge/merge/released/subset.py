"""The view of a plan without its rejected inputs."""

from collections.abc import Sequence
from dataclasses import dataclass, replace

from fedmerge.formats.dtypes import Array
from fedmerge.merge.graph import MergePlan, Rows
from fedmerge.merge.released.views import ContextView


def select_inputs(plan: MergePlan, indices: Sequence[int]) -> MergePlan:
    """Return the plan of the inputs ``indices``, to be read through a ``SubsetContext``."""
    return replace(plan, inputs=tuple(plan.inputs[index] for index in indices))


@dataclass(frozen=True)
class SubsetContext(ContextView):
    """Presents the inputs ``indices`` of ``context`` as the inputs 0, 1, 2 and so on."""

    indices: Sequence[int]

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        index = input_index if input_index < 0 else self.indices[input_index]
        return self.context.read_tensor(index, key, rows)
