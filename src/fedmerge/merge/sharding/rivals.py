"""Finds the rivals of a round's new classes in the whole catalog, so that their blocks can read them."""

from collections.abc import Sequence

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.classifier.blocks import MAX_UNSHARDED_CLASS_COUNT
from fedmerge.merge.classifier.gaussians import Head
from fedmerge.merge.classifier.layer import compute_effective_rows
from fedmerge.merge.classifier.learned_classes import (
    MIN_LEARNED_MARGIN,
    RECOGNIZED_MARGIN,
    get_base_class_count,
    measure_margins,
)
from fedmerge.merge.classifier.new_classes import find_rivals
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.pooled_arrays import decode_center, decode_whitening
from fedmerge.merge.classifier.subset import sample_evenly
from fedmerge.merge.graph import BASE_INDEX, Arrays
from fedmerge.merge.kernels.float_gemm import multiply_matrices


def add_rivals(
    layer: LayerSpec,
    parameters: ClassifierParameters,
    inputs: AlignedInputs,
    search: Arrays,
    summary: Arrays,
    blocks: Sequence[Arrays],
) -> Arrays:
    """Return ``search`` with the rivals as the ``neighbors`` of each class that the base does not recognise.

    ``blocks`` are the results of ``pool_block``. A round of thousands of recognised classes determines the
    discriminant, so it needs no rivals.
    """
    plan, whitening, holdings = inputs.plan, decode_whitening(summary), summary["holdings"]
    candidates = np.setdiff1d(np.arange(get_base_class_count(plan)), plan.spec.retired_rows)
    if holdings[:, candidates].any(axis=0).all() or np.count_nonzero(holdings[0]) > MAX_UNSHARDED_CLASS_COUNT:
        return search
    bias = np.zeros(plan.spec.class_count)
    if layer.bias:
        bias += inputs.context.read_tensor(BASE_INDEX, WEIGHT_PREFIX + layer.bias).astype(np.float64)

    def read_head(classes: Array) -> Head:
        stored = inputs.read_stored_rows(BASE_INDEX, str(layer.weight), classes)
        return compute_effective_rows(inputs, stored.astype(np.float32, copy=False)), bias[classes]

    sample, selected = sample_evenly(candidates, parameters.small_sample_size), []
    for block in (item for item in blocks if item["0/rows"].size):
        classes = block["0/rows"]
        features = multiply_matrices(block["0/means"].astype(np.float32), whitening.root) + decode_center(
            summary
        )
        margins = measure_margins(
            read_head(classes), features, read_head(sample), classes[:, None] == sample, whitening
        )
        is_unrecognized = margins < RECOGNIZED_MARGIN
        selected.append([array[is_unrecognized] for array in (classes, features, margins)])
    classes, features, margins = map(np.concatenate, zip(*selected, strict=True))
    candidates, count = (
        np.setdiff1d(candidates, classes[margins < MIN_LEARNED_MARGIN]),
        parameters.rival_count,
    )
    recognized_count = np.count_nonzero(holdings[0]) - classes.size
    if not classes.size or candidates.size < count or recognized_count > parameters.large_sample_size:
        return search
    # Each class gets several rows of ``neighbors``, whose first columns have its best rivals.
    rivals = find_rivals(features, candidates, read_head, count).reshape(
        classes.size, parameters.neighbor_count, -1
    )
    return search | {
        "queries": np.concatenate([search["queries"], *[classes] * rivals.shape[2]], dtype=np.int32),
        "neighbors": np.vstack([search["neighbors"], *rivals.transpose(2, 0, 1)], dtype=np.int32),
    }
