"""Rejected rules of journal/design/solver-step.md. From the repository root:

PYTHONPATH=. python experiments/solver-step/merge_variants.py TASK VARIANT ROUND_COUNT
"""

import sys
from dataclasses import replace

import numpy as np

from benchmarks.quality import runs, settings
from fedmerge.merge.released.algorithm_3 import Algorithm3Rules
from fedmerge.merge.released.averaging.extrapolation import ExtrapolatedLayer


def override_parameters(**overrides):
    class Variant(ExtrapolatedLayer):
        def _adapt_parameters(self):
            return replace(super()._adapt_parameters(), **overrides)

    return Variant


class UniformDamping(ExtrapolatedLayer):
    """Damps the first layer like the others."""

    @property
    def _damping_factor(self):
        return self._folded.compute_norm_ratio() ** 2


class NoShrinkage(ExtrapolatedLayer):
    def _shrink_solution(self, plain):
        return plain.copy()


class DoubleExtrapolation(ExtrapolatedLayer):
    def _compute_extrapolation(self, plain):
        return np.float32(2) * super()._compute_extrapolation(plain)


VARIANTS = {
    "default": ExtrapolatedLayer,
    "no-shrinkage": NoShrinkage,
    "one-step": override_parameters(max_solver_step_count=1),
    "no-input-factor": override_parameters(input_damping=1e6),
    "no-gradient-factor": override_parameters(output_damping=1e6),
    "extrapolated-mean": override_parameters(max_solver_step_count=0),
    "no-activation-scale": override_parameters(activation_scale=False),
    "uniform-damping": UniformDamping,
    "double-extrapolation": DoubleExtrapolation,
}

if __name__ == "__main__":
    task, variant, round_count = sys.argv[1:]
    Algorithm3Rules.kronecker_layer_type = VARIANTS[variant]
    for metrics in runs.execute_run(
        settings.create_tuned_run(task, "fedmerge", round_count=int(round_count))
    ):
        print({key: round(100 * metrics[key]["accuracy"], 1) for key in ("exact", "plain_mean_exact")})
