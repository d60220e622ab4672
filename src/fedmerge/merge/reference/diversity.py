"""Tests whether the operator's file has enough different samples for a regression.

Repetition with noise does not replace them. A regression on the surroundings of a few samples can pass the
decision, and still predict the class means far worse than the feature maps do.
"""

from collections.abc import Sequence
from functools import partial

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.graph import Arrays, MergePlan, Task, TaskContext, TensorReference
from fedmerge.merge.kernels.floats import dot_rows
from fedmerge.merge.reference.parameters import ReferenceParameters
from fedmerge.merge.reference.passes import ForwardPasses, split_evenly
from fedmerge.merge.reference.regression import COVARIANCE_KEYS, read_variance

_PROBE_COUNT = 3
_MAX_TESTED_SAMPLE_COUNT = 256
_MIN_SQUARED_DISTANCE = 0.5
"""Relative to the variance within classes. Two samples of one class have 2 on average."""


def build_diversity_tasks(
    plan: MergePlan,
    outlier_key: str,
    indices: Sequence[int],
    uploaded_key: str | None,
    parameters: ReferenceParameters,
) -> list[Task]:
    """Return tasks of which the last has an empty result if the file is too uniform; none without a file.

    ``indices`` are the measured inputs. Samples are compared in the features of their class statistics.
    """
    if not (plan.reference_inputs and plan.spec.backbone and parameters.min_distinct_sample_count):
        return []
    passes = ForwardPasses(plan, outlier_key, _MAX_TESTED_SAMPLE_COUNT)
    rows = slice(0, min(plan.reference_inputs.sample_count, _MAX_TESTED_SAMPLE_COUNT))
    probes = [part[0] for part in split_evenly(indices, _PROBE_COUNT)]
    sources = {index: plan.get_base_index(index) or index for index in probes}
    models = {f"file/{i}": dict.fromkeys(plan.spec.backbone.tensor_names, i) for i in sources.values()}
    tasks = passes.build_tasks({} if uploaded_key else models, None)

    def is_diverse(context: TaskContext, index: int) -> bool:
        if uploaded_key:
            features = context.read_tensor(index, uploaded_key, rows)[:, : plan.spec.feature_count]
        else:
            features = passes.read_features(context, f"file/{sources[index]}")[rows]
        limit = _MIN_SQUARED_DISTANCE * read_variance(partial(context.read_tensor, index))
        return has_distinct_rows(features.astype(np.float64), limit, parameters.min_distinct_sample_count)

    def test_file(context: TaskContext) -> Arrays:
        is_trusted = 2 * sum(is_diverse(context, index) for index in probes) > len(probes)
        return {"is_trusted": np.array(True)} if is_trusted else {}

    keys = filter(None, (uploaded_key, *COVARIANCE_KEYS))
    reads = tuple(TensorReference(index, key) for key in keys for index in probes)
    return [*tasks, Task("reference/file", test_file, reads, tuple(task.key for task in tasks))]


def has_distinct_rows(rows: Array, min_squared_distance: float, count: int) -> bool:
    """Return whether a greedy search finds ``count`` finite ``rows`` that exceed the distance in pairs."""
    rows = rows[np.isfinite(rows).all(axis=1)]
    for _ in range(count - 1):
        differences = rows - rows[:1]
        if not len(rows := rows[dot_rows(differences, differences) > min_squared_distance]):
            return False
    return bool(len(rows))
