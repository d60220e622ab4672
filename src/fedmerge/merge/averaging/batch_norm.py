"""The running statistics of a BatchNorm that is not folded into its source layer. They are outside J."""

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec, ModelSpec
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.averaging.degenerate_rows import find_degenerate_rows
from fedmerge.merge.averaging.inputs import AlignedInputs, round_to_tensor
from fedmerge.merge.graph import BASE_INDEX, Arrays
from fedmerge.merge.kernels.cholesky import divide_by_damped
from fedmerge.merge.kernels.float_gemm import multiply_matrices
from fedmerge.merge.kernels.floats import dot_rows, multiply_vector, sum_floats, sum_rows
from fedmerge.merge.shares import MIN_CONTRIBUTOR_COUNT, find_hiding_inputs


def get_statistic_names(layer: LayerSpec) -> tuple[str, str]:
    if layer.running_mean is None or layer.running_var is None:
        raise ValueError(f"Layer {layer.name!r} has no running statistics.")
    return layer.running_mean, layer.running_var


def has_statistics(spec: ModelSpec, layer: LayerSpec) -> bool:
    """Return whether ``layer`` is a BatchNorm with running statistics, all as vectors of one size."""
    if layer.kind != "batch_norm" or layer.running_mean is None or layer.running_var is None:
        return False
    shapes = {spec.tensors_by_name[name].shape for name in layer.tensor_names}
    return len(shapes) == 1 and len(shapes.pop()) == 1


def round_to_power_of_two(values: Array, max_units: Array) -> Array:
    """Round each of ``values`` to a multiple of the largest power of 2 up to its entry of ``max_units``."""
    units = np.ldexp(0.5, np.frexp(max_units)[1])
    return np.where(max_units > 0, np.rint(values / units) * units, values)


def hide_statistic(inputs: AlignedInputs, index: int, name: str) -> Array:
    """Return the aligned running statistic ``name`` of one input, rounded to about its change from the base.

    The statistic must still fit the input's weights, so the unit is at most half of the standard deviation
    for a mean, and half of the value for a variance.
    """
    layer = next(layer for layer in inputs.plan.spec.layers if name in layer.tensor_names)
    values = inputs.read_aligned(index, name).astype(np.float64)
    scales = values
    if name != layer.running_var and has_statistics(inputs.plan.spec, layer):
        scales = np.sqrt(inputs.read_aligned(index, get_statistic_names(layer)[1]).astype(np.float64))
    changes = np.abs(values - inputs.context.read_tensor(BASE_INDEX, WEIGHT_PREFIX + name).astype(np.float64))
    rounded = round_to_power_of_two(values, np.minimum(2 * changes, scales / 2))
    return round_to_tensor(rounded, inputs.get_tensor_spec(name))


def hide_predicted_mean(inputs: AlignedInputs, mean: Array, variance: Array) -> Array:
    """Round a running ``mean`` from the uploaded input means, unless three inputs have similar shares."""
    is_exposed = sum(find_hiding_inputs(inputs.shares)) < MIN_CONTRIBUTOR_COUNT <= len(inputs.indices)
    return round_to_power_of_two(mean, np.sqrt(variance) / 2) if is_exposed and inputs.plan.has_base else mean


def _read_statistics(inputs: AlignedInputs, batch_norm: LayerSpec) -> tuple[Array, Array]:
    mean_name, variance_name = get_statistic_names(batch_norm)
    size = inputs.get_tensor_spec(mean_name).element_count
    return inputs.stack_vectors(mean_name, size), inputs.stack_vectors(variance_name, size)


def _round_statistics(inputs: AlignedInputs, batch_norm: LayerSpec, mean: Array, variance: Array) -> Arrays:
    """Frozen statistics, as of a BatchNorm trained in eval mode, are published unchanged."""
    return {
        name: np.array(inputs.read_aligned(0, name))
        if inputs.is_frozen(name)
        else round_to_tensor(values, inputs.get_tensor_spec(name))
        for name, values in zip(get_statistic_names(batch_norm), (mean, variance), strict=True)
    }


def pool_statistics(inputs: AlignedInputs, batch_norm: LayerSpec) -> Arrays:
    """Return μ = Σ n_k μ_k and var = Σ n_k (var_k + (μ_k - μ)²)."""
    return _pool_moments(inputs, batch_norm, *_read_statistics(inputs, batch_norm))


def _pool_moments(inputs: AlignedInputs, batch_norm: LayerSpec, means: Array, variances: Array) -> Arrays:
    mean = inputs.average(means)
    return _round_statistics(inputs, batch_norm, mean, inputs.average(variances + np.square(means - mean)))


def shift_pooled_statistics(
    inputs: AlignedInputs, layer: LayerSpec, batch_norm: LayerSpec, merged: Arrays
) -> Arrays:
    """Return the exact statistics of the outputs of a frozen weight plus the ``merged`` bias of ``layer``."""
    means, variances = _read_statistics(inputs, batch_norm)
    if layer.bias:
        means += merged[layer.bias].astype(np.float64) - inputs.stack_vectors(layer.bias, means.shape[1])
    return _pool_moments(inputs, batch_norm, means, variances)


def _summarize_weight(weight: Array) -> tuple[Array, Array]:
    """Return the float64 sum over kernel positions (O, I) and the squared row norms (O,) of (O, I, ...)."""
    values = weight.astype(np.float64).reshape(*weight.shape[:2], -1)
    rows = values.reshape(len(values), -1)
    return sum_rows(np.moveaxis(values, 2, 0)), dot_rows(rows, rows)


def compute_norm_ratios(inputs: AlignedInputs, merged_norms: Array, norms: Array) -> Array:
    """Return ‖W‖² / Σ n_k ‖W_k‖² (O,), or 1 for a degenerate row."""
    mean_norms = inputs.average(norms)
    is_defined = (mean_norms > 0) & (merged_norms > 0) & ~find_degenerate_rows(merged_norms, norms)
    ratios: Array = np.divide(merged_norms, mean_norms, out=np.ones_like(mean_norms), where=is_defined)
    return ratios


def has_normalized_input(spec: ModelSpec, layer: LayerSpec) -> bool:
    """Return whether the layer that runs before ``layer`` is a BatchNorm."""
    index = spec.layers.index(layer)
    return index > 0 and spec.layers[index - 1].kind == "batch_norm"


def rescale_statistics(
    inputs: AlignedInputs, layer: LayerSpec, batch_norm: LayerSpec, merged: Arrays
) -> Arrays:
    """Predict the statistics of the outputs of a ``merged`` grouped convolution with a normalised input.

    That input has about the same moments in all models. So the running means differ because the filters do,
    and their scatter is no part of the merged filter's variance. With the q of ``compute_norm_ratios``:

        running_mean = Σ n_k (μ_k - b_k) + b
        running_var  = q Σ n_k var_k
    """
    assert layer.weight is not None
    means, variances = _read_statistics(inputs, batch_norm)
    mean = inputs.average(means - inputs.stack_vectors(layer.bias, means.shape[1]))
    if layer.bias:
        mean += merged[layer.bias].astype(np.float64)
    norms = np.array([_summarize_weight(inputs.read_aligned(i, layer.weight))[1] for i in inputs.indices])
    norm_ratios = compute_norm_ratios(inputs, _summarize_weight(merged[layer.weight])[1], norms)
    return _round_statistics(inputs, batch_norm, mean, norm_ratios * inputs.average(variances))


def refit_statistics(
    inputs: AlignedInputs, layer: LayerSpec, batch_norm: LayerSpec, merged: Arrays
) -> Arrays:
    """Predict the statistics of the outputs of the ``merged`` linear or convolutional ``layer``.

    With S_k the weight summed over kernel positions and μ_k the running mean minus the layer's bias, the
    input means m minimise Σ n_k ‖S_k m - μ_k‖² + λ ‖m‖². With r_k = μ_k - S_k m and r = Σ n_k r_k:

        running_mean = S m + r + b
        running_var  = Σ n_k q_k (var_k + (r_k - r)²), per row, with the q_k of ``compute_norm_ratios``
    """
    assert layer.weight is not None
    means, variances = _read_statistics(inputs, batch_norm)
    biases = inputs.stack_vectors(layer.bias, means.shape[1])
    means -= biases
    merged_sums, merged_norms = _summarize_weight(merged[layer.weight])
    input_count = merged_sums.shape[1]
    gram, projection = np.zeros((input_count, input_count)), np.zeros((1, input_count))
    for index, share in enumerate(inputs.shares):
        sums, _ = _summarize_weight(inputs.read_aligned(index, layer.weight))
        multiply_matrices(share * sums.T, sums, add_to=gram)
        multiply_matrices(share * means[index : index + 1], sums, add_to=projection)
    ridge = inputs.parameters.input_mean_ridge * sum_floats(gram.diagonal()) / input_count
    input_mean = divide_by_damped(projection, gram, ridge or 1.0)[0]
    residuals, norms = np.empty_like(means), np.empty_like(means)
    for index in inputs.indices:
        sums, norms[index] = _summarize_weight(inputs.read_aligned(index, layer.weight))
        residuals[index] = means[index] - multiply_vector(sums, input_mean)
    norm_ratios = compute_norm_ratios(inputs, merged_norms, norms)
    residual = inputs.average(residuals)
    mean = multiply_vector(merged_sums, input_mean) + residual
    if layer.bias:
        mean += merged[layer.bias].astype(np.float64)
    variance = inputs.average(norm_ratios * (variances + np.square(residuals - residual)))
    return _round_statistics(inputs, batch_norm, mean, variance)
