"""A coordinator's own faults neither stall a round nor change its inputs or its times."""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from fedmerge import UploadRejectedError
from tests.api.federation import Federation
from tests.end_to_end.test_absent_members import corrupt_replicas, list_replicas
from tests.support.cluster import FaultCluster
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


def publish_on_two_followers(cluster, federation):
    """Store version 1 and its inputs on two of five nodes, and return those once another one coordinates."""
    holders, others = list(cluster.nodes)[:2], list(cluster.nodes)[2:]
    cluster.kill(*others)
    federation.publish_round()
    cluster.restart(*others)
    while (coordinator := wait_for_coordinator(federation)) in holders:
        cluster.nodes[coordinator].stop()
        cluster.restart(coordinator)
    return holders


def test_coordinator_that_is_cut_off_from_an_old_base_resigns(start_cluster, tmp_path):
    cluster = start_cluster(node_count=5)
    federation = Federation(cluster, tmp_path)
    holders = publish_on_two_followers(cluster, federation)
    for name in holders:
        cluster.write_control(f"{name}.disk-full")  # All later data is stored elsewhere.
    federation.publish_round(10)
    cluster.write_control(f"{wait_for_coordinator(federation)}.cut", " ".join(holders))
    coordinator_log = cluster.nodes[next(cluster.data_directory.glob("*.cut")).stem].log_path

    def is_cut_noticed():
        log = coordinator_log.read_text()
        return all(log.rfind(f"{name} is unreachable") > log.rfind(f"{name} is live") for name in holders)

    wait_until(is_cut_noticed, "the heartbeats to fail")
    receipts = federation.upload("a", 20, base_version=1) | federation.upload("bc", 21, base_version=2)
    version = wait_for_version(federation, receipts)
    next(cluster.data_directory.glob("*.cut")).unlink()
    assert list_old_bases(federation, version, tmp_path) == [1]


def test_coordinator_that_cannot_run_tasks_resigns(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = Federation(cluster, tmp_path)
    cluster.write_control(f"{wait_for_coordinator(federation)}.no-fork")
    assert len(wait_for_version(federation, federation.upload("abc")).manifest.inputs) == 3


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
    assert [(item.member, item.code, item.digests) for item in manifest.rejected_uploads] == [
        ("d", "input_lost", (lost_receipt.digest,))
    ]
    with pytest.raises(UploadRejectedError, match="intact replica"):
        federation.members["d"].wait_for_version(lost_receipt)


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
