"""Scripts for Lightning as members of a real cluster."""

import copy
import os

import lightning
import pytest
import pytorch_lightning
import torch
from lightning.pytorch.callbacks import EMAWeightAveraging, ModelCheckpoint
from lightning.pytorch.plugins.environments import TorchElasticEnvironment
from lightning.pytorch.tuner import Tuner
from torch import nn
from torch.nn import functional
from torch.utils.data import DataLoader, Subset, TensorDataset

import fedmerge
from fedmerge.formats.update_schema import DRIFT_CORRECTED_KEY, SCALES_LOGITS_KEY
from fedmerge.integrations.lightning import MemberCallback
from tests.integrations.scripts import (
    BATCH_SIZE,
    IMAGES,
    LABEL_NAMES,
    LABEL_ROWS,
    LABELS,
    STEP_COUNT,
    ImageFederation,
    Interruption,
    assert_same_weights,
    create_optimizer,
    mix_batch,
)
from tests.torch.stream_training import read_update, run_ranks, train_batches

DATASET = TensorDataset(IMAGES, LABELS)
LOADER = DataLoader(DATASET, BATCH_SIZE)


def create_model(class_count=3):
    torch.manual_seed(class_count)
    return nn.Sequential(nn.Flatten(), nn.Linear(192, 8), nn.Tanh(), nn.Linear(8, class_count))


@pytest.fixture
def federation(create_federation, tmp_path):
    return ImageFederation(create_federation, tmp_path, create_model)


class Steps:
    """An existing script's module, which has no ``forward`` and keeps its network as a submodule."""

    def __init__(self, label_smoothing=0.0, has_mixup=False, interrupted_step=None):
        super().__init__()
        self.network, self.criterion = create_model(), nn.CrossEntropyLoss(label_smoothing=label_smoothing)
        self.has_mixup, self.interrupted_step, self.step_count = has_mixup, interrupted_step, 0

    def training_step(self, batch):
        if self.global_step == self.interrupted_step:
            raise Interruption
        self.step_count += 1
        if not self.has_mixup:
            return self.criterion(self.network(batch[0]), batch[1])
        images, first, second = mix_batch(*batch)
        logits = self.network(images)
        return 0.9 * self.criterion(logits, first) + 0.1 * self.criterion(logits, second)

    def validation_step(self, batch):
        self.log("accuracy", self.network(batch[0]).argmax(dim=1).eq(batch[1]).float().mean())

    def configure_optimizers(self):
        return create_optimizer(self.network)


class Module(Steps, lightning.LightningModule):
    pass


class StandalonePackageModule(Steps, pytorch_lightning.LightningModule):
    pass


def create_trainer(directory, config, callbacks=(), package=lightning, **options):
    callback = MemberCallback(config, class_names=LABEL_NAMES)
    defaults = {"accelerator": "cpu", "logger": False, "enable_progress_bar": False, "max_steps": STEP_COUNT}
    trainer = package.Trainer(
        default_root_dir=directory, callbacks=[callback, *callbacks], **defaults | options
    )
    return trainer, callback


@pytest.mark.parametrize(
    ("options", "batch_count"), [({}, 1), ({}, 2), ({"label_smoothing": 0.1, "has_mixup": True}, 1)]
)
def test_script_uploads_the_weights_of_a_plain_loop(federation, tmp_path, options, batch_count):
    trainer, callback = create_trainer(tmp_path, federation.paths[0], accumulate_grad_batches=batch_count)
    trainer.fit(Module(**options), DataLoader(DATASET, BATCH_SIZE // batch_count))
    assert callback.receipt.round == 1
    assert {DRIFT_CORRECTED_KEY, SCALES_LOGITS_KEY} <= read_update(callback.member).arrays.keys()
    assert_same_weights(callback.member, federation.train_plain_loop(**options))


def test_package_pytorch_lightning_trains_in_mixed_precision(federation, tmp_path):
    trainer, callback = create_trainer(
        tmp_path, federation.paths[0], package=pytorch_lightning, precision="bf16-mixed"
    )
    trainer.fit(StandalonePackageModule(), LOADER, LOADER)
    assert SCALES_LOGITS_KEY in read_update(callback.member).arrays
    assert trainer.callback_metrics["accuracy"] > 0.9


def test_metrics_and_checkpoints_follow_the_labels_of_the_script(federation, tmp_path):
    trainer, _ = create_trainer(tmp_path, federation.paths[0])
    trainer.fit(module := Module(), LOADER, LOADER)
    logits = federation.train_plain_loop().model(IMAGES)
    expected = logits[:, LABEL_ROWS].argmax(dim=1).eq(LABELS).float().mean()
    assert expected > 0.9 > logits.argmax(dim=1).eq(LABELS).float().mean()
    assert trainer.callback_metrics["accuracy"] == expected
    assert trainer.validate(module, LOADER, ckpt_path="best") == [{"accuracy": expected}]
    loaded = Module.load_from_checkpoint(trainer.checkpoint_callback.best_model_path)
    torch.testing.assert_close(loaded.network(IMAGES), logits[:, LABEL_ROWS])


class AveragingModule(Module):
    """It keeps an EMA of its own as a submodule."""

    def __init__(self, **options):
        super().__init__(**options)
        self.average = copy.deepcopy(self.network).requires_grad_(False)

    def on_train_batch_end(self, *_):
        for average, parameter in zip(self.average.parameters(), self.network.parameters(), strict=True):
            average.lerp_(parameter.detach(), 0.5)


@pytest.mark.parametrize("has_callback_average", [False, True])
def test_interrupted_round_resumes_with_its_averages_and_the_next_round_starts_anew(
    federation, tmp_path, has_callback_average
):
    def run_script(index, **options):
        directory = tmp_path / f"checkpoints-{index}"
        callbacks = [ModelCheckpoint(directory, save_last=True)]
        callbacks += [EMAWeightAveraging(decay=0.5)] if has_callback_average else []
        trainer, callback = create_trainer(
            tmp_path, federation.paths[index], callbacks, max_steps=-1, max_epochs=3
        )
        path = directory / "last.ckpt"
        trainer.fit(module := AveragingModule(**options), LOADER, ckpt_path=path if path.exists() else None)
        assert trainer.validate(AveragingModule(), LOADER, ckpt_path="best")[0]["accuracy"] > 0.9
        return module, callback

    for number in (1, 2):
        with pytest.raises(Interruption):
            run_script(0, interrupted_step=9)
        module, callback = run_script(0)
        assert (module.step_count, callback.receipt.round) == (STEP_COUNT - 8, number)
        assert module.average(IMAGES).argmax(dim=1).eq(LABELS).float().mean() > 0.9
        if number == 1:
            expected = run_script(1)[0].state_dict()
            torch.testing.assert_close(module.state_dict(), expected, rtol=0, atol=0)
            # EMAWeightAveraging has written its average into the model, as it does in its checkpoints.
            saved = torch.load(tmp_path / "checkpoints-0/last.ckpt")["state_dict"]["network.1.weight"]
            assert torch.equal(torch.tensor(read_update(callback.member).tensors["1.weight"]), saved)
            federation.operator.reject_input("member-01", round_number=1)
            federation.publish_round()


class RootModule(Module):
    """The module is the member's model, and its training step calls the layers without ``forward``."""

    def __init__(self, class_count=3, is_functional=False):
        super().__init__()
        self.network, self.is_functional = create_model(class_count), is_functional

    def forward(self, images):
        return self.network(images)

    def training_step(self, batch):
        features, classifier = self.network[:-1](batch[0]), self.network[-1]
        logits = (
            functional.linear(features, classifier.weight) if self.is_functional else classifier(features)
        )
        return self.criterion(logits, batch[1])


def test_module_itself_is_the_model_unless_it_bypasses_its_classifier(create_federation, tmp_path):
    federation = ImageFederation(create_federation, tmp_path, RootModule)
    trainer, callback = create_trainer(tmp_path, federation.paths[0])
    with pytest.raises(fedmerge.InvalidInputError, match="follow the catalog"):
        trainer.fit(RootModule(is_functional=True), LOADER)
    trainer, callback = create_trainer(tmp_path, federation.paths[0])
    trainer.fit(RootModule(), LOADER)
    assert_same_weights(callback.member, federation.train_plain_loop())


def test_learning_rate_search_uploads_nothing_and_leaves_the_round_unchanged(federation, tmp_path):
    trainer, callback = create_trainer(tmp_path, federation.paths[0])
    Tuner(trainer).lr_find(module := Module(), LOADER, num_training=4, update_attr=False)
    assert federation.operator.get_status().accepted_members == ()
    trainer.fit(module, LOADER)
    assert_same_weights(callback.member, federation.train_plain_loop())


def test_callback_trains_the_rounds_of_a_simulation(tmp_path):
    def train_model(model, loader, member):
        module = Module()
        module.network = model
        trainer = lightning.Trainer(
            default_root_dir=tmp_path, callbacks=[MemberCallback(member)], max_epochs=1, logger=False
        )
        trainer.fit(module, loader)

    def train_plain_loop(model, loader, member):
        member.attach_optimizer(optimizer := create_optimizer(model))
        train_batches(member, model, optimizer, loader)

    loaders = [DataLoader(Subset(DATASET, range(start, 64, 3)), 8) for start in range(3)]
    actual, expected = (
        fedmerge.torch.simulate_federation(create_model, loaders, train, test_loader=LOADER, round_count=2)
        for train in (train_model, train_plain_loop)
    )
    for name, array in expected.model.items():
        torch.testing.assert_close(torch.tensor(actual.model[name]), torch.tensor(array), rtol=0, atol=1e-3)


def test_script_tests_its_checkpoint_in_a_round_that_it_has_started(federation, tmp_path):
    module = Module()
    member = fedmerge.torch.Member(federation.paths[0], module.network, LOADER, class_names=LABEL_NAMES)
    for _ in member.iterate_rounds(round_count=1):
        trainer = lightning.Trainer(
            default_root_dir=tmp_path, callbacks=[MemberCallback(member)], max_epochs=3
        )
        trainer.fit(module, LOADER)
        assert trainer.validate(module, LOADER, ckpt_path="best")[0]["accuracy"] > 0.9
        assert federation.operator.get_status().accepted_members == ()
    assert_same_weights(member, federation.train_plain_loop())


def test_trial_run_and_exhausted_trainer_upload_nothing(federation, tmp_path):
    create_trainer(tmp_path, federation.paths[0], fast_dev_run=True)[0].fit(Module(), LOADER)
    with pytest.raises(fedmerge.InvalidInputError, match="trained no batch"):
        create_trainer(tmp_path, federation.paths[0], max_steps=0)[0].fit(Module(), LOADER)
    assert federation.operator.get_status().accepted_members == ()


def train_on_rank(rank, directory, config):
    os.environ.update(RANK=str(rank), LOCAL_RANK=str(rank), WORLD_SIZE="2", MASTER_PORT="0")
    trainer, _ = create_trainer(
        directory, config, strategy="ddp", devices=2, plugins=TorchElasticEnvironment()
    )
    trainer.fit(Module(), DataLoader(DATASET, BATCH_SIZE // 2))
    assert trainer.world_size == 2


def test_two_ranks_upload_one_update_of_all_samples(federation, tmp_path):
    run_ranks(train_on_rank, tmp_path, federation.paths[0])
    update = read_update(fedmerge.torch.Member(federation.paths[0], create_model(), []))
    fedmerge.torch.load_model(model := create_model(4), update.tensors)
    assert (update.sample_count, SCALES_LOGITS_KEY in update.arrays) == (len(DATASET), True)
    assert model(IMAGES)[:, LABEL_ROWS].argmax(dim=1).eq(LABELS).float().mean() > 0.9
