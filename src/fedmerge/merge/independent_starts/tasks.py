"""The fit as tasks. If the selection's result is empty, so are the later ones, and the layers are averaged.

    selection  ->  refined/<batch>  ->  reference/distribution  ->  fit  ->  objectives/backbone

The fit's result is the backbone's aligned candidate, and ``objectives/backbone`` replaces its terms of J.
"""

import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.alignment import Alignment
from fedmerge.merge.alignment.tasks import MOVED_KEY
from fedmerge.merge.averaging.buffers import has_dissenting_minority
from fedmerge.merge.averaging.components import Component, list_components
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.graph import Arrays, MergePlan, Rows, Task, TaskContext, TensorReference, join_parts
from fedmerge.merge.guard import MEAN_PREFIX
from fedmerge.merge.importance import list_importance_reads
from fedmerge.merge.independent_starts import fit, selection
from fedmerge.merge.independent_starts.costs import compute_max_held_count, estimate_fit, estimate_refinement
from fedmerge.merge.independent_starts.layer_inputs import (
    LayerProduct,
    RecordedValue,
    RowRecorder,
    list_layer_products,
)
from fedmerge.merge.independent_starts.refinement import read_output_moments, refine_batches
from fedmerge.merge.kernels.floats import sum_rows
from fedmerge.merge.permutation import get_tensor_groups
from fedmerge.merge.reads import ReadBlocks, join_reads
from fedmerge.merge.reference.passes import DISTRIBUTION_KEY, REFINED_BATCHES_KEY
from fedmerge.merge.reference.tasks import DECISION_KEY, Measurement
from fedmerge.merge.rules import MergeRules
from fedmerge.merge.shares import MIN_CONTRIBUTOR_COUNT, normalize_weights
from fedmerge.merge.subset import SubsetContext, select_inputs

_SELECTION_KEY = "independent_starts/selection"
_POOLED_KEY = "independent_starts/distribution"
_FIT_KEY = "independent_starts/fit"
_OBJECTIVES_KEY = "objectives/backbone"
_SCORED_SAMPLE_DIVISOR = 4

CandidateKeys = Mapping[str, Sequence[str]]
"""By tensor name, the tasks of its candidates, with the unaligned one first."""


class BackboneFit:
    """The tasks of a plan without a base. ``cost`` is None if the backbone cannot be fitted."""

    def __init__(
        self,
        plan: MergePlan,
        rules: MergeRules,
        alignment: Alignment,
        outlier_key: str,
        measurement: Measurement,
    ) -> None:
        assert plan.spec.backbone is not None
        self._plan, self._rules, self._alignment, self._outlier_key = plan, rules, alignment, outlier_key
        self._backbone, self._parameters = plan.spec.backbone, rules.fit_parameters
        names = set(self._backbone.tensor_names)
        components = list_components(plan.spec)
        self._components = [
            item for item in components if item.layers and names.intersection(item.tensor_names)
        ]
        self._objective_keys = [f"objectives/{item.name}" for item in self._components]
        self._fitted_names = [name for item in self._components for name in item.tensor_names]
        self._buffer_names = sorted(names.difference(self._fitted_names))
        self._names = [*self._fitted_names, *self._buffer_names]
        self._groups = get_tensor_groups(plan.spec.tensors_by_name[name] for name in self._names)
        self._products = list_layer_products(plan.spec)
        self._passes, self._file_key = measurement.passes, measurement.file_key
        self._batch_count = self._passes.sample_count // self._backbone.batch_size
        self.cost = estimate_fit(plan.spec, self._products, self._passes.sample_count, self._parameters)

    def insert_selection(self, tasks: Sequence[Task]) -> list[Task]:
        """Return ``tasks`` and the selection. The default reference inputs are refined before any pass."""
        weight_names = [str(item.layer.weight) for item in self._products]
        selecting = Task(
            _SELECTION_KEY,
            partial(self._select_inputs, weight_names),
            self._list_reads(self._fitted_names),
            (MOVED_KEY, self._outlier_key, *self._alignment.get_dependencies(self._groups)),
            condition_key=MOVED_KEY,
            has_sparse_reads=True,
        )
        tasks = [_skip_if_selected(task) if task.key == DECISION_KEY else task for task in tasks]
        keys = [task.key for task in tasks]
        is_too_large = self._passes.sample_count > compute_max_held_count(self._plan.spec, self._parameters)
        if DISTRIBUTION_KEY not in keys or is_too_large:
            index = keys.index(DECISION_KEY) if DECISION_KEY in keys else len(keys)
            return [*tasks[:index], selecting, *tasks[index:]]
        index = keys.index(DISTRIBUTION_KEY)
        size = -(-self._parameters.refined_sample_count // self._backbone.batch_size)
        factor_keys = [
            r.key for item in self._products for r in list_importance_reads(self._plan, 0, item.layer)
        ]
        cost = estimate_refinement(self._plan.spec, size, self._parameters)
        parts = [
            Task(
                f"independent_starts/refined/{start}",
                partial(self._refine_batches, start // size, range(self._batch_count)[start : start + size]),
                self._list_reads(self._names, factor_keys),
                (_SELECTION_KEY, _POOLED_KEY, *selecting.dependencies, *filter(None, [self._file_key])),
                cost.seconds,
                _SELECTION_KEY,
                cost.memory_bytes,
                has_sparse_reads=True,
            )
            for start in range(0, self._batch_count, size)
        ]
        part_keys = [task.key for task in parts]
        joining = Task(DISTRIBUTION_KEY, partial(_join_batches, part_keys), (), (_POOLED_KEY, *part_keys))
        pooling = replace(tasks[index], key=_POOLED_KEY)
        return [*tasks[:index], pooling, selecting, *parts, joining, *tasks[index + 1 :]]

    def list_candidate_keys(self, component: Component) -> tuple[str, ...]:
        """Return the task whose result, unless it is empty, is the aligned candidate of ``component``."""
        return (_FIT_KEY,) if component in self._components else ()

    def replace_objective_keys(self, keys: Sequence[str]) -> list[str]:
        """Return the tasks with the guard's terms, given those of all components."""
        return [_OBJECTIVES_KEY, *(key for key in keys if key not in self._objective_keys)]

    def build_tasks(self, candidate_keys: CandidateKeys) -> list[Task]:
        """Return the fit, and the task that scores the candidates' backbones."""
        assert self.cost is not None
        candidate_keys = {name: candidate_keys[name] for name in self._names}
        batch_reads, batch_keys = self._passes.list_batch_sources()
        keys = [_SELECTION_KEY, *self._alignment.get_dependencies(self._groups), *batch_keys]
        keys += [key for name in self._buffer_names for key in candidate_keys[name]]
        fitting = Task(
            _FIT_KEY,
            partial(self._fit_backbone, candidate_keys),
            join_reads(self._list_reads(self._names), batch_reads),
            tuple(dict.fromkeys(keys)),
            self.cost.seconds,
            _SELECTION_KEY,
            self.cost.memory_bytes,
            has_sparse_reads=True,
        )
        keys += [_FIT_KEY, *(item[0] for item in candidate_keys.values()), *self._objective_keys]
        indices = self._plan.scored_indices
        scoring = replace(
            fitting,
            key=_OBJECTIVES_KEY,
            function=partial(self._score_models, candidate_keys),
            reads=join_reads(
                fitting.reads, [TensorReference(i, WEIGHT_PREFIX + n) for i in indices for n in self._names]
            ),
            dependencies=tuple(dict.fromkeys(keys)),
            condition_key=None,
        )
        return [fitting, scoring]

    def _list_reads(self, names: Iterable[str], other_keys: Iterable[str] = ()) -> ReadBlocks:
        keys = [*(WEIGHT_PREFIX + name for name in names), *other_keys]
        return ReadBlocks.from_product(range(len(self._plan.inputs)), keys)

    def _align_inputs(self, context: TaskContext, indices: Sequence[int]) -> AlignedInputs:
        """The shares are equal, because others would reveal which classes the largest input stocks."""
        return AlignedInputs(
            SubsetContext(context, indices),
            select_inputs(self._plan, indices),
            self._rules.parameters,
            normalize_weights([1.0] * len(indices)),
            [self._alignment.read_permutations(context, index, self._groups) for index in indices],
        )

    def _select_inputs(self, weight_names: Sequence[str], context: TaskContext) -> Arrays:
        """Return the ``indices`` of three inputs, and whether the products ``are_trained`` in them."""
        indices = selection.select_backbone_inputs(context.get_result(self._outlier_key)["weight_factors"])
        if not context.get_result(MOVED_KEY) or not any(
            (inputs := self._align_inputs(context, indices)).permutations
        ):
            return {}
        if not selection.compute_weight_cosine(inputs, weight_names) <= self._parameters.max_weight_cosine:
            return {}
        if any(has_dissenting_minority(inputs, name) for name in self._fitted_names):
            return {}  # The mean of three would show the only input that trained this tensor.
        are_trained = [not inputs.is_frozen(name) for name in weight_names]
        return {"indices": np.array(indices), "are_trained": np.array(are_trained)}

    def _read_selection(self, context: TaskContext) -> tuple[AlignedInputs, list[LayerProduct]]:
        result = context.get_result(_SELECTION_KEY)
        products = [self._products[index] for index in np.flatnonzero(result["are_trained"])]
        return self._align_inputs(context, result["indices"].tolist()), products

    def _read_members(self, inputs: AlignedInputs) -> list[Arrays]:
        return [{name: inputs.read_aligned(index, name) for name in self._names} for index in inputs.indices]

    def _refine_batches(self, part_index: int, batch_indices: Sequence[int], context: TaskContext) -> Arrays:
        """Return nothing if the operator's file passed its test, because it replaces the default inputs."""
        if not context.get_result(_SELECTION_KEY) or (self._file_key and context.get_result(self._file_key)):
            return {}
        factors = context.get_result(self._outlier_key)["weight_factors"]
        inputs = self._align_inputs(context, selection.select_refining_inputs(factors, part_index))
        _, products = self._read_selection(context)
        moments = [
            [read_output_moments(inputs, index, item) for item in products] for index in inputs.indices
        ]
        members = list(zip(self._read_members(inputs), moments, strict=True))
        source, batches = self._passes.create_batches(_UnrefinedContext(context), batch_indices)
        refined = refine_batches(
            self._backbone, products, members, source, np.array(batches), self._parameters
        )
        return {REFINED_BATCHES_KEY: refined}

    def _read_buffers(self, candidate_keys: CandidateKeys, context: TaskContext) -> Arrays:
        """Return the buffers of the aligned candidate, which all inputs determine."""
        return {
            name: next(filter(None, map(context.get_result, candidate_keys[name][::-1])))[
                WEIGHT_PREFIX + name
            ]
            for name in self._buffer_names
        }

    def _fit_backbone(self, candidate_keys: CandidateKeys, context: TaskContext) -> Arrays:
        """Return the fitted tensors; none if a model overflows on the reference inputs."""
        if not context.get_result(_SELECTION_KEY):
            return {}
        assert self.cost is not None
        inputs, products = self._read_selection(context)
        mean = {name: fit.average_tensor(inputs, name) for name in self._fitted_names}
        source, batches = self._passes.create_batches(context, range(self.cost.batch_count))
        model = fit.fit_layers(
            RowRecorder(self._backbone, source, batches, self._parameters.max_row_count),
            fit.list_fitted_layers(inputs, self._components, products),
            self._read_members(inputs),
            mean | self._read_buffers(candidate_keys, context),
            self._parameters.ridge,
        )
        is_finite = all(np.isfinite(model[name]).all() for name in mean)
        return {WEIGHT_PREFIX + name: model[name] for name in mean} if is_finite else {}

    def _read_scored_models(self, candidate_keys: CandidateKeys, context: TaskContext) -> list[Arrays]:
        """Return the backbones in the order of the guard's ``objectives``."""
        fitted = {name: context.get_result(_FIT_KEY)[WEIGHT_PREFIX + name] for name in self._fitted_names}
        models = [fitted | self._read_buffers(candidate_keys, context)]
        for prefix in (WEIGHT_PREFIX, MEAN_PREFIX):
            models.append({n: context.get_result(keys[0])[prefix + n] for n, keys in candidate_keys.items()})
        for index in self._plan.scored_indices:
            models.append({name: context.read_tensor(index, WEIGHT_PREFIX + name) for name in self._names})
        return models

    def _score_models(self, candidate_keys: CandidateKeys, context: TaskContext) -> Arrays:
        """Return the backbone's ``objectives`` (orders, models): its output errors on the last batches."""
        if not context.get_result(_FIT_KEY):
            terms = list(map(context.get_result, self._objective_keys))
            return {key: sum_rows(np.array([term[key] for term in terms])) for key in terms[0]}
        assert self.cost is not None
        inputs, products = self._read_selection(context)
        layers, backbone = fit.list_fitted_layers(inputs, self._components, products), self._backbone
        indices = range(self._batch_count)[-math.ceil(self.cost.batch_count / _SCORED_SAMPLE_DIVISOR) :]
        row_count = self._parameters.max_row_count // _SCORED_SAMPLE_DIVISOR
        recorder = RowRecorder(backbone, *self._passes.create_batches(context, indices), row_count)
        features = [
            RecordedValue(len(backbone.operations) - 1, backbone.batch_size, self._plan.spec.feature_count)
        ]
        orders = replace(inputs, permutations=[{}] * len(inputs.shares)), inputs
        targets = [
            fit.compute_targets(recorder, layers, self._read_members(item), features) for item in orders
        ]
        models = self._read_scored_models(candidate_keys, context)
        outputs = (fit.compute_outputs(recorder, layers, model, features) for model in models)
        errors = [[fit.compute_output_error(rows, target) for target in targets] for rows in outputs]
        return {"objectives": np.array(errors).T, "spreads": np.array([errors[1][0], errors[0][1]])}


@dataclass(frozen=True)
class _UnrefinedContext:
    """Presents the pooled distribution, without refined batches, as the result of ``DISTRIBUTION_KEY``."""

    context: TaskContext

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        return self.context.read_tensor(input_index, key, rows)

    def get_result(self, task_key: str) -> Arrays:
        return self.context.get_result(_POOLED_KEY if task_key == DISTRIBUTION_KEY else task_key)


def _skip_if_selected(decision: Task) -> Task:
    """Only regressions map class statistics to a fitted backbone, so a selection accepts the reference."""

    def decide(context: TaskContext) -> Arrays:
        return context.get_result(_SELECTION_KEY) or decision.function(context)

    return replace(decision, function=decide, dependencies=(*decision.dependencies, _SELECTION_KEY))


def _join_batches(keys: Sequence[str], context: TaskContext) -> Arrays:
    return context.get_result(_POOLED_KEY) | join_parts([context.get_result(key) for key in keys])


def create_backbone_fit(
    plan: MergePlan,
    rules: MergeRules,
    alignment: Alignment,
    outlier_key: str,
    measurement: Measurement | None,
) -> BackboneFit | None:
    """Return None unless the round can have independent starts, and its classifier is measured."""
    is_possible = not plan.has_base and len(plan.inputs) >= MIN_CONTRIBUTOR_COUNT and bool(alignment.tasks)
    has_factors = plan.settings.importance == "kronecker"
    if not (rules.fit_parameters.is_enabled and is_possible and has_factors and measurement):
        return None
    backbone_fit = BackboneFit(plan, rules, alignment, outlier_key, measurement)
    return backbone_fit if backbone_fit.cost else None
