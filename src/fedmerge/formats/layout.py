"""The division of an update into chunks: a pure function of the spec and the tensor entries."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from fedmerge.formats.digest import BLOCK_BYTES, UpdateDescriptor, compute_chunk_digest, get_block_offsets
from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.entries import TensorEntry
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import get_array_bytes
from fedmerge.formats.update_schema import CLASSIFIER_PREFIX, CODES_PREFIX, KRONECKER_PREFIX, SCALES_PREFIX

MAX_CHUNK_BYTES = BLOCK_BYTES
_MIN_CHUNK_BYTES = 4 * 2**20  # A smaller chunk also takes the next layer, to save a request and an fsync.


class Block(NamedTuple):
    """Block ``block_index`` of tensor ``key``: ``size`` bytes at ``offset`` within its chunk."""

    key: str
    block_index: int
    offset: int
    size: int

    def get_bytes(self, arrays: Mapping[str, Array]) -> memoryview:
        start = self.block_index * BLOCK_BYTES
        return get_array_bytes(arrays[self.key])[start : start + self.size]


class ChunkLayout(NamedTuple):
    """A chunk is its blocks, concatenated. ``layer_index`` is its first layer's index in the spec."""

    blocks: tuple[Block, ...]
    layer_index: int

    @property
    def size(self) -> int:
        return self.blocks[-1].offset + self.blocks[-1].size

    def compute_digest(self, descriptor: UpdateDescriptor) -> str:
        return compute_chunk_digest(
            descriptor.tensors_by_key[block.key].block_digests[block.block_index] for block in self.blocks
        )


def plan_chunks(spec: ModelSpec, entries: Sequence[TensorEntry]) -> tuple[ChunkLayout, ...]:
    """Pack the blocks of validated ``entries`` into chunks, in layer order, whatever their own order.

    Stored chunks are read through this layout, so a change to it needs a new ``STORAGE_FORMAT_VERSION``.
    """
    layer_indices = get_layer_indices(spec, entries)
    separate_keys = _list_separate_keys(spec, entries)
    layer_indices |= dict.fromkeys(separate_keys, len(spec.layers))
    separate_indices = (len(spec.layers) - 1, len(spec.layers)) if separate_keys else ()
    item_sizes = {entry.key: NUMPY_DTYPES[entry.dtype].itemsize for entry in entries}
    runs: list[list[tuple[str, int, int]]] = [[]]  # The key, the block index and the size of each block.
    run_size = 0
    order = sorted([(layer_indices[entry.key], -entry.byte_count, entry.key) for entry in entries])
    for layer_index, negative_byte_count, key in order:
        for block_index, start in enumerate(get_block_offsets(-negative_byte_count)):
            size = min(BLOCK_BYTES, -negative_byte_count - start)
            starts_layer = size and run_size and layer_indices[runs[-1][-1][0]] != layer_index
            if run_size + size > MAX_CHUNK_BYTES or (
                starts_layer and (run_size >= _MIN_CHUNK_BYTES or layer_index in separate_indices)
            ):
                runs.append([])
                run_size = 0
            runs[-1].append((key, block_index, size))
            run_size += size
    chunks = []
    for run in runs:
        blocks, offset = [], 0
        # This order aligns the blocks without padding.
        for key, block_index, size in sorted(run, key=lambda item: -item_sizes[item[0]]):
            blocks.append(Block(key, block_index, offset, size))
            offset += size
        chunks.append(ChunkLayout(tuple(blocks), layer_indices[run[0][0]]))
    return tuple(chunks)


def _list_separate_keys(spec: ModelSpec, entries: Sequence[TensorEntry]) -> set[str]:
    """Return the keys of a large classifier's quantised weight, which follow all layers in their own chunks.

    The tasks that read them do not read the class statistics, which then start a chunk too.
    """
    if spec.classifier is None:
        return set()
    name = spec.class_tensor_names[0]
    codes_key = CODES_PREFIX + name
    is_large = any(entry.key == codes_key and entry.byte_count > _MIN_CHUNK_BYTES for entry in entries)
    return {codes_key, SCALES_PREFIX + name} if is_large else set()


def get_layer_indices(spec: ModelSpec, entries: Sequence[TensorEntry]) -> dict[str, int]:
    """Map each key to its layer's index. Buffers, aliases and classifier statistics join the last layer."""
    by_layer = {layer.name: index for index, layer in enumerate(spec.layers)}
    by_tensor = {name: index for index, layer in enumerate(spec.layers) for name in layer.tensor_names}
    last_index = max(len(spec.layers) - 1, 0)
    indices = {}
    for entry in entries:
        name = entry.key.partition("/")[2]
        if entry.key.startswith(KRONECKER_PREFIX):
            indices[entry.key] = by_layer[name.rpartition("/")[0]]
        elif entry.key.startswith(CLASSIFIER_PREFIX):
            indices[entry.key] = last_index
        else:
            indices[entry.key] = by_tensor.get(name, last_index)
    return indices
