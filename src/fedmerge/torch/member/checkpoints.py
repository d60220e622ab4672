"""Makes a round's progress a part of the optimizer's state dictionary, and so of an ordinary checkpoint.

The progress is one string in the first parameter group. Unlike an entry of ``state`` or a new top-level key,
that passes through ``torch.distributed.checkpoint``, ``weights_only`` loading and optimizer wrappers, and an
optimizer keeps it if it is loaded before ``attach_optimizer``.
"""

from collections.abc import Callable, Mapping, Sequence
from typing import Any

import torch
from torch import Tensor, nn

from fedmerge.formats.schema import StoredRecord
from fedmerge.torch.member.optimizers import replace_hooks, supports_hooks
from fedmerge.torch.model.sharding import get_local_tensor, is_distributed_tensor
from fedmerge.torch.model.state import get_parameters

_GROUP_KEY = "fedmerge_progress"
_COMPARED_ELEMENT_COUNT = 4096


class RoundProgress(StoredRecord):
    """What the steps from ``base`` have accumulated. It is the same on all ranks.

    Only ``cancelled_margin`` is each rank's own estimate, and any of them serves all ranks.
    """

    base: str
    training_id: str | None = None
    rate_sums: Mapping[str, float] = {}
    step_counts: Mapping[str, int] = {}
    estimated_counts: Mapping[str, float] = {}
    trained_counts: Mapping[str, float] = {}
    changed_names: tuple[str, ...] = ()
    cancelled_margin: float | None = None

    @property
    def has_steps(self) -> bool:
        return any(self.rate_sums.values())


def attach_progress(
    optimizers: Sequence[Any],
    get_progress: Callable[[], RoundProgress | None],
    restore_progress: Callable[[RoundProgress], None],
) -> None:
    """Hook ``state_dict`` and ``load_state_dict`` of an optimizer and its wrappers."""

    def save_entry(_optimizer: Any, state_dict: dict[str, Any]) -> None:
        progress = get_progress()
        state_dict["param_groups"][0][_GROUP_KEY] = progress.model_dump_json() if progress else ""

    def load_entry(optimizer: Any) -> None:
        group = optimizer.param_groups[0]
        text, group[_GROUP_KEY] = group.get(_GROUP_KEY), ""  # A flattened checkpoint loads only known keys.
        if text:
            restore_progress(
                RoundProgress.parse_document(text, "invalid_checkpoint", "The optimizer's state")
            )

    for optimizer in optimizers:
        load_entry(optimizer)
        if supports_hooks(optimizer):
            replace_hooks(optimizer, "saving", optimizer.register_state_dict_post_hook(save_entry))
            replace_hooks(optimizer, "loading", optimizer.register_load_state_dict_post_hook(load_entry))


class WeightExcerpt:
    """The first elements of each parameter, which rank 0 still holds after ``fully_shard``."""

    def __init__(self, model: nn.Module) -> None:
        self._model = model
        self._values = self._read_values()

    def _read_values(self) -> dict[str, Tensor]:
        return {
            name: get_local_tensor(parameter.detach())
            .flatten()[:_COMPARED_ELEMENT_COUNT]
            .to("cpu", copy=True)
            for name, parameter in get_parameters(self._model).items()
            if parameter.requires_grad
        }

    def list_changed_names(self) -> tuple[str, ...]:
        """List the parameters whose change outlasts the rounding to bfloat16 and that to float16.

        Sharded parameters are omitted, because the result must be the same on all ranks.
        """
        parameters = get_parameters(self._model)
        return tuple(
            name
            for name, values in self._read_values().items()
            if name in self._values
            and not is_distributed_tensor(parameters[name])
            and not any(
                torch.equal(values.real.to(dtype), self._values[name].to(values).real.to(dtype))
                for dtype in (torch.bfloat16, torch.float16)
            )
        )

    def select_identical_names(self, names: Sequence[str]) -> list[str]:
        """Return those of ``names`` whose parameters have their values at construction."""
        selected_names = self._values.keys() & names
        return [
            name
            for name, values in self._read_values().items()
            if name in selected_names and torch.equal(values, self._values[name].to(values))
        ]

    def has_changed(self, tolerance: float) -> bool:
        """Return whether an element differs from its value at construction by more than ``tolerance``."""
        return any(
            not torch.allclose(values, self._values[name][: len(values)].to(values), tolerance, tolerance)
            for name, values in self._read_values().items()
            if name in self._values
        )
