"""Checks the predicted features on a sample of the reference inputs, if the decision rejects the regression.

    decision  ->  rejection  ->  features of the base and the inputs  ->  moves  --+->  errors
                                       a candidate's backbone  ->  its features  --+

The prediction assumes that the merged features are the mean of the inputs' features. The *errors* are their
differences from that mean, which a reference shows even if it is unlike the members' data.

If the updates of a large backbone hold no features, there is no decision, and nodes run every input.
"""

import statistics
from collections.abc import Sequence
from functools import partial

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS, NOISE_VARIANCE_KEY
from fedmerge.merge.alignment import Alignment
from fedmerge.merge.averaging.factors import take_columns
from fedmerge.merge.classifier.prediction import ERRORS_PREFIX
from fedmerge.merge.graph import BASE_INDEX, Arrays, MergePlan, Task, TaskContext, TensorReference
from fedmerge.merge.outliers.evidence import MAX_MAGNITUDE
from fedmerge.merge.permutation import (
    Permutations,
    compute_column_index,
    find_common_permutations,
    get_tensor_groups,
)
from fedmerge.merge.preparation import read_accepted_inputs
from fedmerge.merge.reference.passes import ForwardPasses, TensorSources, split_evenly
from fedmerge.merge.reference.regression import COVARIANCE_KEYS, is_near_class_statistics, read_variance
from fedmerge.merge.reference.tasks import (
    Measurement,
    combine_conditions,
    get_uploaded_key,
    list_measured_inputs,
)
from fedmerge.merge.rules import MergeRules
from fedmerge.merge.shares import normalize_weights

MOVES_KEY = "reference/moves"
"""Its result has the ``base`` features (N, D), the inputs' mean move from them in each unit order, and the
``variance`` of the members' data within classes, in the base's features."""
REJECTION_KEY = "reference/rejection"
"""Its result is empty if the regression is reliable, so that nothing is checked."""


def list_checked_inputs(plan: MergePlan, rules: MergeRules) -> list[int]:
    """Return the inputs from the round's base whose features are uploaded, or that nodes can run.

    A blinded update of a large backbone lacks the weights that its feature map describes.
    """
    if not (plan.has_base and rules.reference_parameters.checked_sample_count):
        return []
    indices = list_measured_inputs(plan)
    if not indices and not any(NOISE_VARIANCE_KEY in item.keys for item in plan.inputs):
        indices = list_measured_inputs(plan, requires_uploaded_features=False)
    return [index for index in indices if not plan.inputs[index].age]


class PredictionCheck:
    """``plan`` must have checked inputs. ``tasks`` are those that all candidates share."""

    def __init__(
        self,
        plan: MergePlan,
        rules: MergeRules,
        alignment: Alignment,
        measurement: Measurement | None,
        outlier_key: str,
    ) -> None:
        assert plan.spec.backbone is not None
        self.plan, self.rules, self.alignment = plan, rules, alignment
        self.tensor_names, self._measurement = plan.spec.backbone.tensor_names, measurement
        self._uploaded_key = get_uploaded_key(plan) if measurement else None
        self.indices, self._outlier_key = list_checked_inputs(plan, rules), outlier_key
        parameters = rules.reference_parameters
        sample_count = parameters.checked_sample_count
        if not measurement:
            affordable_count = parameters.max_input_sample_total // len(self.indices)
            sample_count = min(sample_count, max(affordable_count, parameters.min_checked_sample_count))
        file_key = measurement.file_key if measurement else None
        self.passes = ForwardPasses(plan, outlier_key, sample_count, file_key, parameters.min_packed_cost)
        self._weight = plan.spec.tensors_by_name[plan.spec.class_tensor_names[0]]
        self._groups = get_tensor_groups([self._weight])
        self.alignment_keys = alignment.get_dependencies(self._groups)
        models = {
            f"checked/{index}": dict.fromkeys(self.tensor_names, index)
            for index in ([] if self._uploaded_key else [BASE_INDEX, *self.indices])
        }
        passes = self.passes.build_tasks(models, REJECTION_KEY)
        keys = filter(None, (self._uploaded_key, CLASS_STATISTIC_KEYS.means, *COVARIANCE_KEYS))
        decision_keys = (str(measurement.decision_key),) if measurement else ()
        self.tasks = [
            Task(REJECTION_KEY, partial(self._assess_decision, decision_keys), dependencies=decision_keys),
            *passes,
            Task(
                MOVES_KEY,
                self._average_moves,
                tuple(TensorReference(index, key) for key in keys for index in self.indices),
                (REJECTION_KEY, outlier_key, *self.alignment_keys, *(task.key for task in passes)),
                condition_key=REJECTION_KEY,
            ),
        ]

    def build_candidate_tasks(
        self,
        order: str,
        tensor_keys: TensorSources,
        step_key: str,
        condition_key: str | None = None,
    ) -> list[Task]:
        """Like ``Measurement.build_candidate_tasks``, which any measurement must have run for ``order``.

        The result of ``step_key`` has the final ``step``. A measured candidate needs no second pass. In
        ``order``, a slash and the name of a model may follow the unit order.
        """
        tasks, name = [], f"checked/{order}"
        if condition_key:
            conditions = (condition_key, MOVES_KEY)
            function = partial(combine_conditions, conditions)
            tasks.append(Task(f"{MOVES_KEY}/{order}", function, (), conditions, condition_key=condition_key))
        condition_key = tasks[0].key if tasks else MOVES_KEY
        function, pass_key = partial(_require_pass, condition_key), f"reference/unmeasured/{order}"
        tasks.append(Task(pass_key, function, (), (condition_key,), condition_key=condition_key))
        model: TensorSources = {item: tensor_keys.get(item, BASE_INDEX) for item in self.tensor_names}
        tasks += self.passes.build_merged_tasks(name, model, pass_key)

        def measure_candidate(context: TaskContext) -> Arrays:
            if not context.get_result(condition_key):
                return {}
            if not self._measurement or context.get_result(pass_key):
                features = self.passes.read_features(context, name)
            else:
                features = self._measurement.passes.read_features(context, order)[: self.passes.sample_count]
            step = float(context.get_result(step_key)["step"])
            errors = compute_errors(context, features, order.partition("/")[0], step)
            return {} if errors is None else {"errors": errors}

        measured_keys = self._measurement.passes.task_keys[order] if self._measurement else ()
        feature_keys = (*self.passes.task_keys[name], *measured_keys)
        dependencies = tuple(dict.fromkeys([condition_key, MOVES_KEY, pass_key, step_key, *feature_keys]))
        task = Task(ERRORS_PREFIX + order, measure_candidate, (), dependencies, condition_key=condition_key)
        return [*tasks, task]

    def read_permutations(self, context: TaskContext, indices: Sequence[int]) -> list[Permutations]:
        """Return the permutations that align the features, in a task that depends on ``alignment_keys``."""
        return [self.alignment.read_permutations(context, index, self._groups) for index in indices]

    def _assess_decision(self, decision_keys: Sequence[str], context: TaskContext) -> Arrays:
        """Return an empty result if the regression is reliable, and otherwise whether it ``is_measured``."""
        decision, minimum = (
            context.get_result(decision_keys[0]) if decision_keys else {},
            self.rules.reference_parameters.reliable_explained_variance,
        )
        return (
            {}
            if decision and decision["explained_variance"] >= minimum
            else {"is_measured": np.array(bool(decision))}
        )

    def _read_features(self, context: TaskContext, index: int) -> Sequence[Array]:
        """Return the float32 features of the base, and those of input ``index`` in its own unit order."""
        if not self._uploaded_key:
            return [self.passes.read_features(context, f"checked/{item}") for item in (BASE_INDEX, index)]
        features = context.read_tensor(index, self._uploaded_key, slice(0, self.passes.sample_count))
        return np.split(features.astype(np.float32), 2, axis=1)

    def _average_moves(self, context: TaskContext) -> Arrays:
        """The result is empty if the reference gives features of another scale than the members' data."""
        if not context.get_result(REJECTION_KEY):
            return {}
        outliers = context.get_result(self._outlier_key)
        accepted = np.flatnonzero(outliers["weight_factors"]).tolist()
        all_shares = read_accepted_inputs(self.plan, self.rules.parameters, outliers, context).shares
        shares = dict(zip(accepted, all_shares, strict=True))
        if not (indices := [index for index in self.indices if index in shares]):
            return {}
        permutations = dict(zip(accepted, self.read_permutations(context, accepted), strict=True))
        common = find_common_permutations(list(permutations.values()))
        base, aligned, unaligned = np.zeros((3, self.passes.sample_count, self._weight.shape[1]), np.float32)
        for index, share in zip(indices, normalize_weights([shares[i] for i in indices]), strict=True):
            base_features, features = self._read_features(context, index)
            if not (_is_in_range(base_features) and _is_in_range(features)):
                return {}
            base += np.float32(share) * base_features
            for total, orders in ((aligned, permutations[index]), (unaligned, common)):
                total += np.float32(share) * take_columns(
                    features, compute_column_index(self._weight, orders)
                )
        probes = [part[0] for part in split_evenly(indices, self.rules.reference_parameters.probe_count)]
        near_count = sum(is_near_class_statistics(partial(context.read_tensor, i), base) for i in probes)
        moves = {"base": base, "aligned": aligned - base, "unaligned": unaligned - base}
        variances = [read_variance(partial(context.read_tensor, index)) for index in probes]
        moves |= context.get_result(REJECTION_KEY)
        moves["variance"] = np.array(statistics.median(variances))
        return moves if 2 * near_count > len(probes) else {}


def compute_errors(context: TaskContext, features: Array, order: str, step: float) -> Array | None:
    """Return the float32 errors (N, D) of a model's ``features``, or None if it overflows."""
    moves = context.get_result(MOVES_KEY)
    with np.errstate(over="ignore", invalid="ignore"):
        errors: Array = features - moves["base"] - np.float32(step) * moves[order]
    return errors if _is_in_range(errors) else None


def _require_pass(moves_key: str, context: TaskContext) -> Arrays:
    """Return an empty result unless there are moves and the candidate has no measured features."""
    moves = context.get_result(moves_key)
    return {"is_required": np.array(True)} if moves and not moves["is_measured"] else {}


def _is_in_range(features: Array) -> bool:
    """Return whether float32 sums of the products of ``features`` stay finite."""
    return bool((np.abs(features) < MAX_MAGNITUDE).all())
