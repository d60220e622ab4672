"""From the measurements of a round to each input's weight factor and report."""

from dataclasses import dataclass
from enum import IntEnum

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.averaging.folding import divide_or_default
from fedmerge.merge.blinding import MIN_CONTRIBUTOR_COUNT
from fedmerge.merge.graph import InputReport
from fedmerge.merge.kernels.floats import sum_rows
from fedmerge.merge.outliers.parameters import OutlierParameters

MAX_MAGNITUDE = 1e15
"""Larger values can overflow the float32 products of the merge."""


class Fault(IntEnum):
    NONE = 0
    NORM = 1
    LABELS = 2
    RANDOM = 3
    DISTANCE = 4
    DIVERGENCE = 5


_MESSAGES = {
    Fault.NORM: (
        "The update's parameters, buffers or activations are far larger than those of the base model or of "
        "the other inputs. Check for diverged training and for the scaling of the training inputs."
    ),
    Fault.LABELS: (
        "The update's classes do not resemble the same classes in the other inputs. Check that the label "
        "order is that of the catalog."
    ),
    Fault.RANDOM: (
        "The update's weights are unrelated to its base model, unlike those of the other inputs. Load the "
        "base model before training, and upload the trained model."
    ),
    Fault.DISTANCE: (
        "The update's weights are much further from its base model than those of the other inputs. Check the "
        "learning rate, and that training started from the declared base_version."
    ),
    Fault.DIVERGENCE: (
        "Training diverged: the model is less accurate on the member's own samples than its base model. "
        "Lower the learning rate."
    ),
}


@dataclass(frozen=True)
class Measurements:
    """The last axis of each array has one entry per input. NaN stands for a value that an input lacks."""

    magnitudes: Array
    """(M, K): the scale of each layer's parameters and activations, and of each buffer."""
    base_magnitudes: Array
    """(M, K): the same for the input's base, or 0."""
    growths: Array
    """‖w‖ / ‖base‖."""
    squared_distances: Array
    """(L, K): ‖w - base‖² of each hidden layer, as the merge will apply it."""
    squared_base_norms: Array
    """(L, K): ‖base‖² of the same layers."""
    base_scales: Array
    """⟨w, base⟩ / ‖base‖² over the hidden layers with weight matrices."""
    matrix_base_norms: Array
    """‖base‖ over the same layers; 0 if only the classifier has a matrix."""
    is_mislabelled: Array
    has_single_class: Array
    sample_counts: Array
    step_counts: Array
    learning_rates: Array
    accuracy_gains: Array


def create_report(weight_factor: float, fault: int) -> InputReport:
    if fault == Fault.NONE:
        return InputReport()
    kind = Fault.DISTANCE if fault == Fault.DIVERGENCE else Fault(fault)
    code = None if weight_factor else f"outlier_{kind.name.lower()}"
    return InputReport(weight_factor, code, _MESSAGES[Fault(fault)])


def compute_weight_factors(measured: Measurements, parameters: OutlierParameters) -> tuple[Array, Array]:
    """Return each input's float64 weight factor, and the ``Fault`` that set it as int8."""
    is_exploded = _find_exploded_inputs(measured, parameters)
    is_diverged = _find_diverged_inputs(measured, parameters)
    is_valid = ~(is_exploded | is_diverged | measured.is_mislabelled)
    min_scale = 1 / parameters.fault_ratio
    # Weight decay can remove most of the base, but then it does so in most inputs.
    median_scale = _compute_median(measured.base_scales[is_valid], is_high=False)
    is_unrelated = (measured.base_scales < min_scale) & (median_scale >= min_scale)
    is_scaled = measured.base_scales > parameters.fault_ratio
    # The base tells which inputs are typical, even if most are scaled.
    is_reference = is_valid & ~is_unrelated & ~is_scaled
    if not is_reference.any():
        is_reference = is_valid
    excesses, is_faulty, is_unexplained = _compare_with_reference(is_reference, measured, parameters)
    is_valid = is_valid & ~is_faulty
    # The factor is excess⁻⁴, rounded up to a power of 2.
    powers = np.square(np.square(np.clip(excesses, 1, parameters.max_excess)))
    factors = np.ldexp(1.0, 1 - np.frexp(powers)[1])
    indices = np.argsort(np.where(is_valid, excesses, np.inf), kind="stable")[:MIN_CONTRIBUTOR_COUNT]
    factors[indices] = np.maximum(factors[indices], parameters.min_private_weight_factor)
    is_valid[indices] &= ~is_unexplained[indices]  # That factor is too large to protect the others.
    factors[~is_valid] = 0
    faults = np.select(
        [factors == 1, is_exploded | is_scaled, measured.is_mislabelled, is_unrelated, is_diverged],
        [Fault.NONE, Fault.NORM, Fault.LABELS, Fault.RANDOM, Fault.DIVERGENCE],
        Fault.DISTANCE,
    )
    return factors, faults.astype(np.int8)


def _compute_median(values: Array, is_high: bool = True) -> float:
    """Return the high or low median of the ``values`` that are not NaN, or else NaN."""
    ordered = np.sort(values[~np.isnan(values)])
    return float(ordered[(ordered.size - 1 + is_high) // 2]) if ordered.size else np.nan


def _find_exploded_inputs(measured: Measurements, parameters: OutlierParameters) -> Array:
    magnitudes = measured.magnitudes
    is_exploded: Array = measured.growths > parameters.fault_ratio * parameters.max_magnitude_ratio
    # Training can grow small initial weights this much too, but not mostly in their own direction.
    is_exploded |= measured.base_scales > np.maximum(np.square(parameters.fault_ratio), measured.growths / 2)
    is_exploded |= (magnitudes > MAX_MAGNITUDE).any(axis=0)
    medians = np.array([_compute_median(row[~is_exploded], is_high=False) for row in magnitudes])
    # Honest inputs differ by any ratio in a layer that starts at 0 or is nearly dead.
    typical = np.fmax(np.fmax(medians, 1)[:, None], measured.base_magnitudes)
    is_exploded |= (magnitudes > parameters.max_magnitude_ratio * typical).any(axis=0)
    return is_exploded


def _find_diverged_inputs(measured: Measurements, parameters: OutlierParameters) -> Array:
    """Return the inputs that are far less accurate than their base, if the median is one of them."""
    gains = measured.accuracy_gains
    is_diverged: Array = gains < -parameters.significant_gain
    if 2 * is_diverged.sum() <= is_diverged.size:
        return np.zeros_like(is_diverged)
    # The same mistake can leave some inputs just within that limit.
    changes = np.sqrt(sum_rows(measured.squared_distances))
    is_similar = parameters.max_change_ratio * changes > _compute_median(changes[is_diverged])
    is_diverged |= is_similar & (gains < _compute_median(gains[is_diverged]) + parameters.significant_gain)
    return is_diverged


def _compute_count_ratios(counts: Array, is_reference: Array) -> Array:
    """Return max(1, count / median). The median is rounded up to a power of 2, so no factor reveals it."""
    median = _compute_median(counts[is_reference])
    ratios: Array = np.maximum(np.ldexp(counts, -np.frexp(median)[1]), 1.0 if median > 0 else np.nan)
    return ratios


def _compute_typical_changes(
    is_reference: Array, measured: Measurements, parameters: OutlierParameters
) -> Array:
    """Return, for each input, the median distance from the base in the layers that this input changed."""
    squares, is_changed = measured.squared_distances, measured.squared_distances > 0
    # A frozen layer, or a single class to learn, does not show how far training moves.
    is_single = measured.has_single_class
    is_trained = is_changed & is_reference & (~is_single | is_single[is_reference].all())
    medians = np.array([_compute_median(row) for row in np.where(is_trained, squares, np.nan)])
    min_squares = np.square(parameters.min_typical_change) * measured.squared_base_norms
    changes: Array = np.sqrt(sum_rows(is_changed * np.fmax(medians[:, None], min_squares)))
    return changes


def _compare_with_reference(
    is_reference: Array, measured: Measurements, parameters: OutlierParameters
) -> tuple[Array, Array, Array]:
    """Return each change over its limit, whether evidence shows a fault, and whether none shows its cause.

    A change usually grows with the square root of the step count at most, and never faster than the count.
    """
    step_ratios = _compute_count_ratios(measured.step_counts, is_reference)
    has_steps = ~np.isnan(step_ratios)
    has_steps &= 2 * has_steps[is_reference].sum() > is_reference.sum()  # Else their median is not typical.
    size_ratios = _compute_count_ratios(measured.sample_counts, is_reference)
    length_factors = np.sqrt(np.where(has_steps, step_ratios, size_ratios))
    typical_changes = _compute_typical_changes(is_reference, measured, parameters)
    changes = np.sqrt(sum_rows(measured.squared_distances))
    limits = parameters.max_change_ratio * length_factors * typical_changes

    rates, gains, scales = measured.learning_rates, measured.accuracy_gains, measured.base_scales
    median_rate, median_gain, median_scale = (
        _compute_median(values[is_reference]) for values in (rates, gains, scales)
    )
    extra_gains = (gains - median_gain) / parameters.significant_gain
    gain_factors = 1 + np.square(np.fmax(extra_gains, 0))
    excesses = divide_or_default(changes, limits * gain_factors, 0.0)

    # A rate beyond max_excess times the median may be that of another optimizer.
    has_rate = has_steps & (rates <= parameters.max_excess * median_rate)
    has_high_rate = has_rate & (rates > parameters.fault_ratio * median_rate) & (changes > limits)

    # Another start removes a part of the base and adds other weights. Weight decay does only the former.
    removed_norms = (median_scale - scales) * measured.matrix_base_norms
    has_other_start = has_steps & (removed_norms > limits)
    has_other_start &= np.square(changes) - np.square(removed_norms) > np.square(limits)
    # If training moves very far, unrelated or scaled weights are no further away than trained ones.
    ratio = parameters.fault_ratio
    has_other_scale = ~is_reference & ((ratio * scales < median_scale) | (scales > ratio * median_scale))
    has_other_scale &= (ratio * np.abs(removed_norms) > changes) | (extra_gains < -1)
    has_other_start |= has_other_scale & ~np.where(has_steps, step_ratios > ratio, extra_gains > 0)

    # At the usual rate, a large drift correction or the small changes of late peers explain a large change.
    gain_ratios = divide_or_default(gains, np.maximum(median_gain, 0), np.where(gains > 0, np.inf, gains))
    efforts = np.fmax(gain_ratios, np.where(has_steps, length_factors, np.nan))
    is_unexplained = changes > parameters.fault_ratio * np.fmax(efforts, gain_factors) * limits
    is_usual_training = has_rate & ~(ratio * gains < median_gain)
    is_unexplained &= ~(is_usual_training | np.isnan(efforts))
    is_faulty = has_high_rate | has_other_start | (has_steps & is_unexplained)
    is_faulty |= excesses > parameters.max_excess
    return excesses, is_faulty, is_unexplained
