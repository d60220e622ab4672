"""From measurements to each input's weight factor. journal/design/influence-bounds.md explains the limits.

Every rule computes an *excess*: a measurement divided by what the other inputs and the base make plausible.
"""

import math
from dataclasses import dataclass
from enum import IntEnum

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.graph import InputReport, MergePlan
from fedmerge.merge.kernels.floats import sum_rows
from fedmerge.merge.released.algorithms_1_2.influence.labels import CLEARLY_WRONG
from fedmerge.merge.released.outliers.distances import BASE_DISTANCE, BASE_NORM, DISTANCE, NORM

MIN_WEIGHT_FACTOR = 1 / 16
"""An input that counts toward the quorum must be part of the published model."""

MIN_LAYER_SCALE = 0.01
"""Added to a layer's root mean square, so that a layer that starts at 0 has a scale."""

MIN_CHANGE_LIMIT = 0.02
MAX_CHANGE_RATIO = 1.15
SIZE_CHANGE_RATIOS = (1.0, 1.2, 1.45, 1.8, 2.3, 3.0, 4.0, 5.5, 8.0)
"""How much further an input may move than one with 2⁰, 2¹, 2², ... times fewer samples."""
STEEP_SIZE_CHANGE_RATIOS = (1.0, 1.5, 2.2, 3.3, 5.0, 7.5, 11.0, 17.0, 25.0)
"""The same where the peers' own changes grow faster than ``SIZE_CHANGE_RATIOS``, as early in training."""
SPECIALIST_CHANGE_RATIO = 4.0
"""How much further an input may move than one with that many times fewer classes, which learns little."""
NOVELTY_WEIGHT = 8.0
MIN_REJECTED_CHANGE, MIN_REJECTED_EXCESS = 0.5, 4.0
MIN_REJECTED_CHANGE_OF_THREE, MIN_REJECTED_EXCESS_OF_THREE = 0.25, 2.0
"""Lower, because the least factor for one of three inputs would publish nearly a merge of two."""
LOW_MEDIAN_GROWTH, MINIMUM_PEER_GROWTH = 2.0, 10.0
"""Above these norm ratios, an input is compared with its peers' low median, and with their minimum."""

MAX_LAYER_EXCESS, MIN_REJECTED_LAYER_EXCESS = 3.0, 12.0
MAX_UNRELATED_COSINE, MIN_RELATED_COSINE = 0.3, 0.7
MIN_LABEL_AGREEMENT, MAX_REJECTED_LABEL_AGREEMENT = 0.95, 0.4
MIN_PEER_LABEL_ACCURACY = 0.6
MIN_REJECTED_CONFLICT_COUNT = 3


class Fault(IntEnum):
    """Of faults with equal factors, the first is reported."""

    NONE = 0
    RANDOM = 1
    NORM = 2
    LABELS = 3
    DISTANCE = 4


_FAULT_DESCRIPTIONS = {
    Fault.DISTANCE: (
        "outlier_distance",
        "The update's weights are much further from its base model than those of the other inputs. Check the "
        "learning rate, and that training started from the declared base_version.",
    ),
    Fault.NORM: (
        "outlier_norm",
        "The parameters or running statistics of a layer are far larger than those of the base model and "
        "of the other inputs. Check for diverged training and for the scaling of the training inputs.",
    ),
    Fault.RANDOM: (
        "outlier_random",
        "The update's weights are unrelated to its base model, unlike those of the other inputs. Load the "
        "base model before training, and upload the trained model.",
    ),
    Fault.LABELS: (
        "outlier_labels",
        "The base model assigns the update's classes to other labels, although it recognises those classes "
        "in the other inputs. Check that the label order is that of the catalog.",
    ),
}


@dataclass(frozen=True)
class Measurements:
    """Float64 measurements (K, 4) stacked on a first axis, and the outcomes of ``classify_class_means``.

    ``layers`` has each layer's parameters and running statistics. ``matrices`` has the layers whose change
    stands for the model's, and ``matrix_sizes`` their element counts.
    """

    layers: Array
    matrices: Array
    matrix_sizes: Array
    label_outcomes: Array


def create_report(weight_factor: float, fault: int) -> InputReport:
    if fault == Fault.NONE:
        return InputReport()
    code, message = _FAULT_DESCRIPTIONS[Fault(fault)]
    return InputReport(weight_factor, None if weight_factor else code, message)


def compute_input_factors(plan: MergePlan, measured: Measurements) -> tuple[Array, Array]:
    """Return each input's float64 weight factor, and the ``Fault`` that set it as int8."""
    base_indices = np.array([plan.get_base_index(index) or 0 for index in range(len(plan.inputs))])
    has_base = base_indices < 0
    # Rounded to powers of 2, so that no factor reveals more of a sample count.
    sizes = np.array([summary.sample_count.bit_length() for summary in plan.inputs])
    candidates = [[(1.0, Fault.NONE)] for _ in plan.inputs]
    for index, excess in enumerate(_compute_layer_excesses(measured.layers, has_base, sizes)):
        is_rejected = excess > MIN_REJECTED_LAYER_EXCESS
        candidates[index].append((0.0 if is_rejected else _discount(excess / MAX_LAYER_EXCESS), Fault.NORM))

    is_current = has_base & [not (summary.age or summary.is_carried) for summary in plan.inputs]
    changes = _RelativeChanges(measured, sizes)
    for index in np.flatnonzero(has_base).tolist():
        # Earlier rounds moved further, so their inputs are peers only where current ones are too few.
        is_peer = (is_current if is_current.sum() - is_current[index] >= 2 else has_base).copy()
        is_peer[index] = False
        if is_peer.any():
            classes = np.flatnonzero(measured.label_outcomes[index])
            outcomes = measured.label_outcomes[:, classes]
            # What a later base recognises says nothing about an earlier one.
            label_peers = outcomes[is_peer & (base_indices == base_indices[index])]
            candidates[index].append(
                changes.compute_distance_factor(
                    index, is_peer, _compute_novelty(outcomes[index], label_peers)
                )
            )
            candidates[index].append(_compute_label_factor(outcomes[index], label_peers))
    factors, faults = zip(*(min(options) for options in candidates), strict=True)
    return np.array(factors), np.array(faults, np.int8)


def _discount(excess: float) -> float:
    """Return excess⁻⁴, rounded up to a power of 2 between ``MIN_WEIGHT_FACTOR`` and 1."""
    square = min(max(excess, 1.0), 16.0) * min(max(excess, 1.0), 16.0)
    return max(math.ldexp(1.0, 1 - math.frexp(square * square)[1]), MIN_WEIGHT_FACTOR)


def _get_size_ratios(size_differences: Array, is_steep: bool = False) -> Array:
    table = np.array(STEEP_SIZE_CHANGE_RATIOS if is_steep else SIZE_CHANGE_RATIOS)
    ratios: Array = table.take(size_differences, mode="clip")
    return ratios


def _get_low_median(values: Array) -> Array:
    median: Array = np.sort(values, axis=-1)[..., (values.shape[-1] - 1) // 2]
    return median


def _get_high_median(values: Array) -> Array:
    median: Array = np.sort(values, axis=-1)[..., values.shape[-1] // 2]
    return median


def _grows_steeply(changes: Array, sizes: Array) -> bool:
    """Compare the larger half of the inputs, which come first, with the smaller half."""
    count = -(-len(sizes) // 2)
    size_difference = _get_high_median(sizes[:count]) - _get_low_median(sizes[-count:])
    limit = _get_low_median(changes[-count:]) * _get_size_ratios(size_difference)
    return bool(size_difference > 0 and _get_high_median(changes[:count]) > limit)


def _compute_layer_excesses(layers: Array, has_base: Array, sizes: Array) -> Array:
    """Return max over layers of ‖w‖ / (‖b‖ + a typical distance); without a base b, ‖w‖ / the median norm."""
    limits = np.repeat(_get_high_median(layers[..., NORM])[:, None], len(sizes), axis=1)
    if has_base.any():
        ratios = _get_size_ratios(sizes - _get_low_median(sizes))
        distances = _get_low_median(layers[:, has_base, DISTANCE])[:, None] * ratios
        limits = np.where(has_base, layers[..., BASE_NORM] + distances, limits)
    excesses: Array = (layers[..., NORM] / (limits + MIN_LAYER_SCALE)).max(axis=0, initial=0)
    return excesses


class _RelativeChanges:
    """How each input differs from its base: means over the layers, relative to the base's norm."""

    def __init__(self, measured: Measurements, sizes: Array) -> None:
        matrices, self._sizes = measured.matrices, sizes
        means = sum_rows(matrices / (matrices[..., BASE_NORM, None] + MIN_LAYER_SCALE)) / len(matrices)
        self._changes, self._growths = means[:, DISTANCE], means[:, NORM]
        self._class_counts = (measured.label_outcomes != 0).sum(axis=1)
        self._base_changes = means[:, BASE_DISTANCE]
        norms, base_norms, distances = (matrices[..., column] for column in (NORM, BASE_NORM, DISTANCE))
        products = 2 * norms * base_norms
        cosines = (norms * norms + base_norms * base_norms - distances * distances) / np.maximum(
            products, 1e-300
        )
        weights = measured.matrix_sizes[:, None] / measured.matrix_sizes.sum()
        self._cosines = sum_rows(np.where(products > 0, np.clip(cosines, -1, 1), 0.0) * weights)

    def compute_distance_factor(self, index: int, is_peer: Array, novelty: float) -> tuple[float, Fault]:
        change, growth = self._changes[index], self._growths[index]
        changes, sizes = self._changes[is_peer], self._sizes[is_peer]
        allowed = changes * _get_size_ratios(self._sizes[index] - sizes, _grows_steeply(changes, sizes))
        class_counts = self._class_counts[is_peer]
        is_specialist = (class_counts > 0) & (
            SPECIALIST_CHANGE_RATIO * class_counts <= self._class_counts[index]
        )
        allowed[is_specialist] *= SPECIALIST_CHANGE_RATIO
        # Peers that hardly trained look like the honest minority of an exploded majority, but for the growth.
        if growth > MINIMUM_PEER_GROWTH:
            typical = allowed.min()
        elif growth > LOW_MEDIAN_GROWTH and allowed.size > 2:
            typical = _get_low_median(allowed)
        else:
            typical = _get_high_median(allowed)
        parts = (
            typical * math.sqrt(1 + NOVELTY_WEIGHT * novelty),
            self._base_changes[index],
            MIN_CHANGE_LIMIT,
        )
        excess = change / (MAX_CHANGE_RATIO * math.sqrt(math.fsum(part * part for part in parts)))
        is_unrelated = self._cosines[index] < MAX_UNRELATED_COSINE and growth < LOW_MEDIAN_GROWTH
        if is_unrelated and _get_low_median(self._cosines[is_peer]) > MIN_RELATED_COSINE:
            return 0.0, Fault.RANDOM
        if allowed.size == 2:
            is_rejected = excess > MIN_REJECTED_EXCESS_OF_THREE and change > MIN_REJECTED_CHANGE_OF_THREE
        else:
            has_evidence = allowed.size > 2 or growth > LOW_MEDIAN_GROWTH  # One peer may just be untrained.
            is_rejected = has_evidence and excess > MIN_REJECTED_EXCESS and change > MIN_REJECTED_CHANGE
        return 0.0 if is_rejected else _discount(excess), Fault.DISTANCE


def _compute_novelty(outcomes: Array, peer_outcomes: Array) -> float:
    """Return the fraction of an input's classes that the base recognises in no input."""
    return int(((outcomes < 0) & ~(peer_outcomes > 0).any(axis=0)).sum()) / max(outcomes.size, 1)


def _compute_label_factor(outcomes: Array, peer_outcomes: Array) -> tuple[float, Fault]:
    """Of the n classes that the base recognises in the peers, it clearly assigns m to other labels
    in this input. The agreement is 1 - m / (n + 1), so few classes are weak evidence."""
    right_counts, holder_counts = (
        (peer_outcomes > 0).sum(axis=0),
        (peer_outcomes != 0).sum(axis=0),
    )
    known = outcomes[right_counts > MIN_PEER_LABEL_ACCURACY * holder_counts]
    conflict_count = int((known == CLEARLY_WRONG).sum())
    agreement = 1 - conflict_count / (known.size + 1)
    is_rejected = agreement <= MAX_REJECTED_LABEL_AGREEMENT and conflict_count >= MIN_REJECTED_CONFLICT_COUNT
    return 0.0 if is_rejected else _discount(MIN_LABEL_AGREEMENT / agreement), Fault.LABELS
