"""Selects each method's optimizer and hyperparameters, by the same search for every method.

For each optimizer, the search scores a point and its neighbors at a factor of 2 in each hyperparameter, and
moves to the best until that is the center. The selected value is therefore never at the edge of its grid.
A baseline then also tries ``ALTERNATIVE_LOSS`` and ``ALTERNATIVE_MOMENTUM``; fedmerge keeps its defaults.
"""

import math
from dataclasses import dataclass, replace
from functools import partial
from statistics import mean

from benchmarks.quality.runs import METHODS, Run

TUNING_SEED = 0
TUNED_FIELDS = ("learning_rate", "proximal_weight", "server_learning_rate")
ALTERNATIVE_LOSS = {"prior_offset": 0.1, "margin": 2.0}
ALTERNATIVE_MOMENTUM = 0.8


@dataclass(frozen=True)
class TuningPlan:
    """The learning rates at which the search starts, and the length of its runs."""

    adamw_rate: float
    sgd_rate: float
    round_count: int = 4
    tries_frozen_statistics: bool = False


TUNING_PLANS = {
    "fine-grained-resnet": TuningPlan(0.002, 0.1),
    "shelf-resnet": TuningPlan(0.008, 0.1, 12),
    "synthetic-mlp": TuningPlan(0.002, 0.2, 12),
    "fashion-cnn": TuningPlan(0.002, 0.02, 12),
    "shelf-vit": TuningPlan(0.004, 0.1, 12),
    "large-catalog": TuningPlan(0.002, 0.4),
    "fashion-pretrained": TuningPlan(0.001, 0.02, tries_frozen_statistics=True),
    "pretrained-vit": TuningPlan(0.0002, 0.005),
    "shelf-resnet-long": TuningPlan(0.004, 0.05),
}
# These take the settings of a task with the same model and images, or of the method that they modify.
TASK_SOURCES = {"absent-members": "fine-grained-resnet", "late-members": "fine-grained-resnet"}
METHOD_SOURCES = {"fedmerge-algorithm-1": "fedmerge", "fedmerge-cross-entropy": "fedmerge"}


def list_initial_runs(task, method):
    plan = TUNING_PLANS[task]
    fields = {"task": task, "seed": TUNING_SEED, "round_count": plan.round_count} | METHODS[method]
    runs = [
        Run(optimizer="adamw", learning_rate=plan.adamw_rate, **fields),
        Run(optimizer="sgd", learning_rate=plan.sgd_rate, **fields),
    ]
    if method == "scaffold":  # With SGD the two targets are nearly the same update.
        runs.append(replace(runs[0], correction_target="weights"))
    if plan.tries_frozen_statistics:
        runs += [replace(run, has_frozen_statistics=True) for run in runs]
    return runs


def compute_score(cache, run):
    """Return the mean accuracy of round 4 and the last round; for members alone, on their own classes."""
    rounds = cache.load_rounds(run)
    if run.algorithm == "alone":
        return mean(rounds[0].get("own_accuracies", [0.0]))
    return mean([rounds[:4][-1]["accuracy"], rounds[-1]["accuracy"]])


def search_grid(cache, center, leading_score):
    """Return the best run from ``center`` on, and the runs that the search needs to continue, if any.

    The search stops early if twice the gain of its last move would leave it below ``leading_score``.
    """
    while True:
        runs = [center] + [
            replace(center, **{name: getattr(center, name) * factor})
            for name in TUNED_FIELDS
            for factor in (0.5, 2)
            if getattr(center, name)
        ]
        if missing_runs := [run for run in runs if cache.load_rounds(run) is None]:
            return center, missing_runs
        scores = {run: compute_score(cache, run) for run in runs}
        best = max(scores, key=scores.get)
        if scores[best] == 0 and center.learning_rate > 1e-6:  # All diverged.
            best = runs[1]
        elif best == center or 3 * scores[best] - 2 * scores[center] < leading_score:
            return best, []
        center = best


def tune_method(cache, task, method):
    """Return the tuned run, or None while tuning is incomplete, and the tuning runs to execute next."""
    initial_runs = list_initial_runs(TASK_SOURCES.get(task, task), METHOD_SOURCES.get(method, method))
    centers = [search_grid(cache, run, math.inf)[0] for run in initial_runs]
    leading_score = max((compute_score(cache, run) for run in centers if cache.load_rounds(run)), default=0)
    searches = [search_grid(cache, run, leading_score) for run in initial_runs]
    if missing_runs := [run for _, runs in searches for run in runs]:
        return None, missing_runs
    best = max((run for run, _ in searches), key=partial(compute_score, cache))
    if best.algorithm != "fedmerge":
        alternatives = [replace(best, **ALTERNATIVE_LOSS)]
        if best.round_momentum and best.round_count > 1:
            alternatives += [
                replace(run, round_momentum=ALTERNATIVE_MOMENTUM) for run in (best, *alternatives)
            ]
        if missing_runs := [run for run in alternatives if cache.load_rounds(run) is None]:
            return None, missing_runs
        best = max(best, *alternatives, key=partial(compute_score, cache))
    fields = {"task": task, "round_count": Run.round_count} | METHODS[method]
    return replace(best, **{name: fields[name] for name in fields if name not in TUNED_FIELDS}), []
