"""Seeded updates of any size, with the statistics of trained networks.

The constants follow members trained by ``benchmarks.quality``: from a shared start, weights differ between
members by 0.06 to 0.42 of their deviation; from independent starts they are uncorrelated apart from a
low-rank part; the logarithm of the Fisher has a deviation of about 1.2 over rows, 0.9 over columns and 0.6
within. No permutation is planted, since that would make the assignment easy.

As after fine-tuning, the members' Kronecker factors overlap, and most of a change lies along the member's
own factors. The solver's offset is then 4 to 12 times its limit, where a fine-tuned ViT has 1 to 10.
"""

import math
import zlib
from typing import Literal

import numpy as np

from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.settings import ImportanceKind
from fedmerge.formats.spec import ModelSpec, TensorSpec, create_mlp_spec
from fedmerge.formats.update import Update
from fedmerge.formats.update_schema import (
    ACCURACY_GAIN_KEY,
    CLASS_MEANS_KEY,
    CLASS_STATISTIC_KEYS,
    DRIFT_CORRECTED_KEY,
    KRONECKER_PREFIX,
    LOGIT_SCALES,
    MAX_RANK,
    OVERCONFIDENCE_KEY,
    STEP_COUNT_KEY,
    get_kronecker_keys,
    list_expected_tensors,
)
from fedmerge.importance.class_statistics import CLASS_SAMPLE_COUNT, MIN_EXACT_SAMPLE_COUNT
from fedmerge.importance.feature_map import FeatureMap

Start = Literal["shared", "independent"]

DRIFT = 0.3
LEARNED_RANK = 24
FACTOR_RANK = 32
DEAD_UNIT_FRACTION = 0.05
STOCKED_CLASS_FRACTIONS = (0.25, 0.75)
SHARED_FACTOR_VARIANCE = 0.5
FACTOR_CHANGE_VARIANCE = 0.7
ACCURACY_GAIN = 0.25
STEP_COUNT = 1000
BASIS_MODEL_FRACTION = 0.01
_BASE_STREAM = 0


def create_benchmark_spec(width: int = 2048, layer_count: int = 24) -> ModelSpec:
    """Return an MLP of square layers. The defaults give 100.7 million parameters."""
    return create_mlp_spec([width] * (layer_count + 1))


def create_base_model(spec: ModelSpec, seed: int = 0) -> dict[str, Array]:
    """Return the model from which the members of a shared start have drifted."""
    return {tensor.name: _create_weights(tensor, seed, _BASE_STREAM) for tensor in spec.tensors}


def create_member_update(
    spec: ModelSpec,
    member_index: int,
    importance: ImportanceKind,
    start: Start,
    seed: int = 0,
    base_version: int | None = None,
    base_model: dict[str, Array] | None = None,
    stocked_rows: Array | None = None,
    catalog_rows: Array | None = None,
) -> Update:
    """Return one member's update. Passing ``create_base_model(spec, seed)`` saves half of the time.

    ``stocked_rows`` are the classifier's rows that have statistics, by default a random subset.
    ``catalog_rows`` has the catalog's index of each row, if that is not the row's own.
    """
    generator = np.random.default_rng([seed, member_index])
    if start == "shared" and base_model is None:
        base_model = create_base_model(spec, seed)
    arrays: dict[str, Array] = {}
    for tensor in spec.tensors:
        weights = _create_weights(tensor, seed, member_index + 1)
        if start == "shared" and base_model is not None and tensor.has_importance:
            weights *= DRIFT
            weights += base_model[tensor.name]
        arrays[f"weight/{tensor.name}"] = weights
    model_bytes = sum(array.nbytes for array in arrays.values())
    for key, expected in list_expected_tensors(spec, importance).items():
        if key == CLASS_MEANS_KEY:
            rank = int(BASIS_MODEL_FRACTION * model_bytes / (2 * expected.shape[1]))
            rank = min(max(rank, MAX_RANK), expected.shape[1])
            arrays |= _create_class_statistics(
                *expected.shape, rank, seed, generator, stocked_rows, catalog_rows
            )
            if start == "shared":
                arrays |= _create_feature_map(*arrays[CLASS_STATISTIC_KEYS.means].shape, rank, generator)
        elif key.startswith("fisher/") and expected.is_required:
            arrays[key] = _create_fisher(expected.shape, generator)
        elif key.startswith(KRONECKER_PREFIX) and key.endswith("_basis"):
            prefix, size = key.removesuffix("_basis"), expected.shape[1]
            basis, diagonal = _create_factor(prefix, size, generator)
            if start == "shared":
                common = _create_factor(prefix, size, np.random.default_rng([seed, zlib.crc32(key.encode())]))
                basis = _mix_arrays(common[0], basis, SHARED_FACTOR_VARIANCE)
            arrays |= {key: basis, f"{prefix}_diagonal": diagonal}
        elif key.endswith("input_mean"):
            arrays[key] = generator.random(expected.shape, np.float32)
    if start == "shared" and base_model is not None:
        _move_changes_along_factors(spec, base_model, arrays, generator)
        arrays[DRIFT_CORRECTED_KEY] = np.array(True)
        arrays[STEP_COUNT_KEY] = np.array(STEP_COUNT, np.float32)
        if importance == "kronecker":
            arrays[ACCURACY_GAIN_KEY] = np.array(ACCURACY_GAIN, np.float32)
            arrays[OVERCONFIDENCE_KEY] = np.linspace(-0.4, 0.3, len(LOGIT_SCALES), dtype=np.float32)
    return Update(arrays, round(2e6 * 10 ** generator.random()), base_version)


def _create_factor(prefix: str, size: int, generator: np.random.Generator) -> tuple[Array, Array]:
    """Return the basis and the diagonal of the Kronecker factor ``prefix``."""
    deviations = np.sqrt(_create_activity(size, 1.2 if prefix.endswith("output") else 0.9, generator))
    return _create_low_rank_factor(FACTOR_RANK, size, generator) * deviations, np.square(deviations) / 4


def _mix_arrays(first: Array, second: Array, first_variance: float) -> Array:
    return math.sqrt(first_variance) * first + math.sqrt(1 - first_variance) * second


def _move_changes_along_factors(
    spec: ModelSpec, base_model: dict[str, Array], arrays: dict[str, Array], generator: np.random.Generator
) -> None:
    """Replace a part of each change by Uᵀ C V, with the bases U and V and a random C, at the same norm."""
    for layer in spec.layers:
        keys, weight_key = get_kronecker_keys(layer.name), f"weight/{layer.weight}"
        if keys.input_basis not in arrays:
            continue
        base = base_model[str(layer.weight)].astype(np.float32, copy=False)
        core = generator.standard_normal((FACTOR_RANK, FACTOR_RANK), np.float32)
        learned = (arrays[keys.output_basis].T @ core @ arrays[keys.input_basis]).reshape(base.shape)
        change = arrays[weight_key] - base
        learned *= np.linalg.norm(change) / (np.linalg.norm(learned) or 1)
        weights = base + _mix_arrays(learned, change, FACTOR_CHANGE_VARIANCE)
        arrays[weight_key] = weights.astype(arrays[weight_key].dtype, copy=False)


def _create_class_statistics(
    class_count: int,
    feature_count: int,
    rank: int,
    seed: int,
    generator: np.random.Generator,
    stocked_rows: Array | None,
    catalog_rows: Array | None,
) -> dict[str, Array]:
    """A member stocks a random subset of the classes, and has few samples of many of them."""
    stocked_count = math.ceil(generator.uniform(*STOCKED_CLASS_FRACTIONS) * class_count)
    stocked_count = stocked_count if stocked_rows is None else len(stocked_rows)
    counts = np.clip(np.round(generator.lognormal(2.5, 1.2, stocked_count)), 1, CLASS_SAMPLE_COUNT)
    if stocked_rows is None:
        stocked_rows = np.sort(generator.choice(class_count, stocked_count, replace=False))
    classes = stocked_rows.astype(np.int32)
    indices = classes if catalog_rows is None else catalog_rows[classes]
    means = np.random.default_rng(seed).random((indices.max() + 1, feature_count), np.float32)[indices]
    means += DRIFT * generator.random(means.shape, np.float32)
    deviations = np.sqrt(_create_activity(feature_count, 0.9, generator))
    basis, keys = _create_low_rank_factor(rank, feature_count, generator) * deviations, CLASS_STATISTIC_KEYS
    return {
        keys.classes: classes,
        keys.counts: np.minimum(counts, counts**2 / MIN_EXACT_SAMPLE_COUNT).astype(np.float32),
        keys.means: means.astype(NUMPY_DTYPES["BF16"]),
        keys.feature_mean: means.mean(axis=0),
        keys.covariance_basis: basis.astype(NUMPY_DTYPES["BF16"]),
        keys.covariance_diagonal: np.square(deviations) / 4,
    }


def _create_feature_map(
    stocked_count: int, feature_count: int, rank: int, generator: np.random.Generator
) -> dict[str, Array]:
    feature_map = FeatureMap(
        base_units=np.arange(feature_count, dtype=np.int32),
        slopes=1 - DRIFT * generator.random(feature_count, np.float32),
        input_basis=_create_low_rank_factor(rank, feature_count, generator) / feature_count,
        output_basis=DRIFT * _create_low_rank_factor(rank, feature_count, generator),
        offset=DRIFT * (generator.random(feature_count, np.float32) - 0.5),
        residual_diagonal=DRIFT**2 * _create_activity(feature_count, 0.9, generator),
    )
    residuals = DRIFT * (generator.random((stocked_count, feature_count), np.float32) - 0.5)
    return feature_map.compute_arrays(residuals)


def _create_weights(tensor: TensorSpec, seed: int, stream: int) -> Array:
    """Return a uniform initialisation plus a learned low-rank part, with about a quarter of the variance."""
    generator = np.random.default_rng([seed, stream, zlib.crc32((tensor.tied_to or tensor.name).encode())])
    weights = generator.random(tensor.shape, np.float32)
    if tensor.role == "running_var" or (tensor.role == "weight" and len(tensor.shape) == 1):
        weights += 0.5
    elif len(tensor.shape) < 2:
        weights = (weights - 0.5) / 10
    else:
        matrix = weights.reshape(tensor.shape[0], -1)
        row_count, column_count = matrix.shape
        rows = generator.standard_normal((row_count, LEARNED_RANK), np.float32)
        rows *= generator.lognormal(-2, 0.5, (row_count, 1)).astype(np.float32)
        matrix += rows @ _create_low_rank_factor(LEARNED_RANK, column_count, generator)
        matrix -= 0.5
        matrix *= 2 / math.sqrt(column_count)
    return np.asarray(weights, NUMPY_DTYPES[tensor.dtype])


def _create_low_rank_factor(rank: int, size: int, generator: np.random.Generator) -> Array:
    """Return (rank, size) with a power-law spectrum and columns of unit expected norm."""
    spectrum = 1 / np.arange(1, rank + 1, dtype=np.float32)[:, None]
    return generator.standard_normal((rank, size), np.float32) * np.sqrt(spectrum / spectrum.sum())


def _create_activity(size: int, log_deviation: float, generator: np.random.Generator) -> Array:
    is_alive = generator.random(size) >= DEAD_UNIT_FRACTION
    return (generator.lognormal(0, log_deviation, size) * is_alive).astype(np.float32)


def _create_fisher(shape: tuple[int, ...], generator: np.random.Generator) -> Array:
    row_count, column_count = math.prod(shape[:1]), math.prod(shape[1:])
    fisher = generator.random((row_count, column_count), np.float32)
    fisher += 0.1
    fisher *= _create_activity(row_count, 1.2, generator)[:, None]
    fisher *= _create_activity(column_count, 0.9, generator)
    return fisher.reshape(shape).astype(NUMPY_DTYPES["BF16"])
