"""Upper bounds on the size of request bodies, from the spec that their content must match."""

import json
import math
from collections.abc import Callable
from functools import wraps

from fedmerge.formats.catalog import MAX_CATALOG_BYTES
from fedmerge.formats.digest import BLOCK_BYTES
from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import MAX_UPDATE_HEADER_BYTES
from fedmerge.formats.update_schema import (
    MAX_FEATURE_COUNT,
    MAX_RANK,
    describe_reference_features,
    list_class_statistics,
    list_expected_tensors,
)

MAX_FEDERATION_REQUEST_BYTES = 2 * MAX_CATALOG_BYTES
MAX_MODEL_BYTES = 64 * 2**30

# Large enough for the descriptor of another architecture, whose error should name a tensor.
_MIN_DESCRIPTOR_BYTES = 256 * 1024
_DESCRIPTOR_BYTES_PER_TENSOR = 2048
_DESCRIPTOR_BYTES_PER_BLOCK = 128


def _cache_by_digest(compute_limit: Callable[[ModelSpec], int]) -> Callable[[ModelSpec], int]:
    """Each upload needs a limit, which takes time in proportion to the spec's tensors."""
    limits: dict[str, int] = {}

    @wraps(compute_limit)
    def get_limit(spec: ModelSpec) -> int:
        if spec.digest not in limits:
            limits[spec.digest] = compute_limit(spec)
        return limits[spec.digest]

    return get_limit


@_cache_by_digest
def compute_update_limit(spec: ModelSpec) -> int:
    """Count the tensors of both importance kinds, each at the highest rank and in its widest dtype."""
    tensors = list_expected_tensors(spec, "diagonal") | list_expected_tensors(spec, "kronecker")
    if spec.classifier is not None:
        tensors |= list_class_statistics(spec, spec.class_count, MAX_FEATURE_COUNT)
    if spec.backbone is not None:
        tensors["reference_features"] = describe_reference_features(spec)
    name_bytes = 0 if spec.class_names is None else min(len(spec.content), MAX_CATALOG_BYTES)
    return (
        MAX_UPDATE_HEADER_BYTES
        + name_bytes
        + sum(
            math.prod(tensor.resolve_shape(MAX_RANK))
            * max(NUMPY_DTYPES[name].itemsize for name in tensor.dtypes)
            for tensor in tensors.values()
        )
    )


@_cache_by_digest
def compute_descriptor_limit(spec: ModelSpec) -> int:
    block_count = compute_update_limit(spec) // BLOCK_BYTES
    keys = list_expected_tensors(spec, "diagonal") | list_expected_tensors(spec, "kronecker")
    return (
        _MIN_DESCRIPTOR_BYTES
        + len(spec.tensors) * _DESCRIPTOR_BYTES_PER_TENSOR
        + len(json.dumps(list(keys)))
        + block_count * _DESCRIPTOR_BYTES_PER_BLOCK
    )
