"""Where chunks should go: a pure function of the nodes and the chunk sizes. See journal/design/placement.md.

The nodes form a ring, and the layers of a model are laid along it in proportion to their bytes. A chunk
goes to the node at its layer's position and to the next node on another host. A member shifts its
position within each layer's span, which balances the bytes for any number of layers.

One task merges a layer, so its *primary* node, at the middle of the span, holds it for all members. For a
span of at most one node, that is one of the two nodes anyway. For a longer span, it replaces the second.
"""

import zlib
from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import accumulate, zip_longest
from typing import NamedTuple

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


def build_ring(hosts_by_node: Mapping[str, str]) -> list[str]:
    """Order the nodes so that neighbours are on different hosts, as far as the hosts allow."""
    nodes_by_host = defaultdict(list)
    for name in sorted(hosts_by_node):
        nodes_by_host[hosts_by_node[name]].append(name)
    return [name for row in zip_longest(*nodes_by_host.values()) for name in row if name is not None]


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
    if span is None or not 0 < span.length * len(ring) <= _MAX_PRIMARY_SPAN_NODE_COUNT:
        return None
    return _rotate_ring(ring, span.rotation)[round((span.start + span.length / 2) * len(ring)) % len(ring)]


def list_candidates(ring: Sequence[str], position: float, span: LayerSpan | None = None) -> list[str]:
    """Return all nodes in order of preference. The first receives a member's chunk, and forwards it.

    The primary node is the first, so that a slow link cannot displace its replica. With a span of more than
    one node it is the second, because it receives more than other nodes and should not forward too.
    """
    candidates = _rotate_ring(_rotate_ring(ring, span.rotation) if span else ring, position)
    if span is not None and (primary := find_primary_node(ring, span)):
        candidates.remove(primary)
        candidates.insert(0 if span.length * len(ring) <= 1 else 1, primary)
    return candidates
