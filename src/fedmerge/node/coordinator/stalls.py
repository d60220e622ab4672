"""Hands a coordinator's work to another node if that keeps failing, or its transfers are slow or stall."""

import asyncio
import logging
import math
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from fedmerge.concurrency import cancel_tasks
from fedmerge.errors import FedmergeError, UnavailableError
from fedmerge.membership.transfers import STALL_TIMEOUT_SECONDS
from fedmerge.node.context import NodeContext
from fedmerge.node.coordinator.election import Activities, ResignLease, is_lease_renewed
from fedmerge.node.coordinator.merging import describe_error
from fedmerge.protocol.messages import ErrorDetail, MergeProgress
from fedmerge.rounds.records import MergeActivity

logger = logging.getLogger(__name__)

METADATA_ERROR_CODES = ("metadata_unavailable", "outcome_unknown")
_RESIGNATION_TIMEOUT_SECONDS = 10.0
_LINK_CHECK_INTERVAL_SECONDS = 1.0
_MARK_POLL_INTERVAL_SECONDS = 0.1


def describe_delay(node: NodeContext, error: Exception) -> ErrorDetail:
    """A write fails at once on a link that drops large packets, so ``wait_for_stall`` misses it."""
    detail = describe_error(error)
    if detail.code == "insufficient_replicas" and node.peers.transfers.broken_names:
        return ErrorDetail(code="transfers_stalled", message=detail.message)
    return detail


class ResignationTimer:
    """Resigns once an activity has kept failing for causes that another coordinator may not have."""

    def __init__(self, node: NodeContext, activity_id: str, resign_lease: ResignLease) -> None:
        self._node = node
        self._activity_id = activity_id
        self._resign_lease = resign_lease
        self._resignation_time = math.inf

    def reset_timeout(self) -> None:
        self._resignation_time = math.inf

    async def record_failure(self, error: Exception) -> None:
        if isinstance(error, MemoryError):  # Of the node's own process, which holds the whole result.
            self._resign_lease(self._activity_id)
        elif not await self._may_depend_on_coordinator(error):
            self.reset_timeout()
        elif time.monotonic() >= self._resignation_time:
            self._resign_lease(self._activity_id)
        elif self._resignation_time == math.inf:
            self._resignation_time = time.monotonic() + _RESIGNATION_TIMEOUT_SECONDS

    async def _may_depend_on_coordinator(self, error: Exception) -> bool:
        if not isinstance(error, FedmergeError):
            return True
        if error.code in METADATA_ERROR_CODES:
            # The store works if the lease's small writes pass. This node may fail to send larger ones.
            return await is_lease_renewed(self._node)
        # Another coordinator would have the same backoff after a crash.
        return isinstance(error, UnavailableError) and error.code != "merge_crashed"


@asynccontextmanager
async def resign_on_stall(
    node: NodeContext, activities: Activities, activity_id: str, resign_lease: ResignLease
) -> AsyncIterator[None]:
    """Report each stall as the activity's error. The block continues, and its end removes the activity."""

    def get_progress() -> MergeProgress | None:
        return activities.get(activity_id, MergeActivity()).progress

    def is_running() -> bool:
        """Return False while the activity waits for its next attempt."""
        activity = activities.get(activity_id, MergeActivity())
        return bool(activity.progress or not activity.error)

    def report_and_resign(message: str) -> None:
        logger.warning("Merge %s is delayed: %s", activity_id, message)
        error = ErrorDetail(code="transfers_stalled", message=message)
        activities[activity_id] = MergeActivity(progress=get_progress(), error=error)
        resign_lease(activity_id)

    async def check_links() -> None:
        while True:
            await asyncio.sleep(_LINK_CHECK_INTERVAL_SECONDS)
            if is_running():
                await node.executor.link_monitor.detect_slow_nodes()

    async def report_slow_link() -> None:
        """Another node's mark can arrive while this node's own measurement still waits."""
        while True:
            await asyncio.sleep(_MARK_POLL_INTERVAL_SECONDS)
            if is_running() and node.membership.is_link_slow(node.config.name):
                report_and_resign(f"The link of node {node.config.name} is much slower than the others'.")
                await asyncio.sleep(_LINK_CHECK_INTERVAL_SECONDS)

    async def report_stalls() -> None:
        while True:
            names = await node.peers.transfers.wait_for_stall(get_progress)
            report_and_resign(
                f"The transfers between node {node.config.name} and {', '.join(names)} made no progress for "
                f"{STALL_TIMEOUT_SECONDS} s."
            )

    tasks = [asyncio.create_task(run()) for run in (report_stalls, check_links, report_slow_link)]
    try:
        yield
    finally:
        await cancel_tasks(tasks)
        activities.pop(activity_id, None)
