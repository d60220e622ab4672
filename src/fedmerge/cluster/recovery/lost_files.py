"""Finds the versions whose chunks are gone, as when the data directories are older than the commit logs."""

from fedmerge.archive.records import ARCHIVE_KEY
from fedmerge.cluster.recovery.plan import RecoveryPlan
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation, Upload
from fedmerge.rounds.repository import Repository
from fedmerge.rounds.required_objects import find_required_objects, read_object_records
from fedmerge.rounds.versions import read_version
from fedmerge.storage.object_index import change_object
from fedmerge.storage.records import StoredObject


class LostFileFinder:
    def __init__(self, repository: Repository, plan: RecoveryPlan, federation: Federation) -> None:
        self._repository = repository
        self._federation = federation
        self._archive = plan.snapshot.get_record(ARCHIVE_KEY)
        self._reports = plan.reports.values()
        self._silent_names = {node.name for node in plan.list_nodes() if node.is_member} - plan.reports.keys()

    async def find_usable_version(self) -> int | None:
        """Return the latest version whose model is not withdrawn, removed or lost, or else the latest."""
        required = await find_required_objects(self._repository, self._federation.name)
        for number in sorted(required.files, reverse=True):
            if self._federation.get_version_status(number) != "withdrawn":
                model = required.files[number]["model"]
                records = await read_object_records(self._repository, model.list_object_ids())
                chunks = model.list_chunks(records)
                if chunks is not None and not any(self._is_lost(records[key], i) for key, i in chunks):
                    return number
        return max(self._federation.list_version_numbers(), default=None)

    async def declare_losses(self, usable_number: int) -> None:
        """Mark the lost side outputs of that version, and the lost objects of later versions and rounds.

        Their records stay, so that a returning disk or a member's copy restores them.
        """
        repository, name = self._repository, self._federation.name
        required = await find_required_objects(repository, name)
        object_ids = required.list_file_ids(number for number in required.files if number >= usable_number)
        object_ids -= required.files[usable_number]["model"].list_object_ids()
        if usable_number != max(required.files):
            last_round = (await read_version(repository, name, usable_number)).manifest.round
            uploads = await repository.list_records(FederationKeys(name).upload_prefix, Upload)
            object_ids.update(upload.upload_id for upload in uploads.values() if upload.round > last_round)
        await self._mark_lost_chunks(object_ids)

    async def declare_lost_uploads(self) -> None:
        """Mark the lost uploads of the current round, which keep their records until it is cleaned up."""
        federation = self._federation
        uploads = await self._repository.list_records(FederationKeys(federation.name).upload_prefix, Upload)
        await self._mark_lost_chunks(
            {upload.upload_id for upload in uploads.values() if upload.round == federation.round.number}
        )

    async def _mark_lost_chunks(self, object_ids: set[str]) -> None:
        repository = self._repository
        for object_id, record in (await read_object_records(repository, object_ids)).items():
            if lost := tuple(index for index in range(len(record.chunks)) if self._is_lost(record, index)):
                changes = {"missing_indices": lost, "is_declared_lost": True}
                await change_object(repository.store, object_id, [], **changes)

    def _is_lost(self, record: StoredObject, index: int) -> bool:
        """Whether no disk has the chunk, although all of its holders have answered."""
        if self._archive and record.archive_id == self._archive.archive_id:
            return False
        name = f"{record.object_id}.{index}"
        return self._silent_names.isdisjoint(record.replicas[index]) and not any(
            name in report.replica_names for report in self._reports
        )
