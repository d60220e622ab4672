"""A cosine head on a running cluster, and in rounds with absent or retired classes."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

from benchmarks.class_coverage import CoverageFederation
from benchmarks.heads.models import CosineHead
from examples.other_tasks import EMBEDDING_WIDTH, TASKS, create_encoder, train_model
from fedmerge import merge_updates
from fedmerge.formats.model_file import ModelArrays
from fedmerge.torch import Member, create_update, derive_spec, load_model, save_model
from fedmerge.torch.model.state import copy_model_arrays
from tests.support.catalogs import create_class_names
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS

CLASS_COUNT = 24
CATALOG = create_class_names(12)


class CosineClassifier(nn.Module):
    def __init__(self):
        super().__init__()
        self.encoder = create_encoder(EMBEDDING_WIDTH)
        self.centers = nn.Parameter(0.1 * torch.randn(CLASS_COUNT, EMBEDDING_WIDTH))

    def forward(self, images):
        return 16 * functional.normalize(self.encoder(images)) @ functional.normalize(self.centers).T


def test_first_version_beats_the_mean_member_and_the_second_every_member(create_federation, tmp_path):
    torch.manual_seed(0)
    model, generator = CosineClassifier(), np.random.default_rng(0)
    create_loader = TASKS["arcface"].create_loader
    batches = create_loader(np.full(CLASS_COUNT, 1 / CLASS_COUNT), 2048, generator)
    images, labels = map(torch.cat, zip(*batches, strict=True))

    @torch.no_grad()
    def measure_accuracy():
        return float((model.eval()(images).argmax(dim=1) == labels).float().mean())

    def train_member(path):
        loader = create_loader(generator.dirichlet(np.full(CLASS_COUNT, 0.5)), 512, generator)
        member = Member(path, model, loader)
        member.start_round()
        optimizer = torch.optim.AdamW(model.parameters(), 0.01)
        member.attach_optimizer(optimizer)
        train_model(
            model, loader, lambda _, batch: member.compute_loss(model(batch[0]), batch[1]), optimizer, 4
        )
        return measure_accuracy(), member, member.finish_round()

    save_model(model, tmp_path / "initial")
    federation = create_federation(
        4, spec=derive_spec(model, images[:2]), importance="kronecker", initial_model=tmp_path / "initial"
    )
    for summarize in (np.mean, max):
        accuracies, members, receipts = zip(*map(train_member, federation.config_paths.values()), strict=True)
        members[0].load_version(members[0].client.wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS))
        assert measure_accuracy() > summarize(accuracies)


class SeparatedClasses:
    """There are fewer classes than features, and the head's scale is too small for their confidence."""

    def __init__(self, seed, dead_unit_count=0, activation_type=nn.ReLU):
        torch.manual_seed(seed)
        self.model = nn.Sequential(nn.Linear(24, 128), activation_type(), CosineHead(128, len(CATALOG), 10.0))
        self.model[0].bias.data[:dead_unit_count] = -100
        self._centers = torch.randn(len(CATALOG), 24)
        self.spec = derive_spec(self.model, self._centers, class_names=CATALOG)
        self._base = ModelArrays(copy_model_arrays(self.model)).apply_catalog(self.spec)

    def draw_samples(self, class_count):
        labels = torch.arange(600) % class_count
        return self._centers[labels] + 0.3 * torch.randn(600, 24), labels

    def run_round(self, spec, class_count=12):
        """Return the new version and the refitted base."""
        base, updates = self._base, [self._train_update(spec, class_count) for _ in range(3)]
        result = merge_updates(spec, updates, base_model=base, thread_count=1)
        self._base = result.tensors
        return result.tensors, result.refitted_classifier.apply_to(base)

    def _train_update(self, spec, class_count):
        load_model(self.model, self._base)
        batch, optimizer = self.draw_samples(class_count), torch.optim.AdamW(self.model.parameters(), 0.003)
        for _ in range(10):
            optimizer.zero_grad()
            functional.cross_entropy(self.model(batch[0]), batch[1]).backward()
            optimizer.step()
        return create_update(
            self.model, [batch], base_model=self._base, class_names=CATALOG, spec=spec, noise_seed=0
        )


@pytest.mark.parametrize("seed", range(3))
def test_classes_without_samples_take_no_samples_of_well_separated_others(seed):
    task = SeparatedClasses(seed)
    task.run_round(task.spec)
    inputs, labels = task.draw_samples(class_count=9)
    for arrays in task.run_round(task.spec, class_count=9):
        load_model(task.model, arrays)
        probabilities = task.model(inputs).softmax(dim=1)
        assert (probabilities.argmax(dim=1) == labels).float().mean() > 0.98
        assert probabilities[torch.arange(len(labels)), labels].mean() > 0.75


@pytest.mark.parametrize("seed", range(2))
def test_retired_classes_are_not_predicted_for_unknown_inputs(seed):
    task = SeparatedClasses(seed)
    task.run_round(task.spec)
    inputs = torch.cat([task.draw_samples(len(CATALOG))[0], torch.randn(3000, 24)])
    for arrays in task.run_round(task.spec.replace_retired_classes(CATALOG[:4])):
        load_model(task.model, arrays)
        assert task.model(inputs).argmax(dim=1).min() >= 4


@pytest.mark.parametrize("seed", range(2))
def test_unit_that_no_sample_activates_selects_no_retired_class(seed):
    task = SeparatedClasses(seed, dead_unit_count=1)
    task.run_round(task.spec)
    for arrays in task.run_round(task.spec.replace_retired_classes(CATALOG[:4])):
        load_model(task.model, arrays)
        assert task.model[2](torch.eye(128)[:1])[0, :4].max() < 0


@pytest.mark.parametrize("head", ["cosine", "arcface"])
def test_head_on_frozen_features_has_the_accuracy_of_a_linear_one(head):
    """The head's scale is too small for calibrated logits on these features."""

    def measure_accuracy(name):
        federation = CoverageFederation("spectrum", name, seed=100)
        federation.run_round(torch.arange(40))
        return federation.measure_classes(federation.start.model).mean()

    assert measure_accuracy(head) > measure_accuracy("linear") - 5


def test_frozen_head_predicts_no_retired_class_on_a_cluster(create_federation, tmp_path):
    """The last round's base has the retired rows already."""
    task = SeparatedClasses(0)
    load_model(task.model, task.run_round(task.spec)[0])
    save_model(task.model, tmp_path / "initial")
    federation = create_federation(
        3, spec=task.spec, importance="kronecker", initial_model=tmp_path / "initial"
    )
    federation.operator.retire_classes(CATALOG[:4])
    task.model[2].requires_grad_(False)

    def train_member(path):
        inputs, labels = task.draw_samples(len(CATALOG))
        loader = [(inputs[labels >= 4], labels[labels >= 4])]
        member = Member(path, task.model, loader, class_names=CATALOG)
        member.start_round()
        optimizer = torch.optim.AdamW(task.model[0].parameters(), 0.001)
        member.attach_optimizer(optimizer)
        train_model(
            task.model,
            loader,
            lambda model, batch: member.compute_loss(model(batch[0]), batch[1]),
            optimizer,
            4,
        )
        return member, member.finish_round()

    for _ in range(2):
        member, receipt = [*map(train_member, federation.config_paths.values())][-1]
        member.load_version(member.client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS))
        inputs, labels = task.draw_samples(len(CATALOG))
        assert task.model(torch.cat([inputs, torch.randn(3000, 24)])).argmax(dim=1).min() >= 4
        assert (task.model(inputs).argmax(dim=1) == labels)[labels >= 4].float().mean() > 0.98
