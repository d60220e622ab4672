"""Which nodes should get a chunk now: the placement, without the nodes that are down, slow or full."""

import time
from collections.abc import Mapping
from typing import Literal

from fedmerge.membership.records import NodeRecord, NodeState
from fedmerge.membership.topology import (
    FULL_REPLICA_COUNT,
    Coverage,
    Redundancy,
    compute_configured_redundancy,
    compute_required_redundancy,
)
from fedmerge.membership.view import Membership
from fedmerge.storage.placement import LayerSpan, find_primary_node, list_candidates, select_holders
from fedmerge.storage.records import StoredObject
from fedmerge.storage.ring import build_ring
from fedmerge.storage.settings import StorageSettings

_AVOIDANCE_SECONDS = 3.0

Priority = Literal["urgent", "repair", "idle"]
"""An ``urgent`` write may fill a disk. ``repair`` leaves room for uploads, and ``idle`` waits for them."""


class TargetSelector:
    def __init__(self, membership: Membership, settings: StorageSettings) -> None:
        self._membership = membership
        self._settings = settings
        self._avoided_until: dict[str, float] = {}
        self._slow_until: dict[str, float] = {}  # Such a node is still used as a primary node.
        self._ring_nodes: Mapping[str, NodeRecord] = {}
        self._ring: list[str] = []

    def get_ring(self) -> list[str]:
        """Unreachable nodes stay on the ring, so that their failure moves no other node's chunks."""
        nodes = self._membership.get_nodes_by_name()
        if nodes is not self._ring_nodes:
            active_nodes = [node for node in nodes.values() if node.state is NodeState.ACTIVE]
            self._ring, self._ring_nodes = build_ring(active_nodes, self.get_configured_redundancy()), nodes
        return self._ring

    def get_configured_redundancy(self) -> Redundancy:
        return compute_configured_redundancy(self._membership.list_nodes())

    def get_required_redundancy(self) -> Redundancy:
        live_names = {node.name for node in self._membership.list_live_nodes()}
        return compute_required_redundancy(self._membership.list_nodes(), live_names)

    def get_object_redundancy(self, stored_object: StoredObject) -> Redundancy:
        """Return what repair restores, and a release keeps."""
        host_count = FULL_REPLICA_COUNT if stored_object.is_version_file else 0
        return self.get_configured_redundancy().raise_host_count(host_count)

    def list_candidates(
        self, position: float, span: LayerSpan | None = None, priority: Priority = "urgent"
    ) -> list[NodeRecord]:
        """Return the writable nodes in order of preference, with full, failing and slow ones last."""
        holders, others = self._partition_candidates(position, span)
        if priority == "urgent":
            return holders + others
        settings = self._settings
        limit = (
            settings.third_replica_max_disk_fraction
            if priority == "idle"
            else settings.repair_max_disk_fraction
        )
        return [node for node in holders + others if self.get_used_disk_fraction(node.name) < limit]

    def list_likely_holders(self, position: float, span: LayerSpan | None = None) -> list[NodeRecord]:
        """Return the first candidates, which get a new chunk if no write fails."""
        return self._partition_candidates(position, span)[0]

    def list_available_nodes(self, priority: Priority = "urgent") -> list[NodeRecord]:
        return [node for node in self.list_candidates(0.0, None, priority) if not self.is_avoided(node.name)]

    def has_target(self, held: Coverage, redundancy: Redundancy, priority: Priority) -> bool:
        return any(redundancy.is_advanced_by(held, node) for node in self.list_available_nodes(priority))

    def get_used_disk_fraction(self, name: str) -> float:
        """The reserved bytes count as used. Return 1 for a node that is not live."""
        heartbeat = self._membership.get_heartbeat(name)
        if heartbeat is None:
            return 1.0
        return 1 - max(heartbeat.free_bytes - self._settings.reserved_disk_bytes, 0) / heartbeat.total_bytes

    def mark_failed(self, name: str) -> None:
        self._avoided_until[name] = time.monotonic() + _AVOIDANCE_SECONDS

    def mark_slow(self, name: str) -> None:
        self._slow_until[name] = time.monotonic() + _AVOIDANCE_SECONDS

    def is_avoided(self, name: str, is_primary: bool = False) -> bool:
        heartbeat = self._membership.get_heartbeat(name)
        is_full = heartbeat is not None and heartbeat.free_bytes < 1.25 * self._settings.reserved_disk_bytes
        is_slow = not is_primary and time.monotonic() < self._slow_until.get(name, 0.0)
        is_slow |= self._membership.is_link_slow(name)
        return is_full or is_slow or time.monotonic() < self._avoided_until.get(name, 0.0)

    def _partition_candidates(
        self, position: float, span: LayerSpan | None
    ) -> tuple[list[NodeRecord], list[NodeRecord]]:
        ring, writable = self.get_ring(), {node.name: node for node in self._membership.list_writable_nodes()}
        primary = find_primary_node(ring, span)
        nodes = [writable[name] for name in list_candidates(ring, position, span) if name in writable]
        nodes.sort(key=lambda node: self.is_avoided(node.name, is_primary=node.name == primary))
        if primary and self.is_avoided(primary, is_primary=True):
            primary = None
        names = select_holders(nodes, self.get_configured_redundancy(), primary)
        return [node for node in nodes if node.name in names], [n for n in nodes if n.name not in names]
