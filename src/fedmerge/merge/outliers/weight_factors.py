"""From the measurements of a round to each input's weight factor and report.

Another optimizer, weight decay or a longer round can cause a change of any size, so size alone is only
discounted. A rejection needs values that training does not produce, or evidence that the training failed.
"""

from dataclasses import dataclass
from enum import IntEnum
from typing import NamedTuple

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.averaging.folding import divide_or_default
from fedmerge.merge.graph import InputReport
from fedmerge.merge.kernels.floats import sum_rows
from fedmerge.merge.outliers.parameters import OutlierParameters
from fedmerge.merge.shares import MIN_CONTRIBUTOR_COUNT, UNTRUSTED_WEIGHT_FACTOR

MAX_MAGNITUDE = 1e15
"""Larger values can overflow the float32 products of the merge."""

_MAX_DISCOUNTED_EXCESS = 32.0
"""It gives the factor 2⁻²⁰. A smaller share would vanish in float32 sums."""


class Fault(IntEnum):
    NONE = 0
    NORM = 1
    LABELS = 2
    RANDOM = 3
    DISTANCE = 4
    DIVERGENCE = 5
    INPUTS = 6


_MESSAGES = {
    Fault.NORM: (
        "The update's parameters, buffers or activations are far larger than those of the base model or of "
        "the other inputs. Check for diverged training and for the scaling of the training inputs."
    ),
    Fault.LABELS: (
        "The update's classes do not resemble the same classes in the other inputs. Check that the label "
        "order is that of the catalog, and that the preprocessing is that of the other members."
    ),
    Fault.RANDOM: (
        "The update's weights are unrelated to its base model, unlike those of the other inputs. Load the "
        "base model before training, and upload the trained model."
    ),
    Fault.DISTANCE: (
        "The update's weights are much further from its base model than those of the other inputs. Check the "
        "learning rate, and that training started from the declared base_version."
    ),
    Fault.INPUTS: (
        "The scale of the member's training inputs is far from that of the other members. Check that they "
        "are divided by 255 and normalised as the others' are, and only once."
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
    magnitude_floors: Array
    """(M,): the lower bound of a typical magnitude for a discount. A buffer's is infinite."""
    is_activation: Array
    """(M,): whether a magnitude is that of activations, which cannot be measured in a base."""
    norms: Array
    """‖w‖ over all parameters."""
    base_norms: Array
    hidden_norms: Array
    """‖w‖ over the hidden layers."""
    parameter_count: float
    standard_norm: float
    """The norm of the hidden matrices at a default initialisation; 0 if only the classifier has a matrix."""
    squared_distances: Array
    """(L, K): ‖w - base‖² of each hidden layer, as the merge will apply it."""
    squared_base_norms: Array
    """(L, K): ‖base‖² of the same layers."""
    base_scales: Array
    """⟨w, base⟩ / ‖base‖² over the hidden layers with weight matrices."""
    matrix_base_norms: Array
    """‖base‖ over the same layers."""
    orthogonal_norms: Array
    """‖w - base_scale · base‖ over the same layers: what neither weight decay nor scaling explains."""
    label_excesses: Array
    """The result of ``find_mislabelled_inputs``, or 0."""
    has_matching_classes: Array
    """The result of ``matches_other_classes``, for an input with a label excess."""
    has_single_class: Array
    base_accuracies: Array
    """A lower bound of the base's accuracy on each input's classes."""
    input_scale_ratios: Array
    """The result of ``compute_scale_ratios``."""
    ages: Array
    sample_counts: Array
    step_counts: Array
    learning_rates: Array
    accuracy_gains: Array

    @property
    def changes(self) -> Array:
        return np.asarray(np.sqrt(sum_rows(self.squared_distances)))

    @property
    def parallel_norms(self) -> Array:
        return np.asarray(self.base_scales * self.matrix_base_norms)

    @property
    def relative_changes(self) -> Array:
        """``orthogonal_norms`` over the base's norm. Training outgrows a small base by any factor."""
        return divide_or_default(
            self.orthogonal_norms, np.maximum(self.matrix_base_norms, self.standard_norm), 0.0
        )


class _Comparison(NamedTuple):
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


def create_report(weight_factor: float, fault: int) -> InputReport:
    if fault == Fault.NONE:
        return InputReport()
    kind = Fault.DISTANCE if fault == Fault.DIVERGENCE else Fault(fault)
    code = None if weight_factor else f"outlier_{kind.name.lower()}"
    return InputReport(weight_factor, code, _MESSAGES[Fault(fault)])


def compute_weight_factors(measured: Measurements, parameters: OutlierParameters) -> tuple[Array, Array]:
    """Return each input's float64 weight factor, and the ``Fault`` that set it as int8."""
    has_wrong_inputs = measured.input_scale_ratios > parameters.max_magnitude_ratio
    is_exploded = _find_exploded_inputs(measured, parameters) | has_wrong_inputs
    typical_magnitudes = _compute_typical_magnitudes(~is_exploded, measured, parameters)
    max_ratios = parameters.max_magnitude_ratio * _compute_length_factors(~is_exploded, measured)
    # Honest inputs differ by any ratio in a layer that starts at 0 or is nearly dead.
    is_exploded |= (measured.magnitudes > max_ratios * np.maximum(typical_magnitudes, 1)).any(axis=0)
    is_diverged, has_label_conflict = _find_diverged_inputs(measured, parameters), measured.label_excesses > 2
    is_valid = ~(is_exploded | is_diverged | (has_label_conflict & measured.has_matching_classes))
    comparison = _compare_inputs(is_valid & ~has_label_conflict, measured, parameters)
    is_unrelated = _find_unrelated_inputs(measured, comparison, parameters)

    change_excesses = divide_or_default(measured.changes, comparison.limits * comparison.gain_factors, 0.0)
    is_replaced = parameters.max_change_ratio * measured.relative_changes > 1
    # A classifier's norm follows the scale of its inputs, so only hidden matrices can be replaced.
    is_replaced &= (change_excesses > parameters.fault_ratio) & (measured.standard_norm > 0)
    is_valid &= ~(is_unrelated | (is_replaced & comparison.has_failed))

    kinds = np.array(
        [Fault.DISTANCE, Fault.DISTANCE, Fault.NORM, Fault.LABELS, Fault.DIVERGENCE, Fault.INPUTS]
    )
    by_kind = [change_excesses, *_list_other_excesses(measured, typical_magnitudes, comparison, parameters)]
    factors, *other_factors = _invert_to_power_of_two(
        np.square(np.square(np.minimum(by_kind, _MAX_DISCOUNTED_EXCESS)))
    )
    excesses = np.where(is_valid, np.max(by_kind, axis=0), np.inf)
    indices = np.argsort(excesses, kind="stable")[:MIN_CONTRIBUTOR_COUNT]
    # The lower bound yields to evidence of a fault. rare_changes.py then hides the other inputs.
    min_factors = _compute_private_factors(is_valid, measured, parameters) * ~is_replaced
    factors[indices] = np.maximum(factors, min_factors)[indices]
    factors = np.min([factors, *other_factors], axis=0)
    factors[has_label_conflict] = UNTRUSTED_WEIGHT_FACTOR
    factors[~is_valid] = 0
    faults = np.select(
        [factors == 1, has_wrong_inputs, is_exploded, has_label_conflict, is_unrelated, is_diverged],
        [Fault.NONE, Fault.INPUTS, Fault.NORM, Fault.LABELS, Fault.RANDOM, Fault.DIVERGENCE],
        kinds[np.argmax(by_kind, axis=0)],
    )
    return factors, faults.astype(np.int8)


def compute_step(
    measured: Measurements, factors: Array, noise_variances: Array, parameters: OutlierParameters
) -> float:
    """Return the fraction of the changes that the merge applies, a power of 2, for the weight ``factors``.

    Shares are normalised, so a discount of every input has an effect only through this fraction. If the
    inputs gain little over the base, it is also the squared share of the signal in a blinded sum, unless
    the base's running statistics are outdated: a fraction of their change would fit no weights.
    """
    step = float(factors.max()) if _is_majority(_find_damaging_inputs(measured, parameters)) else 1.0
    gains = measured.accuracy_gains[factors > 0]
    is_near_base = gains < parameters.significant_gain
    is_near_base &= ~_find_outdated_statistics(measured, parameters)[factors > 0]
    if gains.size >= MIN_CONTRIBUTOR_COUNT and _is_majority(is_near_base):
        step *= float(_invert_to_power_of_two(np.square(1 + np.median(noise_variances[factors > 0]))))
    return step


def _find_outdated_statistics(measured: Measurements, parameters: OutlierParameters) -> Array:
    """Return the inputs in which a BatchNorm's activations differ from the base's by ``fault_ratio``.

    Training also rescales activations, so a base with an accuracy of ``significant_gain`` is not outdated.
    """
    own, base = measured.magnitudes[measured.is_activation], measured.base_magnitudes[measured.is_activation]
    is_outdated = (base > 0) & (np.maximum(own, base) > parameters.fault_ratio * np.minimum(own, base))
    return np.asarray(is_outdated.any(axis=0) & (measured.base_accuracies < parameters.significant_gain))


def _list_other_excesses(
    measured: Measurements, typical_magnitudes: Array, comparison: _Comparison, parameters: OutlierParameters
) -> list[Array]:
    """Return the excess of a change with evidence of a fault, of magnitudes, labels, damage and inputs."""
    is_suspect = comparison.has_high_rate | comparison.has_other_start
    excesses = is_suspect * divide_or_default(measured.changes, comparison.limits, 0.0)
    # If training moves far, another start is no further away, and only its base scale shows it.
    is_lost = (
        comparison.lacks_base & comparison.has_other_start & _find_orthogonal_inputs(measured, parameters)
    )
    is_lost &= np.square(comparison.length_factors) < parameters.fault_ratio
    # A change of many base norms can cancel the base by chance.
    is_lost &= measured.relative_changes < np.square(parameters.fault_ratio)
    scale_ratios = np.maximum(parameters.fault_ratio * measured.base_scales, 1 / _MAX_DISCOUNTED_EXCESS)
    # Alignment gives unrelated weights a base scale that grows with their norm and depends on the inputs'
    # order. So the excess rises faster for a large relative change, but is still 1 at a scale ratio of 1.
    scale_excesses = 1 + (1 / np.square(scale_ratios) - 1) * np.fmax(measured.relative_changes, 1)
    ratios = measured.magnitudes / np.maximum(typical_magnitudes, measured.magnitude_floors[:, None])
    max_ratios = parameters.fault_ratio * comparison.length_factors * comparison.gain_factors
    return [
        np.maximum(np.square(excesses), np.where(is_lost, scale_excesses, 0)),
        np.fmax.reduce(ratios, initial=0) / max_ratios,
        np.square(measured.label_excesses),
        _compute_damage_excesses(measured, parameters),
        np.square(measured.input_scale_ratios / parameters.fault_ratio),
    ]


def _invert_to_power_of_two(values: Array) -> Array:
    """Return min(1, 1 / ``values``), rounded up to a power of 2."""
    inverses: Array = np.ldexp(1.0, 1 - np.frexp(np.maximum(values, 1))[1])
    return inverses


def _compute_private_factors(is_valid: Array, measured: Measurements, parameters: OutlierParameters) -> Array:
    """Return ``min_private_weight_factor`` / n for a change of at least n limits in every layer."""
    squares = measured.squared_distances
    medians = np.array([_compute_median(row[is_valid]) for row in squares])
    ratios = np.sqrt(squares[medians > 0] / medians[medians > 0, None]) / parameters.max_change_ratio
    least_ratios = ratios.min(axis=0) if ratios.size else np.ones(is_valid.size)
    return parameters.min_private_weight_factor * _invert_to_power_of_two(least_ratios)


def _compute_median(values: Array, is_high: bool = True) -> float:
    """Return the high or low median of the ``values`` that are not NaN, or else NaN."""
    ordered = np.sort(values[~np.isnan(values)])
    return float(ordered[(ordered.size - 1 + is_high) // 2]) if ordered.size else np.nan


def _find_scaled_inputs(measured: Measurements, parameters: OutlierParameters) -> Array:
    """Return the inputs that grew along their base, far beyond it and beyond a default initialisation."""
    is_scaled: Array = measured.base_scales > parameters.fault_ratio
    is_scaled &= 2 * measured.parallel_norms > measured.orthogonal_norms
    is_scaled &= measured.hidden_norms > parameters.fault_ratio * measured.standard_norm
    return is_scaled


def _find_exploded_inputs(measured: Measurements, parameters: OutlierParameters) -> Array:
    """Return the inputs that are too large for their own base, whatever the other inputs are."""
    ratio, max_ratio = parameters.fault_ratio, parameters.max_magnitude_ratio
    unit_norm, standard_norm = np.sqrt(measured.parameter_count), measured.standard_norm
    is_exploded: Array = measured.norms > ratio * max_ratio * np.maximum(measured.base_norms, unit_norm)
    is_exploded |= (measured.magnitudes > MAX_MAGNITUDE).any(axis=0)
    is_multiple = measured.base_scales > max_ratio
    if (
        standard_norm
    ):  # Further training of a classifier can keep its direction, but not that of other layers.
        is_multiple |= measured.parallel_norms > 2 * measured.orthogonal_norms
    is_exploded |= is_multiple & _find_scaled_inputs(measured, parameters)
    # Training does not grow normalisation gains or biases far more than it moves the matrices.
    explained_norms = np.sqrt(sum_rows(measured.squared_base_norms)) + measured.orthogonal_norms
    is_exploded |= measured.changes > max_ratio * np.maximum(explained_norms, standard_norm or unit_norm)
    return is_exploded


def _compute_typical_magnitudes(
    is_valid: Array, measured: Measurements, parameters: OutlierParameters
) -> Array:
    """Return (M, K) the largest of the base's magnitude, the round's median, and that of comparable inputs.

    Those neither left their base untrained nor lost it to weight decay, and for activations they have the
    same base. An input may be the only comparable one, so their median is bounded by that of the round.
    """

    def compute_medians(is_selected: Array) -> Array:
        return np.array([_compute_median(row[is_selected], False) for row in measured.magnitudes])[:, None]

    medians = compute_medians(is_valid)
    typical: Array = np.fmax(medians, measured.base_magnitudes)
    is_trained = is_valid & ~measured.has_single_class & (parameters.fault_ratio * measured.base_scales >= 1)
    trained_medians = compute_medians(is_trained if is_trained.any() else is_valid)
    for age in np.unique(measured.ages):
        has_age = measured.ages == age
        comparable = compute_medians(has_age & (is_trained if is_trained[has_age].any() else is_valid))
        comparable = np.where(measured.is_activation[:, None], comparable, trained_medians)
        comparable = np.minimum(comparable, parameters.max_magnitude_ratio * np.fmax(medians, 1))
        typical[:, has_age] = np.fmax(typical[:, has_age], comparable)
    return typical


def _find_damaging_inputs(measured: Measurements, parameters: OutlierParameters) -> Array:
    """Return the inputs that moved far and are significantly less accurate than their base."""
    # A drift correction or lagging running statistics can cost as much accuracy, but with a small change.
    is_damaging: Array = measured.accuracy_gains < -parameters.significant_gain
    return is_damaging & (parameters.fault_ratio * measured.relative_changes > 1)


def _is_majority(is_selected: Array) -> bool:
    return bool(2 * is_selected.sum() > is_selected.size)


def _compute_damage_excesses(measured: Measurements, parameters: OutlierParameters) -> Array:
    """If most inputs damage the base, return their median excess for every input that moved far, else 0.

    The base's norm sets that limit. One common value keeps the ratios of those inputs' shares.
    """
    is_damaging = _find_damaging_inputs(measured, parameters)
    excesses: Array = parameters.fault_ratio * measured.relative_changes
    return (excesses > 1) * (_compute_median(excesses[is_damaging]) if _is_majority(is_damaging) else 0.0)


def _find_diverged_inputs(measured: Measurements, parameters: OutlierParameters) -> Array:
    """Return the damaging inputs that lost most of their base's accuracy, if they are the majority."""
    gains, base_accuracies = measured.accuracy_gains, measured.base_accuracies
    is_diverged = _find_damaging_inputs(measured, parameters)
    is_diverged &= parameters.fault_ratio * (base_accuracies + gains) < base_accuracies
    if not _is_majority(is_diverged):
        return np.zeros_like(is_diverged)
    # The same mistake can leave some inputs just within those limits.
    changes = measured.changes
    is_similar = parameters.max_change_ratio * changes > _compute_median(changes[is_diverged])
    is_diverged |= is_similar & (gains < _compute_median(gains[is_diverged]) + parameters.significant_gain)
    return is_diverged


def _compute_length_factors(is_reference: Array, measured: Measurements) -> Array:
    """Return √max(1, count / median) of the step counts, or of the sample counts where those are unknown.

    The median is rounded up to a power of 2, so no factor reveals it.
    """

    def compute_ratios(counts: Array) -> Array:
        median = _compute_median(counts[is_reference])
        ratios: Array = np.maximum(np.ldexp(counts, -np.frexp(median)[1]), 1.0 if median > 0 else np.nan)
        return ratios

    step_ratios = compute_ratios(measured.step_counts)
    has_steps = ~np.isnan(step_ratios)
    has_steps &= 2 * has_steps[is_reference].sum() > is_reference.sum()  # Else their median is not typical.
    return np.sqrt(np.fmax(np.where(has_steps, step_ratios, compute_ratios(measured.sample_counts)), 1))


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


def _compare_inputs(is_valid: Array, measured: Measurements, parameters: OutlierParameters) -> _Comparison:
    ratio, significant = parameters.fault_ratio, parameters.significant_gain
    rates, gains = measured.learning_rates, measured.accuracy_gains
    # The base tells which inputs are typical, even if most are scaled.
    is_reference = is_valid & ~(_find_scaled_inputs(measured, parameters) & (measured.standard_norm > 0))
    is_reference = is_reference if is_reference.any() else is_valid
    # An input without a base does not show how much of a base training keeps, so it counts as a typical one.
    has_base, scales = measured.matrix_base_norms > 0, measured.base_scales
    scales = np.where(has_base, scales, _compute_median(scales[has_base & is_reference]))
    # Weight decay can remove most of the base from most inputs.
    lacks_base = (ratio * scales < 1) & (ratio * _compute_median(scales[is_reference], is_high=False) >= 1)
    is_reference, accuracies = is_reference & ~lacks_base, measured.base_accuracies + gains
    median_rate, median_gain, median_accuracy, median_scale = (
        _compute_median(values[is_reference]) for values in (rates, gains, accuracies, scales)
    )
    length_factors = _compute_length_factors(is_reference, measured)
    typical_changes = _compute_typical_changes(is_reference, measured, parameters)
    limits = parameters.max_change_ratio * length_factors * typical_changes
    # Another start removes a part of the base and adds other weights. Weight decay does only the former.
    has_other_start = lacks_base | ((median_scale - scales) * measured.matrix_base_norms > limits)
    has_other_start &= ratio * measured.orthogonal_norms > np.minimum(limits, measured.matrix_base_norms)
    return _Comparison(
        limits=limits,
        length_factors=length_factors,
        gain_factors=1 + np.square(np.fmax((gains - median_gain) / significant, 0)),
        lacks_base=lacks_base,
        has_other_start=has_other_start,
        has_high_rate=(rates > ratio * median_rate) & (rates < parameters.max_high_rate_ratio * median_rate),
        has_failed=(gains < np.minimum(median_gain - significant, significant))
        & (ratio * accuracies < median_accuracy),
    )


def _find_orthogonal_inputs(measured: Measurements, parameters: OutlierParameters) -> Array:
    """Return the inputs that share the base's direction no more than aligned random weights do.

    Weight decay keeps that direction. Without hidden layers nothing is aligned, and only chance remains.
    """
    ratio = parameters.fault_ratio
    min_tangent = ratio if measured.standard_norm else np.sqrt(measured.parameter_count) / ratio
    return np.asarray(min_tangent * measured.parallel_norms < measured.orthogonal_norms)


def _find_outgrown_bases(measured: Measurements, parameters: OutlierParameters) -> Array:
    """Return the inputs whose base is far smaller than their new weights and a default initialisation."""
    norms = np.minimum(measured.orthogonal_norms, measured.standard_norm or np.inf)
    return np.asarray(parameters.fault_ratio * measured.matrix_base_norms < norms)


def _find_unrelated_inputs(
    measured: Measurements, comparison: _Comparison, parameters: OutlierParameters
) -> Array:
    """Return the inputs that lack the base, and whose other weights show no sign of training."""
    ratio = parameters.fault_ratio
    is_far = measured.orthogonal_norms > ratio * comparison.limits
    is_far &= _find_orthogonal_inputs(measured, parameters) & ~_find_outgrown_bases(measured, parameters)
    is_far |= measured.norms == 0
    # A new initialisation can be small beside a trained base.
    is_initialized = ratio * measured.orthogonal_norms > (measured.standard_norm or np.inf)
    has_failed = (comparison.has_other_start | is_initialized) & comparison.has_failed
    return np.asarray(comparison.lacks_base & np.where(np.isnan(measured.accuracy_gains), is_far, has_failed))
