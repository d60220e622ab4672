"""The whole merge as a task graph.

    align/*  ->  outliers  ->  unaligned/<c>  ->  aligned/<c>  ->  rescored/<c>  ->  objectives/<c>
             ->  guard  ->  choice  ->  publish/<c>, mean_step/<c>, refit/<c>

<c> is a component. If no unit moved, the aligned and rescored tasks are skipped, and publishing does not wait
for the guard. A layer that every input omits has no candidates: its publish task copies the base.
A scored model gets its own copy of the classifier's tasks, which measure the features of its own backbone.
The classifier of a large catalog has the tasks of ``sharding/tasks.py``, and is published in blocks.
"""

from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from functools import partial

import numpy as np

from fedmerge.formats.update_schema import FEATURE_MAP_KEYS, WEIGHT_PREFIX
from fedmerge.merge.alignment import Alignment, build_alignment
from fedmerge.merge.alignment.tasks import MOVED_KEY
from fedmerge.merge.averaging.components import (
    Component,
    ComponentPart,
    list_component_reads,
    list_components,
)
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.classifier.blocks import list_class_blocks
from fedmerge.merge.classifier.component import (
    POOLED_PART,
    REFIT_PREFIX,
    WHITENED_PART,
    list_classifier_parts,
)
from fedmerge.merge.classifier.coverage import build_coverage_tasks
from fedmerge.merge.classifier.late_statistics import build_late_tasks
from fedmerge.merge.classifier.layer import list_discriminant_reads, supports_discriminant
from fedmerge.merge.classifier.prediction import ERRORS_PREFIX
from fedmerge.merge.graph import BASE_INDEX, Arrays, MergePlan, Task, TaskContext, TaskGraph, TensorReference
from fedmerge.merge.guard import ComponentGuard, apply_guard, collect_objectives, join_model_objectives
from fedmerge.merge.importance import has_kronecker_factors
from fedmerge.merge.independent_starts.tasks import create_backbone_fit
from fedmerge.merge.mean_step import list_mean_step_tensors, select_mean_step
from fedmerge.merge.memory import estimate_component_bytes, estimate_shard_bytes
from fedmerge.merge.omission import is_omitted_by_all
from fedmerge.merge.outliers.tasks import build_outlier_tasks, read_input_reports
from fedmerge.merge.preparation import InputPreparer
from fedmerge.merge.quantized_outputs import has_model_change, select_model_change
from fedmerge.merge.reads import join_reads
from fedmerge.merge.reference.errors import PredictionCheck, list_checked_inputs
from fedmerge.merge.reference.step_search import StepSearch
from fedmerge.merge.reference.tasks import REGRESSIONS_PREFIX, Measurement, list_measured_inputs
from fedmerge.merge.rules import MergeRules
from fedmerge.merge.sharding.tasks import ShardBuilder, get_shard_key, is_sharded
from fedmerge.merge.shares import compute_size_weights, normalize_weights

GUARD_KEY = "guard"
CHOICE_KEY = "choice"
"""Its result is empty unless the guard chose the aligned candidate."""

_POOLING_PARTS = (WHITENED_PART, POOLED_PART)

# Core-seconds per element and input, at width 2048. They only guide scheduling.
DIAGONAL_COST = 1e-9
KRONECKER_COST = 5e-8  # The scheduler measures by how much tasks exceed this.


def build_guarded_graph(plan: MergePlan, rules: MergeRules) -> TaskGraph:
    alignment = Alignment((), {})
    if rules.parameters.align:
        shares = normalize_weights(compute_size_weights(plan))
        alignment = build_alignment(plan, shares, rules.alignment_parameters)
    tasks = [*alignment.tasks, *build_outlier_tasks(plan, alignment, rules.outlier_parameters)]
    tasks += build_coverage_tasks(plan, tasks[-1], rules.classifier_parameters)
    outliers, measurement = tasks[-1], None
    is_fitted = any(supports_discriminant(plan, item) for item in list_components(plan.spec))
    if is_fitted and list_measured_inputs(plan):
        measurement = Measurement(plan, alignment, outliers.key, rules.reference_parameters)
    late_tasks = build_late_tasks(plan, outliers, measurement, rules)
    tasks += [*(measurement.tasks if measurement else ()), *late_tasks]
    outliers, check = (outliers, *late_tasks)[-1], None
    if is_fitted and (not measurement or measurement.decision_key) and list_checked_inputs(plan, rules):
        check = PredictionCheck(plan, rules, alignment, measurement, outliers.key)
        tasks += [*check.tasks, *StepSearch(check, outliers).tasks]
        outliers = tasks[-1]
    outlier_key, objective_keys, output_tasks = outliers.key, [], []
    fit = create_backbone_fit(plan, rules, alignment, outlier_key, measurement)
    tasks = fit.insert_selection(tasks) if fit else tasks
    output_keys: dict[str, str] = {}
    part_keys: dict[str, tuple[str, ...]] = {}
    side_keys: defaultdict[str, list[str]] = defaultdict(list)
    has_change = has_model_change(plan)
    tied_tensors = [tensor for tensor in plan.spec.tensors if tensor.tied_to]
    candidate_keys: dict[str, Sequence[str]] = {}
    for component in sorted(list_components(plan.spec), key=partial(supports_discriminant, plan)):
        aliases = {t.name: t.tied_to for t in tied_tensors if t.tied_to in component.tensor_names}
        sources = {name: aliases.get(name) or name for name in (*component.tensor_names, *aliases)}
        output_keys |= dict.fromkeys(sources, publish_key := f"publish/{component.name}")
        is_omitted = component.layers and is_omitted_by_all(plan, component.tensor_names)
        if not is_omitted or plan.scored_indices:
            reference_tasks = []
            if supports_discriminant(plan, component) and (measurement or check):
                tasks += fit.build_tasks(candidate_keys) if fit else []
                reference_tasks = _build_reference_tasks(measurement, check, outlier_key, candidate_keys)
            other_names = list(candidate_keys if reference_tasks else ())
            preparer = InputPreparer(plan, rules, alignment, outlier_key, component, other_names, bool(fit))
            scoring_tasks = _build_scoring_tasks(preparer, rules, reference_tasks)
            term_keys = [scoring_tasks[-1].key]
            for index in plan.scored_indices if reference_tasks and rules.parameters.scores_uploads else ():
                own = replace(component, name=f"{component.name}/model{index}")
                preparer = InputPreparer(plan, rules, alignment, outlier_key, own, other_names)
                passes = _build_reference_tasks(measurement, check, outlier_key, candidate_keys, index)
                tasks += [*passes, *_build_scoring_tasks(preparer, rules, passes)]
                term_keys.append(tasks[-1].key)
            tasks += [*reference_tasks, *scoring_tasks]
            if len(term_keys) > 1:
                function = partial(join_model_objectives, term_keys)
                tasks.append(Task(f"{term_keys[0]}/models", function, dependencies=tuple(term_keys)))
            objective_keys.append(tasks[-1].key)
        if is_omitted:
            reads = _list_model_reads([BASE_INDEX], component)
            output_tasks.append(Task(publish_key, partial(_copy_base_tensors, sources), reads))
            continue
        keys = scoring_tasks[-1].dependencies[:2] + (fit.list_candidate_keys(component) if fit else ())
        for key, select in _list_outputs(plan, component, sources, has_change).items():
            parts = _build_output_tasks(plan, component, key, select, keys)
            if parts[0].key != key:
                part_keys[key] = tuple(task.key for task in parts)
            output_tasks += parts
            side_keys[key.partition("/")[0]].append(key)
        candidate_keys |= dict.fromkeys(component.tensor_names, keys)
    objective_keys = fit.replace_objective_keys(objective_keys) if fit else objective_keys
    function = partial(apply_guard, plan, rules.parameters.scores_uploads, outlier_key, objective_keys)
    tasks.append(Task(GUARD_KEY, function, dependencies=(*objective_keys, outlier_key)))
    choice = Task(CHOICE_KEY, lambda context: {})
    if alignment.tasks:
        choice = Task(CHOICE_KEY, _read_choice, dependencies=(GUARD_KEY, MOVED_KEY), condition_key=MOVED_KEY)
    return TaskGraph(
        {task.key: task for task in (*tasks, choice, *output_tasks)},
        GUARD_KEY,
        {tensor.name: output_keys[tensor.name] for tensor in plan.spec.tensors},
        partial(read_input_reports, plan),
        mean_step_keys=tuple(side_keys["mean_step"]),
        change_keys=tuple(side_keys["change"]),
        refit_keys=tuple(side_keys["refit"]),
        part_keys=part_keys,
    )


def _list_model_reads(indices: Sequence[int], component: Component) -> tuple[TensorReference, ...]:
    return tuple(TensorReference(i, WEIGHT_PREFIX + name) for i in indices for name in component.tensor_names)


def _build_reference_tasks(
    measurement: Measurement | None,
    check: PredictionCheck | None,
    outlier_key: str,
    candidate_keys: Mapping[str, Sequence[str]],
    scored_index: int | None = None,
) -> list[Task]:
    """``candidate_keys`` has the unaligned and any aligned candidate of each merged hidden tensor.

    With a ``scored_index``, the tasks measure that model instead of the candidates.
    """
    unaligned = {name: keys[:1] for name, keys in candidate_keys.items()}
    aligned = {name: keys[::-1] for name, keys in candidate_keys.items()}
    candidates = [("unaligned", unaligned, None), ("aligned", aligned, MOVED_KEY)]
    tasks = []
    for order, keys, condition_key in candidates[: 1 + (aligned != unaligned)]:
        name, sources = order, dict[str, int | Sequence[str]](keys)
        if scored_index is not None:
            name, stage = f"{order}/model{scored_index}", measurement or check
            sources = dict.fromkeys(stage.tensor_names if stage else (), scored_index)
        tasks += measurement.build_candidate_tasks(name, sources, condition_key) if measurement else []
        tasks += check.build_candidate_tasks(name, sources, outlier_key, condition_key) if check else []
    return tasks


def _list_regression_keys(reference_tasks: Sequence[Task], order: str) -> list[str]:
    prefixes = (REGRESSIONS_PREFIX + order, ERRORS_PREFIX + order)
    return [task.key for task in reference_tasks if task.key.startswith(prefixes)]


def _build_scoring_tasks(
    preparer: InputPreparer, rules: MergeRules, reference_tasks: Sequence[Task]
) -> list[Task]:
    """Return a component's tasks up to the guard. The last one's first dependencies are the candidates."""
    name = preparer.component.name
    regression_keys = _list_regression_keys(reference_tasks, "unaligned")
    guard, tasks = _build_candidate_tasks(preparer, rules, regression_keys, is_aligned=False)
    unaligned, keys = tasks[-1], [f"unaligned/{name}"]
    if preparer.alignment_keys:
        regression_keys = _list_regression_keys(reference_tasks, "aligned") or regression_keys
        _, conditional_tasks = _build_candidate_tasks(preparer, rules, regression_keys, is_aligned=True)
        keys += [f"aligned/{name}", f"rescored/{name}"]
        if not is_sharded(preparer.plan, preparer.component):
            function, dependencies = (
                partial(guard.score_candidate, keys[1]),
                (*unaligned.dependencies, keys[1]),
            )
            conditional_tasks.append(
                replace(unaligned, key=keys[2], function=function, dependencies=dependencies)
            )
        tasks += [
            replace(task, dependencies=(*task.dependencies, MOVED_KEY), condition_key=MOVED_KEY)
            for task in conditional_tasks
        ]
    # The guard reads objectives through small results, so that candidates stay on their nodes.
    return [*tasks, Task(f"objectives/{name}", partial(collect_objectives, keys), dependencies=tuple(keys))]


def _build_candidate_tasks(
    preparer: InputPreparer, rules: MergeRules, regression_keys: Sequence[str], is_aligned: bool
) -> tuple[ComponentGuard, list[Task]]:
    """Return the tasks of the component's parts in one unit order, and then those of its candidate."""
    plan, component = preparer.plan, preparer.component
    unaligned_key = f"unaligned/{component.name}"
    key = f"aligned/{component.name}" if is_aligned else unaligned_key
    reads, parts = list_component_reads(plan, component), []
    if supports_discriminant(plan, component):
        reads = tuple(dict.fromkeys([*reads, *list_discriminant_reads(plan, component.layers[0])]))
        parts = list_classifier_parts(plan, component, reads, regression_keys, rules.classifier_parameters)
    part_keys = {part.name: f"{key}/{part.name}" for part in parts} | {key: key for key in regression_keys}
    guard = ComponentGuard(preparer, rules.classifier_parameters, is_aligned, part_keys)
    dependencies = (*preparer.alignment_keys, preparer.outlier_key)
    size = len(plan.inputs) * sum(plan.spec.tensors_by_name[n].element_count for n in component.tensor_names)
    memory_bytes = estimate_component_bytes(plan.spec, plan.settings.importance, len(plan.inputs), component)
    part_bytes = (
        estimate_shard_bytes(plan.spec, len(plan.inputs))["part"] if is_sharded(plan, component) else 0
    )
    part_tasks = [
        Task(
            part_keys[part.name],
            partial(_run_part, guard, part.compute),
            part.reads,
            (*dependencies, *map(part_keys.__getitem__, part.dependencies)),
            KRONECKER_COST * size if part.name in _POOLING_PARTS else DIAGONAL_COST * size / len(parts),
            memory_bytes=memory_bytes // 2 if part.name in _POOLING_PARTS else part_bytes,
            prefetches_results=part.name == POOLED_PART,  # The regressions of 60 ViT-B inputs have 425 MB.
            unlikely_reads=_list_unlikely_reads(part),
        )
        for part in parts
    ]
    if is_sharded(plan, component):
        shards = ShardBuilder(guard, rules, key, reads, regression_keys)
        shards.add_candidate_tasks(unaligned_key)
        if is_aligned:
            shards.add_rescoring_tasks(unaligned_key, f"rescored/{component.name}")
        return guard, [*part_tasks, *shards.tasks]
    is_kronecker = any(has_kronecker_factors(plan, layer) for layer in component.layers)
    candidate = Task(
        key,
        partial(guard.select_candidate, unaligned_key),
        join_reads(reads, _list_model_reads(plan.scored_indices, component)),
        (*dependencies, *part_keys.values(), *([unaligned_key] if is_aligned else [])),
        (KRONECKER_COST if is_kronecker else DIAGONAL_COST) * size,
        memory_bytes=memory_bytes,
    )
    return guard, [*part_tasks, candidate]


def _list_unlikely_reads(part: ComponentPart) -> frozenset[TensorReference]:
    """A part that reads the inputs' factors or statistics needs at most the first rows of the base."""
    reads_statistics = any(read.key == FEATURE_MAP_KEYS.slopes for read in part.reads)
    return frozenset(read for read in part.reads if reads_statistics and read.input_index < 0)


def _run_part(
    guard: ComponentGuard, compute: Callable[[AlignedInputs], Arrays], context: TaskContext
) -> Arrays:
    inputs = guard.read_inputs(context)
    return compute(inputs) if inputs else {}


def _list_outputs(
    plan: MergePlan, component: Component, sources: dict[str, str], has_change: bool
) -> dict[str, Callable[[Arrays], Arrays]]:
    """Return the key of each output, and the function that selects it from a candidate.

    ``sources`` maps the name of each published tensor, tied ones included, to that in the candidates.
    """
    selectors: dict[str, Callable[[Arrays], Arrays]] = {
        "publish": partial(_select_tensors, WEIGHT_PREFIX, sources)
    }
    if has_change and set(sources).isdisjoint(plan.spec.class_tensor_names):
        selectors["change"] = partial(select_model_change, plan.spec, component.tensor_names)
    if list_mean_step_tensors(plan, component):
        selectors["mean_step"] = select_mean_step
    if supports_discriminant(plan, component):
        selectors["refit"] = partial(_select_tensors, WEIGHT_PREFIX + REFIT_PREFIX, sources)
    return {f"{kind}/{component.name}": select for kind, select in selectors.items()}


def _build_output_tasks(
    plan: MergePlan,
    component: Component,
    key: str,
    select: Callable[[Arrays], Arrays],
    candidate_keys: Sequence[str],
) -> list[Task]:
    """Return the task ``key``, or its parts."""

    def create_task(task_key: str, keys: Sequence[str]) -> Task:
        return Task(task_key, partial(_read_chosen_candidate, keys, select), dependencies=(CHOICE_KEY, *keys))

    if not is_sharded(plan, component):
        return [create_task(key, candidate_keys)]
    if select is select_mean_step:
        return [create_task(key, [get_shard_key("step", item) for item in candidate_keys])]
    return [
        create_task(
            f"{key}/{rows.start}", [get_shard_key("candidate", item, rows) for item in candidate_keys]
        )
        for rows in list_class_blocks(plan.spec)
    ]


def _read_choice(context: TaskContext) -> Arrays:
    return {"aligned": np.array(True)} if context.get_result(GUARD_KEY)["aligned"] else {}


def _read_chosen_candidate(
    keys: Sequence[str], select: Callable[[Arrays], Arrays], context: TaskContext
) -> Arrays:
    ordered_keys = keys[::-1] if context.get_result(CHOICE_KEY) else keys[:1]
    return select(next(filter(None, map(context.get_result, ordered_keys)), {}))


def _select_tensors(prefix: str, sources: dict[str, str], candidate: Arrays) -> Arrays:
    return {name: candidate[key] for name, source in sources.items() if (key := prefix + source) in candidate}


def _copy_base_tensors(sources: dict[str, str], context: TaskContext) -> Arrays:
    read_tensor = partial(context.read_tensor, BASE_INDEX)
    return {name: np.array(read_tensor(WEIGHT_PREFIX + source)) for name, source in sources.items()}
