"""Says which versions the unavailable chunks belong to."""

from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

from async_lru import alru_cache

from fedmerge.errors import NotFoundError, UnavailableError
from fedmerge.protocol.operator_messages import VersionOverview
from fedmerge.rounds.merge_requests import read_version_request
from fedmerge.rounds.repository import Repository
from fedmerge.rounds.versions import read_version
from fedmerge.storage.composition import needs_any_chunk
from fedmerge.storage.health import StorageHealth
from fedmerge.storage.records import FileLayout
from fedmerge.storage.service import StorageService


class _VersionObjects(NamedTuple):
    file_ids: dict[str, str]  # By kind.
    model_layout: FileLayout | None
    input_ids: dict[str, str]  # By member.


class VersionAvailability:
    def __init__(self, repository: Repository, storage: StorageService) -> None:
        self._repository = repository
        self._storage = storage
        self._get_objects = alru_cache(4096)(self._read_objects)

    async def mark_versions(
        self, federation_name: str, versions: Sequence[VersionOverview], health: StorageHealth
    ) -> tuple[VersionOverview, ...]:
        """Return ``versions`` with their ``unavailable_files`` and ``unavailable_inputs``."""
        if not (chunks := health.unavailable_chunks):
            return tuple(versions)
        marked = []
        for version in versions:
            file_ids, layout, input_ids = await self._find_objects(federation_name, version.version)
            kinds = {kind for kind, object_id in file_ids.items() if object_id in chunks}
            if layout and not chunks.keys().isdisjoint(layout.source_ids):
                kinds.discard("model")
                with suppress(NotFoundError):  # It was deleted.
                    if needs_any_chunk(await self._storage.get_composed_object(layout), chunks):
                        kinds.add("model")
            members = tuple(member for member, object_id in input_ids.items() if object_id in chunks)
            changes = {"unavailable_files": tuple(sorted(kinds)), "unavailable_inputs": members}
            marked.append(version.model_copy(update=changes))
        return tuple(marked)

    async def _find_objects(self, federation_name: str, number: int) -> _VersionObjects:
        try:
            return await self._get_objects(federation_name, number, True)
        except UnavailableError:  # The history page with the merge request can be unavailable too.
            return await self._get_objects(federation_name, number, False)

    async def _read_objects(self, federation_name: str, number: int, reads_inputs: bool) -> _VersionObjects:
        version, input_ids = await read_version(self._repository, federation_name, number), {}
        if version.manifest.inputs and reads_inputs:
            federation = await self._repository.read_federation(federation_name)
            request = await read_version_request(self._repository, federation, number)
            input_ids = {item.member: item.upload_id for item in request.inputs if item.upload_id}
        file_ids = {str(kind): object_id for kind, object_id in version.object_ids.items()}
        return _VersionObjects(file_ids, version.model_layout, input_ids)
