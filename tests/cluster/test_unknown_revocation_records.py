"""Only a node that the recovered metadata lacks has the record of a revocation."""

import pytest

from fedmerge import Client
from fedmerge.protocol.tokens import hash_token
from tests.cluster import test_operations
from tests.cluster.test_operations import HOSTS
from tests.cluster.test_restored_history import run_cluster_command
from tests.cluster.test_revocations import assert_revoked, start_metadata_only
from tests.support.commands import run_json_command
from tests.support.federations import start_federation
from tests.support.waiting import wait_until

cluster = test_operations.cluster

ADDED_HOST = "127.0.0.4"


@pytest.mark.xfail(reason="A recovery cannot ask a node whose address it does not know.")
def test_forced_quorum_takes_a_revocation_from_a_node_that_was_added_later(cluster, tmp_path):
    federation, (survivor, *lost_voters) = start_federation(cluster, tmp_path, 3), HOSTS
    port = cluster.nodes[survivor].config.api_port
    survivor_record_path = cluster.nodes[survivor].config.revocation_file
    wait_until(lambda: survivor_record_path.exists() and federation.name in survivor_record_path.read_text())
    cluster.nodes[survivor].stop()
    run_json_command("cluster", "add-node", ADDED_HOST, "--port", port, "--cluster-dir", cluster.bundles.path)
    added = cluster.add_node(cluster.bundles.get_config_path(ADDED_HOST))
    added.start()
    rotated = Client(federation.operator.rotate_token("member-00", tmp_path / "new"))
    wait_until(added.config.revocation_file.exists)
    wait_until(lambda: hash_token(rotated.credentials.token) in added.config.revocation_file.read_text())
    cluster.kill(ADDED_HOST)
    for name in lost_voters:
        cluster.delete_disk(name)
        cluster.nodes[name].config.revocation_file.unlink()

    start_metadata_only(added)
    run_cluster_command(cluster, "force-quorum")
    cluster.kill(ADDED_HOST)
    cluster.restart(*HOSTS)
    assert_revoked(federation.clients["member-00"])
