"""If the log's end is not proven, no version number recurs, and no revoked token works."""

import shutil
import time
from contextlib import nullcontext
from types import SimpleNamespace
from unittest import mock

import pytest

from fedmerge import Client, ConflictError
from fedmerge.cluster.recovery import procedure
from fedmerge.node.commit_log.peers import get_log_directory
from tests.support.commands import assert_command_fails, run_json_command
from tests.support.federations import start_federation
from tests.support.restores import (
    assert_refused,
    delete_commit_logs,
    delete_etcd_data,
    delete_metadata,
    restore_backup,
    revert_to_backup,
    run_cluster_command,
    start_metadata_only,
    wait_until_logged,
)


def confirm_members(federation, *options):
    return run_json_command("member", "confirm", *options, "--config", federation.operator_config_path)


def shift_clock(offset_seconds):
    return mock.patch.object(procedure, "time", SimpleNamespace(time=lambda: time.time() + offset_seconds))


def test_backup_alone_suspends_the_tokens_until_the_operator_confirms_the_members(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 4, quorum=3)
    operator, old_clients = federation.operator, list(federation.clients.values())
    operator.approve_version(federation.run_round().number)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    lost = federation.run_round()
    delete_commit_logs(cluster)

    report = restore_backup(cluster, tmp_path / "backup")
    assert (report["is_complete"], report["federations_without_tokens"]) == (False, [federation.name])
    assert operator.get_version(1).status == "unreviewed"
    assert restore_backup(cluster)["federations_without_tokens"] == [federation.name]
    assert_refused(*old_clients, code="token_suspended")

    operator.remove_member("member-03")
    del federation.clients["member-03"]
    federation.clients["member-02"] = Client(operator.rotate_token("member-02", tmp_path / "new"))
    assert federation.clients["member-02"].get_latest_version().number > lost.number
    assert confirm_members(federation)["members"] == list(federation.clients)
    assert_refused(*old_clients[2:])
    assert len(federation.run_round().manifest.inputs) == 3


@pytest.mark.parametrize(
    ("limit", "options", "expected_state"),
    [
        (2, (), "scheduled"),
        (3, (), "open"),
        (4, ("--lost-rounds", 2), "open"),
        (4, ("--lost-rounds", 3), "scheduled"),
    ],
)
def test_lost_rounds_count_toward_the_weekly_limit(start_cluster, tmp_path, limit, options, expected_state):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=limit)
    federation.run_round()
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    delete_commit_logs(cluster)
    restore_backup(cluster, tmp_path / "backup")
    for _ in range(2):
        confirm_members(federation, *options)
    assert federation.clients["member-00"].get_status().state == expected_state
    if expected_state == "open":
        federation.run_round()
        assert federation.operator.get_status().state == "scheduled"


def test_copies_of_the_logs_are_restored_but_prove_nothing(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3)
    kept = federation.run_round()
    cluster.kill(*cluster.nodes)
    for name, node in cluster.nodes.items():
        shutil.copytree(get_log_directory(node.config), tmp_path / name)
    cluster.restart(*cluster.nodes)
    lost = federation.run_round()
    federation.operator.rotate_token("member-00", tmp_path / "new")
    delete_commit_logs(cluster)
    for name, node in cluster.nodes.items():
        shutil.copytree(tmp_path / name, get_log_directory(node.config))

    assert restore_backup(cluster)["missing_logs"] == list(cluster.nodes)
    assert_refused(federation.clients["member-00"], code="token_suspended")
    latest = federation.operator.get_latest_version()
    assert (latest.number > lost.number, latest.model_digest) == (True, kept.model_digest)


def test_log_that_arrives_after_a_forced_quorum_revokes_and_ends_the_suspension(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd")
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=3)
    operator, kept = federation.operator, federation.run_round()
    stores = [Client(operator.add_read_only_token(f"member-0{i}", tmp_path)) for i in (1, 2)]
    operator.approve_version(kept.number, "The audit passed.")
    wait_until_logged(cluster, "The audit passed.")
    cluster.kill("node-1")
    federation.run_round()
    lost = federation.run_round()
    operator.withdraw_version(kept.number)
    operator.remove_read_only_tokens("member-01")
    operator.rotate_token("member-00", tmp_path / "new")
    wait_until_logged(cluster, "token_rotated", "node-2", "node-3")
    delete_etcd_data(cluster, "node-2", "node-3")
    delete_commit_logs(cluster, "node-2")

    assert run_cluster_command(cluster, "force-quorum")["missing_logs"] == ["node-2", "node-3"]
    cluster.restart("node-1", "node-2")
    assert_refused(*federation.clients.values(), code="token_suspended")
    cluster.restart("node-3")
    assert_refused(federation.clients["member-00"], stores[0])
    assert stores[1].get_status()
    latest = federation.clients["member-01"].get_latest_version()
    assert (latest.number > lost.number, latest.model_digest) == (True, kept.model_digest)
    assert (latest.status, operator.get_status().state) == ("unreviewed", "scheduled")


def lose_lone_survivor(cluster, directory):
    """Let node-1 revoke the token of member-00 alone after a forced quorum, and delete its log."""
    federation = start_federation(cluster, directory, 3)
    wait_until_logged(cluster, federation.name)
    cluster.kill(*cluster.nodes)
    delete_etcd_data(cluster, "node-2", "node-3")
    start_metadata_only(cluster.nodes["node-2"])
    assert run_cluster_command(cluster, "force-quorum")["is_complete"]
    cluster.kill("node-2")
    cluster.start("node-1")
    federation.operator.rotate_token("member-00", directory / "new")
    delete_commit_logs(cluster, "node-1")
    return federation


def test_loss_of_the_log_of_a_lone_survivor_suspends_the_tokens(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd")
    federation = lose_lone_survivor(cluster, tmp_path)
    cluster.nodes["node-1"] = cluster.nodes.pop("node-1")  # The command runs on the first node.
    report = restore_backup(cluster)
    assert (report["is_complete"], report["missing_logs"]) == (False, ["node-1"])
    assert_refused(*federation.clients.values(), code="token_suspended")


def test_late_log_does_not_replace_the_log_of_a_lone_survivor(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd")
    federation = lose_lone_survivor(cluster, tmp_path)
    for name in ("node-1", "node-2"):
        cluster.nodes[name] = cluster.nodes.pop(name)
    assert restore_backup(cluster, names=("node-3", "node-1"))["missing_logs"] == ["node-1", "node-2"]
    cluster.restart("node-2")
    wait_until_logged(cluster, "tokens_suspended")
    assert_refused(*federation.clients.values(), code="token_suspended")


@pytest.mark.parametrize("other_node", ["started", "declared_lost"])
def test_survivor_that_reached_no_node_confirms_no_command_that_their_logs_would_hide(
    start_cluster, tmp_path, other_node
):
    cluster = start_cluster(metadata="etcd")
    federation = start_federation(cluster, tmp_path, 3)
    operator = federation.operator
    wait_until_logged(cluster, federation.name)
    cluster.kill(*cluster.nodes)
    delete_etcd_data(cluster, "node-2", "node-3")
    assert run_cluster_command(cluster, "force-quorum")["missing_logs"] == ["node-2", "node-3"]
    cluster.start("node-1")
    with pytest.raises(ConflictError, match="nodes_unreached"):
        operator.rotate_token("member-00", tmp_path / "new")

    if other_node == "started":
        cluster.restart("node-1", "node-2")
    else:
        run_json_command("cluster", "declare-lost", "node-2", "--config", cluster.operator_config_path)
    operator.rotate_token("member-00", tmp_path / "new")
    assert_refused(federation.clients["member-00"])


@pytest.mark.parametrize("has_lost_merge", [False, True])
def test_late_logs_decide_whether_an_upload_must_be_blinded(start_cluster, tmp_path, has_lost_merge):
    cluster = start_cluster(metadata="etcd")
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=10)
    federation.run_round()
    wait_until_logged(cluster, '"last_published_round":1')
    cluster.kill("node-1")
    if has_lost_merge:
        federation.run_round()
    federation.operator.change_federation(deadline_seconds=1234)
    delete_etcd_data(cluster, "node-2", "node-3")

    assert not run_cluster_command(cluster, "force-quorum")["is_complete"]
    cluster.restart(*cluster.nodes)
    update = federation.create_update(0, federation.operator.get_version().number)
    with pytest.raises(ConflictError, match="replaces an undone merge") if has_lost_merge else nullcontext():
        federation.clients["member-00"]._send_update(update, False, None, {})  # As plain HTTP clients do.


def test_restore_skips_logged_version_numbers_that_are_ahead_of_the_clock(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3)
    federation.run_round()
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    with shift_clock(1800):
        revert_to_backup(cluster, tmp_path / "backup")
    seen = federation.operator.get_latest_version()
    assert revert_to_backup(cluster, tmp_path / "backup")["federations"][0]["restored_version"] == 1
    assert federation.operator.get_latest_version().number > seen.number


def test_restore_without_a_log_refuses_a_clock_that_precedes_the_backup(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3)
    federation.run_round()
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    seen_number = federation.run_round().number
    delete_commit_logs(cluster)
    delete_metadata(cluster)
    arguments = ("cluster", "restore", "--config", cluster.nodes["node-1"].config_path)
    assert_command_fails("no_commit_log", "backup file", *arguments)
    with shift_clock(-86400):
        assert_command_fails("clock_behind", "Correct the clock", *arguments, tmp_path / "backup")
    run_cluster_command(cluster, "restore", tmp_path / "backup")
    cluster.restart(*cluster.nodes)
    assert federation.operator.get_status().latest_version > seen_number


def test_restore_without_a_log_skips_version_numbers_that_are_ahead_of_the_clock(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=4)
    federation.run_round()
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    delete_commit_logs(cluster)
    with shift_clock(1800):
        restore_backup(cluster, tmp_path / "backup")
    seen_number = federation.operator.get_status().latest_version
    delete_commit_logs(cluster)
    restore_backup(cluster, tmp_path / "backup")
    assert federation.operator.get_status().latest_version > seen_number
