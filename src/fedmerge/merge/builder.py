"""The whole merge as a task graph: alignment, two candidates per component, and the guard.

    align/*  ->  influence  -+->  aligned/<component>  --+->  guard  ->  choice  ->  publish/<component>
                             +-> unaligned/<component> --+                         mean_step/<component>

Without a base, or without influence bounds, the unaligned tasks do not wait for alignment, and use the cores
that it leaves idle.
"""

import math
from collections.abc import Sequence
from dataclasses import replace
from functools import partial

import numpy as np

from fedmerge.errors import InvalidInputError
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.alignment import Alignment, build_alignment
from fedmerge.merge.alignment.tasks import MOVED_KEY
from fedmerge.merge.averaging.adaptation import adapt_parameters, build_adaptation_tasks, build_momentum_task
from fedmerge.merge.averaging.components import (
    Component,
    list_component_reads,
    list_components,
    merge_component,
    needs_equal_shares,
)
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.averaging.parameters import AveragingParameters
from fedmerge.merge.averaging.rebasing import RebasedContext, list_rebased_inputs
from fedmerge.merge.graph import Arrays, MergePlan, Task, TaskContext, TaskGraph
from fedmerge.merge.importance import has_kronecker_factors
from fedmerge.merge.influence.tasks import (
    INFLUENCE_KEY,
    SubsetContext,
    accept_all_inputs,
    build_influence_tasks,
    read_input_reports,
    select_inputs,
)
from fedmerge.merge.mean_step import compute_mean_step, list_mean_step_reads, select_mean_step
from fedmerge.merge.memory import estimate_component_bytes
from fedmerge.merge.permutation import get_tensor_groups, is_identity
from fedmerge.merge.shares import compute_size_weights, normalize_weights

GUARD_KEY = "guard"
CHOICE_KEY = "choice"
"""Its result is empty unless the guard chose the aligned candidate. If no unit moved, it needs no guard."""

# Core-seconds per element and input, at width 2048. They only guide scheduling.
DIAGONAL_COST = 1e-9
KRONECKER_COST = 5e-8


def build_guarded_graph(plan: MergePlan, parameters: AveragingParameters) -> TaskGraph:
    alignment = build_alignment(plan, parameters) if parameters.align else None
    parameters = parameters if plan.has_base else parameters.adapt_to_missing_base()
    components = list_components(plan.spec, parameters)
    influence_tasks = []
    if parameters.bound_influence:
        influence_tasks = build_influence_tasks(plan, parameters, alignment, components)
    influence_keys = tuple(task.key for task in influence_tasks[-1:])
    adaptation_tasks = build_adaptation_tasks(plan, parameters)
    parameters = replace(parameters, adapt_to_training=bool(adaptation_tasks))
    shared_keys = (*influence_keys, *(task.key for task in adaptation_tasks))
    moved_keys = (MOVED_KEY,) if alignment and alignment.tasks else ()
    # These candidates wait for the whole alignment anyway, so they can be skipped if it moved no unit.
    condition_keys = moved_keys if influence_keys and plan.has_base else ()
    candidate_tasks, publish_tasks, mean_step_tasks = [], [], []
    objective_keys: list[str] = []
    output_keys: dict[str, str] = {}
    tied_tensors = [tensor for tensor in plan.spec.tensors if tensor.tied_to]
    for component in components:
        tensors = [plan.spec.tensors_by_name[name] for name in component.tensor_names]
        is_kronecker = any(has_kronecker_factors(plan, layer) for layer in component.layers)
        element_cost = KRONECKER_COST if is_kronecker else DIAGONAL_COST
        merge = partial(_merge_candidate, plan, parameters, component)
        mean_step_reads = list_mean_step_reads(plan, parameters, component)
        unaligned = Task(
            f"unaligned/{component.name}",
            partial(merge, None),
            tuple(dict.fromkeys([*list_component_reads(plan, parameters, component), *mean_step_reads])),
            shared_keys,
            element_cost * len(plan.inputs) * sum(tensor.element_count for tensor in tensors),
            memory_bytes=estimate_component_bytes(
                plan.spec, plan.settings.importance, len(plan.inputs), component, parameters
            ),
        )
        candidates = [unaligned]
        if alignment and (dependencies := alignment.get_dependencies(get_tensor_groups(tensors))):
            aligned = replace(
                unaligned,
                key=f"aligned/{component.name}",
                function=partial(merge, alignment),
                dependencies=(*dependencies, *shared_keys, *condition_keys),
                condition_key=MOVED_KEY if condition_keys else None,
            )
            candidates.append(aligned)
        keys = tuple(task.key for task in candidates)
        # The guard reads objectives through small results, so that candidates stay on their nodes.
        objectives = Task(f"objectives/{component.name}", partial(_read_objectives, keys), dependencies=keys)
        candidate_tasks += [*candidates, objectives]
        objective_keys.append(objectives.key)
        aliases = {t.name: t.tied_to for t in tied_tensors if t.tied_to in component.tensor_names}
        sources = {name: aliases.get(name) or name for name in (*component.tensor_names, *aliases)}
        publish = Task(
            f"publish/{component.name}",
            partial(_select_tensors, keys, sources),
            dependencies=(CHOICE_KEY, *keys),
        )
        publish_tasks.append(publish)
        output_keys |= dict.fromkeys(sources, publish.key)
        if mean_step_reads:
            key = f"mean_step/{component.name}"
            mean_step_tasks.append(replace(publish, key=key, function=partial(_select_mean_step, keys)))
    if mean_step_tasks and adaptation_tasks:
        mean_step_tasks.append(build_momentum_task(parameters))
    guard = Task(
        GUARD_KEY,
        partial(_apply_guard, plan, parameters, objective_keys),
        dependencies=(*objective_keys, *influence_keys),
    )
    choice = Task(CHOICE_KEY, lambda context: {})
    if moved_keys:
        choice = Task(CHOICE_KEY, _read_choice, dependencies=(GUARD_KEY, MOVED_KEY), condition_key=MOVED_KEY)
    tasks = (
        *(alignment.tasks if alignment else ()),
        *influence_tasks,
        *adaptation_tasks,
        *candidate_tasks,
        guard,
        choice,
        *publish_tasks,
        *mean_step_tasks,
    )
    return TaskGraph(
        {task.key: task for task in tasks},
        GUARD_KEY,
        {tensor.name: output_keys[tensor.name] for tensor in plan.spec.tensors},
        partial(read_input_reports, plan),
        mean_step_keys=tuple(task.key for task in mean_step_tasks),
    )


def _merge_candidate(
    plan: MergePlan,
    parameters: AveragingParameters,
    component: Component,
    alignment: Alignment | None,
    context: TaskContext,
) -> Arrays:
    """Return ``objective``, ``weight/<name>`` and the mean step, or nothing if alignment moved no unit."""
    all_factors = _read_influence(context, plan, parameters)["weight_factors"]
    indices = np.flatnonzero(all_factors).tolist()
    factors = all_factors[indices].tolist()
    groups = get_tensor_groups(plan.spec.tensors_by_name[name] for name in component.tensor_names)
    permutations = [
        alignment.read_permutations(context, index, groups) if alignment else {} for index in indices
    ]
    if alignment and all(is_identity(p) for by_group in permutations for p in by_group.values()):
        return {}
    plan = select_inputs(plan, indices, factors)
    weights = compute_size_weights(plan, parameters)
    shares = normalize_weights([weight * factor for weight, factor in zip(weights, factors, strict=True)])
    parameters = adapt_parameters(parameters, context) if parameters.adapt_to_training else parameters
    context = SubsetContext(context, indices, factors)
    if list_rebased_inputs(plan, parameters):
        context = RebasedContext(context, plan, permutations)
    inputs = AlignedInputs(context, plan, parameters, shares, permutations)
    if needs_equal_shares(inputs, component):
        inputs = replace(inputs, shares=normalize_weights(factors))
    tensors, objective = merge_component(inputs, component)
    computed = (array for name, array in tensors.items() if plan.spec.tensors_by_name[name].role != "buffer")
    if not (math.isfinite(objective) and all(np.isfinite(array).all() for array in computed)):
        raise InvalidInputError(
            "merge_overflow",
            f"Merging {component.name} overflowed the floating-point range; an update has exploded values.",
        )
    return {
        "objective": np.array(objective),
        **{WEIGHT_PREFIX + name: array for name, array in tensors.items()},
        **compute_mean_step(inputs, component),
    }


def _read_influence(context: TaskContext, plan: MergePlan, parameters: AveragingParameters) -> Arrays:
    return context.get_result(INFLUENCE_KEY) if parameters.bound_influence else accept_all_inputs(plan)


def _get_candidate(context: TaskContext, keys: Sequence[str], is_aligned: bool) -> Arrays:
    return (is_aligned and context.get_result(keys[-1])) or context.get_result(keys[0])


def _read_objectives(keys: Sequence[str], context: TaskContext) -> Arrays:
    return {
        "unaligned": _get_candidate(context, keys, is_aligned=False)["objective"],
        "aligned": _get_candidate(context, keys, is_aligned=True)["objective"],
    }


def _apply_guard(
    plan: MergePlan, parameters: AveragingParameters, keys: Sequence[str], context: TaskContext
) -> Arrays:
    """Choose the aligned candidate only if its J, after rounding to the spec's dtypes, is strictly lower."""
    results = [context.get_result(key) for key in keys]
    unaligned, aligned = (math.fsum(float(r[kind]) for r in results) for kind in ("unaligned", "aligned"))
    return {
        "objective": np.array(min(aligned, unaligned)),
        "unaligned_objective": np.array(unaligned),
        "aligned": np.array(aligned < unaligned),
        **_read_influence(context, plan, parameters),
    }


def _read_choice(context: TaskContext) -> Arrays:
    return {"aligned": np.array(True)} if context.get_result(GUARD_KEY)["aligned"] else {}


def _select_mean_step(keys: Sequence[str], context: TaskContext) -> Arrays:
    return select_mean_step(_get_candidate(context, keys, bool(context.get_result(CHOICE_KEY))))


def _select_tensors(keys: Sequence[str], sources: dict[str, str], context: TaskContext) -> Arrays:
    candidate = _get_candidate(context, keys, bool(context.get_result(CHOICE_KEY)))
    return {name: candidate[WEIGHT_PREFIX + source] for name, source in sources.items()}
