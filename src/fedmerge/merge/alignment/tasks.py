"""The functions of the alignment's tasks. A result holds int32 permutations (inputs, units) by group."""

import functools
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec, TensorSpec
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.alignment.attachments import Step
from fedmerge.merge.alignment.matching import BaseReader, InputReader, compute_references, match_group
from fedmerge.merge.alignment.pinning import (
    get_classes_key,
    get_movable_key,
    get_own_base_index,
    select_classes,
)
from fedmerge.merge.graph import BASE_INDEX, Arrays, MergePlan, TaskContext
from fedmerge.merge.kernels.matching import FlatTensor, flatten_tensor
from fedmerge.merge.permutation import Permutations, create_identity, is_identity

MOVABLE_KEY = "align/movable"
"""The task whose result says, by group, which inputs need matching. It is empty if none does."""

DISTANT_KEY = "align/distant"
"""The task whose result ``is_distant`` (inputs,) marks the inputs that the base replaces in references."""

AMBIGUITY_KEY = "align/ambiguity"
"""The task that says, by group, whose matches to their bases are not final. It is empty if all are."""

DECISION_KEY = "align/decision"
"""The task whose result is empty if the initial permutations are final."""

MOVED_KEY = "align/moved"
"""The task whose result is empty if every final permutation is the identity."""

Locations = Mapping[str, tuple[str, int]]
"""Where one input's permutations are: the task key and the row, by group. Absent groups keep their order."""


def read_permutations(context: TaskContext, locations: Locations) -> dict[str, Array]:
    """Return one input's permutations, without those of skipped tasks, which are the identity."""
    results = ((group, context.get_result(key), row) for group, (key, row) in locations.items())
    return {group: result[group][row] for group, result, row in results if result}


def run_conditionally(
    condition_key: str, function: Callable[[TaskContext], Arrays], context: TaskContext
) -> Arrays:
    return function(context) if context.get_result(condition_key) else {}


def merge_results(keys: Sequence[str], context: TaskContext) -> Arrays:
    return {name: array for key in keys for name, array in context.get_result(key).items()}


@dataclass(frozen=True)
class MatchInputs:
    """Runs ``steps`` for each of ``inputs``. ``reference_keys`` is by tensor name, or None for the base.

    With ``matches_own_base``, the reference is each input's own base, and the cost is the Euclidean one.
    With ``needs_ambiguity``, only the inputs that the result of ``AMBIGUITY_KEY`` marks are matched.
    """

    plan: MergePlan
    steps: Sequence[Step]
    inputs: Mapping[int, Locations]
    reference_keys: Mapping[str, str] | None
    movable_key: str
    matches_own_base: bool
    needs_ambiguity: bool

    def __call__(self, context: TaskContext) -> Arrays:
        @functools.cache
        def read_reference(base_index: int, name: str) -> FlatTensor:
            if self.reference_keys is None:
                return flatten_tensor(context.read_tensor(base_index, WEIGHT_PREFIX + name))
            return flatten_tensor(context.get_result(self.reference_keys[name])[name])

        movable = context.get_result(AMBIGUITY_KEY if self.needs_ambiguity else self.movable_key)
        result = {
            step.group: np.tile(create_identity(step.size), (len(self.inputs), 1)) for step in self.steps
        }
        for row, (input_index, locations) in enumerate(self.inputs.items()):
            reader = (BaseReader if self.matches_own_base else InputReader)(context, self.plan, input_index)
            base_index = get_own_base_index(self.plan, input_index) if self.matches_own_base else BASE_INDEX
            get_reference = functools.partial(read_reference, base_index)
            permutations = read_permutations(context, locations)
            for step in self.steps:
                is_movable = movable.get(get_movable_key(step.group))
                if is_movable is not None and is_movable[input_index]:
                    classes = context.get_result(self.movable_key).get(get_classes_key(step.group))
                    pair = None if classes is None else select_classes(classes, input_index)
                    permutations[step.group] = match_group(step, reader, get_reference, permutations, pair)
                if step.group in permutations:
                    result[step.group][row] = permutations[step.group]
        return result


@dataclass(frozen=True)
class AverageInputs:
    """Computes the references of ``tensors`` from ``inputs``. ``shares`` is by input index."""

    plan: MergePlan
    tensors: Sequence[tuple[LayerSpec, TensorSpec]]
    inputs: Mapping[int, Locations]
    shares: Sequence[float]
    groups: Sequence[str]
    has_base: bool

    def __call__(self, context: TaskContext) -> Arrays:
        keys = (get_movable_key(group) for group in self.groups)
        if context.get_result(AMBIGUITY_KEY if self.has_base else MOVABLE_KEY).keys().isdisjoint(keys):
            return {}

        def read_input(index: int) -> tuple[InputReader, float, Permutations]:
            if self.has_base and context.get_result(DISTANT_KEY)["is_distant"][index]:
                return BaseReader(context, self.plan, BASE_INDEX), self.shares[index], {}
            permutations = read_permutations(context, self.inputs[index])
            return InputReader(context, self.plan, index), self.shares[index], permutations

        return compute_references(self.tensors, map(read_input, self.inputs))


def stack_permutations(group: str, size: int, inputs: Sequence[Locations], context: TaskContext) -> Arrays:
    """Return the permutations of ``group`` for all inputs as one array."""
    identity = create_identity(size)
    return {group: np.stack([read_permutations(context, item).get(group, identity) for item in inputs])}


def decide_realignment(
    initial_keys: Sequence[str], min_moved_fraction: float, context: TaskContext
) -> Arrays:
    """Without a base: from a shared start hardly any unit moves, and a sweep would change nothing."""
    stacks = merge_results(initial_keys, context).values()
    moved_counts = np.sum([(stack != np.arange(stack.shape[1])).sum(axis=1) for stack in stacks], axis=0)
    is_moved = moved_counts > min_moved_fraction * sum(stack.shape[1] for stack in stacks)
    is_needed = is_moved.sum() >= min_moved_fraction * is_moved.size
    return {"moved_counts": moved_counts} if is_needed else {}


def find_moved_groups(final_keys: Sequence[str], context: TaskContext) -> Arrays:
    stacks = merge_results(final_keys, context)
    return {group: np.array(True) for group, stack in stacks.items() if not all(map(is_identity, stack))}


def select_permutations(
    group: str, size: int, inputs: Sequence[Locations], initial_key: str, context: TaskContext
) -> Arrays:
    if context.get_result(DECISION_KEY):
        return stack_permutations(group, size, inputs, context)
    return context.get_result(initial_key)
