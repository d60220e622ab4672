"""Checks the node's own etcd member. Requests fail over to the other voters, which hides its failure."""

import asyncio
from pathlib import Path

from fedmerge.concurrency import repeat_step
from fedmerge.node.context import NodeContext
from fedmerge.node.slow_voters import observe_links

_CHECK_INTERVAL_SECONDS = 3.0


async def monitor_voter(node: NodeContext) -> None:
    """Set ``is_voter_failing`` in the node's heartbeat after two failed reads in a row. Observe the links."""
    if (url := node.config.candidate_url) is None:
        return
    has_failed = False

    async def check_voter() -> None:
        nonlocal has_failed
        had_failed = has_failed
        # Without its revocation list, etcd refuses new connections but still serves the gateway's open one.
        has_failed = node.membership.local_node.is_voter and (
            _has_read_error(node.config.crl_path) or not await gateway.find_current_members([url])
        )
        node.membership.is_voter_failing = had_failed and has_failed

    async with node.config.create_etcd_gateway() as gateway, asyncio.TaskGroup() as tasks:
        tasks.create_task(repeat_step(check_voter, _CHECK_INTERVAL_SECONDS))
        tasks.create_task(observe_links(node, gateway, url))


def _has_read_error(crl_path: Path) -> bool:
    """A missing file does not count, because the node replaces it."""
    try:
        crl_path.read_bytes()
    except OSError as error:
        return not isinstance(error, FileNotFoundError)
    return False
