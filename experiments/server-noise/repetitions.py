"""Samples the changes of a repeated merge and of the merges that it replaces, to choose its noise.

A deleted update counts as the worst case, and so does one that stays unreadable for a timeout. Data that the
merge itself needs is awaited for as long as a node is down, because the round could not publish without it.
"""

import asyncio
import logging
import math
import time
from collections import defaultdict
from collections.abc import Mapping, Sequence

import numpy as np

from fedmerge.concurrency import run_for_each
from fedmerge.errors import NotFoundError, UnavailableError
from fedmerge.formats.catalog import find_rows
from fedmerge.formats.digest import BLOCK_BYTES, UpdateDescriptor
from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.layout import plan_chunks
from fedmerge.formats.merge_request import MergeRequest, RequestInput
from fedmerge.formats.spec import ModelSpec, TensorSpec
from fedmerge.formats.update import decode_row_names
from fedmerge.formats.update_schema import CLASS_NAMES_KEY, WEIGHT_PREFIX
from fedmerge.merge.shares import weigh_sample_counts
from fedmerge.node.context import NodeContext
from fedmerge.node.coordinator.exclusions import UNAVAILABLE_TIMEOUT_SECONDS
from fedmerge.node.coordinator.stalls import METADATA_ERROR_CODES
from fedmerge.node.executor.inputs import read_model_offsets
from fedmerge.rounds import merge_requests
from fedmerge.rounds.count_sketch import MAX_BUCKET_COUNT, compute_count_sketch
from fedmerge.rounds.disclosure import SampledInput, SampledMerge, assume_lost_merge, choose_noise_variance
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation, RoundOutcome
from fedmerge.rounds.retention import list_base_versions, read_retention
from fedmerge.rounds.versions import read_version
from fedmerge.storage.records import StoredObject

logger = logging.getLogger(__name__)

_READ_RETRY_SECONDS = 1.0
_MAX_TENSOR_COUNT = 6
_MAX_CONCURRENT_READS = 8


async def measure_noise_variance(node: NodeContext, federation: Federation, request: MergeRequest) -> float:
    """Return the ``noise_variance`` that ``request``, that of the current round, needs."""
    replaced_requests = [
        None
        if number is None
        else await merge_requests.read_version_request(node.repository, federation, number)
        for number in merge_requests.list_replaced_merges(federation)
    ]
    is_removed = (await read_retention(node.repository, federation.name)).is_removed
    replaced_requests = [  # Without its bases, a merge cannot be sampled, and counts as a lost one.
        None if item is None or any(map(is_removed, list_base_versions(item))) else item
        for item in replaced_requests
    ]
    spec = await node.get_spec(federation.name, request.spec_digest)
    descriptors, *replaced_descriptors = [
        await _read_descriptors(node, federation.name, item) for item in (request, *replaced_requests) if item
    ]
    tensors = _select_tensors(spec, descriptors, replaced_descriptors)
    sampler = _ChangeSampler(node, federation.name, spec, tensors)
    current = await sampler.sample_merge(request, {}, is_current=True)
    merges: list[SampledMerge | None] = []
    for replaced in replaced_requests:
        if replaced is None:
            merges.append(None)
            continue
        outcome_key = FederationKeys(federation.name).get_outcome_key(max(i.round for i in replaced.inputs))
        outcome = await node.repository.read_record(outcome_key) or RoundOutcome()
        merges.append(
            await sampler.sample_merge(replaced, {d.member: d.weight_factor for d in outcome.discounts})
        )
    merges.append(current)
    return await asyncio.to_thread(choose_noise_variance, _fill_lost_merges(merges), sampler.sample_sizes)


def _fill_lost_merges(merges: Sequence[SampledMerge | None]) -> list[SampledMerge]:
    """Replace each run of None by the worst case for the merge that follows it."""
    filled = []
    for index, merge in enumerate(merges):
        if merge is not None:
            filled += [assume_lost_merge(merge), merge] if index and merges[index - 1] is None else [merge]
    return filled


async def _read_descriptors(
    node: NodeContext, federation_name: str, request: MergeRequest
) -> dict[str, UpdateDescriptor]:
    """Return those of the inputs that are neither pruned nor erased, by member."""
    keys = (FederationKeys(federation_name).get_descriptor_key(str(i.upload_id)) for i in request.inputs)
    descriptors = await asyncio.gather(*map(node.repository.read_record, keys))
    return {item.member: value for item, value in zip(request.inputs, descriptors, strict=True) if value}


def _select_tensors(
    spec: ModelSpec,
    descriptors: Mapping[str, UpdateDescriptor],
    replaced_descriptors: Sequence[Mapping[str, UpdateDescriptor]],
) -> list[TensorSpec]:
    """Return uploaded parameters, if possible matrices that differ between the inputs.

    They are evenly spaced ones, the classifier, and evenly spaced ones among those that most inputs repeat.
    """
    keys = {key for descriptor in descriptors.values() for key in descriptor.tensors_by_key}
    tensors = [
        t for t in spec.tensors if t.has_importance and t.element_count and WEIGHT_PREFIX + t.name in keys
    ]
    digests = {tensor.name: _get_first_digests(tensor, descriptors) for tensor in tensors}
    tensors = [tensor for tensor in tensors if len(set(digests[tensor.name].values())) > 1] or tensors
    tensors = [tensor for tensor in tensors if len(tensor.shape) > 1] or tensors

    def is_repeated(tensor: TensorSpec) -> bool:
        current = digests[tensor.name]
        return any(
            2 * len(current.items() & earlier.items()) > len(current.keys() & earlier.keys())
            for earlier in (_get_first_digests(tensor, item) for item in replaced_descriptors)
        )

    names = set(spec.class_tensor_names)
    for group in (tensors, list(filter(is_repeated, tensors))):
        names.update(tensor.name for tensor in group[:: max(math.ceil(len(group) / _MAX_TENSOR_COUNT), 1)])
    return [tensor for tensor in tensors if tensor.name in names]


def _get_first_digests(tensor: TensorSpec, descriptors: Mapping[str, UpdateDescriptor]) -> dict[str, str]:
    """Return the digest of the first block of ``tensor`` for each member that uploaded it."""
    entries = {m: item.tensors_by_key.get(WEIGHT_PREFIX + tensor.name) for m, item in descriptors.items()}
    return {member: entry.block_digests[0] for member, entry in entries.items() if entry}


def _list_weight_digests(descriptor: UpdateDescriptor) -> tuple[str, ...]:
    keys = sorted(key for key in descriptor.tensors_by_key if key.startswith(WEIGHT_PREFIX))
    return tuple(digest for key in keys for digest in descriptor.tensors_by_key[key].block_digests)


def _count_sampled_elements(tensor: TensorSpec) -> int:
    """Return the element count of the first block of ``tensor``."""
    return min(tensor.element_count, BLOCK_BYTES // NUMPY_DTYPES[tensor.dtype].itemsize)


def _copy_rows(values: Array, block: Array, row_starts: Array, row_size: int) -> None:
    """Set row i of the flat ``values`` to that at ``row_starts[i]`` in ``block``, clipped to both arrays."""
    for row in np.flatnonzero((row_starts > -row_size) & (row_starts < block.size)).tolist():
        start = int(row_starts[row])
        source = block[max(start, 0) : start + row_size]
        target = values[row * row_size + max(-start, 0) :][: source.size]
        target[:] = source[: target.size]


def _list_block_offsets(spec: ModelSpec, descriptor: UpdateDescriptor) -> dict[str, dict[int, int]]:
    """Return the offsets in a stored update, by tensor key and block index."""
    offsets: dict[str, dict[int, int]] = defaultdict(dict)
    chunk_offset = 0
    for chunk in plan_chunks(spec, descriptor.entries):
        for block in chunk.blocks:
            offsets[block.key][block.block_index] = chunk_offset + block.offset
        chunk_offset += chunk.size
    return dict(offsets)


class _ChangeSampler:
    """A sample is the sketch of a tensor's first block. A classifier's rows are in the order of ``spec``."""

    def __init__(
        self, node: NodeContext, federation_name: str, spec: ModelSpec, tensors: Sequence[TensorSpec]
    ) -> None:
        self._node = node
        self._federation_name = federation_name
        self._spec = spec
        self._tensors = tensors
        self.sample_sizes = [min(tensor.element_count, MAX_BUCKET_COUNT) for tensor in tensors]
        self._base_samples: dict[int, dict[str, Array]] = {}
        self._base_classifiers: dict[tuple[int, str], Array] = {}
        self._base_lock = asyncio.Lock()
        self._retry_deadline = math.inf

    async def sample_merge(
        self, request: MergeRequest, weight_factors: Mapping[str, float], is_current: bool = False
    ) -> SampledMerge:
        descriptors = await _read_descriptors(self._node, self._federation_name, request)
        counts = [descriptor.sample_count for descriptor in descriptors.values()]
        weights = dict(zip(descriptors, weigh_sample_counts(counts) if counts else (), strict=True))

        inputs = {item.member: SampledInput() for item in request.inputs}

        async def sample_input(item: RequestInput) -> None:
            descriptor = descriptors[item.member]
            is_required = is_current and not item.age  # The merge can omit an old base.
            change = await self._wait_for_change(item, descriptor, is_required)
            if change is None:
                inputs[item.member] = SampledInput(weights[item.member])
            else:
                change *= weight_factors.get(item.member, 1.0)
                inputs[item.member] = SampledInput(
                    weights[item.member], change, _list_weight_digests(descriptor)
                )

        stored_inputs = (item for item in request.inputs if item.member in descriptors)
        await run_for_each(sample_input, stored_inputs, _MAX_CONCURRENT_READS)
        return SampledMerge(inputs, request.noise_variance)

    async def _wait_for_change(
        self, item: RequestInput, descriptor: UpdateDescriptor, is_required: bool
    ) -> Array | None:
        """Return None for the worst case. All inputs share one timeout, which starts at the first failure."""
        membership = self._node.membership
        while True:
            try:
                return await self._sample_change(item, descriptor)
            except NotFoundError:
                return None
            except UnavailableError as error:
                is_node_down = any(
                    n.is_member and not membership.is_live(n.name) for n in membership.list_nodes()
                )
                if error.code in METADATA_ERROR_CODES or (is_required and is_node_down):
                    raise
                if self._retry_deadline == math.inf:
                    logger.warning("Upload %s cannot be sampled yet: %s", item.upload_id, error)
                    self._retry_deadline = time.monotonic() + UNAVAILABLE_TIMEOUT_SECONDS
                if time.monotonic() >= self._retry_deadline:
                    return None
            await asyncio.sleep(_READ_RETRY_SECONDS)

    async def _sample_change(self, item: RequestInput, descriptor: UpdateDescriptor) -> Array:
        """Each tensor's sample is scaled to that tensor's norm. An element an update lacks is unchanged."""
        spec = await self._node.get_spec(self._federation_name, item.spec_digest)
        offsets, base = _list_block_offsets(spec, descriptor), await self._sample_base(item.base_version)
        stored_object = await self._node.storage.get_object(str(item.upload_id))
        class_rows = None
        if entry := descriptor.tensors_by_key.get(CLASS_NAMES_KEY):  # MAX_CATALOG_BYTES fit one block.
            start = offsets[CLASS_NAMES_KEY][0]
            encoded = await self._read_range(stored_object, start, start + entry.byte_count)
            names = await asyncio.to_thread(decode_row_names, np.frombuffer(encoded, np.uint8))
            class_rows = np.array(await asyncio.to_thread(find_rows, self._spec.class_names or (), names))
        changes = [np.empty(0)]
        for tensor in self._tensors:
            key, size = WEIGHT_PREFIX + tensor.name, _count_sampled_elements(tensor)
            if key not in offsets:
                changes.append(np.zeros_like(base[tensor.name]))
                continue
            if tensor.name in self._spec.class_tensor_names:
                values = self._base_classifiers[item.base_version, tensor.name].copy()
                rows = (
                    np.arange(descriptor.tensors_by_key[key].shape[0]) if class_rows is None else class_rows
                )
                await self._read_rows(values, stored_object, tensor, offsets[key], rows)
            else:
                values = await self._read_elements(stored_object, tensor, offsets[key][0], size)
            change = await asyncio.to_thread(compute_count_sketch, values) - base[tensor.name]
            changes.append(change * math.sqrt(tensor.element_count / size))
        return np.concatenate(changes)

    async def _sample_base(self, number: int) -> dict[str, Array]:
        async with self._base_lock:
            if number not in self._base_samples:
                version = await read_version(self._node.repository, self._federation_name, number)
                spec = await self._node.get_spec(self._federation_name, version.manifest.spec_digest)
                model = await self._node.get_file_object(self._federation_name, number, "model")
                offsets, samples = await read_model_offsets(self._node.storage, model), {}
                for tensor in self._tensors:
                    name, size = tensor.name, _count_sampled_elements(tensor)
                    stored = spec.tensors_by_name[name]  # It can have fewer classes than the round's.
                    values = await self._read_elements(
                        model, stored, offsets[name], min(size, stored.element_count)
                    )
                    if values.size < size:
                        mean_row = await self._read_mean_row(model, stored, offsets[name])
                        values = np.concatenate([values, np.resize(mean_row, size - values.size)])
                    if name in self._spec.class_tensor_names:
                        self._base_classifiers[number, name] = values
                    samples[name] = await asyncio.to_thread(compute_count_sketch, values)
                self._base_samples[number] = samples
        return self._base_samples[number]

    async def _read_mean_row(self, model: StoredObject, tensor: TensorSpec, offset: int) -> Array:
        """Return the row with which ``ModelArrays.select_classes`` starts a class that ``model`` lacks."""
        values = await self._read_elements(model, tensor, offset, tensor.element_count)
        rows = values.reshape(tensor.shape[0], -1)
        mean_row: Array = await asyncio.to_thread(lambda: rows.mean(axis=0, dtype=np.float64))
        return mean_row.astype(values.dtype)

    async def _read_rows(
        self,
        values: Array,
        stored_object: StoredObject,
        tensor: TensorSpec,
        block_offsets: Mapping[int, int],
        rows: Array,
    ) -> None:
        """Overwrite row i of the flat ``values`` with the stored row ``rows[i]``, unless that is -1."""
        row_size, block_size = math.prod(tensor.shape[1:]), BLOCK_BYTES // values.itemsize
        for block_index, offset in block_offsets.items():
            starts = rows[: math.ceil(values.size / row_size)] * row_size - block_index * block_size
            if stop := int((starts[starts < block_size] + row_size).max(initial=0)):
                block = await self._read_elements(stored_object, tensor, offset, min(stop, block_size))
                await asyncio.to_thread(_copy_rows, values, block, starts, row_size)

    async def _read_elements(
        self, stored_object: StoredObject, tensor: TensorSpec, offset: int, element_count: int
    ) -> Array:
        dtype = NUMPY_DTYPES[tensor.dtype]
        content = await self._read_range(stored_object, offset, offset + element_count * dtype.itemsize)
        return np.frombuffer(content, dtype)

    async def _read_range(self, stored_object: StoredObject, start: int, stop: int) -> bytes:
        pieces = self._node.storage.iterate_range(stored_object, start, stop)
        return b"".join([piece async for piece in pieces])
