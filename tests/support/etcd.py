"""etcd clusters without the rest of the node."""

from contextlib import contextmanager

from fedmerge.cluster.etcd.process import get_member_directory
from fedmerge.cluster.etcd.wal import read_log_position
from fedmerge.errors import FedmergeError
from fedmerge.node.config import NodeConfig
from tests.support.cluster import FaultCluster
from tests.support.waiting import wait_until_async


@contextmanager
def run_voters(directory, voter_count=3, bind_address=None):
    """Start ``fedmerge node --metadata-only`` for each voter. The cluster is not ready yet on entry."""
    cluster = FaultCluster(directory, voter_count, "etcd")
    try:
        cluster.prepare()
        for node in cluster.nodes.values():
            node.command.append("--metadata-only")
            if bind_address:
                config = NodeConfig.read_unresolved(node.config_path)
                config.model_copy(update={"bind_address": bind_address}).save(node.config_path)
            node.start()
        yield cluster
    finally:
        cluster.kill(*cluster.nodes)
        cluster.close()


def connect_gateway(cluster):
    return next(iter(cluster.nodes.values())).config.create_etcd_gateway()


async def wait_for_voters(cluster, *names):
    """Wait until each of ``names`` (default: all) serves linearizable reads."""
    urls = [cluster.nodes[name].config.candidate_url for name in names or cluster.nodes]
    async with connect_gateway(cluster) as gateway:

        async def are_current():
            return await gateway.find_current_members(urls) == urls

        await wait_until_async(are_current, f"the voters {urls}")


async def wait_for_log(cluster, name):
    """Wait until the log on the disk of voter ``name`` has every commit. A quorum need not include it."""
    await wait_for_voters(cluster, name)
    config = cluster.nodes[name].config
    async with connect_gateway(cluster) as gateway:
        status = await gateway.call_member(config.candidate_url, "/v3/maintenance/status", {})
    directory, commit_index = get_member_directory(config), int(status["raftIndex"])
    await wait_until_async(lambda: read_log_position(directory)[1] >= commit_index, f"the log of {name}")


async def find_leader(cluster):
    """Return the name of a running node whose etcd member is the leader."""
    async with connect_gateway(cluster) as gateway:

        async def query_members():
            for node in cluster.nodes.values():
                try:
                    status = await gateway.call_member(
                        node.config.candidate_url, "/v3/maintenance/status", {}
                    )
                except FedmergeError:
                    continue
                if status.get("leader") == status["header"]["member_id"]:
                    return node.name
            return None

        return await wait_until_async(query_members, "an etcd leader")
