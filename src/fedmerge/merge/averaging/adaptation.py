"""Derives the strength of the Kronecker weighting and of the pooled classifier from the inputs.

Both gain most while local training still changes the predictions a lot, and hold the model back later. Each
member measures that as its accuracy gain: its own model's accuracy less the base's, on its own samples.
"""

import statistics
from dataclasses import replace
from functools import partial

import numpy as np

from fedmerge.formats.update_schema import ACCURACY_GAIN_KEY
from fedmerge.merge.averaging.parameters import AveragingParameters
from fedmerge.merge.graph import Arrays, MergePlan, Task, TaskContext, TensorReference

ADAPTATION_KEY = "adaptation"
_GAIN_STEP = 1 / 32


def build_adaptation_tasks(plan: MergePlan, parameters: AveragingParameters) -> list[Task]:
    """Return the task ``ADAPTATION_KEY``, if the algorithm adapts and a current input reports a gain."""
    reads = tuple(
        TensorReference(index, ACCURACY_GAIN_KEY)
        for index, summary in enumerate(plan.inputs)
        if ACCURACY_GAIN_KEY in summary.keys and not summary.is_carried
    )
    if not (parameters.adapt_to_training and plan.has_base and reads):
        return []
    return [Task(ADAPTATION_KEY, partial(_compute_median_gain, reads), reads)]


def _compute_median_gain(reads: tuple[TensorReference, ...], context: TaskContext) -> Arrays:
    gain = statistics.median(float(context.read_tensor(*read)) for read in reads)
    return {"gain": np.array(round(min(max(gain, _GAIN_STEP), 1.0) / _GAIN_STEP) * _GAIN_STEP)}


def adapt_parameters(parameters: AveragingParameters, context: TaskContext) -> AveragingParameters:
    """Divide the dampings by the median gain, and multiply the classifier weight by it."""
    gain = float(context.get_result(ADAPTATION_KEY)["gain"])
    return replace(
        parameters,
        input_damping=parameters.input_damping / gain,
        output_damping=parameters.output_damping / gain,
        classifier_weight=max(parameters.max_classifier_weight * gain, parameters.min_classifier_weight),
    )
