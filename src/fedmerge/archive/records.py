"""The archive's records in the metadata store. An object's own record says whether it is archived."""

from datetime import UTC, datetime
from typing import Self

from fedmerge.archive.files import Identity
from fedmerge.formats.schema import StoredRecord
from fedmerge.metadata.keys import Key
from fedmerge.metadata.snapshots import EPOCH_KEY
from fedmerge.metadata.transactions import StoreReader
from fedmerge.protocol.archive_messages import ArchiveSettings, ArchiveStatus

_PAUSE_MESSAGE = (
    "Archiving is paused, because the archive can have changes that this cluster lacks. "
    "`fedmerge cluster archive configure` lists them, or resumes it."
)


class ArchiveRecord(StoredRecord):
    """Each write restarts the archiving with a snapshot.

    With ``is_paused``, the cluster only reads the archive: it may be a trial restore beside the real cluster.
    The operator has decided to replace the archive's metadata of the epoch ``abandoned_epoch_number``.
    """

    settings: ArchiveSettings
    identity: Identity
    configured_at: float
    is_paused: bool = False
    abandoned_epoch_number: int | None = None

    @property
    def archive_id(self) -> str:
        return self.identity.archive_id

    def mark_paused(self, now: float) -> Self:
        return self.model_copy(update={"is_paused": True, "configured_at": now})


class ArchiveProgress(StoredRecord):
    """The archive holds nothing that was deleted up to ``erased_revision`` of the epoch ``epoch_number``."""

    complete_until: float | None = None
    epoch_number: int = 0
    erased_revision: int = 0
    pending_object_count: int = 0
    pending_bytes: int = 0
    offloaded_object_count: int = 0
    error: str | None = None


ARCHIVE_KEY = Key("archive", ArchiveRecord)
PROGRESS_KEY = Key("archive-progress", ArchiveProgress)


async def read_archive_record(reader: StoreReader) -> ArchiveRecord:
    message = "The cluster has no archive. Run `fedmerge cluster archive configure`."
    return await reader.require_record(ARCHIVE_KEY, "archive_not_configured", message)


async def read_archive_status(reader: StoreReader, record: ArchiveRecord, now: float) -> ArchiveStatus:
    progress = await reader.read_record(PROGRESS_KEY) or ArchiveProgress()
    complete_until = progress.complete_until
    return ArchiveStatus(
        url=record.settings.url,
        complete_until=datetime.fromtimestamp(complete_until, UTC) if complete_until else None,
        lag_seconds=round(max(now - (complete_until or record.configured_at), 0), 1),
        pending_object_count=progress.pending_object_count,
        pending_bytes=progress.pending_bytes,
        offloaded_object_count=progress.offloaded_object_count,
        error=_PAUSE_MESSAGE if record.is_paused else progress.error,
    )


async def is_erasure_pending(reader: StoreReader, revision: int) -> bool:
    """Whether the cluster has an archive that may hold something that was deleted up to ``revision``."""
    if await reader.read_entry(ARCHIVE_KEY.path) is None:
        return False
    progress, epoch = await reader.read_record(PROGRESS_KEY), await reader.read_record(EPOCH_KEY)
    return not (
        progress and epoch and (progress.epoch_number, progress.erased_revision) >= (epoch.number, revision)
    )
