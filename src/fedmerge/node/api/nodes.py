"""Handlers that list, add, drain and retire nodes. They only change records.

The storage service then moves the replicas, and the nodes' etcd supervisors change etcd's membership.
"""

import asyncio

from fedmerge.errors import ConflictError, InvalidInputError, NotFoundError, UnavailableError
from fedmerge.membership.records import (
    NodeRecord,
    NodeState,
    build_record_writes,
    read_guarded_records,
)
from fedmerge.membership.topology import get_replica_setting, list_zones
from fedmerge.membership.transitions import check_transition
from fedmerge.metadata.etcd_gateway import derive_member_name
from fedmerge.metadata.transactions import StoreTransaction
from fedmerge.node.api.call import Call
from fedmerge.node.config import EtcdConfig
from fedmerge.node.context import NodeContext
from fedmerge.node.voters import is_change_pending
from fedmerge.protocol.node_messages import (
    CertificateSerials,
    ChangeNodeState,
    NewNode,
    NodeDetail,
    NodeList,
    NodeListQuery,
)


async def list_nodes(call: Call) -> NodeList:
    membership, query = call.node.membership, call.parse_query(NodeListQuery)
    await membership.refresh()
    records = membership.list_nodes()
    health, voting_urls = await asyncio.gather(
        call.node.storage.get_health(verification_id=query.verification_id), _find_voting_urls(call.node)
    )
    nodes = []
    for record in records:
        heartbeat = membership.get_heartbeat(record.name)
        nodes.append(
            NodeDetail(
                name=record.name,
                state=record.state.value,
                is_live=heartbeat is not None,
                etcd_url=record.etcd_url,
                is_voting=record.is_member and record.etcd_url in voting_urls,
                replica_count=health.replica_count_by_node.get(record.name, 0),
                free_bytes=heartbeat.free_bytes if heartbeat else None,
                zone=record.zone,
                commit_log_error=heartbeat.commit_log_error if heartbeat else None,
            )
        )
    return NodeList(
        nodes=tuple(nodes),
        under_replicated_chunk_count=health.under_replicated_chunk_count,
        unavailable_chunk_count=health.unavailable_chunk_count,
        retired_voter_urls=await _find_retired_voter_urls(call.node, records),
        is_voter_change_pending=await is_change_pending(call.node, records),
    )


async def add_node(call: Call) -> None:
    name, request = call.request.match_info["node"], await call.read_document(NewNode)
    record = NodeRecord(name=name, host=name, disk_id="", **request.model_dump(exclude={"revoked_serials"}))

    async def prepare(transaction: StoreTransaction) -> None:
        records = await read_guarded_records(call.node.repository.store, transaction)
        changes: dict[str, object] = {"required_replica_count": get_replica_setting(records)}
        for other in records:
            if other.is_member and (other.name == name or other.url == record.url):
                if (other.name, other.url, other.etcd_url) == (name, record.url, record.etcd_url):
                    return
                raise ConflictError("node_exists", f"Node {other.name} at {other.url} is {other.state}.")
            if other.name == name:
                # The new record replaces ``other``, without which no node would remove its etcd member.
                if other.etcd_url not in (None, record.etcd_url):
                    await _check_member_removed(call.node, other, records)
                retired = other.add_serials(_select_new_serials(records, request.revoked_serials or ()))
                changes |= {"generation": other.generation + 1, "revoked_serials": retired.known_serials}
                changes["voter_change_count"] = other.voter_change_count
        if record.zone is None and (zones := list_zones(records)):
            message = f"The cluster has the zones {', '.join(zones)}. Add the node as {name}@ZONE."
            raise InvalidInputError("zone_missing", message)
        transaction.include_operations([], build_record_writes(record.model_copy(update=changes)))
        transaction.add_audit_entry("node_added", None, node=name, url=record.url, etcd_url=record.etcd_url)

    await call.run_command(prepare)


async def change_node_state(call: Call) -> None:
    name = call.request.match_info["node"]
    state = NodeState((await call.read_document(ChangeNodeState)).state)

    async def prepare(transaction: StoreTransaction) -> None:
        records = await read_guarded_records(call.node.repository.store, transaction)
        record = _get_record(records, name)
        if record.state is state:
            return
        # Counted after the state was read: no replica is recorded on a draining node, so zero stays zero.
        await call.node.membership.refresh()
        health = await call.node.storage.get_health()
        needs_liveness = state in (NodeState.DRAINING, NodeState.LOST)
        check_transition(
            record,
            state,
            records,
            live_names=await call.node.membership.find_reachable_names() if needs_liveness else (),
            voting_urls=await _find_voting_urls(call.node) if state is NodeState.REMOVED else (),
            replica_count=health.replica_count_by_node[name],
        )
        transaction.include_operations([], build_record_writes(record.model_copy(update={"state": state})))
        transaction.add_audit_entry("node_state_changed", None, node=name, state=state.value)

    await call.run_command(prepare)


async def add_node_serials(call: Call) -> CertificateSerials:
    name, request = call.request.match_info["node"], await call.read_document(CertificateSerials)

    async def prepare(transaction: StoreTransaction) -> None:
        records = await read_guarded_records(call.node.repository.store, transaction)
        if new_serials := _select_new_serials(records, request.serials):
            record = _get_record(records, name).add_serials(new_serials)
            transaction.include_operations([], build_record_writes(record))

    await call.run_command(prepare)
    await call.node.membership.refresh()
    return CertificateSerials(serials=_get_record(call.node.membership.list_nodes(), name).known_serials)


def _select_new_serials(records: list[NodeRecord], serials: tuple[str, ...]) -> set[str]:
    """Ignore the serial of another node, which a misplaced ``node.pem`` would otherwise exclude from etcd."""
    return set(serials).difference(*(record.known_serials for record in records))


def _get_record(records: list[NodeRecord], name: str) -> NodeRecord:
    record = next((record for record in records if record.name == name), None)
    if record is None:
        names = ", ".join(record.name for record in records)
        raise NotFoundError("node_not_found", f"Node {name!r} does not exist. The nodes are: {names}.")
    return record


async def _find_voting_urls(node: NodeContext) -> list[str]:
    urls = [record.etcd_url for record in node.membership.list_live_nodes() if record.etcd_url]
    if not urls:
        return []
    async with node.config.create_etcd_gateway() as gateway:
        return await gateway.find_current_members(urls)


async def _find_retired_voter_urls(node: NodeContext, records: list[NodeRecord]) -> tuple[str, ...]:
    if not isinstance(node.config.metadata, EtcdConfig):
        return ()
    voter_urls = {record.etcd_url for record in records if record.is_voter and record.etcd_url}
    async with node.config.create_etcd_gateway() as gateway:
        return tuple(await gateway.list_member_urls(excluded_urls=voter_urls))


async def _check_member_removed(node: NodeContext, retired: NodeRecord, records: list[NodeRecord]) -> None:
    names = map(derive_member_name, await _find_retired_voter_urls(node, records))
    if retired.etcd_url and derive_member_name(retired.etcd_url) in names:
        message = f"The etcd member {retired.etcd_url} of the retired node {retired.name} is not removed yet."
        raise UnavailableError("voter_not_removed", message)
