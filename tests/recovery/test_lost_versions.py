"""After a loss of metadata, no version number recurs and no update from a lost version is merged."""

import asyncio
import hashlib
import shutil

import pytest

from fedmerge import Client
from fedmerge.client.monitoring import MonitoringClient
from fedmerge.errors import NotFoundError, UploadRejectedError
from tests.support.commands import run_json_command
from tests.support.etcd import wait_for_log
from tests.support.federations import start_federation
from tests.support.restores import revert_to_backup, run_cluster_command


def test_restore_skips_the_lost_numbers_and_refuses_updates_from_them(start_cluster, tmp_path, caplog):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=20)
    operator, client = federation.operator, federation.clients["member-00"]
    first, kept = federation.run_round(), federation.run_round()
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    lost = federation.run_round()

    for _ in range(2):  # The second restore of the same backup loses the versions after the first.
        revert_to_backup(cluster, tmp_path / "backup")
        restored = client.get_latest_version()
        assert restored.number > lost.number
        assert (restored.model_digest, restored.manifest.first_lost_version) == (kept.model_digest, 3)
        assert f"Version {lost.number} was lost" in caplog.text
        with pytest.raises(NotFoundError, match="restore"):
            client.get_version(lost.number)
        merged = federation.run_round()
        assert merged.number == restored.number + 1
        for base in (lost, lost.number):  # With and without the base digest.
            with pytest.raises(UploadRejectedError, match="lost in a restore"):
                client.upload(federation.create_update(0, base))
        lost = merged

    *_, restore, skip, rollback = operator.list_audit_entries()
    assert (restore.action, skip.action, rollback.action) == (
        "metadata_restored",
        "versions_skipped",
        "rolled_back",
    )
    assert restore.details == {
        "backup_digest": hashlib.sha256((tmp_path / "backup").read_bytes()).hexdigest(),
        "is_complete": False,
        "undo_revocations": True,
    }
    (overview,) = MonitoringClient(operator).get_report().federations
    assert [item.version for item in overview.versions] == [1, 2, restored.number, merged.number]
    newcomer = Client(federation.config_paths["member-01"], state_directory=tmp_path / "new-state")
    assert newcomer.verify_model(client.download_model(first)) == first
    rolled_back = operator.roll_back(1, round_number=operator.get_status().round)
    for version in (restored, merged, rolled_back):
        arguments = ("--version", version.number, "--config", cluster.operator_config_path)
        assert run_json_command("replay", *arguments)["matches"]


def test_restore_without_a_version_skips_the_lost_numbers_too(start_cluster, tmp_path, caplog):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3)
    client = federation.clients["member-00"]
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    lost = federation.run_round()
    revert_to_backup(cluster, tmp_path / "backup")

    assert (client.get_latest_version(), client.get_status().latest_version) == (None, None)
    assert caplog.text.count("Version 1 and all earlier versions were lost") == 1
    assert client._state.history.get_newest_entry() == (1, lost.manifest.digest)
    version = federation.run_round()
    assert version.number > lost.number
    assert client.verify_model(client.download_model()) == version
    with pytest.raises(UploadRejectedError, match="lost in a restore"):
        client.upload(federation.create_update(0, lost.number))
    assert federation.run_round().number == version.number + 1


def test_forced_quorum_skips_the_numbers_that_the_survivor_may_lack(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd")
    federation = start_federation(cluster, tmp_path, 3)
    kept = federation.run_round()
    survivor, *others = cluster.nodes
    asyncio.run(wait_for_log(cluster, survivor))
    cluster.kill(survivor)
    lost = federation.run_round()
    cluster.kill(*others)
    for name in others:
        for path in cluster.nodes[name].config.data_directory.glob("etcd*"):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    run_cluster_command(cluster, "force-quorum")
    cluster.restart(*cluster.nodes)

    restored = federation.clients["member-00"].get_latest_version()
    assert (restored.number > lost.number, restored.model_digest) == (True, kept.model_digest)
    assert "quorum_forced" in [entry.action for entry in federation.operator.list_audit_entries()]
