"""Carries out a ``RecoveryPlan``. It changes no input, so an interrupted recovery is simply repeated."""

import logging
import time
from collections.abc import Mapping
from datetime import UTC, datetime
from functools import partial
from typing import NamedTuple
from uuid import uuid4

from pydantic import JsonValue

from fedmerge.archive.records import ARCHIVE_KEY
from fedmerge.cluster.recovery.loading import StoreLoader
from fedmerge.cluster.recovery.lost_files import LostChunkFinder, LostFileFinder
from fedmerge.cluster.recovery.plan import RecoveryPlan, supersede_logs
from fedmerge.cluster.recovery.removed_versions import restore_removed_versions
from fedmerge.cluster.recovery.used_numbers import UsedNumberFile
from fedmerge.cluster.storage_format import ensure_formats
from fedmerge.membership.records import build_record_writes
from fedmerge.metadata.commit_log import LogContent
from fedmerge.metadata.etcd import HISTORY_KEY
from fedmerge.metadata.snapshots import EPOCH_KEY, Epoch
from fedmerge.metadata.store import Delete, MetadataStore, Put
from fedmerge.metadata.transactions import Actor
from fedmerge.node.commit_log.unreached_nodes import UNREACHED_NODES_KEY, UnreachedNodes
from fedmerge.node.config import NodeConfig
from fedmerge.node.operators import recovery as operator_recovery
from fedmerge.node.operators.administration import change_policy
from fedmerge.rounds.history.pages import AUDIT_PAGE_PREFIX, AuditPage
from fedmerge.rounds.keys import DELETION_PREFIX, FEDERATION_PREFIX
from fedmerge.rounds.records import Deletion, Federation
from fedmerge.rounds.recovery import continuation
from fedmerge.rounds.recovery.continuation import Observation, RecoveryAction, UsedNumber
from fedmerge.rounds.recovery.resending import allow_resending
from fedmerge.rounds.recovery.suspension import Suspension, apply_late_log, suspend_members
from fedmerge.rounds.removal.cleanup import list_upload_ids
from fedmerge.rounds.repository import Repository, Transaction
from fedmerge.storage.object_index import (
    ORPHAN_DELETION_KEY,
    RECOVERY_HOLD_KEY,
    UNCOMMITTED_PREFIX,
    ObjectIndex,
)

logger = logging.getLogger(__name__)


class FederationLoss(NamedTuple):
    """The versions after ``last_kept_version`` are lost, up to at least ``last_known_version``.

    The uploads from ``first_lost_round`` on are lost too. Members continue from ``restored_version``.
    If no version has a model, only ``last_known_version`` is a version number.
    """

    federation: str
    last_kept_version: int | None
    last_known_version: int | None
    first_lost_round: int | None
    restored_version: int | None
    best_version: int | None


class RecoveryReport(NamedTuple):
    source: str
    discarded_sources: list[str]
    record_count: int
    is_complete: bool
    missing_logs: list[str]
    revocations_known_until: datetime | None
    federations_without_tokens: list[str]
    suspended_operators: list[str]
    lost_federations: list[str]
    unattributed_object_count: int
    has_later_archive: bool
    federations: list[FederationLoss]


async def recover_metadata(
    store: MetadataStore,
    config: NodeConfig,
    plan: RecoveryPlan,
    action: RecoveryAction,
    number_file: UsedNumberFile | None = None,
    **details: JsonValue,
) -> RecoveryReport:
    """Replace the content of ``store``. ``action`` and ``details`` describe the cause in the audit log."""

    async def add_audit_entry(transaction: Transaction) -> None:
        transaction.add_audit_entry(action, None, is_complete=plan.is_complete, **details)

    async def pause_archive(transaction: Transaction) -> None:
        if record := await transaction.read_record(ARCHIVE_KEY):
            transaction.put_record(ARCHIVE_KEY, record.mark_paused(transaction.now))

    loader, repository = StoreLoader(store), _create_repository(store, config)
    await loader.load_snapshot(plan.snapshot, requires_empty_store=action == "metadata_restored")
    await ensure_formats(store, config)
    await loader.commit_writes([write for node in plan.list_nodes() for write in build_record_writes(node)])
    await repository.run_transaction(add_audit_entry)
    if not plan.is_complete:  # The archive can have later changes, and the original cluster may still run.
        await repository.run_transaction(pause_archive)
    # A survivor's etcd and a commit log lack only what their nodes missed, but a backup can be days old.
    is_recent = action == "quorum_forced" or any(
        log.is_original and log.position == plan.snapshot.position for log in plan.logs.values()
    )
    names, epoch = await repository.list_federation_names(), _create_epoch(plan)
    suspended_operators = [] if plan.is_complete else await _suspend_operators(repository, plan, epoch)
    used_numbers = await number_file.read_numbers() if number_file else {}
    for name in names:
        await restore_removed_versions(repository, config, plan, name)
    losses = [
        await _recover_federation(repository, plan, name, epoch, is_recent, used_numbers) for name in names
    ]
    audit_pages = (await repository.list_records(AUDIT_PAGE_PREFIX, AuditPage)).values()
    await LostChunkFinder(repository, plan).declare_losses(page.object_id for page in audit_pages)
    if silent_names := [node.name for node in plan.list_silent_nodes() if node.may_have_replicas]:
        logger.warning(
            "The report assumes that %s still have their chunks. After `fedmerge cluster declare-lost`, roll "
            "back to a version without unavailable_files",
            ", ".join(silent_names),
        )
    if plan.revocations and not plan.is_complete:
        log = LogContent(plan.revocations, is_original=False, superseding_epoch=0)
        await operator_recovery.apply_late_log(repository, config.name, log)
        await apply_late_log(repository, config.name, log)
        losses = [
            await _update_best_version(repository, name, loss)
            for name, loss in zip(names, losses, strict=True)
        ]
    federations = [await repository.read_federation(name) for name in names]
    if number_file and not plan.is_complete:
        await number_file.add_numbers(
            {item.id: UsedNumber(item.get_epoch(), time.time()) for item in federations}
        )
    if not plan.is_complete and any(item.suspended_members for item in federations):
        await loader.commit_writes([Put(RECOVERY_HOLD_KEY, b"%d" % epoch.number)])
    unattributed_count = await _count_unattributed_objects(repository, plan)
    await supersede_logs(config, plan, epoch.number)
    unreached_nodes = UnreachedNodes(names=plan.list_unreached_names())
    # A later backup can name the new orphans, so the request stays only for an unfinished deletion.
    deletions = (await repository.list_records(DELETION_PREFIX, Deletion)).values()
    is_collecting = any(deletion.state == "collecting" for deletion in deletions)
    await loader.finish_loading(
        [
            Put(EPOCH_KEY.path, EPOCH_KEY.encode_record(epoch)),
            Put(UNREACHED_NODES_KEY.path, UNREACHED_NODES_KEY.encode_record(unreached_nodes)),
            Delete(HISTORY_KEY),  # Running nodes then drop their caches.
            *([] if is_collecting else [Delete(ORPHAN_DELETION_KEY)]),
        ]
    )
    logged = {item.id: item.public_name for log in plan.logs.values() for item in log.federations}
    lost_ids = logged.keys() - {item.id for item in federations} if plan.ignores_logs else set()
    return RecoveryReport(
        source=plan.selection.source.name,
        discarded_sources=sorted(source.name for source in plan.selection.discarded),
        record_count=len(plan.snapshot.entries),
        is_complete=plan.is_complete,
        missing_logs=sorted(plan.missing_logs),
        revocations_known_until=datetime.fromtimestamp(plan.snapshot.time, UTC)
        if plan.snapshot.time
        else None,
        federations_without_tokens=[item.public_name for item in federations if item.suspended_members],
        suspended_operators=suspended_operators,
        lost_federations=sorted({logged[federation_id] for federation_id in lost_ids}),
        unattributed_object_count=unattributed_count,
        has_later_archive=plan.has_later_archive,
        federations=losses,
    )


async def _count_unattributed_objects(repository: Repository, plan: RecoveryPlan) -> int:
    """Count the objects on the nodes' disks that no recovered record names."""
    object_ids = {name.partition(".")[0] for report in plan.reports.values() for name in report.replica_names}
    markers = (await repository.store.list_prefix(UNCOMMITTED_PREFIX)).entries
    object_ids -= {marker.key.removeprefix(UNCOMMITTED_PREFIX) for marker in markers}
    await (object_index := ObjectIndex(repository.store)).refresh()
    return len(object_index.select_unrecorded_ids(object_ids - await list_upload_ids(repository)))


def _create_epoch(plan: RecoveryPlan) -> Epoch:
    """The clock orders two recoveries of which the second has read no log of the first."""
    logged_ids = (log.cluster_id for log in plan.logs.values() if log.cluster_id)
    numbers = [report.log.position[0] for report in plan.reports.values() if report.log]
    previous = plan.snapshot.epoch
    discarded_numbers = (source.state.epoch.number for source in plan.selection.discarded)
    return Epoch(
        cluster_id=previous.cluster_id or next(logged_ids, uuid4().hex),
        number=max(int(time.time() * 1000), previous.number, *numbers) + 1,
        ancestors=(*previous.ancestors, plan.parent),
        abandoned_numbers=tuple(sorted({*previous.abandoned_numbers, *discarded_numbers})),
    )


async def _suspend_operators(repository: Repository, plan: RecoveryPlan, epoch: Epoch) -> list[str]:
    """Even ``ignores_logs`` brings no removed operator back, who may have caused what is being undone."""
    member_names = frozenset(node.name for node in plan.list_nodes() if node.is_member)
    suspension = Suspension(
        position=plan.snapshot.position,
        epoch_number=epoch.number,
        missing_logs=member_names if plan.ignores_logs else plan.missing_logs,
        required_log_count=plan.required_log_count,
    )
    return await repository.run_transaction(
        partial(operator_recovery.suspend_operators, suspension=suspension)
    )


async def _recover_federation(
    repository: Repository,
    plan: RecoveryPlan,
    name: str,
    epoch: Epoch,
    keeps_approvals: bool,
    used_numbers: Mapping[str, UsedNumber],
) -> FederationLoss:
    federation = await repository.read_federation(name)
    latest_number = _get_latest_number(federation)
    finder = LostFileFinder(repository, plan, federation)
    usable_number = await finder.find_usable_version()
    base_number = latest_number if usable_number is None else usable_number
    lost_upload_ids = await finder.declare_losses(base_number)
    observations = [
        Observation(item, log.time)
        for log in plan.logs.values()
        for item in log.federations
        if item.id == federation.id
    ]
    if not plan.is_complete:
        if not observations:
            await continuation.check_clock(repository, federation)
        if later := plan.revocations:
            records = later.list_records(FEDERATION_PREFIX, Federation)
            observations += [
                Observation(item, later.time)
                for item in records
                if item.id == federation.id and not item.is_deleted
            ]
        if plan.snapshot.time:
            observations.append(Observation(federation, plan.snapshot.time))
        sources = (used_numbers, *(item.mark.used_numbers for item in plan.reports.values() if item.mark))
        numbers = [source[federation.id] for source in sources if federation.id in source]
        await continuation.skip_lost_versions(repository, name, observations, numbers)
    if not plan.is_complete and not plan.ignores_logs:
        suspension = Suspension(
            position=plan.snapshot.position,
            epoch_number=epoch.number,
            missing_logs=plan.missing_logs,
            required_log_count=plan.required_log_count,
        )
        await repository.run_transaction(
            partial(suspend_members, name=name, suspension=suspension, keeps_approvals=keeps_approvals)
        )
    if ends_round := not plan.is_complete or base_number != latest_number:
        await continuation.restart_from_version(repository, federation, base_number, observations)
    else:
        await finder.reject_uploads(lost_upload_ids)
    # Without an archive, the model can still return with a copy of a data directory.
    if usable_number is not None and usable_number != latest_number and plan.has_archive:
        await allow_resending(repository, federation, usable_number)
    recovered = await repository.read_federation(name)
    known_numbers = {latest_number, *(_get_latest_number(item.federation) for item in observations)}
    return FederationLoss(
        federation=federation.public_name,
        last_kept_version=usable_number,
        last_known_version=max((number for number in known_numbers if number is not None), default=None),
        first_lost_round=federation.round.number if ends_round or lost_upload_ids else None,
        restored_version=None if usable_number is None else recovered.get_origin(usable_number),
        best_version=None if usable_number is None else recovered.get_best_number(),
    )


async def _update_best_version(repository: Repository, name: str, loss: FederationLoss) -> FederationLoss:
    best_number = (await repository.read_federation(name)).get_best_number()
    return loss if loss.last_kept_version is None else loss._replace(best_version=best_number)


def _get_latest_number(federation: Federation) -> int | None:
    return federation.latest_version.number if federation.latest_version else None


async def reset_access_policy(config: NodeConfig) -> None:
    """Make the second admin optional, in the store of a running cluster."""
    async with config.create_store() as store:
        await _create_repository(store, config).run_transaction(
            lambda transaction: change_policy(transaction, requires_second_admin=False)
        )


def _create_repository(store: MetadataStore, config: NodeConfig) -> Repository:
    repository = Repository(store, time.time)
    repository.actor = Actor(f"recovery:{config.name}", config.address)
    return repository
