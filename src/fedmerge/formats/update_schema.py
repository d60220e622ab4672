"""The keys of an update's tensors, and which of them a spec and an importance kind require."""

import math
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

from fedmerge.errors import InvalidInputError
from fedmerge.formats.catalog import MAX_CATALOG_BYTES
from fedmerge.formats.digest import UpdateDescriptor
from fedmerge.formats.entries import CODES_PREFIX as CODES_PREFIX
from fedmerge.formats.entries import FLOAT_DTYPES, DtypeName, TensorEntry
from fedmerge.formats.entries import WEIGHT_PREFIX as WEIGHT_PREFIX
from fedmerge.formats.reference import FEATURES_KEY_PATTERN, count_batches
from fedmerge.formats.settings import ImportanceKind
from fedmerge.formats.spec import LayerSpec, ModelSpec

OMITTED_PREFIX = "omitted/"
SCALES_PREFIX = "change_scales/"
"""With the tensor of ``CODES_PREFIX``, it replaces a weight by its quantised change from the base."""
MODEL_PREFIXES = (WEIGHT_PREFIX, CODES_PREFIX)
SCALE_BLOCK_LENGTH = 64
MAX_SCALE = 2.0**64
"""It keeps every decoded value finite."""
MIN_QUANTIZED_ELEMENT_COUNT = 2**14
UNBLINDED_PREFIX = "unblinded/"
"""A backbone tensor before its blinding noise. It only serves to measure the member's features."""
FISHER_PREFIX = "fisher/"
KRONECKER_PREFIX = "kronecker/"
CLASSIFIER_PREFIX = "classifier/"
CLASS_COUNTS_KEY = CLASSIFIER_PREFIX + "class_counts"
CLASS_MEANS_KEY = CLASSIFIER_PREFIX + "class_means"
COVARIANCE_BASIS_KEY = CLASSIFIER_PREFIX + "covariance_basis"
COVARIANCE_DIAGONAL_KEY = CLASSIFIER_PREFIX + "covariance_diagonal"
_DENSE_KEYS = (CLASS_MEANS_KEY, COVARIANCE_BASIS_KEY, COVARIANCE_DIAGONAL_KEY)
CLASSIFIER_KEYS = (CLASS_COUNTS_KEY, *_DENSE_KEYS)
CLASS_NAMES_KEY = "catalog/class_names"
CLASS_STATISTICS_PREFIX = "class_statistics/"
ACCURACY_GAIN_KEY = "training/accuracy_gain"
STEP_COUNT_KEY = "training/step_count"
LEARNING_RATE_KEY = "training/mean_learning_rate"
INPUT_SCALE_KEY = "training/input_scale"
INPUT_MEAN_KEY = "training/input_mean"
NOISE_VARIANCE_KEY = "training/noise_variance"
"""The squared norm of the noise that blinds a repeated change, over that of the change."""
DRIFT_CORRECTED_KEY = "training/drift_corrected"
SCALES_LOGITS_KEY = "training/scales_logits"
OVERCONFIDENCE_KEY = "training/base_overconfidence"
BIAS_SCALES_KEY = "training/bias_scales"
"""The factors of the classifier's bias in the logits of the base and of the member's model; by default 1."""
LOGIT_SCALES = tuple(2.0 ** (step // 2) * (math.sqrt(2) if step % 2 else 1) for step in range(-8, 7))
"""The multiples of the base's logits, from 1/16 to 8, at which a member measures the overconfidence."""
MAX_FEATURE_COUNT = 4096
"""A classifier with more inputs is merged without class statistics, which need (D, D) matrices."""
MAX_RANK = 128
_RANK = -1


class ExpectedTensor(NamedTuple):
    """``_RANK`` in ``shape`` stands for any length from 1 to ``MAX_RANK``."""

    shape: tuple[int, ...]
    dtypes: tuple[DtypeName, ...] = ("F32",)
    is_required: bool = True

    def resolve_shape(self, rank: int) -> tuple[int, ...]:
        return tuple(rank if length == _RANK else length for length in self.shape)


class KroneckerKeys(NamedTuple):
    input_mean: str
    input_basis: str
    input_diagonal: str
    output_basis: str
    output_diagonal: str


class ClassStatisticKeys(NamedTuple):
    """The statistics of only the stocked classes. They replace the means and covariance of format 1."""

    classes: str
    counts: str
    means: str
    feature_mean: str
    covariance_basis: str
    covariance_diagonal: str


CLASS_STATISTIC_KEYS = ClassStatisticKeys(
    *(CLASS_STATISTICS_PREFIX + field for field in ClassStatisticKeys._fields)
)


class FeatureMapKeys(NamedTuple):
    """How the member's features follow from the base's. With it, the class statistics are the base's."""

    base_units: str
    slopes: str
    input_basis: str
    output_basis: str
    offset: str
    residual_diagonal: str
    residual_codes: str
    residual_scales: str


FEATURE_MAP_KEYS = FeatureMapKeys(*(f"feature_map/{field}" for field in FeatureMapKeys._fields))


def get_kronecker_keys(layer_name: str) -> KroneckerKeys:
    return KroneckerKeys(*(f"{KRONECKER_PREFIX}{layer_name}/{field}" for field in KroneckerKeys._fields))


def is_nonnegative_statistic(key: str) -> bool:
    """Whether ``key``, which is not that of a weight, holds a Fisher, variances or counts."""
    return key.startswith(FISHER_PREFIX) or key.endswith(
        (
            "_diagonal",
            "counts",
            STEP_COUNT_KEY,
            LEARNING_RATE_KEY,
            NOISE_VARIANCE_KEY,
            INPUT_SCALE_KEY,
            BIAS_SCALES_KEY,
        )
    )


def detect_importance(keys: Iterable[str]) -> ImportanceKind:
    return "kronecker" if any(key.startswith(KRONECKER_PREFIX) for key in keys) else "diagonal"


def get_base_gradient_key(layer_name: str) -> str:
    return f"{KRONECKER_PREFIX}{layer_name}/base_gradient"


def find_omitted_names(keys: Iterable[str]) -> frozenset[str]:
    """Return the names of the tensors that an update with ``keys`` takes from its base."""
    return frozenset(key.removeprefix(OMITTED_PREFIX) for key in keys if key.startswith(OMITTED_PREFIX))


def find_quantized_names(keys: Iterable[str]) -> frozenset[str]:
    """Return the names of the tensors that an update with ``keys`` holds as changes from its base."""
    return frozenset(key.removeprefix(CODES_PREFIX) for key in keys if key.startswith(CODES_PREFIX))


def depends_on_base(keys: Iterable[str]) -> bool:
    """Return whether an update with ``keys`` is a model only together with its base."""
    return any(key.startswith((OMITTED_PREFIX, CODES_PREFIX)) for key in keys)


def list_quantizable_names(spec: ModelSpec) -> frozenset[str]:
    """Return the large float32 matrices, except tied ones and those with the classes on a later axis."""
    tied_names, class_names = {tensor.tied_to for tensor in spec.tensors}, spec.class_tensor_names
    return frozenset(
        tensor.name
        for tensor in spec.tensors
        if tensor.has_importance
        and tensor.dtype == "F32"
        and len(tensor.shape) > 1
        and tensor.element_count >= MIN_QUANTIZED_ELEMENT_COUNT
        and not (tensor.tied_to or tensor.name in tied_names)
        and not (tensor.name in class_names and class_names.get_axis(tensor.name))
    )


def _replace_changes(spec: ModelSpec, entries: Sequence[TensorEntry]) -> Sequence[TensorEntry]:
    """Return ``entries`` with that of a weight for each pair of codes and scales, which must be valid."""
    by_key = {entry.key: entry for entry in entries}
    if not (names := find_quantized_names(by_key) & list_quantizable_names(spec)):
        return entries
    expected, weights = {}, []
    for name in sorted(names):
        shape = by_key[CODES_PREFIX + name].shape
        scale_shape = (*shape[:1], -(-math.prod(shape[1:]) // SCALE_BLOCK_LENGTH))
        expected[CODES_PREFIX + name] = ExpectedTensor(shape, ("I8",))
        expected[SCALES_PREFIX + name] = ExpectedTensor(scale_shape, ("BF16",))
        weights.append(TensorEntry(key=WEIGHT_PREFIX + name, dtype="F32", shape=shape))
    _compare_entries("update", expected, [entry for entry in entries if entry.key in expected])
    return [*(entry for entry in entries if entry.key not in expected), *weights]


def list_weighted_names(spec: ModelSpec, layer: LayerSpec) -> list[str]:
    """Return the parameters of which one must change for the merge to need the importance of ``layer``."""
    return [name for name in layer.tensor_names if spec.tensors_by_name[name].has_importance]


def list_omitted_keys(spec: ModelSpec, omitted_names: Collection[str]) -> frozenset[str]:
    """Return the keys of the weights ``omitted_names``, and of both kinds of their layers' importance."""
    keys = {WEIGHT_PREFIX + name for name in omitted_names}
    for layer in spec.layers if omitted_names else ():
        names = list_weighted_names(spec, layer)
        if all(name in omitted_names for name in names):
            keys.update(FISHER_PREFIX + name for name in names)
            if layer.supports_kronecker:
                keys.update([*get_kronecker_keys(layer.name), get_base_gradient_key(layer.name)])
    return frozenset(keys)


def list_expected_tensors(spec: ModelSpec, importance: ImportanceKind) -> dict[str, ExpectedTensor]:
    expected = {
        WEIGHT_PREFIX + tensor.name: ExpectedTensor(tensor.shape, (tensor.dtype,)) for tensor in spec.tensors
    }
    factored_names: set[str] = set()
    if importance == "kronecker":
        expected.update(_list_kronecker_tensors(spec))
        factored_names = {
            name for layer in spec.layers if layer.supports_kronecker for name in layer.tensor_names
        }
    for tensor in spec.tensors:
        if tensor.dtype in FLOAT_DTYPES and tensor.name not in factored_names:
            # The Fisher of an alias or a buffer is accepted and ignored: other frameworks list them too.
            expected[FISHER_PREFIX + tensor.name] = ExpectedTensor(
                tensor.shape, ("BF16", "F32"), tensor.has_importance
            )
    return expected


def _list_kronecker_tensors(spec: ModelSpec) -> Iterator[tuple[str, ExpectedTensor]]:
    for layer in spec.layers:
        if not layer.supports_kronecker or layer.weight is None:
            continue
        shape = spec.tensors_by_name[layer.weight].shape
        output_count, input_count = shape[0], math.prod(shape[1:])
        keys = get_kronecker_keys(layer.name)
        yield keys.input_mean, ExpectedTensor((input_count,))
        yield keys.input_basis, ExpectedTensor((_RANK, input_count))
        yield keys.input_diagonal, ExpectedTensor((input_count,))
        output_dtypes: tuple[DtypeName, ...] = ("F32", "BF16") if layer.name == spec.classifier else ("F32",)
        yield keys.output_basis, ExpectedTensor((_RANK, output_count), output_dtypes)
        yield keys.output_diagonal, ExpectedTensor((output_count,), output_dtypes)
        gradient = ExpectedTensor((_RANK, output_count + input_count + 1), ("BF16", "F32"), is_required=False)
        yield get_base_gradient_key(layer.name), gradient
        if layer.name == spec.classifier:
            yield from _list_dense_statistics(output_count, input_count)


def _list_dense_statistics(class_count: int, feature_count: int) -> Iterator[tuple[str, ExpectedTensor]]:
    shapes = ((class_count,), (class_count, feature_count), (_RANK, feature_count), (feature_count,))
    return zip(CLASSIFIER_KEYS, (ExpectedTensor(shape, is_required=False) for shape in shapes), strict=True)


def can_fit_classifier(spec: ModelSpec) -> bool:
    """Return whether ``spec`` has a classifier whose rows a merge can fit to class statistics."""
    if spec.classifier is None:
        return False
    weight = spec.tensors_by_name[spec.class_tensor_names[0]]
    has_spectral_norm = any(norm.weight == weight.name for norm in spec.spectral_norms)
    return spec.feature_count <= MAX_FEATURE_COUNT and not has_spectral_norm


def list_class_statistics(
    spec: ModelSpec, row_count: int, rank: int, has_feature_map: bool = True
) -> dict[str, ExpectedTensor]:
    """Return the statistics of ``row_count`` stocked classes. Both lengths are clamped to their limits."""
    return _list_sparse_statistics((spec.class_count, spec.feature_count), row_count, rank, has_feature_map)


def _find_classifier_shape(spec: ModelSpec, lengths: Mapping[str, int]) -> tuple[int, int] | None:
    """Return the class count and the feature count of the statistics in an update with ``lengths`` by key.

    A stored spec may lack the head that a member's SDK finds. The merge ignores such statistics.
    """
    if spec.classifier is not None:
        return spec.class_count, spec.feature_count
    shape = lengths.get(CLASS_COUNTS_KEY, 0), lengths.get(CLASS_STATISTIC_KEYS.feature_mean, 0)
    return shape if any(sorted(tensor.shape[:2]) == sorted(shape) for tensor in spec.tensors) else None


def _list_sparse_statistics(
    shape: tuple[int, int], row_count: int, rank: int, has_feature_map: bool
) -> dict[str, ExpectedTensor]:
    keys, map_keys, (class_count, input_count) = CLASS_STATISTIC_KEYS, FEATURE_MAP_KEYS, shape
    row_count = max(1, min(row_count, class_count))
    rank = max(1, min(rank, max(input_count, MAX_RANK), MAX_FEATURE_COUNT))
    statistics = {
        keys.classes: ExpectedTensor((row_count,), ("I32",)),
        keys.counts: ExpectedTensor((row_count,)),
        keys.means: ExpectedTensor((row_count, input_count), ("BF16", "F32")),
        keys.feature_mean: ExpectedTensor((input_count,)),
        keys.covariance_basis: ExpectedTensor((rank, input_count), ("BF16", "F32")),
        keys.covariance_diagonal: ExpectedTensor((input_count,)),
    }
    feature_map = {
        map_keys.base_units: ExpectedTensor((input_count,), ("I32",)),
        map_keys.slopes: ExpectedTensor((input_count,)),
        map_keys.input_basis: ExpectedTensor((rank, input_count), ("BF16",)),
        map_keys.output_basis: ExpectedTensor((rank, input_count), ("BF16",)),
        map_keys.offset: ExpectedTensor((input_count,)),
        map_keys.residual_diagonal: ExpectedTensor((input_count,)),
        map_keys.residual_codes: ExpectedTensor((row_count, (input_count + 1) // 2), ("U8",)),
        map_keys.residual_scales: ExpectedTensor((row_count,), ("BF16",)),
    }
    return statistics | feature_map if has_feature_map else statistics


def validate_entries(spec: ModelSpec, importance: ImportanceKind, entries: Sequence[TensorEntry]) -> None:
    """Raise ``InvalidInputError`` unless the keys, dtypes and shapes are those of a valid update."""
    if names_entry := next((entry for entry in entries if entry.key == CLASS_NAMES_KEY), None):
        _validate_class_names_entry(spec, names_entry)
        entries = [entry for entry in entries if entry is not names_entry]
    entries = _replace_changes(spec, entries)
    spec = fit_classifier(spec, entries, WEIGHT_PREFIX)
    keys = {entry.key for entry in entries}
    expected = _apply_omissions(spec, list_expected_tensors(spec, importance), find_omitted_names(keys))
    actual_importance = detect_importance(keys)
    if actual_importance != detect_importance(expected) and any(
        not key.startswith((WEIGHT_PREFIX, OMITTED_PREFIX)) for key in keys
    ):
        raise InvalidInputError(
            "wrong_importance",
            f"The update holds {actual_importance} importance; expected importance={importance!r}.",
        )
    expected[INPUT_SCALE_KEY] = expected[INPUT_MEAN_KEY] = ExpectedTensor((), is_required=False)
    expected[STEP_COUNT_KEY] = expected[LEARNING_RATE_KEY] = ExpectedTensor((), is_required=False)
    expected[NOISE_VARIANCE_KEY] = ExpectedTensor((), is_required=False)
    expected[SCALES_LOGITS_KEY] = ExpectedTensor((), ("BOOL",), is_required=False)
    expected[DRIFT_CORRECTED_KEY] = ExpectedTensor((), ("BOOL",), is_required=False)
    expected[ACCURACY_GAIN_KEY] = ExpectedTensor((), is_required=False)
    expected[OVERCONFIDENCE_KEY] = ExpectedTensor((len(LOGIT_SCALES),), is_required=False)
    expected[BIAS_SCALES_KEY] = ExpectedTensor((2,), is_required=False)
    lengths = {entry.key: entry.shape[0] for entry in entries if entry.shape}
    if not keys.isdisjoint(CLASS_STATISTIC_KEYS) and (shape := _find_classifier_shape(spec, lengths)):
        expected.update(_list_dense_statistics(*shape))
        expected = {key: tensor for key, tensor in expected.items() if key not in _DENSE_KEYS}
        expected |= _list_sparse_statistics(
            shape,
            lengths.get(CLASS_STATISTIC_KEYS.classes, 1),
            lengths.get(CLASS_STATISTIC_KEYS.covariance_basis, 1),
            has_feature_map=not keys.isdisjoint(FEATURE_MAP_KEYS),
        )
    elif any(key.startswith(CLASSIFIER_PREFIX) for key in keys):
        for key in expected:
            if key.startswith(CLASSIFIER_PREFIX):
                expected[key] = expected[key]._replace(is_required=True)
    if spec.backbone and (features_key := min(filter(FEATURES_KEY_PATTERN.fullmatch, keys), default=None)):
        expected[features_key] = describe_reference_features(spec)
    for name in spec.backbone.tensor_names if spec.backbone and NOISE_VARIANCE_KEY in keys else ():
        if weight := expected.get(WEIGHT_PREFIX + name):
            expected[UNBLINDED_PREFIX + name] = weight._replace(is_required=False)
    _compare_entries("update", expected, entries)


def describe_reference_features(spec: ModelSpec) -> ExpectedTensor:
    """Describe the base's and the member's features on the reference inputs. ``spec`` needs a backbone."""
    assert spec.backbone is not None
    return ExpectedTensor((count_batches(spec) * spec.backbone.batch_size, 2 * spec.feature_count), ("BF16",))


def _apply_omissions(
    spec: ModelSpec, expected: dict[str, ExpectedTensor], declared_names: frozenset[str]
) -> dict[str, ExpectedTensor]:
    """An update cannot omit a class tensor, so that stays required."""
    names = declared_names.intersection(spec.tensors_by_name).difference(spec.class_tensor_names)
    omitted_keys = list_omitted_keys(spec, names)
    return {key: tensor for key, tensor in expected.items() if key not in omitted_keys} | {
        OMITTED_PREFIX + tensor.name: ExpectedTensor((0, *tensor.shape), (tensor.dtype,))
        for tensor in spec.tensors
        if tensor.name in names
    }


def _validate_class_names_entry(spec: ModelSpec, entry: TensorEntry) -> None:
    if spec.class_names is None:
        raise InvalidInputError(
            "no_catalog",
            "The update has class names, but the spec has none. Omit class_names, or ask the operator to "
            "run `fedmerge catalog name`.",
        )
    if entry.dtype != "U8" or len(entry.shape) != 1 or entry.byte_count > MAX_CATALOG_BYTES:
        raise InvalidInputError(
            "invalid_class_names",
            f"Tensor {entry.key!r} is {entry.dtype} {list(entry.shape)}; expected a U8 vector with at most "
            f"{MAX_CATALOG_BYTES} bytes of JSON.",
        )


def require_class_names(spec: ModelSpec, keys: Collection[str]) -> None:
    """Refuse an update whose class order is unknown. Only one from before the catalog may lack the names."""
    if spec.class_names is not None and CLASS_NAMES_KEY not in keys:
        raise InvalidInputError(
            "missing_class_names",
            "The spec names its classes, but the update does not. Pass class_names, the name of each of the "
            "member's labels, to create_update or Update.from_arrays.",
        )


def fit_classifier(spec: ModelSpec, entries: Sequence[TensorEntry], prefix: str = "") -> ModelSpec:
    """Return the spec that ``entries`` must match: with a catalog, they may hold fewer classes than it."""
    if spec.class_names is not None:
        names = spec.class_tensor_names
        for entry in entries:
            class_count = names.count_classes(names[0], entry.shape)
            if entry.key == prefix + names[0] and 0 < class_count < spec.class_count:
                return spec.resize_classifier(class_count)
    return spec


def validate_model_entries(spec: ModelSpec, entries: Sequence[TensorEntry]) -> None:
    """Raise ``InvalidInputError`` unless the entries are those of a plain model file of ``spec``."""
    expected = {tensor.name: ExpectedTensor(tensor.shape, (tensor.dtype,)) for tensor in spec.tensors}
    _compare_entries("model", expected, entries)


def validate_descriptor(spec: ModelSpec, importance: ImportanceKind, descriptor: UpdateDescriptor) -> None:
    """Apply every check that needs no tensor values."""
    validate_entries(spec, importance, descriptor.tensors)
    tensors = descriptor.tensors_by_key
    if depends_on_base(tensors):
        if descriptor.base_digest is None:
            raise InvalidInputError(
                "missing_base_model",
                "The update omits tensors or holds changes, but has no base_digest to name its base.",
            )
        if not any(key.startswith(MODEL_PREFIXES) and tensor.byte_count for key, tensor in tensors.items()):
            raise InvalidInputError("missing_tensor", "The update omits every tensor; expected at least one.")
    for tensor in spec.tensors:
        if tensor.tied_to is not None:
            alias, target = (
                tensors.get(WEIGHT_PREFIX + name) or tensors[OMITTED_PREFIX + name]
                for name in (tensor.name, tensor.tied_to)
            )
            if alias.block_digests != target.block_digests:
                raise InvalidInputError(
                    "untied_tensor",
                    f"Tensor {alias.key!r} differs from {target.key!r}, to which the spec ties it.",
                )


def _compare_entries(
    subject: str, expected: dict[str, ExpectedTensor], entries: Sequence[TensorEntry]
) -> None:
    keys: set[str] = set()
    for entry in entries:
        if entry.key in keys:
            raise InvalidInputError("duplicate_tensor", f"The {subject} lists tensor {entry.key!r} twice.")
        keys.add(entry.key)
    missing = [key for key, tensor in expected.items() if tensor.is_required and key not in keys]
    extra = sorted(keys - expected.keys())
    if missing:
        message = f"The {subject} lacks {_format_keys(missing)}."
        if extra:
            message += f" It holds {_format_keys(extra)} instead; is it of another architecture?"
        raise InvalidInputError("missing_tensor", message)
    if extra:
        raise InvalidInputError(
            "unexpected_tensor", f"The {subject} holds {_format_keys(extra)}, unknown to the spec."
        )
    # Weights come first, because a member knows their names, unlike those of the derived statistics.
    for entry in sorted(entries, key=lambda entry: not entry.key.startswith(WEIGHT_PREFIX)):
        shape, dtypes, _ = expected[entry.key]
        if len(entry.shape) != len(shape) or not all(
            1 <= actual <= MAX_RANK if length == _RANK else actual == length
            for actual, length in zip(entry.shape, shape, strict=True)
        ):
            text = ", ".join(f"1 to {MAX_RANK}" if length == _RANK else str(length) for length in shape)
            raise InvalidInputError(
                "wrong_shape", f"Tensor {entry.key!r} has shape {list(entry.shape)}; expected [{text}]."
            )
        if entry.dtype not in dtypes:
            raise InvalidInputError(
                "wrong_dtype",
                f"Tensor {entry.key!r} has dtype {entry.dtype}; expected {' or '.join(dtypes)}.",
            )


def _format_keys(keys: Sequence[str]) -> str:
    return f"tensor {keys[0]!r}" + (f" and {len(keys) - 1} more" if len(keys) > 1 else "")
