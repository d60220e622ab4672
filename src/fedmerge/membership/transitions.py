"""The state changes that the operator may make to a node. Pure functions."""

from collections.abc import Collection, Sequence

from fedmerge.errors import ConflictError
from fedmerge.membership.records import NodeRecord, NodeState
from fedmerge.membership.topology import (
    Redundancy,
    check_redundancy_reachable,
    compute_configured_redundancy,
    compute_coverage,
)

MIN_VOTER_COUNT = 3

_SOURCE_STATES = {
    NodeState.ACTIVE: (NodeState.DRAINING,),
    NodeState.DRAINING: (NodeState.ACTIVE,),
    NodeState.LOST: (NodeState.ACTIVE, NodeState.DRAINING),
    NodeState.REMOVED: (NodeState.DRAINING,),
}


def has_too_few_voters(voter_count: int) -> bool:
    """Return whether etcd's quorum needs every voter. A cluster on SQLite has a ``voter_count`` of 0."""
    return 0 < voter_count < MIN_VOTER_COUNT


def check_transition(
    node: NodeRecord,
    state: NodeState,
    nodes: Sequence[NodeRecord],
    *,
    live_names: Collection[str],
    voting_urls: Collection[str],
    replica_count: int,
) -> None:
    """Raise ``ConflictError`` if moving ``node``, one of ``nodes``, to ``state`` could lose data.

    ``live_names`` are the nodes that answer, and ``voting_urls`` the etcd members that are current voters.
    """
    if node.state not in _SOURCE_STATES[state]:
        expected = " or ".join(_SOURCE_STATES[state])
        message = f"Node {node.name} is {node.state}; only a node that is {expected} can become {state}."
        raise ConflictError("invalid_node_state", message)
    if state is NodeState.LOST and node.name in live_names:
        raise ConflictError("node_is_live", f"Node {node.name} answers. Drain it, or stop it first.")
    if state is NodeState.REMOVED and replica_count:
        raise ConflictError("node_not_drained", f"Node {node.name} still holds {replica_count} replicas.")
    others = [other for other in nodes if other.name != node.name]
    active_nodes = [other for other in others if other.state is NodeState.ACTIVE]
    coverage = compute_coverage(other for other in active_nodes if other.name in live_names)
    changed_nodes = [*others, node.model_copy(update={"state": state})]
    required = compute_configured_redundancy(changed_nodes)
    if state is NodeState.DRAINING and not required.is_met_by(coverage):
        remaining = Redundancy(len(coverage.hosts), len(coverage.zones))
        message = f"Draining {node.name} would leave {remaining} that answer; replicas need {required}."
        raise ConflictError("too_few_nodes", message)
    check_redundancy_reachable(nodes, changed_nodes)
    voter_count = sum(other.is_member and other.etcd_url in voting_urls for other in others)
    if state is NodeState.REMOVED and node.etcd_url and voter_count < MIN_VOTER_COUNT:
        raise ConflictError(
            "too_few_voters",
            f"Removing {node.name} would leave {voter_count} working voters; expected {MIN_VOTER_COUNT}. "
            "Start those that are down, or add one with `fedmerge cluster add-node --voter`.",
        )
