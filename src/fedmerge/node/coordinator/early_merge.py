"""Starts a round's merge while its last uploads still arrive. See journal/design/early-merge.md.

An upload declares its digest before its bytes. So once the uploads that will seal the round have all started,
its merge request is known. The result is used only if the seal has a request with the same digest, and
nothing of it is stored or reported before that.
"""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress

from fedmerge.concurrency import cancel_tasks
from fedmerge.errors import FedmergeError, NotFoundError
from fedmerge.formats.merge_request import MergeRequest
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION
from fedmerge.merge.local_executor import ProgressCallback
from fedmerge.node.capacity import check_merge_fits
from fedmerge.node.context import NodeContext
from fedmerge.node.coordinator.attempts import record_attempt
from fedmerge.node.coordinator.merging import load_job
from fedmerge.node.executor import MergeOutput
from fedmerge.node.executor.timeline import Timeline
from fedmerge.rounds import lifecycle, merge_requests, uploads
from fedmerge.rounds.keys import get_deletion_key
from fedmerge.rounds.progression import format_early_activity_id
from fedmerge.rounds.records import Federation, Participation, Round
from fedmerge.storage.service import owner_deletion_key
from fedmerge.storage.settings import StorageSettings

logger = logging.getLogger(__name__)

MIN_ELEMENT_COUNT = 10**6
"""The upload of a smaller model ends before a job has started."""

_POLL_SECONDS_PER_MEMBER = 0.002  # A prediction reads one record per member.
_MIN_START_INTERVAL_SECONDS = 2.0
_SEAL_TIMEOUT_SECONDS = 600.0  # An upload may be abandoned, and the job occupies memory on every node.


def predict_upload_ids(current: Round, participations: Sequence[Participation], now: float) -> list[str]:
    """Return the inputs of the seal if each member's latest upload is accepted, or none if unknown."""
    expected = [
        entry if entry.accepted else entry.model_copy(update={"accepted": entry.pending[-1]})
        for entry in participations
        if entry.accepted or (entry.pending and entry.member in current.members)
    ]
    # After the deadline, the first uploads that reach the quorum seal the round.
    is_ambiguous = lifecycle.is_past_deadline(current, now) and len(expected) > current.quorum
    if is_ambiguous or not lifecycle.is_ready_to_seal(current, expected, now):
        return []
    return [entry.accepted.upload_id for entry in expected if entry.accepted]


class _EarlyMerge:
    def __init__(
        self, node: NodeContext, federation: Federation, request: MergeRequest, pending_ids: set[str]
    ) -> None:
        self.request = request
        self._seal = asyncio.Event()
        self._on_progress: ProgressCallback | None = None
        self.task = asyncio.create_task(self._run_merge(node, federation, pending_ids))
        self._expiration = asyncio.get_running_loop().call_later(_SEAL_TIMEOUT_SECONDS, self.task.cancel)
        self.task.add_done_callback(self._handle_end)

    async def finish_merge(self, on_progress: ProgressCallback) -> MergeOutput:
        self._on_progress = on_progress
        self.confirm_seal()
        return await self.task

    @property
    def is_usable(self) -> bool:
        """Whether it runs, or has a result that no publication has taken yet."""
        if not self.task.done():
            return not self.task.cancelling()
        return self._on_progress is None and not self.task.cancelled() and not self.task.exception()

    def confirm_seal(self) -> None:
        self._seal.set()

    def cancel_expiration(self) -> None:
        self._expiration.cancel()

    async def _run_merge(
        self, node: NodeContext, federation: Federation, pending_ids: set[str]
    ) -> MergeOutput:
        name, number, request = federation.name, federation.round.number, self.request
        owner_deletion_key.set(get_deletion_key(federation.id).path)
        timeline = Timeline()
        job = await load_job(node, name, request, pending_ids)
        timeline.record_stage("job")
        spec, settings = job.specs[request.spec_digest], StorageSettings()
        buffer_bytes = settings.upload_buffer_bytes + settings.replica_buffer_bytes
        check_merge_fits(
            node.membership,
            spec,
            request.settings.importance,
            len(request.inputs),
            extra_bytes=buffer_bytes,
            has_base=request.base is not None,
        )
        async with record_attempt(node, name, format_early_activity_id(number), request, spec, is_early=True):
            logger.info("Round %d of %s is merged while %d uploads arrive", number, name, len(pending_ids))
            return await node.executor.run_merge(
                job,
                self._report_progress,
                store_files=True,
                may_resume=True,
                seal=self._seal,
                timeline=timeline,
            )

    def _report_progress(self, completed_task_count: int, task_count: int) -> None:
        if self._on_progress is not None:
            self._on_progress(completed_task_count, task_count)

    def _handle_end(self, task: asyncio.Task[MergeOutput]) -> None:
        self.cancel_expiration()
        if not task.cancelled() and (error := task.exception()) and self._on_progress is None:
            logger.warning(
                "The merge before the seal failed, and will be repeated after it: %s",
                error,
                exc_info=None if isinstance(error, FedmergeError) else error,
            )


class EarlyMerger:
    """Keeps at most one early merge for a federation. Its caller makes no concurrent asynchronous calls."""

    def __init__(self, node: NodeContext) -> None:
        self._node = node
        self._merge: _EarlyMerge | None = None
        self._predicted_state: object = None
        self._next_poll_time = -math.inf

    async def update_prediction(self, federation: Federation) -> None:
        """Start, keep or cancel the early merge of the current round."""
        current = federation.round
        if not current.is_open:
            if self._merge is not None and self._merge.request.digest != current.request_digest:
                await self.cancel_merge()
        elif time.monotonic() >= self._next_poll_time:
            self._next_poll_time = time.monotonic() + _POLL_SECONDS_PER_MEMBER * len(current.members)
            with suppress(NotFoundError):  # The federation was deleted.
                spec = await self._node.get_spec(federation.name, federation.spec_digest)
                if sum(tensor.element_count for tensor in spec.tensors) >= MIN_ELEMENT_COUNT:
                    await self._follow_uploads(federation)

    def confirm_seal(self, current: Round) -> None:
        """Let the merge of the sealed request store its files, while the driver prepares the publication."""
        if (merge := self._merge) and current.seal_id and merge.request.digest == current.request_digest:
            digests = [item.digest for item in merge.request.inputs]
            if len(set(digests)) == len(digests):  # The driver rejects a copy, and so voids the seal.
                merge.confirm_seal()

    def find_merge(
        self, request: MergeRequest
    ) -> Callable[[ProgressCallback], Awaitable[MergeOutput]] | None:
        """Return a function that finishes the merge of the sealed ``request``, if that merge is running."""
        merge = self._merge
        if merge is None or merge.request.digest != request.digest or not merge.is_usable:
            return None
        merge.cancel_expiration()
        return merge.finish_merge

    async def cancel_merge(self) -> None:
        if self._merge is not None:
            task, self._merge = self._merge.task, None
            await cancel_tasks([task])

    async def _follow_uploads(self, federation: Federation) -> None:
        repository, name = self._node.repository, federation.name
        participations = await repository.list_participations(name, federation.round.number)
        upload_ids = predict_upload_ids(federation.round, participations, now := repository.get_time())
        pending_ids = {*upload_ids} - {entry.accepted.upload_id for entry in participations if entry.accepted}
        # A node that lacks the newest algorithm may also lack the messages of an early merge.
        version = merge_requests.select_algorithm_version(self._node.membership.list_nodes())
        can_publish = now >= lifecycle.get_earliest_publication_time(federation)
        if not (upload_ids and can_publish and version == NEWEST_ALGORITHM_VERSION):
            self._predicted_state = None
            await self.cancel_merge()
            return
        if not pending_ids or (federation, upload_ids) == self._predicted_state:
            return
        inputs = await asyncio.gather(*(uploads.read_upload(repository, name, item) for item in upload_ids))
        request = await merge_requests.create_request(repository, federation, inputs, version)
        self._predicted_state = (federation, upload_ids)
        if self._merge is None or self._merge.request.digest != request.digest:
            await self.cancel_merge()
            self._merge = _EarlyMerge(self._node, federation, request, pending_ids)
            self._next_poll_time = time.monotonic() + _MIN_START_INTERVAL_SECONDS
