"""The alignment's task graph.

A stage matches some inputs to a reference, the mean of other inputs. The schedule is written as a sequential
program; each task depends only on the permutations and references that it reads, so stages overlap as a
wavefront. How steps and inputs are packed into tasks never changes a result.
"""

import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial
from itertools import groupby
from typing import TypeVar

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec, TensorSpec
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.alignment import ambiguity, distances
from fedmerge.merge.alignment import tasks as functions
from fedmerge.merge.alignment.attachments import Step, list_steps
from fedmerge.merge.alignment.class_sample import ClassSample
from fedmerge.merge.alignment.parameters import AlignmentParameters
from fedmerge.merge.alignment.pinning import get_anchor_index, get_own_base_index
from fedmerge.merge.alignment.separation import (
    find_movable_inputs,
    find_uncertain_units,
    gather_uncertain_units,
    inspect_layer,
    list_separation_steps,
    measure_separations,
)
from fedmerge.merge.alignment.tasks import (
    AMBIGUITY_KEY,
    DECISION_KEY,
    DISTANT_KEY,
    MOVABLE_KEY,
    MOVED_KEY,
    Locations,
)
from fedmerge.merge.fusion import MAX_BATCH_SIZE, MAX_TINY_ELEMENT_COUNT
from fedmerge.merge.graph import BASE_INDEX, Arrays, MergePlan, Task, TaskContext
from fedmerge.merge.importance import list_importance_reads
from fedmerge.merge.memory import estimate_matching_bytes
from fedmerge.merge.permutation import create_identity, get_tensor_groups
from fedmerge.merge.reads import ReadBlock, ReadBlocks, join_reads

_TASK_SECONDS = 0.05
"""Work is packed into tasks of about this duration, which makes an executor's overhead negligible."""

_REALIGNMENT_TASK_SECONDS = 0.4
"""Larger, since from a shared start these tasks do nothing and only their number matters."""

_STREAMING_SECONDS_PER_ELEMENT = 1.5e-9
_STREAMING_SECONDS_PER_TENSOR = 3e-5

_Item = TypeVar("_Item")
_LayerTensors = list[tuple[LayerSpec, TensorSpec]]


@dataclass(frozen=True)
class Alignment:
    """``tasks`` is in topological order. ``result_keys[group]`` names the task with its permutations."""

    tasks: tuple[Task, ...]
    result_keys: Mapping[str, str]

    def get_dependencies(self, groups: Iterable[str]) -> tuple[str, ...]:
        """Return the task keys on which a caller of ``read_permutations`` for ``groups`` must depend."""
        return tuple(dict.fromkeys(self.result_keys[group] for group in groups if group in self.result_keys))

    def read_permutations(
        self, context: TaskContext, input_index: int, groups: Iterable[str]
    ) -> dict[str, Array]:
        """Return the final permutations of one input. A group that keeps its order may be absent."""
        return {
            group: context.get_result(self.result_keys[group])[group][input_index]
            for group in groups
            if group in self.result_keys
        }


def build_alignment(plan: MergePlan, shares: Sequence[float], parameters: AlignmentParameters) -> Alignment:
    """Return the tasks that align every input; none without a group, or for a single input without a base."""
    sample = ClassSample.from_plan(plan, parameters.max_class_count)
    plan = sample.create_plan()
    forward_steps, refinement_steps = list_steps(plan.spec)
    if (len(plan.inputs) < 2 and not plan.has_base) or not refinement_steps:
        return Alignment((), {})
    schedule = _Schedule(plan, shares, refinement_steps)
    schedule.add_pinning(refinement_steps)
    if len(plan.inputs) == 1 and not plan.inputs[0].age:
        result_keys = schedule.add_single_input(forward_steps + refinement_steps)
    else:
        result_keys = _add_stages(schedule, plan, forward_steps, refinement_steps, parameters)
    keys = tuple(result_keys.values())
    moved = Task(MOVED_KEY, partial(functions.find_moved_groups, keys), dependencies=keys)
    return Alignment(sample.wrap_tasks((*schedule.tasks, moved)), result_keys)


def _add_stages(
    schedule: "_Schedule",
    plan: MergePlan,
    forward_steps: tuple[Step, ...],
    refinement_steps: tuple[Step, ...],
    parameters: AlignmentParameters,
) -> dict[str, str]:
    """Return the keys of the final permutations, by group."""
    input_count = len(plan.inputs)
    # A refinement step waits for later groups. Without them, each group runs through the stages on its own.
    sweep_count = plan.settings.realignment_count if input_count > 1 else 0
    is_deferred = parameters.defer_refinement and sweep_count > 0 and not plan.has_base
    steps = forward_steps if is_deferred else forward_steps + refinement_steps
    if plan.has_base:
        schedule.add_stage("own-base", steps, range(input_count), None, matches_own_base=True)
        schedule.add_ambiguity_check(refinement_steps, parameters.min_moved_fraction)
        schedule.add_stage("base", steps, [0], None)
    start = 1
    while start < input_count:
        schedule.add_stage(f"batch-{start}", steps, range(start, min(2 * start, input_count)), range(start))
        start *= 2
    if is_deferred:
        schedule.add_sweeps([*[steps] * sweep_count, refinement_steps], parameters.fold_count)
    result_keys = schedule.add_initial_results()

    if sweep_count and not is_deferred:
        schedule.add_decision(result_keys, parameters.min_moved_fraction)
        schedule.add_sweeps([steps] * sweep_count, parameters.fold_count)
        result_keys = schedule.add_final_results(result_keys)
    return result_keys


class _Schedule:
    """Collects tasks, and tracks the task that holds the latest permutation of each input and group."""

    def __init__(self, plan: MergePlan, shares: Sequence[float], refinement_steps: Sequence[Step]) -> None:
        self.tasks: list[Task] = []
        self._plan = plan
        self._shares = shares
        self._group_sizes = {step.group: step.size for step in refinement_steps}
        self._locations: list[dict[str, tuple[str, int]]] = [{} for _ in plan.inputs]
        self._read_keys: dict[str, list[str]] = {}
        self._is_realigning = False
        self._ambiguity_keys: tuple[str, ...] = ()
        # One input of a small model takes less than a task, so its tasks are not split by layer.
        self._is_small = 2 * sum(step.cost_seconds for step in refinement_steps) < _TASK_SECONDS
        layers: dict[str, _LayerTensors] = {}
        for layer, tensor in _list_step_tensors(refinement_steps):
            layers.setdefault("" if self._is_small else layer.name, []).append((layer, tensor))
            importance_keys = [read.key for read in list_importance_reads(plan, 0, layer)]
            self._read_keys[tensor.name] = [WEIGHT_PREFIX + tensor.name, *importance_keys]
        runs = _pack_tiny_items(list(layers.values()), lambda items: (tensor for _, tensor in items))
        self._layers = [[item for items in run for item in items] for run in runs]

    def add_pinning(self, steps: Sequence[Step]) -> None:
        plan = self._plan
        inputs = list(dict.fromkeys([get_anchor_index(plan), *range(len(plan.inputs))]))
        layer_names = {name: layer.name for layer in plan.spec.layers for name in layer.tensor_names}
        layers: dict[str, list[TensorSpec]] = {}
        for tensor in plan.spec.tensors:
            if tensor.tied_to is None and tensor.element_count and any(tensor.axes):
                # Never packed further, because these tasks fix the order in which distances are added.
                layers.setdefault(layer_names.get(tensor.name, ""), []).append(tensor)
        inspection_keys: dict[str, list[str]] = {}
        for index, tensors in enumerate(layers.values()):
            key, groups = f"align/inspect-{index}", get_tensor_groups(tensors)
            task = Task(
                key,
                partial(inspect_layer, plan, tensors, steps),
                _list_weight_reads(inputs, tensors),
                cost_seconds=len(inputs) * _estimate_streaming_seconds(tensors),
            )
            self.tasks.append(task)
            for group in groups:
                inspection_keys.setdefault(group, []).append(key)
        keys = tuple(self._add_separation_test(step, inputs, inspection_keys[step.group]) for step in steps)
        self.tasks.append(Task(MOVABLE_KEY, partial(functions.merge_results, keys), dependencies=keys))

    def _add_separation_test(self, step: Step, inputs: Sequence[int], inspection_keys: Sequence[str]) -> str:
        """Return the key of the task that lists the group's movable inputs. ``inputs[0]`` is the anchor."""
        plan, tensors = self._plan, [attachment.tensor for attachment in step.attachments]
        uncertain = Task(
            f"align/uncertain/{step.group}",
            partial(find_uncertain_units, plan, step, inspection_keys, None),
            _list_weight_reads(inputs[:1], tensors),
            tuple(inspection_keys),
            step.cost_seconds,
            memory_bytes=estimate_matching_bytes(step.size),
        )
        if step.cost_seconds > _TASK_SECONDS:  # The anchor's part need not wait for the inspections.
            parts = [
                replace(
                    uncertain,
                    key=f"align/separations/{step.group}/{index}",
                    function=partial(measure_separations, plan, part),
                    reads=_list_weight_reads(inputs[:1], (item.tensor for item in part.attachments)),
                    dependencies=(),
                    cost_seconds=part.cost_seconds,
                )
                for index, part in enumerate(list_separation_steps(plan, step, may_split=True))
            ]
            keys = [part.key for part in parts]
            function = partial(find_uncertain_units, plan, step, inspection_keys, keys)
            self.tasks += [*parts, Task(uncertain.key, function, dependencies=(*inspection_keys, *keys))]
        else:
            self.tasks.append(uncertain)
        indices_by_layer: dict[str, list[int]] = {}
        for index, attachment in enumerate(step.attachments):
            indices_by_layer.setdefault(attachment.layer.name, []).append(index)
        gathers = [
            Task(
                f"align/gather/{step.group}/{name}",
                partial(gather_uncertain_units, step, indices, uncertain.key),
                _list_weight_reads(range(len(plan.inputs)), (tensors[index] for index in indices)),
                (uncertain.key,),
                condition_key=uncertain.key,
                has_sparse_reads=True,
            )
            for name, indices in indices_by_layer.items()
            if not self._is_small
        ]
        gather_keys = [task.key for task in gathers]
        movable = replace(
            uncertain,
            key=f"{MOVABLE_KEY}/{step.group}",
            function=partial(find_movable_inputs, plan, step, uncertain.key, gather_keys),
            # The anchor comes last, so that reading it prefetches no input: most are never read.
            reads=_list_weight_reads(inputs[::-1], tensors),
            dependencies=(uncertain.key, *gather_keys),
            condition_key=uncertain.key,
            has_sparse_reads=True,
        )
        self.tasks += [*gathers, movable]
        return movable.key

    def add_stage(
        self,
        name: str,
        steps: Sequence[Step],
        inputs: Sequence[int],
        reference_inputs: Sequence[int] | None,
        matches_own_base: bool = False,
    ) -> None:
        """Match ``inputs`` to the mean of ``reference_inputs``, or to the base if that is None."""
        reference_keys: dict[str, str] | None = None
        if reference_inputs is not None:
            reference_keys = {}
            for index, tensors in enumerate(self._layers):
                key = f"align/{name}/reference-{index}"
                self._add_reference_task(key, tensors, reference_inputs)
                reference_keys |= {tensor.name: key for _, tensor in tensors}
        task_seconds = _REALIGNMENT_TASK_SECONDS if self._is_realigning else _TASK_SECONDS
        runs = _pack_tiny_items(steps, lambda step: (item.tensor for item in step.attachments))
        for index, task_steps in enumerate([steps] if self._is_small else runs):
            input_seconds = sum(step.cost_seconds for step in task_steps)
            task_count = min(math.ceil(len(inputs) * input_seconds / task_seconds), len(inputs))
            shards = {f"align/{name}/match-{index}-{i}": inputs[i::task_count] for i in range(task_count)}
            self._add_match_tasks(shards, task_steps, reference_keys, matches_own_base)

    def add_single_input(self, steps: Sequence[Step]) -> dict[str, str]:
        """Keep the order of a round's only input, unless it is the base in another order.

        Later inputs from that base are rebased unit by unit, so the version must have the base's order.
        """
        stored_keys = self.add_initial_results()
        self.add_stage("own-base", steps, [0], None, matches_own_base=True)
        self._add_distance_check(DECISION_KEY, distances.detect_reordering, MOVABLE_KEY)
        self._is_realigning = True
        return self.add_final_results(stored_keys)

    def _add_distance_check(
        self, key: str, decide: Callable[[Sequence[str], TaskContext], Arrays], condition_key: str
    ) -> None:
        plan, indices = self._plan, range(len(self._plan.inputs))
        inputs = dict.fromkeys([*(get_own_base_index(plan, index) for index in indices), *indices])
        keys = tuple(f"align/distances-{index}" for index in range(len(self._layers)))
        for task_key, items in zip(keys, self._layers, strict=True):
            tensors = [tensor for _, tensor in items]
            locations = self._get_locations(indices, get_tensor_groups(tensors))
            task = Task(
                task_key,
                partial(distances.measure_distances, plan, tensors, locations),
                _list_weight_reads(inputs, tensors),
                self._list_dependencies(locations, [condition_key]),
                len(inputs) * _estimate_streaming_seconds(tensors),
            )
            self._add_conditional_task(task, condition_key)
        self._add_conditional_task(
            Task(key, partial(decide, keys), (), (condition_key, *keys)), condition_key
        )

    def add_ambiguity_check(self, steps: Sequence[Step], min_fraction: float) -> None:
        """Make the later stages depend on an input with many ambiguous matches; see ``ambiguity.py``."""
        plan, indices = self._plan, range(len(self._plan.inputs))
        inputs = dict.fromkeys([*(get_own_base_index(plan, index) for index in indices), *indices])
        keys = {step.group: f"align/ambiguous/{step.group}" for step in steps}
        for step in steps:
            locations = self._get_locations(indices, step.groups)
            task = Task(
                keys[step.group],
                partial(ambiguity.find_ambiguous_units, plan, step, locations),
                _list_weight_reads(inputs, (attachment.tensor for attachment in step.attachments)),
                self._list_dependencies(locations, [MOVABLE_KEY]),
                step.cost_seconds,
                memory_bytes=estimate_matching_bytes(step.size),
                has_sparse_reads=True,
            )
            self._add_conditional_task(task, MOVABLE_KEY)
        function = partial(ambiguity.find_ambiguous_inputs, keys, min_fraction)
        self._add_conditional_task(
            Task(AMBIGUITY_KEY, function, (), (MOVABLE_KEY, *keys.values())), MOVABLE_KEY
        )
        if len(indices) > 1:
            self._add_distance_check(DISTANT_KEY, distances.find_distant_inputs, AMBIGUITY_KEY)
        self._ambiguity_keys = (AMBIGUITY_KEY,)

    def add_sweeps(self, sweeps: Sequence[Sequence[Step]], fold_count: int) -> None:
        """Run each sweep's steps for one fold after another, with the other folds as the reference."""
        inputs = range(len(self._plan.inputs))
        for sweep, steps in enumerate(sweeps):
            for fold in inputs[:fold_count]:
                others = [index for index in inputs if index % fold_count != fold]
                self.add_stage(f"sweep-{sweep}-{fold}", steps, inputs[fold::fold_count], others)

    def add_initial_results(self) -> dict[str, str]:
        return {
            group: self._add_result_task("initial", group, functions.stack_permutations, ())
            for group in self._group_sizes
        }

    def add_decision(self, initial_keys: Mapping[str, str], min_moved_fraction: float) -> None:
        """Add the task that decides whether the stages after it run."""
        keys = tuple(initial_keys.values())
        function = partial(functions.decide_realignment, keys, min_moved_fraction)
        if self._ambiguity_keys:
            function = partial(ambiguity.decide_realignment, min_moved_fraction)
        self.tasks.append(Task(DECISION_KEY, function, dependencies=(*keys, *self._ambiguity_keys)))
        self._is_realigning = True
        self._locations = [
            {group: (key, index) for group, key in initial_keys.items()}
            for index in range(len(self._locations))
        ]

    def add_final_results(self, initial_keys: Mapping[str, str]) -> dict[str, str]:
        return {
            group: self._add_result_task("final", group, functions.select_permutations, (key,))
            for group, key in initial_keys.items()
        }

    def _add_result_task(
        self, name: str, group: str, function: Callable[..., Arrays], extra_keys: tuple[str, ...]
    ) -> str:
        key, size = f"align/{name}/{group}", self._group_sizes[group]
        locations = self._get_locations(range(len(self._locations)), [group])
        task_function: Callable[[TaskContext], Arrays] = partial(
            function, group, size, list(locations.values()), *extra_keys
        )
        dependencies = self._list_dependencies(locations, extra_keys)
        identities = np.broadcast_to(create_identity(size), (len(locations), size))
        likely_result = {group: identities} if self._plan.has_base else None
        self.tasks.append(Task(key, task_function, (), dependencies, likely_result=likely_result))
        return key

    def _add_reference_task(self, key: str, tensors: _LayerTensors, inputs: Sequence[int]) -> None:
        groups = get_tensor_groups(tensor for _, tensor in tensors)
        locations, bases = self._get_locations(inputs, groups), [BASE_INDEX] if self._plan.has_base else []
        task = Task(
            key,
            functions.AverageInputs(self._plan, tensors, locations, self._shares, groups, bool(bases)),
            join_reads(
                ReadBlocks.from_product(inputs, self._list_input_keys(tensors)),
                _list_weight_reads(bases, (t for _, t in tensors)),
            ),
            self._list_dependencies(locations, [AMBIGUITY_KEY, DISTANT_KEY] if bases else [MOVABLE_KEY]),
            cost_seconds=len(inputs) * _estimate_streaming_seconds(tensor for _, tensor in tensors),
        )
        self._add_conditional_task(task, AMBIGUITY_KEY if bases else MOVABLE_KEY)

    def _add_conditional_task(self, task: Task, movable_key: str) -> None:
        condition_key = DECISION_KEY if self._is_realigning else movable_key
        function = partial(functions.run_conditionally, condition_key, task.function)
        self.tasks.append(task.replace_fields(function=function, condition_key=condition_key))

    def _add_match_tasks(
        self,
        shards: Mapping[str, Sequence[int]],
        steps: Sequence[Step],
        reference_keys: Mapping[str, str] | None,
        matches_own_base: bool,
    ) -> None:
        """``shards`` has the inputs of each task, by key. The tasks share what depends only on ``steps``."""
        tensors = _list_step_tensors(steps)
        groups = list(dict.fromkeys(group for step in steps for group in step.groups))
        input_keys = self._list_input_keys(tensors)
        weight_keys = tuple(WEIGHT_PREFIX + tensor.name for _, tensor in tensors)
        movable_key = MOVABLE_KEY if self._is_small or len(steps) > 1 else f"{MOVABLE_KEY}/{steps[0].group}"
        dependencies = [movable_key, *self._ambiguity_keys]
        if reference_keys is not None:
            dependencies += dict.fromkeys(reference_keys[tensor.name] for _, tensor in tensors)
        input_seconds = sum(step.cost_seconds for step in steps)
        memory_bytes = estimate_matching_bytes(max(step.size for step in steps))
        matched_groups = [step.group for step in steps]
        for key, inputs in shards.items():
            locations, blocks = self._get_locations(inputs, groups), [ReadBlock(tuple(inputs), input_keys)]
            if reference_keys is None:
                bases = (
                    [get_own_base_index(self._plan, i) for i in inputs] if matches_own_base else [BASE_INDEX]
                )
                blocks.append(ReadBlock(tuple(dict.fromkeys(bases)), weight_keys))
            task = Task(
                key,
                functions.MatchInputs(
                    self._plan,
                    steps,
                    locations,
                    reference_keys,
                    movable_key,
                    matches_own_base,
                    bool(self._ambiguity_keys),
                ),
                join_reads(ReadBlocks(tuple(filter(all, blocks)))),
                self._list_dependencies(locations, dependencies),
                cost_seconds=len(inputs) * input_seconds,
                memory_bytes=memory_bytes,
            )
            self._add_conditional_task(task, movable_key)
            for row, input_index in enumerate(inputs):
                self._locations[input_index] |= dict.fromkeys(matched_groups, (key, row))

    def _get_locations(self, inputs: Iterable[int], groups: Sequence[str]) -> dict[int, Locations]:
        return {
            index: {
                group: self._locations[index][group] for group in groups if group in self._locations[index]
            }
            for index in inputs
        }

    def _list_input_keys(self, tensors: _LayerTensors) -> tuple[str, ...]:
        return tuple(dict.fromkeys(key for _, tensor in tensors for key in self._read_keys[tensor.name]))

    def _list_dependencies(
        self, locations: Mapping[int, Locations], others: Iterable[str]
    ) -> tuple[str, ...]:
        keys = [*others, *(key for item in locations.values() for key, _ in item.values())]
        return tuple(dict.fromkeys([DECISION_KEY, *keys] if self._is_realigning else keys))


def _pack_tiny_items(
    items: Sequence[_Item], list_tensors: Callable[[_Item], Iterable[TensorSpec]]
) -> list[Sequence[_Item]]:
    """Split ``items`` into consecutive runs. An item with a large tensor is a run by itself."""

    def is_tiny(item: _Item) -> bool:
        return all(tensor.element_count <= MAX_TINY_ELEMENT_COUNT for tensor in list_tensors(item))

    runs: list[Sequence[_Item]] = []
    for are_tiny, group in groupby(items, is_tiny):
        run, size = list(group), MAX_BATCH_SIZE if are_tiny else 1
        runs += [run[start : start + size] for start in range(0, len(run), size)]
    return runs


def _list_step_tensors(steps: Iterable[Step]) -> _LayerTensors:
    attachments = (attachment for step in steps for attachment in step.attachments)
    return list({item.tensor.name: (item.layer, item.tensor) for item in attachments}.values())


def _estimate_streaming_seconds(tensors: Iterable[TensorSpec]) -> float:
    return sum(
        _STREAMING_SECONDS_PER_TENSOR + x.element_count * _STREAMING_SECONDS_PER_ELEMENT for x in tensors
    )


def _list_weight_reads(inputs: Iterable[int], tensors: Iterable[TensorSpec]) -> ReadBlocks:
    return ReadBlocks.from_product(inputs, (WEIGHT_PREFIX + tensor.name for tensor in tensors))
