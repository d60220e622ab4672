"""Runs a job on all nodes, and stores the merged model."""

import asyncio
import gc
import itertools
import logging
import threading
import uuid
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NamedTuple

from aiohttp import web

from fedmerge.errors import FedmergeError, UnavailableError
from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.layout import MAX_CHUNK_BYTES
from fedmerge.formats.side_outputs import FileKind
from fedmerge.formats.spec import ModelSpec
from fedmerge.membership.peers import PeerClient
from fedmerge.membership.slow_links import LinkMonitor
from fedmerge.membership.view import Membership
from fedmerge.merge.api import MergeResult, create_merge_result
from fedmerge.merge.graph import BASE_INDEX, Arrays, MergePlan, TaskGraph
from fedmerge.merge.kernels.floats import reset_float_environment
from fedmerge.merge.local_executor import ProgressCallback
from fedmerge.merge.omission import is_omitted_by_all
from fedmerge.node.executor import messages, outputs
from fedmerge.node.executor.coordinated_run import CoordinatedRun
from fedmerge.node.executor.job import ChunkReference, InputCatalog, JobDocument, MergeJob
from fedmerge.node.executor.remote_arrays import has_remote_arrays
from fedmerge.node.executor.result_files import ResultSpiller, verify_results
from fedmerge.node.executor.resumable_hash import is_hash_resumable
from fedmerge.node.executor.stripes import STRIPE_INDEX
from fedmerge.node.executor.timeline import Timeline
from fedmerge.node.executor.worker import Worker
from fedmerge.node.executor.worker_run import ResultUnavailableError
from fedmerge.storage.records import StoredFile, StoredObject
from fedmerge.storage.service import StorageService
from fedmerge.storage.shared_tensors import is_worth_sharing, store_changed_tensors

logger = logging.getLogger(__name__)

MAX_COLLECTED_BYTES = MAX_CHUNK_BYTES
"""The coordinator stores a model of at most this size itself, which takes fewer round trips."""

_RECORD_TIMEOUT_SECONDS = 2.0
# The attempts outlast an election of etcd's leader. The coordinator then collects the files.
_STORE_ATTEMPT_COUNT = 3
_STORE_RETRY_SECONDS = 0.5


class MergeOutput(NamedTuple):
    """``files`` are the stored model and side outputs; None if they are not stored.

    If the workers have stored them, or an input was rejected, ``result`` can have ``RemoteArray`` objects.
    """

    result: MergeResult
    files: dict[FileKind, StoredFile] | None


class ClusterExecutor:
    """Every node has one. It works for any coordinator, and coordinates the jobs given to ``run_merge``."""

    def __init__(
        self,
        node_name: str,
        membership: Membership,
        peers: PeerClient,
        storage: StorageService,
        thread_count: int,
        spill_directory: Path,
    ) -> None:
        self._node_name = node_name
        self._membership = membership
        self._peers = peers
        self._storage = storage
        self._worker = Worker(membership, peers, storage, thread_count, spill_directory)
        self._run_counter = itertools.count()
        self.coordinator_term = 0  # The revision at which this node last took the lease.
        self.link_monitor = LinkMonitor(membership, peers)

    def add_routes(self, internal_app: web.Application) -> None:
        self.link_monitor.add_routes(internal_app)
        self._worker.add_routes(internal_app)

    async def start(self) -> None:
        """Load the kernels in the background, so that the first merge does not wait for the compiler."""
        self._worker.fork_server.start()
        threading.Thread(target=_initialize_compiler, name="compile", daemon=True).start()

    async def close(self) -> None:
        """End this node's share of all runs, which would otherwise delay the server's shutdown."""
        self._worker.close_channels()
        self._worker.fork_server.close()

    async def run_merge(
        self,
        job: MergeJob,
        on_progress: ProgressCallback | None = None,
        store_files: bool = False,
        may_resume: bool = False,
        seal: asyncio.Event | None = None,
        timeline: Timeline | None = None,
    ) -> MergeOutput:
        """Merge on all live nodes. Raise ``UnavailableError`` if the job cannot finish now.

        A run with ``store_files`` is named by its request's digest, which determines every result. With
        ``may_resume`` it uses the results that workers have of an interrupted run with that name. A job
        with pending inputs needs ``seal``, which is set once all are accepted. Nothing is stored before that.
        """
        timeline = timeline or Timeline()
        timeline.record_stage("attempt")
        attempt = (self.coordinator_term, next(self._run_counter))
        held_positions = [
            i for i, item in enumerate(job.inputs) if self._storage.has_live_holders(item.stored_object)
        ]
        document = await asyncio.to_thread(JobDocument.from_job, job, job.model_offsets, held_positions)
        command = messages.StartJob(document.model_dump_json(), may_resume, attempt)
        timeline.record_stage("document")
        run_id = job.request.digest if store_files else uuid.uuid4().hex
        run = CoordinatedRun(
            run_id, self._node_name, self._membership, self._peers, self._worker, on_progress, timeline
        )
        is_cancelled = False
        pending_ids = {item.stored_object.object_id for item in job.inputs if item.is_pending}

        async def wait_for_seal() -> None:
            if seal is not None:
                await seal.wait()
                timeline.record_stage("seal")
                run.confirm_inputs(await self._read_records(pending_ids))

        confirmation = asyncio.create_task(wait_for_seal())
        try:
            run.connect_workers(command)
            await run.wait_for_workers()
            timeline.record_stage("workers")
            catalog, graph, spiller = await self._worker.wait_for_graph(run_id)
            timeline.record_stage("graph")
            # The catalog of a resumed run has the locations and the pending inputs of an earlier time.
            objects_by_id = {item.stored_object.object_id: item.stored_object for item in job.inputs}
            objects_by_id |= {model.object_id: model for model in job.models.values()}
            objects = {index: objects_by_id[item.object_id] for index, item in catalog.objects.items()}
            pending_indices = {index for index, item in objects.items() if item.object_id in pending_ids}
            is_distributed = store_files and _is_stored_by_workers(catalog.plan)
            needs_arrays = not is_distributed or _may_share_tensors(catalog.plan)
            await run.start_tasks(
                catalog, graph, spiller, self._locate_chunks(catalog, objects), pending_indices, needs_arrays
            )
            results = await (
                _collect_results(run, graph, spiller) if needs_arrays else run.describe_results()
            )
            timeline.record_stage("collection")
            run.log_tasks()
            result, files = await asyncio.to_thread(create_merge_result, graph, results), None
            await (confirmation if needs_arrays else run.wait_for(confirmation))
            if store_files and not any(report.rejection_code for report in result.input_reports.values()):
                base = objects.get(BASE_INDEX) if needs_arrays else None
                files = await self._store_files(run, graph, spiller, result, base, is_distributed)
                if files is None and has_remote_arrays(result):  # The caller retries only the storing.
                    results = await _collect_results(run, graph, spiller)
                    result = await asyncio.to_thread(create_merge_result, graph, results)
            await verify_results(*results.values())
            timeline.record_stage("storing")
            fields = {"stage_seconds": timeline.stage_seconds}
            logger.info("The merge's stages ended at: %s", timeline.format_stages(), extra={"fields": fields})
        except asyncio.CancelledError:  # This node may have lost its lease, or be stopping.
            is_cancelled = True
            raise
        finally:
            confirmation.cancel()
            await run.close(keep_results=is_cancelled and store_files)
        return MergeOutput(result, files)

    async def _store_files(
        self,
        run: CoordinatedRun,
        graph: TaskGraph,
        spiller: ResultSpiller,
        result: MergeResult,
        base: StoredObject | None,
        is_distributed: bool,
    ) -> dict[FileKind, StoredFile] | None:
        """Return None after an error of the storage. With a ``base``, ``result`` must have its arrays."""
        files: dict[FileKind, StoredFile] = {}

        def select_remaining(source: MergeResult) -> dict[FileKind, Arrays]:
            return {kind: arrays for kind, arrays in source.files.items() if kind not in files}

        async def store_from_workers(results: dict[str, Arrays]) -> bool:
            described = await asyncio.to_thread(create_merge_result, graph, results)
            writer = outputs.DistributedWriter(
                run.run_id,
                run.worker_names,
                self._storage,
                self._worker.output_chunks,
                spiller,
                self._membership.is_overloaded,
            )
            with _log_storage_error():
                files.update(await writer.store_files(select_remaining(described)))
            return not select_remaining(result)

        with _log_storage_error():
            tensors, omitted_names = result.tensors, result.omitted_names
            if base and (model := await store_changed_tensors(self._storage, tensors, omitted_names, base)):
                files["model"] = model
            if not is_distributed:
                files |= await outputs.store_files(self._storage, select_remaining(result))
        for _ in range(_STORE_ATTEMPT_COUNT if is_distributed else 0):
            if await run.use_results(store_from_workers):
                break
            await run.wait_for(asyncio.sleep(_STORE_RETRY_SECONDS))
        return None if select_remaining(result) else files

    async def _read_records(self, object_ids: Iterable[str]) -> dict[str, StoredObject]:
        """Return none if they cannot be read at once. They only guide the scheduler."""
        try:
            async with asyncio.timeout(_RECORD_TIMEOUT_SECONDS):
                records = await asyncio.gather(*map(self._storage.get_object, object_ids))
        except (FedmergeError, TimeoutError):
            return {}
        return {record.object_id: record for record in records}

    def _locate_chunks(
        self, catalog: InputCatalog, objects: Mapping[int, StoredObject]
    ) -> dict[Any, list[str]]:
        """No node holds a stripe. Naming one keeps the tasks of a layer together, so it is fetched once."""
        node_names = {self._node_name, *(node.name for node in self._membership.list_live_nodes())}
        stripe_nodes = catalog.stripes.layout.assign_nodes(sorted(node_names))
        holders = {ChunkReference(STRIPE_INDEX, index): [name] for index, name in enumerate(stripe_nodes)}
        for input_index, stored_object in objects.items():
            for index in range(len(stored_object.chunks)):
                names = self._storage.get_chunk_nodes(stored_object, index)
                if not names:
                    message = f"No live node has chunk {index} of object {stored_object.object_id}."
                    raise UnavailableError("chunk_unavailable", message)
                holders[ChunkReference(input_index, index)] = list(names)
        return holders


def _list_tensor_sizes(spec: ModelSpec) -> dict[str, int]:
    return {item.name: item.element_count * NUMPY_DTYPES[item.dtype].itemsize for item in spec.tensors}


def _is_stored_by_workers(plan: MergePlan) -> bool:
    return sum(_list_tensor_sizes(plan.spec).values()) > MAX_COLLECTED_BYTES and is_hash_resumable()


def _may_share_tensors(plan: MergePlan) -> bool:
    """The coordinator compares the omitted tensors with those of the base."""
    sizes = _list_tensor_sizes(plan.spec)
    return plan.has_base and is_worth_sharing(sizes, [n for n in sizes if is_omitted_by_all(plan, [n])])


async def _collect_results(
    run: CoordinatedRun, graph: TaskGraph, spiller: ResultSpiller
) -> dict[str, Arrays]:
    results = await run.collect_results()
    for key, parts in graph.list_split_results(results).items():
        results[key] = await spiller.join_results(parts)
    return results


@contextmanager
def _log_storage_error() -> Iterator[None]:
    try:
        yield
    except ResultUnavailableError:
        raise
    except FedmergeError as error:
        logger.warning("The merged files are not stored yet: %s", error)


def _initialize_compiler() -> None:
    reset_float_environment()  # The only kernel that most merges call in the node's own process.
    gc.freeze()  # Later collections skip the compiler's objects, and stall the event loop less.
