"""The tasks of the outlier stage:  align/*  ->  outliers/<component>  ->  outliers"""

import math
from collections.abc import Callable, Sequence
from functools import partial

import numpy as np

from fedmerge.errors import FedmergeError, InvalidInputError
from fedmerge.formats.dtypes import Array
from fedmerge.formats.update_schema import (
    ACCURACY_GAIN_KEY,
    INPUT_SCALE_KEY,
    LEARNING_RATE_KEY,
    NOISE_VARIANCE_KEY,
    STEP_COUNT_KEY,
    WEIGHT_PREFIX,
)
from fedmerge.merge.alignment import Alignment
from fedmerge.merge.averaging.class_statistics import has_fitted_classifier, list_classifier_reads
from fedmerge.merge.averaging.components import list_components
from fedmerge.merge.averaging.folding import divide_or_default
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.averaging.parameters import AveragingParameters
from fedmerge.merge.graph import (
    BASE_INDEX,
    Arrays,
    InputReport,
    MergePlan,
    Task,
    TaskContext,
    TensorReference,
)
from fedmerge.merge.kernels.floats import sum_floats, sum_rows
from fedmerge.merge.omission import is_omitted_by_all
from fedmerge.merge.outliers.distances import BASE_NORM, DISTANCE, NORM, list_base_indices
from fedmerge.merge.outliers.evidence import Measurements
from fedmerge.merge.outliers.exclusive_classes import USABLE_ROWS_PREFIX
from fedmerge.merge.outliers.faults import create_report
from fedmerge.merge.outliers.input_scales import (
    compute_scale_ratios,
    compute_shrink_ratios,
    pool_input_scales,
)
from fedmerge.merge.outliers.measurements import (
    list_class_measurement_reads,
    list_measurement_reads,
    measure_class_statistics,
    measure_component,
)
from fedmerge.merge.outliers.missing_bases import discount_missing_bases
from fedmerge.merge.outliers.parameters import OutlierParameters
from fedmerge.merge.outliers.rejections import is_majority
from fedmerge.merge.outliers.relation import measure_base_relation
from fedmerge.merge.outliers.weight_factors import compute_step, compute_weight_factors
from fedmerge.merge.permutation import get_tensor_groups
from fedmerge.merge.shares import MIN_CONTRIBUTOR_COUNT
from fedmerge.merge.withheld_inputs import add_withheld_names

ALL_REJECTED_CODE = "all_inputs_rejected"
SINGLE_CLASSES_KEY = "has_single_classes"
TRAINED_BACKBONE_KEY = "has_trained_backbone"

_CLASSES_KEY = "outliers/classes"
_SECONDS_PER_ELEMENT = 1e-9  # It only guides scheduling.
_WITHHELD_STEP = 2.0**-10


def build_outlier_tasks(
    plan: MergePlan, alignment: Alignment | None, parameters: OutlierParameters
) -> list[Task]:
    """Return a task per component, and last the one with ``weight_factors``, ``faults`` and ``step``."""
    # Without a base only norms are compared, which no permutation changes, so nothing waits for alignment.
    alignment = alignment if list_base_indices(plan) else None
    tasks = []
    for component in list_components(plan.spec):
        tensors = [plan.spec.tensors_by_name[name] for name in component.tensor_names]
        groups = get_tensor_groups(tensors)
        task = Task(
            f"outliers/{component.name}",
            partial(
                _run_measurement, plan, alignment, groups, partial(measure_component, component=component)
            ),
            list_measurement_reads(plan, component),
            alignment.get_dependencies(groups) if alignment else (),
            _SECONDS_PER_ELEMENT * len(plan.inputs) * sum(tensor.element_count for tensor in tensors),
        )
        tasks.append(task)
        for layer in component.layers:  # The statistics and the weights may be on different nodes.
            if list_classifier_reads(plan, layer):
                measure = partial(measure_class_statistics, layer=layer, parameters=parameters)
                statistics = tuple(list_class_measurement_reads(plan, layer))
                names = layer.tensor_names if plan.has_base else ()
                base = tuple(TensorReference(BASE_INDEX, WEIGHT_PREFIX + name) for name in names)
                function = partial(_run_measurement, plan, None, (), measure)
                tasks.append(Task(_CLASSES_KEY, function, statistics + base, unlikely_reads=frozenset(base)))
    keys = tuple(task.key for task in tasks)
    reads = tuple(
        TensorReference(index, key)
        for index, summary in enumerate(plan.inputs)
        for key in (ACCURACY_GAIN_KEY, INPUT_SCALE_KEY, LEARNING_RATE_KEY, STEP_COUNT_KEY, NOISE_VARIANCE_KEY)
        if key in summary.keys
    )
    likely_result = {"weight_factors": np.ones(len(plan.inputs)), "step": np.array(1.0)}
    likely_result[SINGLE_CLASSES_KEY] = np.array(False)
    likely_result[TRAINED_BACKBONE_KEY] = np.array(_may_train_backbone(plan))
    return [
        *tasks,
        Task(
            "outliers",
            partial(_weigh_inputs, plan, parameters, keys),
            reads,
            keys,
            likely_result=likely_result,
        ),
    ]


def read_input_reports(plan: MergePlan, result: Arrays) -> dict[str, InputReport]:
    """Return the reports in the last task's ``result``, by digest."""
    reports = map(create_report, result["weight_factors"].tolist(), result["faults"].tolist())
    digests = (summary.digest for summary in plan.inputs)
    return add_withheld_names(plan, dict(zip(digests, reports, strict=True)), result)


def convert_to_report(error: Exception) -> InputReport | None:
    """Return the report of every input if ``error`` says that the merge rejected them all, or else None."""
    if isinstance(error, FedmergeError) and error.code == ALL_REJECTED_CODE:
        return InputReport(0.0, error.code, error.message)
    return None


def _run_measurement(
    plan: MergePlan,
    alignment: Alignment | None,
    groups: Sequence[str],
    measure: Callable[[AlignedInputs], Arrays],
    context: TaskContext,
) -> Arrays:
    count = len(plan.inputs)
    orders = [alignment.read_permutations(context, i, groups) if alignment else {} for i in range(count)]
    inputs = AlignedInputs(context, plan, AveragingParameters(), [1 / count] * count, orders)
    return measure(inputs)


def _weigh_inputs(
    plan: MergePlan, parameters: OutlierParameters, keys: Sequence[str], context: TaskContext
) -> Arrays:
    measured = _collect_measurements(plan, keys, context)
    factors, faults = compute_weight_factors(measured, parameters)
    if not factors.any():
        message = create_report(0.0, faults.min()).message
        raise InvalidInputError(ALL_REJECTED_CODE, f"Every update of the round is faulty. {message}")
    step = compute_step(measured, factors, _read_noise_variances(plan, context), parameters)
    if parameters.discounts_missing_bases:
        step *= discount_missing_bases(plan, list(map(context.get_result, keys)), factors, faults)
    if has_fitted_classifier(plan) and _is_backbone_withheld(plan, measured, factors, parameters):
        step = min(step, _WITHHELD_STEP)
    pooled_scale = pool_input_scales(_read_scalars(plan, context, INPUT_SCALE_KEY)[factors > 0])
    classes = context.get_result(_CLASSES_KEY) if _CLASSES_KEY in keys else {}
    usable_rows = {name: mask for name, mask in classes.items() if name.startswith(USABLE_ROWS_PREFIX)}
    is_trained = _may_train_backbone(plan) and measured.has_trained_backbone[factors > 0].any()
    result = {"weight_factors": factors, "faults": faults, "step": np.array(step)}
    result[SINGLE_CLASSES_KEY] = np.array(is_majority(measured.has_single_class[factors > 0]))
    return pooled_scale | usable_rows | result | {TRAINED_BACKBONE_KEY: np.array(is_trained)}


def _may_train_backbone(plan: MergePlan) -> bool:
    """Return whether a merge with a base has an input that uploads a parameter outside the classifier."""
    names = {tensor.name for tensor in plan.spec.tensors if tensor.has_importance}
    return plan.has_base and not is_omitted_by_all(plan, names.difference(plan.spec.class_tensor_names))


def _is_backbone_withheld(
    plan: MergePlan, measured: Measurements, factors: Array, parameters: OutlierParameters
) -> bool:
    """The version then has the base's backbone, so the inputs' feature maps must not move the classes."""
    has_statistics = any(tensor.role == "running_mean" for tensor in plan.spec.tensors)
    if not plan.has_base or (has_statistics and not parameters.withholds_statistics):
        return False
    masks = (measured.has_trained_backbone, measured.has_changed_statistics)
    change_count = max(np.count_nonzero(mask[factors > 0]) for mask in masks)
    return bool(0 < change_count < MIN_CONTRIBUTOR_COUNT <= np.count_nonzero(factors))


def _read_noise_variances(plan: MergePlan, context: TaskContext) -> Array:
    key, items = NOISE_VARIANCE_KEY, enumerate(plan.inputs)
    return np.array([float(context.read_tensor(i, key)) if key in item.keys else 0.0 for i, item in items])


def _read_scalars(plan: MergePlan, context: TaskContext, key: str) -> Array:
    items = enumerate(plan.inputs)
    return np.array([float(context.read_tensor(i, key)) if key in s.keys else np.nan for i, s in items])


def _collect_measurements(plan: MergePlan, keys: Sequence[str], context: TaskContext) -> Measurements:
    read_scalars = partial(_read_scalars, plan, context)

    def read_result(name: str, dtype: type) -> Array:
        return next((result[name] for result in results if name in result), np.zeros(len(plan.inputs), dtype))

    def concatenate_results(name: str) -> Array:
        return np.concatenate([result[name] for result in results if name in result])

    results = [context.get_result(key) for key in keys]
    layers, sizes, is_classifier = map(concatenate_results, ("layers", "sizes", "is_classifier"))
    row_counts, row_fractions = map(concatenate_results, ("matrix_row_counts", "row_fractions"))
    activations, buffers = map(concatenate_results, ("magnitudes", "buffers"))
    squares, has_matrix = np.square(layers) * sizes[:, None, None], row_counts > 0
    # The classifier's change depends on the number of classes that a member stocks.
    is_hidden = ~is_classifier | is_classifier.all()
    # The gains of normalisation layers are near 1 even in unrelated models.
    hidden, is_matrix = squares[is_hidden], is_hidden & has_matrix
    magnitudes = np.concatenate([layers[..., [NORM, BASE_NORM]], activations, buffers])
    layer_floors = np.where(has_matrix, np.sqrt(row_counts / sizes), 1)
    ages = np.array([summary.age for summary in plan.inputs])
    return Measurements(
        magnitudes=magnitudes[..., NORM],
        base_magnitudes=magnitudes[..., BASE_NORM],
        magnitude_floors=np.r_[layer_floors, np.ones(len(activations)), np.full(len(buffers), np.inf)],
        is_activation=np.repeat([False, True, False], [len(layers), len(activations), len(buffers)]),
        statistics=concatenate_results("statistics"),
        has_changed_statistics=np.asarray(concatenate_results("changed_statistics").any(axis=0)),
        norms=np.sqrt(sum_rows(squares[..., NORM])),
        base_norms=np.sqrt(sum_rows(squares[..., BASE_NORM])),
        hidden_norms=np.sqrt(sum_rows(hidden[..., NORM])),
        parameter_count=sum_floats(sizes),
        # PyTorch's default initialisation gives each row the squared norm 1/3.
        standard_norm=math.sqrt(sum_floats(row_counts[~is_classifier]) / 3),
        squared_distances=divide_or_default(hidden[..., DISTANCE], row_fractions[is_hidden], 0.0)
        / (np.square(1 + ages) * (1 + _read_noise_variances(plan, context))),
        squared_base_norms=hidden[..., BASE_NORM],
        relation=measure_base_relation(plan.spec, squares[is_matrix], sizes[is_matrix]),
        label_excesses=read_result("label_excesses", float),
        has_matching_classes=read_result("has_matching_classes", bool),
        is_unfamiliar=read_result("is_unfamiliar", bool),
        has_scaled_means=read_result("has_scaled_means", bool),
        has_single_class=read_result("has_single_class", bool),
        base_accuracies=np.fmax(read_result("base_accuracies", float), 0),
        input_scale_ratios=compute_scale_ratios(read_scalars(INPUT_SCALE_KEY)),
        input_shrink_ratios=compute_shrink_ratios(read_result("data_magnitudes", float)),
        ages=ages,
        sample_counts=np.array([summary.sample_count for summary in plan.inputs], np.float64),
        step_counts=read_scalars(STEP_COUNT_KEY),
        learning_rates=read_scalars(LEARNING_RATE_KEY),
        accuracy_gains=np.clip(read_scalars(ACCURACY_GAIN_KEY), -1, 1),
    )
