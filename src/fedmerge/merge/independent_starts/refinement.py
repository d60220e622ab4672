"""Moves synthetic reference inputs toward the members' data, of which the Kronecker factors hold moments.

A regression on inputs that excite other units than the data does is wrong on the data. So a few gradient
steps on the inputs lower

    Σ_layers (‖mean - μ‖² + ‖deviation - σ‖²) / ‖σ‖²

where μ and σ describe the outputs of a member's weight on its own data. Each step uses the next member.
"""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from fedmerge.formats.backbone import Backbone
from fedmerge.formats.dtypes import Array
from fedmerge.merge.averaging.factors import read_factors
from fedmerge.merge.averaging.folding import divide_or_default
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.graph import Arrays
from fedmerge.merge.independent_starts.fit import compute_column_means, compute_column_scales
from fedmerge.merge.independent_starts.gradients import Differentiator
from fedmerge.merge.independent_starts.layer_inputs import LayerProduct, RowRecorder
from fedmerge.merge.independent_starts.parameters import FitParameters
from fedmerge.merge.kernels.floats import dot_all, sum_floats


class OutputMoments(NamedTuple):
    """The float32 mean and standard deviation (O,) of the rows of a matrix product."""

    mean: Array
    deviation: Array


def read_output_moments(inputs: AlignedInputs, index: int, product: LayerProduct) -> OutputMoments:
    weight = inputs.read_aligned(index, str(product.layer.weight)).astype(np.float32)
    moments, _ = read_factors(inputs, index, product.layer, has_bias=False)
    mean, variance = moments.predict_outputs(weight.reshape(len(weight), -1))
    return OutputMoments(mean.astype(np.float32), np.sqrt(variance).astype(np.float32))


def _create_output_gradient(rows: Array, expected: OutputMoments, row_count: int) -> Callable[[Array], Array]:
    """Return the loss's derivative by one batch of ``row_count`` rows. ``rows`` sample all batches."""
    mean = compute_column_means(rows)
    deviation = compute_column_scales(rows - mean)
    variance = row_count * dot_all(expected.deviation, expected.deviation)
    factor = np.float32(1 / variance if variance else 0)
    slope = factor * divide_or_default(deviation - expected.deviation, deviation, 0.0)
    offset = factor * (mean - expected.mean) - slope * mean
    return lambda values: slope * values + offset


def refine_batches(
    backbone: Backbone,
    products: Sequence[LayerProduct],
    members: Sequence[tuple[Arrays, Sequence[OutputMoments]]],
    source: int,
    batches: Array,
    parameters: FitParameters,
) -> Array:
    """Return the float32 stack of ``batches``, which are values of the operation ``source``, after all steps.

    ``members`` holds each model and its moments of ``products``. A step whose gradient overflows is skipped.
    """
    centered = batches - np.float32(sum_floats(batches) / batches.size)
    step_length = parameters.refinement_step_size * math.sqrt(dot_all(centered, centered))
    outputs = [product.output for product in products]
    for step in range(parameters.refinement_step_count):
        model, moments = members[step % len(members)]
        recorder = RowRecorder(backbone, source, list(batches), parameters.max_moment_row_count)
        recorded = zip(*recorder.iterate_rows(model.__getitem__, outputs), strict=True)
        output_gradients = {
            output.operation_index: _create_output_gradient(np.concatenate(rows), expected, output.row_count)
            for output, rows, expected in zip(outputs, recorded, moments, strict=True)
        }
        differentiator = Differentiator(backbone, model.__getitem__, source)
        gradient = np.array([differentiator.compute_gradient(batch, output_gradients) for batch in batches])
        if 0 < (norm := math.sqrt(dot_all(gradient, gradient))) < math.inf:
            batches = batches - (step_length / norm * gradient.astype(np.float64)).astype(np.float32)
    return batches
