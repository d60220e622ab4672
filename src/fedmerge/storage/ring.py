"""The order of the nodes on the placement ring. Pure functions. See journal/design/zones.md.

A chunk's replicas go to consecutive *slots*. So a node has slots in proportion to its disk, and consecutive
slots belong to different hosts and zones, as far as the nodes allow.
"""

import math
import statistics
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence

from fedmerge.membership.records import NodeRecord
from fedmerge.membership.topology import Redundancy

# Fewer slots keep more adjacent layers on one node, so a share may be rounded up by this factor.
_MAX_ROUNDING_FACTOR = 1.1
_MAX_SLOT_COUNT = 16  # Of one node.
_LIMIT_ITERATION_COUNT = 50


def build_ring(nodes: Collection[NodeRecord], redundancy: Redundancy) -> list[str]:
    """Return the node name of each slot. Nodes with equal disks in equal zones have one slot each."""
    if not nodes:
        return []
    zones: defaultdict[str | None, defaultdict[str, list[str]]] = defaultdict(lambda: defaultdict(list))
    for node in sorted(nodes, key=lambda node: node.name):
        zones[node.zone if redundancy.zone_count else None][node.host].append(node.name)
    default_bytes = statistics.median([node.disk_bytes for node in nodes if node.disk_bytes] or [1])
    weights = {node.name: float(node.disk_bytes or default_bytes) for node in nodes}
    host_groups = [names for hosts in zones.values() for names in hosts.values()]
    zone_groups = [[name for names in hosts.values() for name in names] for hosts in zones.values()]
    for _ in range(_LIMIT_ITERATION_COUNT):  # A host has at most one replica of a chunk, and no zone has all.
        _limit_largest_share(weights, host_groups, 1 / redundancy.host_count)
        _limit_largest_share(weights, zone_groups, 1 - 1 / redundancy.host_count)
    slot_counts = _round_weights(weights)
    return _interleave_groups(
        _interleave_groups(
            _interleave_groups([name] * slot_counts[name] for name in names) for names in hosts.values()
        )
        for hosts in zones.values()
    )


def _limit_largest_share(weights: dict[str, float], groups: Sequence[list[str]], max_share: float) -> None:
    """Scale the heaviest of ``groups`` down to ``max_share`` of the total, if there are enough groups."""
    names = max(groups, key=lambda group: math.fsum(weights[name] for name in group))
    weight = math.fsum(weights[name] for name in names)
    max_weight = (math.fsum(weights.values()) - weight) * max_share / (1 - max_share)
    if len(groups) * max_share >= 1 and weight > max_weight:
        weights.update({name: weights[name] * max_weight / weight for name in names})


def _round_weights(weights: dict[str, float]) -> dict[str, int]:
    """Return the smallest slot counts that exceed no node's share by much, or else the closest ones."""
    total_weight, max_weight = math.fsum(weights.values()), max(weights.values())

    def compute_excess(counts: dict[str, int]) -> float:
        factor = max(counts[name] / weights[name] for name in counts) * total_weight / sum(counts.values())
        return max(round(factor, 2), _MAX_ROUNDING_FACTOR)

    return min(
        (
            {name: max(round(count * weight / max_weight), 1) for name, weight in weights.items()}
            for count in range(1, _MAX_SLOT_COUNT + 1)
        ),
        key=compute_excess,
    )


def _interleave_groups(groups: Iterable[list[str]]) -> list[str]:
    """Join ``groups`` in a cycle that keeps the order of each, and puts its items far apart.

    The groups fill the columns of a table that has a row per item of the largest, which is read by rows.
    """
    ordered = sorted(groups, key=len, reverse=True)
    cells = [items for group in ordered for items in [iter(group)] * len(group)]
    row_count = len(ordered[0])
    return [next(items) for row in range(row_count) for items in cells[row::row_count]]
