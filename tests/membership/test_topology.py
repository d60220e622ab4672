import itertools

import pytest

from fedmerge.errors import ConflictError
from fedmerge.membership.fault_tolerance import assess_fault_tolerance
from fedmerge.membership.records import NodeState
from fedmerge.membership.topology import check_redundancy_reachable, compute_configured_redundancy
from fedmerge.membership.transitions import check_transition
from tests.support.node_records import create_records


@pytest.mark.parametrize(("hosts", "expected_count"), [("abcde", 3), ("abcd", 3), ("abc", 2), ("aabbcc", 2)])
def test_default_replica_count_leaves_a_spare_host(hosts, expected_count):
    nodes = create_records([None] * len(hosts), "auto", host=hosts)
    assert compute_configured_redundancy(nodes) == (expected_count, 0)


@pytest.mark.parametrize(("zones", "replicas"), [("abbb", 2), ([None] * 3, 3)])
def test_drain_that_would_stop_uploads_is_refused(zones, replicas):
    nodes = create_records(zones, replicas)
    names = [node.name for node in nodes]
    with pytest.raises(ConflictError, match="too_few_nodes"):
        check_transition(
            nodes[0], NodeState.DRAINING, nodes, live_names=names, voting_urls=(), replica_count=0
        )


@pytest.mark.parametrize("state", [NodeState.REMOVED, NodeState.LOST])
def test_last_node_without_a_zone_cannot_leave_a_single_zone_behind(state):
    nodes = create_records([None, *"aaa"], 2, state=[NodeState.DRAINING, *[NodeState.ACTIVE] * 3])
    with pytest.raises(ConflictError, match="would stop all uploads"):
        check_transition(nodes[0], state, nodes, live_names=(), voting_urls=(), replica_count=0)


def test_destroyed_zone_can_be_declared_lost_although_uploads_stay_stopped():
    nodes = create_records("abb", 2)
    check_transition(nodes[0], NodeState.LOST, nodes, live_names=(), voting_urls=(), replica_count=0)


def test_second_zone_needs_an_active_node_that_has_started():
    for fields in ({"disk_id": ["", "1", "2"]}, {"state": [NodeState.DRAINING, *[NodeState.ACTIVE] * 2]}):
        before, after = (create_records(zones, 2, **fields) for zones in ([None] * 3, "abb"))
        with pytest.raises(ConflictError, match="too_few_nodes"):
            check_redundancy_reachable(before, after)


@pytest.mark.parametrize(
    ("zones", "replicas", "voter_count", "down_count", "minima", "expected"),
    [
        ([None] * 3, 2, 3, 0, (2, 0), [(1, 1)]),
        ([None] * 3, 2, 3, 1, (None, None), [(1, 0, "voters", "writable_nodes", "commit_logs")]),
        ([None] * 3, 3, 3, 0, (3, 0), [(0, 0)]),
        ([None] * 5, "auto", 5, 0, (3, 0), [(2, 2)]),
        ([None] * 5, "auto", 5, 0, (2, 0), [(2, 1, "replicas")]),
        ([None] * 9, 2, 5, 0, (3, 0), [(1, 2)]),
        ("abc" * 3, "auto", 5, 0, (3, 2), [(2, 2), (1, 1)]),
        ("abc" * 3, "auto", 5, 0, (3, 1), [(2, 2), (1, 0, "replicas")]),
        ("abc" * 3, "auto", 5, 1, (3, 2), [(2, 1, "voters"), (1, 0, "voters")]),
        ("aaabbbccc", "auto", 5, 0, (3, 3), [(2, 2), (1, 0, "voters")]),
        ("abc", 2, 0, 1, (2, 2), [(1, 0, "writable_nodes"), (1, 0, "writable_nodes")]),
        ("aaaab", "auto", 5, 0, (3, 2), [(0, 0), (0, 0)]),
    ],
)
def test_fault_tolerance_counts_replicas_voters_and_writable_nodes(
    zones, replicas, voter_count, down_count, minima, expected
):
    urls = [*itertools.repeat("url", voter_count), *[None] * len(zones)]
    nodes = create_records(zones, replicas, etcd_url=urls)
    names = [node.name for node in nodes[down_count:]]
    entries = assess_fault_tolerance(
        nodes,
        writable_names=names,
        voting_names=names,
        logging_names=names,
        required_log_count=2 if voter_count else 1,
        min_host_count=minima[0],
        min_zone_count=minima[1],
    )
    assert [(item.configured_count, item.survivable_count, *item.limited_by) for item in entries] == expected
