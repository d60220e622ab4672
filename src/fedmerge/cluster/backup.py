"""Writes a backup of the metadata, and keeps the chunks that it names until they are copied."""

import time
from pathlib import Path

from fedmerge.cluster.embedded_replicas import collect_chunks
from fedmerge.cluster.recovery.loading import RESTORE_MARKER_KEY, read_snapshot
from fedmerge.errors import ConflictError, InvalidInputError
from fedmerge.formats.files import write_file_durably
from fedmerge.formats.output_paths import check_output_path
from fedmerge.metadata.backup_file import decode_backup, encode_backup
from fedmerge.metadata.keys import FORMAT_MARKER_NAME
from fedmerge.metadata.snapshots import Snapshot
from fedmerge.metadata.store import Delete, MetadataStore
from fedmerge.node.commit_log.peers import get_log_directory, read_intact_log
from fedmerge.node.config import NodeConfig
from fedmerge.rounds.keys import DELETION_PREFIX, FEDERATION_PREFIX
from fedmerge.rounds.records import Deletion, Federation
from fedmerge.rounds.recovery.continuation import has_lost_metadata
from fedmerge.rounds.repository import Repository
from fedmerge.storage.holds import create_hold, release_hold


async def check_store_is_complete(store: MetadataStore, path: Path, config: NodeConfig) -> None:
    """Raise if ``store`` is partly restored, or has lost federations of the node's log or of ``path``."""
    log = read_intact_log(config, (FEDERATION_PREFIX,))
    sources = (
        (get_log_directory(config), log.snapshot if log else None, "stop all nodes and delete it on each"),
        (path, _read_intact_backup(path), "choose another --output"),
    )
    if await store.get_confirmed(RESTORE_MARKER_KEY):  # It also makes the following reads current.
        raise ConflictError("metadata_incomplete", "`fedmerge cluster restore` did not finish. Run it again.")
    for source_path, snapshot, remedy in sources:
        if snapshot and (names := await _list_missing_federations(Repository(store, time.time), snapshot)):
            raise ConflictError(
                "metadata_incomplete",
                f"The metadata store lacks federations that {source_path} lists: {', '.join(names)}. "
                f"Run `fedmerge cluster restore`. To continue without them, {remedy}.",
            )


def _read_intact_backup(path: Path) -> Snapshot | None:
    try:
        return decode_backup(path.read_bytes(), str(path)) if path.is_file() else None
    except InvalidInputError:
        return None


async def _list_missing_federations(repository: Repository, earlier: Snapshot) -> list[str]:
    """Return the names of the federations of ``earlier`` that the store has lost without a recovery."""
    stored = (await repository.list_records(FEDERATION_PREFIX, Federation)).values()
    known_ids = {item.id for item in stored}.union(await repository.list_records(DELETION_PREFIX, Deletion))
    expected = earlier.list_records(FEDERATION_PREFIX, Federation)
    names = [item.public_name for item in expected if not item.is_deleted and item.id not in known_ids]
    return [] if not names or await has_lost_metadata(repository) else names


async def back_up_metadata(
    store: MetadataStore, path: Path, hold_seconds: float = 86400, config: NodeConfig | None = None
) -> int:
    """Return the number of records written to ``path``.

    The chunks that they name stay on the disks until ``finish_backup``, for at most ``hold_seconds``.
    With the ``config`` of a node, the file also has the history pages and the large specs.
    """
    check_output_path(path)
    storage_format = await store.get(FORMAT_MARKER_NAME)
    is_enforced = storage_format is None or storage_format.value != b"1"  # Release 0.1.0 writes format 1.
    hold_keys = await create_hold(store, str(path.resolve()), hold_seconds, is_enforced)
    try:
        snapshot = await read_snapshot(store, time.time())
        chunks = await collect_chunks(config, snapshot) if config else {}
        write_file_durably(path, encode_backup(snapshot, chunks))
    except BaseException:
        await store.commit([], [Delete(key) for key in hold_keys])
        raise
    return len(snapshot.entries)


async def finish_backup(store: MetadataStore, path: Path) -> None:
    """Let deletions continue. Raise unless the backup's chunks were kept until now."""
    await release_hold(store, str(path.resolve()))
