"""A coordinator that lacks the model's arrays repeats a failed publication."""

import re

import pytest

from fedmerge import Update, create_mlp_spec, merge_updates
from tests.node.test_coordinator_faults import ControlledCluster
from tests.node.test_early_merge import read_logs
from tests.support.federations import create_random_update, start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

SPEC = create_mlp_spec((9000, 500, 10))  # Two chunks.


@pytest.mark.parametrize("loses_replicas", [False, True])
def test_model_is_published_after_a_failed_commit(tmp_path, loses_replicas):
    arrays = create_random_update(SPEC, 0, "diagonal").arrays
    updates = [Update(arrays, 100 + index) for index in range(3)]
    with ControlledCluster(tmp_path / "cluster", node_count=2) as cluster:
        federation = start_federation(cluster, tmp_path, 3, spec=SPEC, importance="diagonal")
        controls = [cluster.write_control(f"{name}.no-commit", "/versions/") for name in cluster.nodes]
        clients = list(federation.clients.values())
        receipts = [client.upload(update) for client, update in zip(clients, updates, strict=True)]
        wait_until(lambda: "cannot be published yet: No quorum" in read_logs(cluster), "a failed publication")
        if loses_replicas:
            object_id = re.findall(r"Stored (\w+) in 2 chunks", read_logs(cluster))[0]
            replica_paths = list(cluster.data_directory.glob(f"nodes/*/**/chunks/{object_id}.1"))
            assert replica_paths
            for path in replica_paths:
                path.unlink()
        for path in controls:
            path.unlink()
        version = clients[0].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS)
        federation.operator.download_model(version, tmp_path / "model")  # This verifies the digest.
    assert version.model_digest == merge_updates(SPEC, updates, thread_count=1).model_digest
