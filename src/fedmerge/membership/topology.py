"""The cluster's zones, and the hosts and zones that must have a chunk. Pure functions of the node records."""

from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from fedmerge.errors import ConflictError, InvalidInputError
from fedmerge.membership.records import NodeRecord, NodeState, ReplicaSetting
from fedmerge.protocol.node_messages import MAX_REPLICA_COUNT

MIN_REPLICA_COUNT = 2
FULL_REPLICA_COUNT = 3
MIN_ZONE_COUNT = 2


class Coverage(NamedTuple):
    """The distinct hosts and zones of some nodes."""

    hosts: frozenset[str] = frozenset()
    zones: frozenset[str] = frozenset()

    def add_nodes(self, nodes: Iterable[NodeRecord]) -> "Coverage":
        nodes = list(nodes)
        return Coverage(
            self.hosts.union(node.host for node in nodes),
            self.zones.union(node.zone for node in nodes if node.zone),
        )


def compute_coverage(nodes: Iterable[NodeRecord]) -> Coverage:
    return Coverage().add_nodes(nodes)


class Redundancy(NamedTuple):
    """The least numbers of hosts and zones that must have a chunk. ``zone_count`` is 0 without zones."""

    host_count: int
    zone_count: int = 0

    def __str__(self) -> str:
        return f"{self.host_count} hosts" + (f" in {self.zone_count} zones" if self.zone_count else "")

    @property
    def minimum(self) -> "Redundancy":
        """What survives one failure."""
        return self._replace(host_count=MIN_REPLICA_COUNT)

    def raise_host_count(self, host_count: int) -> "Redundancy":
        return self._replace(host_count=max(self.host_count, host_count))

    def count_missing_replicas(self, coverage: Coverage) -> int:
        return max(self.host_count - len(coverage.hosts), self.zone_count - len(coverage.zones), 0)

    def is_met_by(self, coverage: Coverage) -> bool:
        return not self.count_missing_replicas(coverage)

    def is_advanced_by(self, coverage: Coverage, node: NodeRecord) -> bool:
        """Whether a replica on ``node`` is useful. The last missing one is reserved for a missing zone."""
        missing_zone_count = max(self.zone_count - len(coverage.zones), 0)
        if missing_zone_count and node.zone and node.zone not in coverage.zones:
            return True
        return node.host not in coverage.hosts and self.host_count - len(coverage.hosts) > missing_zone_count


def check_zones(zones_by_name: Mapping[str, str | None]) -> None:
    """Raise unless no node has a zone, or all have one and there are several."""
    names = [name for name, zone in zones_by_name.items() if zone is None]
    if 0 < len(names) < len(zones_by_name):
        message = f"These nodes have no zone, although others have one: {', '.join(names)}."
        raise InvalidInputError("zone_missing", message)
    if not names and len({str(zone).lower() for zone in zones_by_name.values()}) < MIN_ZONE_COUNT:
        raise InvalidInputError(
            "too_few_zones", "All nodes have the same zone; expected two or more, or none."
        )


def check_replica_count(replica_count: int, host_count: int) -> None:
    max_count = min(host_count, MAX_REPLICA_COUNT)
    if not MIN_REPLICA_COUNT <= replica_count <= max_count:
        message = f"replicas is {replica_count}; expected 2 to {max_count} for {host_count} hosts."
        raise InvalidInputError("invalid_replica_count", message)


def list_zones(nodes: Iterable[NodeRecord]) -> list[str]:
    """Return the members' zones, sorted. Zones apply only once every member has one."""
    zones = {node.zone or "" for node in nodes if node.is_member}
    return sorted(zones) if all(zones) else []


def count_active_hosts(nodes: Iterable[NodeRecord]) -> int:
    return len({node.host for node in nodes if node.state is NodeState.ACTIVE})


def get_replica_setting(nodes: Iterable[NodeRecord]) -> ReplicaSetting:
    settings = (node.required_replica_count for node in nodes if node.is_member)
    return next(filter(None, settings), MIN_REPLICA_COUNT)


def compute_configured_redundancy(nodes: Collection[NodeRecord]) -> Redundancy:
    """``auto`` leaves one spare host, so that a restart in a cluster that has shrunk stops no upload."""
    setting = get_replica_setting(nodes)
    if setting == "auto":
        setting = FULL_REPLICA_COUNT if count_active_hosts(nodes) > FULL_REPLICA_COUNT else MIN_REPLICA_COUNT
    return Redundancy(setting, MIN_ZONE_COUNT if list_zones(nodes) else 0)


def compute_required_redundancy(nodes: Collection[NodeRecord], live_names: Collection[str]) -> Redundancy:
    """Return what a confirmation needs while only ``live_names`` answer.

    That is the configured redundancy, unless a whole zone is down and the others have too few hosts for it.
    """
    configured = compute_configured_redundancy(nodes)
    live_zones = {node.zone for node in nodes if node.name in live_names}
    if live_zones.issuperset(list_zones(nodes)):
        return configured
    host_count = count_active_hosts(node for node in nodes if node.zone in live_zones)
    return configured.minimum.raise_host_count(min(configured.host_count, host_count))


def check_redundancy_reachable(before: Collection[NodeRecord], after: Collection[NodeRecord]) -> None:
    """Refuse a change of the records after which the nodes that remain active could confirm no upload.

    A change is not the cause if those nodes fall short before it too, as when a needed node is declared lost.
    """
    names = {node.name for node in after if node.state is NodeState.ACTIVE and node.disk_id}
    previous, coverage = (compute_coverage(n for n in nodes if n.name in names) for nodes in (before, after))
    required = compute_configured_redundancy(after)
    if compute_configured_redundancy(before).is_met_by(previous) and not required.is_met_by(coverage):
        raise ConflictError(
            "too_few_nodes",
            f"The change would stop all uploads: a receipt would need {required}, but the active nodes that "
            f"have started are on {Redundancy(len(coverage.hosts), len(coverage.zones))}. Start more nodes "
            "first, or use `fedmerge cluster set-zones` or `set-replicas`.",
        )
