"""Everything that a node does for etcd, on a thread and an event loop of its own.

A busy API loop then delays neither admission nor a restart, and the thread outlives the etcd process, whose
parent-death signal is tied to the thread that started it.
"""

import asyncio
from collections.abc import Collection

from fedmerge.cluster.etcd.members import MemberClient
from fedmerge.cluster.etcd.process import find_etcd
from fedmerge.cluster.etcd.space import CHECK_INTERVAL_SECONDS, SpaceReclaimer
from fedmerge.cluster.etcd.voter import Voter
from fedmerge.cluster.etcd.voter_api import serve_routes
from fedmerge.cluster.etcd.voter_list import VoterListUpdater
from fedmerge.concurrency import cancel_tasks, repeat_step
from fedmerge.metadata.etcd import EtcdStore
from fedmerge.node.config import NodeConfig


async def supervise_etcd(config: NodeConfig, lost_urls: Collection[str] = ()) -> None:
    """Run until cancelled, and return only after the etcd member has stopped."""
    if config.etcd_url is not None:
        find_etcd()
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
        if config.etcd_url is None:
            await tasks[0]
        else:
            voter = Voter(config, client, store, voter_list_updater, lost_urls)
            reclaimer = SpaceReclaimer(config, gateway)
            async with serve_routes(config, [*voter.create_routes(), reclaimer.create_route()]):
                tasks.append(asyncio.create_task(voter.announce_periodically()))
                tasks.append(
                    asyncio.create_task(repeat_step(reclaimer.reclaim_space, CHECK_INTERVAL_SECONDS))
                )
                await voter.supervise_member()
    finally:
        await cancel_tasks(tasks)
        await gateway.close()
