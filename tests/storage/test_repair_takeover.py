"""An object is repaired although the first nodes in its order answer heartbeats and repair nothing."""

import pytest

from fedmerge.errors import UnavailableError
from tests.storage.storage_cluster import wait_for_replicas

pytestmark = pytest.mark.anyio


async def test_last_node_in_rank_repairs_if_the_others_cannot_reach_the_store(start_cluster, monkeypatch):
    cluster = await start_cluster(
        node_count=4, repair_delay_seconds=0, repair_takeover_seconds=0.2, third_replica_idle_seconds=3600
    )
    upload = await cluster.store_upload()
    record = await cluster.get_storage("node0").get_object(upload.object_id)
    stopped_name = record.replicas[0][0]
    maintenances = {name: node.storage._maintenance for name, node in cluster.nodes.items()}
    names = sorted(cluster.nodes.keys() - {stopped_name}, key=lambda n: maintenances[n]._get_rank(record))

    async def fail_repair(*_):
        raise UnavailableError("metadata_unavailable", "No quorum of etcd voters answered.")

    for name in names[:-1]:
        monkeypatch.setattr(maintenances[name]._repairer, "repair_object", fail_repair)
    await cluster.stop_node(stopped_name)
    await wait_for_replicas(cluster, upload, set(names))
