"""Handlers for the operator's reference inputs."""

from functools import partial

from aiohttp import web

from fedmerge.node.api.bodies import send_file
from fedmerge.node.api.call import Call
from fedmerge.rounds.administration import reference_inputs


async def download_reference_inputs(call: Call) -> web.StreamResponse:
    node, digest = call.node, call.request.match_info["digest"]
    object_id = await reference_inputs.read_object_id(node.repository, call.federation.name, digest)
    file = await node.storage.get_object(object_id)
    return await send_file(call.request, file.size, digest, partial(node.storage.iterate_range, file))
