"""Shortens the step if no classifier can be predicted for the backbone that the full step would give.

    rejection  -+->  moves, change/<component>  ->  features of trial 0  -+->  trial/0  ->  trial 1 ...  step
                +->  classes  --------------------------------------------+

*Trial* n runs the base plus 2⁻ⁿ times the inputs' mean change on the checked reference inputs. Its result is
empty if that step is acceptable, and then so are those of all later trials.
journal/design/checked-features.md compares the alternatives.
"""

import math
import statistics
from collections.abc import Sequence
from dataclasses import replace
from functools import partial

import numpy as np

from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.averaging.class_statistics import list_classifier_reads
from fedmerge.merge.averaging.components import Component, list_component_reads, list_components
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.averaging.rebasing import is_trained
from fedmerge.merge.classifier.calibration import estimate_base_accuracy
from fedmerge.merge.classifier.layer import list_discriminant_reads
from fedmerge.merge.classifier.separation import PredictedClasses, predict_classes
from fedmerge.merge.graph import BASE_INDEX, Arrays, Task, TaskContext
from fedmerge.merge.kernels.floats import dot_all
from fedmerge.merge.mean_step import sum_changes
from fedmerge.merge.memory import estimate_separation_bytes
from fedmerge.merge.omission import is_omitted_by_all
from fedmerge.merge.outliers.labels import read_base_accuracy
from fedmerge.merge.preparation import InputPreparer, read_accepted_inputs
from fedmerge.merge.reference.errors import MOVES_KEY, REJECTION_KEY, PredictionCheck, compute_errors
from fedmerge.merge.reference.passes import ScaledChange
from fedmerge.merge.step import scale_changes

_CLASSES_KEY = "reference/classes"
_SECONDS_PER_ELEMENT = 1e-9
_SECONDS_PER_PRODUCT = 2e-11
_BYTES_PER_ELEMENT = 8


class StepSearch:
    """The last of ``tasks`` has the result of ``outliers``, with the final ``step``."""

    def __init__(self, check: PredictionCheck, outliers: Task) -> None:
        self._check, self._plan, self._outlier_key = check, check.plan, outliers.key
        self._parameters = check.rules.reference_parameters
        self._layer = check.plan.spec.layers_by_name[str(check.plan.spec.classifier)]
        self.tasks = [self._build_classes_task()]
        change_keys, keys = self._add_change_tasks(), [MOVES_KEY]
        for halving_count in range(self._parameters.max_halving_count):
            self._add_trial(halving_count, keys[-1], change_keys)
            keys.append(self.tasks[-1].key)
        function, dependencies = partial(self._shorten_step, keys[1:]), (outliers.key, *keys[1:])
        self.tasks.append(
            Task("reference/step", function, (), dependencies, likely_result=outliers.likely_result)
        )

    def _build_classes_task(self) -> Task:
        """Pooling the inputs' statistics takes seconds, and need not wait for the first trial's pass."""
        plan, size = self._plan, self._plan.spec.feature_count
        reads = [*list_classifier_reads(plan, self._layer), *list_discriminant_reads(plan, self._layer)]
        return Task(
            _CLASSES_KEY,
            self._predict_classes,
            tuple(read for read in reads if read.input_index >= 0),
            (REJECTION_KEY, self._outlier_key, *self._check.alignment_keys),
            _SECONDS_PER_PRODUCT * size * size * (8 * size + 512 * len(plan.inputs)),
            REJECTION_KEY,
            estimate_separation_bytes(plan.spec, len(plan.inputs)),
        )

    def _add_change_tasks(self) -> dict[str, str]:
        """Return the key of the task with the mean change of each trained tensor of the backbone."""
        plan, check, change_keys = self._plan, self._check, dict[str, str]()
        for component in list_components(plan.spec):
            tensors = (
                plan.spec.tensors_by_name[n] for n in component.tensor_names if n in check.tensor_names
            )
            sizes = {
                item.name: item.element_count for item in tensors if is_trained(item) and item.element_count
            }
            if self._layer in component.layers or is_omitted_by_all(plan, sizes):
                continue
            preparer = InputPreparer(plan, check.rules, check.alignment, self._outlier_key, component)
            task = Task(
                f"reference/change/{component.name}",
                partial(_average_changes, preparer, list(sizes)),
                list_component_reads(plan, component),
                (REJECTION_KEY, self._outlier_key, *preparer.alignment_keys),
                _SECONDS_PER_ELEMENT * len(plan.inputs) * sum(sizes.values()),
                REJECTION_KEY,
                _BYTES_PER_ELEMENT * sum(sizes.values()),
            )
            self.tasks.append(task)
            change_keys |= dict.fromkeys(sizes, task.key)
        return change_keys

    def _add_trial(self, halving_count: int, condition_key: str, change_keys: dict[str, str]) -> None:
        plan, check, name, fraction = (
            self._plan,
            self._check,
            f"trial/{halving_count}",
            1 / (1 << halving_count),
        )
        model = {
            item: ScaledChange(change_keys[item], fraction) if item in change_keys else BASE_INDEX
            for item in check.tensor_names
        }
        self.tasks += check.passes.build_merged_tasks(name, model, condition_key)
        keys = dict.fromkeys([condition_key, MOVES_KEY, self._outlier_key, *check.passes.task_keys[name]])
        function = partial(self._run_trial, name, fraction, condition_key)
        task = Task(f"reference/{name}", function, (), tuple(keys), condition_key=condition_key)
        if not halving_count:
            size = plan.spec.feature_count
            task = replace(
                task,
                dependencies=(*keys, _CLASSES_KEY),
                cost_seconds=_SECONDS_PER_PRODUCT * 16 * size * size * size,
                memory_bytes=estimate_separation_bytes(plan.spec, 1),
            )
        self.tasks.append(task)

    def _run_trial(self, name: str, fraction: float, condition_key: str, context: TaskContext) -> Arrays:
        """A shortened step must have errors far below the variance within classes.

        The inputs' feature maps describe the full step. Features do not move in proportion to the step, so
        a shorter one can be predicted only while it hardly moves them.
        """
        if not context.get_result(condition_key):
            return {}
        step = fraction * float(context.get_result(self._outlier_key)["step"])
        features = self._check.passes.read_features(context, name)
        if (errors := compute_errors(context, features, "aligned", step)) is None:
            is_accepted = False
        elif fraction == 1:
            is_accepted = self._accepts_full_step(context, errors)
        else:
            max_error = self._parameters.max_short_step_error * float(
                context.get_result(MOVES_KEY)["variance"]
            )
            is_accepted = dot_all(errors, errors) / len(errors) <= max_error
        return {} if is_accepted else {"is_rejected": np.array(True)}

    def _predict_classes(self, context: TaskContext) -> Arrays:
        """Return the fields of any ``PredictedClasses``, and the ``base_accuracy``."""
        if not context.get_result(REJECTION_KEY):
            return {}
        inputs = self._read_statistics(context)
        classes = predict_classes(inputs, self._layer, self._check.rules.classifier_parameters)
        return (
            classes._asdict() | {"base_accuracy": np.array(_estimate_base_accuracy(inputs))}
            if classes
            else {}
        )

    def _read_statistics(self, context: TaskContext) -> AlignedInputs:
        """Return the accepted inputs, with a view that scales only their feature maps."""
        check, outliers = self._check, context.get_result(self._outlier_key)
        inputs = read_accepted_inputs(self._plan, check.rules.parameters, outliers, context)
        indices = np.flatnonzero(outliers["weight_factors"]).tolist()
        inputs = replace(inputs, permutations=check.read_permutations(context, indices))
        return scale_changes(inputs, Component("", (), ()), outliers["weight_factors"][indices].tolist())

    def _accepts_full_step(self, context: TaskContext, errors: Array) -> bool:
        """The more accurate the base is, the smaller the errors must be.

        A poor base has little to lose, and its backbone improves only with full steps. But errors that far
        exceed the variance within classes leave a predicted classifier near chance.
        """
        if not (result := context.get_result(_CLASSES_KEY)):
            return True
        classes = PredictedClasses(*(result[name] for name in PredictedClasses._fields))
        parameters, variance, accuracy = (
            self._parameters,
            float(classes.variance),
            float(result["base_accuracy"]),
        )
        error = dot_all(errors, errors) / len(errors)
        is_bounded = (
            context.get_result(MOVES_KEY)["is_measured"] or error <= parameters.max_full_step_error * variance
        )
        limit = parameters.error_per_squared_odds * (1 - accuracy) * (1 - accuracy) * variance
        if error <= parameters.safe_error * variance or (is_bounded and error * accuracy * accuracy <= limit):
            return True
        separation = classes.measure_separation(errors, self._check.rules.classifier_parameters)
        return separation >= parameters.safe_separation

    def _shorten_step(self, keys: Sequence[str], context: TaskContext) -> Arrays:
        result, halving_count = (
            context.get_result(self._outlier_key),
            sum(bool(context.get_result(k)) for k in keys),
        )
        return result | {"step": np.array(float(result["step"]) / (1 << halving_count))}


def _average_changes(preparer: InputPreparer, names: Sequence[str], context: TaskContext) -> Arrays:
    """Return the inputs' mean change of the tensors ``names``, with the step of the earlier stages."""
    if not context.get_result(REJECTION_KEY):
        return {}
    inputs = preparer.read_inputs(context, is_aligned=True)

    def average_change(name: str) -> Array:
        change = sum_changes(inputs, inputs.indices, name) * np.float32(inputs.step)
        return change.reshape(inputs.get_tensor_spec(name).shape).astype(NUMPY_DTYPES["BF16"])

    return {WEIGHT_PREFIX + name: average_change(name) for name in names}


def _estimate_base_accuracy(inputs: AlignedInputs) -> float:
    """Return 0 without a measurement.

    The estimate assumes that large logits are confident, which those of an untrained head are not. So twice
    the lower bound limits it.
    """
    bounds = [read_base_accuracy(inputs.plan, inputs.context, index) for index in inputs.indices]
    bound = statistics.median([value for value in bounds if value > 0] or [0.0])
    accuracy = estimate_base_accuracy(inputs)
    return bound if math.isnan(accuracy) else max(min(accuracy, 2 * bound, 1.0), 0.0)
