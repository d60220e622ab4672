"""From the measurements of a round to each input's weight factor and report.

Another optimizer, weight decay or a longer round can cause a change of any size, so size alone is only
discounted. A rejection needs values that training does not produce, or evidence that the training failed.
"""

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.averaging.folding import divide_or_default
from fedmerge.merge.outliers.comparison import (
    Comparison,
    compare_inputs,
    compute_length_factors,
    compute_median,
)
from fedmerge.merge.outliers.evidence import Measurements
from fedmerge.merge.outliers.faults import Fault
from fedmerge.merge.outliers.parameters import OutlierParameters
from fedmerge.merge.outliers.rejections import (
    find_damaging_inputs,
    find_diverged_inputs,
    find_exploded_inputs,
    find_replaced_bases,
    find_unrelated_inputs,
    is_majority,
)
from fedmerge.merge.shares import MIN_CONTRIBUTOR_COUNT, UNTRUSTED_WEIGHT_FACTOR

_MAX_DISCOUNTED_EXCESS = 32.0
"""It gives the factor 2⁻²⁰. A smaller share would vanish in float32 sums."""
_MILD_EXCESS = 1.25
"""It gives the factor ½."""


def compute_weight_factors(measured: Measurements, parameters: OutlierParameters) -> tuple[Array, Array]:
    """Return each input's float64 weight factor, and the ``Fault`` that set it as int8."""
    has_wrong_inputs = measured.input_scale_ratios > parameters.max_magnitude_ratio
    is_exploded = find_exploded_inputs(measured, parameters) | has_wrong_inputs
    typical_magnitudes = _compute_typical_magnitudes(~is_exploded, measured, parameters)
    max_ratios = parameters.max_magnitude_ratio * compute_length_factors(~is_exploded, measured)
    # Honest inputs differ by any ratio in a layer that starts at 0 or is nearly dead.
    limits = max_ratios * np.maximum(typical_magnitudes, 1)
    limits[measured.is_activation] *= _compute_layer_growth(measured, typical_magnitudes)
    is_exploded |= (measured.magnitudes > limits).any(axis=0)
    is_diverged = find_diverged_inputs(measured, parameters)
    has_label_conflict = (measured.label_excesses > 2) & ~measured.is_unfamiliar
    is_valid = ~(is_exploded | is_diverged | (has_label_conflict & measured.has_matching_classes))
    comparison = compare_inputs(is_valid & ~has_label_conflict, measured, parameters)
    is_unrelated = find_unrelated_inputs(measured, comparison, parameters)

    change_excesses = divide_or_default(measured.changes, comparison.limits * comparison.gain_factors, 0.0)
    is_replaced = find_replaced_bases(measured, parameters)
    # A classifier's norm follows the scale of its inputs, so only hidden matrices can be replaced.
    is_replaced &= (change_excesses > parameters.fault_ratio) & (measured.standard_norm > 0)
    is_replaced &= comparison.has_failed
    is_valid &= ~(is_unrelated | is_replaced)

    kinds = np.array(
        [Fault.DISTANCE, Fault.DISTANCE, Fault.NORM, Fault.LABELS, Fault.DIVERGENCE, Fault.INPUTS]
    )
    clipped_excesses = np.sqrt(np.sqrt(change_excesses))
    # Without a reported schedule, a change of over twice the limit is the only sign of a high rate.
    may_have_high_rate = np.isnan(measured.learning_rates) & np.isnan(measured.step_counts)
    change_excesses = np.where(
        may_have_high_rate & (change_excesses > 2), np.square(change_excesses), change_excesses
    )
    # The peers can hardly move at the same rate, as with frozen layers or with little to learn.
    change_excesses = np.minimum(change_excesses, np.where(comparison.is_successful, _MILD_EXCESS, np.inf))
    by_kind = [change_excesses, *_list_other_excesses(measured, typical_magnitudes, comparison, parameters)]
    is_clipped = _find_clipped_inputs(measured, comparison)
    for index in (0, 1):  # The factor 1 / x reduces the change to its limit.
        by_kind[index] = np.where(is_clipped, np.minimum(by_kind[index], clipped_excesses), by_kind[index])
    excesses = np.minimum(np.max(by_kind, axis=0), _MAX_DISCOUNTED_EXCESS)
    factors = _invert_to_power_of_two(np.square(np.square(excesses)))
    is_unfamiliar = measured.is_unfamiliar & (factors >= parameters.unfamiliar_weight_factor)
    factors[is_unfamiliar] = parameters.unfamiliar_weight_factor
    factors[has_label_conflict | measured.has_scaled_means] = UNTRUSTED_WEIGHT_FACTOR
    factors[~is_valid] = 0
    faults = np.select(
        [
            factors == 1,
            has_wrong_inputs,
            is_exploded | measured.has_scaled_means,
            has_label_conflict,
            is_unrelated,
            is_diverged | is_replaced,
            is_unfamiliar,
        ],
        [Fault.NONE, Fault.INPUTS, Fault.NORM, Fault.LABELS, Fault.RANDOM, Fault.DIVERGENCE, Fault.IMAGES],
        kinds[np.argmax(by_kind, axis=0)],
    )
    return factors, faults.astype(np.int8)


def _find_clipped_inputs(measured: Measurements, comparison: Comparison) -> Array:
    """Return the inputs with a single class that beat their base, in a round of at most three.

    Two peers do not show how far one class moves a model, and a strong discount would remove that class.
    """
    has_learned = (measured.accuracy_gains > 0) & ~(comparison.has_other_start | comparison.has_failed)
    return np.asarray(has_learned & measured.has_single_class & (has_learned.size <= MIN_CONTRIBUTOR_COUNT))


def compute_step(
    measured: Measurements, factors: Array, noise_variances: Array, parameters: OutlierParameters
) -> float:
    """Return the fraction of the changes that the merge applies, a power of 2, for the weight ``factors``.

    Shares are normalised, so a discount of every input has an effect only through this fraction. If the
    inputs gain little over the base, it is also the squared share of the signal in a blinded sum, unless
    the base's running statistics are outdated: a fraction of their change would fit no weights.
    """
    step = float(factors.max()) if is_majority(find_damaging_inputs(measured, parameters)) else 1.0
    gains = measured.accuracy_gains[factors > 0]
    is_near_base = gains < parameters.significant_gain
    is_near_base &= ~_find_outdated_statistics(measured, parameters)[factors > 0]
    if gains.size >= MIN_CONTRIBUTOR_COUNT and is_majority(is_near_base):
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
    measured: Measurements, typical_magnitudes: Array, comparison: Comparison, parameters: OutlierParameters
) -> list[Array]:
    """Return the excess of a change with evidence of a fault, of magnitudes, labels, damage and inputs."""
    is_suspect = comparison.has_high_rate | comparison.has_other_start
    excesses = is_suspect * divide_or_default(measured.changes, comparison.limits, 0.0)
    # If training moves far, another start is no further away, and only its base scale shows it.
    is_lost = comparison.lacks_base & comparison.has_other_start & measured.relation.is_absent
    is_lost &= np.square(comparison.length_factors) < parameters.fault_ratio
    ratios = measured.magnitudes / np.maximum(typical_magnitudes, measured.magnitude_floors[:, None])
    ratios = np.concatenate([ratios, _compute_statistic_ratios(measured, comparison, parameters)])
    max_ratios = parameters.fault_ratio * comparison.length_factors * comparison.gain_factors
    return [
        np.where(is_lost, _MAX_DISCOUNTED_EXCESS, np.square(excesses)),
        np.fmax.reduce(ratios, initial=0) / max_ratios,
        np.square(measured.label_excesses * ~measured.is_unfamiliar),
        _compute_damage_excesses(measured, parameters),
        np.square(
            np.maximum(measured.input_scale_ratios, measured.input_shrink_ratios) / parameters.fault_ratio
        ),
    ]


def _compute_statistic_ratios(
    measured: Measurements, comparison: Comparison, parameters: OutlierParameters
) -> Array:
    """Return (S, K) each statistic over its typical size, as far as a larger change does not explain it."""
    sizes, base_sizes, harmless_sizes = measured.statistics.transpose(2, 0, 1)
    sizes = np.where(measured.has_single_class, np.nan, sizes)  # One class can lie anywhere.
    medians = np.array([[max(map(compute_median, rows))] for rows in zip(sizes, harmless_sizes, strict=True)])
    change_ratios = parameters.max_change_ratio * divide_or_default(measured.changes, comparison.limits, 1.0)
    return divide_or_default(
        sizes, np.fmax(medians.reshape(-1, 1), base_sizes) * np.fmax(change_ratios, 1), 0.0
    )


def _invert_to_power_of_two(values: Array) -> Array:
    """Return min(1, 1 / ``values``), rounded up to a power of 2."""
    inverses: Array = np.ldexp(1.0, 1 - np.frexp(np.maximum(values, 1))[1])
    return inverses


def _compute_typical_magnitudes(
    is_valid: Array, measured: Measurements, parameters: OutlierParameters
) -> Array:
    """Return (M, K) the largest of the base's magnitude, the round's median, and that of comparable inputs.

    Those neither left their base untrained nor lost it to weight decay, and for activations they have the
    same base. An input may be the only comparable one, so their median is bounded by that of the round.
    """

    def compute_medians(is_selected: Array) -> Array:
        return np.array([compute_median(row[is_selected], False) for row in measured.magnitudes])[:, None]

    medians = compute_medians(is_valid)
    typical: Array = np.fmax(medians, measured.base_magnitudes)
    is_trained = (
        is_valid & ~measured.has_single_class & (parameters.fault_ratio * measured.relation.scales >= 1)
    )
    trained_medians = compute_medians(is_trained if is_trained.any() else is_valid)
    for age in np.unique(measured.ages):
        has_age = measured.ages == age
        comparable = compute_medians(has_age & (is_trained if is_trained[has_age].any() else is_valid))
        comparable = np.where(measured.is_activation[:, None], comparable, trained_medians)
        comparable = np.minimum(comparable, parameters.max_magnitude_ratio * np.fmax(medians, 1))
        typical[:, has_age] = np.fmax(typical[:, has_age], comparable)
    return typical


def _compute_layer_growth(measured: Measurements, typical_magnitudes: Array) -> Array:
    """Return each input's largest ratio of a layer's parameters to their typical size, and at least 1.

    A layer that only this input trained enlarges the later activations by as much.
    """
    is_layer = ~measured.is_activation & np.isfinite(measured.magnitude_floors)
    ratios = divide_or_default(measured.magnitudes[is_layer], typical_magnitudes[is_layer], 1.0)
    return np.asarray(ratios.max(axis=0, initial=1))


def _compute_damage_excesses(measured: Measurements, parameters: OutlierParameters) -> Array:
    """If most inputs damage the base, return their median excess for every input that moved far, else 0.

    The base's norm sets that limit. One common value keeps the ratios of those inputs' shares.
    """
    is_damaging = find_damaging_inputs(measured, parameters)
    excesses: Array = parameters.fault_ratio * measured.relative_changes
    return (excesses > 1) * (compute_median(excesses[is_damaging]) if is_majority(is_damaging) else 0.0)
