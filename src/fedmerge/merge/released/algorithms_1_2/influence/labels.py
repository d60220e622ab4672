"""Tests an input's labels with the classifier of its base."""

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.kernels.float_gemm import multiply_matrices
from fedmerge.merge.kernels.floats import sum_rows
from fedmerge.merge.parallel import map_in_parallel
from fedmerge.merge.released.averaging.class_statistics import (
    list_classifier_reads,
    read_class_statistics,
    read_sample_count,
)
from fedmerge.merge.released.averaging.inputs import AlignedInputs
from fedmerge.merge.released.outliers.distances import list_base_indices

MAX_TESTED_CLASS_COUNT = 512
"""The label test takes evenly spaced classes of a larger catalog, so that its cost is bounded."""
MIN_TESTED_SAMPLE_COUNT = 5
"""The mean of fewer samples carries added noise, and the base often assigns it to another class."""

CLEARLY_WRONG, WRONG, RIGHT = -2, -1, 1
CLEAR_LOGIT_MARGIN = 1.0
"""Features adapt even to a random classifier, as in a first round, but its logits stay closer than this."""
MAX_SHARED_PREDICTION_COUNT = 2
"""Another label order maps classes one to one, whereas unfamiliar images collapse onto a few classes."""


def classify_class_means(inputs: AlignedInputs, layer: LayerSpec) -> Array:
    """Return int8 (K, classes): whether the classifier of an input's base assigns the input's mean feature
    of a class to that class, as ``RIGHT``, ``WRONG`` or ``CLEARLY_WRONG``; 0 without a mean or a base."""
    assert layer.weight is not None
    plan, class_count = inputs.plan, inputs.get_tensor_spec(layer.weight).shape[0]
    stride = -(-class_count // MAX_TESTED_CLASS_COUNT)
    tested_classes = np.arange(0, class_count, stride)

    def read_rows(base_index: int, name: str) -> Array:
        return inputs.context.read_tensor(base_index, WEIGHT_PREFIX + name, tested_classes).astype(np.float32)

    classifiers = {
        index: (read_rows(index, layer.weight).T.copy(), read_rows(index, layer.bias) if layer.bias else 0)
        for index in list_base_indices(plan)
    }
    outcomes = np.zeros((len(plan.inputs), -(-class_count // stride)), np.int8)

    def classify_input(index: int) -> None:
        if (base_index := plan.get_base_index(index)) is None:
            return
        statistics = read_class_statistics(inputs, layer, index)
        sample_counts = np.rint(statistics.frequencies * read_sample_count(inputs, index))
        is_tested = (statistics.classes % stride == 0) & (sample_counts >= MIN_TESTED_SAMPLE_COUNT)
        if is_tested.any():
            weight, bias = classifiers[base_index]
            logits = multiply_matrices(statistics.read_means(is_tested), weight) + bias
            labels = statistics.classes[is_tested] // stride
            outcomes[index, labels] = _classify_logits(logits, labels)

    indices = sorted({read.input_index for read in list_classifier_reads(plan, layer)})
    map_in_parallel(classify_input, indices, inputs.get_tensor_spec(layer.weight).element_count)
    return outcomes


def _classify_logits(logits: Array, labels: Array) -> Array:
    """A label whose logit is nearer the largest than the mean may be a look-alike, and is just ``WRONG``."""
    rows, predictions = np.arange(len(labels)), logits.argmax(axis=1)
    is_distinct = np.bincount(predictions)[predictions] <= MAX_SHARED_PREDICTION_COUNT
    with np.errstate(over="ignore", invalid="ignore"):
        deficits = logits[rows, predictions] - logits[rows, labels]
        leads = logits[rows, labels] - sum_rows(logits.T) / logits.shape[1]
    is_clear = is_distinct & (deficits > CLEAR_LOGIT_MARGIN) & (deficits > leads)
    return np.select([predictions == labels, is_clear], [RIGHT, CLEARLY_WRONG], WRONG)
