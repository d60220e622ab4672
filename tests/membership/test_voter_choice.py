"""The choice of the voters, for every small layout of zones."""

import itertools
from collections import Counter

import pytest

from fedmerge.membership.features import get_feature_version, is_upgraded
from fedmerge.membership.records import NodeRecord, NodeState
from fedmerge.membership.voters import plan_voter_change


def create_nodes(zones, voter_count):
    return [
        NodeRecord(
            **dict.fromkeys(("name", "host", "url", "peer_url", "disk_id", "candidate_url"), str(index)),
            zone=zone,
            etcd_url=str(index) if index < voter_count else None,
        )
        for index, zone in enumerate(zones)
    ]


def apply_changes(nodes, down_names=()):
    """Return the records after all planned changes."""
    for _ in range(len(nodes) + 1):
        change = plan_voter_change(nodes, {node.name for node in nodes}.difference(down_names), down_names)
        if change is None:
            return nodes
        for node in filter(None, change):
            assert node.toggle_vote().vote_sequence_number > node.vote_sequence_number
        nodes = [node.toggle_vote() if node in change else node for node in nodes]
        assert len(list_voter_names(nodes)) >= 3
    raise AssertionError("The changes do not end.")


def list_voter_names(nodes):
    return [node.name for node in nodes if node.is_voter]


def survives_any_zone(nodes):
    counts = Counter(node.zone for node in nodes if node.is_voter)
    return 2 * max(counts.values()) < counts.total()


@pytest.mark.parametrize("node_count", range(3, 7))
def test_quorum_survives_any_of_three_zones_before_a_loss_and_after_the_return(node_count):
    for zones in itertools.product("abc", repeat=node_count):
        if len(set(zones)) == 3:
            nodes = apply_changes(create_nodes(zones, 5 if node_count >= 5 else 3))
            assert survives_any_zone(nodes), zones
            down_names = {node.name for node in nodes if node.zone == "a"}
            degraded = apply_changes(nodes, down_names)
            if node_count - len(down_names) >= 3:
                assert not down_names.intersection(list_voter_names(degraded)), zones
            recovered = apply_changes(degraded)
            assert survives_any_zone(recovered), zones
            assert len(list_voter_names(recovered)) == len(list_voter_names(nodes)), zones


def test_no_voter_moves_while_another_restarts():
    assert plan_voter_change(create_nodes("aabc", 3), {"0", "1", "3"}) is None


def test_spare_replaces_a_draining_voter():
    nodes = create_nodes([None] * 4, 3)
    nodes[0] = nodes[0].model_copy(update={"state": NodeState.DRAINING})
    assert list_voter_names(apply_changes(nodes)) == ["1", "2", "3"]


@pytest.mark.parametrize(("node_count", "voter_count"), [(2, 1), (4, 3), (4, 4), (9, 5), (9, 7)])
def test_working_voters_stay(node_count, voter_count):
    nodes = create_nodes([None] * node_count, voter_count)
    assert apply_changes(nodes) == nodes


def test_node_that_returned_to_release_0_3_0_lowers_the_feature_version():
    nodes = [node.model_copy(update={"feature_version": 1}) for node in create_nodes("ab", 1)]
    assert get_feature_version(nodes) == 1
    assert get_feature_version([nodes[0], nodes[1].model_copy(update={"algorithm_version": 3})]) == 0


def test_only_a_started_member_holds_back_the_feature_version():
    (node,) = create_nodes("a", 1)
    assert not is_upgraded([node])
    for change in ({"feature_version": 1}, {"state": NodeState.LOST}, {"disk_id": ""}):
        assert is_upgraded([node.model_copy(update=change)])
