"""Where chunks should go: a pure function of the nodes and the chunk sizes. See journal/design/placement.md.

The nodes form a ring, and the layers of a model are laid along it in proportion to their bytes. A chunk
goes to the node at its layer's position and to the next nodes on other hosts. A member shifts its
position within each layer's span, which balances the bytes for any number of layers.

One task merges a layer, so its *primary* node, at the middle of the span, holds it for all members. For a
span of at most one slot, that is one of the holders anyway. For a longer span, it replaces one of them.
"""

import zlib
from collections.abc import Collection, Sequence
from itertools import accumulate
from typing import NamedTuple

from fedmerge.membership.records import NodeRecord
from fedmerge.membership.topology import Coverage, Redundancy

# Multiples of the golden ratio modulo 1 are evenly spread for every count of members.
_GOLDEN_RATIO_FRACTION = 0.6180339887498949
_MAX_PRIMARY_SPAN_NODE_COUNT = 4  # The primary node then stores twice the mean of all nodes.


class LayerSpan(NamedTuple):
    """A layer's part of the ring, in fractions of the whole ring.

    ``rotation`` is rounded down to a node, from which ``start`` and the layer's positions count.
    """

    start: float
    length: float
    rotation: float


def _rotate_ring(ring: Sequence[str], position: float) -> list[str]:
    start = int(position * len(ring))
    return [*ring[start:], *ring[:start]]


def compute_spans(layer_sizes: Sequence[float], placement_seed: str) -> list[LayerSpan]:
    """Lay out layers of positive sizes in their order.

    The largest is centred on position 0, which is a node in every ring. So its primary node gets as few bytes
    of other layers as possible.
    """
    total_size, rotation = sum(layer_sizes), zlib.crc32(placement_seed.encode()) / 2**32
    largest_index = layer_sizes.index(max(layer_sizes))
    starts = accumulate(layer_sizes[:-1], initial=-sum(layer_sizes[:largest_index]) - max(layer_sizes) / 2)
    return [
        LayerSpan(start / total_size, size / total_size, rotation)
        for start, size in zip(starts, layer_sizes, strict=True)
    ]


def compute_position(span: LayerSpan, member_index: int) -> float:
    """Return the position in [0, 1) on the ring of a member's chunks of a layer."""
    shift = (0.5 + member_index * _GOLDEN_RATIO_FRACTION) % 1
    return (span.start + shift * span.length) % 1


def find_primary_node(ring: Sequence[str], span: LayerSpan | None) -> str | None:
    """Return the node with the most slots among those of ``span``, and of several the most central."""
    if span is None or not ring:
        return None
    rotated, slot_count = _rotate_ring(ring, span.rotation), span.length * len(ring)
    middle, radius = round((span.start + span.length / 2) * len(ring)), int(slot_count / 2)
    names = [rotated[(middle + offset) % len(ring)] for offset in sorted(range(-radius, radius + 1), key=abs)]
    primary = max(names, key=ring.count)
    return primary if 0 < slot_count <= _MAX_PRIMARY_SPAN_NODE_COUNT * ring.count(primary) else None


def list_candidates(ring: Sequence[str], position: float, span: LayerSpan | None = None) -> list[str]:
    """Return all nodes in order of preference. The first receives a member's chunk, and forwards it.

    The primary node is the first, so that a slow link cannot displace its replica. With a span of more than
    one node it is the second, because it receives more than other nodes and should not forward too.
    """
    candidates = list(
        dict.fromkeys(_rotate_ring(_rotate_ring(ring, span.rotation) if span else ring, position))
    )
    if span is not None and (primary := find_primary_node(ring, span)):
        candidates.remove(primary)
        candidates.insert(0 if span.length * len(ring) <= 1 else 1, primary)
    return candidates


def select_holders(candidates: Sequence[NodeRecord], redundancy: Redundancy, primary: str | None) -> set[str]:
    """Return ``primary``, and the first ``candidates`` that meet ``redundancy`` together with it."""
    coverage, names = Coverage(), set()
    for node in sorted(candidates, key=lambda node: node.name != primary):
        if redundancy.is_advanced_by(coverage, node):
            coverage = coverage.add_nodes([node])
            names.add(node.name)
    return names


def find_position(ring: Sequence[str], names: Collection[str]) -> float | None:
    """Return the position from which the most consecutive slots belong to ``names``, if any does."""

    def count_names(start: int) -> int:
        return len({ring[(start + offset) % len(ring)] for offset in range(len(names))}.intersection(names))

    starts = [index for index, name in enumerate(ring) if name in names]
    return (max(starts, key=count_names) + 0.5) / len(ring) if starts else None
