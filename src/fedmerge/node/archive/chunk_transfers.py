"""Copies chunks to the archive and verifies them. Their holders do that, so all nodes' links are used."""

import asyncio
import random
from functools import partial

from aiohttp import web

from fedmerge.archive.files import Archive, format_chunk_name
from fedmerge.concurrency import run_for_each
from fedmerge.errors import FedmergeError, IntegrityError, NotFoundError, UnavailableError
from fedmerge.formats.schema import Schema
from fedmerge.membership.peers import PeerClient
from fedmerge.membership.view import Membership
from fedmerge.storage.archived_chunks import read_archived_chunk
from fedmerge.storage.records import ObjectId, StoredObject
from fedmerge.storage.service import StorageService

_PATH = "/internal/archive/chunks"
_MAX_NODE_TRANSFER_COUNT = 2  # It bounds the memory and the cores that a concurrent merge loses.
_CHUNK_CONCURRENCY = 8
_TIMEOUT_SECONDS = 600.0


class _ChunkRequest(Schema):
    archive_id: str
    object_id: ObjectId
    index: int
    is_verification: bool


class ChunkOutcome(Schema):
    """``problem`` describes a missing or damaged file. With ``is_intact``, the archive has the chunk now."""

    problem: str | None = None
    is_intact: bool = True


class ChunkTransfers:
    def __init__(self, storage: StorageService, membership: Membership, peers: PeerClient) -> None:
        self._storage = storage
        self._membership = membership
        self._peers = peers
        self._permits = asyncio.Semaphore(_MAX_NODE_TRANSFER_COUNT)

    def add_routes(self, internal_app: web.Application) -> None:
        internal_app.router.add_post(_PATH, self._handle_request)

    async def copy_object(self, archive_id: str, stored_object: StoredObject) -> None:
        """Raise ``NotFoundError`` if the object was deleted."""
        request_chunk = partial(self._request_chunk, archive_id, stored_object, False)
        await run_for_each(request_chunk, range(len(stored_object.chunks)), _CHUNK_CONCURRENCY)

    async def verify_object(self, archive_id: str, stored_object: StoredObject) -> list[ChunkOutcome]:
        """Read each archived chunk, and rewrite it if necessary and possible. Return those with a problem."""
        outcomes: list[ChunkOutcome] = []

        async def verify_chunk(index: int) -> None:
            outcomes.append(await self._request_chunk(archive_id, stored_object, True, index))

        await run_for_each(verify_chunk, range(len(stored_object.chunks)), _CHUNK_CONCURRENCY)
        return [outcome for outcome in outcomes if outcome.problem]

    async def write_chunk(
        self, archive_id: str, stored_object: StoredObject, index: int, payload: memoryview
    ) -> None:
        """Archive a chunk that no node holds, and read it back. Raise ``NotFoundError`` after a deletion."""
        archive, record = await self._storage.archive_source.open_archive(archive_id)
        await archive.check_identity(record.identity)
        await self._write_unless_deleted(archive, stored_object.object_id, index, payload)
        if problem := await _find_problem(archive, stored_object, index):
            raise IntegrityError("archive_corrupt", problem)

    async def _request_chunk(
        self, archive_id: str, stored_object: StoredObject, is_verification: bool, index: int
    ) -> ChunkOutcome:
        """Ask the chunk's holders in turn, until one succeeds."""
        object_id, names = stored_object.object_id, self._storage.get_chunk_nodes(stored_object, index)
        body = _ChunkRequest(
            archive_id=archive_id, object_id=object_id, index=index, is_verification=is_verification
        ).model_dump_json()
        message = f"No live node holds chunk {index} of object {object_id}."
        for node in filter(None, map(self._membership.get_node, random.sample(names, len(names)))):
            try:
                content = await self._peers.request_bytes(
                    node, "POST", _PATH, data=body, timeout_seconds=_TIMEOUT_SECONDS
                )
            except FedmergeError as error:
                message = f"Node {node.name}: {error.message}"
            else:
                return ChunkOutcome.decode_stored(content)
        await self._storage.get_object(object_id)
        raise UnavailableError("archive_unavailable", message)

    async def _handle_request(self, request: web.Request) -> web.Response:
        chunk_request = _ChunkRequest.decode_stored(await request.read())
        async with self._permits:
            return web.json_response(text=(await self._transfer_chunk(chunk_request)).model_dump_json())

    async def _transfer_chunk(self, request: _ChunkRequest) -> ChunkOutcome:
        archive, record = await self._storage.archive_source.open_archive(request.archive_id)
        stored_object, problem = await self._storage.get_object(request.object_id), None
        if request.is_verification:
            if (problem := await _find_problem(archive, stored_object, request.index)) is None:
                return ChunkOutcome()
            if record.is_paused:
                await archive.read_identity()  # An unmounted directory is an outage, not damage.
                return ChunkOutcome(problem=problem, is_intact=False)
        await archive.check_identity(record.identity)
        try:
            payload = await self._storage.open_chunk(stored_object, request.index)
        except UnavailableError:
            if problem is None:
                raise
            return ChunkOutcome(problem=problem, is_intact=False)
        await self._write_unless_deleted(archive, request.object_id, request.index, payload)
        is_intact = problem is None or await _find_problem(archive, stored_object, request.index) is None
        return ChunkOutcome(problem=problem, is_intact=is_intact)

    async def _write_unless_deleted(
        self, archive: Archive, object_id: str, index: int, payload: memoryview
    ) -> None:
        await archive.write_file(format_chunk_name(object_id, index), payload)
        try:
            await self._storage.get_object(object_id)
        except NotFoundError:  # The coordinator's deletion may have preceded the write.
            await archive.delete_object(object_id)
            raise


async def _find_problem(archive: Archive, stored_object: StoredObject, index: int) -> str | None:
    try:
        await read_archived_chunk(archive, stored_object, index)
    except (IntegrityError, NotFoundError) as error:
        return error.message
    return None
