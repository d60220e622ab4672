"""The Flower example's task: ``python -m experiments.extrapolation.flower_rates SEEDS CASE...``

A case is MEMBER_COUNT,RATE,EXTRAPOLATION_FACTOR,ROUND_MOMENTUM. See journal/design/auditable-objective.md.
"""

import sys
from unittest.mock import patch

import numpy as np
import torch

from examples.flower_app import task
from fedmerge import merge_updates
from fedmerge.merge.algorithms import ALGORITHMS
from fedmerge.torch import derive_spec
from fedmerge.torch.member.trainer import RoundTrainer, StartingPoint
from fedmerge.torch.model.state import copy_model_arrays, load_model
from fedmerge.torch.recipe import Recipe


def iterate_accuracies(seed, member_count, rate, momentum):
    torch.manual_seed(seed)
    model, recipe = task.create_model(), Recipe(round_momentum=momentum)
    spec, version, mean_step = derive_spec(model, torch.zeros(2, 32)), copy_model_arrays(model), None
    loaders = [task.create_loader(seed, index) for index in range(member_count)]
    trainers = [RoundTrainer(model, i, i.dataset.tensors[1].bincount().numpy, recipe=recipe) for i in loaders]
    for number in range(4):
        updates = []
        for trainer in trainers:
            trainer.start_round(StartingPoint(spec, number, version, mean_step))
            trainer.attach_optimizer(optimizer := torch.optim.SGD(model.parameters(), rate, momentum=0.9))
            task.train_model(model, trainer.loader, optimizer, trainer.compute_loss)
            updates.append(trainer.finish_round(noise_seed=seed))
        result = merge_updates(spec, updates, base_model=version, thread_count=1)
        version, mean_step = result.tensors, result.mean_step
        for trainer in trainers:
            trainer.state = trainer.state.add_mean_step(None if result.aligned else mean_step)
        load_model(model, version)
        yield 100 * task.measure_accuracy(model), result.aligned, np.linalg.norm(version["0.weight"])


if __name__ == "__main__":
    for case in sys.argv[2:]:
        member_count, rate, factor, momentum = map(float, case.split(","))
        with patch.dict(vars(ALGORITHMS[4].parameters), extrapolation_factor=factor):
            seeds = map(int, sys.argv[1].split(","))
            runs = [list(iterate_accuracies(seed, int(member_count), rate, momentum)) for seed in seeds]
        print(case, "accuracy, aligned, norm:", *np.mean(runs, axis=0).T.round(1), flush=True)
