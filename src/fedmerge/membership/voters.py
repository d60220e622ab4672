"""Which nodes should be etcd's voters. Pure functions; see journal/design/voter-replacement.md."""

from collections import Counter
from collections.abc import Collection, Sequence
from typing import NamedTuple, Protocol, TypeVar

from fedmerge.membership.records import NodeRecord, NodeState
from fedmerge.membership.transitions import MIN_VOTER_COUNT

_VOTER_COUNTS = (5, 3, 1)


class _Located(Protocol):
    @property
    def zone(self) -> str | None: ...
    @property
    def host(self) -> str: ...


_Node = TypeVar("_Node", bound=_Located)


class VoterChange(NamedTuple):
    promoted: NodeRecord | None
    demoted: NodeRecord | None


def choose_voters(candidates: Sequence[_Node], min_count: int = 0) -> list[_Node]:
    """Spread five voters over zones and hosts, or three, or ``min_count``. Prefer earlier ``candidates``.

    Choose fewer if only then the quorum survives the loss of any one zone, or else of any one host.
    """
    count = max(min_count, next((count for count in _VOTER_COUNTS if count <= len(candidates)), 0))
    voters: list[_Node] = []
    for _ in range(count):
        zones, hosts = Counter(voter.zone for voter in voters), Counter(voter.host for voter in voters)
        others = (node for node in candidates if node not in voters)
        voters.append(min(others, key=lambda node: (zones[node.zone], hosts[node.host])))
    return max(
        (voters[:size] for size in (count, *_VOTER_COUNTS)),
        key=lambda nodes: (
            _survives_any_loss([node.zone for node in nodes]),
            _survives_any_loss([node.host for node in nodes]),
        ),
    )


def plan_voter_change(
    nodes: Sequence[NodeRecord],
    available_names: Collection[str],
    failed_names: Collection[str] = (),
    min_voter_count: int = MIN_VOTER_COUNT,
) -> VoterChange | None:
    """Return the next change: a promotion, a demotion, or both.

    ``available_names`` are the voters that vote and the spares that could. ``failed_names`` are the voters
    that have not voted for the timeout. While a voter is neither, only failed ones are changed.
    """
    voters = [node for node in nodes if node.is_voter and node.disk_id]
    kept = [node for node in voters if node.name not in failed_names]
    failed = [node for node in voters if node.name in failed_names]
    if not failed and any(node.name not in available_names for node in kept):
        return None
    spares = [node for node in nodes if node.is_spare and node.name in available_names]
    spares.sort(key=lambda node: node.voter_change_count)  # One that has failed before comes last.
    candidates = sorted(kept + spares, key=lambda node: node.state is NodeState.DRAINING)
    chosen = choose_voters(candidates, len(kept))
    promoted = next((node for node in chosen if node not in voters), None)
    demoted = next((node for node in failed + kept if node not in chosen), None)
    if promoted is None and (demoted is None or len(voters) <= min_voter_count):
        return None
    return VoterChange(promoted, demoted)


def _survives_any_loss(domains: Sequence[str | None]) -> bool:
    """``domains`` has the failure domain of each voter."""
    return all(2 * count < len(domains) for count in Counter(domains).values())
