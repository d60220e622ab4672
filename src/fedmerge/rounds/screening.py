"""Outlier screening before the seal, on statistics that no permutation of hidden units changes.

Screening catches accidents: diverged training, or a model that was never loaded or trained. It is no defence
against a member that crafts its update.
"""

import math
import sys
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import Protocol

import numpy as np

from fedmerge.formats.digest import UpdateDescriptor
from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.spec import ModelSpec, TensorSpec
from fedmerge.formats.update_schema import CLASS_MEANS_KEY, WEIGHT_PREFIX
from fedmerge.protocol.messages import ErrorDetail
from fedmerge.rounds.records import UpdateStatistics, Upload

MAX_PARAMETER_NORM_RATIO = 10
# Running statistics and class means follow each member's data, so they differ far more than weights do.
MAX_BUFFER_NORM_RATIO = 1000

# journal/screening.md has the measurements behind these values.
_SIGNATURE_COLUMN_COUNT = 24
_MIN_SIGNATURE_LENGTH = 8  # Of both axes of the tensor.
_MAX_SIGNATURE_TENSOR_BYTES = 64 * 2**20
_MIN_GROUP_SIZE = 5
_MIN_GROUP_SIMILARITY = 0.7
_MAX_RANDOM_SIMILARITY = 0.25
_MAX_RANDOM_DEVIATION = 1.25


class ScreenedUpload(Protocol):
    """The part of an ``Upload`` that screening reads."""

    @property
    def upload_id(self) -> str: ...
    @property
    def base_version(self) -> int: ...
    @property
    def statistics(self) -> UpdateStatistics | None: ...


def find_signature_tensor(spec: ModelSpec) -> TensorSpec | None:
    """Return the first weight that no permutation changes except by reordering its rows."""
    for layer in spec.layers:
        if layer.supports_kronecker and layer.weight is not None:
            tensor = spec.tensors_by_name[layer.weight]
            if (
                not any(tensor.axes[1:])
                and min(tensor.shape[0], math.prod(tensor.shape[1:])) >= _MIN_SIGNATURE_LENGTH
                and tensor.element_count * NUMPY_DTYPES[tensor.dtype].itemsize <= _MAX_SIGNATURE_TENSOR_BYTES
            ):
                return tensor
    return None


def compute_signature(weight: Array) -> tuple[float, ...]:
    """Return z[i, j] = √rows · corr(W[:, i], W[:, j]) for i < j < 24, of a finite weight (rows, *inputs).

    For independent random entries each z is about standard normal. A constant column has z = 0.
    """
    columns = weight.reshape(len(weight), -1)[:, :_SIGNATURE_COLUMN_COUNT].astype(np.float64)
    columns /= np.abs(columns).max() or 1.0
    unit_columns = _normalize_rows((columns - columns.mean(axis=0)).T)
    correlations = (unit_columns @ unit_columns.T)[np.triu_indices(len(unit_columns), 1)]
    return tuple(np.round(math.sqrt(len(weight)) * correlations, 2).tolist())


def scale_to_catalog(
    spec: ModelSpec, descriptor: UpdateDescriptor, sums_of_squares: Mapping[str, float]
) -> dict[str, float]:
    """Return the sums of a classifier with all classes, so that updates with few keep the median."""
    keys = [WEIGHT_PREFIX + name for name in spec.class_tensor_names]
    scales = {key: spec.class_count / max(descriptor.tensors_by_key[key].shape[0], 1) for key in keys}
    return {key: total * scales.get(key, 1) for key, total in sums_of_squares.items()}


def compute_statistics(
    spec: ModelSpec, sums_of_squares: Mapping[str, float], signature: tuple[float, ...]
) -> UpdateStatistics:
    def compute_norm(*roles: str) -> float:
        total = sum(sums_of_squares.get(WEIGHT_PREFIX + t.name, 0.0) for t in spec.tensors if t.role in roles)
        return math.sqrt(min(total, sys.float_info.max))

    return UpdateStatistics(
        parameter_norm=compute_norm("weight", "bias"),
        buffer_norm=compute_norm("running_mean", "running_var"),
        class_mean_norm=math.sqrt(sums_of_squares.get(CLASS_MEANS_KEY, 0.0)) or None,
        signature=signature,
    )


def find_outliers(uploads: Sequence[ScreenedUpload]) -> dict[str, ErrorDetail]:
    """Return the reason for each upload to reject, by upload id. No message reveals others' values."""
    statistics = {upload.upload_id: upload.statistics for upload in uploads if upload.statistics}
    signatures_by_base: defaultdict[int, dict[str, tuple[float, ...]]] = defaultdict(dict)
    for upload in uploads:
        if upload.statistics and upload.statistics.signature:
            signatures_by_base[upload.base_version][upload.upload_id] = upload.statistics.signature
    outliers: dict[str, ErrorDetail] = {}
    message = (
        "The update's first layer looks random, and is unrelated to those of the members with the same "
        "base_version. Load the base model before training, and upload the trained model."
    )
    for signatures in signatures_by_base.values():
        outliers |= dict.fromkeys(
            _find_random_weights(signatures), ErrorDetail(code="outlier_random", message=message)
        )
    class_mean_norms = {key: s.class_mean_norm for key, s in statistics.items() if s.class_mean_norm}
    for subject, limit, norms in (
        ("class means", MAX_BUFFER_NORM_RATIO, class_mean_norms),
        ("running statistics", MAX_BUFFER_NORM_RATIO, {key: s.buffer_norm for key, s in statistics.items()}),
        ("parameters", MAX_PARAMETER_NORM_RATIO, {key: s.parameter_norm for key, s in statistics.items()}),
    ):
        median = float(np.median(list(norms.values()) or 0))
        message = f"The norm of the update's {subject} is more than {limit} times the median of the round."
        for upload_id, norm in norms.items():
            if median > 0 and norm > limit * median:
                outliers[upload_id] = ErrorDetail(code="outlier_norm", message=message)
    return outliers


def find_overflow_cause(uploads: Sequence[Upload]) -> str | None:
    """Return the id of the upload with the largest norm of any kind, if it is far above another upload's.

    This needs no majority, so it applies where the median does not: to two inputs, or to many exploded ones.
    """
    norms = {
        upload.upload_id: max(s.parameter_norm, s.buffer_norm, s.class_mean_norm or 0.0)
        for upload in uploads
        if (s := upload.statistics)
    }
    upload_id = max(norms, key=norms.__getitem__)
    return upload_id if norms[upload_id] > MAX_PARAMETER_NORM_RATIO * min(norms.values()) else None


def _find_random_weights(signatures: Mapping[str, tuple[float, ...]]) -> Iterator[str]:
    """Yield the uploads that are both unrelated to a clear consensus and without structure of their own.

    An honest member that stays near the base is related. One that moves far from it does so by learning,
    which correlates its columns. From independent starts there is no consensus, and nothing is yielded.
    """
    if len(signatures) < _MIN_GROUP_SIZE:
        return
    scores = np.array(list(signatures.values()))
    directions = _normalize_rows(scores)
    consensus_without_own = _normalize_rows(directions.sum(axis=0) - directions)
    similarities = (directions * consensus_without_own).sum(axis=1)
    deviations = np.sqrt(np.square(scores).mean(axis=1))
    if np.median(similarities) >= _MIN_GROUP_SIMILARITY:
        for upload_id, similarity, deviation in zip(signatures, similarities, deviations, strict=True):
            if similarity < _MAX_RANDOM_SIMILARITY and deviation < _MAX_RANDOM_DEVIATION:
                yield upload_id


def _normalize_rows(matrix: Array) -> Array:
    norms = np.linalg.norm(matrix, axis=1, keepdims=True)
    normalized: Array = matrix / np.where(norms > 1e-12, norms, np.inf)
    return normalized
