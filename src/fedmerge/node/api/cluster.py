"""Handlers for the node itself and for the cluster as a whole."""

from aiohttp import web

from fedmerge.errors import UnavailableError
from fedmerge.membership.topology import compute_coverage, compute_required_redundancy
from fedmerge.node import queries
from fedmerge.node.api.call import Call
from fedmerge.node.coordinator.election import read_lease
from fedmerge.protocol.messages import Health
from fedmerge.protocol.openapi import render_openapi_document
from fedmerge.protocol.operator_messages import AuditLog, ClusterStatus
from fedmerge.protocol.request_ids import NewRequestId
from fedmerge.rounds.history.audit_log import read_audit_log


async def get_health(call: Call) -> Health:
    return Health(node=call.node.config.name)


async def get_readiness(call: Call) -> Health:
    membership = call.node.membership
    await read_lease(call.node.repository)
    if not membership.local_node.is_member:
        raise UnavailableError("node_retired", f"The node is {membership.local_node.state}.")
    coverage = compute_coverage(call.node.storage.list_accepting_nodes())
    live_names = {node.name for node in membership.list_live_nodes()}
    required = compute_required_redundancy(membership.list_nodes(), live_names)
    if not required.is_met_by(coverage):
        raise UnavailableError("too_few_nodes", f"Fewer than {required} accept replicas.")
    return await get_health(call)


async def get_openapi(call: Call) -> web.Response:
    return web.json_response(text=render_openapi_document())


async def get_operator_request_id(call: Call) -> NewRequestId:
    return NewRequestId(request_id=(await call.create_request_id()).format_header())


get_member_request_id = get_operator_request_id


async def get_cluster_status(call: Call) -> ClusterStatus:
    return await queries.read_cluster_status(call.node)


async def list_audit_entries(call: Call) -> AuditLog:
    return AuditLog(entries=tuple(await read_audit_log(call.node.repository)))
