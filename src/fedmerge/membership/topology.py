"""The cluster's zones and replica count, as the node records give them. Pure functions."""

from collections.abc import Iterable

from fedmerge.membership.records import NodeRecord

MIN_REPLICA_COUNT = 2


def list_zones(nodes: Iterable[NodeRecord]) -> list[str]:
    """Return the members' zones, sorted. Zones apply only once every member has one."""
    zones = {node.zone or "" for node in nodes if node.is_member}
    return sorted(zones) if all(zones) else []


def get_required_replica_count(nodes: Iterable[NodeRecord]) -> int:
    return max([MIN_REPLICA_COUNT, *(node.required_replica_count or 0 for node in nodes if node.is_member)])
