"""Applies the retention policies of a cluster with an archive: what they do not keep stays only there.

Both directions follow the present policy, so a rollback or a higher limit brings objects back to the nodes.
"""

import asyncio
from contextlib import suppress

from fedmerge.concurrency import run_for_each
from fedmerge.errors import FedmergeError, IntegrityError, NotFoundError
from fedmerge.formats.digest import UpdateDescriptor
from fedmerge.formats.layout import MAX_CHUNK_BYTES
from fedmerge.metadata.batching import ReadBatcher
from fedmerge.metadata.store import Delete, Guard, MetadataStore
from fedmerge.node.archive.transfer_window import TransferWindow
from fedmerge.node.context import NodeContext
from fedmerge.node.descriptors import encode_descriptor_chunk
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.removal.expired_objects import ExpiredObjectFinder, ObjectSets
from fedmerge.storage.object_index import ObjectIndex, offload_object, recall_object
from fedmerge.storage.records import StoredObject
from fedmerge.storage.replica_file import describe_chunk

_MAX_STARTED_CHUNK_COUNT = 256
_RECALL_CONCURRENCY = 32


class Offloader:
    """``guard`` fails after a new configuration of the archive."""

    def __init__(
        self,
        node: NodeContext,
        store: MetadataStore,
        object_index: ObjectIndex,
        archive_id: str,
        guard: Guard,
    ) -> None:
        self._node = node
        self._store = store
        self._object_index = object_index
        self._archive_id = archive_id
        self._guard = guard
        self._finder = ExpiredObjectFinder(node.repository)
        self._policy_batcher = ReadBatcher[None, ObjectSets](lambda _: self._finder.find_objects())

    async def aclose(self) -> None:
        await self._policy_batcher.close()

    async def recall_objects(self) -> None:
        """Clear ``is_offloaded``. The nodes' repair then fetches the chunks."""
        kept_ids = (await self._find_objects()).kept_ids

        async def recall_if_recorded(object_id: str) -> None:
            with suppress(NotFoundError):
                await recall_object(self._store, object_id)

        object_ids = kept_ids & self._object_index.offloaded.keys()
        await run_for_each(recall_if_recorded, object_ids, _RECALL_CONCURRENCY)

    async def offload_objects(self) -> None:
        expired_ids = (await self._find_objects()).expired_ids
        entries = filter(None, map(self._object_index.entries.get, expired_ids))
        candidates = [
            stored_object
            for stored_object, _ in entries
            if stored_object.archive_id == self._archive_id and not stored_object.missing_indices
        ]
        errors: list[FedmergeError] = []

        async def offload_and_record(stored_object: StoredObject) -> None:
            try:
                with suppress(NotFoundError):  # The object was deleted.
                    await self._offload_object(stored_object)
            except FedmergeError as error:
                errors.append(error)

        window = TransferWindow(_MAX_STARTED_CHUNK_COUNT)
        await window.run_for_each(offload_and_record, candidates, lambda item: len(item.chunks))
        if errors:
            raise errors[0]

    async def _find_objects(self) -> ObjectSets:
        object_sets = await self._policy_batcher.submit_request(None)
        await self._object_index.refresh()
        return object_sets

    async def _offload_object(self, stored_object: StoredObject) -> None:
        transfers = self._node.archive_transfers
        for outcome in await transfers.verify_object(self._archive_id, stored_object, is_offloading=True):
            if not outcome.is_intact:
                raise IntegrityError("archive_corrupt", str(outcome.problem))
        object_id, writes = stored_object.object_id, []
        if name := self._finder.find_federation_name(object_id):
            key = FederationKeys(name).get_descriptor_key(object_id)
            if descriptor := await self._node.repository.read_record(key):
                stored_object = await self._archive_descriptor(stored_object, descriptor)
                writes = [Delete(key.path)] if stored_object.has_descriptor_chunk else []
        if object_id in (await self._policy_batcher.submit_request(None)).expired_ids:
            await offload_object(self._store, stored_object, self._guard, writes)

    async def _archive_descriptor(
        self, stored_object: StoredObject, descriptor: UpdateDescriptor
    ) -> StoredObject:
        """Write and verify the descriptor's chunk, and return the record that includes it."""
        payload = await asyncio.to_thread(encode_descriptor_chunk, descriptor)
        if len(payload) > MAX_CHUNK_BYTES:
            return stored_object
        chunks = (*stored_object.chunks, describe_chunk(payload, (len(payload),)))
        extended = stored_object.model_copy(update={"chunks": chunks, "has_descriptor_chunk": True})
        await self._node.archive_transfers.write_chunk(self._archive_id, extended, len(chunks) - 1, payload)
        return extended
