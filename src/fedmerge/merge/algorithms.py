"""The registry of merge algorithms. A released entry never changes, because stored versions replay with it.

Only the newest entry may change, until a release ships it. Its code then moves to ``released``.
"""

from collections.abc import Callable, Collection
from dataclasses import dataclass, replace
from typing import Any

from fedmerge.errors import ConflictError
from fedmerge.formats.settings import ImportanceKind
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update_schema import find_omitted_names, find_quantized_names
from fedmerge.merge import algorithm_5
from fedmerge.merge.classifier.heads import build_with_linear_head, drop_unused_statistics
from fedmerge.merge.fusion import fuse_tiny_tasks
from fedmerge.merge.graph import MergePlan, TaskGraph
from fedmerge.merge.memory import MemoryEstimate, estimate_guarded_merge
from fedmerge.merge.quantized_inputs import decode_quantized_inputs
from fedmerge.merge.released import builder as released_builder
from fedmerge.merge.released import memory as released_memory
from fedmerge.merge.released.algorithm_3 import Algorithm3Rules
from fedmerge.merge.released.algorithm_4.rules import Algorithm4Rules
from fedmerge.merge.released.algorithms_1_2.algorithm_1 import Algorithm1Rules
from fedmerge.merge.released.algorithms_1_2.algorithm_2 import Algorithm2Rules
from fedmerge.merge.rules import MergeRules


@dataclass(frozen=True)
class Algorithm:
    """``accepts_carried_inputs`` permits ``InputSummary.is_carried``, and ``accepts_old_bases`` permits an
    ``age`` above 0. Without them, a plan must leave both fields and ``base_index`` at their defaults.
    ``blinds_repeated_merges`` permits a ``noise_variance``, and ``retires_classes`` retired classes.
    ``accepts_reduced_updates`` permits inputs that omit tensors, and ``scores_models`` scored models.
    ``accepts_quantized_updates`` permits inputs that hold changes.
    Without ``sorts_by_order_digest``, ``InputSummary.order_digest`` is empty.
    """

    version: int
    rules: Any
    build_graph: Callable[[MergePlan, Any], TaskGraph] = released_builder.build_guarded_graph
    accepts_carried_inputs: bool = False
    accepts_old_bases: bool = False
    blinds_repeated_merges: bool = False
    retires_classes: bool = False
    accepts_reduced_updates: bool = False
    accepts_quantized_updates: bool = False
    scores_models: bool = False
    sorts_by_order_digest: bool = False

    @property
    def parameters(self) -> Any:
        return self.rules.parameters

    def accepts_keys(self, keys: Collection[str]) -> bool:
        """Return whether the algorithm reads an update with ``keys``, which may depend on its base."""
        return (self.accepts_reduced_updates or not find_omitted_names(keys)) and (
            self.accepts_quantized_updates or not find_quantized_names(keys)
        )

    def estimate_memory(
        self, spec: ModelSpec, importance: ImportanceKind, input_count: int, has_base: bool = True
    ) -> MemoryEstimate:
        if isinstance(self.rules, MergeRules):
            return estimate_guarded_merge(spec, importance, input_count, has_base)
        costs = self.rules.kronecker_bytes
        return MemoryEstimate(*released_memory.estimate_guarded_merge(spec, importance, input_count, costs))


_ALGORITHM_5 = Algorithm(
    5,
    MergeRules(),
    algorithm_5.build_graph,
    accepts_old_bases=True,
    accepts_quantized_updates=True,
    scores_models=True,
    sorts_by_order_digest=True,
    retires_classes=True,
    accepts_reduced_updates=True,
)

ALGORITHMS = {
    algorithm.version: algorithm
    for algorithm in (
        Algorithm(1, Algorithm1Rules()),
        Algorithm(2, Algorithm2Rules(), accepts_carried_inputs=True, accepts_old_bases=True),
        Algorithm(
            3,
            Algorithm3Rules(),
            accepts_old_bases=True,
            blinds_repeated_merges=True,
            retires_classes=True,
            accepts_reduced_updates=True,
        ),
        replace(_ALGORITHM_5, version=4, rules=Algorithm4Rules()),
        _ALGORITHM_5,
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


def build_task_graph(plan: MergePlan, parameters: Any = None) -> TaskGraph:
    """Return the graph of ``plan``. Benchmarks replace the algorithm's ``parameters``, for ablations."""
    algorithm = get_algorithm(plan.algorithm_version)
    rules = replace(algorithm.rules, parameters=parameters or algorithm.parameters)
    graph = build_with_linear_head(
        drop_unused_statistics(plan), lambda item: algorithm.build_graph(item, rules)
    )
    return fuse_tiny_tasks(plan.spec, decode_quantized_inputs(plan, graph))
