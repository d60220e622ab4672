"""Copies chunks to the archive and verifies them. Their holders do that, so all nodes' links are used."""

import asyncio
import random
from collections import Counter
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager

from aiohttp import web

from fedmerge.archive.files import Archive, format_chunk_name
from fedmerge.archive.records import ArchiveRecord
from fedmerge.errors import FedmergeError, IntegrityError, NotFoundError, UnavailableError
from fedmerge.formats.schema import Schema
from fedmerge.membership.peers import PeerClient
from fedmerge.membership.view import Membership
from fedmerge.node.archive.transfer_window import TransferWindow
from fedmerge.storage.admission import MemoryBudget
from fedmerge.storage.archived_chunks import read_chunk_file
from fedmerge.storage.records import ObjectId, StoredObject
from fedmerge.storage.service import StorageService

_PATH = "/internal/archive/chunks"
_WINDOW_BYTES = (64 * 2**20, 512 * 2**20)  # The range for all nodes' transfers in one direction.
_NODE_BUFFER_BYTES = 64 * 2**20  # A transfer holds up to three copies of its chunk.
# These bound what a round loses of a busy node's link and cores. See journal/design/archive-throughput.md.
_BUSY_BYTES_PER_SECOND = 20e6
_BUSY_CHUNKS_PER_SECOND = 40
_MIN_IDLE_SECONDS = 1.0
_TIMEOUT_SECONDS = 600.0


class _ChunkRequest(Schema):
    archive_id: str
    object_id: ObjectId
    index: int
    is_verification: bool
    is_offloading: bool = False


class ChunkOutcome(Schema):
    """``problem`` describes a missing or damaged file. With ``is_intact``, the archive has the chunk now."""

    problem: str | None = None
    is_intact: bool = True


class ChunkTransfers:
    def __init__(self, storage: StorageService, membership: Membership, peers: PeerClient) -> None:
        self._storage = storage
        self._membership = membership
        self._peers = peers
        self._copy_window = TransferWindow(*_WINDOW_BYTES)
        self._verification_window = TransferWindow(*_WINDOW_BYTES)
        self._requested_bytes: Counter[str] = Counter()  # Of the unanswered requests, by node name.
        self._budget = MemoryBudget(_NODE_BUFFER_BYTES, None, shared_fraction=1.0)
        self._pacing_lock = asyncio.Lock()

    def add_routes(self, internal_app: web.Application) -> None:
        internal_app.router.add_post(_PATH, self._handle_request)

    async def copy_chunks(self, archive_id: str, stored_object: StoredObject, indices: Sequence[int]) -> None:
        """Raise ``NotFoundError`` if the object was deleted."""
        await self._request_chunks(archive_id, stored_object, indices, is_verification=False)

    async def verify_object(
        self, archive_id: str, stored_object: StoredObject, is_offloading: bool = False
    ) -> list[ChunkOutcome]:
        """Read each archived chunk, and rewrite it if necessary and possible. Return those with a problem.

        A version's file also gets its second copy, if it is offloaded or ``is_offloading``.
        """
        # A chunk that was lost before its copy is no fault of the archive. The storage's health reports it.
        lost = (
            ()
            if is_offloading
            else set(stored_object.unarchived_indices) & set(stored_object.missing_indices)
        )
        indices = [index for index in range(len(stored_object.chunks)) if index not in lost]
        outcomes = await self._request_chunks(archive_id, stored_object, indices, True, is_offloading)
        return [outcome for outcome in outcomes if outcome.problem]

    async def write_chunk(
        self, archive_id: str, stored_object: StoredObject, index: int, payload: memoryview
    ) -> None:
        """Archive a chunk that no node holds, and read it back. Raise ``NotFoundError`` after a deletion."""
        archive, record = await self._storage.archive_source.open_archive(archive_id)
        await archive.check_identity(record.identity)
        await archive.write_file(format_chunk_name(stored_object.object_id, index), payload)
        await self._undo_write_if_deleted(archive, stored_object.object_id)
        if error := await _find_error(archive, stored_object, index):
            raise IntegrityError("archive_corrupt", error.message)

    async def _request_chunks(
        self,
        archive_id: str,
        stored_object: StoredObject,
        indices: Sequence[int],
        is_verification: bool,
        is_offloading: bool = False,
    ) -> list[ChunkOutcome]:
        outcomes: list[ChunkOutcome] = []

        async def request_chunk(index: int) -> None:
            request = _ChunkRequest(
                archive_id=archive_id,
                object_id=stored_object.object_id,
                index=index,
                is_verification=is_verification,
                is_offloading=is_offloading,
            )
            outcomes.append(await self._request_chunk(stored_object, request))

        window, chunks = (
            self._verification_window if is_verification else self._copy_window,
            stored_object.chunks,
        )
        await window.run_for_each(request_chunk, indices, lambda index: chunks[index].size)
        return outcomes

    async def _request_chunk(self, stored_object: StoredObject, request: _ChunkRequest) -> ChunkOutcome:
        """Ask the chunk's holders in turn, the least loaded first, until one succeeds."""
        object_id, index, body = request.object_id, request.index, request.model_dump_json()
        names = self._storage.get_chunk_nodes(stored_object, index)
        message = f"No live node holds chunk {index} of object {object_id}."
        names.sort(key=lambda name: (self._requested_bytes[name], random.random()))
        for node in filter(None, map(self._membership.get_node, names)):
            self._requested_bytes[node.name] += stored_object.chunks[index].size
            try:
                content = await self._peers.request_bytes(
                    node, "POST", _PATH, data=body, timeout_seconds=_TIMEOUT_SECONDS
                )
            except FedmergeError as error:
                message = f"Node {node.name}: {error.message}"
            else:
                return ChunkOutcome.decode_stored(content)
            finally:
                self._requested_bytes[node.name] -= stored_object.chunks[index].size
        await self._storage.get_object(object_id)
        raise UnavailableError("archive_unavailable", message)

    async def _handle_request(self, request: web.Request) -> web.Response:
        chunk_request = _ChunkRequest.decode_stored(await request.read())
        return web.json_response(text=(await self._transfer_chunk(chunk_request)).model_dump_json())

    async def _transfer_chunk(self, request: _ChunkRequest) -> ChunkOutcome:
        """Only the transfers hold a part of the budget, so the reads of concurrent requests are batched."""
        (archive, record), stored_object = await asyncio.gather(
            self._storage.archive_source.open_archive(request.archive_id),
            self._storage.get_object(request.object_id),
        )
        outcome = await self._transfer_file(archive, record, stored_object, request, is_copy=False)
        is_offloaded = request.is_offloading or stored_object.is_offloaded
        if request.is_verification and is_offloaded and stored_object.is_version_file:
            copy = await self._transfer_file(archive, record, stored_object, request, is_copy=True)
            is_intact = (all if request.is_offloading else any)((outcome.is_intact, copy.is_intact))
            return ChunkOutcome(problem=outcome.problem or copy.problem, is_intact=is_intact)
        return outcome

    async def _transfer_file(
        self,
        archive: Archive,
        record: ArchiveRecord,
        stored_object: StoredObject,
        request: _ChunkRequest,
        is_copy: bool,
    ) -> ChunkOutcome:
        """An absent second copy is written without a ``problem``, because no earlier step has written it.

        A failed read that shows no damage is no ``problem`` either. The file is written again if the chunk
        has another source, and otherwise the read's ``UnavailableError`` is raised.
        """
        index, problem, is_new = request.index, None, False
        read_error: UnavailableError | None = None

        async def find_error() -> FedmergeError | None:
            async with self._reserve_transfer(stored_object.chunks[index].size):
                return await _find_error(archive, stored_object, index, is_copy)

        if request.is_verification:
            try:
                if (error := await find_error()) is None:
                    return ChunkOutcome()
                problem, is_new = error.message, is_copy and isinstance(error, NotFoundError)
            except UnavailableError as unavailable:
                if record.is_paused or isinstance(unavailable.__cause__, TimeoutError):
                    raise
                read_error = unavailable
            if record.is_paused:
                await archive.read_identity()  # An unmounted directory is an outage, not damage.
                return ChunkOutcome(problem=None if is_new else problem, is_intact=False)
        await archive.check_identity(record.identity)
        async with self._reserve_transfer(stored_object.chunks[index].size):
            try:
                payload = await self._storage.open_background_chunk(stored_object, index)
            except UnavailableError as source_error:
                if problem is None:
                    raise read_error or source_error from None
                return ChunkOutcome(problem=problem, is_intact=False)
            await archive.write_file(format_chunk_name(request.object_id, index, is_copy), payload)
            del payload
        await self._undo_write_if_deleted(archive, request.object_id)
        if request.is_verification and (error := await find_error()):
            return ChunkOutcome(problem=problem or error.message, is_intact=False)
        return ChunkOutcome(problem=None if is_new else problem)

    @asynccontextmanager
    async def _reserve_transfer(self, size: int) -> AsyncIterator[None]:
        async with self._pacing_lock:
            if self._storage.get_idle_seconds() < _MIN_IDLE_SECONDS:
                await asyncio.sleep(max(size / _BUSY_BYTES_PER_SECOND, 1 / _BUSY_CHUNKS_PER_SECOND))
        async with self._budget.reserve_bytes("", size):
            yield

    async def _undo_write_if_deleted(self, archive: Archive, object_id: str) -> None:
        try:
            await self._storage.get_object(object_id)
        except NotFoundError:  # The coordinator's deletion may have preceded the write.
            await archive.delete_object(object_id)
            raise


async def _find_error(
    archive: Archive, stored_object: StoredObject, index: int, is_copy: bool = False
) -> FedmergeError | None:
    name = format_chunk_name(stored_object.object_id, index, is_copy)
    try:
        await read_chunk_file(archive, stored_object.chunks[index], name)
    except (IntegrityError, NotFoundError) as error:
        return error
    return None
