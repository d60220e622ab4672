"""Finds the inputs, old bases and reference inputs that keep a merge from finishing on any coordinator."""

import asyncio
import time
from collections import deque
from collections.abc import Awaitable, Callable, Sequence, Set
from typing import Literal

from fedmerge.errors import InvalidInputError, UnavailableError
from fedmerge.formats.merge_request import MergeRequest, ModelReference, RequestInput
from fedmerge.formats.reference import ReferenceInputs
from fedmerge.merge.outliers.tasks import ALL_REJECTED_CODE
from fedmerge.node.context import NodeContext
from fedmerge.node.coordinator.merging import read_object
from fedmerge.rounds.administration.reference_inputs import read_object_id
from fedmerge.storage.composition import list_source_chunks
from fedmerge.storage.records import StoredObject

UNAVAILABLE_TIMEOUT_SECONDS = 30.0
"""Longer than a node's restart, and than the return of a replica after a transient read error."""

Reference = RequestInput | ModelReference | ReferenceInputs
Cause = Literal["missing", "unreachable"]


class AvailabilityTracker:
    """Tracks the data of one request that no node can read.

    A chunk is ``missing`` if all nodes confirm that they have no intact replica. It is ``unreachable``
    if those that may have one cannot read their disk, or answer neither this node nor any of its peers.
    """

    def __init__(self, node: NodeContext, federation_name: str) -> None:
        self._node = node
        self._federation_name = federation_name
        self._causes: dict[Reference, Cause] = {}
        self._change_time = time.monotonic()

    @property
    def has_unavailable_data(self) -> bool:
        return bool(self._causes)

    async def check_request(self, request: MergeRequest) -> dict[Reference, Cause]:
        """Return the unavailable data, once that has been the same for ``UNAVAILABLE_TIMEOUT_SECONDS``."""
        references: list[Reference] = [*request.inputs, *request.models]
        references += filter(None, [request.reference_inputs])
        objects = await asyncio.gather(*map(self._read_object, references))
        reachable_names, now = await self._node.membership.find_reachable_names(), time.monotonic()
        causes = {
            reference: cause
            for reference, stored_object in zip(references, objects, strict=True)
            if (cause := await self._find_cause(reference, stored_object, reachable_names))
        }
        if causes != self._causes:
            self._causes, self._change_time = causes, now
        return causes if now - self._change_time >= UNAVAILABLE_TIMEOUT_SECONDS else {}

    async def _read_object(self, reference: Reference) -> StoredObject:
        if not isinstance(reference, ReferenceInputs):
            return await read_object(self._node, self._federation_name, reference)
        object_id = await read_object_id(self._node.repository, self._federation_name, reference.digest)
        return await self._node.storage.get_object(object_id)

    async def _find_cause(
        self, reference: Reference, stored_object: StoredObject, reachable_names: Set[str]
    ) -> Cause | None:
        chunks = [(stored_object, index) for index in range(len(stored_object.chunks))]
        if stored_object.sources:
            chunks = [source_chunk for chunk in chunks for source_chunk in list_source_chunks(*chunk)]
        cause: Cause | None = None
        for source, index in chunks:
            holders = set(source.replicas[index])
            is_connected = all(map(self._node.membership.is_live, holders & reachable_names))
            if index in source.missing_indices:
                # A replica can return after the repair.
                if is_connected and not await self._is_readable(source, index):
                    if await self._node.storage.confirm_absence(source, index):
                        return "missing"
                    cause = "unreachable"
            elif holders.isdisjoint(reachable_names):
                cause = "unreachable"
            elif not isinstance(reference, RequestInput) and is_connected and not holders <= reachable_names:
                # No repair reports a missing chunk while one of its holders is down.
                cause = cause if await self._is_readable(source, index) else "unreachable"
        return cause

    async def _is_readable(self, stored_object: StoredObject, index: int) -> bool:
        try:
            await self._node.storage.open_uncached_chunk(stored_object, index, must_verify=True)
        except UnavailableError:
            return False
        return True


async def find_overflowing_inputs(
    request: MergeRequest, quorum: int, run_merge: Callable[[MergeRequest], Awaitable[object]]
) -> list[RequestInput]:
    """Bisect an overflowing ``request``. Return the inputs without which a majority merges.

    Return none unless that majority has at least ``quorum`` inputs.
    """

    async def can_merge(inputs: Sequence[RequestInput]) -> bool:
        versions = {item.base_version for item in inputs}
        old_bases = tuple(model for model in request.old_bases if model.version in versions)
        try:
            await run_merge(request.model_copy(update={"inputs": tuple(inputs), "old_bases": old_bases}))
        except InvalidInputError as error:
            if error.code not in ("merge_overflow", ALL_REJECTED_CODE):
                raise
            return False
        return True

    kept: list[RequestInput] = []
    overflowing: list[RequestInput] = []
    # Large groups go first, because a faulty input can merge alone and then overflow with every other.
    failed_groups = deque([request.inputs])
    while failed_groups:
        if len(request.inputs) - len(overflowing) - len(failed_groups) < max(
            quorum, len(request.inputs) // 2 + 1
        ):
            return []
        group = failed_groups.popleft()
        if len(group) == 1:
            overflowing += group
            continue
        middle = (len(group) + 1) // 2
        for half in (group[:middle], group[middle:]):
            if await can_merge([*kept, *half]):
                kept += half
            else:
                failed_groups.append(half)
    return overflowing
