"""Fills an empty metadata store from the nodes' commit logs, and from a backup or an archive."""

import asyncio
import hashlib
import logging
import time
from contextlib import closing
from dataclasses import replace
from pathlib import Path

from pydantic import JsonValue

from fedmerge.archive.files import Archive
from fedmerge.archive.records import ARCHIVE_KEY, ArchiveRecord
from fedmerge.archive.segments import read_metadata, read_revocations
from fedmerge.cluster.embedded_replicas import write_replicas
from fedmerge.cluster.etcd.creation import create_cluster
from fedmerge.cluster.recovery.archived_objects import attach_archive
from fedmerge.cluster.recovery.loading import check_store_empty
from fedmerge.cluster.recovery.plan import RecoveryPlan, RecoveryRequest, plan_recovery
from fedmerge.cluster.recovery.procedure import RecoveryReport, recover_metadata
from fedmerge.cluster.recovery.used_numbers import ArchiveNumberFile, BackupNumberFile
from fedmerge.errors import InvalidInputError
from fedmerge.membership.disk import load_disk_id
from fedmerge.metadata.backup_file import decode_backup_with_chunks
from fedmerge.metadata.sqlite import create_database
from fedmerge.node.config import NodeConfig, SqliteConfig
from fedmerge.protocol.archive_messages import ArchiveSettings
from fedmerge.storage.volumes import require_volume

logger = logging.getLogger(__name__)

_LOG_TIMEOUT_SECONDS = 120.0  # A node that starts slowly and one that is gone look alike.
_POLL_INTERVAL_SECONDS = 0.25


async def restore_metadata(
    config: NodeConfig, path: Path | None, undo_revocations: bool = False, source_name: str | None = None
) -> RecoveryReport:
    """Restore the latest of the logs and the backup at ``path``, or with ``undo_revocations`` the backup.

    ``source_name`` selects one of the sources, also if they have diverged.
    """
    backup, chunks = None, dict[str, bytes]()
    details: dict[str, JsonValue] = {"undo_revocations": True} if undo_revocations else {}
    if path is not None:
        content = path.read_bytes()
        backup, chunks = decode_backup_with_chunks(content, f"The backup {path}")
        details["backup_digest"] = hashlib.sha256(content).hexdigest()
    elif undo_revocations:
        raise InvalidInputError("invalid_arguments", "--undo-revocations needs a backup file.")
    plan = await _prepare_restore(config, RecoveryRequest("backup", backup, source_name, undo_revocations))
    report = plan.reports[config.name]
    replica_names = report.replica_names | write_replicas(config, plan.snapshot, chunks)
    reports = {**plan.reports, config.name: report.model_copy(update={"replica_names": replica_names})}
    plan = replace(plan, reports=reports)
    async with config.create_store() as store:
        number_file = BackupNumberFile(path) if path else None
        return await recover_metadata(store, config, plan, "metadata_restored", number_file, **details)


async def restore_archive(
    config: NodeConfig, settings: ArchiveSettings, source_name: str | None = None
) -> tuple[RecoveryReport, str | None]:
    """Restore the latest of the logs and the archive. Also return the error of a damaged segment."""
    with closing(Archive(settings)) as archive:
        snapshot, problem = await read_metadata(archive)
        # Release 0.4.0 can have shipped the commit of ``cluster archive disable``, which deletes the record.
        record = snapshot.get_record(ARCHIVE_KEY) or ArchiveRecord(
            settings=settings, identity=await archive.read_identity(), configured_at=snapshot.time
        )
        plan = await _prepare_restore(config, RecoveryRequest("archive", snapshot, source_name))
        later = await read_revocations(archive, snapshot)
        plan = replace(
            plan,
            snapshot=await attach_archive(plan.snapshot, archive, record),
            revocations=later if later and later.position > plan.snapshot.position else None,
        )
        async with config.create_store() as store:
            report = await recover_metadata(
                store, config, plan, "metadata_restored", ArchiveNumberFile(archive), archive=settings.url
            )
    return report, problem


async def _prepare_restore(config: NodeConfig, request: RecoveryRequest) -> RecoveryPlan:
    """Create the store if there is none. Raise if it holds anything but an interrupted recovery."""
    plan = await plan_recovery(config, request)
    require_volume(config.data_directory)
    load_disk_id(config.data_directory)  # On SQLite, the node has not yet created its new directory.
    lost_urls = await create_cluster(config, plan.list_nodes())
    if isinstance(config.metadata, SqliteConfig) and not config.metadata.path.exists():
        create_database(config.metadata.path)
    async with config.create_store() as store:
        await check_store_empty(store)
    if isinstance(config.metadata, SqliteConfig) or plan.missing_logs <= plan.reports.keys():
        return plan
    return await _wait_for_logs(config, request, lost_urls)


async def _wait_for_logs(config: NodeConfig, request: RecoveryRequest, lost_urls: set[str]) -> RecoveryPlan:
    """Plan again until no node that can still start may have the only log with a confirmed commit."""
    deadline, reported_names = time.monotonic() + _LOG_TIMEOUT_SECONDS, list[str]()
    while True:
        plan = replace(await plan_recovery(config, request), lost_urls=frozenset(lost_urls))
        silent_names = [node.name for node in plan.list_silent_nodes() if node.may_have_replicas]
        is_selected = request.ignores_logs or request.selected_name
        if plan.is_complete or is_selected or not silent_names or time.monotonic() > deadline:
            return plan
        if silent_names != reported_names:
            reported_names = silent_names
            logger.warning(
                "The commit logs of %s can have later changes. Start these nodes within %d s, or the restore "
                "continues without them",
                ", ".join(silent_names),
                deadline - time.monotonic(),
            )
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)
