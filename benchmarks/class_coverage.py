"""Accuracy of the classes without and with samples, in rounds that cover a part of the catalog.

python -m benchmarks.class_coverage --task frozen trained --head linear cosine arcface --seed 100 101 102
"""

import argparse
import copy
import itertools

import torch
from torch import nn
from torch.nn import functional

import fedmerge
import fedmerge.torch
from benchmarks.heads.federation import train_model
from benchmarks.heads.models import HEADS, create_classifier
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION
from fedmerge.torch.data.batches import Batch
from fedmerge.torch.member.trainer import RoundTrainer, StartingPoint
from fedmerge.torch.model.inference import compute_logits
from fedmerge.torch.model.state import copy_model_arrays

CLASS_COUNT, MEMBER_COUNT, BATCH_SIZE, STEP_COUNT, TEST_SAMPLE_COUNT = 40, 4, 32, 25, 150
TASKS = ("frozen", "trained", "spectrum")
"""A frozen backbone with sparse ReLU features, a trained MLP, and fixed features with deviations 1 / rank."""
SCENARIOS = ("5%", "25%", "75%", "new")


def create_task(task):
    """Return the backbone, its feature count, and a function from labels to inputs."""
    if task == "spectrum":
        rotation, deviations = torch.linalg.qr(torch.randn(128, 128))[0], 1 / torch.arange(1.0, 129)
        centers, offset = 0.7 * torch.randn(CLASS_COUNT, 128), 0.2 * torch.randn(128)

        def draw_features(labels):
            return ((centers[labels] + torch.randn(len(labels), 128)) * deviations) @ rotation + offset

        return nn.Identity(), 128, draw_features
    input_size, width, noise = (6, 256, 0.35) if task == "frozen" else (24, 64, 1.2)
    centers = torch.randn(CLASS_COUNT, input_size)
    backbone = nn.Sequential(nn.Linear(input_size, width), nn.ReLU(), nn.Linear(width, width), nn.ReLU())
    if task == "frozen":
        for layer, gain in ((backbone[0], 1), (backbone[2], 2)):
            nn.init.normal_(layer.weight, std=(gain / layer.in_features) ** 0.5)
            nn.init.constant_(layer.bias, -0.5)
        backbone.requires_grad_(False)
    return backbone, width, lambda labels: centers[labels] + noise * torch.randn(len(labels), input_size)


class CoverageFederation:
    def __init__(self, task, head, seed, algorithm_version=NEWEST_ALGORITHM_VERSION):
        torch.manual_seed(seed)
        backbone, feature_count, self.draw_inputs = create_task(task)
        self.model = create_classifier(backbone, HEADS[head](feature_count, CLASS_COUNT))
        labels = torch.arange(CLASS_COUNT).repeat(TEST_SAMPLE_COUNT)
        self.test, self.algorithm_version = Batch(self.draw_inputs(labels), labels), algorithm_version
        spec = fedmerge.torch.derive_spec(self.model, self.test.inputs[:2])
        self.start, self.refitted_model = StartingPoint(spec, 0, copy_model_arrays(self.model)), None

    def draw_batches(self, classes, step_count):
        labels = classes[torch.randint(len(classes), (step_count, BATCH_SIZE))]
        return [(self.draw_inputs(batch), batch) for batch in labels]

    def pretrain_model(self, classes):
        train_model(self.model, self.draw_batches(classes, 600), functional.cross_entropy)
        self.start = StartingPoint(self.start.spec, 0, copy_model_arrays(self.model))

    def create_updates(self, classes):
        """Each member holds half of ``classes``, and at least two."""
        updates, offsets = [], torch.arange(max(len(classes) // 2, 2))
        for index in range(MEMBER_COUNT):
            own_classes = classes[(index * len(classes) // MEMBER_COUNT + offsets) % len(classes)]
            batches = self.draw_batches(own_classes, STEP_COUNT)
            count_labels = torch.cat([labels for _, labels in batches]).bincount().numpy
            trainer = RoundTrainer(self.model, batches, count_labels)
            trainer.start_round(self.start, "kronecker")
            train_model(self.model, batches, trainer.compute_loss, trainer.attach_optimizer)
            sample_count = STEP_COUNT * BATCH_SIZE
            updates.append(
                trainer.finish_round(importance="kronecker", noise_seed=index, sample_count=sample_count)
            )
        return updates

    def run_round(self, classes):
        start = self.start
        result = fedmerge.merge_updates(
            start.spec,
            self.create_updates(classes),
            base_model=start.model,
            thread_count=1,
            algorithm_version=self.algorithm_version,
        )
        self.refitted_model = result.refitted_classifier and result.refitted_classifier.apply_to(start.model)
        self.start = StartingPoint(
            start.spec, start.version + 1, result.tensors, result.mean_step, start.model
        )

    @torch.no_grad()
    def measure_classes(self, arrays):
        """Return each class's accuracy, in percent."""
        fedmerge.torch.load_model(self.model, arrays)
        is_correct = compute_logits(self.model.eval(), self.test).argmax(dim=1) == self.test.labels
        return 100 * is_correct.view(-1, CLASS_COUNT).float().mean(dim=0)


def select_classes(scenario):
    """Return the classes that the base has learned, and those of the following rounds."""
    classes = torch.arange(CLASS_COUNT)
    if scenario == "new":
        return classes[2:], classes[:2]
    return classes, classes[: CLASS_COUNT * int(scenario.removesuffix("%")) // 100]


def train_base(federation, classes, is_pretrained):
    if is_pretrained:
        federation.pretrain_model(classes)
    for _ in range(0 if is_pretrained else 3):
        federation.run_round(classes)


def measure_rounds(federation, classes, round_count):
    """Return the accuracies without and with samples, of the base, the version and the refitted base."""
    federation = copy.copy(federation)
    models, is_sampled = {"base": federation.start.model}, torch.isin(torch.arange(CLASS_COUNT), classes)
    for _ in range(round_count):
        federation.run_round(classes)
    models |= {"version": federation.start.model, "refitted": federation.refitted_model}
    results = {name: federation.measure_classes(arrays) for name, arrays in models.items()}
    return {name: (float(x[~is_sampled].mean()), float(x[is_sampled].mean())) for name, x in results.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--task", nargs="+", choices=TASKS, default=TASKS)
    parser.add_argument("--head", nargs="+", choices=HEADS, default=["linear", "cosine", "arcface"])
    parser.add_argument("--scenario", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument("--seed", nargs="+", type=int, default=[100, 101, 102])
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--pretrained", action="store_true", help="The base is a trained initial model.")
    parser.add_argument("--algorithm-version", type=int, default=NEWEST_ALGORITHM_VERSION)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    for task, head, scenario, seed in itertools.product(
        arguments.task, arguments.head, arguments.scenario, arguments.seed
    ):
        federation = CoverageFederation(task, head, seed, arguments.algorithm_version)
        learned, sampled = select_classes(scenario)
        train_base(federation, learned, arguments.pretrained)
        results = measure_rounds(federation, sampled, arguments.rounds)
        columns = (f"{name} {first:.1f}/{second:.1f}" for name, (first, second) in results.items())
        print(task, head, scenario, seed, *columns, flush=True)


if __name__ == "__main__":
    main()
