"""Measures the inputs in one component. Each number depends only on one input and its base."""

import math
from collections import defaultdict
from collections.abc import Collection
from dataclasses import replace

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.formats.update_schema import FEATURE_MAP_KEYS, OVERCONFIDENCE_KEY, WEIGHT_PREFIX
from fedmerge.merge.averaging.batch_norm import get_statistic_names, has_statistics
from fedmerge.merge.averaging.buffers import is_discrete
from fedmerge.merge.averaging.class_statistics import list_classifier_reads
from fedmerge.merge.averaging.components import Component
from fedmerge.merge.averaging.factors import estimate_factor_size, read_factors
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.graph import BASE_INDEX, Arrays, MergePlan, TensorReference
from fedmerge.merge.importance import has_kronecker_factors, list_importance_reads, list_parameter_names
from fedmerge.merge.kernels.float_gemm import multiply_matrices
from fedmerge.merge.kernels.floats import dot_all, sum_floats
from fedmerge.merge.omission import is_omitted
from fedmerge.merge.outliers.distances import (
    NORM,
    list_base_indices,
    measure_in_nearer_order,
    measure_running_statistics,
)
from fedmerge.merge.outliers.evidence import MAX_MAGNITUDE
from fedmerge.merge.outliers.exclusive_classes import find_usable_rows
from fedmerge.merge.outliers.labels import (
    ClassSample,
    compare_with_peers,
    find_mislabelled_inputs,
    find_scaled_means,
    read_base_accuracy,
    read_class_sample,
)
from fedmerge.merge.outliers.missing_bases import compare_with_round_base
from fedmerge.merge.outliers.parameters import OutlierParameters
from fedmerge.merge.parallel import iterate_in_parallel, map_in_parallel
from fedmerge.merge.reads import ReadBlocks, join_reads

_MAP_KEYS = tuple(key for key in FEATURE_MAP_KEYS if key != FEATURE_MAP_KEYS.residual_codes)
_MAPPED_CLASS_COUNT = 16


def list_measurement_reads(plan: MergePlan, component: Component) -> Collection[TensorReference]:
    indices = range(len(plan.inputs))
    weight_keys = (WEIGHT_PREFIX + name for name in component.tensor_names)
    layers = [
        layer
        for layer in component.layers
        if has_kronecker_factors(plan, layer) and not list_classifier_reads(plan, layer)
    ]
    factor_keys = (read.key for layer in layers for read in list_importance_reads(plan, 0, layer))
    return join_reads(
        ReadBlocks.from_product((*list_base_indices(plan), *indices), weight_keys),
        ReadBlocks.from_product(indices, factor_keys),
    )


def _list_statistics_reads(plan: MergePlan, layer: LayerSpec) -> list[TensorReference]:
    indices = range(len(plan.inputs) if has_kronecker_factors(plan, layer) else 0)
    factors = (read for index in indices for read in list_importance_reads(plan, index, layer))
    return [*list_classifier_reads(plan, layer), *factors]


def list_class_measurement_reads(plan: MergePlan, layer: LayerSpec) -> list[TensorReference]:
    return _list_statistics_reads(plan, layer) + [
        TensorReference(index, key)
        for index, summary in enumerate(plan.inputs)
        for key in (OVERCONFIDENCE_KEY, *_MAP_KEYS)
        if key in summary.keys
    ]


def measure_component(inputs: AlignedInputs, component: Component) -> Arrays:
    """Return these arrays, in which the last axis has the columns of ``distances.py``.

    ``layers`` (N, K, 4), ``row_fractions`` (N, K), and ``sizes``, ``is_classifier`` and ``matrix_row_counts``
    (N,), describe each layer. ``magnitudes`` (M, K, 2) describes activations, and ``buffers`` (B, K, 2)
    buffers. A layer with class statistics has the magnitudes of its inputs in ``measure_class_statistics``.
    ``statistics`` (S, K, 3) is that of ``Measurements``.
    The model's first layer adds ``data_magnitudes`` (K,), the root mean square of its inputs.
    ``changed_statistics`` (R, K) marks the inputs that changed each running statistic.
    """
    plan, input_count = inputs.plan, len(inputs.indices)
    layers, sizes, is_classifier, row_counts, fractions, magnitudes, buffers = [], [], [], [], [], [], []
    statistics, changed_statistics, data = [], [], Arrays()
    for layer in component.layers:
        tensors = [inputs.get_tensor_spec(name) for name in list_parameter_names(plan, layer)]
        if names := [tensor.name for tensor in tensors if tensor.element_count]:
            layers.append(measure_in_nearer_order(inputs, names))
            fractions.append([_measure_row_fraction(inputs, index, names[0]) for index in inputs.indices])
            sizes.append(sum(tensor.element_count for tensor in tensors))
            row_counts.append(sum(tensor.shape[0] for tensor in tensors if len(tensor.shape) > 1))
            is_classifier.append(layer.name == plan.spec.classifier)
            if has_kronecker_factors(plan, layer) and not list_classifier_reads(plan, layer):
                magnitudes.append(_measure_layer_inputs(inputs, layer))
                if layer == plan.spec.layers[0]:  # Weight decay can shrink the inputs of any other layer.
                    data["data_magnitudes"] = magnitudes[-1][:, NORM]
        if has_statistics(plan.spec, layer) and inputs.get_tensor_spec(layer.tensor_names[0]).element_count:
            squared_means, variances = measure_running_statistics(inputs, layer)
            magnitudes.append(np.sqrt(squared_means + variances))
            statistics.append(np.column_stack([np.sqrt(squared_means), np.sqrt(variances[:, NORM]) / 2]))
            statistics.append(np.column_stack([variances, np.zeros(input_count)]))
            changed_statistics += [_find_changing_inputs(inputs, n) for n in get_statistic_names(layer)]
    for tensor in map(inputs.get_tensor_spec, component.tensor_names):
        if tensor.role == "buffer" and not is_discrete(tensor):
            # A mask may hold the least float, and buffers take no part in products.
            buffers.append(np.minimum(_measure_buffer(inputs, tensor.name), MAX_MAGNITUDE))
    data |= compare_with_round_base(inputs, component)
    return data | {
        "layers": np.array(layers).reshape(-1, input_count, 4),
        "sizes": np.array(sizes, np.float64),
        "is_classifier": np.array(is_classifier, bool),
        "matrix_row_counts": np.array(row_counts, np.float64),
        "row_fractions": np.array(fractions).reshape(-1, input_count),
        "buffers": np.array(buffers).reshape(-1, input_count, 2),
        "magnitudes": np.array(magnitudes).reshape(-1, input_count, 2),
        "statistics": np.array(statistics).reshape(-1, input_count, 3),
        "changed_statistics": np.array(changed_statistics, bool).reshape(-1, input_count),
    }


def _find_changing_inputs(inputs: AlignedInputs, name: str) -> list[bool]:
    """Return whether each input's vector ``name`` has other values than its base's, in any unit order."""

    def read_sorted(index: int) -> Array:
        return np.sort(inputs.context.read_tensor(index, WEIGHT_PREFIX + name).astype(np.float64))

    bases = {index: read_sorted(index) for index in list_base_indices(inputs.plan)}
    return [
        base_index is None or not np.array_equal(read_sorted(index), bases[base_index])
        for index, base_index in enumerate(map(inputs.plan.get_base_index, inputs.indices))
    ]


def _measure_row_fraction(inputs: AlignedInputs, index: int, name: str) -> float:
    """Return the fraction of the rows of tensor ``name`` that an input holds. It may lack classes."""
    weights = inputs.read_row_weights(index, name, slice(None))
    return 1.0 if weights is None else int(np.count_nonzero(weights == 1)) / weights.size


def _measure_layer_inputs(inputs: AlignedInputs, layer: LayerSpec) -> Array:
    """Return the root mean square of the layer's input in each update. A base has no such statistic."""

    def measure_input(index: int) -> float:
        if is_omitted(inputs.plan, index, layer.weight):
            return math.nan
        moments = read_factors(inputs, index, layer, has_bias=False)[0]
        return math.sqrt(moments.second_moment.compute_trace() / max(moments.mean.size, 1))

    magnitudes = np.zeros((len(inputs.indices), 2))
    magnitudes[:, NORM] = map_in_parallel(measure_input, inputs.indices, estimate_factor_size(inputs, layer))
    return magnitudes


def _measure_feature_map(inputs: AlignedInputs, index: int, sample: ClassSample) -> tuple[float, float]:
    """Return the root mean square of the features that an input's map predicts, including its residuals,
    and that of their move from the base's features.

    The coefficients themselves are arbitrarily large if the base's features hardly vary.
    """
    keys, means = FEATURE_MAP_KEYS, sample.means[:_MAPPED_CLASS_COUNT]
    arrays = {key: inputs.context.read_tensor(index, key).astype(np.float64) for key in _MAP_KEYS}
    if any(np.abs(array).max(initial=0) > MAX_MAGNITUDE for array in arrays.values()):
        return math.inf, math.inf
    variances, scales = arrays[keys.residual_diagonal], arrays[keys.residual_scales]
    mean_square = sum_floats(variances) / variances.size + dot_all(scales, scales) / scales.size
    if not means.size:
        return math.sqrt(mean_square), math.nan
    base_features = means.take(arrays[keys.base_units].astype(int), 1)
    projections = multiply_matrices(means, arrays[keys.input_basis].T)
    features = arrays[keys.slopes] * base_features + arrays[keys.offset]
    features += multiply_matrices(projections, arrays[keys.output_basis])
    mean_square += dot_all(features, features) / features.size
    moves = features - base_features
    return math.sqrt(mean_square), math.sqrt(dot_all(moves, moves) / moves.size)


def _measure_buffer(inputs: AlignedInputs, name: str) -> Array:
    """Return the largest finite absolute value in each input and in its base."""
    peaks: dict[int | None, float] = {None: 0.0}
    for index in (*list_base_indices(inputs.plan), *inputs.indices):
        values = np.abs(inputs.context.read_tensor(index, WEIGHT_PREFIX + name).astype(np.float64))
        peaks[index] = float(values.max(initial=0, where=np.isfinite(values)))
    return np.array([(peaks[index], peaks[inputs.plan.get_base_index(index)]) for index in inputs.indices])


def measure_class_statistics(
    inputs: AlignedInputs, layer: LayerSpec, parameters: OutlierParameters
) -> Arrays:
    """Return the ``magnitudes`` of the statistics, their part of ``Measurements``, and any usable rows.

    Only the statistics that come with a feature map are those of the base, in its unit order.
    """
    plan, input_count = inputs.plan, len(inputs.indices)
    unaligned = replace(inputs, permutations=[{}] * input_count)
    features, mapped_features, curves = magnitudes = np.full((3, input_count, 2), (np.nan, 0.0))
    label_excesses = np.zeros(input_count)
    has_single_class, has_matching_classes, is_unfamiliar, has_scaled_means = np.zeros((4, input_count), bool)
    moves = np.full((input_count, 3), (np.nan, 0.0, np.nan))
    samples_by_base: dict[int, dict[int, ClassSample]] = defaultdict(dict)

    def measure_input(index: int) -> tuple[ClassSample, tuple[float, float] | None]:
        sample = read_class_sample(unaligned, layer, index, parameters.max_tested_class_count)
        has_map = FEATURE_MAP_KEYS.slopes in plan.inputs[index].keys
        return sample, _measure_feature_map(inputs, index, sample) if has_map else None

    indices = sorted({read.input_index for read in list_classifier_reads(plan, layer)})
    results = iterate_in_parallel(measure_input, indices, plan.spec.feature_count**2)
    for index, (sample, map_magnitudes) in zip(indices, results, strict=True):
        features[index, NORM] = sample.compute_magnitude()
        has_single_class[index] = sample.stocked_class_count == 1
        if map_magnitudes:
            mapped_features[index, NORM], move = map_magnitudes
            # Training moves the features of an untrained or older base by any amount.
            if sample.base_accuracy > parameters.significant_gain and not plan.inputs[index].age:
                moves[index] = move, 0, math.sqrt(sample.variance / sample.means.shape[1])
            if (base_index := plan.get_base_index(index)) is not None:
                samples_by_base[base_index][index] = sample
    for index in inputs.indices:
        if OVERCONFIDENCE_KEY in plan.inputs[index].keys:
            curves[index, NORM] = np.abs(inputs.context.read_tensor(index, OVERCONFIDENCE_KEY)).max()
    for samples in samples_by_base.values():
        has_scaled_means[find_scaled_means(samples, parameters)] = True
        for index, excess in find_mislabelled_inputs(samples, parameters).items():
            has_matching_classes[index], is_unfamiliar[index] = compare_with_peers(samples, index, parameters)
            label_excesses[index] = excess
    is_unfamiliar &= ~has_scaled_means & [plan.get_base_index(i) == BASE_INDEX for i in inputs.indices]
    indices = np.flatnonzero(is_unfamiliar).tolist()
    usable_rows = find_usable_rows(unaligned, layer, indices) if indices else {}
    factor_magnitudes = [_measure_layer_inputs(inputs, layer)] if has_kronecker_factors(plan, layer) else []
    return usable_rows | {
        "statistics": moves[None],
        "is_unfamiliar": is_unfamiliar,
        "has_scaled_means": has_scaled_means,
        "magnitudes": np.array([*factor_magnitudes, *magnitudes]),
        "base_accuracies": np.array([read_base_accuracy(plan, inputs.context, i) for i in inputs.indices]),
        "label_excesses": label_excesses,
        "has_matching_classes": has_matching_classes,
        "has_single_class": has_single_class,
    }
