"""Stores a model without the tensors that it shares with its base. See journal/design/shared-tensors.md.

The layout refers to objects of earlier versions without a reference count. That is safe because retention
keeps each object that the layout of a remaining version names.
"""

import asyncio
import logging
from collections.abc import Collection, Mapping

import numpy as np

from fedmerge.concurrency import run_for_each
from fedmerge.errors import UnavailableError
from fedmerge.formats.dtypes import Array
from fedmerge.formats.layout import MAX_CHUNK_BYTES
from fedmerge.formats.tensor_file import (
    compute_model_digest,
    list_file_order,
    parse_data_offset,
    parse_tensor_offsets,
    serialize_tensors,
)
from fedmerge.storage.composition import ObjectRange, build_layout, describe_file, resolve_range
from fedmerge.storage.records import StoredFile, StoredObject
from fedmerge.storage.service import StorageService

logger = logging.getLogger(__name__)

# One node writes the other tensors, whereas all workers write a whole model. Below this, that costs more
# publication time than the saved bytes justify.
MIN_SHARED_FRACTION = 0.25
_READ_CONCURRENCY = 8


async def read_model_offsets(storage: StorageService, model: StoredObject) -> dict[str, int]:
    """Return each tensor's offset in the file ``model``, whose header can span several chunks."""
    header = await storage.open_chunk(model, 0)
    if (size := parse_data_offset(header)) > len(header):
        header = memoryview(b"".join([piece async for piece in storage.iterate_range(model, 0, size)]))
    return await asyncio.to_thread(parse_tensor_offsets, header)


def is_worth_sharing(tensor_sizes: Mapping[str, int], unchanged_names: Collection[str]) -> bool:
    unchanged_bytes = sum(tensor_sizes[name] for name in unchanged_names)
    return unchanged_bytes > MIN_SHARED_FRACTION * sum(tensor_sizes.values())


async def store_changed_tensors(
    storage: StorageService, arrays: Mapping[str, Array], unchanged_names: Collection[str], base: StoredObject
) -> StoredFile | None:
    """Store the model file of ``arrays``, or return None if the caller should store it whole.

    ``unchanged_names`` is only a hint: a tensor is shared if its bytes equal those in the model ``base``.
    """
    if not is_worth_sharing({name: array.nbytes for name, array in arrays.items()}, unchanged_names):
        return None
    header, *payloads = await asyncio.to_thread(list, serialize_tensors(arrays))
    tensors = dict(zip(list_file_order(arrays), payloads, strict=True))
    try:
        base_offsets, digest, chunks = await asyncio.gather(
            _find_equal_tensors(storage, {name: tensors[name] for name in unchanged_names}, base),
            asyncio.to_thread(compute_model_digest, arrays),
            asyncio.to_thread(describe_file, [header, *payloads]),
        )
    except UnavailableError as error:
        logger.warning("The model is stored whole, because its base is unreadable: %s", error)
        return None
    stored = await storage.store_parts(
        [header, *(tensors[key] for key in tensors if key not in base_offsets)], retry_key="model"
    )
    ranges, offset = [ObjectRange(stored.object_id, 0, len(header))], len(header)
    for name, payload in tensors.items():
        if name in base_offsets:
            ranges += resolve_range(base, base_offsets[name], len(payload))
        else:
            ranges.append(ObjectRange(stored.object_id, offset, len(payload)))
            offset += len(payload)
    return StoredFile(stored, digest, build_layout(ranges, chunks))


async def _find_equal_tensors(
    storage: StorageService, tensors: Mapping[str, memoryview], base: StoredObject
) -> dict[str, int]:
    """Return the offset in ``base`` of each of ``tensors`` that has the same bytes there."""
    base_offsets = await read_model_offsets(storage, base)
    offsets = {
        name: offset
        for name, offset in base_offsets.items()
        if name in tensors and offset + len(tensors[name]) <= base.size
    }
    different_names: set[str] = set()

    def compare_payload(start: int, payload: memoryview) -> None:
        for name, offset in offsets.items():
            first, stop = max(start, offset), min(start + len(payload), offset + len(tensors[name]))
            if first < stop and not np.array_equal(
                payload[first - start : stop - start], tensors[name][first - offset : stop - offset]
            ):
                different_names.add(name)

    async def compare_chunk(index: int) -> None:
        payload = await storage.open_chunk(base, index)
        await asyncio.to_thread(compare_payload, index * MAX_CHUNK_BYTES, payload)

    await run_for_each(compare_chunk, range(len(base.chunks)), _READ_CONCURRENCY)
    return {name: offset for name, offset in offsets.items() if name not in different_names}
