"""Advances the rounds of one federation: open, seal, merge, publish."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial

from fedmerge.concurrency import TaskSet
from fedmerge.errors import FedmergeError, NotFoundError, UnavailableError
from fedmerge.formats.merge_request import MergeRequest, RequestInput
from fedmerge.formats.side_outputs import FileKind
from fedmerge.formats.tensor_masks import encode_tensor_mask
from fedmerge.merge.api import MergeResult
from fedmerge.merge.graph import InputReport
from fedmerge.merge.outliers.tasks import convert_to_report
from fedmerge.node.activity import IDLE_INTERVAL_SECONDS
from fedmerge.node.context import NodeContext
from fedmerge.node.coordinator.early_merge import EarlyMerger
from fedmerge.node.coordinator.election import Activities, ResignLease
from fedmerge.node.coordinator.exclusions import AvailabilityTracker, find_overflowing_inputs
from fedmerge.node.coordinator.merging import describe_error, merge_on_cluster
from fedmerge.node.coordinator.stalls import (
    METADATA_ERROR_CODES,
    ResignationTimer,
    describe_delay,
    resign_on_stall,
)
from fedmerge.node.coordinator.summaries import SummaryCache
from fedmerge.node.executor import outputs
from fedmerge.node.executor.remote_arrays import has_remote_arrays
from fedmerge.node.executor.result_files import CorruptResultError
from fedmerge.node.watcher import POLL_INTERVAL_SECONDS
from fedmerge.rounds import lifecycle, merge_requests, progression
from fedmerge.rounds.in_memory import DUPLICATE_REPORT
from fedmerge.rounds.keys import FederationKeys, get_deletion_key
from fedmerge.rounds.records import Federation, MergeActivity
from fedmerge.rounds.repeated_trainings import find_copies
from fedmerge.rounds.review import reviews
from fedmerge.storage.health import has_lost_chunk
from fedmerge.storage.records import StoredFile
from fedmerge.storage.service import owner_deletion_key

logger = logging.getLogger(__name__)

_UNAVAILABLE_RETRY_SECONDS = 0.5
_FAILURE_RETRY_SECONDS = 10.0


class RoundDriver:
    def __init__(
        self, node: NodeContext, federation_name: str, activities: Activities, resign_lease: ResignLease
    ) -> None:
        self._node = node
        self._repository = node.repository
        self._name = federation_name
        self._activities = activities
        self._resign_lease = resign_lease
        self._publications = TaskSet()
        self._early_merger = EarlyMerger(node)
        self._summary_cache = SummaryCache(node, federation_name)

        self._counted_state: object = None
        self._reviewed_state: object = None
        self._checked_change_counts: dict[str, int] = {}

    async def run_rounds(self) -> None:
        timer = ResignationTimer(self._node, self._name, self._resign_lease)

        async def advance_round() -> None:
            try:
                await self._advance_round()
            except UnavailableError as error:
                if error.code in METADATA_ERROR_CODES:
                    await timer.record_failure(error)
                raise
            timer.reset_timeout()

        try:
            async with self._publications:
                await self._node.activity.repeat_poll(advance_round, POLL_INTERVAL_SECONDS)
        finally:
            await self._summary_cache.stop_prefetch()
            await self._early_merger.cancel_merge()

    async def _advance_round(self) -> None:
        keys = FederationKeys(self._name)
        federation, last_acceptance, pending_rejections = await asyncio.gather(
            self._repository.find_federation(self._name),
            self._repository.read_record(keys.last_acceptance),
            self._repository.read_entry(keys.pending_rejections.path),
        )
        if federation is None:  # It was deleted, so the coordinator is about to cancel this driver.
            return
        current, now = federation.round, self._repository.get_time()
        self._early_merger.confirm_seal(current)
        due_times = (
            current.deadline,
            lifecycle.get_earliest_open_time(federation),
            lifecycle.get_earliest_publication_time(federation),
        )
        if any(now < due_time <= now + 2 * IDLE_INTERVAL_SECONDS for due_time in filter(None, due_times)):
            self._node.activity.mark_active()
        # A seal, a publication or a removal lowers the required report count. A withdrawal cancels the round.
        if federation != self._reviewed_state:
            await reviews.review_versions(self._repository, self._name)
            self._reviewed_state = federation
        can_publish = now >= lifecycle.get_earliest_publication_time(federation)
        seal_ids = [current.seal_id] if current.seal_id and current.request_digest and can_publish else []
        self._publications.reconcile_tasks(seal_ids, partial(self._publish_round, federation))
        if pending_rejections:
            await self._run_transaction(progression.reject_pending_inputs)
            return
        if current.is_scheduled:
            await self._early_merger.cancel_merge()
            if now >= lifecycle.get_earliest_open_time(federation):
                await self._repository.run_transaction(
                    partial(progression.open_round, federation_name=self._name)
                )
            return
        await self._reject_lost_inputs(federation)
        if current.seal_id and not current.request_digest:
            await self._create_request(progression.write_request)
        state = (federation, last_acceptance, lifecycle.is_past_deadline(current, now))
        if current.is_open and state != self._counted_state:
            if not await self._try_sealing(federation, now):
                return  # ``federation`` is outdated.
            self._counted_state = state
        await self._early_merger.update_prediction(federation)

    async def _try_sealing(self, federation: Federation, now: float) -> bool:
        """Return whether the round has to wait for an upload, the deadline or the operator."""
        current = federation.round
        participations = await self._repository.list_participations(self._name, current.number)
        missing_members = lifecycle.list_missing_members(current.members, participations)
        if lifecycle.is_ready_to_seal(current, participations, now):
            await self._create_request(progression.seal_round)
            return False
        self._summary_cache.prefetch_summaries([e.accepted.upload_id for e in participations if e.accepted])
        if lifecycle.is_past_deadline(current, now):
            await self._repository.run_transaction(
                partial(progression.report_delay, federation=federation, missing_members=missing_members)
            )
        return True

    async def _create_request(self, prepare: Callable[..., Awaitable[None]]) -> None:
        """Run a transaction that writes a merge request, with the newest algorithm of all nodes."""
        await self._node.membership.refresh()
        version = merge_requests.select_algorithm_version(self._node.membership.list_nodes())
        await self._run_transaction(prepare, repository=self._repository, algorithm_version=version)

    async def _run_transaction(self, prepare: Callable[..., Awaitable[None]], **arguments: object) -> None:
        await self._repository.run_transaction(partial(prepare, federation_name=self._name, **arguments))

    async def _reject_lost_inputs(self, federation: Federation) -> None:
        """An unreachable input only delays its round. Its rejection takes the operator's declaration."""
        nodes = self._node.membership.get_nodes_by_name()
        change_counts = {name: node.membership_change_count for name, node in nodes.items()}
        change_counts = {name: count for name, count in change_counts.items() if count}
        if change_counts == self._checked_change_counts:  # No upload can commit on a retired node.
            return
        participations = await self._repository.list_participations(self._name, federation.round.number)
        upload_ids = [entry.accepted.upload_id for entry in participations if entry.accepted]
        records = await asyncio.gather(*map(self._node.storage.get_object, upload_ids))
        candidates = [record for record in records if has_lost_chunk(record, nodes)]
        for stored_object in candidates:
            if await self._node.storage.confirm_loss(stored_object):
                await self._repository.run_transaction(
                    partial(
                        progression.reject_lost_input,
                        federation_name=self._name,
                        upload_id=stored_object.object_id,
                    )
                )
        if not candidates:  # Otherwise the next poll checks that each was rejected or repaired.
            self._checked_change_counts = change_counts

    async def _publish_round(self, federation: Federation, seal_id: str) -> None:
        """Retry until the round is published, or the driver cancels this task for a void seal."""
        owner_deletion_key.set(get_deletion_key(federation.id).path)
        request, result, files, failure_count = None, None, None, 0
        availability, is_bisected = AvailabilityTracker(self._node, self._name), False
        timer = ResignationTimer(self._node, seal_id, self._resign_lease)
        async with resign_on_stall(self._node, self._activities, seal_id, self._resign_lease):
            while True:
                try:
                    request = request or await merge_requests.read_request(
                        self._repository, self._name, str(federation.round.request_digest)
                    )
                    if carried := request.list_inputs("carried"):
                        return await self._run_transaction(
                            progression.exclude_digests,
                            seal_id=seal_id,
                            digests=[item.digest for item in carried],
                            reason="An earlier release carried these updates, but no update is merged twice.",
                        )
                    if copies := await find_copies(self._repository, federation, request):
                        return await self._reject_inputs(seal_id, request, copies, DUPLICATE_REPORT)
                    is_retry = result is not None
                    if result is None:
                        result, files = await merge_on_cluster(
                            self._node,
                            self._name,
                            request,
                            self._activities,
                            seal_id,
                            store_files=True,
                            may_resume=not failure_count,  # A kept result may have caused the failure.
                            finish_early_merge=self._early_merger.find_merge(request),
                            summary_cache=self._summary_cache,
                        )
                    return await self._store_and_publish(request, result, files, seal_id, is_retry)
                except Exception as error:
                    logger.warning(
                        "Round %d of %s cannot be published yet: %s",
                        federation.round.number,
                        self._name,
                        error,
                        exc_info=not isinstance(error, FedmergeError),
                    )
                    self._activities[seal_id] = MergeActivity(error=describe_delay(self._node, error))
                    failure_count += 1
                    if (
                        isinstance(error, CorruptResultError)
                        or describe_error(error).code == "chunks_missing"
                    ):
                        result = None
                    with suppress(FedmergeError):  # The next attempt fails in the same way.
                        if request and (report := convert_to_report(error)):
                            await self._reject_inputs(seal_id, request, request.inputs, report)
                        elif request and describe_error(error).code == "merge_overflow" and not is_bisected:
                            await self._reject_overflowing_inputs(seal_id, request, federation.round.quorum)
                            is_bisected = True
                        elif request:
                            await self._omit_unavailable_data(
                                seal_id, request, federation.round.quorum, availability
                            )
                    if availability.has_unavailable_data:
                        timer.reset_timeout()
                    else:
                        await timer.record_failure(error)
                    is_transient = isinstance(error, UnavailableError | NotFoundError)
                    await asyncio.sleep(
                        _UNAVAILABLE_RETRY_SECONDS if is_transient else _FAILURE_RETRY_SECONDS
                    )

    async def _reject_inputs(
        self, seal_id: str, request: MergeRequest, inputs: Sequence[RequestInput], report: InputReport
    ) -> None:
        await self._run_transaction(
            progression.reject_reported_inputs,
            seal_id=seal_id,
            request=request.model_copy(update={"inputs": tuple(inputs)}),  # Two inputs can share a digest.
            reports={item.digest: report for item in inputs},
        )

    async def _reject_overflowing_inputs(self, seal_id: str, request: MergeRequest, quorum: int) -> None:
        run_merge = partial(
            merge_on_cluster, self._node, self._name, activities=self._activities, activity_id=seal_id
        )
        if inputs := await find_overflowing_inputs(request, quorum, run_merge):
            message = "The merge overflows the floating-point range with this update, and not without it."
            report = InputReport(weight_factor=0.0, rejection_code="merge_overflow", message=message)
            await self._reject_inputs(seal_id, request, inputs, report)

    async def _omit_unavailable_data(
        self, seal_id: str, request: MergeRequest, quorum: int, availability: AvailabilityTracker
    ) -> None:
        """Omit data only if the round can then publish. An unreachable input or latest version delays it."""
        causes = await availability.check_request(request)
        lost_inputs = [item for item in request.inputs if causes.get(item) == "missing"]
        reasons = [
            (model.model_digest, f"The replicas of base version {model.version} are {causes[model]}.")
            for model in request.old_bases
            if model in causes
        ]
        if (file := request.reference_inputs) and file in causes:
            reasons.append((file.digest, f"The replicas of the reference inputs are {causes[file]}."))
        is_blocked = len(lost_inputs) + len(reasons) < len(causes)
        is_isolated = len(self._node.membership.list_live_nodes()) < 2
        if is_blocked or is_isolated or len(request.inputs) - len(lost_inputs) < quorum:
            return
        if lost_inputs:
            message = "No node has an intact replica of the upload. Send the update again."
            report = InputReport(weight_factor=0.0, rejection_code="input_lost", message=message)
            await self._reject_inputs(seal_id, request, lost_inputs, report)
        elif reasons:
            await self._run_transaction(
                progression.exclude_digests,
                seal_id=seal_id,
                digests=[digest for digest, _ in reasons],
                reason=" ".join(reason for _, reason in reasons),
            )

    async def _store_and_publish(
        self,
        request: MergeRequest,
        result: MergeResult,
        files: dict[FileKind, StoredFile] | None,
        seal_id: str,
        is_retry: bool,
    ) -> None:
        if any(report.rejection_code for report in result.input_reports.values()):
            await self._run_transaction(
                progression.reject_reported_inputs,
                seal_id=seal_id,
                request=request,
                reports=result.input_reports,
            )
            return

        async def store_files(has_conflicted: bool) -> dict[FileKind, StoredFile]:
            """The merge has usually stored them. A retry needs new replicas on the active nodes."""
            storage = self._node.storage
            if has_conflicted:
                await self._node.membership.refresh()
            elif files is not None and not is_retry:
                return files
            if files is None or not has_remote_arrays(result):
                return await outputs.store_files(storage, result.files)
            return {
                kind: file._replace(stored_object=await storage.confirm_file(file.stored_object))
                for kind, file in files.items()
            }

        await self._repository.run_transaction(
            partial(
                progression.publish_version,
                repository=self._repository,
                federation_name=self._name,
                seal_id=seal_id,
                request=request,
                store_files=store_files,
                reports=result.input_reports,
                unchanged_mask=encode_tensor_mask(result.omitted_names, result.tensors),
                merge_fields=result.manifest_fields,
            )
        )
