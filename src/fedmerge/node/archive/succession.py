"""Decides whether this cluster may replace an archive's metadata: it must continue the latest state there."""

import asyncio
from datetime import UTC, datetime

from fedmerge.archive import segments
from fedmerge.archive.files import Archive
from fedmerge.errors import ConflictError, IntegrityError, NotFoundError
from fedmerge.metadata.snapshots import EPOCH_KEY, Snapshot
from fedmerge.metadata.store import MetadataStore
from fedmerge.rounds.keys import FEDERATION_PREFIX
from fedmerge.rounds.records import Federation
from fedmerge.rounds.recovery.ancestry import StateSummary
from fedmerge.storage.object_index import OBJECT_PREFIX, is_tombstone


class ArchiveAheadError(ConflictError):
    def __init__(self, message: str) -> None:
        super().__init__("archive_in_use", message)


async def read_current_state(store: MetadataStore) -> Snapshot:
    await store.get_confirmed(EPOCH_KEY.path)  # The listing then reaches the present.
    listing = await store.list_all(0)
    return Snapshot({entry.key: entry for entry in listing.entries}, listing.revision, 0.0)


async def check_succession(
    archive: Archive, latest: segments.Segment | None, state: Snapshot, abandoned_epoch_number: int | None
) -> None:
    """Raise ``ArchiveAheadError`` unless ``state`` continues the archive's ``latest`` segment.

    List that segment before ``state`` is read. The operator has given up ``abandoned_epoch_number``.
    """
    if latest is None or state.epoch.continues_position(latest.position, state.revision):
        return
    url = archive.settings.url
    if latest.epoch_number == state.epoch.number:
        raise ArchiveAheadError(
            f"The archive {url} has later metadata than this cluster, whose store an older copy has "
            "replaced. Run `fedmerge cluster restore`."
        )
    if latest.epoch_number == abandoned_epoch_number:
        return
    try:
        archived, problem = await segments.read_metadata(archive)
    except (IntegrityError, NotFoundError) as error:
        description = error.message
    else:
        summaries = [await asyncio.to_thread(StateSummary.from_snapshot, item) for item in (state, archived)]
        if problem is None and summaries[0].continues_state(summaries[1]):
            return
        description = " ".join(filter(None, (_describe_difference(state, archived), problem)))
    raise ArchiveAheadError(
        f"This cluster does not continue the latest metadata of the archive {url}. {description} "
        "Keep that with `fedmerge cluster restore --from-archive`, or give it up with "
        "`fedmerge cluster archive configure --abandon-data`, which also stops any other cluster's writes."
    )


def _describe_difference(state: Snapshot, archived: Snapshot) -> str:
    known_numbers = {
        item.id: item.list_version_numbers() for item in state.list_records(FEDERATION_PREFIX, Federation)
    }
    parts = []
    for item in archived.list_records(FEDERATION_PREFIX, Federation):
        numbers = sorted(set(item.list_version_numbers()).difference(known_numbers.get(item.id, ())))
        if numbers and not item.is_deleted:
            parts.append(f"{len(numbers)} versions of {item.public_name!r} ({numbers[0]} to {numbers[-1]})")
    object_count = sum(
        key.startswith(OBJECT_PREFIX) and key not in state.entries and not is_tombstone(entry)
        for key, entry in archived.entries.items()
    )
    return (
        f"It has changes up to {datetime.fromtimestamp(archived.time, UTC):%F %T} UTC, of which this cluster "
        f"lacks {', '.join([*parts, f'{object_count} objects'])}."
    )
