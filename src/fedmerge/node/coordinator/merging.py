"""Runs a merge request on the cluster, for publication and for replay."""

import asyncio

from fedmerge.errors import FedmergeError
from fedmerge.formats.merge_request import MergeRequest, ModelReference, RequestInput
from fedmerge.node.context import NodeContext
from fedmerge.node.coordinator.attempts import record_attempt
from fedmerge.node.coordinator.election import Activities
from fedmerge.node.executor import JobInput, MergeJob, MergeOutput
from fedmerge.protocol.messages import ErrorDetail, MergeProgress
from fedmerge.rounds.records import MergeActivity
from fedmerge.storage.records import StoredObject


def describe_error(error: Exception) -> ErrorDetail:
    if isinstance(error, FedmergeError):
        return ErrorDetail(code=error.code, message=error.message)
    return ErrorDetail(code="merge_failed", message=f"{type(error).__name__}: {error}"[:1000])


async def read_object(
    node: NodeContext, federation_name: str, reference: RequestInput | ModelReference
) -> StoredObject:
    if isinstance(reference, ModelReference):
        return await node.get_model_object(federation_name, reference.version)
    return await node.storage.get_object(str(reference.upload_id))


async def merge_on_cluster(
    node: NodeContext,
    federation_name: str,
    request: MergeRequest,
    activities: Activities,
    activity_id: str,
    store_files: bool = False,
) -> MergeOutput:
    async def load_input(item: RequestInput) -> JobInput:
        descriptor, stored_object = await asyncio.gather(
            node.read_descriptor(federation_name, str(item.upload_id)),
            read_object(node, federation_name, item),
        )
        return JobInput(descriptor.sample_count, descriptor.entries, stored_object)

    def report_progress(completed_task_count: int, task_count: int) -> None:
        progress = MergeProgress(completed_task_count=completed_task_count, task_count=task_count)
        # A retry keeps the last error, or a merge that always fails late would mostly look healthy.
        error = activities.get(activity_id, MergeActivity()).error
        activities[activity_id] = MergeActivity(progress=progress, error=error)

    inputs = await asyncio.gather(*map(load_input, request.inputs))
    specs = {digest: await node.get_spec(federation_name, digest) for digest in request.spec_digests}
    models = {model.version: await read_object(node, federation_name, model) for model in request.models}
    job = MergeJob(request, specs, tuple(inputs), models)
    async with record_attempt(node, federation_name, activity_id, request, specs[request.spec_digest]):
        return await node.executor.run_merge(job, report_progress, store_files)
