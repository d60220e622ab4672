"""The tasks that fit the discriminant: first to the sample, and then to each block."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.classifier.component import REFIT_PREFIX
from fedmerge.merge.classifier.estimated_error import ErrorEstimator
from fedmerge.merge.classifier.layer import ClassifierRows, PooledStatistics, merge_classifier
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.pooled_arrays import UNFITTED_KEY, decode_statistics, select_coordinates
from fedmerge.merge.classifier.row_operations import map_class_blocks
from fedmerge.merge.classifier.subset import ClassSubset, SharedValues
from fedmerge.merge.classifier.term import ErrorModel, read_head_rows
from fedmerge.merge.graph import BASE_INDEX, Arrays
from fedmerge.merge.kernels.averaging import add_scaled_rows
from fedmerge.merge.sharding.subsets import Selection, create_subset, select_block

ERROR_MODEL_PREFIX = "error_model/"


def read_base_rows(layer: LayerSpec, inputs: AlignedInputs, classes: Array, own_count: int) -> Arrays:
    """Return the base's bias of ``classes``, and the ``rows`` of its weight that a block does not read.

    A block reads only those of its ``own_count`` classes that are stored as they are. A retired or a new one
    depends on the mean of all rows.
    """
    plan, weight = inputs.plan, inputs.get_tensor_spec(str(layer.weight))
    is_stored = (np.arange(classes.size) < own_count) & (classes < plan.base_class_counts.get(BASE_INDEX, 0))
    is_retired = np.isin(classes, np.flatnonzero(plan.retirement_masks.get(BASE_INDEX, ())))
    rows = np.flatnonzero(~is_stored | is_retired)
    matrix = np.empty((rows.size, weight.shape[1]), np.float32)
    map_class_blocks(
        lambda i: inputs.read_stored_rows(BASE_INDEX, weight.name, classes[rows[i]]), matrix.shape, matrix
    )
    result: Arrays = {"rows": rows, "weight": matrix}
    if layer.bias:
        result["bias"] = inputs.context.read_tensor(BASE_INDEX, WEIGHT_PREFIX + layer.bias)[classes]
    return result


def select_trained_rows(row_indices: Array, changes: Arrays, mean: Arrays) -> Arrays:
    """Return a subset's ``rows`` in one block, their trained ``change`` and their plain ``mean``.

    ``row_indices`` (C,) has the subset's row of each class, or -1.
    """
    rows = row_indices[changes["classes"]]
    indices = np.flatnonzero(rows >= 0)
    return {
        "rows": rows[indices],
        "change": changes["change"].take(indices, 0),
        "mean": mean["rows"].take(indices, 0),
    }


def _read_subset(
    inputs: AlignedInputs,
    layer: LayerSpec,
    subset: ClassSubset,
    coordinates: Arrays,
    gathered: Arrays,
    base: Arrays,
    trained: Sequence[Arrays],
    mean_bias: Arrays,
) -> tuple[PooledStatistics, ClassifierRows]:
    """``base`` is the result of ``read_base_rows``, and ``trained`` has those of ``select_trained_rows``."""
    name, row_count = str(layer.weight), subset.classes.size
    shape, positions = (row_count, base["weight"].shape[1]), np.full(row_count, -1)
    positions[base["rows"]] = np.arange(base["rows"].size)

    def read_base(tensor_name: str, rows: slice) -> Array:
        if tensor_name != name:
            return base["bias"][rows]
        is_stored, matrix = positions[rows] < 0, np.empty((rows.stop - rows.start, shape[1]), np.float32)
        matrix[~is_stored] = base["weight"][positions[rows][~is_stored]]
        if is_stored.any():
            matrix[is_stored] = inputs.read_stored_rows(BASE_INDEX, name, subset.classes[rows][is_stored])
        return matrix

    def add_changes(weight: Array) -> None:
        for part in trained:
            add_scaled_rows(part["change"], np.ones(part["rows"].size), weight, part["rows"])

    def read_mean() -> Arrays:
        weight = np.empty(shape, np.float32)
        for part in trained:
            weight[part["rows"]] = part["mean"]
        return {name: weight} | ({layer.bias: mean_bias["bias"][subset.classes]} if layer.bias else {})

    rows = ClassifierRows(read_base, add_changes, read_mean)
    return decode_statistics(coordinates, gathered, row_count), rows


def fit_sample(
    layer: LayerSpec,
    parameters: ClassifierParameters,
    inputs: AlignedInputs,
    sample: Arrays,
    search: Arrays,
    summary: Arrays,
    gathered: Arrays,
    base: Arrays,
    trained: Sequence[Arrays],
    mean_bias: Arrays,
) -> Arrays:
    """Return what every block needs, what scores a head, and the side outputs that have no class axis."""
    selection = Selection(**sample)
    subset = create_subset(selection, search, inputs.plan.spec.class_count, selection.classes.size)
    pooled, rows = _read_subset(inputs, layer, subset, summary, gathered, base, trained, mean_bias)
    estimator = None
    if inputs.parameters.scores_uploads:  # The fit overwrites ``pooled``.
        estimator = ErrorEstimator.from_statistics(inputs, pooled, rows, subset, parameters)
        indices = subset.classes.searchsorted(estimator.classes)
        estimator = estimator.with_baseline(read_head_rows(inputs.plan.spec, rows.read_mean(), indices))
    merge = parameters.merge_classifier or merge_classifier
    tensors, _, classes = merge(inputs, layer, pooled, rows, subset, parameters)
    model = estimator or ErrorModel.from_classes(classes, parameters)
    return {
        **subset.shared.arrays,
        **select_coordinates(summary),
        **{ERROR_MODEL_PREFIX + name: array for name, array in model._asdict().items()},
        **{WEIGHT_PREFIX + name: array for name, array in tensors.items() if name not in layer.tensor_names},
    }


def fit_block(
    layer: LayerSpec,
    parameters: ClassifierParameters,
    rows: slice,
    inputs: AlignedInputs,
    fit: Arrays,
    search: Arrays,
    gathered: Arrays,
    base: Arrays,
    changes: Arrays,
    mean: Arrays,
    mean_bias: Arrays,
) -> tuple[Arrays, Arrays, Arrays]:
    """Return ``rows`` of the discriminant, of the plain mean, and of the refit with ``REFIT_PREFIX``.

    If the inputs determine no discriminant, the plain mean replaces it.
    """
    means = {str(layer.weight): mean["rows"]} | ({layer.bias: mean_bias["bias"][rows]} if layer.bias else {})
    if UNFITTED_KEY in fit:
        return means, means, {}
    subset = create_subset(
        select_block(rows, search), search, inputs.plan.spec.class_count, rows.stop - rows.start
    )
    trained = {"rows": np.arange(subset.output_count), "change": changes["change"]}
    subset, merge = replace(subset, shared=SharedValues(fit)), parameters.merge_classifier or merge_classifier
    sources = _read_subset(inputs, layer, subset, fit, gathered, base, [trained], mean_bias)
    tensors, refitted, _ = merge(inputs, layer, *sources, subset, parameters)
    refitted = {REFIT_PREFIX + name: array for name, array in refitted.items()}
    return {name: tensors[name] for name in means}, means, refitted
