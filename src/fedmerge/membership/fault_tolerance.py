"""Which failures the cluster should survive, and which it survives now. Pure functions."""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Sequence
from itertools import accumulate
from typing import Literal

from fedmerge.membership.records import NodeRecord, NodeState
from fedmerge.membership.topology import (
    MIN_ZONE_COUNT,
    compute_configured_redundancy,
    compute_coverage,
    compute_required_redundancy,
    count_active_hosts,
    list_zones,
)
from fedmerge.protocol.node_messages import FaultTolerance

_MAX_HOST_FAILURE_COUNT = 2  # Of five voters.


def assess_fault_tolerance(
    nodes: Sequence[NodeRecord],
    *,
    writable_names: Collection[str],
    voting_names: Collection[str],
    logging_names: Collection[str],
    required_log_count: int,
    min_host_count: int | None,
    min_zone_count: int | None,
) -> tuple[FaultTolerance, ...]:
    """Return one entry for hosts and, if the cluster has zones, one for zones.

    ``writable_names`` accept replicas now, and ``voting_names`` are the working voters. An answer needs the
    commit logs of ``required_log_count`` of ``logging_names``. Every chunk is on ``min_host_count`` reachable
    hosts in ``min_zone_count`` zones; both are None without chunks.
    """
    redundancy, host_count = compute_configured_redundancy(nodes), count_active_hosts(nodes)
    writable = [node for node in nodes if node.name in writable_names]
    active = [node for node in nodes if node.state is NodeState.ACTIVE]
    voters = [node for node in nodes if node.is_voter]

    def count_quorum_failures(get_domain: Callable[[NodeRecord], object]) -> int:
        if not voters:  # A cluster on SQLite.
            return len(nodes)
        domains = (get_domain(node) for node in voters if node.name in voting_names)
        return _count_spare_domains(domains, len(voters) // 2 + 1)

    def count_log_failures(get_domain: Callable[[NodeRecord], object]) -> int:
        domains = (get_domain(node) for node in nodes if node.is_member and node.name in logging_names)
        return _count_spare_domains(domains, required_log_count)

    def count_spare_hosts(candidates: Sequence[NodeRecord]) -> int:
        spare_count = count_active_hosts(candidates) - redundancy.host_count
        for zone in list_zones(nodes):  # A host outside each zone must remain.
            spare_count = min(spare_count, count_active_hosts(n for n in candidates if n.zone != zone) - 1)
        return spare_count

    def accepts_writes_without(zone: str) -> bool:
        others = [node for node in writable if node.zone != zone]
        required = compute_required_redundancy(nodes, {node.name for node in others})
        return required.is_met_by(compute_coverage(others))

    hosts = _summarize_limits(
        "host",
        min(
            redundancy.host_count - 1,
            count_spare_hosts(active),
            (host_count - 1) // 2,
            _MAX_HOST_FAILURE_COUNT,
        ),
        replicas=(redundancy.host_count if min_host_count is None else min_host_count) - 1,
        voters=count_quorum_failures(lambda node: node.host),
        writable_nodes=count_spare_hosts(writable),
        commit_logs=count_log_failures(lambda node: node.host),
    )
    if not (zones := list_zones(nodes)):
        return (hosts,)
    return hosts, _summarize_limits(
        "zone",
        int(len(zones) > MIN_ZONE_COUNT),
        replicas=(MIN_ZONE_COUNT if min_zone_count is None else min_zone_count) - 1,
        voters=count_quorum_failures(lambda node: node.zone),
        writable_nodes=int(all(map(accepts_writes_without, zones))),
        commit_logs=count_log_failures(lambda node: node.zone),
    )


def _count_spare_domains(domains: Iterable[object], required_count: int) -> int:
    """Return how many hosts or zones in ``domains`` may fail while ``required_count`` nodes remain."""
    counts = Counter(domains)
    lost_counts = accumulate(sorted(counts.values(), reverse=True))
    return sum(counts.total() - lost_count >= required_count for lost_count in lost_counts)


def _summarize_limits(
    failure: Literal["host", "zone"], configured_count: int, **limits: int
) -> FaultTolerance:
    """Each of ``limits`` is the number of failures that one resource survives."""
    limits = {name: max(count, 0) for name, count in limits.items()}
    return FaultTolerance(
        failure=failure,
        configured_count=max(configured_count, 0),
        survivable_count=min(limits.values()),
        lossless_count=limits["replicas"],
        limited_by=tuple(name for name, count in limits.items() if count < configured_count),
    )
