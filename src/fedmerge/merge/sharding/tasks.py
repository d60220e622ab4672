"""The tasks of a sharded classifier in one unit order. <b> is a block, and <s> a block or the sample.

    summary  ->  pool/<b>  ->  sample  ->  gather/<s>  --+
       |                         |                       |
       +-> search -> rivals -----+----->  base/<s>  -----+->  fit  ->  block/<b>  ->  score/<b>  ->  decision
                                 |                       |                 |                           |
    the parts of the weights  ---+----->  trained/<b>  --+                 +------->  candidate/<b>  <-+

``summary``, ``pool`` and ``fit`` read the inputs' statistics, and ``search``, ``rivals`` and ``base`` the
whole base. ``block`` reads only its own rows of the base, so it runs on any node. The others select rows.
"""

from collections.abc import Callable, Collection, Sequence
from dataclasses import replace
from functools import partial

import numpy as np

from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.averaging.components import Component
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.classifier import pooled_arrays
from fedmerge.merge.classifier.blocks import has_large_catalog, list_class_blocks
from fedmerge.merge.classifier.layer import supports_discriminant
from fedmerge.merge.classifier.plain_mean import BIAS_PART, MEAN_PART_PREFIX
from fedmerge.merge.classifier.pooled_arrays import UNFITTED_KEY
from fedmerge.merge.classifier.trained_rows import CHANGE_PART_PREFIX
from fedmerge.merge.graph import BASE_INDEX, Arrays, MergePlan, Task, TaskContext, TensorReference
from fedmerge.merge.guard import ComponentGuard
from fedmerge.merge.mean_step import compute_mean_step
from fedmerge.merge.memory import estimate_shard_bytes
from fedmerge.merge.preparation import read_accepted_inputs
from fedmerge.merge.rules import MergeRules
from fedmerge.merge.sharding import fitting, pooling, rivals, scoring, subsets

_SAMPLE = "sample"
_SECONDS_PER_PRODUCT = 3e-11
_SELECTION_SECONDS = 0.02  # The least cost with which an executor starts a task speculatively.
_PRODUCT_COUNTS = {"summary": 5, "pool": 3, "search": 8, "fit": 12, "block": 10, "rescore": 0}
"""The cost of each step that computes, in products of a block with a matrix (D, D)."""


def is_sharded(plan: MergePlan, component: Component) -> bool:
    return plan.has_base and supports_discriminant(plan, component) and has_large_catalog(plan.spec)


def get_shard_key(step: str, candidate_key: str, subset: slice | str | None = None) -> str:
    """``candidate_key`` names the component in one unit order, and is the key of its decision."""
    name = subset.start if isinstance(subset, slice) else subset
    return f"{step}/{candidate_key}" + ("" if name is None else f"/{name}")


class ShardBuilder:
    """Builds ``tasks`` for the candidate ``key``. ``reads`` are those of an unsharded classifier."""

    def __init__(
        self,
        guard: ComponentGuard,
        rules: MergeRules,
        key: str,
        reads: Collection[TensorReference],
        regression_keys: Sequence[str],
    ) -> None:
        self.tasks: list[Task] = []
        self._guard, self._rules, self._key, self._regression_keys = guard, rules, key, regression_keys
        self._plan, self._layer = guard.preparer.plan, guard.preparer.component.layers[0]
        self._blocks, self._input_reads = list_class_blocks(self._plan.spec), tuple(reads)
        self._base_reads = self._list_model_reads([BASE_INDEX])

    def add_candidate_tasks(self, unaligned_key: str) -> None:
        layer, parameters, parts = self._layer, self._guard.parameters, self._guard.part_keys
        summary = self._add_input_task(
            "summary", None, partial(pooling.summarize_statistics, layer, parameters)
        )
        pools = [
            self._add_input_task("pool", rows, partial(pooling.pool_block, layer, parameters, rows), summary)
            for rows in self._blocks
        ]
        function = partial(subsets.search_catalog, layer, parameters)
        search = self._add_task("search", None, _skip_unfitted(function), summary, reads=self._base_reads)
        if parameters.searches_rivals:
            function, reads = partial(rivals.add_rivals, layer, parameters), self._base_reads
            search = self._add_task(
                "rivals", None, _skip_unfitted(function), search, summary, pools, reads=reads
            )
        sample = self._add_task(_SAMPLE, None, _skip_unfitted(self._select_sample), search, summary, pools)
        weight_keys = [
            [parts[f"{prefix}{rows.start}"] for prefix in (CHANGE_PART_PREFIX, MEAN_PART_PREFIX)]
            for rows in self._blocks
        ]
        trained = [
            self._add_task("trained", rows, _skip_unfitted(self._select_trained_rows), sample, *keys)
            for rows, keys in zip(self._blocks, weight_keys, strict=True)
        ]
        sources = [sample, search, summary, *self._add_sources(_SAMPLE, sample, pools)]
        function = partial(fitting.fit_sample, layer, parameters)
        fit = self._add_input_task("fit", None, function, *sources, trained, parts[BIAS_PART])
        scores = []
        for rows, keys in zip(self._blocks, weight_keys, strict=True):
            unaligned = [get_shard_key("block", unaligned_key, rows), unaligned_key] * self._guard.is_aligned
            sources = [fit, search, *self._add_sources(rows, search, pools), *keys, parts[BIAS_PART]]
            reads = self._list_model_reads([BASE_INDEX, *self._plan.scored_indices])
            function = partial(self._merge_block, rows)
            block = self._add_task(
                "block", rows, function, unaligned, *sources, reads=reads, unlikely_reads=reads
            )
            scores.append(self._add_task("score", rows, scoring.select_scores, block, is_speculative=False))
        function = partial(scoring.choose_proposal, self._guard)
        self._add_task("decision", None, function, fit, scores, key=self._key, is_speculative=False)
        if not self._guard.is_aligned:  # The coordinator can then fetch each block as soon as it is fitted.
            self.tasks[-1] = replace(self.tasks[-1], likely_result=scoring.LIKELY_DECISION)
        for rows in self._blocks:
            sources = [self._key, get_shard_key("block", self._key, rows)]
            self._add_task("candidate", rows, scoring.select_block_candidate, *sources)
        self._add_task("step", None, self._compute_mean_step, self._key, is_speculative=False)

    def add_rescoring_tasks(self, unaligned_key: str, rescored_key: str) -> None:
        """Score this aligned candidate in the unaligned order."""
        fit, scores = get_shard_key("fit", unaligned_key), []
        for rows in self._blocks:
            sources = [
                get_shard_key("block", unaligned_key, rows),
                get_shard_key("candidate", self._key, rows),
            ]
            scores.append(
                self._add_task("rescore", rows, partial(scoring.rescore_block, rows), fit, *sources)
            )
        self._add_task("rescored", None, scoring.sum_rescored_blocks, fit, scores, key=rescored_key)

    def _add_sources(self, subset: slice | str, source_key: str, pools: Sequence[str]) -> list[str]:
        """``source_key`` is that of the sample or, for a block, of the search."""

        def list_classes(source: Arrays) -> subsets.Selection:
            return (
                subsets.select_block(subset, source)
                if isinstance(subset, slice)
                else subsets.Selection(**source)
            )

        def gather_means(inputs: AlignedInputs, source: Arrays, blocks: Sequence[Arrays]) -> Arrays:
            indices = subsets.index_classes(list_classes(source).classes, self._plan.spec.class_count)
            return pooled_arrays.gather_means(indices, blocks)

        def read_base(inputs: AlignedInputs, source: Arrays) -> Arrays:
            own_count = subset.stop - subset.start if isinstance(subset, slice) else 0
            return fitting.read_base_rows(self._layer, inputs, list_classes(source).classes, own_count)

        return [
            self._add_task("gather", subset, _skip_unfitted(gather_means), source_key, pools),
            self._add_task("base", subset, _skip_unfitted(read_base), source_key, reads=self._base_reads),
        ]

    def _select_sample(
        self, inputs: AlignedInputs, search: Arrays, summary: Arrays, blocks: Sequence[Arrays]
    ) -> Arrays:
        return subsets.select_sample(self._guard.parameters, search, summary, blocks)._asdict()

    def _select_trained_rows(
        self, inputs: AlignedInputs, sample: Arrays, changes: Arrays, mean: Arrays
    ) -> Arrays:
        indices = subsets.index_classes(sample["classes"], self._plan.spec.class_count)
        return fitting.select_trained_rows(indices, changes, mean)

    def _merge_block(
        self, rows: slice, inputs: AlignedInputs, unaligned: Sequence[Arrays], fit: Arrays, *sources: Arrays
    ) -> Arrays:
        fitted = fitting.fit_block(self._layer, self._guard.parameters, rows, inputs, fit, *sources)
        return scoring.score_block(inputs, rows, fit, fitted, unaligned)

    def _compute_mean_step(self, inputs: AlignedInputs, decision: Arrays) -> Arrays:
        return decision | compute_mean_step(inputs, self._guard.preparer.component)

    def _list_model_reads(self, indices: Sequence[int]) -> tuple[TensorReference, ...]:
        names = self._layer.tensor_names
        return tuple(TensorReference(index, WEIGHT_PREFIX + name) for index in indices for name in names)

    def _add_input_task(
        self, step: str, subset: slice | None, function: Callable[..., Arrays], *sources: str | Sequence[str]
    ) -> str:
        """Add a task that reads the inputs' statistics, as the objective defines them."""
        return self._add_task(
            step,
            subset,
            _skip_unfitted(function) if sources else function,
            *sources,
            reads=self._input_reads,
            unlikely_reads=[read for read in self._input_reads if read.input_index < 0],
        )

    def _add_task(
        self,
        step: str,
        subset: slice | str | None,
        function: Callable[..., Arrays],
        *sources: str | Sequence[str],
        reads: tuple[TensorReference, ...] = (),
        unlikely_reads: Collection[TensorReference] = (),
        key: str | None = None,
        is_speculative: bool = True,
    ) -> str:
        """``function`` gets the inputs, and the result of each key in ``sources``, in the same nesting."""
        preparer, reads_inputs = self._guard.preparer, reads is self._input_reads

        def run_task(context: TaskContext) -> Arrays:
            if self._guard.is_aligned and not preparer.has_moved_units(context):
                return {}
            outliers = context.get_result(preparer.outlier_key)
            inputs = self._guard.read_inputs(context) if reads_inputs else None
            results = (
                context.get_result(item) if isinstance(item, str) else list(map(context.get_result, item))
                for item in sources
            )
            return function(
                inputs or read_accepted_inputs(self._plan, self._rules.parameters, outliers, context),
                *results,
            )

        keys = [key for item in sources for key in ([item] if isinstance(item, str) else item)]
        keys += [
            *preparer.alignment_keys,
            preparer.outlier_key,
            *(self._regression_keys if reads_inputs else ()),
        ]
        spec = self._plan.spec
        product_count = self._blocks[0].stop * spec.feature_count**2 * _PRODUCT_COUNTS.get(step, 0)
        task = Task(
            key or get_shard_key(step, self._key, subset),
            run_task,
            reads,
            tuple(dict.fromkeys(keys)),
            is_speculative * _SELECTION_SECONDS + _SECONDS_PER_PRODUCT * product_count,
            memory_bytes=estimate_shard_bytes(spec, len(self._plan.inputs)).get(step, 0),
            unlikely_reads=frozenset(unlikely_reads),
        )
        self.tasks.append(task)
        return task.key


def _skip_unfitted(function: Callable[..., Arrays]) -> Callable[..., Arrays]:
    """The first result tells whether the inputs determine a discriminant."""

    def run_if_fitted(inputs: AlignedInputs, first: Arrays, *others: object) -> Arrays:
        return {UNFITTED_KEY: np.array(True)} if UNFITTED_KEY in first else function(inputs, first, *others)

    return run_if_fitted
