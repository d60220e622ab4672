"""Handlers for what the nodes store: zones and replicas, erased disks, lost files, and retention."""

from collections.abc import Collection, Iterable

from fedmerge.errors import NotFoundError
from fedmerge.membership.features import require_upgraded
from fedmerge.membership.records import NODE_PREFIX, read_guarded_records, unify_zone_spellings
from fedmerge.membership.topology import (
    check_redundancy_reachable,
    check_replica_count,
    check_zones,
    count_active_hosts,
    get_replica_setting,
)
from fedmerge.metadata.store import Put
from fedmerge.node.api import limits
from fedmerge.node.api.bodies import spool_tensor_file
from fedmerge.node.api.call import Call
from fedmerge.node.file_repair import repair_objects
from fedmerge.protocol.node_messages import FileRepair, Topology
from fedmerge.protocol.retention_messages import RetentionPolicy
from fedmerge.rounds.repository import Transaction
from fedmerge.rounds.retention import read_retention
from fedmerge.storage.volume_registry import get_volumes_key


async def change_topology(call: Call) -> Topology:
    request, membership = await call.read_document(Topology), call.node.membership

    async def prepare(transaction: Transaction) -> None:
        records = await read_guarded_records(call.node.repository.store, transaction)
        members = {record.name: record for record in records if record.is_member}
        require_upgraded(members.values(), "zones or a replica count")
        _require_members(request.zones, members)
        zones = {name: record.zone for name, record in members.items()} | request.zones
        if request.zones:
            check_zones(zones)
        if isinstance(request.replicas, int):
            check_replica_count(request.replicas, count_active_hosts(members.values()))
        replicas = request.replicas or get_replica_setting(members.values())
        changed = unify_zone_spellings(
            [
                record.model_copy(
                    update={
                        "zone": zones[name],
                        "required_replica_count": replicas,
                        "ignores_configured_zone": record.ignores_configured_zone or name in request.zones,
                    }
                )
                for name, record in members.items()
            ]
        )
        check_redundancy_reachable(members.values(), changed)
        writes = [Put(NODE_PREFIX + record.name, record.model_dump_json().encode()) for record in changed]
        transaction.include_operations([], writes)
        transaction.add_audit_entry("topology_changed", None, **request.model_dump(mode="json"))

    await call.run_command(prepare)
    await membership.refresh()
    nodes = [node for node in membership.list_nodes() if node.is_member]
    return Topology(zones={node.name: node.zone for node in nodes}, replicas=get_replica_setting(nodes))


async def forget_absent_volumes(call: Call) -> None:
    name = call.request.match_info["node"]
    await call.node.membership.refresh()
    _require_members([name], [node.name for node in call.node.membership.list_nodes() if node.is_member])

    async def prepare(transaction: Transaction) -> None:
        key = get_volumes_key(name)
        if volumes := await transaction.read_record(key):
            transaction.put_record(key, volumes.model_copy(update={"absent_ids": ()}))
        volume_count = len(volumes.absent_ids) if volumes else 0
        transaction.add_audit_entry("disks_confirmed_erased", None, node=name, volume_count=volume_count)

    await call.run_command(prepare)


async def repair_from_file(call: Call) -> FileRepair:
    # An update has the weights and up to as many bytes of importance, besides its statistics.
    async with spool_tensor_file(call.request, call.node.spool_directory, 3 * limits.MAX_MODEL_BYTES) as path:
        repair = await repair_objects(call.node, path)

    async def write_audit_entry(transaction: Transaction) -> None:
        transaction.add_audit_entry("file_repaired", None, **repair.model_dump(mode="json"))

    call.body_digest = repair.digest
    if any(item.restored_chunk_count for item in repair.objects):
        await call.run_command(write_audit_entry)
    return repair


def _require_members(names: Iterable[str], member_names: Collection[str]) -> None:
    for name in names:
        if name not in member_names:
            message = f"Node {name!r} is not in the cluster. The nodes are: {', '.join(member_names)}."
            raise NotFoundError("node_not_found", message)


async def get_retention(call: Call) -> RetentionPolicy:
    retention = await read_retention(call.node.repository, call.federation.name)
    return RetentionPolicy(keep_inputs=retention.keep_inputs, keep_versions=retention.keep_versions)
