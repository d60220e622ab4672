"""The measurement as tasks, whose keys all start with ``reference/``.

    features of the base and the probes  ->  decision  ->  features of the other inputs  --+->  regressions
                     a candidate's backbone  -----------+->  features of the candidate  ----+

If the decision's result is empty, so are all later ones, and ``errors.py`` checks the prediction instead.
"""

from collections.abc import Iterable, Sequence
from functools import partial

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.reference import MAX_FEATURE_COUNT, get_features_key, has_large_backbone
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS, FEATURE_MAP_KEYS, NOISE_VARIANCE_KEY
from fedmerge.merge.alignment import Alignment
from fedmerge.merge.graph import BASE_INDEX, Arrays, MergePlan, Task, TaskContext, TensorReference
from fedmerge.merge.omission import is_omitted_by_all
from fedmerge.merge.reference.diversity import build_diversity_tasks
from fedmerge.merge.reference.parameters import ReferenceParameters
from fedmerge.merge.reference.passes import ForwardPasses, TensorSources, split_evenly
from fedmerge.merge.reference.regression import (
    COVARIANCE_KEYS,
    TEST_KEYS,
    ProbeScore,
    Regression,
    covers_class_statistics,
    factorize_sources,
    fit_regression,
    measure_explained_variance,
    pool_scores,
    substitute_feature_map,
)
from fedmerge.merge.reference.shared_classes import SharedClassTest

REGRESSIONS_PREFIX = "reference/regressions/"
LATE_SUFFIX = "-late"
"""After a late input's digest, it names the regression of the base's features on those of that input."""
DECISION_KEY = "reference/decision"
_SECONDS_PER_PRODUCT = 2e-11
_TASK_SECONDS = 0.1


def list_measured_inputs(plan: MergePlan, requires_uploaded_features: bool = True) -> list[int]:
    """Return the inputs that get a regression; none unless three quarters of the current ones do."""
    backbone = plan.spec.backbone
    if (
        not backbone
        or plan.spec.classifier is None
        or plan.spec.feature_count > MAX_FEATURE_COUNT
        or is_omitted_by_all(plan, backbone.tensor_names)
    ):
        return []
    described = [
        index
        for index, item in enumerate(plan.inputs)
        if CLASS_STATISTIC_KEYS.means in item.keys and (plan.has_base or not item.age)
    ]
    uploaded_key = get_uploaded_key(plan) if requires_uploaded_features else None
    indices = [
        index
        for index in described
        if (FEATURE_MAP_KEYS.slopes in plan.inputs[index].keys) == (plan.get_base_index(index) is not None)
        and (uploaded_key is None or uploaded_key in plan.inputs[index].keys)
    ]
    measured_count, count = (sum(not plan.inputs[i].age for i in items) for items in (indices, described))
    return indices if 4 * measured_count >= 3 * count else []


def get_uploaded_key(plan: MergePlan) -> str | None:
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
    """``plan`` must have measured inputs. ``tasks`` are those that all candidates share.

    ``decision_key`` is None if nothing can test the reference. ``file_key`` names the test of the operator's
    file, if there is one.
    """

    def __init__(
        self, plan: MergePlan, alignment: Alignment, outlier_key: str, parameters: ReferenceParameters
    ) -> None:
        assert plan.spec.backbone is not None
        self._plan, self._parameters, self._outlier_key = plan, parameters, outlier_key
        self.tensor_names, self._uploaded_key = plan.spec.backbone.tensor_names, get_uploaded_key(plan)
        self._indices = list_measured_inputs(plan)
        self.tasks = build_diversity_tasks(plan, outlier_key, self._indices, self._uploaded_key, parameters)
        self.file_key, self.decision_key = self.tasks[-1].key if self.tasks else None, None
        self.passes = ForwardPasses(
            plan, outlier_key, file_key=self.file_key, min_packed_cost=parameters.min_packed_cost
        )
        self.tasks += self.passes.build_shared_tasks()
        current = [index for index in self._indices if not plan.inputs[index].age]
        self._base_source = current[0] if self._uploaded_key and current else None
        testable = [index for index in self._indices if plan.get_base_index(index) is not None]
        if probes := [part[0] for part in split_evenly(testable, parameters.probe_count)]:
            self._add_passes([] if self._uploaded_key else self._list_models(probes))
            reads, keys = self._list_feature_sources(probes)
            keys += (self.file_key,) if self.file_key else ()
            self.tasks.append(Task(DECISION_KEY, partial(self._test_reference, probes), reads, keys))
            self.decision_key = DECISION_KEY
        elif not plan.has_base and len(self._indices) > 1 and parameters.min_fine_tuned_cosine <= 1:
            probes = [part[0] for part in split_evenly(self._indices, parameters.probe_count)]
            self._add_passes(probes)
            test = SharedClassTest(plan, alignment, self.passes, probes, parameters)
            self.tasks.append(test.build_task(DECISION_KEY))
            self.decision_key = DECISION_KEY
        models = [BASE_INDEX] if plan.has_base and self._base_source is None else []
        self._add_passes(models if self._uploaded_key else [*models, *self._list_models(self._indices)])
        is_costly = self._uploaded_key and plan.spec.backbone_cost >= parameters.min_packed_cost
        self._factor_keys = {index: f"reference/factor/{index}" for index in current if is_costly}
        self.tasks += map(self._build_factor_task, self._factor_keys)

    def is_accepted(self, context: TaskContext) -> bool:
        """Return whether the candidates are measured, in a task that depends on any ``decision_key``."""
        return self.decision_key is None or bool(context.get_result(self.decision_key))

    def build_candidate_tasks(
        self, name: str, tensor_keys: TensorSources, condition_key: str | None = None
    ) -> list[Task]:
        """Return the tasks that measure the candidate ``name``.

        A tensor is that of the first result of its ``tensor_keys`` that is not empty, or else the base's.
        """
        tasks, conditions = [], tuple(filter(None, [condition_key, self.decision_key]))
        if len(conditions) > 1:
            function = partial(combine_conditions, conditions)
            tasks.append(
                Task(f"{DECISION_KEY}/{name}", function, (), conditions, condition_key=condition_key)
            )
        condition_key = tasks[0].key if tasks else next(iter(conditions), None)
        model = {tensor_name: tensor_keys.get(tensor_name, BASE_INDEX) for tensor_name in self.tensor_names}
        tasks += self.passes.build_merged_tasks(name, model, condition_key)
        size, sample_count = self._plan.spec.feature_count, self.passes.sample_count
        seconds = _SECONDS_PER_PRODUCT * 8 * size * size * (sample_count + 2 * size)
        groups = split_evenly(self._indices, round(len(self._indices) * seconds / _TASK_SECONDS))
        for indices in groups:
            reads, keys = self._list_feature_sources(indices)
            keys += tuple(self._factor_keys[index] for index in indices if index in self._factor_keys)
            if any(self._plan.inputs[index].age for index in indices):
                base_reads, base_keys = self._list_base_sources()
                reads, keys = tuple(dict.fromkeys(reads + base_reads)), tuple(dict.fromkeys(keys + base_keys))
            tasks.append(
                Task(
                    f"{REGRESSIONS_PREFIX}{name}/{indices[0]}",
                    partial(self._fit_regressions, name, indices, condition_key),
                    reads,
                    (*filter(None, [condition_key]), *keys, *self.passes.task_keys[name], self._outlier_key),
                    seconds * len(indices),
                    condition_key,
                    memory_bytes=4 * size * (8 * sample_count + 20 * size),
                )
            )
        return tasks

    def _build_factor_task(self, index: int) -> Task:
        """The factor need not wait for the pass. Its task also brings the input's chunks to the node."""

        def compute_factor(context: TaskContext) -> Arrays:
            if not self.is_accepted(context):
                return {}
            return {"factor": factorize_sources(self._read_features(context, index), self._parameters.ridge)}

        size, sample_count = self._plan.spec.feature_count, self.passes.sample_count
        return Task(
            self._factor_keys[index],
            compute_factor,
            self._list_feature_sources([index])[0],
            tuple(filter(None, [self.decision_key])),
            _SECONDS_PER_PRODUCT * 4 * size * size * (sample_count + 2 * size),
            self.decision_key,
            4 * size * (6 * sample_count + 20 * size),
        )

    def _list_models(self, indices: Sequence[int]) -> list[int]:
        """Return the bases that the inputs ``indices`` were trained from, and then ``indices``."""
        bases = dict.fromkeys(map(self._plan.get_base_index, indices))
        return [*(index for index in bases if index is not None), *indices]

    def _add_passes(self, indices: Iterable[int]) -> None:
        """Add a pass for each of the models ``indices`` that has none yet."""
        models: dict[str, TensorSources] = {
            str(index): dict.fromkeys(self.tensor_names, index)
            for index in indices
            if str(index) not in self.passes.task_keys
        }
        self.tasks += self.passes.build_tasks(models, self.decision_key)

    def _list_base_sources(self) -> tuple[tuple[TensorReference, ...], tuple[str, ...]]:
        """Return the reads and the dependencies of ``_read_base_features``."""
        if self._base_source is None:
            return (), tuple(self.passes.task_keys[str(BASE_INDEX)])
        return (TensorReference(self._base_source, str(self._uploaded_key)),), ()

    def _read_base_features(self, context: TaskContext) -> Array:
        if self._base_source is None:
            return self.passes.read_features(context, str(BASE_INDEX))
        return self._read_features(context, self._base_source)[:, : self._plan.spec.feature_count]

    def _list_feature_sources(
        self, indices: Sequence[int]
    ) -> tuple[tuple[TensorReference, ...], tuple[str, ...]]:
        """Return the reads and the dependencies for the features and the feature maps of inputs."""
        reads = tuple(
            TensorReference(index, key)
            for index in indices
            for key in (self._uploaded_key, *(TEST_KEYS if self._has_own_base(index) else ()))
            if key
        )
        reads += tuple(TensorReference(i, NOISE_VARIANCE_KEY) for i in filter(self._may_be_blinded, indices))
        covered = (index for index in indices if self._may_be_blinded(index) or self._is_late_pass(index))
        reads += tuple(TensorReference(index, key) for index in covered for key in COVARIANCE_KEYS)
        models = () if self._uploaded_key else self._list_models(indices)
        return reads, tuple(dict.fromkeys(key for i in models for key in self.passes.task_keys[str(i)]))

    def _has_own_base(self, index: int) -> bool:
        return self._plan.get_base_index(index) is not None

    def _is_late_pass(self, index: int) -> bool:
        """Return whether nodes run this input's model, and its base is older than the round's."""
        return self._plan.inputs[index].age > 0 and not self._uploaded_key

    def _may_be_blinded(self, index: int) -> bool:
        """A member computes the features that it uploads before it adds noise."""
        has_noise = NOISE_VARIANCE_KEY in self._plan.inputs[index].keys
        return has_noise and self._has_own_base(index) and not self._uploaded_key

    def _is_blinded(self, context: TaskContext, index: int) -> bool:
        max_variance = self._parameters.max_noise_variance
        return (
            self._may_be_blinded(index)
            and float(context.read_tensor(index, NOISE_VARIANCE_KEY)) > max_variance
        )

    def _read_features(self, context: TaskContext, index: int) -> Array:
        """Return the float32 features of input ``index``, after those of its own base if it has one."""
        if self._uploaded_key:
            return context.read_tensor(index, self._uploaded_key).astype(np.float32)
        return np.hstack([self.passes.read_features(context, str(i)) for i in self._list_models([index])])

    def _score_probe(self, context: TaskContext, index: int) -> ProbeScore:
        """No feature map describes blinding noise or a newer base, so any plausible reference is better."""
        read_tensor, features = partial(context.read_tensor, index), self._read_features(context, index)
        needs_reference = self._is_blinded(context, index) or self._is_late_pass(index)
        if needs_reference and covers_class_statistics(read_tensor, features[:, : features.shape[1] // 2]):
            return ProbeScore(1.0)
        return measure_explained_variance(read_tensor, features, self._parameters.ridge)

    def _test_reference(self, probes: Sequence[int], context: TaskContext) -> Arrays:
        """Return an empty result unless the reference predicts the class means of the median probe."""
        if self._uploaded_key and self.file_key and not context.get_result(self.file_key):
            return {}  # Members have no features on the default inputs, which otherwise replace the file.
        median = pool_scores([self._score_probe(context, index) for index in probes])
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
        targets, arrays = self.passes.read_features(context, name), Arrays()
        # The ridge shrinks toward the part of the base's features that a short step leaves in the targets.
        step = float(context.get_result(self._outlier_key)["step"])
        prior = 1 - step if self._parameters.shrinks_toward_base else 0.0
        for index in indices:
            digest = self._plan.inputs[index].digest
            if self._plan.inputs[index].age:
                base_features = self._read_base_features(context)
                regressions = {
                    digest: self._fit_regression(base_features, targets, self._parameters.ridge, prior),
                    digest + LATE_SUFFIX: self._fit_input_regression(context, index, base_features),
                }
            else:
                regressions = {digest: self._fit_input_regression(context, index, targets, prior)}
            if all(all(np.isfinite(a).all() for a in r) and r.matrix.any() for r in regressions.values()):
                arrays |= {f"{k}/{f}": a for k, r in regressions.items() for f, a in r._asdict().items()}
        return arrays

    def _fit_regression(
        self, sources: Array, targets: Array, ridge: float, prior: float = 0.0, factor: Array | None = None
    ) -> Regression:
        """The ridge shrinks toward ``prior`` times the first columns of ``sources``."""
        size = targets.shape[1]
        regression = fit_regression(
            sources, targets - np.float32(prior) * sources[:, :size] if prior else targets, ridge, factor
        )
        if prior:
            regression.matrix[np.diag_indices(size)] += np.float32(prior)
        weight = self._parameters.residual_variance_weight
        return regression._replace(covariance=weight * regression.covariance)

    def _fit_input_regression(
        self, context: TaskContext, index: int, targets: Array, prior: float = 0.0
    ) -> Regression:
        """Return a regression on the features of the input's statistics, and on its map's residuals."""
        features, parameters = self._read_features(context, index), self._parameters
        if not self._has_own_base(index):
            return self._fit_regression(features, targets, parameters.independent_ridge)
        factor = (
            context.get_result(self._factor_keys[index])["factor"] if index in self._factor_keys else None
        )
        regression = self._fit_regression(features, targets, parameters.ridge, prior, factor)
        return substitute_feature_map(partial(context.read_tensor, index), regression)


def combine_conditions(keys: Sequence[str], context: TaskContext) -> Arrays:
    return context.get_result(keys[0]) and context.get_result(keys[1])
