"""The registry of merge algorithms. A released entry never changes, because stored versions replay with it.

To add a version, add an entry. New behaviour goes behind a new field of ``AveragingParameters``, whose
default keeps the bits of the earlier versions, or into another ``build_graph``.
"""

from collections.abc import Callable
from dataclasses import dataclass

from fedmerge.errors import ConflictError
from fedmerge.formats.settings import ImportanceKind
from fedmerge.formats.spec import ModelSpec
from fedmerge.merge.averaging.parameters import AveragingParameters
from fedmerge.merge.builder import build_guarded_graph
from fedmerge.merge.catalog import apply_catalog
from fedmerge.merge.fusion import fuse_tiny_tasks
from fedmerge.merge.graph import MergePlan, TaskGraph
from fedmerge.merge.memory import MemoryEstimate, estimate_guarded_merge


@dataclass(frozen=True)
class Algorithm:
    """``accepts_carried_inputs`` permits ``InputSummary.is_carried``, and ``accepts_old_bases`` permits an
    ``age`` above 0. Without them, a plan must leave both fields and ``base_index`` at their defaults.

    ``memory_estimator`` takes the arguments of ``estimate_memory``, and then ``parameters``.
    """

    version: int
    build_graph: Callable[[MergePlan, AveragingParameters], TaskGraph]
    parameters: AveragingParameters
    memory_estimator: Callable[[ModelSpec, ImportanceKind, int, AveragingParameters], MemoryEstimate] = (
        estimate_guarded_merge
    )
    accepts_carried_inputs: bool = False
    accepts_old_bases: bool = False

    def estimate_memory(
        self, spec: ModelSpec, importance: ImportanceKind, input_count: int
    ) -> MemoryEstimate:
        return self.memory_estimator(spec, importance, input_count, self.parameters)


ALGORITHMS = {
    algorithm.version: algorithm
    for algorithm in (
        Algorithm(1, build_guarded_graph, AveragingParameters()),
        Algorithm(
            2,
            build_guarded_graph,
            AveragingParameters(
                align_equal_units=True,
                use_size_classes=True,
                bound_influence=True,
                use_buffer_rules=True,
                evaluate_incrementally=True,
                gradient_step=0.0,
                use_shrunk_discriminant=True,
                adapt_to_training=True,
                rebase_stale_inputs=True,
                publish_mean_step=True,
            ),
            accepts_carried_inputs=True,
            accepts_old_bases=True,
        ),
    )
}

NEWEST_ALGORITHM_VERSION = max(ALGORITHMS)


def get_algorithm(version: int) -> Algorithm:
    """Raise ``ConflictError`` if this release does not implement ``version``."""
    if version not in ALGORITHMS:
        raise ConflictError(
            "unsupported_algorithm_version",
            f"algorithm_version is {version}; this release of fedmerge implements 1 to "
            f"{NEWEST_ALGORITHM_VERSION}. Upgrade fedmerge to run a newer algorithm.",
        )
    return ALGORITHMS[version]


def build_task_graph(plan: MergePlan, parameters: AveragingParameters | None = None) -> TaskGraph:
    """Return the graph of ``plan``. Benchmarks replace the algorithm's ``parameters``, for ablations."""
    algorithm = get_algorithm(plan.algorithm_version)
    graph = apply_catalog(plan, algorithm.build_graph(plan, parameters or algorithm.parameters))
    return fuse_tiny_tasks(plan.spec, graph)
