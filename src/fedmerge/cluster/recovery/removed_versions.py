"""Reverts the removal of versions whose models are still on the disks, if those lack the latest model.

The data directories are then older than the commit logs, and can have no other model. The tombstones have
replaced the object records, so those are rebuilt from the headers of the replicas.
"""

from collections.abc import Sequence
from contextlib import aclosing
from functools import partial

from fedmerge.cluster.recovery.collection import LogCollector
from fedmerge.cluster.recovery.lost_files import LostFileFinder
from fedmerge.cluster.recovery.plan import RecoveryPlan
from fedmerge.formats.layout import MAX_CHUNK_BYTES
from fedmerge.membership.records import NodeRecord
from fedmerge.node.config import NodeConfig
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Version
from fedmerge.rounds.removal.expiry import spare_version
from fedmerge.rounds.removal.kept_versions import keep_origin
from fedmerge.rounds.repository import Repository, Transaction
from fedmerge.rounds.required_objects import VersionFile, read_object_records
from fedmerge.rounds.retention import read_retention
from fedmerge.storage.object_index import build_object_writes
from fedmerge.storage.records import ChunkHeader, StoredObject


async def restore_removed_versions(
    repository: Repository, config: NodeConfig, plan: RecoveryPlan, name: str
) -> None:
    """Retention later applies its policy to the restored versions again.

    If only a silent node can have a later model, no rollback follows, and the policy would remove the last
    model that is known to exist. That one is exempt from it.
    """

    async def find_version(counts_silent_nodes: bool) -> int | None:
        return await LostFileFinder(repository, plan, federation, counts_silent_nodes).find_usable_version()

    async def keep_version(transaction: Transaction, number: int) -> None:
        current = await transaction.read_federation(name)
        transaction.put_federation(current, keep_origin(current, current.get_origin(number)))

    federation = await repository.read_federation(name)
    previous_number = await find_version(counts_silent_nodes=False)
    if federation.latest_version is None or previous_number == federation.latest_version.number:
        return
    await _revert_removals(repository, config, plan, name)
    number = await find_version(counts_silent_nodes=False)
    if number is not None and number != await find_version(counts_silent_nodes=True):
        await repository.run_transaction(partial(keep_version, number=number))


async def _revert_removals(repository: Repository, config: NodeConfig, plan: RecoveryPlan, name: str) -> None:
    retention = await read_retention(repository, name)
    versions = (await repository.list_records(FederationKeys(name).version_prefix, Version)).values()
    removed = [version for version in versions if retention.is_removed(version.manifest.version)]
    object_ids = {object_id for version in removed for object_id in _list_object_ids(version)}
    records = await read_object_records(repository, object_ids)
    rebuilt = await _rebuild_records(config, plan, object_ids - records.keys())

    async def restore_version(transaction: Transaction, version: Version) -> None:
        await spare_version(transaction, name, version.manifest.version)
        for object_id in _list_object_ids(version) & rebuilt.keys():
            transaction.include_operations([], build_object_writes(rebuilt[object_id]))

    records |= rebuilt
    stored_names = {name for report in plan.reports.values() for name in report.replica_names}
    for version in removed:
        chunks = VersionFile(version.object_id, version.model_layout).list_chunks(records)
        if chunks is not None and all(f"{key}.{index}" in stored_names for key, index in chunks):
            await repository.run_transaction(partial(restore_version, version=version))


def _list_object_ids(version: Version) -> set[str]:
    model = VersionFile(version.object_id, version.model_layout)
    return model.list_object_ids().union(version.object_ids.values())


async def _rebuild_records(
    config: NodeConfig, plan: RecoveryPlan, object_ids: set[str]
) -> dict[str, StoredObject]:
    """Return the records of those ``object_ids`` whose chunks are all on the disks, by object id."""
    holders: dict[str, list[tuple[NodeRecord, ChunkHeader]]] = {}
    async with aclosing(LogCollector(config)) as collector:
        for node in plan.list_nodes():
            if node.is_member and (report := plan.reports.get(node.name)):
                names = [name for name in report.replica_names if name.partition(".")[0] in object_ids]
                for header in await collector.fetch_headers(node, names) if names else ():
                    holders.setdefault(header.object_id, []).append((node, header))
    records = {object_id: _build_record(object_id, replicas) for object_id, replicas in holders.items()}
    return {object_id: record for object_id, record in records.items() if record}


def _build_record(object_id: str, replicas: Sequence[tuple[NodeRecord, ChunkHeader]]) -> StoredObject | None:
    """Return None if a chunk is missing. Only the last chunk of a file is below ``MAX_CHUNK_BYTES``."""
    chunks = {header.index: header.chunk for _, header in replicas}
    indices = range(len(chunks))
    if chunks.keys() != set(indices) or chunks[indices[-1]].size == MAX_CHUNK_BYTES:
        return None
    return StoredObject(
        object_id=object_id,
        chunks=tuple(chunks[index] for index in indices),
        replicas=tuple(
            tuple(sorted(node.name for node, header in replicas if header.index == index))
            for index in indices
        ),
        disk_ids={node.name: node.disk_id for node, _ in replicas if node.disk_id},
        generations={node.name: node.generation for node, _ in replicas if node.generation},
    )
