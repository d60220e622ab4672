"""Whether a merge fits the memory of the nodes. Every live node can receive any of its tasks."""

import math
from collections.abc import Iterable

from fedmerge.errors import ConflictError
from fedmerge.formats.entries import TensorEntry
from fedmerge.formats.settings import ImportanceKind
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update_schema import KRONECKER_PREFIX
from fedmerge.membership.view import Membership
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION, get_algorithm
from fedmerge.merge.graph import MergePlan
from fedmerge.merge.memory import MemoryEstimate, estimate_with_result_files
from fedmerge.storage.settings import StorageSettings

COPY_MEMORY_FRACTION = 0.125  # The most that a job's fetched chunks take.
_TASK_MEMORY_FRACTION = 0.5  # Of the memory that the node and its caches leave.
_NODE_BYTES = 450 * 10**6  # The node and its fork server, with the kernels and the transfer buffers.
_ESTIMATED_RANK = 32  # That of ``KroneckerBytes``.


def compute_task_budget(memory_bytes: int) -> int:
    """Return the bytes that a node's concurrent tasks share. A task that needs more runs alone."""
    cache_bytes = StorageSettings.cache_bytes + int(memory_bytes * COPY_MEMORY_FRACTION)
    return max(int((memory_bytes - _NODE_BYTES - cache_bytes) * _TASK_MEMORY_FRACTION), 1)


def compute_rank_factor(entries: Iterable[TensorEntry]) -> float:
    """Return for how many updates of the estimated rank the update with ``entries`` needs memory."""
    ranks = (e.shape[0] for e in entries if e.key.startswith(KRONECKER_PREFIX) and e.key.endswith("_basis"))
    return max([_ESTIMATED_RANK, *ranks]) / _ESTIMATED_RANK


def list_memory_limits(membership: Membership) -> list[tuple[int, str]]:
    """Return the memory limit in bytes and the name of each live node, in ascending order."""
    heartbeats = {node.name: membership.get_heartbeat(node.name) for node in membership.list_nodes()}
    return sorted((heartbeat.memory_bytes, name) for name, heartbeat in heartbeats.items() if heartbeat)


def _compute_required_bytes(estimate: MemoryEstimate) -> float:
    return _NODE_BYTES + max(
        estimate.result_bytes + estimate.task_bytes, estimate.result_bytes / (1 - _TASK_MEMORY_FRACTION)
    )


def needs_result_files(plan: MergePlan, rank_factor: float, memory_bytes: int) -> bool:
    """Return whether the merge's results may not fit a node with ``memory_bytes``."""
    estimate = get_algorithm(plan.algorithm_version).estimate_memory(
        plan.spec, plan.settings.importance, math.ceil(len(plan.inputs) * rank_factor), plan.has_base
    )
    return _exceeds_result_memory(estimate, memory_bytes)


def _exceeds_result_memory(estimate: MemoryEstimate, memory_bytes: int) -> bool:
    """Half of the memory stays free: a node may also have to keep the results of lost workers."""
    return 2 * _compute_required_bytes(estimate) > memory_bytes


def check_merge_fits(
    membership: Membership,
    spec: ModelSpec,
    importance: ImportanceKind,
    input_count: int,
    algorithm_version: int = NEWEST_ALGORITHM_VERSION,
    extra_bytes: int = 0,
    rank_factor: float = 1.0,
    needs_every_node: bool = True,
    has_base: bool = True,
) -> None:
    """``extra_bytes`` is the memory of other work during the merge.

    Without ``needs_every_node``, the largest node decides, because the others can leave the job. Without
    ``has_base``, the merge cannot shard a large classifier.
    """
    estimate = get_algorithm(algorithm_version).estimate_memory(
        spec, importance, math.ceil(input_count * rank_factor), has_base
    )
    memory_bytes, name = list_memory_limits(membership)[0 if needs_every_node else -1]
    if _exceeds_result_memory(estimate, memory_bytes):  # The nodes then keep results in files.
        estimate = min(estimate, estimate_with_result_files(spec, estimate), key=_compute_required_bytes)
    required_bytes = _compute_required_bytes(estimate) + extra_bytes
    if required_bytes > memory_bytes:
        remedy = (
            f"the rank of the factors to {_ESTIMATED_RANK}"
            if rank_factor > 1
            else "the model or member count"
        )
        raise ConflictError(
            "insufficient_memory",
            f"A merge of {input_count:,} updates needs about {required_bytes / 1e9:,.1f} GB on each node, "
            f"but node {name} has {memory_bytes / 1e9:,.1f} GB. The largest task, {estimate.task_subject}, "
            f"needs {estimate.task_bytes / 1e9:,.1f} GB. "
            f"Add memory, run fewer nodes per machine, or reduce {remedy}.",
        )
