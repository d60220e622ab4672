"""The revocation record: each node's copy of what a loss of metadata must not undo.

It is a file beside the node's configuration, because a restore replaces the data directory. Only
``cluster.recovery`` acts on it, except for the revoked tokens that a recovery missed.
See journal/design/revocations.md.
"""

import asyncio
import logging
import os
import time
from collections.abc import Mapping
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from typing import cast

from aiohttp import web
from pydantic import ValidationError

from fedmerge.concurrency import cancel_tasks, repeat_step
from fedmerge.errors import FedmergeError, IntegrityError, UnavailableError
from fedmerge.formats.files import write_file_durably
from fedmerge.formats.schema import Schema
from fedmerge.membership.peers import PeerClient
from fedmerge.membership.records import NodeRecord
from fedmerge.membership.view import Membership
from fedmerge.metadata.checksums import STATE_FILE_KEY, append_checksum, verify_checksum
from fedmerge.metadata.keys import AUDIT_PREFIX
from fedmerge.node.monitoring.webhooks import read_subscriptions, read_webhook_history
from fedmerge.protocol.monitoring_messages import Webhook
from fedmerge.protocol.operator_messages import AuditEntry
from fedmerge.rounds.keys import DELETION_PREFIX, FEDERATION_PREFIX
from fedmerge.rounds.records import Deletion, Federation
from fedmerge.rounds.recovery import list_missing_federations, select_recoveries
from fedmerge.rounds.repository import Repository
from fedmerge.rounds.revocations import revoke_missed_tokens
from fedmerge.rounds.snapshots import FederationSnapshot, read_snapshot

logger = logging.getLogger(__name__)

RECORD_PATH = "/internal/revocations"
_POLL_INTERVAL_SECONDS = 2.0
_REFRESH_TIMEOUT_SECONDS = 3.0


class RevocationRecord(Schema):
    """``federations`` are by id, and ``removed_webhook_ids`` are those of ``WebhookHistory``.

    ``undo_ids`` are the audit entries of all restores with ``--undo-revocations`` that the node has seen.
    ``recovery_time`` is the highest Unix time of a recovery that it has seen. ``undo_time`` was that value
    when ``undo_ids`` last grew.
    ``checked_at`` is when the node last compared the record with the store. On disk it is the file's mtime.
    ``last_seen_times`` replaces it for the federations that the store lacked then.
    """

    federations: dict[str, FederationSnapshot] = {}  # noqa: RUF012 (pydantic copies the default)
    deletion_ids: frozenset[str] = frozenset()
    nodes: dict[str, NodeRecord] = {}  # noqa: RUF012
    removed_webhook_ids: frozenset[str] = frozenset()
    undo_ids: frozenset[str] = frozenset()
    recovery_time: float = 0.0
    undo_time: float = 0.0
    checked_at: datetime | None = None
    last_seen_times: dict[str, datetime] = {}  # noqa: RUF012

    def list_federations(self) -> list[Federation]:
        return [snapshot.federation for snapshot in self.federations.values()]

    def get_check_time(self, federation_id: str) -> datetime | None:
        """Return the time until which the record has the federation's changes, if it has any."""
        is_known = federation_id in self.federations or federation_id in self.deletion_ids
        return self.last_seen_times.get(federation_id, self.checked_at) if is_known else None


def select_undo_ids(audit_entries: Mapping[str, AuditEntry]) -> frozenset[str]:
    """A restore's entry lists those of the earlier restores, which its backup can lack."""
    own_ids = frozenset(key for key, entry in audit_entries.items() if entry.details.get("undo_revocations"))
    listed_ids = (cast(list[str], entry.details.get("undo_ids", [])) for entry in audit_entries.values())
    return own_ids.union(*listed_ids)


def load_record(path: Path) -> RevocationRecord | None:
    try:
        checked_at = datetime.fromtimestamp(path.stat().st_mtime, UTC)
        content = verify_checksum(STATE_FILE_KEY, path.read_bytes())
        return RevocationRecord.decode_stored(content).model_copy(update={"checked_at": checked_at})
    except FileNotFoundError:
        return None
    except (IntegrityError, ValidationError):
        logger.warning("The revocation record %s is damaged, and is ignored", path)
        return None


class RevocationRecorder:
    def __init__(self, path: Path, repository: Repository, membership: Membership, peers: PeerClient) -> None:
        self._path = path
        self._repository = repository
        self._membership = membership
        self._peers = peers
        self._record = load_record(path) or RevocationRecord()
        self._checked_time = self._record.checked_at.timestamp() if self._record.checked_at else 0.0
        self._is_saved = False
        self._is_store_recovered = False
        self._webhooks: dict[str, Webhook] | None = None
        self._lock = asyncio.Lock()
        self._tasks: list[asyncio.Task[None]] = []

    def add_routes(self, internal_app: web.Application) -> None:
        internal_app.router.add_post(RECORD_PATH, self._handle_refresh)

    async def start(self) -> None:
        with suppress(UnavailableError):
            await self._refresh_record()
        self._tasks.append(asyncio.create_task(repeat_step(self._refresh_record, _POLL_INTERVAL_SECONDS)))

    async def close(self) -> None:
        await cancel_tasks(self._tasks)

    async def list_missing_federations(self) -> list[str]:
        if self._is_store_recovered or not self._record.last_seen_times:
            return []
        return await list_missing_federations(self._repository, self._record.list_federations())

    async def refresh_all_nodes(self) -> None:
        """Return once each live node has stored every earlier commit, or has failed to within the timeout."""

        async def refresh_node(node: NodeRecord) -> None:
            with suppress(FedmergeError, OSError):
                await self._peers.request_bytes(
                    node, "POST", RECORD_PATH, timeout_seconds=_REFRESH_TIMEOUT_SECONDS
                )

        await asyncio.gather(*map(refresh_node, self._membership.list_live_nodes()))

    async def _handle_refresh(self, request: web.Request) -> web.Response:
        await self._membership.refresh()
        await self._refresh_record()
        return web.Response(status=204)

    async def _refresh_record(self) -> None:
        async with self._lock:
            start_time = time.time()
            subscriptions = await read_subscriptions(self._repository.store)
            webhooks = {item.name: item.record.webhook for item in subscriptions}
            stored = (await self._repository.list_records(FEDERATION_PREFIX, Federation)).values()
            live = {federation.id: federation for federation in stored if not federation.is_deleted}
            await self._revoke_missed_tokens(live)
            record = await self._read_record(live, webhooks)
            self._checked_time = start_time
            await asyncio.to_thread(self._save_record, record)
            self._record, self._webhooks = record, webhooks

    async def _revoke_missed_tokens(self, live: Mapping[str, Federation]) -> None:
        """Call this before ``live`` replaces the snapshots: a recovery may not have read this record."""
        for federation_id, federation in live.items():
            snapshot = self._record.federations.get(federation_id)
            if snapshot and snapshot.federation.get_epoch() < federation.get_epoch():
                await self._repository.run_transaction(partial(revoke_missed_tokens, snapshot=snapshot))

    async def _read_record(
        self, live: Mapping[str, Federation], webhooks: dict[str, Webhook]
    ) -> RevocationRecord:
        """Keep what the store does not know: voters that restart without their disks create an empty one."""
        previous, repository = self._record, self._repository
        snapshots = dict(previous.federations)
        for federation_id, federation in live.items():
            if snapshot := await read_snapshot(repository, federation, snapshots.get(federation_id)):
                snapshots[federation_id] = snapshot
        deletions = await repository.list_records(DELETION_PREFIX, Deletion)
        deletion_ids = previous.deletion_ids.difference(live).union(deletions)
        removed_webhook_ids, undo_ids = previous.removed_webhook_ids, previous.undo_ids
        recovery_time = previous.recovery_time
        if webhooks != self._webhooks:
            entries = await repository.list_records(AUDIT_PREFIX, AuditEntry)
            undo_ids |= select_undo_ids(entries)
            recoveries = select_recoveries(entries.values())
            self._is_store_recovered = bool(recoveries)
            recovery_time = max([recovery_time, *(entry.time.timestamp() for entry in recoveries)])
            history = await read_webhook_history(repository.store)
            removed_webhook_ids = (removed_webhook_ids | history.added_ids) - {*history.current_ids.values()}
        checked_at = datetime.fromtimestamp(self._checked_time, UTC)
        missing_ids = snapshots.keys() - live.keys() - deletion_ids
        return RevocationRecord(
            federations={key: value for key, value in snapshots.items() if key not in deletion_ids},
            deletion_ids=deletion_ids,
            nodes=self._merge_nodes(previous.nodes),
            removed_webhook_ids=removed_webhook_ids,
            undo_ids=undo_ids,
            recovery_time=recovery_time,
            undo_time=previous.undo_time if undo_ids == previous.undo_ids else recovery_time,
            last_seen_times={key: previous.last_seen_times.get(key, checked_at) for key in missing_ids},
        )

    def _merge_nodes(self, recorded: Mapping[str, NodeRecord]) -> dict[str, NodeRecord]:
        """Only a recovery can undo a retirement. In an empty store, each node registers as generation 0."""
        nodes = dict(recorded)
        for name, node in self._membership.get_nodes_by_name().items():
            recorded_count = recorded.get(name, node).membership_change_count
            if self._is_store_recovered or node.membership_change_count >= recorded_count:
                nodes[name] = node.add_serials(recorded.get(name, node).known_serials)
            else:
                nodes[name] = recorded[name].add_serials(node.known_serials)
        return nodes

    def _save_record(self, record: RevocationRecord) -> None:
        is_changed = record != self._record
        try:
            if is_changed or not (self._is_saved and self._path.exists()):
                self._is_saved = False
                content = append_checksum(STATE_FILE_KEY, record.model_dump_json().encode())
                write_file_durably(self._path, content)
                self._is_saved = True
            os.utime(self._path, (self._checked_time, self._checked_time))
        except OSError as error:
            logger.log(
                logging.WARNING if is_changed else logging.DEBUG, "Writing %s failed: %s", self._path, error
            )
            with suppress(OSError):  # A recovery would trust the outdated record.
                self._path.unlink()
