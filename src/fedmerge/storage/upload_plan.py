"""What storage needs to know about one upload, derived from its descriptor on any node."""

import hashlib
from collections import defaultdict
from dataclasses import dataclass

import numpy as np

from fedmerge.errors import InvalidInputError
from fedmerge.formats.digest import UpdateDescriptor
from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.layout import ChunkLayout, plan_chunks
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update_schema import (
    CLASS_NAMES_KEY,
    CLASS_STATISTIC_KEYS,
    CODES_PREFIX,
    FEATURE_MAP_KEYS,
    SCALES_PREFIX,
    WEIGHT_PREFIX,
    get_kronecker_keys,
)
from fedmerge.formats.values import validate_values
from fedmerge.storage.checksums import SegmentChecksums
from fedmerge.storage.placement import LayerSpan, compute_position, compute_spans
from fedmerge.storage.records import ChunkDescriptor, ChunkHeader
from fedmerge.storage.replica_file import Replica

_STOCKED_CLASS_KEYS = (
    CLASS_STATISTIC_KEYS.classes,
    CLASS_STATISTIC_KEYS.counts,
    CLASS_STATISTIC_KEYS.means,
    FEATURE_MAP_KEYS.residual_codes,
    FEATURE_MAP_KEYS.residual_scales,
)
_NOMINAL_STOCKED_FRACTION = 0.5
_MAX_NOMINAL_STOCKED_COUNT = 30_000
_PLAN_BYTES_PER_BLOCK = 1600  # Measured, with one block per tensor.


@dataclass(frozen=True)
class UploadPlan:
    """``layouts``, ``chunks``, ``positions`` and ``spans`` (on the ring) have one entry per chunk."""

    object_id: str
    spec: ModelSpec
    descriptor: UpdateDescriptor
    layouts: tuple[ChunkLayout, ...]
    chunks: tuple[ChunkDescriptor, ...]
    positions: tuple[float, ...]
    spans: tuple[LayerSpan, ...]

    def estimate_memory_bytes(self) -> int:
        """The spec is shared, and does not count."""
        return _PLAN_BYTES_PER_BLOCK * sum(1 + len(layout.blocks) for layout in self.layouts)

    def validate_chunk(self, index: int, payload: memoryview) -> Replica:
        """Check the digests, then the values; raise ``InvalidInputError`` that names the tensor."""
        checksums = SegmentChecksums(payload)
        blocks = [
            (block, payload[block.offset : block.offset + block.size]) for block in self.layouts[index].blocks
        ]
        for block, data in blocks:
            digest = hashlib.sha256(data).hexdigest()
            expected_digest = self.descriptor.tensors_by_key[block.key].block_digests[block.block_index]
            if digest != expected_digest:
                raise InvalidInputError(
                    "digest_mismatch",
                    f"Block {block.block_index} of tensor {block.key!r} in chunk {index} has the SHA-256 "
                    f"{digest}, expected {expected_digest}.",
                )
        for block, data in blocks:
            values = np.frombuffer(data, NUMPY_DTYPES[self.descriptor.tensors_by_key[block.key].dtype])
            validate_values(self.spec, block.key, values)
        header = ChunkHeader(object_id=self.object_id, index=index, chunk=self.chunks[index])
        return Replica(header, payload, checksums)


def plan_upload(
    object_id: str, spec: ModelSpec, descriptor: UpdateDescriptor, *, placement_seed: str, member_index: int
) -> UploadPlan:
    """Plan a validated descriptor. Uploads that are merged together share their ``placement_seed``."""
    layouts = plan_chunks(spec, descriptor.entries)
    chunks = tuple(
        ChunkDescriptor(
            digest=layout.compute_digest(descriptor), block_sizes=tuple(block.size for block in layout.blocks)
        )
        for layout in layouts
    )
    spans = _compute_chunk_spans(spec, descriptor, layouts, placement_seed)
    positions = tuple(compute_position(span, member_index) for span in spans)
    return UploadPlan(object_id, spec, descriptor, layouts, chunks, positions, spans)


def _compute_chunk_spans(
    spec: ModelSpec, descriptor: UpdateDescriptor, layouts: tuple[ChunkLayout, ...], placement_seed: str
) -> tuple[LayerSpan, ...]:
    separate_key = _find_separate_weight(spec, descriptor)
    factors = _compute_nominal_factors(spec, descriptor)
    sizes: defaultdict[tuple[int, bool], float] = defaultdict(float)
    chunk_groups = []
    for layout in layouts:
        groups = [(layout.layer_index, block.key == separate_key) for block in layout.blocks]
        for block, group in zip(layout.blocks, groups, strict=True):
            sizes[group] += max(block.size * factors.get(block.key, 1), 1)
        chunk_groups.append(max(groups))
    order = sorted(sizes)
    spans = dict(zip(order, compute_spans([sizes[group] for group in order], placement_seed), strict=True))
    return tuple(spans[group] for group in chunk_groups)


def _compute_nominal_factors(spec: ModelSpec, descriptor: UpdateDescriptor) -> dict[str, float]:
    """Return the nominal size over the real size of each tensor with a row per class.

    Members stock different classes, and may send only those rows. Nominal sizes give them equal spans.
    """
    if spec.classifier is None:
        return {}
    tensors, names = descriptor.tensors_by_key, spec.class_tensor_names
    stocked_count = min(_NOMINAL_STOCKED_FRACTION * spec.class_count, _MAX_NOMINAL_STOCKED_COUNT)
    factors = {
        key: stocked_count / max(tensors[key].shape[0], 1) for key in _STOCKED_CLASS_KEYS if key in tensors
    }
    if weight := tensors.get(CODES_PREFIX + names[0]) or tensors.get(WEIGHT_PREFIX + names[0]):
        row_count = names.count_classes(names[0], weight.shape)
        factor_keys = get_kronecker_keys(spec.classifier)
        nominal_count = min(stocked_count, spec.class_count, key=lambda count: abs(count - row_count))
        keys = [prefix + name for prefix in (WEIGHT_PREFIX, CODES_PREFIX, SCALES_PREFIX) for name in names]
        keys += [CLASS_NAMES_KEY, factor_keys.output_basis, factor_keys.output_diagonal]
        factors |= dict.fromkeys(keys, nominal_count / max(row_count, 1))
    return factors


def _find_separate_weight(spec: ModelSpec, descriptor: UpdateDescriptor) -> str | None:
    """Return the key of a classifier's whole weight of several blocks, which is placed like a layer.

    With a feature map, no task reads both that weight and the class statistics. The layout already
    separates a quantised weight.
    """
    if spec.classifier is None or FEATURE_MAP_KEYS.slopes not in descriptor.tensors_by_key:
        return None
    weight = descriptor.tensors_by_key.get(WEIGHT_PREFIX + spec.class_tensor_names[0])
    return weight.key if weight and len(weight.block_digests) > 1 else None
