"""A coordinator's own faults neither stall a round nor change its inputs or its times."""

import asyncio
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
import urllib3

from fedmerge import UploadRejectedError
from fedmerge.node.boot_record import BOOT_RECORD_NAME
from fedmerge.node.config import NodeConfig
from fedmerge.node.coordinator.election import read_lease
from fedmerge.rounds.repository import Repository
from tests.api.federation import Federation
from tests.end_to_end.test_absent_members import corrupt_replicas, list_replicas
from tests.support.cluster import FaultCluster
from tests.support.restores import delete_commit_logs, delete_metadata, run_cluster_command
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

DAY_SECONDS = 86400


class ControlledCluster(FaultCluster):
    """Its nodes are those of ``faulty_node``, with the data directory as their control directory."""

    def add_node(self, config_path):
        node = super().add_node(config_path)
        program = [sys.executable, "-m", "tests.node.faulty_node", str(self.data_directory)]
        node.command[: node.command.index("node")] = program
        paths = [str(Path(__file__).parents[2]), os.environ.get("PYTHONPATH")]
        node.environment["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
        return node

    def write_control(self, name, content=""):
        (temporary_path := self.data_directory / "control.tmp").write_text(str(content))
        return temporary_path.replace(self.data_directory / name)

    def wait_for_held_merge(self, excluded_name=None):
        """Return the name of a node that has recorded an attempt, and holds its merge now."""
        paths = [self.data_directory / f"{name}.held" for name in self.nodes if name != excluded_name]
        for path in paths:
            path.unlink(missing_ok=True)
        return wait_until(lambda: next((path.stem for path in paths if path.exists()), None), "a merge")


@pytest.fixture
def start_cluster(tmp_path):
    with ExitStack() as clusters:
        yield lambda **options: clusters.enter_context(ControlledCluster(tmp_path / "cluster", **options))


def wait_for_coordinator(federation):
    return wait_until(lambda: federation.operator.get_cluster_status().coordinator, "a coordinator")


def wait_for_version(federation, receipts):
    return federation.members["a"].wait_for_version(receipts["a"], DEFAULT_TIMEOUT_SECONDS)


def list_old_bases(federation, version, directory):
    export = federation.operator.export_version(version.number, directory / "export")
    return [model.version for model in export.load_request(version.manifest).old_bases]


def test_pauses_of_the_coordinator_are_no_crashes(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd")
    federation, hold_path = Federation(cluster, tmp_path), cluster.write_control("hold")
    receipts, coordinator = federation.upload("abc"), cluster.wait_for_held_merge()
    for _ in range(2):
        cluster.pause(coordinator)
        cluster.wait_for_held_merge(coordinator)
        cluster.resume(coordinator)
        cluster.wait_until_ready()
        wait_until(lambda: len([*cluster.data_directory.glob("*.held")]) == 1, "a single coordinator")
        coordinator = cluster.wait_for_held_merge()
    hold_path.unlink()
    assert wait_for_version(federation, receipts).number == 1


def test_lost_lease_does_not_delay_the_next_takeover(start_cluster, tmp_path):
    async def read_stored_lease():
        async with cluster.nodes[paused].config.create_store() as store:
            return await read_lease(Repository(store, time.time))

    cluster = start_cluster()
    cluster.write_control("no-load")
    cluster.restart(*cluster.nodes)
    federation, _ = Federation(cluster, tmp_path), cluster.write_control("hold")
    federation.upload("abc")
    cluster.pause(paused := cluster.wait_for_held_merge())
    wait_until(lambda: asyncio.run(read_stored_lease()).node != paused, "a takeover")
    cluster.resume(paused)
    for name in cluster.nodes.keys() - {paused}:
        cluster.write_control(f"{name}.follower")
    wait_until(lambda: asyncio.run(read_stored_lease()).node == paused, "the return of the lease")
    assert asyncio.run(read_stored_lease()).timeout_factor == 1


def test_rolling_restart_delays_no_merge_and_fails_no_replay(start_cluster, tmp_path):
    cluster = start_cluster()
    federation = Federation(cluster, tmp_path)
    first, _ = federation.publish_round(), federation.publish_round(10)
    hold_path = cluster.write_control("hold")
    with ThreadPoolExecutor(1) as pool:
        replay = pool.submit(federation.operator.replay_on_cluster, 1)
        try:
            cluster.wait_for_held_merge()
            receipts = federation.upload("a", 20, base_version=1) | federation.upload(
                "bc", 21, base_version=2
            )
            for _ in range(4):
                cluster.nodes[coordinator := cluster.wait_for_held_merge()].stop()
                cluster.wait_for_held_merge(coordinator)
                cluster.restart(coordinator)
        finally:
            hold_path.unlink()
        assert replay.result() == first.model_digest
    assert list_old_bases(federation, wait_for_version(federation, receipts), tmp_path) == [1]


def publish_on_two_followers(cluster, *federations, round_count=1):
    """Store the first rounds on two nodes, and return those. They neither coordinate nor store later data."""
    holders, others = list(cluster.nodes)[:2], list(cluster.nodes)[2:]
    cluster.kill(*others)
    for federation in federations:
        for index in range(round_count):
            federation.publish_round(10 * index)
    for index, node in enumerate(map(cluster.nodes.get, others)):  # A third host would get a third replica.
        config = NodeConfig.read_unresolved(node.config_path)
        config.model_copy(update={"host": holders[index % 2]}).save(node.config_path)
    cluster.restart(*others)
    for name in holders:
        cluster.write_control(f"{name}.disk-full")
        cluster.write_control(f"{name}.follower")
    wait_until(lambda: wait_for_coordinator(federations[0]) in others, "another coordinator")
    return holders


def cut_off_coordinator(cluster, federation, names):
    """Return the control file, once the coordinator's heartbeats to ``names`` have failed."""
    coordinator = cluster.nodes[wait_for_coordinator(federation)]
    path = cluster.write_control(f"{coordinator.name}.cut", " ".join(names))

    def is_cut_noticed():
        log = coordinator.log_path.read_text()
        return all(log.rfind(f"{name} is unreachable") > log.rfind(f"{name} is live") for name in names)

    wait_until(is_cut_noticed, "the heartbeats to fail")
    return path


def test_coordinator_that_is_cut_off_from_an_old_base_resigns(start_cluster, tmp_path):
    cluster = start_cluster(node_count=5, replica_count=2)
    federation = Federation(cluster, tmp_path)
    holders = publish_on_two_followers(cluster, federation)
    federation.publish_round(10)
    cut_path = cut_off_coordinator(cluster, federation, holders)
    receipts = federation.upload("a", 20, base_version=1) | federation.upload("bc", 21, base_version=2)
    version = wait_for_version(federation, receipts)
    cut_path.unlink()
    assert list_old_bases(federation, version, tmp_path) == [1]


@pytest.mark.parametrize("is_holder_down", [False, True])
def test_round_publishes_without_an_old_base_whose_reachable_files_are_gone(
    start_cluster, tmp_path, is_holder_down
):
    cluster = start_cluster(node_count=4)
    federation = Federation(cluster, tmp_path)
    holders = publish_on_two_followers(cluster, federation)
    object_ids = {path.stem for path in list_replicas(cluster, "")}
    federation.publish_round(10)
    cluster.kill(*cluster.nodes)
    for path in (path for object_id in object_ids for path in list_replicas(cluster, object_id)):
        path.unlink()
    cluster.restart(*cluster.nodes.keys() - holders[:is_holder_down])
    receipts = federation.upload("a", 20, base_version=1) | federation.upload("bc", 21, base_version=2)
    assert list_old_bases(federation, wait_for_version(federation, receipts), tmp_path) == []


def test_coordinator_that_cannot_run_tasks_resigns(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = Federation(cluster, tmp_path)
    cluster.write_control(f"{wait_for_coordinator(federation)}.no-fork")
    assert len(wait_for_version(federation, federation.upload("abc")).manifest.inputs) == 3


def test_successor_reports_the_last_error_until_its_own_merge_ends(start_cluster, tmp_path):
    cluster = start_cluster()
    federation = Federation(cluster, tmp_path)
    control_paths = [cluster.write_control(f"{name}.no-fork") for name in cluster.nodes]
    receipts = federation.upload("abc")
    wait_until(lambda: federation.operator.get_status().delay_reason)
    control_paths.append(cluster.write_control("hold"))
    coordinator = cluster.wait_for_held_merge()
    cluster.write_control(f"{coordinator}.follower")
    cluster.wait_for_held_merge(excluded_name=coordinator)
    assert federation.operator.get_status().delay_reason is not None
    for path in control_paths:
        path.unlink()
    assert wait_for_version(federation, receipts).number == 1
    assert federation.operator.get_status().delay_reason is None


def test_killed_coordinator_is_replaced_although_the_store_is_slow(start_cluster, tmp_path):
    cluster = start_cluster()
    federation = Federation(cluster, tmp_path)
    cluster.write_control("slow-lease")
    cluster.kill(wait_for_coordinator(federation))
    assert wait_for_version(federation, federation.upload("abc")).number == 1


def test_input_without_an_intact_replica_is_rejected_if_the_others_make_a_quorum(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = Federation(cluster, tmp_path, "abcd", quorum=3)
    lost_receipt = federation.upload("d", seed=3)["d"]
    corrupt_replicas(list_replicas(cluster, lost_receipt.upload_id))
    manifest = wait_for_version(federation, federation.upload("abc")).manifest
    statement = federation.members["d"]._evidence.fetch_manifest_statement(manifest.version)
    assert [
        (item.member, item.code, statement.get_rejected_digests(item)) for item in manifest.rejected_uploads
    ] == [("d", "input_lost", (lost_receipt.digest,))]
    with pytest.raises(UploadRejectedError, match="intact replica"):
        federation.members["d"].wait_for_version(lost_receipt)


def test_input_that_a_task_finds_corrupt_is_the_delay_reason(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = Federation(cluster, tmp_path)
    corrupt_replicas(list_replicas(cluster, federation.upload("c", seed=3)["c"].upload_id))
    federation.upload("ab")
    assert wait_until(lambda: federation.members["a"].get_status().delay_reason).code == "chunk_unavailable"


@pytest.mark.parametrize("fault", ["stall", "error", "empty_disk"])
def test_intact_input_outlasts_a_fault_of_all_its_disks(start_cluster, tmp_path, fault):
    cluster = start_cluster(node_count=2)
    federation = Federation(cluster, tmp_path, "abcd", quorum=3)
    upload_id = federation.upload("d", seed=3)["d"].upload_id
    replaced_names = list(cluster.nodes) if fault == "empty_disk" else []
    cluster.kill(*cluster.nodes)
    for name in replaced_names:
        cluster.nodes[name].config.data_directory.rename(tmp_path / name)
    cluster.write_control("no-timeout")
    fault_path = cluster.write_control("read-fault", f"{fault} {upload_id}")
    cluster.restart(*cluster.nodes)
    receipts = federation.upload("abc")
    check_path = cluster.data_directory / "missing.checked"
    for _ in range(2):  # The coordinator has acted on the first check when it starts the second.
        check_path.unlink(missing_ok=True)
        wait_until(lambda: check_path.exists() or federation.operator.get_latest_version(), "a check")
    if replaced_names:
        cluster.kill(*replaced_names)
        for name in replaced_names:  # The original disks return, with a copy of the later uploads.
            data_directory = cluster.nodes[name].config.data_directory
            shutil.copytree(tmp_path / name, data_directory, dirs_exist_ok=True)
        cluster.restart(*replaced_names)
    fault_path.unlink()
    manifest = wait_for_version(federation, receipts).manifest
    assert (len(manifest.inputs), manifest.rejected_uploads) == (4, ())


def test_weekly_limit_counts_a_lost_round_that_was_scheduled_in_the_backup(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = Federation(cluster, tmp_path, deadline_seconds=10 * DAY_SECONDS, max_rounds_per_week=1)
    node = cluster.nodes["node-1"]
    federation.publish_round()
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    for day_count in (8, 16):
        cluster.kill(*cluster.nodes)
        cluster.write_control("all.clock-offset", day_count * DAY_SECONDS)
        cluster.restart(*cluster.nodes)
        federation.wait_for_state("open")
    federation.upload("a", 10, base_version=1)
    delete_commit_logs(cluster)
    delete_metadata(cluster)
    command = [*node.command[: node.command.index("node")], "cluster", "restore", tmp_path / "backup"]
    subprocess.run([*command, "--config", node.config_path], env=os.environ | node.environment, check=True)
    cluster.restart(*cluster.nodes)
    status = federation.operator.get_status()
    assert status.state == "scheduled"
    assert status.not_before.timestamp() > time.time() + (16 + 7) * DAY_SECONDS


def test_weekly_limit_counts_a_round_from_its_last_upload(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    published, cancelled, idle = (
        Federation(cluster, tmp_path, quorum=3, max_rounds_per_week=1) for _ in range(3)
    )
    idle.upload("a")
    published.upload("a")
    cluster.write_control("all.clock-offset", 8 * DAY_SECONDS)
    cluster.restart(*cluster.nodes)
    published.publish_round()
    cancelled.upload("a")
    for federation in (cancelled, idle):
        federation.operator.cancel_round(round_number=1)
    states = [federation.operator.get_status().state for federation in (published, cancelled, idle)]
    assert states == ["scheduled", "scheduled", "open"]


@pytest.mark.parametrize("offset_seconds", [5400, 8 * DAY_SECONDS, -8 * DAY_SECONDS])
def test_coordinator_that_starts_with_a_wrong_clock_keeps_the_cluster_time(
    start_cluster, tmp_path, offset_seconds
):
    cluster = start_cluster(node_count=2)
    federation = Federation(cluster, tmp_path, quorum=2, deadline_seconds=3600)
    receipts = federation.upload("ab")
    cluster.kill(*cluster.nodes)
    cluster.write_control("node-1.clock-offset", offset_seconds)
    cluster.write_control("node-2.follower")
    cluster.restart(*cluster.nodes)
    Federation(cluster, tmp_path).publish_round()  # The coordinator has polled every federation.
    assert federation.operator.get_status().accepted_members == ("a", "b")
    federation.upload("c", seed=2)
    manifest = wait_for_version(federation, receipts).manifest
    assert manifest.published_at.timestamp() == pytest.approx(time.time(), abs=600)


@pytest.mark.parametrize("has_wrong_clock", [False, True])
def test_node_that_reaches_no_peer_follows_the_time_of_the_lease(start_cluster, tmp_path, has_wrong_clock):
    """Its last readings of the peers precede a step of all clocks, or it starts with only a wrong clock."""
    cluster = start_cluster()
    federation = Federation(cluster, tmp_path)
    cluster.write_control("node-3.follower")
    cluster.write_control("node-3.cut", "node-1 node-2")
    if has_wrong_clock:
        cluster.kill("node-3")
        cluster.write_control("node-3.clock-offset", -8 * DAY_SECONDS)
        cluster.start("node-3")

    def fetch_document(route_name):
        with suppress(urllib3.exceptions.HTTPError):
            response = federation.send(route_name, node=2)
            return response.json() if response.status == 200 else {}
        return {}

    def list_live_names():
        return [item["name"] for item in fetch_document("list_nodes").get("nodes", []) if item["is_live"]]

    wait_until(lambda: list_live_names() == ["node-3"], "the heartbeats of node-3 to fail")
    cluster.write_control("all.clock-offset", 2 * DAY_SECONDS)
    wait_until(lambda: fetch_document("get_status").get("state") == "delayed", "node-3 to pass the deadline")


@pytest.mark.parametrize("offset_seconds", [8 * DAY_SECONDS, -8 * DAY_SECONDS])
def test_node_that_starts_alone_stores_no_round_time(start_cluster, tmp_path, offset_seconds):
    cluster = start_cluster()
    federation = Federation(cluster, tmp_path, max_rounds_per_week=1)
    federation.upload("a")
    cluster.kill(*cluster.nodes)
    cluster.write_control("node-1.clock-offset", offset_seconds)
    cluster.start("node-1")

    def is_serving():
        with suppress(urllib3.exceptions.HTTPError):
            return federation.send("get_status").status == 200

    wait_until(is_serving, "the API of node-1")
    for route_name, body in ("cancel_round", {"reason": "test"}), ("change_round", {"deadline_seconds": 60}):
        response = federation.send(route_name, body=body, round=1)
        assert response.status == 503
        assert response.json()["error"]["code"] == "clock_unconfirmed"
    assert federation.send("get_status").json()["state"] == "open"
    federation.operator.rotate_token("c", tmp_path / "rotated")  # A revocation does not need the clock.

    cluster.restart("node-2", "node-3")
    assert federation.send("cancel_round", body={"reason": "test"}, round=1).json()["state"] == "scheduled"


def test_node_that_starts_alone_stores_no_approval_time(start_cluster, tmp_path):
    """An approval with a future time would exempt all withdrawals until then from their limit."""
    cluster = start_cluster(node_count=2)
    federation = Federation(cluster, tmp_path)
    first_number, second_number = (federation.publish_round(seed).number for seed in (0, 10))
    cluster.kill(*cluster.nodes)
    cluster.write_control("node-1.clock-offset", 8 * DAY_SECONDS)
    cluster.start("node-1")

    def is_serving():
        with suppress(urllib3.exceptions.HTTPError):
            return federation.send("get_status").status == 200

    wait_until(is_serving, "the API of node-1")
    response = federation.send("change_version_status", body={"status": "approved"}, version=second_number)
    assert response.status == 503
    assert response.json()["error"]["code"] == "clock_unconfirmed"
    response = federation.send("change_version_status", body={"status": "withdrawn"}, version=first_number)
    assert response.json()["status"] == "withdrawn"
    scores = {"published_score": 0.65, "own_score": 0.1, "sample_count": 2000}
    responses = [federation.send("report_evaluation", name, scores, version=second_number) for name in "abc"]
    assert [response.status for response in responses] == [204, 204, 503]

    cluster.restart("node-2")
    wait_until(lambda: federation.operator.get_version(second_number).status == "approved", "the review")

    # version_withdrawn fires while the withdrawal's time is at or after the last merge's.
    third_number = federation.publish_round(20).number
    versions = {item.version: item for item in federation.operator.list_versions()}
    withdrawal_time = versions[first_number].status_time
    assert versions[second_number].published_at < withdrawal_time < versions[third_number].published_at


def test_node_that_starts_alone_sets_a_deadline_if_its_clock_agrees_with_the_lease(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = Federation(cluster, tmp_path)
    wait_for_coordinator(federation)
    cluster.kill(*cluster.nodes)
    cluster.start("node-1")

    def change_deadline():
        with suppress(urllib3.exceptions.HTTPError):
            return federation.send("change_round", body={"deadline_seconds": 600}, round=1).status == 200

    wait_until(change_deadline, "an accepted deadline")
    assert federation.send("get_status").json()["state"] == "open"


def test_clock_that_reaches_the_lease_time_after_the_start_stays_unconfirmed(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = Federation(cluster, tmp_path)
    wait_for_coordinator(federation)
    cluster.kill(*cluster.nodes)
    cluster.write_control("node-1.clock-offset", -1800)
    cluster.start("node-1")

    def change_deadline():
        with suppress(urllib3.exceptions.HTTPError):
            response = federation.send("change_round", body={"deadline_seconds": 600}, round=1)
            return response.json().get("error", {}).get("code")

    wait_until(lambda: change_deadline() == "clock_unconfirmed", "the API of node-1")
    cluster.write_control("node-1.clock-offset", 0)  # The wall time of node-1 after 1,800 s alone.
    for _ in range(10):  # The election compares the clock with the lease every 0.25 s.
        time.sleep(0.25)
        assert change_deadline() == "clock_unconfirmed"


def test_clock_that_stood_still_during_an_outage_sets_no_past_deadline(start_cluster, tmp_path):
    """The machine of node-1 reboots with the time of its shutdown."""
    cluster = start_cluster()
    federation = Federation(cluster, tmp_path)
    wait_for_coordinator(federation)
    cluster.kill(*cluster.nodes)
    for name in "node-2", "node-3":  # Only their clocks advance during the outage.
        cluster.write_control(f"{name}.clock-offset", 2 * DAY_SECONDS)
    (cluster.nodes["node-1"].config.data_directory / BOOT_RECORD_NAME).write_text("an earlier boot")
    cluster.start("node-1")

    def is_serving():
        with suppress(urllib3.exceptions.HTTPError):
            return federation.send("get_status").status == 200

    wait_until(is_serving, "the API of node-1")
    response = federation.send("change_round", body={"deadline_seconds": 600}, round=1)
    cluster.restart("node-2", "node-3")
    assert response.status == 503 or federation.send("get_status", node=1).json()["state"] == "open"
