"""Hands a coordinator's work to another node if its transfers stall. Their own timeouts take minutes."""

import asyncio
import logging
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from fedmerge.concurrency import cancel_tasks
from fedmerge.membership.transfers import STALL_TIMEOUT_SECONDS
from fedmerge.node.context import NodeContext
from fedmerge.node.coordinator.election import Activities, ResignLease
from fedmerge.protocol.messages import ErrorDetail, MergeProgress
from fedmerge.rounds.records import MergeActivity

logger = logging.getLogger(__name__)


@asynccontextmanager
async def resign_on_stall(
    node: NodeContext, activities: Activities, activity_id: str, resign_lease: ResignLease
) -> AsyncIterator[None]:
    """Report each stall as the activity's error. The block continues, and its end removes the activity."""

    def get_progress() -> MergeProgress | None:
        return activities.get(activity_id, MergeActivity()).progress

    async def report_stalls() -> None:
        while True:
            names = await node.peers.transfers.wait_for_stall(get_progress)
            message = (
                f"The transfers between node {node.config.name} and {', '.join(names)} made no progress for "
                f"{STALL_TIMEOUT_SECONDS} s."
            )
            logger.warning("Merge %s is delayed: %s", activity_id, message)
            error = ErrorDetail(code="transfers_stalled", message=message)
            activities[activity_id] = MergeActivity(progress=get_progress(), error=error)
            resign_lease(activity_id)

    task = asyncio.create_task(report_stalls())
    try:
        yield
    finally:
        await cancel_tasks([task])
        activities.pop(activity_id, None)
