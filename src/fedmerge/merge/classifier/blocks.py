"""The blocks of classes of a sharded classifier. They depend only on the spec, and they affect the result."""

from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update_schema import can_fit_classifier

MAX_UNSHARDED_CLASS_COUNT = 1 << 15
MAX_BLOCK_CLASS_COUNT = 1 << 14
_MAX_BLOCK_ELEMENT_COUNT = 1 << 24
MAX_NEIGHBOR_RATIO = 2
"""A block's task has at most so many neighbours from other blocks per class."""


def has_large_catalog(spec: ModelSpec) -> bool:
    """Return whether a merge shards the classifier, if it has a base and class statistics."""
    return can_fit_classifier(spec) and spec.class_count > MAX_UNSHARDED_CLASS_COUNT


def list_class_blocks(spec: ModelSpec) -> list[slice]:
    """Partition the catalog into ranges of nearly equal sizes."""
    max_size = min(MAX_BLOCK_CLASS_COUNT, _MAX_BLOCK_ELEMENT_COUNT // max(spec.feature_count, 1))
    count = -(-spec.class_count // max_size)
    return [slice(i * spec.class_count // count, (i + 1) * spec.class_count // count) for i in range(count)]
