import asyncio
import time

from fedmerge.metadata.keys import LEASE_PATH
from fedmerge.metadata.store import Put
from fedmerge.node.coordinator.election import Lease
from tests.support.federations import start_federation


def test_cluster_time_does_not_step_back_when_all_nodes_restart(start_cluster, tmp_path):
    """The last coordinator's clock was an hour ahead, so the stored deadlines and retry times are too."""
    cluster = start_cluster(node_count=2)
    cluster.kill(*cluster.nodes)
    lease = Lease(node=min(cluster.nodes), process_id="ended", time=time.time() + 3600)

    async def write_lease():
        async with cluster.nodes[lease.node].config.create_store() as store:
            await store.commit([], [Put(LEASE_PATH, lease.model_dump_json().encode())])

    asyncio.run(write_lease())
    cluster.start(*cluster.nodes)
    cluster.wait_until_ready()
    version = start_federation(cluster, tmp_path).run_round()
    assert version.manifest.published_at.timestamp() >= lease.time
