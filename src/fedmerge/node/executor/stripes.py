"""Regroups the tensors of many small updates by layer. See journal/design/input-stripes.md.

A chunk of a small update holds many layers, so a task that read chunks would fetch all of every input. A
*segment* is one input's tensors of one group of layers. A *stripe* is the segments of consecutive inputs, and
the executor schedules, fetches and caches it like a chunk. No stripe is stored.
"""

import hashlib
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence, Set
from functools import cached_property
from itertools import accumulate, starmap
from typing import TYPE_CHECKING, NamedTuple

import numpy as np

from fedmerge.formats.digest import DIGEST_BYTES
from fedmerge.formats.dtypes import Array
from fedmerge.formats.entries import TensorEntry
from fedmerge.formats.layout import MAX_CHUNK_BYTES, get_layer_indices
from fedmerge.formats.spec import ModelSpec
from fedmerge.merge.graph import TensorReference
from fedmerge.merge.reads import list_blocks
from fedmerge.node.executor.chunk_locations import REQUEST_OVERHEAD_BYTES

if TYPE_CHECKING:
    from fedmerge.node.executor.job import TensorLocation

STRIPE_INDEX = 1 << 20
"""The ``input_index`` of a ``ChunkReference`` whose ``chunk_index`` is the index of a stripe."""

MAX_STRIPED_UPDATE_BYTES = MAX_CHUNK_BYTES  # Each of its tensors is one block.
MIN_STRIPED_INPUT_COUNT = 32

_MAX_STRIPE_BYTES = 8 * 2**20  # Unless one segment is larger.
_MAX_STRIPE_INPUT_COUNT = 128  # After a digest mismatch, a worker fetches their whole chunks.
_MIN_GROUP_ELEMENT_COUNT = 2048  # A smaller group also takes the next layer, to save a read of every file.
_SEGMENT_ALIGNMENT = 8


class Stripe(NamedTuple):
    """``offsets`` has the start of the segment of each of ``input_indices``, and then the stripe's size."""

    group_index: int
    input_indices: Sequence[int]
    offsets: Sequence[int]

    @property
    def size(self) -> int:
        return self.offsets[-1]


class SegmentLayout:
    """A segment is its ``ranges``, concatenated: (offset, size) pairs by chunk index.

    ``tensor_ranges`` has the (offset, size) of each tensor within the segment, sorted by key.
    """

    def __init__(self, locations: Iterable["TensorLocation"]) -> None:
        self.ranges: dict[int, list[tuple[int, int]]] = {}
        tensor_ranges, segment_size = {}, 0
        for (chunk_index, offset, size), key in sorted((i.extents[0], i.entry.key) for i in locations):
            ranges = self.ranges.setdefault(chunk_index, [])
            start = ranges.pop()[0] if ranges and sum(ranges[-1]) == offset else offset
            ranges.append((start, offset + size - start))
            tensor_ranges[key] = (segment_size, size)
            segment_size += size
        self.tensor_ranges = dict(sorted(tensor_ranges.items()))


class StripeLayout:
    """The stripes of ``inputs``, which are entries by input index. Equal inputs should share one object."""

    def __init__(self, spec: ModelSpec, inputs: Mapping[int, Sequence[TensorEntry]]) -> None:
        self._inputs, tables = inputs, {id(entries): entries for entries in inputs.values()}
        self.ranks = {input_index: rank for rank, input_index in enumerate(inputs)}
        layer_groups = _group_layers(spec)
        distinct_entries = {entry.key: entry for entries in tables.values() for entry in entries}
        layer_indices = get_layer_indices(spec, list(distinct_entries.values()))
        self.group_indices = {key: layer_groups[index] for key, index in layer_indices.items()}
        self.stripes: list[Stripe] = []
        self._groups: dict[int, tuple[int, int]] = {}  # The first stripe's index, and its input count.
        table_sizes = {table_id: self._measure_segments(entries) for table_id, entries in tables.items()}
        input_indices, input_sizes = list(inputs), [table_sizes[id(entries)] for entries in inputs.values()]
        for group_index in sorted(set(self.group_indices.values())):
            sizes = [item.get(group_index, 0) for item in input_sizes]
            count = min(max(_MAX_STRIPE_BYTES // (max(sizes) or 1), 1), _MAX_STRIPE_INPUT_COUNT)
            self._groups[group_index] = (len(self.stripes), count)
            for ranks in (slice(start, start + count) for start in range(0, len(sizes), count)):
                self.stripes.append(Stripe(group_index, input_indices[ranks], [0, *accumulate(sizes[ranks])]))
        self._stripe_costs = [stripe.size + REQUEST_OVERHEAD_BYTES for stripe in self.stripes]
        input_costs = (sum(item.values()) + REQUEST_OVERHEAD_BYTES for item in input_sizes)
        self._input_costs = dict(zip(inputs, input_costs, strict=True))

    def locate_segment(self, input_index: int, group_index: int) -> tuple[int, int]:
        """Return the index of the segment's stripe, and its offset in there."""
        first_index, count = self._groups[group_index]
        stripe_offset, position = divmod(self.ranks[input_index], count)
        return first_index + stripe_offset, self.stripes[first_index + stripe_offset].offsets[position]

    def list_stripe_indices(self, input_indices: Iterable[int], keys: Iterable[str]) -> list[int]:
        """Return the distinct stripes with ``keys`` of those of ``input_indices`` that are striped."""
        if not (ranks := [self.ranks[index] for index in input_indices if index in self.ranks]):
            return []
        groups = [self._groups[index] for index in set(map(self.group_indices.__getitem__, keys))]
        offsets = {count: {rank // count for rank in ranks} for count in {count for _, count in groups}}
        indices = [(offset * count, first + offset) for first, count in groups for offset in offsets[count]]
        return [stripe_index for _, stripe_index in sorted(indices)]

    def select_striped_inputs(self, reads: Iterable[TensorReference]) -> Set[int]:
        """Return the inputs that a task reads through stripes: none, if their chunks have fewer bytes."""
        if not self.ranks:
            return frozenset()
        blocks = list_blocks(reads)
        input_indices = self.ranks.keys() & set().union(*(block.input_indices for block in blocks))
        stripe_indices = set().union(*starmap(self.list_stripe_indices, blocks))
        chunk_bytes = sum(map(self._input_costs.__getitem__, input_indices))
        is_cheaper = sum(map(self._stripe_costs.__getitem__, stripe_indices)) < chunk_bytes
        return input_indices if is_cheaper else frozenset()

    def compute_digests(self, block_digests: Mapping[int, bytes]) -> list[str]:
        """Return each stripe's SHA-256 of its tensors' digests, by input and then by key.

        ``block_digests[input_index]`` concatenates the binary digests of the input's entries.
        """
        hashes = [hashlib.sha256() for _ in self.stripes]
        tables = {id(entries): entries for entries in self._inputs.values()}
        orders = {table_id: self._sort_entries(entries) for table_id, entries in tables.items()}
        for input_index, entries in self._inputs.items():
            order, group_slices = orders[id(entries)]
            digests = np.frombuffer(block_digests[input_index], f"V{DIGEST_BYTES}")[order].tobytes()
            for group_index, part in group_slices.items():
                hashes[self.locate_segment(input_index, group_index)[0]].update(digests[part])
        return [item.hexdigest() for item in hashes]

    def assign_nodes(self, node_names: Sequence[str]) -> list[str]:
        """Return a node for each stripe. A group has one node, and the nodes have about equal bytes."""
        group_sizes: defaultdict[int, int] = defaultdict(int)
        for stripe in self.stripes:
            group_sizes[stripe.group_index] += stripe.size
        node_sizes, group_nodes = dict.fromkeys(node_names, 0), {}
        for group_index in sorted(group_sizes, key=group_sizes.__getitem__, reverse=True):
            name = group_nodes[group_index] = min(node_sizes, key=node_sizes.__getitem__)
            node_sizes[name] += group_sizes[group_index]
        return [group_nodes[stripe.group_index] for stripe in self.stripes]

    def _measure_segments(self, entries: Sequence[TensorEntry]) -> dict[int, int]:
        sizes: defaultdict[int, int] = defaultdict(int)
        for entry in entries:
            sizes[self.group_indices[entry.key]] += entry.byte_count
        return {group_index: size + -size % _SEGMENT_ALIGNMENT for group_index, size in sizes.items()}

    def _sort_entries(self, entries: Sequence[TensorEntry]) -> tuple[Array, dict[int, slice]]:
        """Return the order by group and key, and each group's bytes among the digests in that order."""
        items = sorted((self.group_indices[entry.key], entry.key, i) for i, entry in enumerate(entries))
        stops = {item[0]: count * DIGEST_BYTES for count, item in enumerate(items, 1)}
        slices = map(slice, [0, *stops.values()], stops.values())
        return np.array([item[2] for item in items], np.intp), dict(zip(stops, slices, strict=True))


class InputStripes:
    """The stripes of a job, with the ``digests`` of ``StripeLayout.compute_digests``."""

    def __init__(
        self,
        layout: StripeLayout,
        digests: Sequence[str],
        locations: Mapping[int, Mapping[str, "TensorLocation"]],
    ) -> None:
        self.layout, self._digests, self._locations = layout, digests, locations
        self._segments: dict[tuple[int, int], SegmentLayout] = {}  # By the table's id and the group.

    @cached_property
    def _group_keys(self) -> dict[int, list[str]]:
        keys = defaultdict(list)
        for key, group_index in self.layout.group_indices.items():
            keys[group_index].append(key)
        return keys

    def get_segment(self, input_index: int, group_index: int) -> SegmentLayout:
        table = self._locations[input_index]
        if (segment := self._segments.get((id(table), group_index))) is None:
            locations = (table[key] for key in self._group_keys[group_index] if key in table)
            segment = self._segments[id(table), group_index] = SegmentLayout(locations)
        return segment

    def locate_tensor(self, input_index: int, key: str) -> tuple[int, int]:
        """Return the index of the tensor's stripe, and its offset in there."""
        group_index = self.layout.group_indices[key]
        stripe_index, offset = self.layout.locate_segment(input_index, group_index)
        return stripe_index, offset + self.get_segment(input_index, group_index).tensor_ranges[key][0]

    def has_expected_digest(self, stripe_index: int, payload: memoryview) -> bool:
        """Return whether each tensor in ``payload`` has the SHA-256 that its update's descriptor declares."""
        stripe = self.layout.stripes[stripe_index]
        digests = [
            hashlib.sha256(payload[start + offset : start + offset + size]).digest()
            for input_index, start in zip(stripe.input_indices, stripe.offsets, strict=False)
            for offset, size in self.get_segment(input_index, stripe.group_index).tensor_ranges.values()
        ]
        return hashlib.sha256(b"".join(digests)).hexdigest() == self._digests[stripe_index]


def _group_layers(spec: ModelSpec) -> list[int]:
    """Return each layer's group index. A spec without layers has one group."""
    group_indices, group_index, element_count = [], 0, 0
    for layer in spec.layers:
        if element_count >= _MIN_GROUP_ELEMENT_COUNT:
            group_index, element_count = group_index + 1, 0
        group_indices.append(group_index)
        element_count += sum(spec.tensors_by_name[name].element_count for name in layer.tensor_names)
    return group_indices or [0]
