"""The decision without a base: a regression must map the means of shared classes from one input to another.

Only inputs that fine-tuned one model have an alternative: their class means in the aligned units. For other
inputs, even a poor regression is better, so the reference is accepted.
"""

import math
import statistics
from collections.abc import Sequence

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.alignment import Alignment
from fedmerge.merge.averaging.class_statistics import list_classifier_reads, read_class_statistics
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.averaging.parameters import AveragingParameters
from fedmerge.merge.graph import Arrays, MergePlan, Task, TaskContext
from fedmerge.merge.independent_starts.selection import compute_weight_cosine
from fedmerge.merge.kernels.float_gemm import multiply_matrices
from fedmerge.merge.kernels.floats import dot_all, sum_floats, sum_rows
from fedmerge.merge.permutation import get_tensor_groups
from fedmerge.merge.reads import ReadBlocks, join_reads
from fedmerge.merge.reference.parameters import ReferenceParameters
from fedmerge.merge.reference.passes import ForwardPasses
from fedmerge.merge.reference.regression import fit_regression
from fedmerge.merge.shares import MIN_CONTRIBUTOR_COUNT, normalize_weights
from fedmerge.merge.subset import SubsetContext, select_inputs

_MAX_TESTED_CLASS_COUNT = 1024


def _center_rows(rows: Array) -> Array:
    return np.asarray(rows - (sum_rows(rows) / len(rows)).astype(np.float32))


def compute_centered_cosine(left: Array, right: Array) -> float:
    """Return the cosine between two float32 matrices (C, D) less their mean rows; 0 if it is undefined.

    Unlike a squared error, it does not favour a regression that maps all classes to their mean.
    """
    left, right = _center_rows(left), _center_rows(right)
    norm = math.sqrt(dot_all(left, left) * dot_all(right, right))
    return dot_all(left, right) / norm if 0 < norm < math.inf else 0.0


class SharedClassTest:
    """``passes`` must have the features of the inputs ``probes``, which are at least two."""

    def __init__(
        self,
        plan: MergePlan,
        alignment: Alignment,
        passes: ForwardPasses,
        probes: Sequence[int],
        parameters: ReferenceParameters,
    ) -> None:
        assert plan.spec.backbone is not None
        self._plan, self._alignment, self._passes = plan, alignment, passes
        self._probes, self._parameters = probes, parameters
        self._classifier = plan.spec.layers_by_name[str(plan.spec.classifier)]
        names = set(plan.spec.backbone.tensor_names)
        weight_names = (str(layer.weight) for layer in plan.spec.layers if layer.supports_kronecker)
        self._weight_names = [n for n in weight_names if n in names and 0 not in plan.spec.backbone_shapes[n]]
        self._groups = get_tensor_groups(plan.spec.tensors_by_name[name] for name in self._weight_names)
        self._compared_indices = probes[:MIN_CONTRIBUTOR_COUNT]

    def build_task(self, key: str) -> Task:
        """Return the task whose result is empty if the reference is rejected."""
        class_reads = list_classifier_reads(self._plan, self._classifier)
        weight_keys = [WEIGHT_PREFIX + name for name in self._weight_names]
        feature_keys = (item for index in self._probes for item in self._passes.task_keys[str(index)])
        size = self._plan.spec.feature_count
        return Task(
            key,
            self._test_reference,
            join_reads(
                ReadBlocks.from_product(self._compared_indices, weight_keys),
                [read for read in class_reads if read.input_index in self._probes],
            ),
            (*dict.fromkeys(feature_keys), *self._alignment.get_dependencies(self._groups)),
            memory_bytes=4 * size * (8 * self._passes.sample_count + 20 * size),
            has_sparse_reads=True,
        )

    def _select_inputs(
        self, context: TaskContext, indices: Sequence[int], groups: Sequence[str] = ()
    ) -> AlignedInputs:
        """Only the units of ``groups`` are aligned."""
        return AlignedInputs(
            SubsetContext(context, indices),
            select_inputs(self._plan, indices),
            AveragingParameters(),
            normalize_weights([1.0] * len(indices)),
            [self._alignment.read_permutations(context, index, groups) for index in indices],
        )

    def _test_reference(self, context: TaskContext) -> Arrays:
        scores = self._score_probes(context) if self._are_fine_tuned(context) else []
        median = statistics.median(scores or [1.0])
        return {"class_cosine": np.array(median)} if median >= self._parameters.min_class_cosine else {}

    def _are_fine_tuned(self, context: TaskContext) -> bool:
        inputs, names = self._select_inputs(context, self._compared_indices, self._groups), self._weight_names
        return bool(names) and compute_weight_cosine(inputs, names) >= self._parameters.min_fine_tuned_cosine

    def _score_probes(self, context: TaskContext) -> list[float]:
        """Pair each probe with the one that shares the most classes with it, if those are at least two."""
        inputs, scores = self._select_inputs(context, self._probes), []
        members = [read_class_statistics(inputs, self._classifier, index) for index in inputs.indices]
        for source, member in enumerate(members):
            shared = {
                i: np.intersect1d(member.classes, members[i].classes) for i in inputs.indices if i != source
            }
            target, classes = max(shared.items(), key=lambda item: item[1].size)
            if classes.size > 1:
                classes, pair = classes[:_MAX_TESTED_CLASS_COUNT], (source, target)
                means = [members[i].read_means(np.searchsorted(members[i].classes, classes)) for i in pair]
                features = [self._passes.read_features(context, str(self._probes[i])) for i in pair]
                scores.append(self._score_pair(features, means))
        return scores

    def _score_pair(self, features: Sequence[Array], means: Sequence[Array]) -> float:
        """Both arguments have the source's array and then the target's.

        A nearly exact regression, as of a frozen backbone, scores 1: its means differ only by their samples.
        """
        regression = fit_regression(features[0], features[1], self._parameters.independent_ridge)
        targets = _center_rows(features[1])
        variance = dot_all(targets, targets) / len(targets)
        if (
            sum_floats(regression.covariance.diagonal())
            <= self._parameters.exact_residual_fraction * variance
        ):
            return 1.0
        return compute_centered_cosine(multiply_matrices(means[0], regression.matrix), means[1])
