"""Where permutation groups attach to tensors, and the steps that align one input."""

import math
from collections.abc import Collection
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec, ModelSpec, Segment, TensorSpec
from fedmerge.merge.released.permutation import Permutations, compute_axis_index


@dataclass(frozen=True, eq=False)
class Attachment:
    """The parameters of ``tensor`` that move with the units of one segment of ``axis``.

    ``indices`` has, per axis, the aligned indices that take part: those of unit 0 for ``axis`` itself. Their
    Cartesian product is the unit's features.
    """

    layer: LayerSpec
    tensor: TensorSpec
    axis: int
    segment: Segment
    indices: tuple[Array, ...]
    other_groups: tuple[str, ...]

    @cached_property
    def strides(self) -> tuple[int, ...]:
        return tuple(math.prod(self.tensor.shape[axis + 1 :]) for axis in range(len(self.tensor.shape)))

    @property
    def unit_stride(self) -> int:
        return self.strides[self.axis] * self.segment.block_size

    @cached_property
    def feature_count(self) -> int:
        return math.prod(index.size for index in self.indices)

    def compute_offsets(self, permutations: Permutations) -> Array:
        """Return the int64 flat offsets of unit 0's features in a tensor that ``permutations`` align."""
        offsets = np.zeros((), np.int64)
        for axis, (index, stride) in enumerate(zip(self.indices, self.strides, strict=True)):
            axis_index = None if axis == self.axis else compute_axis_index(self.tensor, axis, permutations)
            source_index = index if axis_index is None else axis_index[index].astype(np.int64)
            offsets = offsets[..., None] + source_index * stride
        return offsets.reshape(-1)


@dataclass(frozen=True, eq=False)
class Step:
    """One assignment: match the units of ``group`` on ``attachments``, with all other groups held."""

    group: str
    size: int
    attachments: tuple[Attachment, ...]

    @cached_property
    def groups(self) -> tuple[str, ...]:
        """The groups whose current permutations the step reads."""
        others = (group for attachment in self.attachments for group in attachment.other_groups)
        return tuple(dict.fromkeys((self.group, *others)))

    @property
    def feature_count(self) -> int:
        return sum(attachment.feature_count for attachment in self.attachments)

    @cached_property
    def cost_seconds(self) -> float:
        """An estimate for one core: call overhead, packing, the GEMM and the assignment."""
        element_count = self.size * self.feature_count
        return 1e-4 * len(self.attachments) + element_count * (3e-9 + 5e-12 * self.size) + 1e-8 * self.size**2


_Site = tuple[LayerSpec, TensorSpec, int, Segment]


def list_steps(spec: ModelSpec) -> tuple[tuple[Step, ...], tuple[Step, ...]]:
    """Return the forward pass and the refinement pass.

    The forward pass takes the groups in the spec's order and uses only features whose other axes are fixed
    or already aligned, so its result does not depend on the input's unit order. The refinement pass uses
    every feature. It is sorted by a greedy colouring, so that groups of one colour share no tensor and run
    in parallel, instead of forming a second chain through the network.
    """
    sites = _list_sites(spec)
    forward_steps = []
    pending_groups = set(sites)
    for group, group_sites in sites.items():
        forward_steps.append(_create_step(spec, group, group_sites, pending_groups))
        pending_groups.remove(group)

    refinement_steps = [_create_step(spec, group, group_sites, ()) for group, group_sites in sites.items()]
    colors: dict[str, int] = {}
    for step in refinement_steps:
        used_colors = {colors[group] for group in step.groups if group in colors}
        colors[step.group] = min(set(range(len(used_colors) + 1)) - used_colors)
    refinement_steps.sort(key=lambda step: colors[step.group])
    return tuple(step for step in forward_steps if step.attachments), tuple(refinement_steps)


def _list_sites(spec: ModelSpec) -> dict[str, list[_Site]]:
    """Return the segments on parameters, by group. A group of one unit or with no parameter is omitted."""
    sites: dict[str, list[_Site]] = {group.name: [] for group in spec.groups}
    for layer in spec.layers:
        for tensor in (spec.tensors_by_name[name] for name in layer.tensor_names):
            if tensor.has_importance and tensor.element_count:
                for axis, segments in enumerate(tensor.axes):
                    for segment in segments:
                        sites[segment.group].append((layer, tensor, axis, segment))
    return {group: items for group, items in sites.items() if items and spec.group_sizes[group] > 1}


def _create_step(spec: ModelSpec, group: str, sites: list[_Site], excluded_groups: Collection[str]) -> Step:
    attachments = []
    for layer, tensor, axis, segment in sites:
        indices, other_groups = [], []
        for other_axis, length in enumerate(tensor.shape):
            if other_axis == axis:
                indices.append(segment.offset + np.arange(segment.block_size))
                continue
            is_used = np.ones(length, np.bool_)
            for other in tensor.axes[other_axis]:
                if other.group in excluded_groups:
                    end = other.offset + spec.group_sizes[other.group] * other.block_size
                    is_used[other.offset : end] = False
                else:
                    other_groups.append(other.group)
            indices.append(np.flatnonzero(is_used))
        attachment = Attachment(layer, tensor, axis, segment, tuple(indices), tuple(other_groups))
        if attachment.feature_count:
            attachments.append(attachment)
    return Step(group, spec.group_sizes[group], tuple(attachments))
