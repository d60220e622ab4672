"""Says which versions the unavailable chunks belong to, and which of those chunks no version needs."""

import asyncio
from collections.abc import Mapping, Sequence, Set

from async_lru import alru_cache

from fedmerge.errors import UnavailableError
from fedmerge.protocol.operator_messages import VersionOverview
from fedmerge.rounds.merge_requests import read_version_request
from fedmerge.rounds.repository import Repository
from fedmerge.rounds.required_objects import (
    RequiredObjects,
    VersionFile,
    find_required_objects,
    read_object_records,
)
from fedmerge.rounds.versions import read_version
from fedmerge.storage.health import StorageHealth
from fedmerge.storage.service import StorageService


class VersionAvailability:
    def __init__(self, repository: Repository, storage: StorageService) -> None:
        self._repository = repository
        self._storage = storage
        self._get_file_ids = alru_cache(None)(self._read_file_ids)
        self._get_input_ids = alru_cache(4096)(self._read_input_ids)
        storage.find_unused_chunks = self._find_unused_chunks

    async def mark_versions(
        self, federation_name: str, versions: Sequence[VersionOverview], health: StorageHealth
    ) -> tuple[VersionOverview, ...]:
        """Return ``versions`` with their ``unavailable_files`` and ``unavailable_inputs``."""
        chunks, object_index = health.unavailable_chunks, await self._storage.refresh_object_index()
        numbers = [version.version for version in versions if not version.is_removed]
        file_ids = {key for number in numbers for key in await self._get_file_ids(federation_name, number)}
        # A restore of an earlier release deleted the records of lost files.
        if not (suspect_ids := chunks.keys() | object_index.select_unrecorded_ids(file_ids)):
            return tuple(versions)
        required = await find_required_objects(self._repository, federation_name)
        unavailable = {
            key
            for key, needed in (await self._list_file_chunks(required, suspect_ids)).items()
            if needed is None or any(index in chunks.get(object_id, ()) for object_id, index in needed)
        }
        marked = []
        for version in versions:
            kinds = sorted(kind for number, kind in unavailable if number == version.version)
            input_ids = await self._find_input_ids(federation_name, version.version) if chunks else {}
            members = tuple(member for member, object_id in input_ids.items() if object_id in chunks)
            changes = {"unavailable_files": tuple(kinds), "unavailable_inputs": members}
            marked.append(version.model_copy(update=changes))
        return tuple(marked)

    async def _find_unused_chunks(self, chunks: Mapping[str, Set[int]]) -> set[tuple[str, int]]:
        """A file keeps such a chunk after its repair, or if later versions share only its other chunks."""

        async def find_in_federation(name: str) -> set[tuple[str, int]]:
            required = await find_required_objects(self._repository, name)
            object_ids = chunks.keys() & (required.list_file_ids() | required.removed_ids)
            candidates = {(object_id, index) for object_id in object_ids for index in chunks[object_id]}
            file_chunks = await self._list_file_chunks(required, object_ids)
            return candidates.difference(*filter(None, file_chunks.values()))

        names = await self._repository.list_federation_names()
        return set().union(*await asyncio.gather(*map(find_in_federation, names)))

    async def _list_file_chunks(
        self, required: RequiredObjects, object_ids: Set[str]
    ) -> dict[tuple[int, str], set[tuple[str, int]] | None]:
        """Return the chunks of each file with one of ``object_ids``, by version number and kind."""
        files: dict[tuple[int, str], VersionFile] = {
            (number, kind): file
            for number, version_files in required.files.items()
            for kind, file in version_files.items()
            if not file.list_object_ids().isdisjoint(object_ids)
        }
        all_ids = {object_id for file in files.values() for object_id in file.list_object_ids()}
        records = await read_object_records(self._repository, all_ids)
        return await asyncio.to_thread(
            lambda: {key: file.list_chunks(records) for key, file in files.items()}
        )

    async def _read_file_ids(self, federation_name: str, number: int) -> tuple[str, ...]:
        return tuple((await read_version(self._repository, federation_name, number)).object_ids.values())

    async def _find_input_ids(self, federation_name: str, number: int) -> dict[str, str]:
        try:
            return await self._get_input_ids(federation_name, number)
        except UnavailableError:  # The history page with the merge request can be unavailable too.
            return {}

    async def _read_input_ids(self, federation_name: str, number: int) -> dict[str, str]:
        """Return the uploads' ids by member."""
        if not (await read_version(self._repository, federation_name, number)).manifest.inputs:
            return {}
        federation = await self._repository.read_federation(federation_name)
        request = await read_version_request(self._repository, federation, number)
        return {item.member: item.upload_id for item in request.inputs if item.upload_id}
