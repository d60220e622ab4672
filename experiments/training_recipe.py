# Runs against benchmarks/quality of release 0.1.0 (commit b3f9f77).
"""Recipe ideas, each a field of ``IdeaRun``. journal/design/training-recipe.md has the measurements.

``python -m experiments.training_recipe CACHE_DIRECTORY WORKER_COUNT TASKS SEEDS JSON_OVERRIDES...``
"""

import json
import sys
from dataclasses import dataclass
from functools import partial

import torch
from torch import nn

from benchmarks.quality import training
from benchmarks.quality.cache import ResultCache
from benchmarks.quality.runs import Run
from benchmarks.quality.simulation import execute_run
from fedmerge.torch import recipe

LEARNING_RATES = {
    "synthetic-mlp": 0.05,
    "fashion-cnn": 0.02,
    "shelf-resnet": 0.05,
    "shelf-vit": 0.04,
    "fashion-pretrained": 0.04,
}
FIRST_RECIPE = {
    "aggregation": "fedmerge",
    "importance": "kronecker",
    "label_smoothing": 0.02,
    "max_gradient_norm": 2.0,
    "round_momentum": 0.5,
}


@dataclass(frozen=True)
class IdeaRun(Run):
    frozen_statistics_round: int | None = None  # The first round index with frozen statistics.
    classifier_rate_factor: float = 1.0
    decorrelation_weight: float = 0.0
    drift_weight: float = 0.0
    balance_exponent: float = 0.0
    round_decay: float = 1.0
    first_round_factor: float = 1.0
    mixup_distillation_weight: float = 0.0
    prior_offset: float = 1.0
    later_prior_factor: float = 1.0  # Scales the log prior after the first round.
    mixup_concentration: float = 0.0
    classifier_momentum: bool = True
    rebase_round: int | None = None
    rebase_strength: float = 1.0
    optimizer: str = "sgd"
    weight_decay: float = 0.0
    compactness_weight: float = 0.0


def get_classifier(model):
    return [module for module in model.modules() if isinstance(module, nn.Linear)][-1]


class Muon(torch.optim.Optimizer):
    """Momentum, with each hidden weight's step orthogonalised by Newton-Schulz iterations."""

    def __init__(self, groups, learning_rate):
        super().__init__(groups, {"lr": learning_rate, "is_orthogonalized": False})

    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            for parameter in group["params"]:
                step = self.state[parameter].setdefault("velocity", torch.zeros_like(parameter))
                step.mul_(training.SGD_MOMENTUM).add_(parameter.grad)
                if group["is_orthogonalized"]:
                    matrix = step.flatten(1).bfloat16()
                    is_tall = matrix.shape[0] > matrix.shape[1]
                    matrix = (matrix.T if is_tall else matrix) / (matrix.norm() + 1e-7)
                    for _ in range(4):
                        gram = matrix @ matrix.T
                        matrix = torch.addmm(
                            matrix,
                            torch.addmm(gram, gram, gram, beta=-4.775, alpha=2.0315),
                            matrix,
                            beta=3.4445,
                        )
                    step = (matrix.T if is_tall else matrix).reshape(parameter.shape)
                parameter.add_(step, alpha=-group["lr"])


class IdeaTrainer(training.Trainer):
    def __init__(self, run, samples, class_count):
        super().__init__(run, samples, class_count)
        self.sample_weights = self.class_counts[samples.labels].double() ** -run.balance_exponent
        counts = samples.labels.bincount(self.sample_weights, class_count)
        counts = counts * len(samples) / counts.sum() + run.prior_offset
        self.log_prior = (counts / counts.sum()).log().float()
        self.trained_state = self.drift = self.base_state = None

    def load_start_model(self, model, history):
        super().load_start_model(model, history)
        if self.run.rebase_round is not None and self.run.rebase_round <= self.round_index:
            self.rebase_batch_norms(model, history[-1])
        if not self.run.classifier_momentum:
            prefix = next(name for name, module in model.named_modules() if module is get_classifier(model))
            model.load_state_dict(
                {key: history[-1][key] for key in (f"{prefix}.weight", f"{prefix}.bias")}, strict=False
            )
        self.base_state = history[-1] if self.round_index else None
        if self.run.drift_weight and self.trained_state and len(history) > 1:
            drift = [self.trained_state[name] - history[-1][name] for name, _ in model.named_parameters()]
            self.drift = torch._foreach_add(drift, self.drift) if self.drift else drift
            scale = self.run.drift_weight / self.step_size_sum
            self.gradient_correction = torch._foreach_mul(self.drift, scale)

    @torch.no_grad()
    def rebase_batch_norms(self, model, published_state):
        norms = [module for module in model.modules() if isinstance(module, nn.BatchNorm2d)]
        moments = {}

        def record_moments(module, inputs):
            moments[module] = torch.var_mean(inputs[0], dim=(0, 2, 3))

        hooks = [norm.register_forward_pre_hook(record_moments) for norm in norms]
        torch.func.functional_call(model.eval(), published_state, self.samples.inputs[:256])
        for norm, hook in zip(norms, hooks, strict=True):
            hook.remove()
            variance, mean = moments[norm]
            deviation = (norm.running_var + norm.eps).sqrt()
            norm.bias += self.run.rebase_strength * norm.weight * (mean - norm.running_mean) / deviation
            norm.weight *= ((variance + norm.eps).sqrt() / deviation) ** self.run.rebase_strength
            norm.running_mean.copy_(mean)
            norm.running_var.copy_(variance)

    def train_model(self, model, epoch_count, seed):
        def record_features(module, inputs):
            self.features = inputs[0].float()

        with get_classifier(model).register_forward_pre_hook(record_features):
            self.step_size_sum = super().train_model(model, epoch_count, seed)
        self.trained_state = training.copy_state(model)
        return self.step_size_sum

    def draw_batches(self, epoch_count, generator):
        batches = super().draw_batches(epoch_count, generator)
        if not self.run.balance_exponent:
            return batches
        return torch.multinomial(self.sample_weights, batches.numel(), True, generator=generator).view_as(
            batches
        )

    def prepare_model(self, model):
        model.train()
        if (
            self.run.frozen_statistics_round is not None
            and self.run.frozen_statistics_round <= self.round_index
        ):
            for module in model.modules():
                if isinstance(module, nn.BatchNorm2d):
                    module.eval()

    def create_optimizer(self, model):
        run = self.run
        rate = run.learning_rate * run.round_decay**self.round_index
        rate *= run.first_round_factor if self.round_index == 0 else 1
        head = list(get_classifier(model).parameters())
        body = [parameter for parameter in model.parameters() if all(parameter is not item for item in head)]
        groups = [{"params": body}, {"params": head, "lr": rate * run.classifier_rate_factor}]
        if run.optimizer == "adam":
            return torch.optim.AdamW(groups, rate, (0.9, 0.99), weight_decay=run.weight_decay, fused=True)
        if run.optimizer == "muon":
            groups[0] = {"params": [parameter for parameter in body if parameter.ndim < 2]}
            matrices = [parameter for parameter in body if parameter.ndim >= 2]
            return Muon([*groups, {"params": matrices, "is_orthogonalized": True}], rate)
        return torch.optim.SGD(groups, rate, training.SGD_MOMENTUM, weight_decay=run.weight_decay, fused=True)

    def compute_loss(self, model, inputs, labels):
        run = self.run
        log_prior = self.log_prior
        if self.round_index and run.later_prior_factor != 1:
            log_prior = (run.later_prior_factor * log_prior).log_softmax(dim=0)
        compute_loss = partial(recipe.compute_loss, log_prior=log_prior, label_smoothing=run.label_smoothing)
        if run.mixup_concentration:
            weight = float(torch.distributions.Beta(*[run.mixup_concentration] * 2).sample())
            logits = training.compute_logits(model, inputs.lerp(inputs.flip(0), weight))
            return compute_loss(logits, labels).lerp(compute_loss(logits, labels.flip(0)), weight)
        loss = compute_loss(training.compute_logits(model, inputs), labels)
        if run.decorrelation_weight:
            centered = self.features - self.features.mean(dim=0)
            scores = centered / (centered.var(dim=0) + 1e-4).sqrt()
            loss = loss + run.decorrelation_weight * (scores.T @ scores / len(scores)).float().square().mean()
        if run.compactness_weight:
            rows = get_classifier(model).weight.detach()
            cosines = nn.functional.cosine_similarity(self.features, (rows - rows.mean(dim=0))[labels])
            loss = loss + run.compactness_weight * (1 - cosines).square().mean()
        if run.mixup_distillation_weight and self.base_state:
            mixed = (inputs[: len(inputs) // 2] - inputs[len(inputs) // 2 :].flip(-1)) / 2**0.5
            modes = {module: module.training for module in model.modules()}
            model.eval()
            with torch.no_grad():
                target = torch.func.functional_call(model, self.base_state, mixed)
            target = getattr(target, "logits", target).float().softmax(dim=1)
            distillation = nn.functional.cross_entropy(training.compute_logits(model, mixed), target)
            loss = loss + run.mixup_distillation_weight * distillation
            for module, mode in modes.items():
                module.training = mode
        return loss


def create_run(task, seed, overrides):
    fields = FIRST_RECIPE | {"learning_rate": LEARNING_RATES[task]} | overrides
    fields["learning_rate"] *= fields.pop("rate_factor", 1)
    return IdeaRun(task, seed, **fields)


if __name__ == "__main__":
    from experiments import training_recipe  # Worker processes unpickle the classes by this module name.

    directory, worker_count, tasks, seeds, *variants = sys.argv[1:]
    execute = partial(execute_run, trainer_type=training_recipe.IdeaTrainer)
    cache = ResultCache(directory, int(worker_count), execute)
    runs = {
        (variant, task): [
            training_recipe.create_run(task, int(seed), json.loads(variant)) for seed in seeds.split(",")
        ]
        for variant in variants
        for task in tasks.split(",")
    }
    cache.compute_missing([run for group in runs.values() for run in group])
    print(tasks)
    for variant in variants:
        cells = []
        for task in tasks.split(","):
            results = [result for run in runs[variant, task] if (result := cache.load_result(run))]
            accuracies = torch.tensor(
                [[result["rounds"][i]["accuracy"] for i in (0, -1)] for result in results]
            )
            cells.append(
                " / ".join(f"{100 * value:4.1f}" for value in accuracies.mean(dim=0)) if results else "-"
            )
        print(" | ".join([*cells, variant]))
