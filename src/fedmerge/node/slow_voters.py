"""Finds a slow node from the fast side of its link, and moves etcd's leadership off it.

A slow coordinator loses most answers to its own measurement, and a slow leader delays every node's requests.
"""

import asyncio
from contextlib import suppress

from fedmerge.concurrency import repeat_step
from fedmerge.errors import FedmergeError
from fedmerge.metadata.etcd_gateway import EtcdGateway
from fedmerge.node.context import NodeContext

_CHECK_INTERVAL_SECONDS = 0.25
_OBSERVER_COUNT = 2  # One of them can be the slow node.


async def observe_links(node: NodeContext, gateway: EtcdGateway, url: str) -> None:
    """The first fast voters by name measure the links after a late answer, and replace a slow leader."""
    membership = node.membership

    def get_voter_urls() -> dict[str, str]:
        return {record.name: str(record.etcd_url) for record in membership.list_nodes() if record.is_voter}

    def list_fast_names() -> list[str]:
        return [
            name
            for name in get_voter_urls()
            if membership.is_live(name) and not membership.is_link_slow(name)
        ]

    async def check_links() -> None:
        if node.config.name in list_fast_names()[:_OBSERVER_COUNT] and membership.has_late_answers():
            await node.executor.link_monitor.detect_slow_nodes()

    async def replace_slow_leader() -> None:
        urls, fast_names = get_voter_urls(), list_fast_names()
        with suppress(FedmergeError):
            if membership.is_link_slow(node.config.name) and fast_names:  # These requests stay off its link.
                await gateway.transfer_leadership(url, urls[fast_names[0]], status_url=url)
            elif fast_names[:1] == [node.config.name]:
                for name in filter(membership.is_link_slow, urls):
                    await gateway.transfer_leadership(urls[name], url)

    async with asyncio.TaskGroup() as group:
        for step in (check_links, replace_slow_leader):
            group.create_task(repeat_step(step, _CHECK_INTERVAL_SECONDS))
