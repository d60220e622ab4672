"""Union-find over hidden units, and the permutation groups that follow from it.

Every index of every axis carries a unit id. An operation unites the ids that must move together, or freezes
them. Afterwards two units are interchangeable if they occur equally often on every axis. This one rule gives
residual streams, concatenation, Flatten, attention heads and the halves of a gated layer their groups.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import Segment

Axes = list[Array]
"""One int64 array of unit ids per axis of a tensor."""

_SINGLE_UNIT_REASON = "the unit is not interchangeable with any other"
_IRREGULAR_REASON = "the units do not form contiguous blocks of equal size"


@dataclass(frozen=True)
class UnitPartition:
    """``labels`` maps a unit id to its group, or to -1. ``reasons`` says why each of the latter is frozen."""

    labels: Array
    ranks: Array
    sizes: dict[int, int]
    reasons: Array

    def list_segments(self, axis: Array, group_names: Mapping[int, str]) -> tuple[Segment, ...]:
        blocks, _ = _find_blocks(self.labels[axis], self.ranks[axis], self.sizes)
        return tuple(
            Segment(offset=offset, group=group_names[label], block_size=block_size)
            for offset, label, block_size in blocks
            if label in group_names
        )


class UnitGraph:
    def __init__(self) -> None:
        self._unit_count = 0
        self._edges: list[Array] = [np.zeros((2, 0), np.int64)]
        self._frozen: list[tuple[Array, str]] = []
        self._fixed_ids: dict[str, int] = {}
        self._axes: dict[int, Array] = {}

    def create_axis(self, length: int) -> Array:
        self._unit_count += length
        return np.arange(self._unit_count - length, self._unit_count)

    def create_fixed_axis(self, length: int, reason: str) -> Array:
        """Return an axis that never moves. Units that are united with it are frozen for ``reason``."""
        if reason not in self._fixed_ids:
            unit = self.create_axis(1)
            self._fixed_ids[reason] = int(unit[0])
            self.freeze_units(unit, reason)
        return np.full(length, self._fixed_ids[reason])

    def is_fixed(self, axis: Array) -> bool:
        return bool(np.isin(axis, list(self._fixed_ids.values())).all())

    def unite(self, first: Array, second: Array) -> None:
        """Unite the ids element by element, with broadcasting."""
        if first is not second:
            self._edges.append(np.stack([ids.ravel() for ids in np.broadcast_arrays(first, second)]))

    def unite_blocks(self, axis: Array, block_count: int) -> Array:
        """Make each of ``block_count`` contiguous blocks one unit; return their ids."""
        blocks = axis.reshape(block_count, -1)
        self.unite(blocks, blocks[:, :1])
        return blocks[:, 0]

    def freeze(self, axis: Array, reason: str) -> None:
        if len(axis) > 1:  # An axis of length 1 has no order.
            self.freeze_units(axis, reason)

    def freeze_units(self, ids: Array, reason: str) -> None:
        self._frozen.append((ids, reason))

    def freeze_lengths(self, lengths: Collection[int], reason: str) -> None:
        """Freeze every known axis whose length is in ``lengths``."""
        for axis in self._axes.values():
            if len(axis) in lengths:
                self.freeze(axis, reason)

    def add_axes(self, axes: Iterable[Array]) -> None:
        """Require every permutation to map each of ``axes`` onto itself."""
        self._axes.update((id(axis), axis) for axis in axes)

    def partition_units(self, state_axes: Iterable[Array]) -> UnitPartition:
        """Find the groups. Those that segments cannot describe on ``state_axes`` are frozen."""
        edges = np.concatenate(self._edges, axis=1)
        adjacency = coo_array((np.ones(edges.shape[1], bool), tuple(edges)), shape=(self._unit_count,) * 2)
        component_count, components = connected_components(adjacency, directed=False)
        reasons = np.full(component_count, "", dtype=object)
        for ids, reason in reversed(self._frozen):
            reasons[components[ids]] = reason

        # A sum of one random number per axis and occurrence identifies the multiset of a unit's axes.
        signatures = np.zeros(component_count, np.uint64)
        generator = np.random.default_rng(0)
        for axis in self._axes.values():
            np.add.at(signatures, components[axis], generator.integers(2**64, dtype=np.uint64))
        members: dict[int, list[int]] = defaultdict(list)
        for component in np.flatnonzero(reasons == "").tolist():  # Components ascend by their smallest id.
            members[int(signatures[component])].append(component)

        labels, ranks = np.full(component_count, -1), np.zeros(component_count, np.int64)
        sizes = {}
        for label, group in enumerate(members.values()):
            if len(group) == 1:
                reasons[group] = _SINGLE_UNIT_REASON
            else:
                labels[group], ranks[group], sizes[label] = label, np.arange(len(group)), len(group)
        for axis in state_axes:
            for label in _find_blocks(labels[components[axis]], ranks[components[axis]], sizes)[1]:
                reasons[labels == label] = _IRREGULAR_REASON
                labels[labels == label] = -1
                del sizes[label]
        return UnitPartition(labels[components], ranks[components], sizes, reasons[components])


def _find_blocks(
    labels: Array, ranks: Array, sizes: Mapping[int, int]
) -> tuple[list[tuple[int, int, int]], set[int]]:
    """Split one axis into (offset, group, block size); also return the groups that do not fit that form."""
    blocks, irregular_labels = [], set()
    run_ends = np.flatnonzero(np.diff(labels, append=-2) | np.diff(ranks, append=-1)) + 1
    offset = 0
    while offset < len(labels):
        label = int(labels[offset])
        block_size = int(run_ends[np.searchsorted(run_ends, offset, side="right")]) - offset
        if label >= 0 and label not in irregular_labels:
            expected_ranks = np.repeat(np.arange(sizes[label]), block_size)
            span = slice(offset, offset + len(expected_ranks))
            if np.array_equal(ranks[span], expected_ranks) and (labels[span] == label).all():
                blocks.append((offset, label, block_size))
                offset = span.stop
                continue
            irregular_labels.add(label)
        offset += block_size
    return blocks, irregular_labels
