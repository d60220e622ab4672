"""Records in a version's rows which classes it has not learned, and reads that record from a base.

The row of such a class is a *placeholder*: 0 or, in a cosine head, a row of powers of 2. Both forms are exact
in every dtype, so the record follows the model through rollbacks, exports and replays. Initial models and
versions of earlier algorithms have no record, so they are tested. See journal/design/learned-classes.md.
"""

import math

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.head_rows import compute_row_norms, normalize_rows
from fedmerge.merge.classifier.gaussians import GaussianClasses, Head, Whitening
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.row_operations import compute_squared_norms, map_class_blocks, transform_rows
from fedmerge.merge.classifier.subset import ClassSubset, sample_evenly
from fedmerge.merge.classifier.unit_rows import compute_unused_row
from fedmerge.merge.classifier.whitened_means import WhitenedMeans
from fedmerge.merge.graph import BASE_INDEX, MergePlan
from fedmerge.merge.kernels.float_gemm import multiply_by_transpose, multiply_matrices
from fedmerge.merge.kernels.floats import dot_all, dot_rows, sum_rows

_MIN_PLACEHOLDER_ELEMENT = 2.0**-14  # The least normal float16.
_MAX_CONSTANT_VARIANCE = 0.01
"""A row with at most this fraction of the median logit variance describes no class."""
_CENTRAL_QUANTILE = 0.9
_MAX_PLACEHOLDER_LOGIT = 1.0
_STRUCTURE_SAMPLE_SIZE = 128
_MIN_SQUARED_SCORE, _MIN_MERGED_SQUARED_SCORE = 25.0, 12.0
_MIN_DISPERSION = 0.01
_MAX_CHANCE_PROBABILITY = 0.01
_MIN_RECOGNIZED_FRACTION = 0.25
_TINY = np.finfo(np.float32).tiny
MIN_LEARNED_MARGIN, RECOGNIZED_MARGIN = -1.0, 0.5
_MIN_LEARNED_ACCURACY = 0.1
"""A class with a lower result of ``measure_margins`` than the first is new. The second applies instead if the
members measured a lower accuracy of the base than this."""


def get_base_class_count(plan: MergePlan) -> int:
    return plan.base_class_counts.get(BASE_INDEX, plan.spec.class_count)


def find_placeholders(plan: MergePlan, classes: Array, stored_rows: Array) -> Array:
    """Return a mask of the ``classes`` that the base lacks, or whose ``stored_rows`` are placeholders."""

    def test_rows(block: slice) -> Array:
        is_placeholder = ~stored_rows[block].any(axis=1)
        if plan.spec.has_unit_rows:
            is_placeholder |= (np.abs(np.frexp(stored_rows[block])[0]) == 0.5).all(axis=1)
        return np.asarray(is_placeholder)

    is_added = classes >= get_base_class_count(plan)
    return np.asarray(map_class_blocks(test_rows, stored_rows.shape, np.empty(classes.size, bool)) | is_added)


def write_placeholders(
    plan: MergePlan,
    weight: Array,
    bias: Array | None,
    classes: GaussianClasses,
    parameters: ClassifierParameters,
    frozen_bias: Array | None = None,
) -> None:
    """Replace the rows of ``classes.unlearned_classes`` in the float32 ``weight`` and any free ``bias``.

    The other rows of a linear head get the mean 0. A placeholder then has their mean logit, and is never
    predicted. A class whose ``frozen_bias`` would raise that logit keeps its row, which compensates the bias.
    """
    shared, unlearned = classes.subset.shared, classes.unlearned_classes
    if not shared.get_float(lambda: unlearned.size):
        return
    learned = np.setdiff1d(np.arange(len(weight)), unlearned)
    sample = classes.subset.select_sample(learned, parameters.large_sample_size)

    if frozen_bias is not None:
        mean_bias = shared.get_float(lambda: float(sum_rows(frozen_bias[sample, None])[0]) / sample.size)
        unlearned = unlearned[frozen_bias[unlearned] - mean_bias <= _MAX_PLACEHOLDER_LOGIT]

    def compute_unit_placeholder() -> Array:
        norm = np.median(compute_row_norms(weight[sample]))
        row = normalize_rows(compute_unused_row(classes, parameters)[None], norm)[0]
        exponents = np.frexp(np.maximum(np.abs(row), _MIN_PLACEHOLDER_ELEMENT) * math.sqrt(2))[1]
        return np.asarray(np.ldexp(np.where(row < 0, -0.5, 0.5), exponents))

    def center_rows(array: Array) -> None:
        matrix = array.reshape(len(array), -1)
        mean = shared.get_array(lambda: sum_rows(matrix[sample]) / sample.size)
        transform_rows(lambda rows: rows - mean, matrix)
        array[unlearned] = 0

    if plan.spec.has_unit_rows:
        weight[unlearned] = shared.get_array(compute_unit_placeholder)
        return
    center_rows(weight)
    if bias is not None:
        center_rows(bias)


def has_trained_structure(rows: Array, whitening: Whitening, is_merged: bool = False) -> bool:
    """Return whether the float32 ``rows`` differ significantly from those of a random initialisation.

    A merged version is untrained only after a rollback, so with ``is_merged`` less evidence suffices.
    Random rows are correlated neither with each other nor with the features, whose covariance has the
    ``whitening``. The cosine of two centred ones has the mean -1 / (N - 1) and the variance 1 / D.
    """
    rows = sample_evenly(rows, _STRUCTURE_SAMPLE_SIZE)
    count, size = rows.shape
    if count < 4:
        return False
    rows = normalize_rows(rows - (sum_rows(rows) / count).astype(np.float32))
    deviations = multiply_matrices(rows, rows.T)[np.triu_indices(count, 1)] + np.float32(1 / (count - 1))
    excess = size * dot_all(deviations, deviations) / deviations.size - 1
    # An initialisation can be orthogonal.
    squared_scores = [excess * excess * deviations.size / 2 if is_merged or excess > 0 else 0.0]
    for root in whitening:
        mean_variance, matrix = dot_all(root, root) / size, multiply_by_transpose(root)
        projections = multiply_matrices(rows, root.T)
        excess = dot_all(projections, projections) / (count * mean_variance) - 1
        dispersion = dot_all(matrix, matrix) / (size * mean_variance * mean_variance) - 1
        squared_scores.append(
            excess * excess * (count - 1) * (size + 2) / (2 * max(dispersion, _MIN_DISPERSION))
        )
    return max(squared_scores) > (_MIN_MERGED_SQUARED_SCORE if is_merged else _MIN_SQUARED_SCORE)


def find_learned_classes(
    plan: MergePlan,
    base: Head,
    is_placeholder: Array,
    whitened: WhitenedMeans,
    base_accuracy: float,
    subset: ClassSubset,
    parameters: ClassifierParameters,
) -> Array:
    """Return a mask (C,) of the classes that ``base`` has learned. An untrained base has learned none.

    A class with samples is also new if the base gives it nearly none of them, as a trained initial model does
    to a class that it never saw.
    """
    shared, (counts, means), whitening = subset.shared, whitened.groups[0], whitened.whitening
    is_learned = ~is_placeholder
    if shared.get_float(lambda: subset.count_classes(is_learned)) >= 2:
        is_learned &= ~_find_constant_rows(base, is_learned, whitened, subset, parameters)
    is_active = ~np.isin(subset.classes, plan.spec.retired_rows)
    sample = subset.select_sample(np.flatnonzero(is_learned & is_active), parameters.small_sample_size)
    competitors, *head = shared.get_arrays(lambda: (subset.classes[sample], base[0][sample], base[1][sample]))
    if competitors.size < 2:
        return np.zeros_like(is_learned)
    measured = np.flatnonzero(is_learned & (counts > 0))

    def measure_block(block: slice) -> Array:
        rows = measured[block]
        features = multiply_matrices(means[rows], whitening.root) + whitened.center
        own_head, is_own = (base[0][rows], base[1][rows]), subset.classes[rows, None] == competitors
        return measure_margins(own_head, features, (head[0], head[1]), is_own, whitening)

    margins = map_class_blocks(measure_block, (measured.size, means.shape[1]), np.empty(measured.size))

    def is_trained() -> bool:
        has_record = (is_placeholder & (subset.classes < get_base_class_count(plan))).any()
        is_recognized = sample_evenly(margins > 0, parameters.small_sample_size)
        return bool(
            has_record
            or _recognizes_means(is_recognized, competitors.size)
            or has_trained_structure(head[0], whitening, plan.base_version > 0)
        )

    if not shared.get_float(is_trained):
        return np.zeros_like(is_learned)
    min_margin = RECOGNIZED_MARGIN if base_accuracy < _MIN_LEARNED_ACCURACY else MIN_LEARNED_MARGIN
    is_learned[measured[margins < min_margin]] = False
    return is_learned


def measure_margins(
    head: Head, features: Array, competitors: Head, is_own: Array, whitening: Whitening
) -> Array:
    """Return the lead of each row of ``head`` at its ``features`` over the best of the ``competitors``.

    The unit is the deviation of that difference within a class. ``is_own`` (N, M) excludes competitors.
    """
    logits = multiply_matrices(features, competitors[0].T) + competitors[1]
    logits[is_own] = -np.inf
    differences = whitening.whiten_weight(head[0] - competitors[0][logits.argmax(axis=1)])
    leads = dot_rows(features, head[0]) + head[1] - logits.max(axis=1)
    return np.asarray(leads / np.maximum(np.sqrt(dot_rows(differences, differences)), _TINY))


def _recognizes_means(is_recognized: Array, class_count: int) -> bool:
    """Random rows recognise k of n means with a probability of at most (n / C)ᵏ / k!.

    In a catalog of a few classes, no result is significant, so recognising all means suffices.
    """
    count, total = int(np.count_nonzero(is_recognized)), is_recognized.size
    probability = math.prod(total / class_count / (index + 1) for index in range(count))
    return count == total or (
        count >= _MIN_RECOGNIZED_FRACTION * total and probability <= _MAX_CHANCE_PROBABILITY
    )


def _find_constant_rows(
    base: Head,
    is_candidate: Array,
    whitened: WhitenedMeans,
    subset: ClassSubset,
    parameters: ClassifierParameters,
) -> Array:
    """Return a mask of the rows with about the mean logit, as earlier algorithms left unlearned classes.

    A learned class at the features' centre has a constant logit too, but one of the highest there.
    """
    (weight, bias), is_measured, whitening = base, whitened.groups[0][0] > 0, whitened.whitening
    sample = subset.select_sample(np.flatnonzero(is_candidate), parameters.large_sample_size)
    center = subset.shared.get_array(lambda: (sum_rows(weight[sample]) / sample.size).astype(np.float32))
    variances = map_class_blocks(
        lambda rows: compute_squared_norms(whitening.whiten_weight(weight[rows] - center)),
        weight.shape,
        np.empty(len(weight)),
    )

    def compute_median() -> float:
        groups = (sample, sample[is_measured[sample]])
        return max(float(np.median(variances[rows])) for rows in groups if rows.size)

    is_constant = variances <= _MAX_CONSTANT_VARIANCE * subset.shared.get_float(compute_median)
    logits = multiply_matrices(weight, whitened.center.astype(weight.dtype)[:, None])[:, 0] + bias

    def compute_high_logit() -> float:
        others = np.sort(logits[sample[~is_constant[sample]]])
        return float(others[int(_CENTRAL_QUANTILE * others.size)]) if others.size else math.inf

    return np.asarray(is_constant & (logits <= subset.shared.get_float(compute_high_logit)))
