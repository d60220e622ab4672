"""A worker's part in storing a merge's files: it assembles, hashes and replicates some of their chunks."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence

import numpy as np
from aiohttp import web

from fedmerge.concurrency import run_for_each
from fedmerge.errors import FedmergeError, UnavailableError
from fedmerge.formats.byte_ranges import join_parts
from fedmerge.formats.dtypes import Array
from fedmerge.formats.tensor_file import get_array_bytes
from fedmerge.membership.peers import PeerClient
from fedmerge.membership.view import Membership
from fedmerge.merge.graph import Arrays
from fedmerge.node.executor import channel, messages
from fedmerge.node.executor.result_files import verify_arrays, verify_results
from fedmerge.node.executor.resumable_hash import hash_segment
from fedmerge.node.executor.worker_run import ResultUnavailableError, WorkerRun
from fedmerge.relay.bodies import BulkPayload, HttpBody
from fedmerge.storage.records import ChunkDescriptor
from fedmerge.storage.replica_file import describe_chunk
from fedmerge.storage.service import StorageService

PAYLOAD_NAME = "payload"


def describe_payload(payload: Arrays) -> ChunkDescriptor:
    chunk = describe_chunk(payload[PAYLOAD_NAME].data, (len(payload[PAYLOAD_NAME]),))
    verify_arrays([payload])
    return chunk


def hash_payload(command: messages.HashChunk, payload: Arrays) -> str:
    state = hash_segment(command.state, command.offset, payload[PAYLOAD_NAME].data, command.is_last)
    verify_arrays([payload])
    return state


def join_payload(parts: Sequence[memoryview]) -> Arrays:
    return {PAYLOAD_NAME: np.frombuffer(join_parts(parts), np.uint8)}


class OutputChunks:
    """An assembled chunk is a result of its run, so it has the same lifetime, and may move to a file."""

    def __init__(
        self,
        membership: Membership,
        peers: PeerClient,
        storage: StorageService,
        get_run: Callable[[str], WorkerRun],
    ) -> None:
        self._membership = membership
        self._peers = peers
        self._storage = storage
        self._get_run = get_run

    def add_routes(self, internal_app: web.Application) -> None:
        internal_app.router.add_post(channel.OUTPUT_PATH, self._handle_command)

    async def send_command(
        self,
        run_id: str,
        name: str,
        command: messages.OutputCommand,
        arrays: Arrays | None = None,
        read_timeout_seconds: float | None = None,
    ) -> tuple[messages.Message, Arrays]:
        """Return the reply of node ``name``, or raise a ``FedmergeError``."""
        if name == self._membership.local_node.name:
            return await self._execute_command(run_id, command, arrays or {})
        if (node := self._membership.get_node(name)) is None or self._peers.transfers.is_slow(name):
            raise UnavailableError("merge_failed", f"Node {name} is unknown, or its link is slow.")
        parts = [memoryview(part) for part in channel.encode_message(command, arrays)]
        try:
            async with self._peers.request(
                node,
                "POST",
                channel.OUTPUT_PATH.format(run_id=run_id),
                data=BulkPayload(parts) if arrays else b"".join(parts),
                read_timeout_seconds=read_timeout_seconds,
                is_transfer=True,
            ) as response:
                return await channel.read_message(HttpBody(response))
        except EOFError as error:
            raise UnavailableError("merge_failed", f"The reply of node {name} is incomplete.") from error

    async def assemble_payload(self, run_id: str, command: messages.AssembleChunk, inline: Arrays) -> Arrays:
        """Fetch the ranges with one request per holder. Raise ``ResultUnavailableError`` if one fails."""
        ranges_by_holder = defaultdict(list)
        for item in command.ranges:
            if isinstance(item, messages.ResultRange):
                ranges_by_holder[item.holder].append(item)
        remaining: dict[str | None, Array] = {None: inline[PAYLOAD_NAME]} if inline else {}

        async def fetch_ranges(holder: str) -> None:
            ranges = tuple(ranges_by_holder[holder])
            try:
                _, arrays = await self.send_command(
                    run_id, holder, messages.ReadRanges(ranges), None, channel.READ_TIMEOUT_SECONDS
                )
            except FedmergeError as error:
                raise ResultUnavailableError(holder, ranges[0].key, error) from error
            remaining[holder] = arrays[PAYLOAD_NAME]

        await run_for_each(fetch_ranges, ranges_by_holder, len(ranges_by_holder))
        parts = []
        for item in command.ranges:
            source, size = (None, item) if isinstance(item, int) else (item.holder, item.stop - item.start)
            parts.append(remaining[source][:size].data)
            remaining[source] = remaining[source][size:]
        return await asyncio.to_thread(join_payload, parts)

    async def _handle_command(self, request: web.Request) -> web.StreamResponse:
        try:
            command, arrays = await channel.read_message(HttpBody(request))
        except EOFError:
            raise web.HTTPBadRequest from None
        reply = await self._execute_command(request.match_info["run_id"], command, arrays)
        return await channel.send_message(request, *reply)

    async def _execute_command(
        self, run_id: str, command: messages.Message, arrays: Arrays
    ) -> tuple[messages.Message, Arrays]:
        run = self._get_run(run_id)
        match command:
            case messages.ReadRanges(ranges):
                results = {item.key: run.get_result(item.key) for item in ranges}
                return messages.TaskResult(PAYLOAD_NAME), await asyncio.to_thread(
                    _copy_ranges, ranges, results
                )
            case messages.AssembleChunk(key):
                if key not in run.results:
                    await run.wait_for_graph()
                    payload = await self.assemble_payload(run_id, command, arrays)
                    run.results[key] = await run.spiller.spill_result(payload)
                chunk = await asyncio.to_thread(describe_payload, run.get_result(key))
                return messages.ChunkAssembled(chunk), {}
            case messages.HashChunk(key):
                state = await asyncio.to_thread(hash_payload, command, run.get_result(key))
                return messages.ChunkHashed(state), {}
            case messages.StoreChunk(key, header, position):
                payload = run.get_result(key)
                holders = await self._storage.store_chunk(header, [payload[PAYLOAD_NAME].data], position)
                await verify_results(payload)
                return messages.ChunkStored(holders), {}
        raise UnavailableError("merge_failed", f"{command.type} is no command for an output chunk.")


def _copy_ranges(ranges: Iterable[messages.ResultRange], results: dict[str, Arrays]) -> Arrays:
    """The verification follows the copy, so it covers the returned bytes."""
    parts = (get_array_bytes(results[item.key][item.name])[item.start : item.stop] for item in ranges)
    payload = np.concatenate([np.frombuffer(part, np.uint8) for part in parts])
    verify_arrays(results.values())
    return {PAYLOAD_NAME: payload}
