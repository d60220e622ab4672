"""A recovery takes no log of another history for a later state, or for proof."""

import asyncio
import shutil
import time
from dataclasses import replace

import psutil
import pytest

from fedmerge.cluster.etcd import creation
from fedmerge.cluster.recovery import restore
from fedmerge.errors import ConflictError
from fedmerge.membership.records import NODE_PREFIX, NodeRecord
from fedmerge.metadata.backup_file import decode_backup, encode_backup
from fedmerge.metadata.store import Put
from fedmerge.node.commit_log.high_water_mark import read_mark, write_mark
from fedmerge.node.commit_log.peers import read_intact_log
from tests.archive.support import destroy_all_disks, run_archive_command, wait_until_archived
from tests.end_to_end.test_deletion import list_keys
from tests.end_to_end.test_history_pages import ROUND_COUNT
from tests.support.cluster import wait_until_stopped
from tests.support.commands import assert_command_fails
from tests.support.federations import start_federation
from tests.support.restores import (
    assert_refused,
    delete_commit_logs,
    delete_etcd_data,
    delete_metadata,
    restore_backup,
    revert_commit_logs,
    run_cluster_command,
    start_for_recovery,
    start_metadata_only,
    wait_until_logged,
)
from tests.support.waiting import wait_until


@pytest.mark.parametrize("kind", ["backup", "archive"])
def test_logs_of_an_earlier_restore_do_not_override_a_later_source(start_cluster, tmp_path, kind):
    cluster, directory = start_cluster(node_count=2), tmp_path / "archive"
    federation = start_federation(cluster, tmp_path, 4, quorum=3, max_rounds_per_week=20)
    operator = federation.operator
    run_archive_command(cluster, "configure", directory.as_uri())

    def save_state(name):
        wait_until_archived(cluster)
        run_cluster_command(cluster, "backup", "--output", tmp_path / f"{name}.gz")
        cluster.kill(*cluster.nodes)
        shutil.copytree(directory, tmp_path / name)
        return (
            [tmp_path / f"{name}.gz"] if kind == "backup" else ["--from-archive", (tmp_path / name).as_uri()]
        )

    federation.run_round()
    earlier_arguments = save_state("earlier")
    cluster.restart(*cluster.nodes)
    version = federation.run_round()
    operator.remove_member("member-03")
    later_arguments = save_state("later")
    destroy_all_disks(cluster) if kind == "archive" else delete_commit_logs(cluster)
    restore_backup(cluster, *earlier_arguments)
    operator.confirm_members()

    delete_metadata(cluster)
    arguments = ("cluster", "restore", *later_arguments, "--config", cluster.nodes["node-1"].config_path)
    assert_command_fails("sources_diverged", f"`--continue-from {kind}`", *arguments)
    assert_command_fails("invalid_arguments", "log:node-1", *arguments, "--continue-from", "node-1")
    report = restore_backup(cluster, *later_arguments, "--continue-from", kind)
    assert (report["source"], report["discarded_sources"]) == (kind, ["log:node-1", "log:node-2"])
    assert not report["is_complete"]
    wait_until_logged(cluster, "member_removed")
    assert_refused(federation.clients["member-00"], code="token_suspended")
    operator.confirm_members()
    assert_refused(federation.clients["member-03"])
    assert operator.replay_on_cluster(version.number) == version.model_digest
    assert restore_backup(cluster)["is_complete"]


def test_logs_continue_an_earlier_backup_whose_audit_entry_they_have_in_a_page(start_cluster, tmp_path):
    cluster, path = start_cluster(node_count=2), tmp_path / "backup"
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=100)
    earlier_keys = set(list_keys(cluster, "audit/"))
    federation.operator.approve_version(federation.run_round().number)
    (approval_key,) = set(list_keys(cluster, "audit/")) - earlier_keys
    run_cluster_command(cluster, "backup", "--output", path)
    run_cluster_command(cluster, "finish-backup", path)
    # As after a recovery by release 0.4.0, only the records relate such a backup to the logs.
    path.write_bytes(encode_backup(replace(decode_backup(path.read_bytes(), "The backup"), revision=0)))
    versions = [federation.run_round() for _ in range(ROUND_COUNT)]
    federation.operator.change_retention(keep_inputs=1, keep_versions=5)
    wait_until(lambda: not list_keys(cluster, approval_key), "the first history page")
    federation.operator.change_federation(deadline_seconds=1800)
    wait_until_logged(cluster, "federation_changed")

    assert restore_backup(cluster, path)["is_complete"]
    assert federation.operator.get_latest_version() == versions[-1]


def test_repeated_force_quorum_takes_the_logs_that_the_first_one_lacked(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd")
    federation = start_federation(cluster, tmp_path, 3)
    wait_until_logged(cluster, federation.name)
    cluster.kill("node-1")
    version = federation.run_round()
    delete_etcd_data(cluster, "node-2", "node-3")
    assert not run_cluster_command(cluster, "force-quorum")["is_complete"]
    for name in ("node-2", "node-3"):
        start_metadata_only(cluster.nodes[name])
    assert run_cluster_command(cluster, "force-quorum")["is_complete"]
    delete_etcd_data(cluster, "node-2", "node-3")
    cluster.restart(*cluster.nodes)
    assert federation.clients["member-00"].get_latest_version() == version


def test_log_proves_nothing_after_its_node_has_run_a_release_without_a_log(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3)
    wait_until_logged(cluster, federation.name)
    cluster.kill(*cluster.nodes)
    cluster.nodes["node-2"].config.revocation_file.write_text("{}")  # As release 0.3.0 does.
    assert restore_backup(cluster)["missing_logs"] == ["node-2"]
    wait_until_logged(cluster, "tokens_suspended")
    assert_refused(federation.clients["member-00"], code="token_suspended")


def test_logs_from_outdated_disk_images_prove_nothing_without_an_archive(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3)
    with revert_commit_logs(cluster, tmp_path):
        federation.operator.rotate_token("member-00", tmp_path / "new")
    delete_metadata(cluster)
    assert not run_cluster_command(cluster, "restore")["is_complete"]
    cluster.restart(*cluster.nodes)
    wait_until_logged(cluster, "tokens_suspended")
    assert_refused(federation.clients["member-00"], code="token_suspended")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Nothing on an image of a machine shows its age."
)
def test_logs_from_outdated_images_of_whole_machines_prove_nothing(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3)
    with revert_commit_logs(cluster, tmp_path, includes_marks=True):
        federation.operator.rotate_token("member-00", tmp_path / "new")
    delete_metadata(cluster)
    assert not run_cluster_command(cluster, "restore")["is_complete"]


def test_restore_waits_for_a_voter_whose_log_can_have_later_changes(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(metadata="etcd")
    federation = start_federation(cluster, tmp_path, 3)
    wait_until_logged(cluster, federation.name)
    cluster.kill("node-1")
    version = federation.run_round()
    delete_commit_logs(cluster, "node-2")
    delete_metadata(cluster)
    start_for_recovery(cluster.nodes["node-1"], cluster.nodes["node-2"])
    monkeypatch.setattr(creation, "_REPORT_TIMEOUT_SECONDS", 0)
    # The node starts only after the creation of the etcd cluster, once the command names it.
    monkeypatch.setattr(restore.logger, "warning", lambda _, name, seconds: cluster.nodes[name].start())

    report = run_cluster_command(cluster, "restore")
    assert (report["is_complete"], report["source"]) == (True, "log:node-3")
    cluster.wait_until_ready(cluster.nodes.values())
    assert federation.clients["member-00"].get_latest_version() == version


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A restore waits a fixed time for the voters.")
def test_version_in_the_log_of_a_voter_that_starts_slowly_is_restored(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd")
    federation = start_federation(cluster, tmp_path, 3)
    wait_until_logged(cluster, federation.name)
    cluster.kill("node-1")
    version = federation.run_round()
    delete_commit_logs(cluster, "node-2")
    restore_backup(cluster, names=("node-1", "node-2"))
    cluster.restart("node-3")
    assert version.number in [item.version for item in federation.operator.list_versions()]


def wait_for_confirmed_mark(config, after_revision):
    return wait_until(
        lambda: (mark := read_mark(config)) and mark.confirmed_revision > after_revision and mark,
        f"a mark with a confirmed_revision above {after_revision}",
    )


def commit_record(config):
    """Return the revision of a commit that no node has answered for, and so none has confirmed."""

    async def commit_write():
        async with config.create_store() as store:
            await store.commit([], [Put("test/record", b"value")])
            return (await store.get_confirmed("test/record")).revision

    return asyncio.run(commit_write())


def test_mark_of_an_unconfirmed_commit_refutes_nothing(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd")
    federation, config = start_federation(cluster, tmp_path, 3), cluster.nodes["node-3"].config
    client = federation.clients["member-00"]
    receipt = client.upload(federation.create_update(0))
    for name in ("node-1", "node-2"):
        (process := psutil.Process(cluster.nodes[name].pid)).suspend()  # Its etcd member keeps voting.
        wait_until_stopped(process)
    time.sleep(3)  # The age of the other logs is no evidence of a confirmation.
    revision = commit_record(config)
    wait_until(lambda: (mark := read_mark(config)) and mark.position[1] >= revision, "a later mark")
    cluster.kill(*cluster.nodes)
    delete_commit_logs(cluster, "node-3")
    assert restore_backup(cluster)["is_complete"]
    assert client.get_upload(receipt).state == "accepted"


def count_logged_nodes(node):
    log = read_intact_log(node.config)
    return len(log.snapshot.list_records(NODE_PREFIX, NodeRecord)) if log else 0


def test_mark_is_confirmed_without_a_request_or_a_federation_and_survives_a_restart(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd")
    # A restore reads only the marks of the nodes that a log names, and readiness does not wait for the logs.
    wait_until(lambda: set(map(count_logged_nodes, cluster.nodes.values())) == {3}, "3 nodes in each log")
    config = cluster.nodes["node-3"].config
    with revert_commit_logs(cluster, tmp_path, includes_marks=True):
        revision = commit_record(config)
        wait_for_confirmed_mark(config, revision - 1)
        cluster.restart("node-3")
        mark = wait_until(lambda: read_mark(config), "a mark")
        assert mark.confirmed_revision >= revision
    write_mark(config, mark)
    delete_commit_logs(cluster, "node-3")
    assert not restore_backup(cluster)["is_complete"]


def test_mark_of_a_node_without_a_log_shows_that_the_other_logs_are_outdated(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd")
    federation = start_federation(cluster, tmp_path, 3)
    wait_until_logged(cluster, federation.name)
    config = cluster.nodes["node-3"].config
    with revert_commit_logs(cluster, tmp_path, includes_marks=True):
        log = wait_until(lambda: read_intact_log(config), "a log")
        federation.operator.rotate_token("member-00", tmp_path / "new")
        mark = wait_for_confirmed_mark(config, log.snapshot.revision)
    write_mark(config, mark)
    delete_commit_logs(cluster, "node-3")
    assert not restore_backup(cluster)["is_complete"]
    wait_until_logged(cluster, "tokens_suspended")
    assert_refused(federation.clients["member-00"], code="token_suspended")


def test_restore_that_another_overtakes_leaves_the_store_alone(start_cluster, tmp_path, monkeypatch):
    async def prepare_and_wait(*arguments):
        plan = await prepare_restore(*arguments)
        monkeypatch.undo()
        await asyncio.to_thread(run_cluster_command, cluster, "restore")
        await asyncio.to_thread(cluster.restart, *cluster.nodes)
        await asyncio.to_thread(federation.operator.add_member, "later", tmp_path / "later")
        return plan

    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3)
    delete_metadata(cluster)
    prepare_restore = restore._prepare_restore
    monkeypatch.setattr(restore, "_prepare_restore", prepare_and_wait)
    with pytest.raises(ConflictError, match="store_not_empty"):
        asyncio.run(restore.restore_metadata(cluster.nodes["node-1"].config, None))
    assert "later" in federation.operator.get_federation().members


def test_mark_of_a_node_that_logged_the_last_commit_late_refutes_nothing(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd")
    federation = start_federation(cluster, tmp_path, 3)
    coordinator = wait_until(lambda: federation.operator.get_cluster_status().coordinator, "a coordinator")
    name = next(name for name in ("node-3", "node-2") if name != coordinator)
    config, process = cluster.nodes[name].config, psutil.Process(cluster.nodes[name].pid)
    earlier = wait_until(lambda: read_mark(config), "a mark")
    process.suspend()  # Its etcd member keeps voting.
    try:
        federation.operator.add_member("last-member", tmp_path / "last")
        time.sleep(4)  # The lease's renewals raise the revision meanwhile.
    finally:
        process.resume()
    wait_until_logged(cluster, "last-member")
    wait_until(lambda: (mark := read_mark(config)) and mark.position > earlier.position, "a later mark")
    delete_commit_logs(cluster, name)  # The others keep running, and so log any later commit too.
    assert restore_backup(cluster)["is_complete"]
