"""Changes to local training that journal/design/extrapolation.md rejects, on the accuracy benchmark.

PYTHONPATH=. python experiments/extrapolation/member_variants.py TASK VARIANT [--rounds N]
"""

import argparse

import torch
from torch import nn

from benchmarks.quality import discriminant, merging, settings, simulation
from benchmarks.quality.tasks import TASKS
from fedmerge.torch import recipe


class VariantMember(merging.ProductMember):
    def __init__(self, run, samples, spec, model):
        super().__init__(run, samples, spec, model)
        self.samples, self.classifier = samples, model.get_submodule(spec.classifier)
        self.counts = samples.labels.bincount(minlength=spec.class_count)

    def start_round(self, model, versions, base_number):
        super().start_round(model, versions, base_number)
        self.hooks = [self.classifier.register_forward_pre_hook(self.record_features)]
        with torch.no_grad():
            self.prepare_model(model.eval())

    def record_features(self, _, inputs):
        self.features = inputs[0]

    def compute_class_features(self, model):
        indices = discriminant.select_class_samples(self.samples.labels)
        model(self.samples.inputs[indices].float())
        return self.features, self.samples.labels[indices]

    def create_update(self, model):
        for hook in self.hooks:
            hook.remove()
        return super().create_update(model)


class WholeCatalog(VariantMember):
    """From round 2, unstocked classes get the prior of the median stocked class, and their rows are fixed."""

    def select_trained_rows(self):
        return self.counts > 0

    def prepare_model(self, model):
        if self.base_number == 0:
            return
        mask = self.select_trained_rows()
        self.hooks.append(self.classifier.weight.register_hook(lambda gradient: gradient * mask[:, None]))
        self.hooks.append(self.classifier.bias.register_hook(lambda gradient: gradient * mask))
        log_prior = recipe.compute_log_prior(self.counts, float(self.counts[self.counts > 0].median()))
        margin = recipe.select_margin(self.spec)
        self.compute_loss = lambda *batch: recipe.compute_loss(*batch, log_prior, margin=margin)


class FrozenClassifier(WholeCatalog):
    def select_trained_rows(self):
        return torch.zeros_like(self.counts)


class LocalDiscriminant(VariantMember):
    """Round 1 starts from a discriminant of the member's own classes instead of random rows."""

    def prepare_model(self, model, scale=0.4):
        if self.base_number == 0:
            features, labels = self.compute_class_features(model)
            classes, rows = labels.unique(return_inverse=True)
            statistics = discriminant.summarize_features(features, rows)
            weight, bias = discriminant.compute_discriminant([statistics], self.classifier.weight[classes])
            self.classifier.weight.zero_()[classes] = scale * weight.float()
            self.classifier.bias.fill_(scale * bias.mean())[classes] = scale * bias.float()


class CenterLoss(VariantMember):
    """Adds the features' within-class variance, divided by their total variance."""

    def prepare_model(self, model):
        features, labels = self.compute_class_features(model)
        statistics = discriminant.summarize_features(features, labels)
        self.centers = torch.zeros_like(self.classifier.weight)
        self.centers[statistics.classes] = statistics.means
        self.compute_loss = self.compute_center_loss

    def compute_center_loss(self, logits, labels):
        features, centers = self.features.float(), self.centers[labels]
        self.centers[labels] = centers.lerp(features.detach(), 0.2)
        ratio = (features - centers).square().mean() / (features.var(dim=0).mean() + 1e-6)
        return self.trainer.compute_loss(logits, labels) + ratio


class Renormalization(VariantMember):
    """Each BatchNorm starts with the γ and β for which batch statistics give the base's function."""

    def prepare_model(self, model):
        self.corrections = {}
        norms = [module for module in model.modules() if isinstance(module, nn.BatchNorm1d | nn.BatchNorm2d)]
        hooks = [norm.register_forward_pre_hook(self.measure_correction) for norm in norms]
        model(self.samples.inputs[torch.randint(len(self.samples), (512,))].float())
        for hook in hooks:
            hook.remove()
        for norm, (ratio, shift) in self.corrections.items():
            norm.bias += norm.weight * shift
            norm.weight *= ratio

    def measure_correction(self, norm, inputs):
        variance, mean = torch.var_mean(inputs[0].movedim(1, -1).flatten(0, -2), dim=0)
        deviation = (norm.running_var + norm.eps).sqrt()
        self.corrections[norm] = (
            (variance + norm.eps).sqrt() / deviation,
            (mean - norm.running_mean) / deviation,
        )

    def create_update(self, model):
        with torch.no_grad():
            for norm, (ratio, shift) in self.corrections.items():
                norm.weight /= ratio
                norm.bias -= norm.weight * shift
                norm.running_var /= ratio**2
                norm.running_mean -= shift * (norm.running_var + norm.eps).sqrt()
        return super().create_update(model)


VARIANTS = {
    variant.__name__: variant
    for variant in (WholeCatalog, FrozenClassifier, LocalDiscriminant, CenterLoss, Renormalization)
}


def run_experiment():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("task", choices=TASKS)
    parser.add_argument("variant", choices=VARIANTS)
    parser.add_argument("--rounds", type=int, default=4)
    arguments = parser.parse_args()
    run = settings.create_tuned_run(arguments.task, "fedmerge", round_count=arguments.rounds)

    class VariantStrategy(merging.MergeStrategy):
        def create_member(self, index):
            return VARIANTS[arguments.variant](run, self.data.members[index], self.spec, self.model)

    task = TASKS[run.task]
    for metrics in simulation.Federation(run, task, task.create_data(run.seed), VariantStrategy):
        print(f"version {metrics['accuracy']:.1%}, exact {metrics['exact']['accuracy']:.1%}", flush=True)


if __name__ == "__main__":
    run_experiment()
