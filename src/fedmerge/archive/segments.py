"""The metadata in an archive: a snapshot, and a chain of segments with the changes after it.

Segments are never modified, so two coordinators that overlap only write alternative chains. A snapshot has
two files, because no object can be attributed without it.

A segment waits for the objects that it names. A *revocation file* precedes it with those of its changes that
can revoke a token or an approval. It is no part of a chain, and a snapshot supersedes it like a segment.
"""

import asyncio
import json
import re
from collections.abc import Iterable
from contextlib import suppress
from typing import NamedTuple

from fedmerge.archive.files import Archive, read_any_copy
from fedmerge.errors import IntegrityError, NotFoundError
from fedmerge.metadata.backup_file import decode_backup, encode_backup
from fedmerge.metadata.snapshots import Position, Snapshot
from fedmerge.metadata.store import Changes, Entry

_DIRECTORY = "log"
_COPY_SUFFIX = ".copy"
_REVOCATION_SUFFIX = ".revocations"
_NAME_PATTERN = re.compile(rf"([0-9]+)-([0-9]+)-([0-9]+)(?:{re.escape(_COPY_SUFFIX)})?")


class Segment(NamedTuple):
    """The changes after ``start_revision`` up to ``stop_revision``. One that starts at 0 is a snapshot."""

    epoch_number: int
    start_revision: int
    stop_revision: int

    @property
    def name(self) -> str:
        return f"{_DIRECTORY}/{'-'.join(map(str, self))}"

    @property
    def file_names(self) -> tuple[str, ...]:
        return (self.name,) if self.start_revision else (self.name, self.name + _COPY_SUFFIX)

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
    return select_chain(await _list_segments(archive))


async def find_latest_segment(archive: Archive) -> Segment | None:
    """Return the one with the highest position, also if no chain leads to it."""
    return max(await _list_segments(archive), key=lambda segment: segment.position, default=None)


async def _list_segments(archive: Archive) -> set[Segment]:
    matches = map(_NAME_PATTERN.fullmatch, await archive.list_directory(_DIRECTORY))
    return {Segment(*map(int, match.groups())) for match in matches if match}


def select_superseded_names(names: set[str], snapshot: Segment, abandoned_epoch_number: int) -> set[str]:
    """Return the files, also partly written ones, that can hold a value from before ``snapshot``.

    So can those of each other epoch up to ``abandoned_epoch_number``.
    """
    superseded_names = set()
    for name in names.difference(snapshot.file_names):
        if match := _NAME_PATTERN.match(name.removeprefix(f"{_DIRECTORY}/")):
            epoch_number, start_revision, stop_revision = map(int, match.groups())
            is_abandoned = snapshot.epoch_number < epoch_number <= abandoned_epoch_number
            if is_abandoned or (epoch_number, start_revision or stop_revision) < snapshot.position:
                superseded_names.add(name)
    return superseded_names


async def erase_old_versions(archive: Archive) -> None:
    await archive.erase_old_versions(_DIRECTORY, _NAME_PATTERN.match)


async def write_segment(archive: Archive, segment: Segment, changes: Changes, now: float) -> int:
    """Return the size of the content."""
    content = await _encode_changes(changes, now)
    for name in segment.file_names:
        await archive.write_file(name, content)
    return len(content)


async def write_revocations(archive: Archive, epoch_number: int, changes: Changes, now: float) -> str:
    """Return the file's name. ``changes`` has each such key that has changed since the last segment."""
    name = Segment(epoch_number, changes.revision - 1, changes.revision).name + _REVOCATION_SUFFIX
    await archive.write_file(name, await _encode_changes(changes, now))
    return name


async def read_revocations(archive: Archive, snapshot: Snapshot) -> Snapshot | None:
    """Return ``snapshot`` with the changes of the latest intact revocation file, if one is later."""
    names = [name for name in await archive.list_directory(_DIRECTORY) if name.endswith(_REVOCATION_SUFFIX)]
    matches = (_NAME_PATTERN.fullmatch(name.removesuffix(_REVOCATION_SUFFIX)) for name in names)
    for segment in sorted((Segment(*map(int, m.groups())) for m in matches if m), reverse=True):
        if segment.position > snapshot.position:
            with suppress(IntegrityError, NotFoundError):
                content = await archive.read_file_or_detect_damage(segment.name + _REVOCATION_SUFFIX)
                return await _apply_changes(snapshot.entries.copy(), segment, content)
    return None


async def _encode_changes(changes: Changes, now: float) -> bytes:
    """Return a JSON line with the deleted keys, and a backup of the written ones."""
    written = {key: entry for key, entry in changes.entries.items() if entry}
    content = json.dumps(sorted(changes.entries.keys() - written.keys())).encode() + b"\n"
    return content + await asyncio.to_thread(encode_backup, Snapshot(written, changes.revision, now))


async def _apply_changes(entries: dict[str, Entry], segment: Segment, content: bytes) -> Snapshot:
    """Modify ``entries`` by the result of ``_encode_changes``."""
    deleted_keys, _, backup = content.partition(b"\n")
    # The revisions of a decoded backup are indices. The offset keeps the order across the segments.
    written = await asyncio.to_thread(decode_backup, backup, segment.name, segment.start_revision << 32)
    for key in json.loads(deleted_keys):
        entries.pop(key, None)
    entries.update(written.entries)
    return Snapshot(entries, written.revision, written.time)


async def read_metadata(archive: Archive) -> tuple[Snapshot, str | None]:
    """Return the latest state that the archive has, and the error of the segment that ended it early."""
    while True:
        chain = select_chain(listed := await _list_segments(archive))
        try:
            snapshot, problem = await _read_chain(archive, chain)
        except NotFoundError:
            if chain[:1] == (await list_chain(archive))[:1]:
                raise
        else:  # A running cluster's new snapshot deletes the segments that were being read.
            if problem is None and (later := [item for item in listed if item.position > chain[-1].position]):
                problem = f"The archive {archive.settings.url} lacks a segment before {min(later).name}."
            if problem is None or chain[:1] == (await list_chain(archive))[:1]:
                return snapshot, problem


async def _read_chain(archive: Archive, chain: list[Segment]) -> tuple[Snapshot, str | None]:
    snapshot: Snapshot | None = None
    for segment in chain:
        try:
            content = await read_any_copy(archive.read_file_or_detect_damage, segment.file_names)
        except (IntegrityError, NotFoundError) as error:
            if snapshot is None:
                raise
            return snapshot, error.message
        snapshot = await _apply_changes(snapshot.entries if snapshot else {}, segment, content)
    if snapshot is None:
        raise NotFoundError("archive_file_missing", f"The archive {archive.settings.url} has no snapshot.")
    return snapshot, None
