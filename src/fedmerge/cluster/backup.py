"""A backup of the metadata: every record at one revision, as gzipped JSON. It suits both backends."""

import gzip
import hashlib
import time
import zlib
from collections.abc import Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Literal

from pydantic import ConfigDict, JsonValue

from fedmerge.cluster import recovery
from fedmerge.cluster.etcd.creation import create_cluster
from fedmerge.cluster.storage_format import FORMAT_MARKER_NAME, ensure_formats
from fedmerge.errors import ConflictError, InvalidInputError
from fedmerge.formats.files import write_file_durably
from fedmerge.formats.output_paths import check_output_path
from fedmerge.formats.schema import Schema
from fedmerge.membership.records import NODE_PREFIX, NodeRecord
from fedmerge.metadata.etcd import INTERNAL_PREFIX
from fedmerge.metadata.keys import AUDIT_PREFIX, OUTBOX_PREFIX
from fedmerge.metadata.store import (
    MAX_TRANSACTION_BYTES,
    MAX_TRANSACTION_OPERATIONS,
    Delete,
    Entry,
    KeyUnchanged,
    MetadataStore,
    Put,
    ValueEquals,
    Write,
)
from fedmerge.node.config import NodeConfig
from fedmerge.node.monitoring.webhooks import build_position_resets
from fedmerge.node.revocations import RevocationRecord, load_record
from fedmerge.rounds.keys import FEDERATION_PREFIX
from fedmerge.rounds.records import Federation
from fedmerge.rounds.recovery import begin_recovery, list_missing_federations, recover_federations
from fedmerge.rounds.repository import Repository
from fedmerge.rounds.revocations import revoke_tokens_and_approvals
from fedmerge.storage.holds import HOLD_PREFIX, START_PREFIX, create_hold, release_hold

# Holds the digest of the backup file until the restore has finished. No node serves meanwhile.
RESTORE_MARKER_KEY = "restore-in-progress"


class _Backup(Schema):
    """``records`` are (key, value) pairs in the order in which they were last written."""

    model_config = ConfigDict(ser_json_bytes="base64", val_json_bytes="base64")

    format_version: Literal[1]
    records: tuple[tuple[str, bytes], ...]


def _parse_backup(content: bytes, path: Path) -> _Backup:
    try:
        return _Backup.parse_document(gzip.decompress(content), "invalid_backup", f"The backup {path}")
    except (gzip.BadGzipFile, EOFError, zlib.error) as error:
        raise InvalidInputError("invalid_backup", f"The backup {path} is damaged: {error}") from None


def _read_backup_federations(path: Path) -> list[Federation]:
    """Return the federations of the backup at ``path``, or none if it is absent or damaged."""
    try:
        records = _parse_backup(path.read_bytes(), path).records if path.is_file() else ()
    except InvalidInputError:
        return []
    stored = (Federation.decode_stored(value) for key, value in records if key.startswith(FEDERATION_PREFIX))
    return [federation for federation in stored if not federation.is_deleted]


async def check_store_is_complete(store: MetadataStore, path: Path, config: NodeConfig) -> None:
    """Raise if ``store`` is partly restored, or has lost federations of the node's record or of ``path``."""
    record = load_record(config.revocation_file) or RevocationRecord()
    sources = (
        (config.revocation_file, record.list_federations(), "stop all nodes and delete that file on each"),
        (path, _read_backup_federations(path), "choose another --output"),
    )
    if await store.get_confirmed(RESTORE_MARKER_KEY):  # It also makes the following reads current.
        raise ConflictError("metadata_incomplete", "`fedmerge cluster restore` did not finish. Run it again.")
    for source_path, federations, remedy in sources:
        if names := await list_missing_federations(Repository(store, time.time), federations):
            raise ConflictError(
                "metadata_incomplete",
                f"The metadata store lacks federations that {source_path} lists: {', '.join(names)}. "
                f"Restore the last backup. To continue without them, {remedy}.",
            )


async def back_up_metadata(store: MetadataStore, path: Path, hold_seconds: float = 86400) -> int:
    """Return the number of records written to ``path``.

    The chunks that they name stay on the disks until ``finish_backup``, for at most ``hold_seconds``.
    """
    check_output_path(path)
    storage_format = await store.get(FORMAT_MARKER_NAME)
    is_enforced = storage_format is None or storage_format.value != b"1"  # Release 0.1.0 writes format 1.
    hold_keys = await create_hold(store, str(path.resolve()), hold_seconds, is_enforced)
    try:
        entries = sorted(await _list_records(store), key=lambda entry: entry.revision)
        backup = _Backup(format_version=1, records=tuple((entry.key, entry.value) for entry in entries))
        write_file_durably(path, gzip.compress(backup.model_dump_json().encode()))
    except BaseException:
        await store.commit([], [Delete(key) for key in hold_keys])
        raise
    return len(entries)


async def finish_backup(store: MetadataStore, path: Path) -> None:
    """Let deletions continue. Raise unless the backup's chunks were kept until now."""
    await release_hold(store, str(path.resolve()))


async def restore_metadata(
    store: MetadataStore, path: Path, config: NodeConfig, undo_revocations: bool = False
) -> tuple[int, recovery.RecoveryReport]:
    """Fill an empty store from ``path``, or finish an interrupted restore of the same file.

    Return the number of records, and what is known about the revocations after the backup.
    """
    content = path.read_bytes()
    backup, digest = _parse_backup(content, path), hashlib.sha256(content).hexdigest()
    nodes = [NodeRecord.decode_stored(value) for key, value in backup.records if key.startswith(NODE_PREFIX)]
    await create_cluster(config, nodes)
    marker = Put(RESTORE_MARKER_KEY, digest.encode())
    if not await _list_records(store):
        await store.commit([KeyUnchanged(marker.key, 0)], [marker])

    async def commit_writes(marker: Put, writes: Sequence[Write]) -> None:
        if await store.commit([ValueEquals(marker.key, marker.value)], writes) is None:
            raise ConflictError(
                "store_not_empty",
                "The metadata store already holds records. Restore only into voters that started "
                "without etcd data.",
            )

    # Each phase changes what the one before it reads, so a repeated call continues with the marker's phase.
    loaded_marker, revoked_marker = (
        Put(marker.key, marker.value + phase) for phase in (b" loaded", b" revoked")
    )
    entry, repository = await store.get(marker.key), Repository(store, time.time)
    stored_value = entry.value if entry else None
    if stored_value not in (loaded_marker.value, revoked_marker.value):
        for batch in _split_batches(backup.records):
            await commit_writes(marker, batch)
        await commit_writes(marker, [*await build_position_resets(store), loaded_marker])
    await ensure_formats(store, config)
    records = await recovery.collect_records(config, repository)
    min_numbers = recovery.compute_min_numbers(records, repository.get_time())
    await recovery.check_clock(repository, min_numbers)
    details: dict[str, JsonValue] = {"backup_digest": digest}
    if undo_ids := sorted({key for record in records for key in record.undo_ids}):
        details["undo_ids"] = [*undo_ids]
    await begin_recovery(repository, digest)
    if stored_value != revoked_marker.value:
        await recovery.recover_nodes(repository, records, undo_revocations)
        for name in [] if undo_revocations else await recovery.repeat_revocations(repository, records):
            await repository.run_transaction(partial(revoke_tokens_and_approvals, name=name))
        await recovery.mark_voters_restored(repository)
        await commit_writes(loaded_marker, [revoked_marker])
    if undo_revocations:
        records, details["undo_revocations"] = [], True
    await recover_federations(
        repository, recovery.select_snapshots(records), min_numbers, "metadata_restored", **details
    )
    await recovery.request_orphan_deletion(repository, records)
    lost_names = await recovery.record_lost_federations(repository, records, digest)
    await commit_writes(revoked_marker, [Delete(marker.key)])
    return len(backup.records), await recovery.create_report(repository, records, lost_names)


async def _list_records(store: MetadataStore) -> list[Entry]:
    listing = await store.list_prefix("")
    excluded_prefixes = (INTERNAL_PREFIX, HOLD_PREFIX, START_PREFIX)
    return [entry for entry in listing.entries if not entry.key.startswith(excluded_prefixes)]


def _split_batches(records: Sequence[tuple[str, bytes]]) -> Iterator[list[Put]]:
    batch: list[Put] = []
    byte_count = 0
    for key, value in records:
        byte_count += len(key) + len(value)
        is_full = len(batch) == MAX_TRANSACTION_OPERATIONS or byte_count > MAX_TRANSACTION_BYTES
        # The audit log and the outbox are ordered by revision, so each of their entries needs its own.
        if is_full or key.startswith((AUDIT_PREFIX, OUTBOX_PREFIX)):
            yield batch
            batch, byte_count = [], len(key) + len(value)
        batch.append(Put(key, value))
    yield batch
