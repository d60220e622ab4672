"""Adds the classes that a round describes for the first time to the base's head, and changes no other row.

A new row starts as the mean row of its *rivals*, the learned classes that get its samples in the base. It
therefore takes samples only from them, whatever the round's statistics predict for the others.
"""

from collections.abc import Callable, Sequence

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.head_rows import normalize_rows
from fedmerge.formats.reference_samples import create_synthetic_batch
from fedmerge.merge.classifier.gaussians import GaussianClasses, Head
from fedmerge.merge.classifier.neighbors import select_minima
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.row_operations import map_class_blocks
from fedmerge.merge.kernels.cholesky import invert_damped_factor
from fedmerge.merge.kernels.float_gemm import multiply_by_transpose, multiply_matrices
from fedmerge.merge.kernels.floats import dot_all, dot_rows, sum_rows
from fedmerge.merge.kernels.transcendentals import compute_exp
from fedmerge.merge.parallel import map_in_parallel

_SAMPLE_COUNT = 256
_RIVAL_BLOCK_SIZE = 1024
_BIAS_STEP_COUNT = 3
_BISECTION_STEPS = tuple(1 / (2 << index) for index in range(7))
_TINY = np.finfo(np.float32).tiny


def find_rivals(features: Array, candidates: Array, read_head: Callable[[Array], Head], count: int) -> Array:
    """Return the at most ``count`` ``candidates`` with the largest logits at each of ``features`` (N, D)."""
    count = min(count, candidates.size)

    def search_block(classes: Array) -> tuple[Array, Array]:
        weight, bias = read_head(classes)
        logits = multiply_matrices(features, weight.T) + bias.astype(np.float32)
        columns, minima = select_minima(-logits, count)
        return classes[columns], minima

    blocks = np.array_split(candidates, max(candidates.size // _RIVAL_BLOCK_SIZE, 1))
    results = map_in_parallel(search_block, blocks, features.size * _RIVAL_BLOCK_SIZE)
    found, minima = map(np.hstack, zip(*results, strict=True))
    return np.take_along_axis(found, select_minima(minima, count)[0], 1)


def fit_new_rows(
    base: Head,
    classes: GaussianClasses,
    new_classes: Array,
    learned_classes: Array,
    has_free_bias: bool,
    has_unit_rows: bool,
    parameters: ClassifierParameters,
) -> Head:
    """Return the rows of ``new_classes`` beside those of ``learned_classes`` in ``base``.

    Two directions are added to the rivals' mean row, in units of the deviation between the rivals' logits:
    a discriminant against the rivals' estimated means, and one against the origin, which needs no estimate.
    The bias gives the class a fraction of its simulated samples within ``new_class_recalls``. It is lower if
    one rival has most of them, because that is likely a look-alike class. It is also limited by the base's
    confidence on them: among rivals that overlap, a recall far above theirs takes samples from all of them.

    A free bias also leaves ``origin_probe_scale`` times the class's mean to a learned class. The spread
    of ReLU features shrinks with their norm, so the simulated samples of a class near the origin would
    otherwise cover every other class with short features.
    """
    whitening, size = classes.whitening, len(classes.center)
    features = multiply_matrices(classes.means[new_classes], whitening.root) + classes.center

    def search_rivals(points: Array, count: int) -> Array:
        return find_rivals(points, learned_classes, lambda rows: (base[0][rows], base[1][rows]), count)

    rivals = search_rivals(features, parameters.rival_count)
    noise = multiply_matrices(create_synthetic_batch((_SAMPLE_COUNT, size), 0), whitening.root)
    covariance = multiply_by_transpose(whitening.root)
    damping = parameters.origin_damping * dot_all(whitening.root, whitening.root) / size
    damped_root = invert_damped_factor(covariance, damping)
    probes = np.float32(parameters.origin_probe_scale) * features
    winners = search_rivals(probes, 1)[:, 0] if has_free_bias else rivals[:, 0]
    probe_logits = dot_rows(base[0][winners], probes) + base[1][winners]

    def fit_block(block: slice) -> Array:
        means, columns = features[block], rivals[block].T

        def simulate_logits(weight: Array, bias: Array | float = 0.0) -> Array:
            return np.asarray(multiply_matrices(noise, weight.T) + (dot_rows(weight, means) + bias))

        def measure_deviations(weight: Array) -> Array:
            whitened = whitening.whiten_weight(weight)
            return np.sqrt(dot_rows(whitened, whitened))

        logits = np.array([simulate_logits(base[0][rows], base[1][rows]) for rows in columns])
        maxima = logits.max(axis=0)
        probabilities = compute_exp((logits - maxima).astype(np.float32))
        shares = sum_rows((probabilities / sum_rows(probabilities)).swapaxes(0, 1)) / _SAMPLE_COUNT
        weight, rival_means = (_average_rows(matrix, columns, shares) for matrix in (base[0], classes.means))
        differences = [measure_deviations(base[0][rows] - base[0][columns[0]]) for rows in columns[1:4]]
        unit = sum_rows(np.array(differences)) / len(differences) if differences else np.ones(len(means))
        directions = np.zeros_like(weight)
        for factor, direction in (
            (
                parameters.rival_weight,
                whitening.restore_weight(classes.means[new_classes[block]] - rival_means),
            ),
            (
                parameters.origin_weight,
                multiply_matrices(multiply_matrices(means, damped_root.T), damped_root),
            ),
        ):
            scales = factor * unit / np.maximum(measure_deviations(direction), _TINY)
            directions += (scales[:, None] * direction).astype(np.float32)

        low, high = parameters.new_class_recalls
        confidences = sum_rows(1 / sum_rows(probabilities)) / _SAMPLE_COUNT
        max_recalls = np.maximum(
            parameters.max_recall_per_confidence * confidences, has_unit_rows * parameters.min_unit_row_recall
        )
        target_recalls = np.minimum(high - (high - low) * np.square(shares.max(axis=0)), max_recalls)

        def compute_bias(rows: Array, recalls: Array = target_recalls) -> Array:
            deficits = np.sort(maxima - simulate_logits(rows), axis=0)
            return np.asarray(deficits[(recalls * _SAMPLE_COUNT).astype(np.int64), np.arange(len(rows))])

        def absorb_bias(rows: Array) -> Array:
            """A row's component along its class's mean acts as its bias."""
            for _ in range(_BIAS_STEP_COUNT):
                rows = rows + ((compute_bias(rows) / squared_norms)[:, None] * means).astype(np.float32)
            return rows

        if has_free_bias:
            rows = weight + directions
            max_bias = probe_logits[block] - dot_rows(rows, probes[block])
            min_bias = compute_bias(rows, np.array(parameters.min_new_class_recall))
            return np.column_stack([rows, np.maximum(np.minimum(compute_bias(rows), max_bias), min_bias)])
        squared_norms = np.maximum(dot_rows(means, means), dot_all(noise, noise) / _SAMPLE_COUNT)
        rows, factors = absorb_bias(weight + directions), np.ones((len(means), 1), np.float32)
        # Scaling a whole row would also scale the rivals' part, so bisection scales the directions instead.
        for step in _BISECTION_STEPS if has_unit_rows else ():
            factors += np.where(dot_rows(rows, rows) < 1, step, -step).astype(np.float32)[:, None]
            rows = absorb_bias(weight + factors * directions)
        for _ in range(_BIAS_STEP_COUNT if has_unit_rows else 0):
            rows = normalize_rows(absorb_bias(normalize_rows(rows)))
        return np.column_stack([rows, np.zeros(len(rows))])

    shape = (new_classes.size, max(size, _SAMPLE_COUNT * rivals.shape[1]))
    rows = map_class_blocks(fit_block, shape, np.empty((new_classes.size, size + 1)))
    return rows[:, :-1].astype(np.float32), rows[:, -1]


def _average_rows(matrix: Array, columns: Sequence[Array] | Array, shares: Array) -> Array:
    terms = [share[:, None] * matrix[rows] for rows, share in zip(columns, shares, strict=True)]
    return sum_rows(np.array(terms)).astype(np.float32)
