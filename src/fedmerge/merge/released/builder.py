"""The whole merge as a task graph: alignment, two candidates per component, and the guard.

    align/*  ->  outliers  --+->  aligned/<component>  --+->  guard  ->  choice  ->  publish/<component>
                             +-> unaligned/<component> --+                         mean_step/<component>

A layer that every input omits has no candidates: its publish task copies the base.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial
from itertools import chain

import numpy as np

from fedmerge.errors import InvalidInputError
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.graph import BASE_INDEX, Arrays, MergePlan, Task, TaskContext, TaskGraph, TensorReference
from fedmerge.merge.released.alignment import Alignment
from fedmerge.merge.released.alignment.tasks import MOVED_KEY
from fedmerge.merge.released.averaging.components import (
    Component,
)
from fedmerge.merge.released.averaging.inputs import AlignedInputs
from fedmerge.merge.released.importance import has_kronecker_factors
from fedmerge.merge.released.mean_step import select_mean_step
from fedmerge.merge.released.memory import estimate_component_bytes
from fedmerge.merge.released.omission import is_omitted_by_all, resolve_omissions
from fedmerge.merge.released.permutation import get_tensor_groups, is_identity
from fedmerge.merge.released.rules import REFIT_PREFIX, MergeRules
from fedmerge.merge.released.shares import normalize_weights
from fedmerge.merge.released.subset import SubsetContext, select_inputs

GUARD_KEY = "guard"
CHOICE_KEY = "choice"
"""Its result is empty unless the guard chose the aligned candidate. If no unit moved, it needs no guard."""

# Core-seconds per element and input, at width 2048. They only guide scheduling.
DIAGONAL_COST = 1e-9
KRONECKER_COST = 5e-8  # For about 10 solver steps. The scheduler measures by how much tasks exceed this.

_InputPreparer = Callable[[TaskContext], AlignedInputs | None]


def build_guarded_graph(plan: MergePlan, rules: MergeRules) -> TaskGraph:
    if not plan.has_base:
        rules = replace(rules, parameters=rules.parameters.adapt_to_missing_base())
    alignment = rules.build_alignment(plan) if rules.parameters.align else None
    outlier_tasks, round_tasks = rules.build_outlier_tasks(plan, alignment), rules.build_round_tasks(plan)
    outlier_keys = tuple(task.key for task in outlier_tasks[-1:])
    shared_keys = (*outlier_keys, *(task.key for task in round_tasks))
    moved_keys = (MOVED_KEY,) if alignment and alignment.tasks else ()
    # These candidates wait for the whole alignment anyway, so they can be skipped if it moved no unit.
    condition_keys = moved_keys if outlier_keys and plan.has_base else ()
    candidate_tasks, publish_tasks, mean_step_tasks, refit_tasks = [], [], [], []
    objective_keys: list[str] = []
    output_keys: dict[str, str] = {}
    tied_tensors = [tensor for tensor in plan.spec.tensors if tensor.tied_to]
    for component in rules.list_components(plan.spec):
        aliases = {t.name: t.tied_to for t in tied_tensors if t.tied_to in component.tensor_names}
        sources = {name: aliases.get(name) or name for name in (*component.tensor_names, *aliases)}
        publish_key = f"publish/{component.name}"
        output_keys |= dict.fromkeys(sources, publish_key)
        if component.layers and is_omitted_by_all(plan, component.tensor_names):
            reads = tuple(TensorReference(BASE_INDEX, WEIGHT_PREFIX + n) for n in component.tensor_names)
            publish_tasks.append(Task(publish_key, partial(_copy_base_tensors, sources), reads))
            continue
        tensors = [plan.spec.tensors_by_name[name] for name in component.tensor_names]
        is_kronecker = any(has_kronecker_factors(plan, layer) for layer in component.layers)
        element_cost = KRONECKER_COST if is_kronecker else DIAGONAL_COST
        mean_step_reads = rules.list_mean_step_reads(plan, component)
        prepare = partial(_prepare_inputs, plan, rules, outlier_keys, component)
        dependencies = alignment.get_dependencies(get_tensor_groups(tensors)) if alignment else ()
        common_alignment = alignment if rules.unaligned_needs_alignment else None
        unaligned = Task(
            f"unaligned/{component.name}",
            lambda context: {},  # ``_build_candidate`` sets it.
            tuple(dict.fromkeys([*rules.list_reads(plan, component), *mean_step_reads])),
            (*dependencies, *shared_keys) if common_alignment else shared_keys,
            element_cost * len(plan.inputs) * sum(tensor.element_count for tensor in tensors),
            memory_bytes=estimate_component_bytes(
                plan.spec, plan.settings.importance, len(plan.inputs), component, rules.kronecker_bytes
            ),
        )
        candidates = [
            _build_candidate(plan, rules, component, partial(prepare, common_alignment, False), unaligned)
        ]
        if dependencies:
            aligned = replace(
                unaligned,
                key=f"aligned/{component.name}",
                dependencies=(*dependencies, *shared_keys, *condition_keys),
                condition_key=MOVED_KEY if condition_keys else None,
            )
            candidates.append(
                _build_candidate(plan, rules, component, partial(prepare, alignment, True), aligned)
            )
        keys = tuple(tasks[-1].key for tasks in candidates)
        # The guard reads objectives through small results, so that candidates stay on their nodes.
        objectives = Task(f"objectives/{component.name}", partial(_read_objectives, keys), dependencies=keys)
        candidate_tasks += [*chain(*candidates), objectives]
        objective_keys.append(objectives.key)
        publish = Task(
            publish_key,
            partial(_select_tensors, keys, sources),
            dependencies=(CHOICE_KEY, *keys),
        )
        publish_tasks.append(publish)
        if mean_step_reads:
            key = f"mean_step/{component.name}"
            mean_step_tasks.append(replace(publish, key=key, function=partial(_select_mean_step, keys)))
        if rules.can_refit(plan, component):
            key = f"refit/{component.name}"
            refit_tasks.append(replace(publish, key=key, function=partial(_select_refit, keys, sources)))
    guard = Task(
        GUARD_KEY,
        partial(_apply_guard, plan, outlier_keys, objective_keys),
        dependencies=(*objective_keys, *outlier_keys),
    )
    choice = Task(CHOICE_KEY, lambda context: {})
    if moved_keys:
        choice = Task(CHOICE_KEY, _read_choice, dependencies=(GUARD_KEY, MOVED_KEY), condition_key=MOVED_KEY)
    tasks = (
        *(alignment.tasks if alignment else ()),
        *outlier_tasks,
        *round_tasks,
        *candidate_tasks,
        guard,
        choice,
        *publish_tasks,
        *mean_step_tasks,
        *refit_tasks,
    )
    graph = TaskGraph(
        {task.key: task for task in tasks},
        GUARD_KEY,
        {tensor.name: output_keys[tensor.name] for tensor in plan.spec.tensors},
        partial(rules.read_reports, plan),
        mean_step_keys=tuple(task.key for task in mean_step_tasks),
        refit_keys=tuple(task.key for task in refit_tasks),
    )
    return resolve_omissions(plan, rules.complete_graph(plan, graph))


def _build_candidate(
    plan: MergePlan, rules: MergeRules, component: Component, prepare: _InputPreparer, template: Task
) -> list[Task]:
    """Return the tasks of the component's parts, and last ``template`` with its function."""
    parts = rules.list_parts(plan, component)
    tasks = [
        replace(
            template,
            key=f"{template.key}/{part.name}",
            function=partial(_run_on_inputs, prepare, part.compute),
            reads=part.reads,
            cost_seconds=template.cost_seconds * DIAGONAL_COST / KRONECKER_COST / len(parts),
            memory_bytes=0,
        )
        for part in parts
    ]
    keys = tuple(task.key for task in tasks)
    function = partial(_run_on_inputs, prepare, partial(_merge_candidate, rules, component, keys))
    return [*tasks, replace(template, function=function, dependencies=(*template.dependencies, *keys))]


def _run_on_inputs(
    prepare: _InputPreparer, compute: Callable[[AlignedInputs], Arrays], context: TaskContext
) -> Arrays:
    inputs = prepare(context)
    return compute(inputs) if inputs else {}


def _prepare_inputs(
    plan: MergePlan,
    rules: MergeRules,
    outlier_keys: Sequence[str],
    component: Component,
    alignment: Alignment | None,
    is_aligned: bool,
    context: TaskContext,
) -> AlignedInputs | None:
    """Return a candidate's inputs, or None for the aligned one if ``alignment`` moved no unit."""
    outliers = _read_outliers(context, plan, outlier_keys)
    all_factors, step = outliers["weight_factors"], float(outliers.get("step", 1))
    indices = np.flatnonzero(all_factors).tolist()
    factors = all_factors[indices].tolist()
    groups = get_tensor_groups(plan.spec.tensors_by_name[name] for name in component.tensor_names)
    permutations = [
        alignment.read_permutations(context, index, groups) if alignment else {} for index in indices
    ]
    if is_aligned and all(is_identity(p) for by_group in permutations for p in by_group.values()):
        return None
    parameters, plan = rules.read_parameters(plan, context), select_inputs(plan, indices)
    weights = rules.compute_size_weights(plan)
    shares = normalize_weights([weight * factor for weight, factor in zip(weights, factors, strict=True)])
    inputs = AlignedInputs(SubsetContext(context, indices), plan, parameters, shares, permutations, step=step)
    prepare = rules.prepare_inputs if is_aligned else rules.prepare_unaligned_inputs
    return prepare(inputs, component, factors)


def _merge_candidate(
    rules: MergeRules, component: Component, part_keys: Sequence[str], inputs: AlignedInputs
) -> Arrays:
    """Return ``objective``, ``weight/<name>`` and the mean step."""
    tensors, objective = rules.merge_component(replace(inputs, part_keys=part_keys), component)
    buffer_names = {
        name for name in component.tensor_names if inputs.plan.spec.tensors_by_name[name].role == "buffer"
    }
    computed = (array for name, array in tensors.items() if name not in buffer_names)
    if not (math.isfinite(objective) and all(np.isfinite(array).all() for array in computed)):
        raise InvalidInputError(
            "merge_overflow",
            f"Merging {component.name} overflowed the floating-point range; an update has exploded values.",
        )
    return {
        "objective": np.array(objective),
        **{WEIGHT_PREFIX + name: array for name, array in tensors.items()},
        **rules.compute_mean_step(inputs, component),
    }


def _read_outliers(context: TaskContext, plan: MergePlan, outlier_keys: Sequence[str]) -> Arrays:
    if not outlier_keys:
        return {"weight_factors": np.ones(len(plan.inputs))}
    return context.get_result(outlier_keys[0])


def _get_candidate(context: TaskContext, keys: Sequence[str], is_aligned: bool) -> Arrays:
    return (is_aligned and context.get_result(keys[-1])) or context.get_result(keys[0])


def _read_objectives(keys: Sequence[str], context: TaskContext) -> Arrays:
    return {
        "unaligned": _get_candidate(context, keys, is_aligned=False)["objective"],
        "aligned": _get_candidate(context, keys, is_aligned=True)["objective"],
    }


def _apply_guard(
    plan: MergePlan, outlier_keys: Sequence[str], keys: Sequence[str], context: TaskContext
) -> Arrays:
    """Choose the aligned candidate only if its J, after rounding to the spec's dtypes, is strictly lower."""
    results = [context.get_result(key) for key in keys]
    unaligned, aligned = (math.fsum(float(r[kind]) for r in results) for kind in ("unaligned", "aligned"))
    return {
        "objective": np.array(min(aligned, unaligned)),
        "unaligned_objective": np.array(unaligned),
        "aligned": np.array(aligned < unaligned),
        "is_omitted": np.array([is_omitted_by_all(plan, [tensor.name]) for tensor in plan.spec.tensors]),
        **_read_outliers(context, plan, outlier_keys),
    }


def _read_choice(context: TaskContext) -> Arrays:
    return {"aligned": np.array(True)} if context.get_result(GUARD_KEY)["aligned"] else {}


def _select_mean_step(keys: Sequence[str], context: TaskContext) -> Arrays:
    return select_mean_step(_get_candidate(context, keys, bool(context.get_result(CHOICE_KEY))))


def _select_refit(keys: Sequence[str], sources: dict[str, str], context: TaskContext) -> Arrays:
    candidate = _get_candidate(context, keys, bool(context.get_result(CHOICE_KEY)))
    prefix = WEIGHT_PREFIX + REFIT_PREFIX
    return {name: candidate[key] for name, source in sources.items() if (key := prefix + source) in candidate}


def _copy_base_tensors(sources: dict[str, str], context: TaskContext) -> Arrays:
    read_tensor = partial(context.read_tensor, BASE_INDEX)
    return {name: np.array(read_tensor(WEIGHT_PREFIX + source)) for name, source in sources.items()}


def _select_tensors(keys: Sequence[str], sources: dict[str, str], context: TaskContext) -> Arrays:
    candidate = _get_candidate(context, keys, bool(context.get_result(CHOICE_KEY)))
    return {name: candidate[WEIGHT_PREFIX + source] for name, source in sources.items()}
