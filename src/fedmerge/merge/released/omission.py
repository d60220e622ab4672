"""Presents reduced updates to the tasks as whole ones. No other module resolves an omitted tensor.

An omitted weight reads as that of the input's base, and omitted importance as 0. Where other inputs trained
the layer, ``averaging/importance_sources.py`` replaces that importance.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from functools import cache, partial

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.update_schema import (
    OMITTED_PREFIX,
    WEIGHT_PREFIX,
    find_omitted_names,
    list_expected_tensors,
    list_omitted_keys,
)
from fedmerge.merge.graph import (
    BASE_INDEX,
    MergePlan,
    Rows,
    TaskGraph,
    TensorReference,
    select_rows,
)
from fedmerge.merge.released.views import ContextView, apply_view


def is_omitted(plan: MergePlan, index: int, name: str | None) -> bool:
    return f"{OMITTED_PREFIX}{name}" in plan.inputs[index].keys


def is_omitted_by_all(plan: MergePlan, names: Iterable[str | None]) -> bool:
    """Return whether every input omits all of the tensors ``names``, which are then the base's."""
    return all(is_omitted(plan, index, name) for name in names for index in range(len(plan.inputs)))


def resolve_omissions(plan: MergePlan, graph: TaskGraph) -> TaskGraph:
    """Return ``graph`` for a plan that may have reduced inputs. Such a plan must have a base."""
    list_keys = cache(lambda keys: list_omitted_keys(plan.spec, find_omitted_names(keys)))
    omitted_keys = {index: keys for index, item in enumerate(plan.inputs) if (keys := list_keys(item.keys))}
    if not omitted_keys:
        return graph
    expected = list_expected_tensors(plan.spec, plan.settings.importance)
    omissions = _Omissions(plan, omitted_keys, {key: item.resolve_shape(1) for key, item in expected.items()})
    create_view = partial(_ResolvingContext, omissions=omissions)
    return apply_view(graph, graph.tasks.values(), create_view, omissions.list_sources)


@dataclass(frozen=True)
class _Omissions:
    """``keys`` is by input index, and ``shapes`` by tensor key."""

    plan: MergePlan
    keys: Mapping[int, frozenset[str]]
    shapes: Mapping[str, tuple[int, ...]]

    def list_sources(self, reference: TensorReference) -> list[TensorReference]:
        """Return the stored tensor that holds the values of ``reference``, or none if they are 0."""
        index, key = reference
        if key not in self.keys.get(index, ()):
            return [reference]
        if not key.startswith(WEIGHT_PREFIX):
            return []
        # Rebasing turns an unchanged tensor into the plan's base, so that stands in for a lost old base.
        base_index = self.plan.get_base_index(index)
        return [TensorReference(BASE_INDEX if base_index is None else base_index, key)]


@dataclass(frozen=True)
class _ResolvingContext(ContextView):
    omissions: _Omissions

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        if stored := self.omissions.list_sources(TensorReference(input_index, key)):
            return self.context.read_tensor(*stored[0], rows)
        return select_rows(np.zeros(self.omissions.shapes[key], np.float32), rows)
