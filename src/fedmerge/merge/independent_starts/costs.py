"""Estimates the work of the fit from the spec. That decides whether it runs, and on how many samples."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from fedmerge.formats.spec import ModelSpec
from fedmerge.merge.independent_starts.layer_inputs import LayerProduct
from fedmerge.merge.independent_starts.parameters import FitParameters
from fedmerge.merge.memory import estimate_backbone_bytes
from fedmerge.merge.shares import MIN_CONTRIBUTOR_COUNT

_SECONDS_PER_COST = 5e-11
_PASSES_PER_STEP = 4
_COPY_COUNT = 8


class TaskCost(NamedTuple):
    batch_count: int
    seconds: float
    memory_bytes: int


def compute_max_held_count(spec: ModelSpec, parameters: FitParameters) -> int:
    """Return the number of reference inputs that one task may hold."""
    assert spec.backbone is not None
    return parameters.max_input_element_count // math.prod(spec.backbone.input_shape[1:])


def estimate_fit(
    spec: ModelSpec, products: Sequence[LayerProduct], max_sample_count: int, parameters: FitParameters
) -> TaskCost | None:
    """Return None if ``parameters`` exclude the backbone, or a spectral norm would rescale a weight."""
    assert spec.backbone is not None
    column_counts = [product.operand.column_count for product in products]
    if not parameters.min_layer_count <= len(products) <= parameters.max_layer_count:
        return None
    if max(column_counts) > parameters.max_column_count or spec.spectral_norms:
        return None
    # The fit of a layer runs the layers before it, which are half of the backbone on average.
    sample_cost = (2 * MIN_CONTRIBUTOR_COUNT + len(products)) * spec.backbone_cost // 2
    regression_cost = sum((parameters.max_row_count // 2 + count) * count * count for count in column_counts)
    sample_count = min(
        (parameters.max_cost - regression_cost) // sample_cost, compute_max_held_count(spec, parameters)
    )
    if sample_count < parameters.min_sample_count:
        return None
    sample_count = min(sample_count, parameters.max_sample_count, max_sample_count)
    batch_count, output_count, source_count = -(-sample_count // spec.backbone.batch_size), 0, 0
    for _, operand, output, _ in products:
        row_count = min(batch_count * operand.row_count, parameters.max_row_count)
        output_count += row_count * (output.column_count + operand.column_count // batch_count)
        source_count = max(source_count, (row_count + 2 * operand.column_count) * operand.column_count)
    shapes = spec.backbone.infer_shapes(spec.backbone_shapes)
    value_count = batch_count * math.prod(shapes[0]) + _COPY_COUNT * max(map(math.prod, shapes))
    element_count = MIN_CONTRIBUTOR_COUNT * 2 * output_count + 2 * source_count + value_count
    return TaskCost(
        batch_count,
        _SECONDS_PER_COST * (sample_count * sample_cost + regression_cost),
        4 * element_count + MIN_CONTRIBUTOR_COUNT * estimate_backbone_bytes(spec),
    )


def estimate_refinement(spec: ModelSpec, batch_count: int, parameters: FitParameters) -> TaskCost:
    """A gradient keeps every value of one batch."""
    assert spec.backbone is not None
    shapes, pass_count = (
        spec.backbone.infer_shapes(spec.backbone_shapes),
        _PASSES_PER_STEP * parameters.refinement_step_count,
    )
    element_count = sum(math.prod(shapes[index]) for index in spec.backbone.find_dependents(0))
    element_count += _COPY_COUNT * batch_count * math.prod(shapes[0])
    return TaskCost(
        batch_count,
        _SECONDS_PER_COST * pass_count * batch_count * spec.backbone.batch_size * spec.backbone_cost,
        4 * element_count + MIN_CONTRIBUTOR_COUNT * estimate_backbone_bytes(spec),
    )
