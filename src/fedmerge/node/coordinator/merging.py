"""Runs a merge request on the cluster, for publication and for replay."""

import asyncio
from collections.abc import Awaitable, Callable, Container, Mapping

from fedmerge.concurrency import cancel_tasks
from fedmerge.errors import FedmergeError
from fedmerge.formats.digest import DescriptorSummary
from fedmerge.formats.merge_request import MergeRequest, ModelReference, RequestInput
from fedmerge.merge.graph import REFERENCE_INDEX
from fedmerge.merge.local_executor import ProgressCallback
from fedmerge.merge.request import compute_order_digest
from fedmerge.node.context import NodeContext
from fedmerge.node.coordinator.attempts import record_attempt
from fedmerge.node.coordinator.election import Activities
from fedmerge.node.coordinator.summaries import SummaryCache
from fedmerge.node.executor import JobInput, MergeJob, MergeOutput
from fedmerge.node.executor.timeline import Timeline
from fedmerge.protocol.messages import ErrorDetail, MergeProgress
from fedmerge.rounds.administration.reference_inputs import read_object_id
from fedmerge.rounds.records import MergeActivity
from fedmerge.storage.records import StoredObject
from fedmerge.storage.shared_tensors import read_model_offsets

_PENDING_BATCH_COUNT = 40  # Bounds the decoded descriptors in memory, and the wait of the node's other reads.
_RECORD_BATCH_COUNT = 250  # Bounds one iteration of the event loop.


def describe_error(error: Exception) -> ErrorDetail:
    if isinstance(error, FedmergeError):
        return ErrorDetail(code=error.code, message=error.message)
    return ErrorDetail(code="merge_failed", message=f"{type(error).__name__}: {error}"[:1000])


async def read_object(
    node: NodeContext, federation_name: str, reference: RequestInput | ModelReference
) -> StoredObject:
    if isinstance(reference, ModelReference):
        return await node.get_file_object(federation_name, reference.version, "model")
    return await node.storage.get_object(str(reference.upload_id))


async def load_job(
    node: NodeContext,
    federation_name: str,
    request: MergeRequest,
    pending_ids: Container[str] = (),
    summary_cache: SummaryCache | None = None,
) -> MergeJob:
    """``pending_ids`` are the uploads of ``request`` that are not accepted yet."""

    async def load_input(summaries: Mapping[str, DescriptorSummary], item: RequestInput) -> JobInput:
        if is_pending := item.upload_id in pending_ids:
            plan = await node.get_upload_plan(federation_name, str(item.upload_id))
            summary = DescriptorSummary.from_descriptor(plan.descriptor)
            stored_object = node.storage.predict_object(plan)
        else:
            summary = summaries[str(item.upload_id)]
            stored_object = await read_object(node, federation_name, item)
        order_digest = compute_order_digest(specs[request.spec_digest], summary)
        return JobInput(
            summary.sample_count,
            summary.entries,
            order_digest,
            stored_object,
            is_pending,
            summary.block_digests,
        )

    async def load_inputs() -> tuple[JobInput, ...]:
        accepted_ids = [str(item.upload_id) for item in request.inputs if item.upload_id not in pending_ids]
        summaries = await (summary_cache or SummaryCache(node, federation_name)).load_summaries(accepted_ids)
        inputs: list[JobInput] = []
        batch_count = _PENDING_BATCH_COUNT if pending_ids else _RECORD_BATCH_COUNT
        for start in range(0, len(request.inputs), batch_count):
            items = request.inputs[start : start + batch_count]
            inputs += await asyncio.gather(*(load_input(summaries, item) for item in items))
        return tuple(inputs)

    specs = {digest: await node.get_spec(federation_name, digest) for digest in request.spec_digests}
    inputs, (models, offsets) = await asyncio.gather(
        load_inputs(), _load_models(node, federation_name, request)
    )
    return MergeJob(request, specs, inputs, models, offsets)


async def _load_models(
    node: NodeContext, federation_name: str, request: MergeRequest
) -> tuple[dict[int, StoredObject], dict[int, dict[str, int]]]:
    """Return ``models`` and ``model_offsets`` of the job."""
    models = {model.version: await read_object(node, federation_name, model) for model in request.models}
    if request.reference_inputs:
        object_id = await read_object_id(node.repository, federation_name, request.reference_inputs.digest)
        models[REFERENCE_INDEX] = await node.storage.get_object(object_id)
    offsets = await asyncio.gather(*(read_model_offsets(node.storage, model) for model in models.values()))
    return models, dict(zip(models, offsets, strict=True))


async def merge_on_cluster(
    node: NodeContext,
    federation_name: str,
    request: MergeRequest,
    activities: Activities,
    activity_id: str,
    store_files: bool = False,
    may_resume: bool = False,
    finish_early_merge: Callable[[ProgressCallback], Awaitable[MergeOutput]] | None = None,
    summary_cache: SummaryCache | None = None,
) -> MergeOutput:
    """``finish_early_merge`` awaits a running merge of ``request``, which then replaces a new one."""

    def report_progress(completed_task_count: int, task_count: int) -> None:
        progress = MergeProgress(completed_task_count=completed_task_count, task_count=task_count)
        # A retry keeps the last error, or a merge that always fails late would mostly look healthy.
        error = activities.get(activity_id, MergeActivity()).error
        activities[activity_id] = MergeActivity(progress=progress, error=error)

    timeline, spec = Timeline(), await node.get_spec(federation_name, request.spec_digest)
    if finish_early_merge is not None:
        async with record_attempt(node, federation_name, activity_id, request, spec):
            return await finish_early_merge(report_progress)
    loading = asyncio.create_task(load_job(node, federation_name, request, summary_cache=summary_cache))
    loading.add_done_callback(lambda _: timeline.record_stage("job"))
    try:
        async with record_attempt(node, federation_name, activity_id, request, spec, preparation=loading):
            return await node.executor.run_merge(
                loading.result(), report_progress, store_files, may_resume, timeline=timeline
            )
    finally:
        await cancel_tasks([loading])
