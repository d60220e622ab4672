"""The metadata in an archive: a snapshot, and a chain of segments with the changes after it.

Segments are never modified, so two coordinators that overlap only write alternative chains.
"""

import asyncio
import json
import re
from collections.abc import Iterable
from typing import NamedTuple

from fedmerge.archive.files import Archive
from fedmerge.errors import IntegrityError, NotFoundError
from fedmerge.metadata.backup_file import decode_backup, encode_backup
from fedmerge.metadata.snapshots import Position, Snapshot
from fedmerge.metadata.store import Changes

_DIRECTORY = "log"
_NAME_PATTERN = re.compile(r"([0-9]+)-([0-9]+)-([0-9]+)")


class Segment(NamedTuple):
    """The changes after ``start_revision`` up to ``stop_revision``. One that starts at 0 is a snapshot."""

    epoch_number: int
    start_revision: int
    stop_revision: int

    @property
    def name(self) -> str:
        return f"{_DIRECTORY}/{'-'.join(map(str, self))}"

    @property
    def position(self) -> Position:
        return self.epoch_number, self.stop_revision


def select_chain(segments: Iterable[Segment]) -> list[Segment]:
    """Return the shortest of the chains that lead from a snapshot to the highest position."""
    chains: dict[Position, list[Segment]] = {}
    for segment in sorted(segments, key=lambda segment: segment.position):
        previous = chains.get((segment.epoch_number, segment.start_revision), [])
        if previous or segment.start_revision == 0:
            chain = [*previous, segment]
            chains[segment.position] = min(chains.get(segment.position, chain), chain, key=len)
    return chains[max(chains)] if chains else []


async def list_file_names(archive: Archive) -> set[str]:
    """Return the names of all segments, also of partly written ones."""
    names = filter(_NAME_PATTERN.match, await archive.list_directory(_DIRECTORY))
    return {f"{_DIRECTORY}/{name}" for name in names}


async def list_chain(archive: Archive) -> list[Segment]:
    matches = map(_NAME_PATTERN.fullmatch, await archive.list_directory(_DIRECTORY))
    return select_chain(Segment(*map(int, match.groups())) for match in matches if match)


async def delete_superseded_segments(archive: Archive, snapshot: Segment) -> None:
    """Delete each file, also a partly written one, that can hold a value from before ``snapshot``."""
    for match in map(_NAME_PATTERN.match, await archive.list_directory(_DIRECTORY)):
        name = match and f"{_DIRECTORY}/{match.string}"
        if match and name and name != snapshot.name:
            segment = Segment(*map(int, match.groups()))
            if (segment.epoch_number, segment.start_revision or segment.stop_revision) < snapshot.position:
                await archive.delete_file(name)


async def write_segment(archive: Archive, segment: Segment, changes: Changes, now: float) -> int:
    """Return the size of the content: a JSON line with the deleted keys, and a backup of the written ones."""
    written = {key: entry for key, entry in changes.entries.items() if entry}
    content = json.dumps(sorted(changes.entries.keys() - written.keys())).encode() + b"\n"
    content += await asyncio.to_thread(encode_backup, Snapshot(written, changes.revision, now))
    await archive.write_file(segment.name, content)
    return len(content)


async def read_metadata(archive: Archive) -> tuple[Snapshot, str | None]:
    """Return the latest state that the archive has, and the error of the segment that ended it early."""
    while True:
        chain = await list_chain(archive)
        try:
            snapshot, problem = await _read_chain(archive, chain)
        except NotFoundError:
            if chain[:1] == (await list_chain(archive))[:1]:
                raise
        else:  # A running cluster's new snapshot deletes the segments that were being read.
            if problem is None or chain[:1] == (await list_chain(archive))[:1]:
                return snapshot, problem


async def _read_chain(archive: Archive, chain: list[Segment]) -> tuple[Snapshot, str | None]:
    snapshot: Snapshot | None = None
    for segment in chain:
        try:
            deleted_keys, _, content = (await archive.read_file(segment.name)).partition(b"\n")
        except (IntegrityError, NotFoundError) as error:
            if snapshot is None:
                raise
            return snapshot, error.message
        # The revisions of a decoded backup are indices. The offset keeps the order across the segments.
        written = await asyncio.to_thread(decode_backup, content, segment.name, segment.start_revision << 32)
        entries = snapshot.entries if snapshot else {}
        for key in json.loads(deleted_keys):
            entries.pop(key, None)
        entries.update(written.entries)
        snapshot = Snapshot(entries, written.revision, written.time)
    if snapshot is None:
        raise NotFoundError("archive_file_missing", f"The archive {archive.settings.url} has no snapshot.")
    return snapshot, None
