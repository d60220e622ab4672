"""Derives the strength of the merge's corrections, and the members' round momentum, from the inputs.

All of them gain most while local training still changes the predictions a lot, and hold the model back later.
Each member measures that as its accuracy gain: its own model's accuracy less the base's, on its own samples.
journal/design/adaptive-merge.md has the measurements.
"""

import statistics
from dataclasses import replace
from functools import partial

import numpy as np

from fedmerge.formats.mean_step import MOMENTUM_KEY
from fedmerge.formats.update_schema import ACCURACY_GAIN_KEY
from fedmerge.merge.graph import Arrays, MergePlan, Task, TaskContext, TensorReference
from fedmerge.merge.released.algorithms_1_2.parameters import ReleasedParameters

ADAPTATION_KEY = "adaptation"
_GAIN_STEP = 1 / 32
_MIN_ACTIVATION_SCALE_GAIN = 0.7
_MOMENTUM_STEP = 1 / 8  # The momentum is published, so it tells the median gain only coarsely.


def build_adaptation_tasks(plan: MergePlan) -> list[Task]:
    """Return the task ``ADAPTATION_KEY``, if a current input reports a gain."""
    reads = tuple(
        TensorReference(index, ACCURACY_GAIN_KEY)
        for index, summary in enumerate(plan.inputs)
        if ACCURACY_GAIN_KEY in summary.keys and not summary.is_carried
    )
    if not (plan.has_base and reads):
        return []
    return [Task(ADAPTATION_KEY, partial(_compute_median_gain, reads), reads)]


def _compute_median_gain(reads: tuple[TensorReference, ...], context: TaskContext) -> Arrays:
    gain = statistics.median(float(context.read_tensor(*read)) for read in reads)
    return {"gain": np.array(round(min(max(gain, _GAIN_STEP), 1.0) / _GAIN_STEP) * _GAIN_STEP)}


def adapt_parameters(parameters: ReleasedParameters, context: TaskContext) -> ReleasedParameters:
    """As the gain falls, move from the Kronecker solution to the mean, and trust the trained classifier."""
    gain = float(context.get_result(ADAPTATION_KEY)["gain"])
    return replace(
        parameters,
        input_damping=parameters.input_damping / gain,
        output_damping=parameters.output_damping / gain,
        activation_scale=parameters.activation_scale and gain >= _MIN_ACTIVATION_SCALE_GAIN,
        classifier_tolerance=parameters.classifier_tolerance * (1 - gain) * (1 - gain),
    )


def build_momentum_task(parameters: ReleasedParameters) -> Task:
    """Return the task whose result adds the next round's momentum to the mean step."""

    def compute_momentum(context: TaskContext) -> Arrays:
        gain = float(context.get_result(ADAPTATION_KEY)["gain"])
        momentum = min(parameters.min_momentum + parameters.momentum_per_gain * gain, 1.0)
        return {MOMENTUM_KEY: np.array(round(momentum / _MOMENTUM_STEP) * _MOMENTUM_STEP, np.float32)}

    return Task(MOMENTUM_KEY, compute_momentum, dependencies=(ADAPTATION_KEY,))
