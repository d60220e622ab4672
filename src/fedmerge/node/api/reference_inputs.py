"""Handlers for the operator's reference inputs."""

import asyncio
from functools import partial

from aiohttp import web

from fedmerge.formats.reference_file import load_reference_inputs
from fedmerge.node.api import limits
from fedmerge.node.api.bodies import send_file, spool_tensor_file
from fedmerge.node.api.call import Call
from fedmerge.protocol.messages import FederationInfo
from fedmerge.rounds.administration import reference_inputs
from fedmerge.rounds.status import describe_federation
from fedmerge.storage.collection import delete_uncommitted_object
from fedmerge.storage.object_index import UNCOMMITTED_PREFIX


async def set_reference_inputs(call: Call) -> FederationInfo:
    node, name = call.node, call.federation.name
    spec = await node.get_spec(name, call.federation.spec_digest)
    async with spool_tensor_file(call.request, node.spool_directory, limits.MAX_MODEL_BYTES) as path:
        description, _ = await asyncio.to_thread(load_reference_inputs, spec, path)
        file, call.body_digest = await node.storage.store_file(path), description.digest
    try:
        await call.run_federation_command(reference_inputs.set_reference_inputs, description, file)
    finally:  # Another attempt may have recorded its own copy.
        await delete_uncommitted_object(node.repository.store, UNCOMMITTED_PREFIX + file.object_id)
    return describe_federation(await node.repository.read_federation(name))


async def download_reference_inputs(call: Call) -> web.StreamResponse:
    node, digest = call.node, call.request.match_info["digest"]
    object_id = await reference_inputs.read_object_id(node.repository, call.federation.name, digest)
    file = await node.storage.get_object(object_id)
    return await send_file(call.request, file.size, digest, partial(node.storage.iterate_range, file))
