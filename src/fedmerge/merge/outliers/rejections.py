"""Finds the inputs whose values training does not produce, or whose training failed."""

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.kernels.floats import sum_rows
from fedmerge.merge.outliers.comparison import Comparison, compute_median, find_scaled_inputs
from fedmerge.merge.outliers.evidence import MAX_MAGNITUDE, Measurements
from fedmerge.merge.outliers.parameters import OutlierParameters


def find_exploded_inputs(measured: Measurements, parameters: OutlierParameters) -> Array:
    """Return the inputs that are too large for their own base, whatever the other inputs are."""
    ratio, max_ratio = parameters.fault_ratio, parameters.max_magnitude_ratio
    unit_norm, standard_norm = np.sqrt(measured.parameter_count), measured.standard_norm
    is_exploded: Array = measured.norms > ratio * max_ratio * np.maximum(measured.base_norms, unit_norm)
    is_exploded |= (measured.magnitudes > MAX_MAGNITUDE).any(axis=0)
    is_multiple = measured.relation.scales > max_ratio
    if (
        standard_norm
    ):  # Further training of a classifier can keep its direction, but not that of other layers.
        is_multiple |= measured.parallel_norms > 2 * measured.relation.orthogonal_norms
    is_exploded |= is_multiple & find_scaled_inputs(measured, parameters)
    # Training does not grow normalisation gains or biases far more than it moves the matrices.
    explained_norms = np.sqrt(sum_rows(measured.squared_base_norms)) + measured.relation.orthogonal_norms
    is_exploded |= measured.changes > max_ratio * np.maximum(explained_norms, standard_norm or unit_norm)
    return is_exploded


def find_damaging_inputs(measured: Measurements, parameters: OutlierParameters) -> Array:
    """Return the inputs that moved far and are significantly less accurate than their base."""
    # A drift correction or lagging running statistics can cost as much accuracy, but with a small change.
    is_damaging: Array = measured.accuracy_gains < -parameters.significant_gain
    return is_damaging & (parameters.fault_ratio * measured.relative_changes > 1)


def find_replaced_bases(measured: Measurements, parameters: OutlierParameters) -> Array:
    """Return the inputs whose new weights are about as large as their base."""
    return np.asarray(parameters.max_change_ratio * measured.relative_changes > 1)


def _find_collapsed_inputs(measured: Measurements, parameters: OutlierParameters) -> Array:
    """Return the inputs that lost most of their base's accuracy on their own samples."""
    accuracies = measured.base_accuracies + measured.accuracy_gains
    return np.asarray(parameters.fault_ratio * accuracies < measured.base_accuracies)


def is_majority(is_selected: Array) -> bool:
    return bool(2 * is_selected.sum() > is_selected.size)


def find_diverged_inputs(measured: Measurements, parameters: OutlierParameters) -> Array:
    """Return the inputs that replaced their base and lost most of its accuracy, if they are the majority.

    After a smaller change, often only the member's own classifier is poor, and the merge fits a new one.
    """
    gains = measured.accuracy_gains
    is_diverged = find_damaging_inputs(measured, parameters) & _find_collapsed_inputs(measured, parameters)
    is_diverged &= find_replaced_bases(measured, parameters)
    if not is_majority(is_diverged):
        return np.zeros_like(is_diverged)
    # The same mistake can leave some inputs just within those limits.
    changes = measured.changes
    is_similar = parameters.max_change_ratio * changes > compute_median(changes[is_diverged])
    is_diverged |= is_similar & (gains < compute_median(gains[is_diverged]) + parameters.significant_gain)
    return is_diverged


def _find_outgrown_bases(measured: Measurements, parameters: OutlierParameters) -> Array:
    """Return the inputs whose base is far smaller than their new weights and a default initialisation."""
    norms = np.minimum(measured.relation.orthogonal_norms, measured.standard_norm or np.inf)
    return np.asarray(parameters.fault_ratio * measured.relation.base_norms < norms)


def find_unrelated_inputs(
    measured: Measurements, comparison: Comparison, parameters: OutlierParameters
) -> Array:
    """Return the inputs that lack the base, and whose other weights show no sign of training."""
    ratio, has_gain = parameters.fault_ratio, ~np.isnan(measured.accuracy_gains)
    is_foreign = ~measured.relation.is_significant & ~_find_outgrown_bases(measured, parameters)
    is_untrained = is_foreign & ~has_gain & ~(measured.step_counts > 0)
    # A new initialisation can be small beside a trained base.
    is_initialized = ratio * measured.relation.orthogonal_norms > (measured.standard_norm or np.inf)
    has_base = measured.relation.base_norms > 0
    if np.count_nonzero(has_base) == 1 and has_base.size > 2:  # No peer shows what training does to a base.
        has_failed = is_foreign & _find_collapsed_inputs(measured, parameters)
        return np.asarray(measured.relation.is_absent & is_initialized & (is_untrained | has_failed))
    is_untrained &= measured.relation.orthogonal_norms > ratio * comparison.limits
    # Weight decay can leave a small multiple of the base and a poor model, but no unrelated weights.
    has_failed = (comparison.has_other_start | is_initialized) & comparison.has_failed
    has_failed &= ~measured.relation.is_significant
    return np.asarray(comparison.lacks_base & (is_untrained | has_failed | (measured.norms == 0)))
