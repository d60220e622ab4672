"""Finds the versions whose chunks are gone, as when the data directories are older than the commit logs."""

from fedmerge.archive.records import ARCHIVE_KEY
from fedmerge.cluster.recovery.plan import RecoveryPlan
from fedmerge.errors import NotFoundError
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation, Upload
from fedmerge.rounds.repository import Repository
from fedmerge.rounds.versions import read_version
from fedmerge.storage.object_index import read_entry
from fedmerge.storage.records import StoredObject


class LostFileFinder:
    def __init__(self, repository: Repository, plan: RecoveryPlan, federation: Federation) -> None:
        self._repository = repository
        self._federation = federation
        self._archive = plan.snapshot.get_record(ARCHIVE_KEY)
        self._reports = plan.reports.values()
        self._silent_names = {node.name for node in plan.list_nodes() if node.is_member} - plan.reports.keys()

    async def find_usable_version(self) -> int | None:
        """Return the latest version that is neither withdrawn nor certainly lost, or else the latest one."""
        numbers = self._federation.list_version_numbers()
        for number in reversed(numbers):
            if self._federation.get_version_status(number) != "withdrawn":
                version = await read_version(self._repository, self._federation.name, number)
                source_ids = version.model_layout.source_ids if version.model_layout else ()
                records = [
                    await self._find_object(key) for key in {*version.object_ids.values(), *source_ids}
                ]
                if all(record and not self._is_lost(record) for record in records):
                    return number
        return max(numbers, default=None)

    async def list_lost_object_ids(self, after_version: int) -> list[str]:
        """Return the lost objects of the versions and rounds that followed ``after_version``."""
        repository, name = self._repository, self._federation.name
        last_round = (await read_version(repository, name, after_version)).manifest.round
        uploads = await repository.list_records(FederationKeys(name).upload_prefix, Upload)
        object_ids = {upload.upload_id for upload in uploads.values() if upload.round > last_round}
        for number in self._federation.list_version_numbers():
            if number > after_version:
                object_ids.update((await read_version(repository, name, number)).object_ids.values())
        records = [await self._find_object(object_id) for object_id in sorted(object_ids)]
        return [record.object_id for record in records if record and self._is_lost(record)]

    async def _find_object(self, object_id: str) -> StoredObject | None:
        try:
            return (await read_entry(self._repository.store, object_id)).stored_object
        except NotFoundError:
            return None

    def _is_lost(self, record: StoredObject) -> bool:
        """Whether no disk has one of its chunks, although all of that chunk's holders have answered."""
        if self._archive and record.archive_id == self._archive.archive_id:
            return False
        return any(
            self._silent_names.isdisjoint(holders)
            and not any(f"{record.object_id}.{index}" in report.replica_names for report in self._reports)
            for index, holders in enumerate(record.replicas)
        )
