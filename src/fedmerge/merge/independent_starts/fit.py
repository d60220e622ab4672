"""Fits each layer, in sequence, to the mean of the inputs' outputs of that layer on the reference inputs.

A layer's output includes the BatchNorm that alone reads it. Models are tensors by name.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.averaging.components import Component
from fedmerge.merge.averaging.folding import FoldedLayer, divide_or_default
from fedmerge.merge.averaging.inputs import AlignedInputs, round_to_tensor
from fedmerge.merge.graph import Arrays
from fedmerge.merge.independent_starts.layer_inputs import LayerProduct, RecordedValue, RowRecorder
from fedmerge.merge.kernels.cholesky import divide_by_damped
from fedmerge.merge.kernels.float_gemm import multiply_by_transpose, multiply_matrices
from fedmerge.merge.kernels.floats import dot_all, sum_floats, sum_rows


class FittedLayer(NamedTuple):
    """Column j of ``folded``'s weight multiplies column ``column_order[j]`` of ``operand``."""

    folded: FoldedLayer
    operand: RecordedValue
    column_order: Array


def average_tensor(inputs: AlignedInputs, name: str) -> Array:
    """Return the inputs' mean by their shares alone, in the dtype of the spec."""
    tensor = inputs.get_tensor_spec(name)
    return round_to_tensor(inputs.average(inputs.stack_vectors(name, tensor.element_count)), tensor)


def list_fitted_layers(
    inputs: AlignedInputs, components: Sequence[Component], products: Sequence[LayerProduct]
) -> list[FittedLayer]:
    """``products`` must belong to ``components``."""
    batch_norms, layers = {item.layers[0].name: item.layers[1:] for item in components}, []
    for product in products:
        norms = batch_norms[product.layer.name]
        norm = norms[0] if [item.is_only_consumer for item in norms] == [True] else None
        order = product.compute_column_order(inputs.get_tensor_spec(str(product.layer.weight)).shape)
        layers.append(FittedLayer(FoldedLayer(inputs, product.layer, norm), product.operand, order))
    return layers


def compute_outputs(
    recorder: RowRecorder, layers: Sequence[FittedLayer], model: Arrays, others: Sequence[RecordedValue] = ()
) -> list[Array]:
    """Return the float32 rows (N, O) of the output of each of ``layers``, and then those of ``others``."""
    matrices = [layer.folded.fold_tensors(model) for layer in layers]
    batches = [
        [*map(_apply_layer, layers, matrices, rows), *rows[len(layers) :]]
        for rows in recorder.iterate_rows(model.__getitem__, [*(item.operand for item in layers), *others])
    ]
    return [np.concatenate(parts) for parts in zip(*batches, strict=True)]


def _apply_layer(layer: FittedLayer, matrix: Array, rows: Array) -> Array:
    outputs = multiply_matrices(rows.take(layer.column_order, 1), matrix[:, : layer.folded.input_count].T)
    return outputs + matrix[:, -1] if layer.folded.has_bias else outputs


def compute_column_means(rows: Array) -> Array:
    return (sum_rows(rows) / len(rows)).astype(np.float32)


def compute_column_scales(rows: Array) -> Array:
    """Return the float32 root mean square (O,) of ``rows`` (N, O)."""
    return np.sqrt(compute_column_means(np.square(rows)))


def _match_scale(rows: Array, root_mean_square: Array) -> Array:
    """Return the factors (O,) that give the columns of ``rows`` (N, O) that ``root_mean_square``."""
    return divide_or_default(root_mean_square, compute_column_scales(rows), 1.0)


def compute_target(outputs: Sequence[Array]) -> Array:
    """Return the mean of the models' ``outputs`` (N, O), with each unit scaled to its mean deviation.

    The mean of K unrelated units has only 1 / √K of their deviation.
    """
    centers = np.array([compute_column_means(rows) for rows in outputs])
    centered = np.array(outputs) - centers[:, None]
    deviation = compute_column_means(np.array([compute_column_scales(rows) for rows in centered]))
    mean = compute_column_means(centered)
    return np.asarray(mean * _match_scale(mean, deviation) + compute_column_means(centers))


def compute_targets(
    recorder: RowRecorder,
    layers: Sequence[FittedLayer],
    models: Sequence[Arrays],
    others: Sequence[RecordedValue] = (),
) -> list[Array]:
    outputs = [compute_outputs(recorder, layers, model, others) for model in models]
    return list(map(compute_target, zip(*outputs, strict=True)))


def compute_output_error(outputs: Sequence[Array], targets: Sequence[Array]) -> float:
    """Return the sum of ‖Y - T‖² / ‖T - mean T‖² over the ``outputs`` Y and their ``targets`` T."""
    differences = (
        (rows - target, target - compute_column_means(target))
        for rows, target in zip(outputs, targets, strict=True)
    )
    return math.fsum(
        dot_all(error, error) / (dot_all(spread, spread) or 1.0) for error, spread in differences
    )


def fit_layers(
    recorder: RowRecorder,
    layers: Sequence[FittedLayer],
    members: Sequence[Arrays],
    mean: Arrays,
    ridge: float,
) -> Arrays:
    """Return the model ``mean``, with each of ``layers`` fitted on the outputs of the earlier fitted ones."""
    model = dict(mean)
    for layer, target in zip(layers, compute_targets(recorder, layers, members), strict=True):
        batches = recorder.iterate_rows(model.__getitem__, [layer.operand])
        sources = np.concatenate([rows.take(layer.column_order, 1) for (rows,) in batches])
        model |= _fit_layer(layer.folded, sources, target, layer.folded.fold_tensors(mean), ridge)
    return model


def _fit_layer(folded: FoldedLayer, sources: Array, target: Array, matrix: Array, ridge: float) -> Arrays:
    """Overwrite ``sources`` (N, D) and the folded ``matrix``, toward which the ridge shrinks.

    A regression shrinks the outputs, so each row is then scaled to the deviation of its ``target`` (N, O).
    """
    weight, source_mean = matrix[:, : folded.input_count], compute_column_means(sources)
    if folded.has_free_bias:
        matrix[:, -1] = compute_column_means(target)
        sources -= source_mean
    if folded.has_bias:
        target = target - matrix[:, -1]
    moment = multiply_by_transpose(sources)
    damping = ridge * sum_floats(moment.diagonal()) / len(moment) or 1.0
    residuals = target - multiply_matrices(sources, weight.T)
    weight += divide_by_damped(multiply_matrices(residuals.T, sources), moment, damping)
    weight *= _match_scale(multiply_matrices(sources, weight.T), compute_column_scales(target))[:, None]
    if folded.has_free_bias:
        matrix[:, -1] -= multiply_matrices(source_mean[None], weight.T)[0]
    return folded.unfold(matrix, source_mean)
