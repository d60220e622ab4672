"""A script whose labels are the whole catalog in another order, so that no shape reveals the row order."""

import copy
import json
import shutil

import lightning
import pytest
import torch
import transformers
from lightning.pytorch import callbacks
from torch.nn import functional

import fedmerge
from tests.integrations import test_transformers
from tests.integrations.scripts import (
    IMAGES,
    LABEL_NAMES,
    ImageFederation,
    Interruption,
    assert_same_weights,
    create_optimizer,
)
from tests.integrations.test_lightning import LOADER, create_model
from tests.integrations.test_lightning_evidence import (
    ALL_NAMES,
    ALL_ROWS,
    BestCheckpointModule,
    NetworkModule,
    create_trainer,
    read_uploaded_tensor,
)
from tests.torch.stream_training import create_unsent_update


@pytest.fixture
def federation(create_federation, tmp_path):
    return ImageFederation(create_federation, tmp_path, create_model)


def test_resumed_round_with_drift_correction_uploads_the_weights_of_a_plain_loop(federation, tmp_path):
    def run_script(**options):
        last = callbacks.ModelCheckpoint(tmp_path / "checkpoints", save_last=True)
        trainer, callback = create_trainer(tmp_path, federation.paths[0], last, class_names=ALL_NAMES)
        trainer.fit(NetworkModule(create_model(4), **options), LOADER, ckpt_path="last")
        return callback.member

    run_script()
    federation.publish_round()
    shutil.copytree(federation.paths[0].parent / ".fedmerge", tmp_path / "state")
    federation.paths.append(fedmerge.Client(federation.paths[0], state_directory=tmp_path / "state"))
    expected_member = federation.train_plain_loop(4, class_names=ALL_NAMES)
    with pytest.raises(Interruption):
        run_script(interrupted_step=6)
    assert_same_weights(run_script(), expected_member)


def test_own_checkpoint_that_a_restarted_loop_loads_before_fit_keeps_its_classes(federation, tmp_path):
    def create_member(class_names):
        member = fedmerge.torch.Member(federation.paths[0], create_model(4), LOADER, class_names=class_names)
        member.start_round()
        return member

    trainer, _ = create_trainer(tmp_path, federation.paths[0], class_names=ALL_NAMES)
    with pytest.raises(Interruption):
        trainer.fit(module := NetworkModule(create_model(4), interrupted_step=9), LOADER)
    state = copy.deepcopy(module.network.state_dict())
    federation.operator.add_classes(["tea"])
    member = create_member([*ALL_NAMES, "tea"])
    member.model.load_state_dict(state)
    assert member.row_names == tuple(ALL_NAMES)
    assert torch.equal(
        torch.tensor(create_unsent_update(member).tensors["3.weight"])[ALL_ROWS], state["3.weight"]
    )
    assert torch.equal(member.model[3].weight, state["3.weight"])


def test_round_of_an_earlier_release_keeps_the_row_order_of_its_checkpoints(federation, tmp_path):
    member = fedmerge.torch.Member(federation.paths[0], create_model(4), LOADER, class_names=ALL_NAMES)
    member.start_round()
    record = json.loads((path := member.client.get_state_path("member.json")).read_text())
    del record["unfinished_round"]["training_id"]
    path.write_text(json.dumps(record))

    class RecordingModule(BestCheckpointModule):
        def on_train_start(self):
            self.row_names = callback.member.row_names

    best = callbacks.ModelCheckpoint(tmp_path / "checkpoints")
    member = fedmerge.torch.Member(federation.paths[0], create_model(4), LOADER, class_names=ALL_NAMES)
    member.start_round()
    member.current_round.use_label_order()  # As a callback does that continues the round itself.
    trainer, callback = create_trainer(tmp_path, member, best)
    trainer.fit(module := RecordingModule(member.model), LOADER)
    member.finish_round()
    assert module.row_names == tuple(sorted(ALL_NAMES))
    expected = torch.load(best.best_model_path)["state_dict"]["network.3.weight"]
    assert torch.equal(read_uploaded_tensor(callback, "3.weight")[ALL_ROWS], expected)


@pytest.mark.parametrize("class_names", [LABEL_NAMES, ALL_NAMES], ids=["subset", "permutation"])
def test_save_pretrained_under_lightning_follows_the_labels(create_federation, tmp_path, class_names):
    class TransformerModule(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.network = test_transformers.create_model(len(class_names))
            self.average = copy.deepcopy(self.network).requires_grad_(False)

        def training_step(self, batch):
            return functional.cross_entropy(self.network(batch[0]).logits, batch[1])

        def configure_optimizers(self):
            return create_optimizer(self.network)

        def on_train_end(self):
            self.average.load_state_dict(self.network.state_dict())
            for index, model in enumerate((self.network, self.average, copy.deepcopy(self.network))):
                model.save_pretrained(tmp_path / f"saved-{index}")

    federation = ImageFederation(create_federation, tmp_path, test_transformers.create_model)
    trainer, _ = create_trainer(tmp_path, federation.paths[0], class_names=class_names, max_epochs=1)
    trainer.fit(module := TransformerModule(), LOADER)
    assert not any("save_pretrained" in vars(item) for item in module.modules())
    for index in range(3):
        loaded = transformers.ViTForImageClassification.from_pretrained(tmp_path / f"saved-{index}")
        assert list(loaded.config.id2label.values()) == class_names
        torch.testing.assert_close(loaded(IMAGES).logits, module.network(IMAGES).logits)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The other classes' rows are trained too.")
def test_state_dictionary_of_a_member_with_a_part_of_the_catalog_follows_its_labels(federation, tmp_path):
    class SavingModule(NetworkModule):
        def on_train_end(self):
            torch.save(self.network.state_dict(), tmp_path / "weights.pt")

    create_trainer(tmp_path, federation.paths[0])[0].fit(module := SavingModule(create_model()), LOADER)
    assert torch.equal(torch.load(tmp_path / "weights.pt")["3.weight"], module.network[3].weight)


def start_script_round(federation):
    member = fedmerge.torch.Member(federation.paths[0], create_model(4), LOADER, class_names=ALL_NAMES)
    member.start_round()
    return member


@pytest.mark.parametrize("source", ["snapshot", "model_file"])
def test_base_that_the_script_loads_after_fit_keeps_its_classes(federation, tmp_path, source):
    member = start_script_round(federation)
    snapshot = copy.deepcopy(member.model.state_dict())
    create_trainer(tmp_path, member)[0].fit(NetworkModule(member.model), LOADER)
    if source == "snapshot":
        member.model.load_state_dict(snapshot)
    else:
        fedmerge.torch.load_model(member.model, member.client.download_model(0))
    assert torch.equal(torch.tensor(create_unsent_update(member).tensors["3.weight"]), snapshot["3.weight"])


def test_load_model_in_the_round_of_a_callback_keeps_the_logits_of_the_labels(federation, tmp_path):
    path = federation.operator.download_model(0)
    fedmerge.torch.load_model(base := create_model(4), path)

    class ReloadingModule(NetworkModule):
        def on_train_end(self):
            for model in (copy.deepcopy(self.network), self.network):
                fedmerge.torch.load_model(model, path)
                torch.testing.assert_close(model.eval()(IMAGES), base.eval()(IMAGES)[:, ALL_ROWS])

    trainer, callback = create_trainer(tmp_path, federation.paths[0], class_names=ALL_NAMES)
    trainer.fit(ReloadingModule(create_model(4)), LOADER)
    assert torch.equal(read_uploaded_tensor(callback, "3.weight"), base[3].weight)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only a digest tells the two orders apart.")
def test_average_of_checkpoints_in_a_round_of_the_script_keeps_its_classes(federation, tmp_path):
    member = start_script_round(federation)
    checkpoints = callbacks.ModelCheckpoint(tmp_path / "checkpoints", save_top_k=-1)
    create_trainer(tmp_path, member, checkpoints)[0].fit(module := NetworkModule(member.model), LOADER)
    states = [torch.load(path)["state_dict"] for path in (tmp_path / "checkpoints").iterdir()]
    average = {name: sum(state[name] for state in states) / len(states) for name in states[0]}
    module.load_state_dict(average)
    uploaded_weight = torch.tensor(create_unsent_update(member).tensors["3.weight"])
    assert torch.equal(uploaded_weight[ALL_ROWS], average["network.3.weight"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The classifier has the catalog's order.")
def test_state_dictionary_in_a_round_of_the_script_follows_its_labels(federation, tmp_path):
    member = start_script_round(federation)
    create_trainer(tmp_path, member)[0].fit(NetworkModule(member.model), LOADER)
    (model := create_model(4)).load_state_dict(member.model.state_dict())
    torch.testing.assert_close(model.eval()(IMAGES), member.model.eval()(IMAGES))
