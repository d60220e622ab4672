"""Finds a slow node from the fast side of its link, and moves etcd's leadership off it.

A slow coordinator loses most answers to its own measurement, and a slow leader delays every node's requests.
"""

from contextlib import suppress

from fedmerge.concurrency import repeat_step
from fedmerge.errors import FedmergeError
from fedmerge.metadata.etcd_gateway import EtcdGateway
from fedmerge.node.context import NodeContext

_CHECK_INTERVAL_SECONDS = 0.25
_OBSERVER_COUNT = 2  # One of them can be the slow node.


async def observe_links(node: NodeContext, gateway: EtcdGateway, url: str) -> None:
    """The first fast voters by name measure the links after a late heartbeat, and replace a slow leader."""
    membership = node.membership

    async def check_links() -> None:
        voters = {record.name: record.etcd_url for record in membership.list_nodes() if record.is_voter}
        slow_names = set(filter(membership.is_link_slow, voters))
        fast_names = sorted(filter(membership.is_live, voters.keys() - slow_names))
        if slow_names and fast_names[:1] == [node.config.name]:
            with suppress(FedmergeError):
                for name in slow_names:
                    await gateway.transfer_leadership(str(voters[name]), url)
        if node.config.name in fast_names[:_OBSERVER_COUNT] and membership.has_late_heartbeats():
            await node.executor.link_monitor.detect_slow_nodes()

    await repeat_step(check_links, _CHECK_INTERVAL_SECONDS)
