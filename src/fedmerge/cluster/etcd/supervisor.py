"""Everything that a node does for etcd, on a thread and an event loop of its own.

A busy API loop then delays neither admission nor a restart, and the thread outlives the etcd process, whose
parent-death signal is tied to the thread that started it.
"""

import asyncio
import logging
from collections.abc import Collection
from contextlib import AsyncExitStack

from fedmerge.cluster.etcd.announcements import announce_periodically, create_announcement_route
from fedmerge.cluster.etcd.members import MemberClient
from fedmerge.cluster.etcd.process import find_etcd
from fedmerge.cluster.etcd.space import CHECK_INTERVAL_SECONDS, SpaceReclaimer
from fedmerge.cluster.etcd.voter import Voter
from fedmerge.cluster.etcd.voter_api import serve_routes
from fedmerge.cluster.etcd.voter_list import VoterListUpdater
from fedmerge.concurrency import cancel_tasks, repeat_step
from fedmerge.errors import FedmergeError
from fedmerge.metadata.etcd import EtcdStore
from fedmerge.node.config import NodeConfig

logger = logging.getLogger(__name__)


async def supervise_etcd(config: NodeConfig, lost_urls: Collection[str] = ()) -> None:
    """Run until cancelled, and return only after the etcd member has stopped."""
    loop = asyncio.new_event_loop()
    task = loop.create_task(_run_components(config, lost_urls))
    thread = asyncio.ensure_future(asyncio.to_thread(loop.run_until_complete, asyncio.wait([task])))
    try:
        await asyncio.shield(thread)
    finally:
        loop.call_soon_threadsafe(task.cancel)
        await thread
        loop.close()
    task.result()


async def _run_components(config: NodeConfig, lost_urls: Collection[str]) -> None:
    gateway = config.create_etcd_gateway()
    client, store = MemberClient(gateway), EtcdStore(gateway)
    voter_list_updater = VoterListUpdater(config, client, store)
    tasks: list[asyncio.Task[None]] = [asyncio.create_task(voter_list_updater.update_periodically())]
    try:
        if config.candidate_url is not None:
            voter = Voter(config, client, store, voter_list_updater, lost_urls)
            await _run_voter(config, voter, client, voter_list_updater)
        await tasks[0]
    finally:
        await cancel_tasks(tasks)
        await gateway.close()


async def _run_voter(
    config: NodeConfig, voter: Voter, client: MemberClient, updater: VoterListUpdater
) -> None:
    """Return only if the node cannot run etcd, and its bundle does not require that."""
    reclaimer = SpaceReclaimer(config, client.gateway)
    async with AsyncExitStack() as stack:
        try:
            find_etcd()
            routes = [*voter.create_routes(), reclaimer.create_route(), create_announcement_route(updater)]
            await stack.enter_async_context(serve_routes(config, routes))
        except (FedmergeError, OSError) as error:
            if config.etcd_url is not None:
                raise
            logger.warning("This node cannot replace a failed voter: %s", error)
            return
        steps = (
            announce_periodically(config, updater),
            repeat_step(reclaimer.reclaim_space, CHECK_INTERVAL_SECONDS),
        )
        stack.push_async_callback(cancel_tasks, [asyncio.create_task(step) for step in steps])
        await voter.supervise_member()
