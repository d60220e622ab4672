"""The classifier with a base. It rebuilds every row from the statistics of the round."""

from functools import partial

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.classifier.calibration import measure_calibration
from fedmerge.merge.classifier.discriminant import compute_discriminant
from fedmerge.merge.classifier.estimation import find_encoded_classes
from fedmerge.merge.classifier.gaussians import GaussianClasses, Head
from fedmerge.merge.classifier.layer import (
    ClassifierRows,
    PooledStatistics,
    compute_effective_rows,
    convert_to_head,
    create_tensors,
    read_bias_scales,
)
from fedmerge.merge.classifier.margins import NeighborPairs
from fedmerge.merge.classifier.neighbors import Neighborhoods
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.prediction import (
    estimate_absence_error,
    move_classes,
)
from fedmerge.merge.classifier.row_operations import map_class_blocks
from fedmerge.merge.classifier.subset import ClassSubset, sample_evenly
from fedmerge.merge.classifier.training_scale import (
    apply_training_scale,
    compute_training_scale,
    sample_features,
)
from fedmerge.merge.classifier.transport import accumulate_errors, infer_inherited_errors
from fedmerge.merge.graph import Arrays
from fedmerge.merge.released.algorithm_4.estimation import estimate_classes
from fedmerge.merge.released.algorithm_4.missing_prior import lower_missing_biases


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
    read_base_weight = partial(rows.read_base, str(layer.weight))
    trained_weight = map_class_blocks(read_base_weight, shape, np.empty(shape, np.float32))
    base_weight = compute_effective_rows(inputs, trained_weight)
    base_bias_scale, bias_scale = shared.get_floats(partial(read_bias_scales, inputs))
    base_bias = np.zeros(len(base_weight))
    if layer.bias is not None:
        base_bias += rows.read_base(layer.bias, slice(0, shape[0])).astype(np.float64)
        base_bias *= base_bias_scale
    # A late input trains its classes, even where its means are unusable.
    is_absent = ~np.any([group.counts for group in pooled.means.groups], axis=0)
    classes = estimate_classes(pooled.means, base_weight, base_bias, subset, parameters)
    pooled.means.groups.clear()
    neighborhoods = Neighborhoods(
        classes.means, classes.means, classes.measured_classes, parameters.neighbor_count, subset.neighbors
    )
    is_encoded = find_encoded_classes(base_weight, subset)
    inherited = infer_inherited_errors(classes, neighborhoods, base_weight, base_bias, parameters)
    add_errors = partial(accumulate_errors, classes, neighborhoods.missing_classes, inherited)
    classes, trained_weight = add_errors(0.0, parameters).select_outputs(), trained_weight[outputs]
    features = base_features = sample_features(classes, parameters)
    pairs = NeighborPairs(classes, parameters.small_sample_size)
    calibration = measure_calibration(inputs, pairs, base_weight, shared, parameters)

    refitted: Arrays = {}
    if pooled.move is not None:
        discriminant = compute_discriminant(classes, pairs, None, calibration, parameters)
        refitted = create_tensors(inputs, classes, discriminant, trained_weight, base_bias_scale, parameters)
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
    read_mean = partial(_read_mean_head, inputs, layer, rows)
    lower_missing_biases(discriminant, read_mean, classes, is_encoded, parameters)
    scale = shared.get_float(
        lambda: compute_training_scale(discriminant[0], base_features, features, inputs, parameters)
    )
    tensors = apply_training_scale(inputs.plan, discriminant, scale, base_weight, shared, parameters)
    return (
        tensors | create_tensors(inputs, classes, discriminant, trained_weight, bias_scale, parameters),
        refitted,
        classes,
    )


def _read_mean_head(inputs: AlignedInputs, layer: LayerSpec, rows: ClassifierRows) -> Head:
    """Return the plain mean of the inputs' heads with the step 1."""

    def remove_step(name: str, array: Array, block: slice) -> Array:
        base = rows.read_base(name, block).astype(np.float32, copy=False)
        return np.asarray(base + (array[block] - base) / np.float32(inputs.step))

    tensors = {name: array.astype(np.float32, copy=False) for name, array in rows.read_mean().items()}
    for name, array in tensors.items():
        map_class_blocks(partial(remove_step, name, array), (len(array), array[0].size), array)
    return convert_to_head(inputs, layer, tensors)
