"""After a restore or a forced quorum, repeats the changes in the nodes' records, and reports the losses."""

import asyncio
import math
from collections.abc import Mapping, Sequence
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial
from typing import NamedTuple

from aiohttp import web

from fedmerge.errors import ConflictError, FedmergeError
from fedmerge.membership.peers import PeerClient
from fedmerge.membership.records import NodeRecord, build_record_writes, read_node_records
from fedmerge.membership.tls import get_peer_identity
from fedmerge.metadata.keys import AUDIT_PREFIX
from fedmerge.metadata.store import Put
from fedmerge.node.config import NodeConfig
from fedmerge.node.listener import serve_application
from fedmerge.node.monitoring.webhooks import read_webhook_history, remove_webhook
from fedmerge.node.revocations import RECORD_PATH, RevocationRecord, load_record, select_undo_ids
from fedmerge.protocol.operator_messages import AuditEntry
from fedmerge.rounds import revocations
from fedmerge.rounds.administration.members import read_token_table
from fedmerge.rounds.keys import DELETION_PREFIX, FEDERATION_PREFIX, LOST_DELETIONS_KEY, LOST_FEDERATIONS_KEY
from fedmerge.rounds.records import Deletion, Federation, LostDeletions, LostFederations
from fedmerge.rounds.removal import deletion
from fedmerge.rounds.repository import Repository, Transaction
from fedmerge.rounds.snapshots import FederationSnapshot, get_membership_position, get_position
from fedmerge.storage.object_index import ORPHAN_DELETION_KEY

_REQUEST_TIMEOUT_SECONDS = 10.0


class FederationLoss(NamedTuple):
    """The versions after ``last_kept_version`` are lost, up to ``last_known_version`` of the nodes' records.

    The uploads from ``first_lost_round`` on are lost too. Members continue from ``restored_version``.
    """

    federation: str
    last_kept_version: int | None
    last_known_version: int | None
    first_lost_round: int
    restored_version: int | None
    best_version: int | None


class RecoveryReport(NamedTuple):
    revocations_known_until: datetime | None
    federations_without_tokens: list[str]
    lost_federations: list[str]
    federations: list[FederationLoss]


async def serve_record(config: NodeConfig) -> None:
    """Answer ``collect_records`` until cancelled, for a node that runs with ``--metadata-only``."""

    async def handle_request(request: web.Request) -> web.Response:
        if (record := load_record(config.revocation_file)) is None:
            raise web.HTTPNotFound
        name, serial = get_peer_identity(request)
        if name in record.nodes and not record.nodes[name].accepts_certificate(serial):
            raise web.HTTPForbidden
        return web.json_response(text=record.model_dump_json())

    application = web.Application()
    application.router.add_get(RECORD_PATH, handle_request)
    context = config.tls.create_peer_server_context()
    async with serve_application(application, config.bind_address, config.peer_port, context):
        await asyncio.Event().wait()


async def collect_records(config: NodeConfig, repository: Repository) -> list[RevocationRecord]:
    """Return the record of this node, and of each reachable node that the store or a record names."""
    records = [record] if (record := load_record(config.revocation_file)) else []
    nodes, asked_urls = await read_node_records(repository.store), {config.peer_url}
    peers = PeerClient(config.tls.create_client_context())

    async def fetch_record(node: NodeRecord) -> None:
        with suppress(FedmergeError, OSError):
            content = await peers.request_bytes(
                node, "GET", RECORD_PATH, timeout_seconds=_REQUEST_TIMEOUT_SECONDS
            )
            records.append(RevocationRecord.decode_stored(content))

    try:
        while True:
            nodes += (node for record in records for node in record.nodes.values())
            pending = {n.peer_url: n for n in nodes if n.is_member and n.peer_url not in asked_urls}
            if not pending:
                return records
            asked_urls.update(pending)
            await asyncio.gather(*map(fetch_record, pending.values()))
    finally:
        await peers.close()


def select_snapshots(records: Sequence[RevocationRecord]) -> dict[str, FederationSnapshot]:
    """Return the latest snapshot of each federation, by id."""
    snapshots = (snapshot for record in records for snapshot in record.federations.values())
    return {item.federation.id: item for item in sorted(snapshots, key=lambda s: get_position(s.federation))}


def compute_min_numbers(records: Sequence[RevocationRecord], now: float) -> dict[str, int]:
    """Return a version number above all that each federation has used, by id.

    A federation is assumed to have had at most one version per second since a record last saw it.
    """
    min_numbers: dict[str, int] = {}
    for record in records:
        for federation_id, snapshot in record.federations.items():
            check_time = record.get_check_time(federation_id)
            age_seconds = math.ceil(abs(now - check_time.timestamp())) if check_time else 0
            latest = snapshot.federation.latest_version
            used_number = max(snapshot.federation.get_epoch(), latest.number if latest else 0)
            min_numbers[federation_id] = max(min_numbers.get(federation_id, 0), used_number + age_seconds + 1)
    return min_numbers


async def check_clock(repository: Repository, min_numbers: Mapping[str, int]) -> None:
    """Refuse a clock that precedes the audit log, if only the clock bounds a federation's version numbers."""
    for name in await repository.list_federation_names():
        if (federation := await repository.read_federation(name)).id not in min_numbers:
            entries = (await repository.list_records(AUDIT_PREFIX, AuditEntry)).values()
            latest_time = max(entry.time for entry in entries)
            if (now := datetime.fromtimestamp(repository.get_time(), UTC)) < latest_time:
                raise ConflictError(
                    "clock_behind",
                    f"The clock shows {now:%F %T} UTC, but the backup has an audit entry of "
                    f"{latest_time:%F %T} UTC, so version numbers of {federation.public_name!r} could recur. "
                    "Correct the clock or wait until that time, and run the command again.",
                )


async def repeat_revocations(repository: Repository, records: Sequence[RevocationRecord]) -> list[str]:
    """Return the federations of which ``records`` know less than the store. The call can be repeated."""
    snapshots, unknown_names = select_snapshots(records), []
    records = _select_current_records(records, await repository.list_records(AUDIT_PREFIX, AuditEntry))
    for name in await repository.list_federation_names():
        federation = await repository.read_federation(name)
        snapshot = snapshots.get(federation.id)
        if any(federation.id in record.deletion_ids for record in records):
            await repository.run_transaction(
                partial(deletion.delete_federation, name=name, federation_id=federation.id)
            )
        elif snapshot and get_membership_position(snapshot.federation) >= get_membership_position(federation):
            await revocations.apply_snapshot(repository, snapshot)
        else:
            unknown_names.append(name)
    for name, webhook_id in (await read_webhook_history(repository.store)).current_ids.items():
        if any(webhook_id in record.removed_webhook_ids for record in records):
            await repository.run_transaction(partial(remove_webhook, name=name))
    return unknown_names


async def recover_nodes(
    repository: Repository, records: Sequence[RevocationRecord], undo_revocations: bool = False
) -> None:
    """Repeat the additions and retirements of nodes in ``records``, and keep every certificate serial.

    With ``undo_revocations``, a member that the store has keeps its state. The call can be repeated.
    No node serves during a recovery, so the node records need no guard.
    """
    audit_entries = await repository.list_records(AUDIT_PREFIX, AuditEntry)
    current_records = _select_current_records(records, audit_entries)

    def list_versions(name: str, sources: Sequence[RevocationRecord]) -> list[NodeRecord]:
        return [source.nodes[name] for source in sources if name in source.nodes]

    async def recover_node(transaction: Transaction, name: str) -> None:
        stored = [node for node in await read_node_records(repository.store) if node.name == name]
        recorded = list_versions(name, records)
        keeps_state = undo_revocations and any(node.is_member for node in stored)
        candidates = stored + ([] if keeps_state else list_versions(name, current_records))
        node = max(candidates or recorded, key=lambda node: node.membership_change_count)
        if not stored and node.is_member:
            node = node.model_copy(update={"is_restored": node.etcd_url is not None})
            transaction.add_audit_entry("node_added", None, node=name, url=node.url, etcd_url=node.etcd_url)
        elif node not in stored:
            transaction.add_audit_entry("node_state_changed", None, node=name, state=node.state.value)
        # In an empty store a node registers as generation 0, so a lower generation proves no revocation.
        node = node.add_serials(serial for other in stored + recorded for serial in other.known_serials)
        node = node.model_copy(update={"algorithm_version": _recover_algorithm_version(stored, recorded)})
        if node not in stored:
            transaction.include_operations([], build_record_writes(node))

    stored_names = {node.name for node in await read_node_records(repository.store)}
    for name in sorted(stored_names.union(*(record.nodes for record in records))):
        await repository.run_transaction(partial(recover_node, name=name))


def _recover_algorithm_version(stored: Sequence[NodeRecord], recorded: Sequence[NodeRecord]) -> int | None:
    """Return a node's newest known version, or None if no revocation record has one.

    The ``stored`` version alone can predate an upgrade, and would select an algorithm without noise.
    """
    if not any(node.algorithm_version for node in recorded):
        return None
    return max(node.algorithm_version or 0 for node in (*stored, *recorded))


async def request_orphan_deletion(repository: Repository, records: Sequence[RevocationRecord]) -> None:
    """Repeat a deletion whose federation or member the store lacks: its replicas are among the orphans."""
    records = _select_current_records(records, await repository.list_records(AUDIT_PREFIX, AuditEntry))
    stored_ids = (await repository.list_records(DELETION_PREFIX, Deletion)).keys()

    async def request_deletion(transaction: Transaction) -> None:
        lost = await transaction.read_record(LOST_DELETIONS_KEY) or LostDeletions()
        known_ids = lost.pending_ids.union(*(record.deletion_ids for record in records))
        if pending_ids := known_ids.difference(stored_ids, lost.completed_ids):
            transaction.put_record(LOST_DELETIONS_KEY, lost.model_copy(update={"pending_ids": pending_ids}))
            transaction.include_operations([], [Put(ORPHAN_DELETION_KEY, min(pending_ids).encode())])

    await repository.run_transaction(request_deletion)


async def mark_voters_restored(repository: Repository) -> None:
    """Some may have left since the backup, and admission must not wait for those."""
    for node in await read_node_records(repository.store):
        if node.etcd_url:
            restored = node.model_copy(update={"is_restored": True})
            await repository.store.commit([], build_record_writes(restored))


def _select_current_records(
    records: Sequence[RevocationRecord], audit_entries: Mapping[str, AuditEntry]
) -> list[RevocationRecord]:
    """A node that has not run since a restore with ``--undo-revocations`` still records what that undid.

    One that ran after a later recovery is current, but lacks the id if no informed node answered that one.
    """
    undo_ids = select_undo_ids(audit_entries)
    return [
        record
        for record in records
        if record.undo_ids >= undo_ids
        and all(
            record.undo_ids >= other.undo_ids or record.recovery_time > other.undo_time for other in records
        )
    ]


async def record_lost_federations(
    repository: Repository, records: Sequence[RevocationRecord], recovery_id: str
) -> list[str]:
    """Return the names of the federations that only ``records`` have, unless an earlier recovery lost them.

    ``records`` keep a lost federation, because another backup can restore it. It then has a new epoch, and
    can be lost again. A repeated call with the same ``recovery_id`` returns the names again.
    """
    federations = [await repository.read_federation(n) for n in await repository.list_federation_names()]
    known_ids = {federation.id for federation in federations}.union(*(item.deletion_ids for item in records))
    names = {
        f"{federation_id}/{snapshot.federation.get_epoch()}": snapshot.federation.public_name
        for federation_id, snapshot in select_snapshots(records).items()
        if federation_id not in known_ids
    }

    async def record_losses(transaction: Transaction) -> list[str]:
        lost = await transaction.read_record(LOST_FEDERATIONS_KEY) or LostFederations(recovery_ids={})
        recovery_ids = dict.fromkeys(names, recovery_id) | lost.recovery_ids
        transaction.put_record(LOST_FEDERATIONS_KEY, lost.model_copy(update={"recovery_ids": recovery_ids}))
        return sorted({name for key, name in names.items() if recovery_ids[key] == recovery_id})

    return await repository.run_transaction(record_losses) if names else []


async def create_report(
    repository: Repository, records: Sequence[RevocationRecord], lost_names: list[str]
) -> RecoveryReport:
    snapshots = select_snapshots(records)
    federations = [await repository.read_federation(n) for n in await repository.list_federation_names()]
    # A record can come from the empty store that preceded the restore, so each federation has its own time.
    check_times = [
        max(filter(None, (record.get_check_time(federation.id) for record in records)), default=None)
        for federation in (await repository.list_records(FEDERATION_PREFIX, Federation)).values()
    ]
    return RecoveryReport(
        revocations_known_until=min(filter(None, check_times), default=None),
        federations_without_tokens=[
            federation.public_name
            for federation in federations
            if not (await read_token_table(repository, federation.name)).members_by_token_hash
        ],
        lost_federations=lost_names,
        federations=[_describe_loss(federation, snapshots.get(federation.id)) for federation in federations],
    )


def _describe_loss(federation: Federation, snapshot: FederationSnapshot | None) -> FederationLoss:
    """``federation`` has been recovered, so its latest version, if it has one, is the recovery's rollback."""
    numbers = federation.list_version_numbers()
    known = snapshot.federation.latest_version if snapshot else None
    return FederationLoss(
        federation=federation.public_name,
        last_kept_version=max(numbers[:-1], default=None),
        last_known_version=known.number if known else None,
        first_lost_round=federation.round.number - 1,
        restored_version=federation.get_origin(numbers[-1]) if numbers else None,
        best_version=federation.get_best_number(),
    )
