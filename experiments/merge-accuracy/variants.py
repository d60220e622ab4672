# Runs against benchmarks/quality of release 0.1.0 (commit b3f9f77).
"""Rejected changes to the Kronecker merge. journal/design/merge-accuracy.md has the measurements.

``PYTHONPATH=. python experiments/merge-accuracy/variants.py TASK LEARNING_RATE VARIANT``
"""

import math
import sys
from dataclasses import replace

import numpy as np

from benchmarks.quality.runs import METHODS, Run
from benchmarks.quality.simulation import execute_run
from fedmerge.merge import builder
from fedmerge.merge.averaging import components
from fedmerge.merge.averaging.corrections import ActivationTarget
from fedmerge.merge.averaging.factors import InverseFactor
from fedmerge.merge.averaging.kronecker import KroneckerLayer
from fedmerge.merge.graph import BASE_INDEX, TensorReference


def list_reads_with_base(plan, component):
    base_reads = [TensorReference(BASE_INDEX, f"weight/{name}") for name in component.tensor_names]
    return (*components.list_component_reads(plan, component), *base_reads)


def fold_base(merge):
    names = (*merge._layer.tensor_names, *(merge._batch_norm.tensor_names if merge._batch_norm else ()))
    read_tensor = merge._inputs.context.read_tensor
    return merge._folded.fold_tensors({name: read_tensor(BASE_INDEX, f"weight/{name}") for name in names})


class ExtrapolatedLayer(KroneckerLayer):
    """Continue the step from the base along the directions in which the inputs hardly vary."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        minimize, damping = self._objective.minimize, self._parameters.input_damping
        self._objective.evaluate = lambda _: 0.0  # Only the terms of the corrections choose the candidate.

        def minimize_and_extrapolate(*solver_arguments):
            plain, value = minimize(*solver_arguments)
            inverse = InverseFactor(self._mean_input.add_damping(damping))
            step = 2 * damping * inverse.multiply_right(plain - fold_base(self))
            limit = 0.7 * math.sqrt(value / self._objective.compute_squared_norm(step))
            return plain + min(1, limit) * step, value

        self._objective.minimize = minimize_and_extrapolate


class AnchoredLayer(KroneckerLayer):
    """Move each unit's ratio of mean to deviation 70% of the way back to that of the base."""

    def _correct_hidden_layer(self, plain, plain_value):
        corrected, _ = super()._correct_hidden_layer(plain, plain_value)
        mean, variance = self._pooled.predict_outputs(corrected)
        base_mean, base_variance = self._pooled.predict_outputs(fold_base(self))
        mean += 0.7 * (base_mean * np.sqrt(variance / (base_variance + 1e-12)) - mean)
        target = ActivationTarget(mean, np.sqrt(variance), self._pooled)
        return target.match(corrected, self._folded.has_free_bias), target.compute_penalty


class FlatShareLayer(KroneckerLayer):
    """Weight the members by the square root of their sample counts."""

    def __init__(self, inputs, *arguments):
        shares = np.sqrt(inputs.shares)
        super().__init__(replace(inputs, shares=list(shares / shares.sum())), *arguments)


if __name__ == "__main__":
    variants = {"extrapolated": ExtrapolatedLayer, "anchored": AnchoredLayer, "flat-shares": FlatShareLayer}
    builder.list_component_reads = list_reads_with_base
    components.KroneckerLayer = variants[sys.argv[3]]
    run = Run(sys.argv[1], seed=2, learning_rate=float(sys.argv[2]), **METHODS["fedmerge"])
    print([round(100 * metrics["accuracy"], 1) for metrics in execute_run(run)["rounds"]])
