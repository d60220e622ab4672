"""Derives each input's limit of the change from the typical inputs of its round."""

from typing import NamedTuple

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.kernels.floats import sum_rows
from fedmerge.merge.outliers.evidence import Measurements
from fedmerge.merge.outliers.parameters import OutlierParameters


class Comparison(NamedTuple):
    """Each input's limit of the change, the factors by which its length and gain raise it, and evidence."""

    limits: Array
    """It includes ``length_factors``, but not ``gain_factors``."""
    length_factors: Array
    gain_factors: Array
    lacks_base: Array
    has_other_start: Array
    has_high_rate: Array
    has_failed: Array
    """The input's model is far less accurate on its own samples than the median one."""
    is_successful: Array
    """The input has several classes, at most the median learning rate, and at least the median gain."""


def compute_median(values: Array, is_high: bool = True) -> float:
    """Return the high or low median of the ``values`` that are not NaN, or else NaN."""
    ordered = np.sort(values[~np.isnan(values)])
    return float(ordered[(ordered.size - 1 + is_high) // 2]) if ordered.size else np.nan


def _compute_weighted_median(values: Array, weights: Array) -> float:
    """Return the high median, or NaN without ``values``."""
    order = np.argsort(values, kind="stable")
    totals = np.cumsum(weights[order])
    return float(values[order[totals.searchsorted(totals[-1] / 2, "right")]]) if values.size else np.nan


def find_scaled_inputs(measured: Measurements, parameters: OutlierParameters) -> Array:
    """Return the inputs that grew along their base, far beyond it and beyond a default initialisation."""
    is_scaled: Array = measured.relation.scales > parameters.fault_ratio
    is_scaled &= 2 * measured.parallel_norms > measured.relation.orthogonal_norms
    is_scaled &= measured.hidden_norms > parameters.fault_ratio * measured.standard_norm
    return is_scaled


def compute_length_factors(is_reference: Array, measured: Measurements) -> Array:
    """Return √max(1, count / median) of the step counts, or of the sample counts where those are unknown.

    The median is rounded up to a power of 2, so no factor reveals it.
    """

    def compute_ratios(counts: Array) -> Array:
        median = compute_median(counts[is_reference])
        ratios: Array = np.maximum(np.ldexp(counts, -np.frexp(median)[1]), 1.0 if median > 0 else np.nan)
        return ratios

    step_ratios = compute_ratios(measured.step_counts)
    has_steps = ~np.isnan(step_ratios)
    has_steps &= 2 * has_steps[is_reference].sum() > is_reference.sum()  # Else their median is not typical.
    return np.sqrt(np.fmax(np.where(has_steps, step_ratios, compute_ratios(measured.sample_counts)), 1))


def _compute_typical_changes(
    is_reference: Array, weights: Array, measured: Measurements, parameters: OutlierParameters
) -> Array:
    """Return, for each input, the typical distance from the base in the layers that this input changed.

    That is the median, or the median with ``weights`` (K,) if it is larger. A late input counts with the
    whole distance that it trained.
    """
    squares = measured.squared_distances * np.square(1 + measured.ages)
    is_changed = squares > 0
    # A frozen layer, or a single class to learn, does not show how far training moves.
    is_trained = is_changed & is_reference
    is_informative = is_trained & ~measured.has_single_class
    is_trained = np.where(is_informative.any(axis=1, keepdims=True), is_informative, is_trained)
    medians = np.array(
        [
            max(compute_median(row[mask]), _compute_weighted_median(row[mask], weights[mask]))
            for row, mask in zip(squares, is_trained, strict=True)
        ]
    )
    min_squares = np.square(parameters.min_typical_change) * measured.squared_base_norms
    changes: Array = np.sqrt(sum_rows(is_changed * np.fmax(medians[:, None], min_squares)))
    return changes


def compare_inputs(is_valid: Array, measured: Measurements, parameters: OutlierParameters) -> Comparison:
    ratio, significant = parameters.fault_ratio, parameters.significant_gain
    rates, gains = measured.learning_rates, measured.accuracy_gains
    # The base tells which inputs are typical, even if most are scaled.
    is_reference = is_valid & ~(find_scaled_inputs(measured, parameters) & (measured.standard_norm > 0))
    is_reference = is_reference if is_reference.any() else is_valid
    relation = measured.relation
    has_base, kept_scales = relation.base_norms > 0, relation.scales * relation.is_significant
    # An input without a base does not show how much of a base training keeps, so it counts as a typical one.
    scales, kept_scales = (
        np.where(has_base, values, compute_median(values[has_base & is_reference]))
        for values in (relation.scales, kept_scales)
    )
    # Weight decay can remove most of the base from most inputs.
    is_base_kept = ratio * compute_median(kept_scales[is_reference], is_high=False) >= 1
    lacks_base = (ratio * scales < 1) & is_base_kept
    is_reference, accuracies = is_reference & ~lacks_base, measured.base_accuracies + gains
    median_rate, median_gain, median_accuracy, median_scale = (
        compute_median(values[is_reference]) for values in (rates, gains, accuracies, scales)
    )
    length_factors = compute_length_factors(is_reference, measured)
    gain_factors = 1 + np.square(np.fmax((gains - median_gain) / significant, 0))
    # A far higher rate is that of another optimizer. Less evidence is needed if only that rate learns.
    learns_alone = (median_gain < significant) & (gains > median_gain + significant)
    max_rate_ratios = np.where(learns_alone, ratio * ratio, parameters.max_high_rate_ratio)
    has_high_rate = (rates > ratio * median_rate) & (rates < max_rate_ratios * median_rate)
    # If most inputs hardly learn, those that do show how far training has to move.
    weights = np.where(has_high_rate, 1, gain_factors)
    typical_changes = _compute_typical_changes(is_reference, weights, measured, parameters)
    limits = parameters.max_change_ratio * length_factors * typical_changes
    # Another start removes a part of the base and adds other weights. Weight decay does only the former,
    # in proportion to the steps, whereas the limit grows with their square root.
    has_other_start = lacks_base | ((median_scale - scales) * relation.base_norms > length_factors * limits)
    has_other_start &= ratio * relation.orthogonal_norms > np.minimum(limits, relation.base_norms)
    return Comparison(
        limits=limits,
        length_factors=length_factors,
        gain_factors=gain_factors,
        lacks_base=lacks_base,
        has_other_start=has_other_start,
        has_high_rate=has_high_rate,
        has_failed=(gains < np.minimum(median_gain - significant, significant))
        & (ratio * accuracies < median_accuracy),
        is_successful=(rates <= median_rate) & (gains >= max(median_gain, 0)) & ~measured.has_single_class,
    )
