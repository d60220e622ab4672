"""Scores the versions of algorithms 4 and 5 on the objective, in rounds that cover few classes.

python -m experiments.objective.score_collapses SEED...
"""

import copy
import itertools
import sys
from unittest.mock import patch

import torch

import fedmerge
from benchmarks.class_coverage import TASKS, CoverageFederation, select_classes, train_base
from fedmerge.merge import guard


def score_round(federation, classes):
    """Return the accuracies of the base and of both versions, and what the objective says about them."""
    start, updates, indices = federation.start, federation.create_updates(classes), []

    def record_choice(inputs, values, select_proposal=guard.select_proposal):
        index = select_proposal(inputs, values)
        indices.extend([index] if inputs.part_keys else [])
        return index

    options = {"base_model": start.model, "thread_count": 1}
    old = fedmerge.merge_updates(start.spec, updates, algorithm_version=4, **options).tensors
    with patch.object(guard, "select_proposal", record_choice):
        result = fedmerge.merge_updates(start.spec, updates, scored_models=[old], **options)
    accuracies = (federation.measure_classes(model).mean() for model in (start.model, old, result.tensors))
    loses = result.model_objectives[0] > result.mean_objective
    return *(f"{value:.0f}" for value in accuracies), f"old_loses={loses}", f"new_refused={any(indices)}"


if __name__ == "__main__":
    torch.set_num_threads(1)
    cases = itertools.product(map(int, sys.argv[1:]), TASKS, ("linear", "cosine", "arcface"), (False, True))
    for (seed, task, head, is_pretrained), scenarios in itertools.product(cases, (["5%", "25%"], ["new"])):
        base = CoverageFederation(task, head, seed)
        train_base(base, select_classes(scenarios[0])[0], is_pretrained)
        for scenario in scenarios:
            scores = score_round(copy.copy(base), select_classes(scenario)[1])
            print(seed, task, head, is_pretrained, scenario, *scores, flush=True)
