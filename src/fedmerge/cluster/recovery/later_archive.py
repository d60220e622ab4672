"""Compares the recovered state with the cluster's archive, which outlasts outdated disks and images."""

import asyncio
import logging
from contextlib import closing

from fedmerge.archive import segments
from fedmerge.archive.files import Archive
from fedmerge.archive.records import ARCHIVE_KEY
from fedmerge.errors import FedmergeError
from fedmerge.metadata.snapshots import Snapshot
from fedmerge.rounds.recovery.ancestry import StateSummary

logger = logging.getLogger(__name__)

_TIMEOUT_SECONDS = 60.0


async def has_later_archive(snapshot: Snapshot, digest: str) -> bool:
    """Whether the archive of ``snapshot``, whose content has ``digest``, has evidence of other changes.

    A listed segment that ``snapshot`` does not continue is such evidence, unless a read of the metadata
    disproves it. A recovery must work during an outage of the archive, so a failed listing is no evidence.
    The archiver checks again before it writes.
    """
    if (record := snapshot.get_record(ARCHIVE_KEY)) is None:
        return False
    later_name: str | None = None
    try:
        async with asyncio.timeout(_TIMEOUT_SECONDS):
            with closing(Archive(record.settings)) as archive:
                latest = await segments.find_latest_segment(archive)
                if latest is None:
                    await archive.read_identity()  # An unmounted or deleted directory appears empty.
                if latest is None or snapshot.epoch.continues_position(latest.position, snapshot.revision):
                    return False
                later_name = latest.name
                archived, problem = await segments.read_metadata(archive)
    except (FedmergeError, TimeoutError) as error:
        cause = str(error).rstrip(".") or "timeout"
        if later_name is not None:
            logger.warning("The archive lists the later segment %s, but a read failed: %s", later_name, cause)
            return True
        logger.warning(
            "The recovery cannot compare its state with the archive: %s. The report assumes that the archive "
            "still has its chunks. If it is lost, roll back to a version without unavailable_files",
            cause,
        )
        return False
    if archived.epoch.cluster_id != snapshot.epoch.cluster_id:
        return False
    state, archived_state = map(StateSummary.from_snapshot, (snapshot, archived))
    return problem is not None or not (
        archived_state.digest == digest or state.continues_state(archived_state)
    )
