"""``cluster restore --from-archive`` after the loss of every disk."""

import hashlib
import shutil
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest

from fedmerge import Client, create_mlp_spec
from fedmerge.client import OperatorClient
from fedmerge.errors import UploadRejectedError
from tests.archive.support import (
    create_arguments,
    destroy_all_disks,
    list_alert_messages,
    list_files,
    open_backend,
    run_archive_command,
    wait_for_archive_error,
    wait_until_archived,
)
from tests.recovery.test_missing_logs import shift_clock
from tests.support.commands import assert_command_fails, run_json_command
from tests.support.federations import start_federation
from tests.support.restores import (
    assert_refused,
    restore_backup,
    revert_to_backup,
    run_cluster_command,
)
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS
from tests.torch.test_member import Alliance, create_batches, train_model


@pytest.mark.parametrize(
    ("metadata", "url"), [("sqlite", "directory_url"), ("etcd", "s3_url")], indirect=["url"]
)
def test_archive_restores_every_version_and_its_replay_after_the_loss_of_all_disks(
    url, start_cluster, tmp_path, metadata
):
    cluster = start_cluster(metadata=metadata)
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=20)
    operator, versions = federation.operator, [federation.run_round()]
    key_path = Path(run_archive_command(cluster, "configure", url)["key_file"])
    assert (key_path.parent, key_path.stat().st_mode & 0o777) == (cluster.operator_config_path.parent, 0o600)

    for _ in range(2):  # The restored cluster continues the same archive.
        versions.append(federation.run_round())
        wait_until_archived(cluster)
        actions = [entry.action for entry in operator.list_audit_entries()]
        destroy_all_disks(cluster)
        assert restore_backup(cluster, "--from-archive", url)["federations_without_tokens"] == [
            federation.name
        ]
        assert [entry.action for entry in operator.list_audit_entries()][: len(actions)] == actions
        for version in versions:
            assert operator.replay_on_cluster(version.number) == version.model_digest
        operator.confirm_members()
        assert "archive configure" in list_alert_messages(cluster)[0]
        run_archive_command(cluster, "configure", url)
    client = Client(federation.config_paths["member-00"], state_directory=tmp_path / "new-state")
    assert [client.verify_model(client.download_model(item)).model_digest for item in versions] == [
        item.model_digest for item in versions
    ]
    run_json_command("cluster", "nodes", "--wait", "--config", cluster.operator_config_path)


def test_outage_stalls_no_round_and_a_restore_after_it_revives_no_access(
    directory_url, start_cluster, tmp_path
):
    cluster, directory = start_cluster(), tmp_path / "off site"
    federation = start_federation(cluster, tmp_path, 4, quorum=3)
    operator, kept = federation.operator, federation.run_round()
    run_archive_command(cluster, "configure", directory_url)
    wait_until_archived(cluster)
    directory.rename(tmp_path / "unmounted")
    wait_for_archive_error(cluster)
    operator.remove_member("member-03")
    removed_client = federation.clients.pop("member-03")
    updates = [federation.create_update(seed, kept) for seed in range(3)]
    lost = federation.run_round(updates)
    destroy_all_disks(cluster)
    assert not directory.exists()
    (tmp_path / "unmounted").rename(directory)

    restore_backup(cluster, "--from-archive", directory_url)
    assert_refused(removed_client, *federation.clients.values(), code="token_suspended")
    operator.remove_member("member-03")
    operator.confirm_members()
    assert_refused(removed_client)
    restored = federation.clients["member-00"].get_latest_version()
    assert (restored.number > lost.number, restored.model_digest) == (True, kept.model_digest)
    assert federation.run_round(updates).number == restored.number + 1


@pytest.mark.parametrize("lost_part", ["publication", "model"])
def test_members_resend_the_updates_of_a_version_that_the_archive_lacked(
    directory_url, start_cluster, tmp_path, lost_part
):
    cluster, directory = start_cluster(node_count=2), tmp_path / "off site"
    alliance = Alliance(partial(start_federation, cluster, tmp_path), tmp_path)
    operator = alliance.federation.operator
    run_archive_command(cluster, "configure", directory_url)
    wait_until_archived(cluster)
    shutil.copytree(directory, tmp_path / "lagging")
    members, receipts = [], []
    for index in range(4):
        member, model = alliance.create_member(index)
        kept = member.start_round()
        train_model(member, model, create_batches(index))
        members.append(member)
        receipts.append(member.finish_round())
    lost = members[0].start_round()  # The other members have not seen this version.
    wait_until_archived(cluster)
    destroy_all_disks(cluster)
    for name in ("objects", "log") if lost_part == "publication" else ("objects",):
        shutil.rmtree(directory / name)
        shutil.copytree(tmp_path / "lagging" / name, directory / name)

    (loss,) = restore_backup(cluster, "--from-archive", directory_url)["federations"]
    assert loss["last_kept_version"] == kept.number
    operator.confirm_members()
    with ThreadPoolExecutor(len(members)) as pool:
        (merged,) = set(pool.map(lambda member: member.start_round().number, members))

    manifest = operator.get_version(merged).manifest
    assert manifest.base_version > lost.number
    resent_digests = [
        member.client.get_uploaded_digest(r.digest) for member, r in zip(members, receipts, strict=True)
    ]
    assert [item.digest for item in manifest.inputs] == resent_digests
    # Each repeats a change that the lost version published, so each has noise.
    assert not set(resent_digests) & {item.digest for item in lost.manifest.inputs}
    assert operator.replay_on_cluster(merged) == manifest.model_digest


def test_undone_version_is_no_base_and_a_later_rollback_invalidates_the_restored_one(
    directory_url, start_cluster, tmp_path
):
    cluster, directory = start_cluster(node_count=2), tmp_path / "off site" / "objects"
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=20)
    operator, (first, second, _) = federation.operator, federation.clients.values()
    run_archive_command(cluster, "configure", directory_url)
    kept = federation.run_round()
    wait_until_archived(cluster)
    kept_paths = set(directory.iterdir())
    lost = federation.run_round()
    wait_until_archived(cluster)
    destroy_all_disks(cluster)
    for path in set(directory.iterdir()) - kept_paths:
        shutil.rmtree(path)

    (loss,) = restore_backup(cluster, "--from-archive", directory_url)["federations"]
    assert (loss["last_kept_version"], loss["last_known_version"]) == (kept.number, lost.number)
    latest = operator.get_latest_version()
    assert latest.number > lost.number
    assert operator.replay_on_cluster(latest.number) == kept.model_digest
    operator.confirm_members()
    with pytest.raises(UploadRejectedError, match="base_version_too_old"):
        first.upload(federation.create_update(0, lost))
    receipt = first.upload(federation.create_update(1, kept))
    operator.roll_back(latest.number, round_number=receipt.round)
    with pytest.raises(UploadRejectedError, match="base_version_too_old"):
        second.upload(federation.create_update(2, kept))


def test_large_spec_is_archived_before_the_metadata_that_names_it(directory_url, start_cluster, tmp_path):
    cluster, directory = start_cluster(node_count=2), tmp_path / "off site"
    names = [hashlib.sha256(b"%d" % index).hexdigest() for index in range(20_000)]  # A spec above 1 MiB.
    federation = start_federation(
        cluster, tmp_path, spec=create_mlp_spec((4, 4, len(names)), class_names=names)
    )
    run_archive_command(cluster, "configure", directory_url)
    wait_until_archived(cluster)
    (directory / "objects").rename(tmp_path / "objects")
    (directory / "objects").touch()  # Each copy of a chunk fails, but no write of a segment.
    federation.operator.add_classes(["new"])  # It stores no object.
    wait_until_archived(cluster)
    start_federation(cluster, tmp_path, spec=federation.spec)
    wait_for_archive_error(cluster)
    destroy_all_disks(cluster)
    (directory / "objects").unlink()
    (tmp_path / "objects").rename(directory / "objects")

    report = restore_backup(cluster, "--from-archive", directory_url)
    assert [item["federation"] for item in report["federations"]] == [federation.name]
    with OperatorClient(cluster.operator_config_path, state_directory=tmp_path / "new-state") as operator:
        assert list(operator.get_spec().class_names) == [*names, "new"]


def test_second_restore_skips_the_numbers_of_one_whose_clock_was_ahead(
    directory_url, start_cluster, tmp_path
):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3)
    federation.run_round()
    run_archive_command(cluster, "configure", directory_url)
    wait_until_archived(cluster)
    numbers = []
    for offset_seconds in (1800, 0):
        destroy_all_disks(cluster)
        with shift_clock(offset_seconds):
            restore_backup(cluster, "--from-archive", directory_url)
        numbers.append(federation.operator.get_status().latest_version)
    assert 1800 < numbers[0] < numbers[1]


def test_surviving_commit_logs_complete_the_archive(directory_url, start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 4, quorum=3)
    version = federation.run_round()
    run_archive_command(cluster, "configure", directory_url)
    wait_until_archived(cluster)
    (tmp_path / "off site").rename(tmp_path / "moved")
    federation.operator.remove_member("member-03")
    for name in cluster.nodes:
        cluster.delete_disk(name)

    assert restore_backup(cluster, "--from-archive", (tmp_path / "moved").as_uri())["is_complete"]
    assert_refused(federation.clients["member-03"])
    assert federation.clients["member-00"].get_latest_version() == version
    assert federation.operator.replay_on_cluster(version.number) == version.model_digest
    wait_until_archived(cluster)


def test_cluster_from_an_older_backup_changes_the_archive_only_after_its_configuration(
    directory_url, start_cluster, tmp_path
):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 4)
    run_archive_command(cluster, "configure", directory_url)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    federation.run_round()
    wait_until_archived(cluster)
    cluster.kill(*cluster.nodes)
    backend = open_backend(cluster, directory_url)
    names = set(list_files(backend))

    revert_to_backup(cluster, tmp_path / "backup")
    federation.run_round()
    assert "paused" in list_alert_messages(cluster)[0]
    assert set(list_files(backend)) == names
    arguments = create_arguments(cluster, "configure", directory_url)
    assert_command_fails("archive_in_use", f"1 versions of '{federation.name}' (1 to 1)", *arguments)
    assert set(list_files(backend)) == names

    run_archive_command(cluster, "configure", directory_url, "--abandon-data")
    wait_until_archived(cluster)
    assert names & set(list_files(backend)) == {name for name in names if name.startswith("objects/")}
    federation.operator.change_federation(quorum=3)
    federation.operator.remove_member("member-03")
    erasure = federation.operator.erase_member(
        "member-03", confirm="member-03", wait_seconds=DEFAULT_TIMEOUT_SECONDS
    )
    assert erasure.deletion.state == "complete"
    assert not names & set(list_files(backend))
