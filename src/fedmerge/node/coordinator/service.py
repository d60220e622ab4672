"""Everything that a node does while it holds the lease."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial

import numpy as np

from fedmerge.concurrency import TaskSet, repeat_step, run_for_each
from fedmerge.errors import UnavailableError
from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.manifest import Manifest
from fedmerge.merge.signed_zeros import copy_zero_signs, list_ambiguous_tensors
from fedmerge.node.archive.archiver import maintain_archive
from fedmerge.node.context import NodeContext
from fedmerge.node.coordinator.election import Activities, ResignLease, is_partially_partitioned
from fedmerge.node.coordinator.merging import describe_error, merge_on_cluster
from fedmerge.node.coordinator.rounds import RoundDriver
from fedmerge.node.coordinator.stalls import resign_on_stall
from fedmerge.node.migrations import run_migrations
from fedmerge.node.monitoring.service import monitor_cluster
from fedmerge.node.voters import maintain_voters
from fedmerge.rounds import replays
from fedmerge.rounds.merge_requests import read_version_request
from fedmerge.rounds.recovery.continuation import release_recovery_hold
from fedmerge.rounds.removal import cleanup, purging
from fedmerge.rounds.repository import Repository
from fedmerge.rounds.versions import read_merged_version
from fedmerge.storage.shared_tensors import read_model_offsets

_DISCOVERY_INTERVAL_SECONDS = 0.2
_CLEANUP_INTERVAL_SECONDS = 1.0
_CLEANUP_CONCURRENCY = 16
_MIGRATION_INTERVAL_SECONDS = 5.0
_HISTORY_INTERVAL_SECONDS = 5.0
_REPLAY_ATTEMPT_COUNT = 5
_REPLAY_RETRY_SECONDS = 2.0


async def coordinate_cluster(node: NodeContext, activities: Activities, resign_lease: ResignLease) -> None:
    repository = node.repository
    node.activity.mark_active()

    async def start_tasks() -> None:
        names, running = await asyncio.gather(
            repository.list_federation_names(), replays.list_running_replays(repository)
        )
        drivers.reconcile_tasks(
            names, lambda name: RoundDriver(node, name, activities, resign_lease).run_rounds()
        )
        replay_tasks.reconcile_tasks(
            running, lambda key: _run_replay(node, activities, resign_lease, key, *running[key])
        )

    async def clean_up_storage() -> None:
        await run_for_each_federation(repository, partial(cleanup.clean_up_federation, repository))

    async def delete_unused_models() -> None:
        if await release_recovery_hold(repository):
            await cleanup.delete_expired_models(repository)

    async def migrate_data() -> None:
        await run_migrations(node)

    async def write_history_pages() -> None:
        await run_for_each_federation(repository, node.history.write_pages)

    async def advance_deletions() -> None:
        await purging.advance_deletions(repository, node.membership)

    async with TaskSet() as drivers, TaskSet() as replay_tasks, asyncio.TaskGroup() as group:
        group.create_task(node.activity.repeat_poll(start_tasks, _DISCOVERY_INTERVAL_SECONDS))
        group.create_task(repeat_step(clean_up_storage, _CLEANUP_INTERVAL_SECONDS))
        group.create_task(repeat_step(delete_unused_models, _CLEANUP_INTERVAL_SECONDS))
        group.create_task(repeat_step(migrate_data, _MIGRATION_INTERVAL_SECONDS))
        group.create_task(node.activity.repeat_poll(advance_deletions, _DISCOVERY_INTERVAL_SECONDS))
        group.create_task(repeat_step(write_history_pages, _HISTORY_INTERVAL_SECONDS))
        group.create_task(monitor_cluster(node))
        group.create_task(maintain_archive(node))
        group.create_task(maintain_voters(node))


async def run_for_each_federation(repository: Repository, step: Callable[[str], Awaitable[None]]) -> None:
    """Run ``step`` for every name, and then raise the first error of a federation that still exists.

    A deletion removes the records that a concurrent ``step`` reads, so that step can fail in any way.
    """
    errors: dict[str, Exception] = {}

    async def run_step(name: str) -> None:
        try:
            await step(name)
        except Exception as error:
            errors[name] = error

    # Concurrent reads share one request to the store.
    await run_for_each(run_step, await repository.list_federation_names(), _CLEANUP_CONCURRENCY)
    for name, error in errors.items():
        if await repository.find_federation(name):
            raise error


async def _run_replay(
    node: NodeContext,
    activities: Activities,
    resign_lease: ResignLease,
    replay_id: str,
    name: str,
    version: int,
) -> None:
    outcome: dict[str, object] = {}
    async with resign_on_stall(node, activities, replay_id, resign_lease):
        for _ in range(_REPLAY_ATTEMPT_COUNT):
            try:
                manifest = await read_merged_version(node.repository, name, version)
                federation = await node.repository.read_federation(name)
                request = await read_version_request(node.repository, federation, manifest.version)
                result, _ = await merge_on_cluster(node, name, request, activities, replay_id)
                result = copy_zero_signs(result, await _read_ambiguous_tensors(node, name, manifest))
                digest = await asyncio.to_thread(result.verify_replay, manifest)
                outcome = {"state": "finished", "model_digest": digest}
                break
            except Exception as error:
                detail = describe_error(error)
                outcome = {"state": "failed", "error": detail}
                # The backoff of ``merge_crashed`` ends if its nodes were only paused.
                if not isinstance(error, UnavailableError) and detail.code != "merge_crashed":
                    break
                await asyncio.sleep(_REPLAY_RETRY_SECONDS)
        else:
            if await is_partially_partitioned(node) and resign_lease(replay_id):
                return
        await node.repository.run_transaction(
            partial(replays.finish_replay, name=name, version=version, replay_id=replay_id, outcome=outcome)
        )


async def _read_ambiguous_tensors(node: NodeContext, name: str, manifest: Manifest) -> dict[str, Array]:
    """``name`` is the federation's internal name. The manifest has the public one."""
    spec, arrays = await node.get_spec(name, manifest.spec_digest), {}
    if tensors := list_ambiguous_tensors(spec, manifest.algorithm_version):
        model = await node.get_file_object(name, manifest.version, "model")
        offsets = await read_model_offsets(node.storage, model)
        for tensor in tensors:
            start, dtype = offsets[tensor.name], NUMPY_DTYPES[tensor.dtype]
            pieces = node.storage.iterate_range(model, start, start + tensor.element_count * dtype.itemsize)
            content = b"".join([piece async for piece in pieces])
            arrays[tensor.name] = np.frombuffer(content, dtype).reshape(tensor.shape)
    return arrays
