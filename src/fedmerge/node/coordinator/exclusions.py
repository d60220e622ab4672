"""Finds the old bases that keep a merge from finishing. A round never waits for them."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial

from fedmerge.errors import FedmergeError, NotFoundError
from fedmerge.formats.merge_request import MergeRequest, ModelReference, RequestInput
from fedmerge.node.context import NodeContext
from fedmerge.node.coordinator.merging import read_object

_FAILURE_COUNT_BEFORE_READING = 2
_FAILURE_COUNT_BEFORE_EXCLUDING_ALL = 5

Reference = RequestInput | ModelReference


async def find_excluded_digests(
    node: NodeContext, federation_name: str, request: MergeRequest, failure_count: int
) -> list[str]:
    """Return the model digests to merge without, after ``failure_count`` failed merges.

    The first test asks whether every chunk has a live node, and the second reads the chunks. If neither
    explains repeated failures, the round's own uploads are merged alone.
    """
    optional = {model.model_digest: model for model in request.old_bases}
    required: list[Reference] = [*request.list_inputs("current"), *filter(None, [request.base])]
    is_reachable = partial(_is_reachable, node, federation_name)
    if not optional or not all(await asyncio.gather(*map(is_reachable, required))):
        return []  # The round waits anyway, and the same outage can hide optional data.

    async def list_failing(check: Callable[[Reference], Awaitable[bool]]) -> list[str]:
        return [digest for digest, reference in optional.items() if not await check(reference)]

    digests = await list_failing(is_reachable)
    if not digests and failure_count >= _FAILURE_COUNT_BEFORE_READING:
        digests = await list_failing(partial(_is_readable, node, federation_name))
    return digests or (list(optional) if failure_count >= _FAILURE_COUNT_BEFORE_EXCLUDING_ALL else [])


async def _is_reachable(node: NodeContext, federation_name: str, reference: Reference) -> bool:
    try:
        stored = await read_object(node, federation_name, reference)
    except NotFoundError:
        return False
    return all(node.storage.get_chunk_nodes(stored, index) for index in range(len(stored.chunks)))


async def _is_readable(node: NodeContext, federation_name: str, reference: Reference) -> bool:
    stored = await read_object(node, federation_name, reference)
    try:
        for index in range(len(stored.chunks)):
            await node.storage.open_chunk(stored, index)
    except FedmergeError:
        return False
    return True
