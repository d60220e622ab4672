"""Says which stored objects a federation needs. See journal/design/required-objects.md.

Retention, offloading, deletion, the storage's health and recovery ask ``find_required_objects``, and keep no
list of their own. It reads only the metadata store, so it also works before any node serves.
"""

import asyncio
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from fedmerge.formats.side_outputs import FileKind
from fedmerge.metadata.store import MAX_TRANSACTION_OPERATIONS, Entry
from fedmerge.rounds.configuration_files import find_configuration_object_id, list_configuration_prefixes
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Version
from fedmerge.rounds.repository import Repository
from fedmerge.rounds.retention import read_retention
from fedmerge.storage.composition import compose_object, list_required_chunks
from fedmerge.storage.object_index import OBJECT_PREFIX, is_tombstone
from fedmerge.storage.records import FileLayout, StoredObject


class VersionFile(NamedTuple):
    """A model or a side output. ``replacement_id`` is the copy with which the operator has repaired it."""

    object_id: str
    layout: FileLayout | None = None
    replacement_id: str | None = None

    def list_object_ids(self) -> set[str]:
        """Return the objects that must keep their records, although a repaired file reads only one."""
        source_ids = self.layout.source_ids if self.layout else ()
        return {self.object_id, *source_ids, self.replacement_id or self.object_id}

    def list_chunks(self, records: Mapping[str, StoredObject]) -> set[tuple[str, int]] | None:
        """Return the (object id, index) pairs that a download reads, or None if ``records`` lacks one."""
        try:
            if self.layout is None or self.replacement_id:
                return list_required_chunks(records[self.replacement_id or self.object_id])
            sources = [records[object_id] for object_id in self.layout.source_ids]
        except KeyError:
            return None
        return list_required_chunks(compose_object(self.layout, sources))


class RequiredObjects(NamedTuple):
    """``files`` has the versions that are not removed, and ``removed_ids`` what only removed ones consist of.

    ``configuration_ids`` are the spec, the reference inputs, the attachments and the history pages. An input
    is required until its rejection, prune or erasure writes its tombstone.
    """

    files: Mapping[int, Mapping[FileKind, VersionFile]]
    configuration_ids: frozenset[str]
    removed_ids: frozenset[str]

    def list_file_ids(self, numbers: Iterable[int] | None = None) -> set[str]:
        """Return the objects of the versions ``numbers``, by default of all that are not removed."""
        numbers = self.files.keys() if numbers is None else self.files.keys() & numbers
        return _list_object_ids(self.files[number] for number in numbers)


def _list_object_ids(versions: Iterable[Mapping[FileKind, VersionFile]]) -> set[str]:
    return {key for files in versions for file in files.values() for key in file.list_object_ids()}


async def find_required_objects(repository: Repository, name: str) -> RequiredObjects:
    """``name`` is the internal name of a federation, which may be deleted.

    A later version shares objects only with a version that is not removed, so ``removed_ids`` stays valid.
    """
    retention = await read_retention(repository, name)
    versions = await repository.list_records(FederationKeys(name).version_prefix, Version)
    records = await read_object_records(
        repository, {v.object_id for v in versions.values() if v.model_layout}
    )
    files: dict[int, dict[FileKind, VersionFile]] = {}
    removed = []
    for number, version in versions.items():
        version_files = {kind: VersionFile(object_id) for kind, object_id in version.object_ids.items()}
        record = records.get(version.object_id)
        replacement_id = record.replacement_id if record else None
        version_files["model"] = VersionFile(version.object_id, version.model_layout, replacement_id)
        if retention.is_removed(int(number)):
            removed.append(version_files)
        else:
            files[int(number)] = version_files
    listings = await asyncio.gather(*map(repository.store.list_prefix, list_configuration_prefixes(name)))
    configuration_ids = (find_configuration_object_id(e) for listing in listings for e in listing.entries)
    return RequiredObjects(
        files,
        frozenset(filter(None, configuration_ids)),
        frozenset(_list_object_ids(removed) - _list_object_ids(files.values())),
    )


async def read_object_records(repository: Repository, object_ids: Iterable[str]) -> dict[str, StoredObject]:
    """Return the records by object id, without the objects that are deleted or unrecorded."""
    paths = [OBJECT_PREFIX + object_id for object_id in object_ids]
    entries: list[Entry | None] = []
    for start in range(0, len(paths), MAX_TRANSACTION_OPERATIONS):
        entries += await repository.store.get_many(paths[start : start + MAX_TRANSACTION_OPERATIONS])
    records = (StoredObject.decode_stored(e.value) for e in entries if e and not is_tombstone(e))
    return {record.object_id: record for record in records}
