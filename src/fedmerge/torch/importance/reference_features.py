"""A member's features on the reference inputs, for a backbone that nodes cannot run once per input."""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from contextvars import ContextVar

import numpy as np
import torch
from torch import Tensor
from torch.utils._pytree import tree_leaves, tree_map_only

from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.reference import (
    count_batches,
    get_features_key,
    has_large_backbone,
)
from fedmerge.formats.reference_file import ReferenceSource, load_reference_inputs
from fedmerge.formats.reference_samples import create_file_batch, create_synthetic_batch
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update_schema import FEATURE_MAP_KEYS, WEIGHT_PREFIX
from fedmerge.torch.data.batches import Batch, merge_batches
from fedmerge.torch.importance.classifier_features import FeatureCollector

_is_omitted = ContextVar("is_omitted", default=False)


@contextmanager
def omit_reference_features(is_omitted: bool) -> Iterator[None]:
    """With ``is_omitted``, the block's updates lack the features. That suits one that will be replaced."""
    token = _is_omitted.set(is_omitted)
    try:
        yield
    finally:
        _is_omitted.reset(token)


def compute_reference_arrays(
    spec: ModelSpec,
    source: ReferenceSource | None,
    arrays: Mapping[str, Array],
    collector: FeatureCollector,
    example: Batch,
    batch_size: int,
) -> dict[str, Array]:
    """Return what to add to an update with ``arrays``. ``example`` shows how the model takes its input.

    Features on synthetic inputs are omitted if they would more than double the update, as with adapters.
    """
    backbone = spec.backbone
    if _is_omitted.get() or not (backbone and has_large_backbone(spec) and FEATURE_MAP_KEYS.slopes in arrays):
        return {}
    shapes = [leaf.shape[1:] for leaf in tree_leaves(example.inputs) if isinstance(leaf, Tensor)]
    is_changed = any(WEIGHT_PREFIX + name in arrays for name in backbone.tensor_names)
    byte_count = 4 * count_batches(spec) * backbone.batch_size * spec.feature_count
    is_too_large = source is None and byte_count > sum(array.nbytes for array in arrays.values())
    if shapes != [backbone.input_shape[1:]] or is_too_large or not is_changed:
        return {}
    file = None if source is None else load_reference_inputs(spec, source)

    def create_batch(index: int) -> Batch:
        if file is None:
            values = create_synthetic_batch(backbone.input_shape, index)
        else:
            values = create_file_batch(file[1].__getitem__, len(file[1]), backbone.batch_size, index)
        inputs = tree_map_only(Tensor, lambda _: torch.from_numpy(values), example.inputs)
        return Batch(inputs, torch.zeros(len(values), dtype=torch.long))

    batches = merge_batches(map(create_batch, range(count_batches(spec))), batch_size)
    features = np.concatenate([collector.compute_feature_pairs(batch) for batch in batches])
    features = features.astype(NUMPY_DTYPES["BF16"])
    key = get_features_key(file[0].digest if file else None)
    return {key: features} if np.isfinite(features).all() else {}
