"""The classifier of the new version, and the refitted classifier of its base."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial
from itertools import chain, groupby
from typing import NamedTuple

import numpy as np

from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.head_rows import compute_row_norms, normalize_rows
from fedmerge.formats.spec import LayerSpec
from fedmerge.formats.update_schema import (
    BIAS_SCALES_KEY,
    FEATURE_MAP_KEYS,
    OVERCONFIDENCE_KEY,
    WEIGHT_PREFIX,
    can_fit_classifier,
)
from fedmerge.merge.averaging.class_statistics import list_classifier_reads
from fedmerge.merge.averaging.components import Component
from fedmerge.merge.averaging.inputs import AlignedInputs, clip_to_dtype, round_to_dtype
from fedmerge.merge.classifier.anchoring import Anchor, create_anchors
from fedmerge.merge.classifier.calibration import estimate_base_accuracy, measure_calibration
from fedmerge.merge.classifier.discriminant import absorb_bias, compute_discriminant
from fedmerge.merge.classifier.estimation import estimate_classes, estimate_first_classes
from fedmerge.merge.classifier.gaussians import GaussianClasses, Head
from fedmerge.merge.classifier.learned_classes import (
    find_learned_classes,
    find_placeholders,
    write_placeholders,
)
from fedmerge.merge.classifier.margins import NeighborPairs
from fedmerge.merge.classifier.measurement import (
    MeasuredInput,
    map_late_statistics,
    map_own_statistics,
    measure_move,
    read_measured_inputs,
)
from fedmerge.merge.classifier.mixed_features import mix_statistics
from fedmerge.merge.classifier.neighbors import Neighborhoods
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.plain_mean import assemble_mean
from fedmerge.merge.classifier.pooling import InputStatistics, read_statistics
from fedmerge.merge.classifier.prediction import (
    FeatureMove,
    estimate_absence_error,
    measure_unexplained_variance,
    move_classes,
    predict_move,
    read_prediction_errors,
)
from fedmerge.merge.classifier.row_operations import map_class_blocks, transform_rows
from fedmerge.merge.classifier.subset import ClassSubset, SharedValues, sample_evenly
from fedmerge.merge.classifier.trained_rows import add_trained_changes
from fedmerge.merge.classifier.training_scale import (
    apply_training_scale,
    compute_training_scale,
    sample_features,
)
from fedmerge.merge.classifier.transport import accumulate_errors, infer_inherited_errors
from fedmerge.merge.classifier.unit_rows import fit_unit_rows
from fedmerge.merge.classifier.whitened_means import WhitenedMeans, pool_whitened_means
from fedmerge.merge.graph import BASE_INDEX, Arrays, MergePlan, TensorReference


class PooledStatistics(NamedTuple):
    """What the inputs' statistics tell about some classes. Without feature maps, ``move`` is None."""

    means: WhitenedMeans
    move: FeatureMove | None
    unexplained_variance: float


class ClassifierRows(NamedTuple):
    """What the weights of the base and of the inputs tell about the same classes.

    ``read_base`` takes the name of the weight or the bias, and rows. ``add_changes`` adds the trained changes
    to a float32 weight. ``read_mean`` returns the tensors of the plain mean, which the caller may overwrite.
    """

    read_base: Callable[[str, slice], Array]
    add_changes: Callable[[Array], None]
    read_mean: Callable[[], Arrays]


def supports_discriminant(plan: MergePlan, component: Component) -> bool:
    """Return whether ``component`` is a plain linear classifier with class statistics."""
    if len(component.layers) != 1 or not list_classifier_reads(plan, component.layers[0]):
        return False
    return can_fit_classifier(plan.spec)


def list_discriminant_reads(plan: MergePlan, layer: LayerSpec) -> list[TensorReference]:
    """Return what ``merge_classifier`` reads besides the inputs' weights and class statistics."""
    reads = [
        TensorReference(BASE_INDEX, WEIGHT_PREFIX + name) for name in layer.tensor_names if plan.has_base
    ]
    for index, summary in enumerate(plan.inputs):
        keys = (
            key for key in (*FEATURE_MAP_KEYS, OVERCONFIDENCE_KEY, BIAS_SCALES_KEY) if key in summary.keys
        )
        reads += [TensorReference(index, key) for key in keys]
    return reads


def group_statistics(
    inputs: AlignedInputs, layer: LayerSpec, parameters: ClassifierParameters
) -> list[list[InputStatistics]]:
    """Return the inputs' statistics by the features that they describe. The others are mapped to the first.

    Unless three quarters have a feature map, all are converted to the features of earlier SDKs. Return none
    if the weight is frozen, or if too few inputs from the round's base describe too few classes.
    """
    if inputs.has_frozen_weight:
        return []
    members, weight = read_statistics(inputs, layer, parameters), inputs.get_tensor_spec(str(layer.weight))
    if inputs.has_stable_features:
        members = [member._replace(age=0) for member in members]
    groups = _group_by_features(map_late_statistics(inputs, layer, members))
    if groups and 4 * sum(item.has_feature_map for item in chain.from_iterable(groups)) >= 3 * len(members):
        return groups
    return _group_by_features([mix_statistics(inputs, weight, member) for member in members])


def can_fit_classes(members: list[InputStatistics]) -> bool:
    """Return whether enough of ``members`` are current to map the statistics of the late ones."""
    return bool(_group_by_features([member._replace(has_feature_map=True) for member in members]))


def _group_by_features(members: list[InputStatistics]) -> list[list[InputStatistics]]:
    def get_key(member: InputStatistics) -> tuple[int, bool]:
        return member.age, not member.has_feature_map

    groups = [list(group) for _, group in groupby(sorted(members, key=get_key), get_key)]
    has_current_input = groups and groups[0][0].age == 0
    return groups if has_current_input and _can_map_means(groups[0], members) else []


def _count_classes(members: list[InputStatistics]) -> int:
    return int(np.count_nonzero(np.bincount(np.concatenate([item.statistics.classes for item in members]))))


def _can_map_means(current: list[InputStatistics], members: list[InputStatistics]) -> bool:
    """The ``current`` ones among ``members`` alone give the covariance and the regression for the others."""
    return 2 * len(current) >= len(members) and _count_classes(current) >= max(_count_classes(members) / 2, 2)


def correct_classifier(
    inputs: AlignedInputs,
    layer: LayerSpec,
    groups: list[list[InputStatistics]],
    merged: Arrays,
    parameters: ClassifierParameters,
) -> tuple[Arrays, GaussianClasses]:
    """Return the mean of the ``merged`` tensors and a discriminant, and the classes, for independent starts.

    Their class means are those of different networks, and predict the merged features poorly.
    """
    (weight, bias), (_, bias_scale) = convert_to_head(inputs, layer, merged), read_bias_scales(inputs)
    classes = _estimate_without_base(groups, weight, bias, parameters)
    pairs = NeighborPairs(classes, parameters.small_sample_size)
    discriminant = compute_discriminant(
        classes, pairs, weight, lambda _: pairs.measure_margin(weight).deviation, parameters
    )
    tensors = create_tensors(inputs, classes, discriminant, merged[str(layer.weight)], bias_scale, parameters)
    means = {
        name: ((array.astype(np.float64) + merged[name]) / 2).astype(array.dtype)
        for name, array in tensors.items()
    }
    for name, array in tensors.items():
        means[name][classes.unlearned_classes] = array[classes.unlearned_classes]
    return means, classes


def fit_first_classifier(
    inputs: AlignedInputs,
    layer: LayerSpec,
    measured: list[MeasuredInput],
    averaged_weight: Array,
    parameters: ClassifierParameters,
) -> tuple[Arrays, GaussianClasses]:
    """Return a discriminant and its classes, for independent starts whose merged backbone was measured."""
    parameters = replace(parameters, covariance_damping=parameters.independent_damping)
    members = [map_own_statistics(inputs, layer, item) for item in measured]
    weight = compute_effective_rows(inputs, averaged_weight.astype(np.float32))
    classes = _estimate_without_base([members], weight, np.zeros(len(weight)), parameters)
    pairs = NeighborPairs(classes, parameters.small_sample_size)
    shared = classes.subset.shared
    calibration = partial(measure_calibration(inputs, pairs, weight, shared, parameters), is_measured=True)
    discriminant = compute_discriminant(classes, pairs, None, calibration, parameters)
    features = sample_features(classes, parameters)
    scale = compute_training_scale(discriminant[0], features, features, inputs, parameters)
    apply_training_scale(inputs.plan, discriminant, scale, weight, shared, parameters)
    _, bias_scale = read_bias_scales(inputs)
    return create_tensors(inputs, classes, discriminant, averaged_weight, bias_scale, parameters), classes


def _estimate_without_base(
    groups: list[list[InputStatistics]], weight: Array, bias: Array, parameters: ClassifierParameters
) -> GaussianClasses:
    """Nobody has trained the row of a class without samples, so it gets the mean 0."""
    subset = ClassSubset.from_catalog(len(weight))
    means = pool_whitened_means(groups, weight.shape, subset.shared, parameters)
    estimate = parameters.estimate_first_classes or estimate_first_classes
    classes: GaussianClasses = estimate(means, weight, bias, subset, parameters)
    classes.means[np.setdiff1d(np.arange(len(classes.means)), classes.measured_classes)] = 0
    return classes


def pool_statistics(
    inputs: AlignedInputs,
    layer: LayerSpec,
    groups: list[list[InputStatistics]],
    class_count: int,
    shared: SharedValues,
    parameters: ClassifierParameters,
) -> PooledStatistics:
    """``groups`` is the result of ``group_statistics``, whose classes are numbered below ``class_count``."""
    means = pool_whitened_means(groups, (class_count, inputs.plan.spec.feature_count), shared, parameters)
    return add_feature_move(inputs, layer, groups[0], means, shared, parameters)


def add_feature_move(
    inputs: AlignedInputs,
    layer: LayerSpec,
    members: list[InputStatistics],
    means: WhitenedMeans,
    shared: SharedValues,
    parameters: ClassifierParameters,
) -> PooledStatistics:
    """``members`` are the first group of ``means``."""
    weight = inputs.get_tensor_spec(str(layer.weight))
    if not members[0].has_feature_map:
        return PooledStatistics(means, None, 0.0)
    if measured := read_measured_inputs(inputs, members):
        move = measure_move(inputs, measured, means, shared, parameters)
    else:
        move = predict_move(
            inputs, weight, members, means, read_prediction_errors(inputs), shared, parameters
        )
    variance = shared.get_float(lambda: measure_unexplained_variance(inputs, members, means.whitening))
    return PooledStatistics(means, move, variance)


def read_catalog_rows(inputs: AlignedInputs, layer: LayerSpec) -> ClassifierRows:
    return ClassifierRows(
        lambda name, rows: inputs.context.read_tensor(BASE_INDEX, WEIGHT_PREFIX + name, rows),
        partial(add_trained_changes, inputs),
        partial(assemble_mean, inputs, layer),
    )


def merge_classifier(
    inputs: AlignedInputs,
    layer: LayerSpec,
    pooled: PooledStatistics,
    rows: ClassifierRows,
    subset: ClassSubset,
    parameters: ClassifierParameters,
) -> tuple[Arrays, Arrays, GaussianClasses]:
    """Return the tensors of ``layer`` for the merged model, those for the base if any, and the classes.

    All have the output rows of ``subset``. The former include the result of ``apply_training_scale``, for the
    mean step. ``pooled`` is overwritten. Only shared values read tensors through ``inputs``.
    """
    shape, shared, outputs = pooled.means.groups[0].means.shape, subset.shared, slice(subset.output_count)
    base_bias_scale, bias_scale = shared.get_floats(partial(read_bias_scales, inputs))

    def read_stored_weight() -> Array:
        return map_class_blocks(
            partial(rows.read_base, str(layer.weight)), shape, np.empty(shape, np.float32)
        )

    trained_weight = read_stored_weight()
    base_weight, base_bias = compute_effective_rows(inputs, trained_weight), np.zeros(shape[0])
    if layer.bias is not None:
        base_bias += base_bias_scale * rows.read_base(layer.bias, slice(0, shape[0])).astype(np.float64)
    base = base_weight, base_bias
    is_placeholder = find_placeholders(inputs.plan, subset.classes, trained_weight)
    accuracy = shared.get_float(partial(estimate_base_accuracy, inputs))
    is_learned = find_learned_classes(
        inputs.plan, base, is_placeholder, pooled.means, accuracy, subset, parameters
    )
    # A late input trains its classes, even where its means are unusable.
    is_absent = ~np.any([group.counts for group in pooled.means.groups], axis=0)
    classes, reliability = estimate_classes(pooled.means, base, is_learned, subset, parameters)
    pooled.means.groups.clear()
    base_anchor, anchor = create_anchors(
        inputs,
        base,
        lambda: compute_effective_rows(inputs, read_stored_weight()[outputs]),
        is_learned,
        reliability,
        classes,
        pooled.move,
        parameters,
    )
    del base
    neighborhoods = Neighborhoods(
        classes.means, classes.means, classes.measured_classes, parameters.neighbor_count, subset.neighbors
    )
    inherited = infer_inherited_errors(classes, neighborhoods, base_weight, base_bias, parameters)
    add_errors = partial(accumulate_errors, classes, neighborhoods.missing_classes, inherited)
    classes, trained_weight = add_errors(0.0, parameters).select_outputs(), trained_weight[outputs]
    features = base_features = sample_features(classes, parameters)
    pairs = NeighborPairs(classes, parameters.small_sample_size)
    calibration = measure_calibration(inputs, pairs, base_weight, shared, parameters)

    refitted: Arrays = {}
    if pooled.move is not None:
        discriminant = compute_discriminant(classes, pairs, None, calibration, parameters)
        if base_anchor and not inputs.plan.spec.has_unit_rows:
            base_anchor.blend_head(discriminant, classes, parameters)
        refitted = create_tensors(
            inputs, classes, discriminant, trained_weight, base_bias_scale, parameters, base_anchor
        )
        error = estimate_absence_error(pooled.unexplained_variance, classes, parameters)
        classes = add_errors(error * is_absent[neighborhoods.missing_classes], parameters)
        classes = move_classes(classes, pooled.move, neighborhoods)
        calibration = partial(calibration, is_measured=pooled.move.is_measured)
        pairs = NeighborPairs(classes, parameters.small_sample_size)
        features = sample_features(classes, parameters)
    del add_errors  # It holds the last reference to the means (C, D) in the base's features.
    rows.add_changes(trained_weight)
    base_weight = compute_effective_rows(inputs, trained_weight)
    discriminant = compute_discriminant(classes, pairs, base_weight, calibration, parameters)
    # Only the norms of these samples are needed below, and the plain mean is another matrix (C, D).
    base_weight = sample_evenly(base_weight, parameters.small_sample_size).copy()
    trained_weight = sample_evenly(trained_weight, parameters.large_sample_size).copy()
    if anchor and not inputs.plan.spec.has_unit_rows:
        anchor.blend_head(discriminant, classes, parameters)
    scale = shared.get_float(
        lambda: compute_training_scale(discriminant[0], base_features, features, inputs, parameters)
    )
    tensors = apply_training_scale(inputs.plan, discriminant, scale, base_weight, shared, parameters)
    tensors |= create_tensors(inputs, classes, discriminant, trained_weight, bias_scale, parameters, anchor)
    return tensors, refitted, classes._replace(error_weight=anchor.error_weight if anchor else 1.0)


def convert_to_head(inputs: AlignedInputs, layer: LayerSpec, tensors: Arrays) -> Head:
    """Return the weight and the bias that the merged model's ``tensors`` apply to its features."""
    weight = compute_effective_rows(inputs, tensors[str(layer.weight)].astype(np.float32, copy=False))
    if layer.bias is None:
        return weight, np.zeros(len(weight))
    return weight, read_bias_scales(inputs)[1] * tensors[layer.bias].astype(np.float64)


def compute_effective_rows(inputs: AlignedInputs, weight: Array) -> Array:
    return normalize_rows(weight) if inputs.plan.spec.has_unit_rows else weight


def read_bias_scales(inputs: AlignedInputs) -> tuple[float, float]:
    """Return the factors of the bias in the logits of the base and of the merged model."""
    scales = [
        inputs.context.read_tensor(index, BIAS_SCALES_KEY)
        for index, summary in enumerate(inputs.plan.inputs)
        if BIAS_SCALES_KEY in summary.keys
    ]
    base_scale, scale = np.median(scales or [np.ones(2)], axis=0).tolist()
    return base_scale or 1.0, scale or 1.0


def create_tensors(
    inputs: AlignedInputs,
    classes: GaussianClasses,
    discriminant: tuple[Array, Array],
    stored_weight: Array,
    bias_scale: float,
    parameters: ClassifierParameters,
    anchor: Anchor | None = None,
) -> Arrays:
    """If the head's bias is missing or frozen, the weight takes over its part.

    Unit rows are stored with the median norm of ``stored_weight``, which sets their effective learning rate.
    They are blended with the ``anchor`` here, because the discriminant does not have their form.
    """
    head, (weight, bias), tensors = inputs.plan.spec.classifier_head, discriminant, {}
    shared, name = classes.subset.shared, head.bias
    frozen = shared.get_arrays(
        lambda: [inputs.read_aligned(0, name)] if name and inputs.is_frozen(name) else []
    )
    has_free_bias = name is not None and not frozen
    if name is not None and has_free_bias:
        tensors[name] = np.zeros_like(bias) if head.has_unit_rows else bias / bias_scale
    elif name is not None:
        tensors[name] = frozen[0][classes.subset.classes].astype(np.float64)
        bias = bias - bias_scale * tensors[name]
    if head.has_unit_rows:
        sample = sample_evenly(stored_weight, parameters.large_sample_size)
        norm = shared.get_float(lambda: np.median(compute_row_norms(sample)))
        is_frozen = inputs.plan.has_base and not inputs.has_trained_backbone
        max_loss = parameters.max_frozen_turning_loss if is_frozen else 1.0
        weight = fit_unit_rows(weight, bias, classes, inputs.plan.spec.retired_rows, max_loss, parameters)
        if anchor:
            anchor.blend_head((weight, np.zeros(len(weight))), classes, parameters)
        weight = normalize_rows(weight, norm)
    elif not has_free_bias:
        absorb_bias(weight, bias, classes, parameters)
    free_bias = tensors[name] if name and has_free_bias else None
    frozen_bias = bias_scale * tensors[name] if name and frozen else None
    write_placeholders(inputs.plan, weight, free_bias, classes, parameters, frozen_bias)
    tensors = {name: round_to_dtype(array, inputs.get_tensor_spec(name)) for name, array in tensors.items()}
    tensor = inputs.get_tensor_spec(head.weight)
    transform_rows(lambda rows: clip_to_dtype(rows, tensor), weight)
    tensors[head.weight] = weight.astype(NUMPY_DTYPES[tensor.dtype], copy=False)
    return tensors
