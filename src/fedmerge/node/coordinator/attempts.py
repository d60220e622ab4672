"""Durable attempts of a merge or a replay, so that one that kills its nodes does not do so in a loop.

A process that runs out of memory is killed without notice. So the coordinator records an attempt before it
starts, with the nodes' processes. It counts as a failure for as long as one of those neither answers nor has
recorded a graceful stop, so a pause or a partition stops counting when it ends.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Set
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from datetime import UTC, datetime

from fedmerge.errors import ConflictError, FedmergeError
from fedmerge.formats.merge_request import MergeRequest
from fedmerge.formats.spec import ModelSpec
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION
from fedmerge.metadata.keys import Key
from fedmerge.node import capacity
from fedmerge.node.context import NodeContext
from fedmerge.node.executor.coordinated_run import TaskInputError
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import GracefulStops, Interruption, MergeAttempts
from fedmerge.rounds.repository import Transaction

# After the first, second, ... failure. One lost node is an ordinary failover, and costs no delay.
RETRY_DELAYS_SECONDS = (0, 20, 120, 600, 3600)
# A crash counts for every running merge. Later attempts run one at a time, so that only its cause backs off.
_MAX_CONCURRENT_ATTEMPT_COUNT = 2
_MAX_GRACEFUL_STOP_COUNT = 16


def _get_stops_key(node_name: str) -> Key[GracefulStops]:
    return Key(f"graceful-stops/{node_name}", GracefulStops)


async def record_graceful_stop(node: NodeContext) -> None:
    """Call this while the process still answers heartbeats."""
    key = _get_stops_key(node.config.name)

    async def add_process(transaction: Transaction) -> None:
        stops = await transaction.read_record(key) or GracefulStops()
        process_ids = (*stops.process_ids, node.membership.process_id)[-_MAX_GRACEFUL_STOP_COUNT:]
        transaction.put_record(key, stops.model_copy(update={"process_ids": process_ids}))

    await node.repository.run_transaction(add_process)


def _update_interruptions(attempts: MergeAttempts, healthy_ids: Set[str], now: float) -> MergeAttempts:
    """End the unfinished attempt. ``healthy_ids`` are the processes that are known not to have crashed."""
    interruptions, known_ids = [], set(healthy_ids)
    for item in (*attempts.interruptions, Interruption(time=now, process_ids=attempts.process_ids)):
        # A successor's attempt can list a process whose loss it has not noticed yet. That crashed only once.
        if lost_ids := set(item.process_ids) - known_ids:
            interruptions.append(item.model_copy(update={"process_ids": tuple(sorted(lost_ids))}))
            known_ids |= lost_ids
    return attempts.model_copy(update={"process_ids": (), "interruptions": tuple(interruptions)})


def _get_retry_delay(failure_count: int) -> int:
    return RETRY_DELAYS_SECONDS[min(failure_count, len(RETRY_DELAYS_SECONDS)) - 1]


@asynccontextmanager
async def record_attempt(
    node: NodeContext,
    federation_name: str,
    activity_id: str,
    request: MergeRequest,
    spec: ModelSpec,
    is_early: bool = False,
    preparation: Awaitable[object] | None = None,
) -> AsyncIterator[None]:
    """Enter if the merge may run now, and otherwise raise a ``ConflictError`` that gives the cause.

    An attempt with ``is_early`` waits for uploads, so it is refused if it would make other retries wait.
    ``preparation`` runs beside the attempt's transaction. If it fails, the attempt does not count.
    """
    key, membership = FederationKeys(federation_name).get_attempts_key(activity_id), node.membership

    def get_smallest_memory() -> int:
        return capacity.list_memory_limits(membership)[0][0]

    def find_backoff_error(attempts: MergeAttempts, now: float) -> ConflictError | None:
        count, code = attempts.failure_count + len(attempts.interruptions), "merge_crashed"
        if not count or get_smallest_memory() > attempts.memory_bytes:
            return None
        message = f"Attempts that ran out of memory or lost a node: {count}."
        delay_seconds = _get_retry_delay(count)
        try:
            capacity.check_merge_fits(
                membership,
                spec,
                request.settings.importance,
                len(request.inputs),
                request.algorithm_version,
                needs_every_node=False,
                has_base=request.base is not None,
            )
        except ConflictError as error:
            code, message, delay_seconds = error.code, error.message, RETRY_DELAYS_SECONDS[-1]
        retry_time = max([attempts.failure_time, *(i.time for i in attempts.interruptions)]) + delay_seconds
        message += f" The next attempt is at {datetime.fromtimestamp(retry_time, UTC):%H:%M:%S} UTC."
        return ConflictError(code, message) if delay_seconds and now < retry_time else None

    async def start_attempt(transaction: Transaction) -> tuple[MergeAttempts, ConflictError | None]:
        """Return the record without this attempt, and the error if the attempt may not run."""
        nodes = membership.get_nodes_by_name()
        versions_by_process = {
            heartbeat.process_id: peer.algorithm_version
            for name, peer in nodes.items()
            if (heartbeat := membership.get_heartbeat(name))
        }
        _, record, stops = await asyncio.gather(
            transaction.read_federation(federation_name),  # No write may follow its deletion.
            transaction.read_record(key),
            asyncio.gather(*(node.repository.read_record(_get_stops_key(name)) for name in nodes)),
        )
        stored = record or MergeAttempts()
        healthy_ids = set(versions_by_process).union(*(item.process_ids for item in stops if item))
        changed = earlier = _update_interruptions(stored, healthy_ids, transaction.now)
        if (error := find_backoff_error(earlier, transaction.now)) is None:
            # A node of an earlier release runs no task, and records no graceful stop for its upgrade.
            process_ids = [i for i, v in versions_by_process.items() if (v or 0) >= NEWEST_ALGORITHM_VERSION]
            changed = earlier.model_copy(
                update={"process_ids": tuple(sorted(process_ids)), "memory_bytes": get_smallest_memory()}
            )
        if changed != stored:
            transaction.put_record(key, changed)
        return earlier, error

    async def fail_attempt(transaction: Transaction) -> None:
        attempts = await transaction.read_record(key)
        if attempts is not None and attempts.process_ids:
            changes = {"failure_count": attempts.failure_count + 1, "failure_time": transaction.now}
            transaction.put_record(key, attempts.model_copy(update={"process_ids": (), **changes}))

    async def withdraw_attempt(transaction: Transaction) -> None:
        if await transaction.read_record(key) not in (None, earlier):
            transaction.put_record(key, earlier)

    previous = await node.repository.read_record(key) or MergeAttempts()
    attempt_count = previous.failure_count + len(previous.interruptions) + bool(previous.process_ids)
    async with AsyncExitStack() as stack:
        if attempt_count >= _MAX_CONCURRENT_ATTEMPT_COUNT:
            if is_early:
                raise ConflictError(
                    "merge_crashed", f"Earlier attempts that did not finish: {attempt_count}."
                )
            # The holder may have stalled. A longer wait would cost more than a shared crash's backoff.
            with suppress(TimeoutError):
                async with asyncio.timeout(_get_retry_delay(attempt_count + 1)):
                    await stack.enter_async_context(node.merge_retry_lock)
        earlier, backoff_error = await node.repository.run_transaction(start_attempt)
        if backoff_error is not None:
            raise backoff_error
        try:
            if preparation is not None:
                await preparation
        except Exception:
            await node.repository.run_transaction(withdraw_attempt)
            raise
        try:
            yield
        except (MemoryError, FedmergeError) as error:
            if isinstance(error, MemoryError) or error.code in ("insufficient_memory", "merge_crashed"):
                await node.repository.run_transaction(fail_attempt)
            elif error.code == "chunk_unavailable" and not isinstance(error, TaskInputError):
                # No task ran, so a node that ends now has another cause.
                await node.repository.run_transaction(withdraw_attempt)
            raise
