"""Samples the changes of a repeated merge and of the merges that it replaces, to choose its noise.

An update that cannot be read counts as the worst case, so a round never waits for one.
"""

import asyncio
import math
from collections import defaultdict
from collections.abc import Mapping, Sequence

import numpy as np

from fedmerge.errors import NotFoundError, UnavailableError
from fedmerge.formats.digest import BLOCK_BYTES, UpdateDescriptor
from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.layout import plan_chunks
from fedmerge.formats.merge_request import MergeRequest, RequestInput
from fedmerge.formats.spec import ModelSpec, TensorSpec
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.shares import weigh_sample_counts
from fedmerge.node.context import NodeContext
from fedmerge.node.executor.inputs import read_model_offsets
from fedmerge.rounds import merge_requests
from fedmerge.rounds.disclosure import SampledInput, SampledMerge, assume_lost_merge, choose_noise_variance
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation, RoundOutcome
from fedmerge.storage.records import StoredObject

_MAX_TENSOR_COUNT = 6
_MAX_ELEMENTS_PER_TENSOR = 4096
_MAX_CONCURRENT_READS = 8


async def measure_noise_variance(node: NodeContext, federation: Federation, request: MergeRequest) -> float:
    """Return the ``noise_variance`` that ``request``, that of the current round, needs."""
    numbers = merge_requests.list_replaced_merges(federation)
    spec = await node.get_spec(federation.name, request.spec_digest)
    tensors = _select_tensors(spec, await _read_descriptors(node, federation.name, request))
    sampler = _ChangeSampler(node, federation.name, tensors)
    merges: list[SampledMerge | None] = []
    for number in numbers:
        if number is None:
            merges.append(None)
            continue
        replaced = await merge_requests.read_version_request(node.repository, federation, number)
        outcome_key = FederationKeys(federation.name).get_outcome_key(max(i.round for i in replaced.inputs))
        outcome = await node.repository.read_record(outcome_key) or RoundOutcome()
        merges.append(
            await sampler.sample_merge(replaced, {d.member: d.weight_factor for d in outcome.discounts})
        )
    merges.append(await sampler.sample_merge(request, {}))
    return await asyncio.to_thread(choose_noise_variance, _fill_lost_merges(merges))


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


def _select_tensors(spec: ModelSpec, descriptors: Mapping[str, UpdateDescriptor]) -> list[TensorSpec]:
    """Return evenly spaced uploaded parameters, if possible matrices that differ between the inputs.

    Named rows have no common order.
    """
    keys = {key for descriptor in descriptors.values() for key in descriptor.tensors_by_key}
    keys -= {WEIGHT_PREFIX + name for name in spec.class_tensor_names if spec.class_names}
    tensors = [
        t for t in spec.tensors if t.has_importance and t.element_count and WEIGHT_PREFIX + t.name in keys
    ]
    first_digests = defaultdict(set)
    for descriptor in descriptors.values():
        for entry in descriptor.tensors:
            first_digests[entry.key].add(entry.block_digests[0])
    tensors = [tensor for tensor in tensors if len(first_digests[WEIGHT_PREFIX + tensor.name]) > 1] or tensors
    tensors = [tensor for tensor in tensors if len(tensor.shape) > 1] or tensors
    return tensors[:: max(math.ceil(len(tensors) / _MAX_TENSOR_COUNT), 1)]


def _list_weight_digests(descriptor: UpdateDescriptor) -> tuple[str, ...]:
    keys = sorted(key for key in descriptor.tensors_by_key if key.startswith(WEIGHT_PREFIX))
    return tuple(digest for key in keys for digest in descriptor.tensors_by_key[key].block_digests)


class _ChangeSampler:
    def __init__(self, node: NodeContext, federation_name: str, tensors: Sequence[TensorSpec]) -> None:
        self._node = node
        self._federation_name = federation_name
        self._tensors = tensors
        self._base_samples: dict[int, dict[str, Array]] = {}
        self._base_lock = asyncio.Lock()
        self._read_permits = asyncio.Semaphore(_MAX_CONCURRENT_READS)

    async def sample_merge(self, request: MergeRequest, weight_factors: Mapping[str, float]) -> SampledMerge:
        descriptors = await _read_descriptors(self._node, self._federation_name, request)
        counts = [descriptor.sample_count for descriptor in descriptors.values()]
        weights = dict(zip(descriptors, weigh_sample_counts(counts) if counts else (), strict=True))

        async def sample_input(item: RequestInput) -> tuple[str, SampledInput]:
            if item.member not in descriptors:
                return item.member, SampledInput()
            try:
                async with self._read_permits:
                    change = await self._sample_change(item, descriptors[item.member])
                change *= weight_factors.get(item.member, 1.0)
            except (NotFoundError, UnavailableError):
                return item.member, SampledInput(weights[item.member])
            block_digests = _list_weight_digests(descriptors[item.member])
            return item.member, SampledInput(weights[item.member], change, block_digests)

        inputs = await asyncio.gather(*map(sample_input, request.inputs))
        return SampledMerge(dict(inputs), request.noise_variance)

    async def _sample_change(self, item: RequestInput, descriptor: UpdateDescriptor) -> Array:
        spec = await self._node.get_spec(self._federation_name, item.spec_digest)
        offsets, chunk_offset = {}, 0
        for chunk in plan_chunks(spec, descriptor.entries):
            for block in chunk.blocks:
                if block.key.startswith(WEIGHT_PREFIX) and block.block_index == 0:
                    offsets[block.key.removeprefix(WEIGHT_PREFIX)] = chunk_offset + block.offset
            chunk_offset += chunk.size
        base = await self._sample_base(item.base_version)
        stored_object = await self._node.storage.get_object(str(item.upload_id))
        values = base | await self._sample_object(stored_object, offsets)
        return np.concatenate([np.empty(0), *(values[name] - base[name] for name in base)])

    async def _sample_base(self, number: int) -> dict[str, Array]:
        async with self._base_lock:
            if number not in self._base_samples:
                model = await self._node.get_file_object(self._federation_name, number, "model")
                offsets = await read_model_offsets(self._node.storage, model)
                self._base_samples[number] = await self._sample_object(model, offsets)
        return self._base_samples[number]

    async def _sample_object(
        self, stored_object: StoredObject, offsets: Mapping[str, int]
    ) -> dict[str, Array]:
        """Return elements of the first block of each tensor in ``offsets``, scaled to the tensor's norm."""
        samples = {}
        for tensor in (tensor for tensor in self._tensors if tensor.name in offsets):
            dtype, start = NUMPY_DTYPES[tensor.dtype], offsets[tensor.name]
            stop = start + min(tensor.element_count * dtype.itemsize, BLOCK_BYTES)
            pieces = [piece async for piece in self._node.storage.iterate_range(stored_object, start, stop)]
            values = np.frombuffer(b"".join(pieces), dtype)
            count = min(values.size, _MAX_ELEMENTS_PER_TENSOR)
            sample = values[np.random.default_rng(0).choice(values.size, count, replace=False)]
            samples[tensor.name] = sample.astype(np.float64) * math.sqrt(tensor.element_count / count)
        return samples
