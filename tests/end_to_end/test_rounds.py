"""Whole rounds on real node processes, through the SDK and the command line."""

import hashlib
import os
import random
import signal
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import pytest

from fedmerge import ConflictError, UnavailableError, UploadRejectedError, create_mlp_spec, merge_updates
from fedmerge.cluster.local import LocalCluster
from tests.support.commands import run_json_command
from tests.support.federations import IMPORTANCE_KINDS, create_random_update, start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

BACKENDS = ("sqlite", "etcd")


@pytest.mark.parametrize(("node_count", "metadata"), [(2, "sqlite"), (3, "etcd"), (5, "sqlite")])
def test_every_cluster_size_gives_the_digest_of_the_offline_merge_and_of_both_replays(
    tmp_path, node_count, metadata
):
    spec = create_mlp_spec((20, 48, 40, 32, 10))
    spec.save(tmp_path / "spec.json")
    with LocalCluster(tmp_path / "cluster", node_count, metadata, thread_count=node_count % 3 + 1) as cluster:
        for importance in IMPORTANCE_KINDS:
            federation = start_federation(cluster, tmp_path, 6, spec=spec, importance=importance)
            base_arguments = []
            for number in (1, 2):
                paths = [tmp_path / f"update-{index}" for index in range(6)]
                for index, path in enumerate(paths):
                    create_random_update(spec, 10 * number + index, importance, number - 1).save(path)
                merged = run_json_command(
                    *("merge", "--spec", tmp_path / "spec.json", "--output", tmp_path / "merged"),
                    *base_arguments,
                    *paths,
                )
                random.Random(node_count).shuffle(paths)
                version = federation.run_round(paths)

                assert (version.number, version.model_digest) == (number, merged["model_digest"])
                assert version.manifest.objective == merged["objective"] <= merged["unaligned_objective"]
                model_path = federation.clients["member-03"].download_model(version)
                assert hashlib.sha256(model_path.read_bytes()).hexdigest() == version.model_digest
                base_arguments = ["--base-model", model_path]
            for option in ("--on-cluster", "--threads=1"):
                replay = run_json_command(
                    *("replay", "--version", 2, option),
                    *("--config", cluster.operator_config_path, "--federation", federation.name),
                )
                assert replay["model_digest"] == version.model_digest


@pytest.mark.parametrize("metadata", BACKENDS)
def test_round_publishes_all_60_uploads_when_the_coordinator_is_killed_after_41(tmp_path, metadata):
    with (
        LocalCluster(tmp_path / "cluster", 3, metadata, thread_count=2) as cluster,
        ThreadPoolExecutor(8) as pool,
    ):
        federation = start_federation(cluster, tmp_path, 60, quorum=30)
        members = list(federation.clients)
        updates = {member: federation.create_update(seed) for seed, member in enumerate(members)}

        def upload_all(names):
            return list(pool.map(lambda member: federation.clients[member].upload(updates[member]), names))

        receipts = upload_all(members[:41])
        status = federation.operator.get_cluster_status()
        os.kill(next(node.pid for node in status.nodes if node.name == status.coordinator), signal.SIGKILL)
        assert federation.operator.get_status().accepted_members == tuple(members[:41])
        assert upload_all(members[:5]) == receipts[:5]
        receipts += upload_all(members[41:])
        version = federation.clients[members[0]].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS)

        assert [(item.member, item.digest) for item in version.manifest.inputs] == [
            (member, updates[member].digest) for member in members
        ]
        assert version.model_digest == merge_updates(federation.spec, updates.values()).model_digest
        assert upload_all(members) == receipts
        assert federation.operator.get_status().accepted_members == ()


@pytest.mark.parametrize("metadata", BACKENDS)
def test_restarted_cluster_keeps_its_versions_accepted_uploads_and_weekly_limit(tmp_path, metadata):
    with LocalCluster(tmp_path / "cluster", 3, metadata, thread_count=1) as cluster:
        federation = start_federation(cluster, tmp_path, max_rounds_per_week=2)
        first_client, second_client = federation.clients.values()
        first_version = federation.run_round()
        receipt = first_client.upload(federation.create_update(1, first_version))
    with LocalCluster(tmp_path / "cluster", thread_count=1):
        assert second_client.get_latest_version() == first_version
        second_client.upload(federation.create_update(2, first_version))
        second_version = first_client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)
        assert second_version.manifest.parent_digest == first_version.manifest.digest
        assert second_version.manifest.base_digest == first_version.model_digest
        assert first_client.get_status().delay_reason.code == "weekly_limit"


def test_round_below_quorum_is_delayed_until_the_quorum_arrives(create_federation):
    federation = create_federation(4, quorum=2, deadline_seconds=1)
    client = federation.clients["member-00"]
    receipt = client.upload(federation.create_update(0))
    wait_until(lambda: client.get_status().state == "delayed", "the deadline")

    with pytest.raises(UnavailableError, match="publication of round 1"):
        client.wait_for_version(receipt, timeout=1.5)
    assert client.get_latest_version() is None
    assert client.get_status().missing_members == ("member-01", "member-02", "member-03")

    federation.clients["member-02"].upload(federation.create_update(2))
    manifest = client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS).manifest
    assert manifest.missing_members == ("member-01", "member-03")


def test_round_with_its_quorum_closes_at_the_deadline_and_tells_the_missing_member(create_federation, caplog):
    federation = create_federation(3, quorum=2)
    first, second, late = federation.clients.values()
    receipt = first.upload(federation.create_update(0))
    second.upload(federation.create_update(1))
    assert first.get_status().state == "open"

    earliest_deadline = datetime.now(UTC) + timedelta(seconds=2)
    federation.operator.change_round(deadline_seconds=2, round_number=1)
    manifest = first.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS).manifest
    assert manifest.published_at >= earliest_deadline
    assert [item.member for item in manifest.inputs] == ["member-00", "member-01"]
    assert manifest.missing_members == ("member-02",)
    assert "Round 1 was published without" not in caplog.text

    assert late.upload(federation.create_update(2)).round == 2
    assert caplog.text.count("Round 1 was published without") == 1


def test_weekly_limit_keeps_the_fifth_round_scheduled(create_federation):
    federation = create_federation()
    assert [federation.run_round().number for _ in range(4)] == [1, 2, 3, 4]

    client = federation.clients["member-00"]
    assert (client.get_status().round, client.get_status().state) == (5, "scheduled")
    with pytest.raises(ConflictError, match="4 rounds per week") as error:
        client.upload(federation.create_update(0, base_version=4))
    assert error.value.code == "round_not_open"


def test_waiting_member_learns_the_reason_of_a_rejection_and_can_correct_it(create_federation):
    federation = create_federation(3)
    updates = [federation.create_update(seed) for seed in range(3)]
    exploded = federation.create_update(0)
    exploded.arrays["weight/layers.0.weight"] *= 1e6
    client = federation.clients["member-00"]
    receipt = client.upload(exploded)
    for member, update in zip(("member-01", "member-02"), updates[1:], strict=True):
        federation.clients[member].upload(update)

    with pytest.raises(UploadRejectedError, match="far larger") as error:
        client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)
    version = federation.run_round(updates)
    assert version.model_digest == merge_updates(federation.spec, updates).model_digest
    assert [(item.member, item.code) for item in version.manifest.rejected_uploads] == [
        ("member-00", error.value.code)
    ]
