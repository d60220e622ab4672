"""The inputs of a model that a restore has lost count again."""

import shutil

from fedmerge.client.repeated_changes import RepeatedChanges
from tests.archive.support import destroy_all_disks, run_archive_command, wait_until_archived
from tests.recovery.test_lost_files import read_object_ids
from tests.support.federations import start_federation
from tests.support.restores import restore_backup
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS


def test_unchanged_input_of_a_lost_model_is_no_copy(directory_url, start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 4, quorum=3, max_rounds_per_week=100)
    run_archive_command(cluster, "configure", directory_url)
    clients, base = list(federation.clients.values()), federation.run_round()
    updates = [federation.create_update(100 + index, base) for index in range(4)]
    model_id = read_object_ids(cluster, federation, federation.run_round(updates).number)["model"]
    wait_until_archived(cluster)
    destroy_all_disks(cluster)
    shutil.rmtree(tmp_path / "off site" / "objects" / model_id)
    restore_backup(cluster, "--from-archive", directory_url)
    federation.operator.confirm_members()

    monkeypatch.setattr(RepeatedChanges, "blind_update", lambda _, update, chain: update)
    receipts = [client.upload(update) for client, update in zip(clients[:3], updates, strict=False)]
    federation.operator.change_round(deadline_seconds=0.1, round_number=receipts[0].round)
    version = clients[0].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS)
    assert [item.digest for item in version.manifest.inputs] == [update.digest for update in updates[:3]]
    late = federation.run_round([*(federation.create_update(i, version) for i in range(3)), updates[3]])
    assert late.manifest.inputs[3].digest == updates[3].digest
