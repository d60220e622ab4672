"""Connections between nodes stall while all heartbeats pass."""

import json
from contextlib import ExitStack

import pytest

from fedmerge import create_mlp_spec
from fedmerge.formats.tensor_file import write_model_file
from tests.api.federation import Federation, create_tensors
from tests.node.test_coordinator_faults import (
    ControlledCluster,
    publish_on_two_followers,
    wait_for_coordinator,
    wait_for_version,
)
from tests.node.test_early_merge import EarlyRound, read_logs
from tests.support.links import Link
from tests.support.waiting import wait_until

MAX_SEGMENT_BYTES = 3000
SPEC = create_mlp_spec([400, 8, 3])
LARGE_RESULT_SPEC = create_mlp_spec([400] * 9 + [3])


@pytest.fixture
def resources():
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def start_cluster(resources, tmp_path):
    return lambda **options: resources.enter_context(ControlledCluster(tmp_path / "cluster", **options))


@pytest.fixture
def stall_transfers(resources):
    def route_through_relays(cluster, name):
        """Stall each connection between node ``name`` and a peer, once it carries a large segment."""

        def start_relay(target_name):
            link = resources.enter_context(Link(cluster.nodes[target_name].config.peer_url))
            link.max_segment_bytes = MAX_SEGMENT_BYTES
            return link.url

        peer_names = cluster.nodes.keys() - {name}
        cluster.write_control(f"{name}.relays", json.dumps({peer: start_relay(peer) for peer in peer_names}))
        for peer in peer_names:
            cluster.write_control(f"{peer}.relays", json.dumps({name: start_relay(name)}))

    return route_through_relays


def wait_for_stall_report(federation):
    wait_until(
        lambda: (
            (reason := federation.operator.get_status().delay_reason) and reason.code == "transfers_stalled"
        ),
        "the stall's report",
    )


def test_coordinator_whose_transfers_stall_reports_it_and_resigns(start_cluster, stall_transfers, tmp_path):
    cluster = start_cluster()
    federation, hold_path = Federation(cluster, tmp_path, spec=SPEC), cluster.write_control("hold")
    receipts, coordinator = federation.upload("abc"), cluster.wait_for_held_merge()
    follower_paths = [cluster.write_control(f"{n}.follower") for n in cluster.nodes.keys() - {coordinator}]
    stall_transfers(cluster, coordinator)
    hold_path.unlink()
    wait_for_stall_report(federation)
    wait_until(lambda: f"Node {coordinator} resigns" in read_logs(cluster), "the resignation")
    cluster.write_control(f"{coordinator}.follower")  # It would take the lease again while no other node may.
    for path in follower_paths:
        path.unlink()
    assert len(wait_for_version(federation, receipts).manifest.inputs) == 3
    assert federation.operator.get_status().delay_reason is None


def test_replica_writes_that_stall_without_a_slow_mark_are_the_delay_reason(
    start_cluster, stall_transfers, tmp_path
):
    cluster = start_cluster(node_count=2)  # Both have every input, and two nodes never mark a link.
    federation, hold_path = Federation(cluster, tmp_path, spec=SPEC), cluster.write_control("hold")
    federation.upload("abc")
    stall_transfers(cluster, cluster.wait_for_held_merge())
    hold_path.unlink()
    wait_for_stall_report(federation)


def test_stall_in_a_round_after_a_rollback_is_the_delay_reason(start_cluster, stall_transfers, tmp_path):
    cluster = start_cluster(node_count=4)
    federation = Federation(cluster, tmp_path, "abcd", quorum=3, spec=SPEC)
    holders = publish_on_two_followers(cluster, federation, round_count=2)
    coordinator = min(cluster.nodes.keys() - holders)  # It has no replica of the inputs of version 2.
    control_paths = [cluster.write_control(f"{n}.follower") for n in cluster.nodes.keys() - {coordinator}]
    control_paths += [cluster.write_control(f"{name}.disk-full") for name in holders]
    wait_until(lambda: wait_for_coordinator(federation) == coordinator, f"the election of {coordinator}")
    receipts = federation.upload("abc", 20, federation.operator.roll_back(1, round_number=3).number)
    stall_transfers(cluster, coordinator)
    federation.operator.change_round(deadline_seconds=0.001, round_number=4)
    wait_for_stall_report(federation)
    cluster.write_control(f"{coordinator}.follower")
    for path in control_paths:
        path.unlink()
    for name in cluster.nodes:
        cluster.write_control(f"{name}.relays", "{}")
    assert len(wait_for_version(federation, receipts).manifest.inputs) == 3
    assert federation.operator.get_status().delay_reason is None


@pytest.mark.parametrize("key_substring", ["/merge-requests/", "/versions/"], ids=["seal", "publication"])
def test_coordinator_that_renews_its_lease_but_cannot_commit_resigns(start_cluster, tmp_path, key_substring):
    cluster = start_cluster(node_count=2)
    federation = Federation(cluster, tmp_path)
    cluster.write_control(f"{wait_for_coordinator(federation)}.no-commit", key_substring)
    assert len(wait_for_version(federation, federation.upload("abc")).manifest.inputs) == 3


def test_replay_moves_to_a_node_whose_transfers_progress(start_cluster, stall_transfers, tmp_path):
    cluster = start_cluster(node_count=4)
    federation = Federation(cluster, tmp_path, spec=SPEC)
    publish_on_two_followers(cluster, federation, round_count=2)
    stall_transfers(cluster, wait_for_coordinator(federation))
    expected_digest = federation.operator.get_version(2).model_digest
    assert federation.operator.replay_on_cluster(2) == expected_digest


def test_merge_continues_without_workers_that_return_no_result(start_cluster, tmp_path):
    cluster = start_cluster()
    write_model_file(tmp_path / "initial", create_tensors(99, LARGE_RESULT_SPEC))
    federation = Federation(cluster, tmp_path, spec=LARGE_RESULT_SPEC, initial_model=tmp_path / "initial")
    for name in cluster.nodes.keys() - {wait_for_coordinator(federation)}:
        cluster.write_control(f"{name}.follower")
        cluster.write_control(f"{name}.no-results")
    assert len(wait_for_version(federation, federation.upload("abc")).manifest.inputs) == 3


def test_merge_continues_without_a_worker_whose_channel_stalls(start_cluster, tmp_path):
    cluster = start_cluster()
    early_round = EarlyRound(cluster, tmp_path)
    name = min(cluster.nodes.keys() - {wait_for_coordinator(early_round.federation)})
    cluster.write_control(f"{name}.no-reports")
    cluster.write_control(f"{name}.follower")
    message = f"without node {name}: the channel was silent"
    wait_until(lambda: message in read_logs(cluster), "the channel's timeout")
    early_round.federation.members["c"].upload(early_round.updates["c"])
    early_round.check_version()
