"""Finds the files whose chunks are gone, as when the data directories are older than the commit logs."""

import logging
from collections.abc import Iterable
from functools import partial

from fedmerge.archive.records import ARCHIVE_KEY
from fedmerge.cluster.recovery.plan import RecoveryPlan
from fedmerge.protocol.messages import ErrorDetail
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation, Upload
from fedmerge.rounds.repository import Repository, Transaction
from fedmerge.rounds.required_objects import find_required_objects, read_object_records
from fedmerge.rounds.uploads import reject_accepted_upload
from fedmerge.storage.object_index import change_object
from fedmerge.storage.records import StoredObject

logger = logging.getLogger(__name__)

_REASON = ErrorDetail(code="input_lost", message="A restore lost the upload's chunks. Send the update again.")


class LostChunkFinder:
    """Without ``counts_silent_nodes``, a node that has not answered holds no chunk."""

    def __init__(self, repository: Repository, plan: RecoveryPlan, counts_silent_nodes: bool = True) -> None:
        self._repository = repository
        self._archive = plan.snapshot.get_record(ARCHIVE_KEY)
        self._reports = plan.reports.values()
        self._silent_names = {node.name for node in plan.list_silent_nodes() if counts_silent_nodes}

    def is_lost(self, record: StoredObject, index: int) -> bool:
        """Whether no disk has the chunk, and each of its holders has answered or is assumed lost."""
        if self._archive and record.is_archived(self._archive.archive_id, index):
            return False
        name = f"{record.object_id}.{index}"
        return self._silent_names.isdisjoint(record.replicas[index]) and not any(
            name in report.replica_names for report in self._reports
        )

    async def find_losses(self, object_ids: Iterable[str]) -> dict[str, tuple[int, ...]]:
        """Return the indices of the lost chunks, by the id of each object that has any."""
        losses = {
            object_id: tuple(index for index in range(len(record.chunks)) if self.is_lost(record, index))
            for object_id, record in (await read_object_records(self._repository, object_ids)).items()
        }
        return {object_id: indices for object_id, indices in losses.items() if indices}

    async def declare_losses(self, object_ids: Iterable[str]) -> set[str]:
        """Mark the lost chunks, and return the ids of their objects."""
        losses = await self.find_losses(object_ids)
        for object_id, indices in losses.items():
            await change_object(
                self._repository.store, object_id, [], missing_indices=indices, is_declared_lost=True
            )
        return set(losses)


class LostFileFinder:
    def __init__(
        self,
        repository: Repository,
        plan: RecoveryPlan,
        federation: Federation,
        counts_silent_nodes: bool = True,
    ) -> None:
        self._repository = repository
        self._federation = federation
        self._chunks = LostChunkFinder(repository, plan, counts_silent_nodes)

    async def find_usable_version(self) -> int | None:
        """Return the latest version whose model is not withdrawn, removed or lost, if there is one."""
        required = await find_required_objects(self._repository, self._federation.name)
        for number in sorted(required.files, reverse=True):
            if self._federation.get_version_status(number) != "withdrawn":
                model = required.files[number]["model"]
                records = await read_object_records(self._repository, model.list_object_ids())
                chunks = model.list_chunks(records)
                if chunks is not None and not any(self._chunks.is_lost(records[key], i) for key, i in chunks):
                    return number
        return None

    async def declare_losses(self, base_number: int | None) -> set[str]:
        """Mark the lost files and uploads, and return the ids of the lost uploads of the current round.

        Their records stay, so that a returning disk or a member's copy restores them. The model of version
        ``base_number`` is never marked, because the federation cannot continue without it.
        """
        repository, federation = self._repository, self._federation
        required = await find_required_objects(repository, federation.name)
        uploads = await repository.list_records(FederationKeys(federation.name).upload_prefix, Upload)
        object_ids = required.list_file_ids() | {upload.upload_id for upload in uploads.values()}
        if base_number is not None:
            object_ids -= required.files[base_number]["model"].list_object_ids()
        page_ids = {page.object_id for page in await repository.history.list_pages(federation.name)}
        lost_ids = await self._chunks.declare_losses(object_ids | page_ids)
        if await self._chunks.find_losses(required.configuration_ids - page_ids):
            logger.warning(
                "No disk has the spec, the reference inputs or an attachment of the federation %r. Pass the "
                "spec to `fedmerge cluster repair --from-file`, and set the other files again",
                federation.public_name,
            )
        return lost_ids & {
            item.upload_id for item in uploads.values() if item.round == federation.round.number
        }

    async def reject_uploads(self, upload_ids: set[str]) -> None:
        """Reject the accepted ones among ``upload_ids``, so that their members send them again."""

        async def reject_upload(transaction: Transaction, upload_id: str) -> None:
            federation = await transaction.read_federation(self._federation.name)
            await reject_accepted_upload(transaction, federation, upload_id, _REASON)

        for upload_id in sorted(upload_ids):
            await self._repository.run_transaction(partial(reject_upload, upload_id=upload_id))
