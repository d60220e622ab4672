"""Takes back chunks that no node has, from a copy outside the cluster."""

import asyncio
from collections.abc import Callable, Sequence

from fedmerge.concurrency import run_for_each
from fedmerge.errors import UnavailableError
from fedmerge.formats.byte_ranges import read_range
from fedmerge.formats.layout import MAX_CHUNK_BYTES
from fedmerge.metadata.store import KeyUnchanged, MetadataStore
from fedmerge.storage.composition import describe_file
from fedmerge.storage.object_index import (
    OBJECT_PREFIX,
    build_commit,
    build_object_writes,
    is_tombstone,
    mark_unarchived,
    read_entry,
    recall_object,
)
from fedmerge.storage.placement import find_position
from fedmerge.storage.records import ChunkHeader, StoredObject
from fedmerge.storage.repair import Repairer
from fedmerge.storage.replica_access import ReplicaAccess
from fedmerge.storage.replica_file import Replica, verify_payload
from fedmerge.storage.replication import Replicator
from fedmerge.storage.targets import TargetSelector
from fedmerge.storage.writer import ChunkWriter, WriteGoal

_CHUNK_CONCURRENCY = 4
_MAX_RECORD_ATTEMPT_COUNT = 4


class Reimporter:
    def __init__(
        self,
        store: MetadataStore,
        access: ReplicaAccess,
        targets: TargetSelector,
        writer: ChunkWriter,
        replicator: Replicator,
        repairer: Repairer,
    ) -> None:
        self._store = store
        self._access = access
        self._targets = targets
        self._writer = writer
        self._replicator = replicator
        self._repairer = repairer

    async def find_missing_chunks(self, record: StoredObject) -> list[int]:
        """Return the indices of the chunks of which no node that answers has an intact replica."""
        locations = await self._replicator.locate_chunks(
            record.object_id, record.chunks, verification="digest"
        )
        return locations.list_missing_indices()

    async def restore_chunks(self, object_id: str, read_payload: Callable[[int], memoryview]) -> int:
        """Store the object's missing chunks, whose bytes ``read_payload`` gives, and return their number."""
        await recall_object(self._store, object_id)  # The archive's copy may be the damaged one.
        record = (await read_entry(self._store, object_id)).stored_object
        indices = await self.find_missing_chunks(record)

        def build_replica(index: int) -> Replica:
            payload = read_payload(index)
            verify_payload(payload, record.chunks[index], f"Chunk {index} of the file")
            return Replica(ChunkHeader(object_id=object_id, index=index, chunk=record.chunks[index]), payload)

        async def write_chunk(index: int) -> None:
            position = find_position(self._targets.get_ring(), record.replicas[index])
            await self._writer.write_chunk(
                await self._access.run_in_thread(build_replica, index),
                position or index / len(record.chunks),
                WriteGoal(self._targets.get_required_redundancy()),
            )

        await run_for_each(write_chunk, indices, _CHUNK_CONCURRENCY)
        await mark_unarchived(self._store, object_id, indices)
        for _ in range(_MAX_RECORD_ATTEMPT_COUNT):
            if await self._repairer.record_replicas(await read_entry(self._store, object_id)):
                return len(indices)
        raise UnavailableError("transaction_conflict", f"The record of object {object_id} keeps changing.")

    async def restore_file(self, object_id: str, parts: Sequence[memoryview]) -> int:
        """Like ``restore_chunks``, for an object that is the joined ``parts``, cut at fixed offsets."""
        return await self.restore_chunks(
            object_id, lambda index: read_range(parts, index * MAX_CHUNK_BYTES, (index + 1) * MAX_CHUNK_BYTES)
        )

    async def recreate_record(self, object_id: str, parts: Sequence[memoryview]) -> None:
        """Record such an object without replicas, if a restore of an earlier release deleted its record."""
        if await self._store.get(key := OBJECT_PREFIX + object_id) is None:
            chunks = tuple(await asyncio.to_thread(describe_file, parts))
            record = StoredObject(
                object_id=object_id, chunks=chunks, replicas=((),) * len(chunks), disk_ids={}
            )
            await self._store.commit([KeyUnchanged(key, 0)], build_object_writes(record))

    async def replace_composed_file(self, object_id: str, replacement: StoredObject) -> None:
        """Commit ``replacement`` as the whole file whose own tensors are in the object ``object_id``."""
        entry = await read_entry(self._store, object_id)
        previous_id = entry.stored_object.replacement_id
        if previous_id is not None and not is_tombstone(await self._store.get(OBJECT_PREFIX + previous_id)):
            return  # ``replacement`` stays uncommitted, and expires.
        guards, writes = build_commit(replacement)
        guards.append(KeyUnchanged(OBJECT_PREFIX + object_id, entry.revision))
        writes += build_object_writes(
            entry.stored_object.model_copy(update={"replacement_id": replacement.object_id})
        )
        if await self._store.commit(guards, list({write.key: write for write in writes}.values())) is None:
            raise UnavailableError("transaction_conflict", f"The record of object {object_id} has changed.")
