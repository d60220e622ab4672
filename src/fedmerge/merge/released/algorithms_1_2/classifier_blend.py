"""Chooses how far the classifier moves from the plain solution toward the discriminant."""

import hashlib

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.kernels.float_gemm import multiply_matrices
from fedmerge.merge.released.algorithms_1_2.parameters import get_parameters
from fedmerge.merge.released.algorithms_1_2.stale_classes import MIN_STALE_ERROR
from fedmerge.merge.released.averaging.inputs import AlignedInputs
from fedmerge.merge.released.shares import get_size_class

CANDIDATE_WEIGHTS = (0.125, 0.25, 0.5, 1.0, 2.0, 4.0, 8.0, 16.0, 64.0)
# The statistics come from training images, which a model separates far better than new ones.
_NOISE_DEVIATION = np.float32(2)
_MIN_TOLERANCE = 0.005
_MAX_LOGIT_COUNT = 2**24
_MIN_SAMPLE_COUNT = 512
_MAX_SAMPLE_COUNT = 4096


def draw_whitened_samples(means: Array, errors: Array) -> tuple[Array, Array]:
    """Return balanced labels (N,) and float32 samples (N, M) around ``means`` (C, M) without ``errors``.

    The noise is ±1 from a hash, whose bits no release of NumPy can change.
    """
    sample_count = min(max(_MAX_LOGIT_COUNT // len(means), _MIN_SAMPLE_COUNT), _MAX_SAMPLE_COUNT)
    classes = np.flatnonzero(errors <= max(np.median(errors), MIN_STALE_ERROR))
    labels = classes[np.arange(sample_count) * len(classes) // sample_count]
    bit_count = sample_count * means.shape[1]
    random_bytes = np.frombuffer(hashlib.shake_128().digest(-(-bit_count // 8)), np.uint8)
    bits = np.unpackbits(random_bytes, count=bit_count).reshape(sample_count, -1)
    return labels, means[labels] + np.where(bits, _NOISE_DEVIATION, -_NOISE_DEVIATION)


def compute_tolerance(inputs: AlignedInputs, weight_count: int) -> float:
    """Return the accuracy under the Gaussian model that may be given up for the trained classifier.

    Training can beat the discriminant only with several samples for each of its ``weight_count`` weights.
    """
    sample_count = sum(4 ** get_size_class(summary.sample_count) for summary in inputs.plan.inputs)
    return max(
        get_parameters(inputs).classifier_tolerance * min(sample_count / weight_count, 1), _MIN_TOLERANCE
    )


def choose_weight(plain: Array, target: Array, features: Array, labels: Array, tolerance: float) -> float:
    """Return the least c whose classifier ``plain`` + c ``target`` is within ``tolerance`` of the best one.

    The accuracy is that on ``features`` (N, D), which follow the Gaussian model. The discriminant is optimal
    under that model, but real features are not Gaussian, so the trained classifier keeps all the weight that
    costs little here. Both classifiers are (C, D), or (C, D + 1) with biases.
    """
    if plain.shape[1] > features.shape[1]:
        features = np.column_stack([features, np.ones(len(features), np.float32)])
    plain_logits, target_logits = (multiply_matrices(features, matrix.T) for matrix in (plain, target))
    hit_counts = [
        np.count_nonzero((plain_logits + np.float32(weight) * target_logits).argmax(axis=1) == labels)
        for weight in CANDIDATE_WEIGHTS
    ]
    min_hit_count = max(hit_counts) - tolerance * len(labels)
    return next(
        weight for weight, hits in zip(CANDIDATE_WEIGHTS, hit_counts, strict=True) if hits >= min_hit_count
    )
