"""Rejected changes to a member's training. journal/design/adaptive-merge.md has the measurements.

``PYTHONPATH=. python experiments/adaptive-merge/local_training.py TASK OPTIMIZER LEARNING_RATE VARIANT``
"""

import sys

import numpy as np
import torch

from benchmarks.quality import merging, simulation, training
from benchmarks.quality.runs import Run
from benchmarks.quality.tasks import TASKS
from fedmerge.formats.update_schema import get_kronecker_keys

PENALTY_STRENGTH = 10.0
PENALTY_DAMPING = 4.0


class ShrunkStartMember(merging.ProductMember):
    """Multiplies every parameter by 0.8 at the start of a round."""

    def start_round(self, model, versions, base_number):
        super().start_round(model, versions, base_number)
        if base_number:
            with torch.no_grad():
                torch._foreach_mul_(list(model.parameters()), 0.8)


class FrozenClassifierMember(merging.ProductMember):
    """Trains the features against the published classifier, from round 2 on."""

    def start_round(self, model, versions, base_number):
        for name in self.spec.class_tensor_names:
            model.get_parameter(name).requires_grad_(base_number == 0)
        super().start_round(model, versions, base_number)


class WeightedClassMember(merging.ProductMember):
    """Weights each class by 1 / sqrt(count), with the prior of the weighted counts."""

    def __init__(self, run, samples, spec, model):
        super().__init__(run, samples, spec, model)
        counts = samples.labels.bincount(minlength=spec.class_count) + 1.0
        self.compute_loss = lambda logits, labels: torch.nn.functional.cross_entropy(
            logits.float() + counts.log() / 2, labels, counts.rsqrt()
        )


class PenalizedMember(merging.ProductMember):
    """Pulls each hidden layer's change back along the leading directions of its pooled inputs."""

    def __init__(self, run, samples, spec, model):
        super().__init__(run, samples, spec, model)
        self.step_size = min(PENALTY_STRENGTH / training.get_step_count(TASKS[run.task], samples), 1)
        self.attach_optimizer, self.penalties = self.attach_penalty, []

    def start_round(self, model, versions, base_number):
        super().start_round(model, versions, base_number)
        self.penalties = []
        for layer in self.spec.layers if base_number else ():
            if layer.supports_kronecker and layer.name != self.spec.classifier:
                keys, weight = get_kronecker_keys(layer.name), model.get_parameter(layer.weight)
                updates = [item.update for item in versions[base_number].server_state.merged_updates.values()]
                rows = np.vstack(
                    [u.arrays[key] for u in updates for key in (keys.input_basis, keys.input_mean)]
                )
                _, values, directions = torch.linalg.svd(torch.from_numpy(rows), full_matrices=False)
                damping = PENALTY_DAMPING * values.square().sum() / rows.shape[1]
                basis = directions[:32] * (values / (values.square() + damping).sqrt())[:32, None]
                self.penalties.append((weight, weight.detach().clone(), basis))

    def attach_penalty(self, optimizer):
        self.trainer.attach_optimizer(optimizer)
        optimizer.register_step_post_hook(self.apply_penalty)

    @torch.no_grad()
    def apply_penalty(self, *_):
        for weight, start, basis in self.penalties:
            weight -= self.step_size * ((weight - start).flatten(1) @ basis.T @ basis).view(weight.shape)


VARIANTS = {
    "shrunk-start": ShrunkStartMember,
    "frozen-classifier": FrozenClassifierMember,
    "weighted-classes": WeightedClassMember,
    "penalty": PenalizedMember,
}

if __name__ == "__main__":
    task_name, optimizer_name, learning_rate, variant = sys.argv[1:]
    merging.ProductMember = VARIANTS[variant]
    run = Run(task_name, "fedmerge", optimizer_name, float(learning_rate), seed=1, round_count=4)
    task = TASKS[task_name]
    for metrics in simulation.Federation(run, task, task.create_data(run.seed), merging.MergeStrategy):
        print(f"{100 * metrics['accuracy']:.1f}", flush=True)
