"""The measurement as tasks, whose keys all start with ``reference/``.

    features of the base and the probes  ->  decision  ->  features of the other inputs  --+->  regressions
                     a candidate's backbone  -----------+->  features of the candidate  ----+

If the decision's result is empty, so are all later ones, and nothing waits for the candidate's backbone.
"""

import math
import statistics
from collections.abc import Iterable, Mapping, Sequence
from functools import partial

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.reference import MAX_FEATURE_COUNT, get_features_key, has_large_backbone
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS, FEATURE_MAP_KEYS, NOISE_VARIANCE_KEY
from fedmerge.merge.graph import BASE_INDEX, Arrays, MergePlan, Task, TaskContext, TensorReference
from fedmerge.merge.omission import is_omitted_by_all
from fedmerge.merge.reference.parameters import ReferenceParameters
from fedmerge.merge.reference.passes import ForwardPasses, TensorSources, split_evenly
from fedmerge.merge.reference.regression import (
    COVARIANCE_KEYS,
    TEST_KEYS,
    Regression,
    covers_class_statistics,
    fit_regression,
    measure_explained_variance,
    substitute_feature_map,
)

REGRESSIONS_PREFIX = "reference/regressions/"
_DECISION_KEY = "reference/decision"
_SECONDS_PER_PRODUCT = 2e-11
_TASK_SECONDS = 0.1


def list_measured_inputs(plan: MergePlan) -> list[int]:
    """Return the inputs that get a regression: at least three quarters of the current ones, or none."""
    backbone = plan.spec.backbone
    if (
        not backbone
        or plan.spec.feature_count > MAX_FEATURE_COUNT
        or is_omitted_by_all(plan, backbone.tensor_names)
    ):
        return []
    current = [
        i for i, item in enumerate(plan.inputs) if not item.age and CLASS_STATISTIC_KEYS.means in item.keys
    ]
    uploaded_key = _get_uploaded_key(plan)
    indices = [
        index
        for index in current
        if (FEATURE_MAP_KEYS.slopes in plan.inputs[index].keys) == plan.has_base
        and (uploaded_key is None or uploaded_key in plan.inputs[index].keys)
    ]
    return indices if 4 * len(indices) >= 3 * len(current) else []


def _get_uploaded_key(plan: MergePlan) -> str | None:
    """Return the key of the features in the updates, or None if tasks compute them."""
    digest = plan.reference_inputs.digest if plan.reference_inputs else None
    return get_features_key(digest) if plan.has_base and has_large_backbone(plan.spec) else None


def decode_regressions(results: Iterable[Arrays]) -> dict[str, Regression]:
    """Return the regressions in one candidate's ``results``, by the digest of their input."""
    arrays = {name: array for result in results for name, array in result.items()}
    digests = {name.partition("/")[0] for name in arrays}
    return {
        digest: Regression(*(arrays[f"{digest}/{name}"] for name in Regression._fields)) for digest in digests
    }


class Measurement:
    """``plan`` must have measured inputs. ``tasks`` are those that all candidates share."""

    def __init__(self, plan: MergePlan, outlier_key: str, parameters: ReferenceParameters) -> None:
        assert plan.spec.backbone is not None
        self._plan, self._parameters = plan, parameters
        self._tensor_names, self._uploaded_key = plan.spec.backbone.tensor_names, _get_uploaded_key(plan)
        self._indices, self._passes = list_measured_inputs(plan), ForwardPasses(plan, outlier_key)
        self.tasks, self._condition_key = self._passes.build_shared_tasks(), None
        probes = []
        if plan.has_base:
            probes = [part[0] for part in split_evenly(self._indices, parameters.probe_count)]
            self.tasks += self._passes.build_tasks(self._list_models([BASE_INDEX, *probes]), None)
            reads, keys = self._list_feature_sources(probes)
            self.tasks.append(Task(_DECISION_KEY, partial(self._test_reference, probes), reads, keys))
            self._condition_key = _DECISION_KEY
        others = self._list_models(index for index in self._indices if index not in probes)
        self.tasks += self._passes.build_tasks(others, self._condition_key)

    def build_candidate_tasks(
        self, name: str, tensor_keys: Mapping[str, Sequence[str]], condition_key: str | None = None
    ) -> list[Task]:
        """Return the tasks that measure the candidate ``name``.

        A tensor is that of the first result of its ``tensor_keys`` that is not empty, or else the base's.
        """
        tasks, conditions = [], tuple(filter(None, [condition_key, self._condition_key]))
        if len(conditions) > 1:
            function = partial(_combine_conditions, conditions)
            tasks.append(
                Task(f"{_DECISION_KEY}/{name}", function, (), conditions, condition_key=condition_key)
            )
        condition_key = tasks[0].key if tasks else next(iter(conditions), None)
        model = {tensor_name: tensor_keys.get(tensor_name, BASE_INDEX) for tensor_name in self._tensor_names}
        tasks += self._passes.build_tasks({name: model}, condition_key)
        size, sample_count = self._plan.spec.feature_count, self._passes.sample_count
        seconds = _SECONDS_PER_PRODUCT * 8 * size * size * (sample_count + 2 * size)
        groups = split_evenly(self._indices, round(len(self._indices) * seconds / _TASK_SECONDS))
        for indices in groups:
            reads, keys = self._list_feature_sources(indices)
            tasks.append(
                Task(
                    f"{REGRESSIONS_PREFIX}{name}/{indices[0]}",
                    partial(self._fit_regressions, name, indices, condition_key),
                    reads,
                    (*filter(None, [condition_key]), *keys, *self._passes.task_keys[name]),
                    seconds * len(indices),
                    condition_key,
                    memory_bytes=4 * size * (8 * sample_count + 20 * size),
                )
            )
        return tasks

    def _list_models(self, indices: Iterable[int]) -> dict[str, TensorSources]:
        return {} if self._uploaded_key else {str(i): dict.fromkeys(self._tensor_names, i) for i in indices}

    def _list_feature_sources(
        self, indices: Sequence[int]
    ) -> tuple[tuple[TensorReference, ...], tuple[str, ...]]:
        """Return the reads and the dependencies for the features and the feature maps of inputs."""
        tensor_keys = (*filter(None, [self._uploaded_key]), *(TEST_KEYS if self._plan.has_base else ()))
        reads = tuple(TensorReference(index, key) for index in indices for key in tensor_keys)
        blinded = filter(self._may_be_blinded, indices)
        reads += tuple(
            TensorReference(i, key) for i in blinded for key in (NOISE_VARIANCE_KEY, *COVARIANCE_KEYS)
        )
        keys = (key for index in (BASE_INDEX, *indices) for key in self._passes.task_keys.get(str(index), ()))
        return reads, tuple(dict.fromkeys(keys))

    def _may_be_blinded(self, index: int) -> bool:
        """A member computes the features that it uploads before it adds noise."""
        has_noise = NOISE_VARIANCE_KEY in self._plan.inputs[index].keys
        return has_noise and self._plan.has_base and not self._uploaded_key

    def _is_blinded(self, context: TaskContext, index: int) -> bool:
        max_variance = self._parameters.max_noise_variance
        return (
            self._may_be_blinded(index)
            and float(context.read_tensor(index, NOISE_VARIANCE_KEY)) > max_variance
        )

    def _read_features(self, context: TaskContext, index: int) -> Array:
        """Return the float32 features of the base, if there is one, beside those of input ``index``."""
        if self._uploaded_key:
            return context.read_tensor(index, self._uploaded_key).astype(np.float32)
        indices = [BASE_INDEX, index] if self._plan.has_base else [index]
        return np.hstack([self._passes.read_features(context, str(item)) for item in indices])

    def _score_probe(self, context: TaskContext, index: int) -> float:
        """No feature map describes the effect of blinding noise, so any plausible reference is better."""
        read_tensor, features = partial(context.read_tensor, index), self._read_features(context, index)
        base_features = features[:, : features.shape[1] // 2]
        if self._is_blinded(context, index) and covers_class_statistics(read_tensor, base_features):
            return 1.0
        return measure_explained_variance(read_tensor, features, self._parameters.ridge)

    def _test_reference(self, probes: Sequence[int], context: TaskContext) -> Arrays:
        """Return an empty result unless the reference predicts the class means of the median probe."""
        values = [self._score_probe(context, index) for index in probes]
        median = statistics.median([value for value in values if not math.isnan(value)] or [0.0])
        return (
            {"explained_variance": np.array(median)}
            if median >= self._parameters.min_explained_variance
            else {}
        )

    def _fit_regressions(
        self, name: str, indices: Sequence[int], condition_key: str | None, context: TaskContext
    ) -> Arrays:
        """An input gets no regression if a model overflows on the reference inputs."""
        if condition_key and not context.get_result(condition_key):
            return {}
        targets, arrays = self._passes.read_features(context, name), Arrays()
        ridge = self._parameters.ridge if self._plan.has_base else self._parameters.independent_ridge
        for index in indices:
            regression = fit_regression(self._read_features(context, index), targets, ridge)
            weight = self._parameters.residual_variance_weight
            regression = regression._replace(covariance=weight * regression.covariance)
            if self._plan.has_base:
                regression = substitute_feature_map(partial(context.read_tensor, index), regression)
            if all(np.isfinite(array).all() for array in regression) and regression.matrix.any():
                digest = self._plan.inputs[index].digest
                arrays |= {f"{digest}/{field}": array for field, array in regression._asdict().items()}
        return arrays


def _combine_conditions(keys: Sequence[str], context: TaskContext) -> Arrays:
    return context.get_result(keys[0]) and context.get_result(keys[1])
