"""Durable attempts of a merge or a replay, so that one that kills its nodes does not do so in a loop.

A process that runs out of memory is killed without notice. So the coordinator records an attempt before it
starts, with the nodes' processes. The next attempt counts it as a failure if one of those has ended.
"""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from datetime import UTC, datetime

from fedmerge.errors import ConflictError, FedmergeError
from fedmerge.formats.merge_request import MergeRequest
from fedmerge.formats.spec import ModelSpec
from fedmerge.node import capacity
from fedmerge.node.context import NodeContext
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import MergeAttempts
from fedmerge.rounds.repository import Transaction

# After the first, second, ... failure. One lost node is an ordinary failover, and costs no delay.
RETRY_DELAYS_SECONDS = (0, 20, 120, 600, 3600)


@asynccontextmanager
async def record_attempt(
    node: NodeContext, federation_name: str, activity_id: str, request: MergeRequest, spec: ModelSpec
) -> AsyncIterator[None]:
    """Enter if the merge may run now, and otherwise raise a ``ConflictError`` that gives the cause."""
    key, membership = FederationKeys(federation_name).get_attempts_key(activity_id), node.membership

    def add_failure(attempts: MergeAttempts, now: float) -> MergeAttempts:
        count, code = attempts.failure_count + 1, "merge_crashed"
        message = f"Attempts that ran out of memory or lost a node: {count}."
        delay_seconds = RETRY_DELAYS_SECONDS[min(count, len(RETRY_DELAYS_SECONDS)) - 1]
        try:
            capacity.check_merge_fits(
                membership, spec, request.settings.importance, len(request.inputs), request.algorithm_version
            )
        except ConflictError as error:
            code, message, delay_seconds = error.code, error.message, RETRY_DELAYS_SECONDS[-1]
        message += f" The next attempt is at {datetime.fromtimestamp(now + delay_seconds, UTC):%H:%M:%S} UTC."
        changes = {"failure_count": count, "process_ids": (), "retry_time": now + delay_seconds}
        return attempts.model_copy(update=changes | {"error_code": code, "error_message": message})

    async def start_attempt(transaction: Transaction) -> tuple[MergeAttempts, bool]:
        """Return the record without this attempt, and whether the attempt may run."""
        await transaction.read_federation(federation_name)  # No write may follow its deletion.
        stored = await transaction.read_record(key) or MergeAttempts()
        heartbeats = map(membership.get_heartbeat, membership.get_nodes_by_name())
        process_ids = {heartbeat.process_id for heartbeat in heartbeats if heartbeat}
        earlier = (
            stored if process_ids.issuperset(stored.process_ids) else add_failure(stored, transaction.now)
        )
        memory_bytes, _ = capacity.find_smallest_memory(membership)
        is_due = transaction.now >= earlier.retry_time or memory_bytes > earlier.memory_bytes
        changes = {"process_ids": tuple(sorted(process_ids)), "memory_bytes": memory_bytes, "retry_time": 0.0}
        changed = earlier.model_copy(update=changes) if is_due else earlier
        if changed != stored:
            transaction.put_record(key, changed)
        return earlier, is_due

    async def fail_attempt(transaction: Transaction) -> None:
        attempts = await transaction.read_record(key)
        if attempts is not None and attempts.process_ids:
            transaction.put_record(key, add_failure(attempts, transaction.now))

    async def withdraw_attempt(transaction: Transaction) -> None:
        if await transaction.read_record(key) not in (None, earlier):
            transaction.put_record(key, earlier)

    earlier, is_due = await node.repository.run_transaction(start_attempt)
    if not is_due:
        raise ConflictError(earlier.error_code, earlier.error_message)
    try:
        yield
    except (MemoryError, FedmergeError) as error:
        if isinstance(error, MemoryError) or error.code in ("insufficient_memory", "merge_crashed"):
            await node.repository.run_transaction(fail_attempt)
        elif error.code == "chunk_unavailable":  # No task ran, so a node that ends now has another cause.
            await node.repository.run_transaction(withdraw_attempt)
        raise
