"""``lost_federations`` lists each name once, and omits the losses that precede the backup."""

from fedmerge.client import OperatorClient
from tests.cluster.test_empty_store import wait_for_federation
from tests.cluster.test_restored_history import restore_backup, run_cluster_command
from tests.support.federations import SMALL_SPEC, start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS


def test_restore_omits_a_federation_that_was_lost_before_its_backup(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "before-creation")
    name = start_federation(cluster, tmp_path).name
    wait_for_federation(cluster, name)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "after-creation")
    assert restore_backup(cluster, tmp_path / "before-creation")["lost_federations"] == [name]
    run_cluster_command(cluster, "backup", "--output", tmp_path / "after-loss")
    assert restore_backup(cluster, tmp_path / "after-loss")["lost_federations"] == []

    # The federation exists again, so the next restore loses it a second time.
    assert restore_backup(cluster, tmp_path / "after-creation")["lost_federations"] == []
    wait_for_federation(cluster, other_name := start_federation(cluster, tmp_path).name)
    assert restore_backup(cluster, tmp_path / "after-loss")["lost_federations"] == sorted([name, other_name])


def test_restore_lists_a_reused_name_once(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    federation = start_federation(cluster, tmp_path)
    wait_for_federation(cluster, federation.name)
    restore_backup(cluster, tmp_path / "backup")
    operator = OperatorClient(cluster.operator_config_path, retry_timeout_seconds=DEFAULT_TIMEOUT_SECONDS)
    operator.create_federation(federation.name, SMALL_SPEC, ["a", "b", "c"], 3, 3600, tmp_path / "members")
    wait_for_federation(cluster, operator.get_federation().id)
    assert restore_backup(cluster, tmp_path / "backup")["lost_federations"] == [federation.name]
