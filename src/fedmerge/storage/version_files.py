"""Stores a model or a side output as a new object, spread over all nodes."""

import asyncio
import hashlib
import logging
import random
import uuid
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from functools import partial
from pathlib import Path

import numpy as np

from fedmerge.concurrency import run_for_each
from fedmerge.errors import ConflictError, FedmergeError, NotFoundError
from fedmerge.formats.byte_ranges import join_parts, read_range
from fedmerge.formats.layout import MAX_CHUNK_BYTES
from fedmerge.membership.records import NodeRecord
from fedmerge.membership.topology import FULL_REPLICA_COUNT, Coverage
from fedmerge.metadata.store import KeyUnchanged, MetadataStore, Put
from fedmerge.storage.confirmation import ReplicaConfirmer
from fedmerge.storage.object_index import OBJECT_PREFIX, UNCOMMITTED_PREFIX, is_tombstone
from fedmerge.storage.records import ChunkDescriptor, ChunkHeader, StoredObject
from fedmerge.storage.replica_access import ReplicaAccess
from fedmerge.storage.replica_file import Replica, describe_chunk, verify_payload
from fedmerge.storage.replication import Locations, Replicator
from fedmerge.storage.targets import TargetSelector
from fedmerge.storage.writer import ChunkWriter, WriteGoal

logger = logging.getLogger(__name__)

_CHUNK_CONCURRENCY = 8
_DELEGATED_CHUNK_CONCURRENCY = 32

ChunkDelegate = Callable[[ChunkHeader, float], Awaitable[list[NodeRecord]]]
"""Runs ``store_chunk`` for a header and a position on another node. Returns no holders to decline."""

owner_deletion_key: ContextVar[str | None] = ContextVar("owner_deletion_key", default=None)
"""The key whose creation deletes the owner of the objects that the current task and its subtasks store.

Their markers hold it, so that the deletion finds them before they are committed.
"""


@contextmanager
def set_object_owner(deletion_key: str) -> Iterator[None]:
    token = owner_deletion_key.set(deletion_key)
    try:
        yield
    finally:
        owner_deletion_key.reset(token)


def plan_positions(chunk_count: int, seed: str) -> list[float]:
    """Even positions balance the nodes. Shuffled, they let a reader in file order use all nodes at once."""
    generator = random.Random(seed)
    rotation = generator.random()
    positions = [(rotation + index / chunk_count) % 1 for index in range(chunk_count)]
    generator.shuffle(positions)
    return positions


class VersionFileWriter:
    def __init__(
        self,
        metadata: MetadataStore,
        access: ReplicaAccess,
        targets: TargetSelector,
        writer: ChunkWriter,
        replicator: Replicator,
        confirmer: ReplicaConfirmer,
    ) -> None:
        self._metadata = metadata
        self._access = access
        self._targets = targets
        self._writer = writer
        self._replicator = replicator
        self._confirmer = confirmer

    async def store_file(self, path: Path) -> StoredObject:
        """Like ``store_bytes``, for a file that is not empty. A retry continues the same object."""
        return await self.store_parts([np.memmap(path, np.uint8, "r").data], retry_key="file")

    async def store_bytes(self, data: bytes | memoryview) -> StoredObject:
        """Store ``data`` as a new object, spread over the nodes. It is deleted unless it is committed."""
        return await self.store_parts([memoryview(data)])

    async def store_parts(self, parts: Sequence[memoryview], retry_key: str | None = None) -> StoredObject:
        """Like ``store_bytes``, for a concatenation.

        An uncommitted object with the same ``retry_key``, owner and bytes is completed, so that retries
        need no more disk space. The objects of one transaction need different keys.
        """
        offsets = range(0, sum(map(len, parts)), MAX_CHUNK_BYTES)

        def read_payload(index: int) -> memoryview:
            return read_range(parts, offsets[index], offsets[index] + MAX_CHUNK_BYTES)

        def describe_payload(index: int) -> ChunkDescriptor:
            payload = read_payload(index)
            return describe_chunk(payload, (len(payload),))

        descriptions = (self._access.run_in_thread(describe_payload, index) for index in range(len(offsets)))
        chunks = await asyncio.gather(*descriptions)
        return await self.store_chunks(
            chunks, partial(self._access.run_in_thread, read_payload), retry_key=retry_key
        )

    async def store_chunks(
        self,
        chunks: Sequence[ChunkDescriptor],
        read_payload: Callable[[int], Awaitable[memoryview]],
        delegate: ChunkDelegate | None = None,
        retry_key: str | None = None,
        planned_positions: Sequence[float] = (),
    ) -> StoredObject:
        """Like ``store_parts``. This node reads and writes only the chunks that ``delegate`` omits."""
        process_ids = self._confirmer.get_process_ids()
        locations = await self._open_object(tuple(chunks), retry_key or uuid.uuid4().hex)
        object_id = locations.object_id
        positions = planned_positions or plan_positions(len(chunks), object_id)
        delegated_indices: list[int] = []
        local_slots = asyncio.Semaphore(_CHUNK_CONCURRENCY)

        async def store_chunk(index: int) -> None:
            self._access.record_activity()
            header, written = ChunkHeader(object_id=object_id, index=index, chunk=chunks[index]), []
            try:
                written = await delegate(header, positions[index]) if delegate else []
            except FedmergeError as error:
                logger.info("Another node did not store chunk %d of %s: %s", index, object_id, error)
            if written:
                delegated_indices.append(index)
                locations.holders[index] = written
            else:
                async with local_slots:
                    replica = Replica(header, await read_payload(index))
                    held = locations.get_coverage(index)
                    locations.holders[index] += await self._write_chunk(replica, positions[index], held)

        indices = locations.list_deficient_indices(self._targets.get_required_redundancy())
        await run_for_each(store_chunk, indices, _DELEGATED_CHUNK_CONCURRENCY)
        logger.info(
            "Stored %s in %d chunks, %d of them by delegation",
            object_id,
            len(chunks),
            len(delegated_indices),
        )
        return await self._confirmer.confirm_writes(locations, positions, process_ids)

    def list_file_targets(self, position: float) -> list[str]:
        """Return the nodes that probably get the chunk at ``position``."""
        return [node.name for node in self._targets.list_likely_holders(position)]

    async def confirm_file(self, stored: StoredObject) -> StoredObject:
        """Return a new record of an uncommitted object, with enough replicas on the active nodes.

        Raise a ``ConflictError`` with the code ``chunks_missing`` if a chunk has no replica, or if the object
        has expired. A backup's hold keeps the replicas of such an object, but no transaction can commit it.
        """
        if is_tombstone(await self._metadata.get(OBJECT_PREFIX + stored.object_id)):
            raise ConflictError("chunks_missing", f"The uncommitted object {stored.object_id} has expired.")
        positions = plan_positions(len(stored.chunks), stored.object_id)
        return await self._confirmer.confirm_object(
            stored.object_id, stored.chunks, positions, set(stored.disk_ids)
        )

    async def store_chunk(
        self, header: ChunkHeader, parts: Sequence[memoryview], position: float
    ) -> list[NodeRecord]:
        """Write a chunk for another node's ``store_chunks``, if the joined ``parts`` match ``header``."""
        self._access.record_activity()
        payload = await self._access.run_in_thread(join_parts, parts)
        label = f"Chunk {header.index} of {header.object_id}"
        await self._access.run_in_thread(verify_payload, payload, header.chunk, label)
        return await self._write_chunk(Replica(header, payload), position, Coverage())

    async def _write_chunk(self, replica: Replica, position: float, held: Coverage) -> list[NodeRecord]:
        goal = WriteGoal(self._targets.get_required_redundancy(), held, FULL_REPLICA_COUNT)
        return await self._writer.write_chunk(replica, position, goal)

    async def _open_object(self, chunks: tuple[ChunkDescriptor, ...], retry_key: str) -> Locations:
        """Return the replicas of an earlier attempt, or else write the marker of a new object."""
        deletion_key = owner_deletion_key.get()
        identity = repr((deletion_key, retry_key, [chunk.digest for chunk in chunks]))
        id_prefix = hashlib.sha256(identity.encode()).hexdigest()[:20]
        for entry in (await self._metadata.list_prefix(UNCOMMITTED_PREFIX + id_prefix)).entries[:1]:
            object_id = entry.key.removeprefix(UNCOMMITTED_PREFIX)
            return await self._replicator.locate_chunks(
                object_id, chunks, likely_names=(), verification="checksums"
            )
        object_id = id_prefix + uuid.uuid4().hex[:12]
        guards = [KeyUnchanged(deletion_key, 0)] if deletion_key else []
        marker = Put(UNCOMMITTED_PREFIX + object_id, (deletion_key or "1").encode())
        if await self._metadata.commit(guards, [marker]) is None:
            raise NotFoundError("object_deleted", f"The owner of object {object_id} was deleted.")
        return Locations(object_id, chunks, [[] for _ in chunks])
