"""Which weights a ``Trainer`` script means, in which class order, and whether its training has finished."""

import copy
import os

import peft
import pytest
import schedulefree
import torch
import transformers
from huggingface_hub import PyTorchModelHubMixin
from safetensors.torch import load_file
from torch import nn
from torch.nn import functional
from transformers.trainer_jit_checkpoint import JITCheckpointCallback

import fedmerge
from fedmerge.integrations.transformers import MemberCallback
from tests.integrations.scripts import (
    IMAGES,
    LABEL_NAMES,
    STEP_COUNT,
    ImageFederation,
    Interruption,
    assert_same_weights,
)
from tests.integrations.test_transformers import (
    DATASET,
    Interrupter,
    add_member,
    create_lora_model,
    create_model,
    create_trainer,
)
from tests.torch.stream_training import read_update

ALL_NAMES = [*LABEL_NAMES, "milk"]


@pytest.fixture
def federation(create_federation, tmp_path):
    return ImageFederation(create_federation, tmp_path, create_model)


class PlainModel(nn.Module):
    """It has no ``save_pretrained``."""

    def __init__(self, class_count=3):
        super().__init__()
        torch.manual_seed(class_count)
        self.hidden, self.head = nn.Linear(192, 8), nn.Linear(8, class_count)

    def forward(self, pixel_values, labels=None):
        logits = self.head(self.hidden(pixel_values.flatten(1)).tanh())
        return ({} if labels is None else {"loss": functional.cross_entropy(logits, labels)}) | {
            "logits": logits
        }


class HubModel(PlainModel, PyTorchModelHubMixin):
    """Its ``save_pretrained`` takes no state dictionary, and ``Trainer`` does not call it."""


def load_vit(directory, initial_model):
    model = transformers.ViTForImageClassification.from_pretrained(directory)
    assert list(model.config.id2label.values()) == ALL_NAMES
    return model


def load_adapter(directory, initial_model):
    return peft.PeftModel.from_pretrained(initial_model.unload(), directory)


def load_plain_model(directory, initial_model):
    initial_model.load_state_dict(load_file(directory / "model.safetensors"))
    return initial_model


@pytest.mark.parametrize(
    ("create", "load"),
    [
        (create_model, load_vit),
        (create_lora_model, load_adapter),
        (PlainModel, load_plain_model),
        (HubModel, load_plain_model),
    ],
)
def test_model_that_the_script_saves_in_a_round_follows_its_labels(create_federation, tmp_path, create, load):
    class Saver(transformers.TrainerCallback):
        def on_train_end(self, *_, model, **__):
            getattr(model, "save_pretrained", trainer.save_model)(tmp_path / "train-end")

    federation = ImageFederation(create_federation, tmp_path, create)
    trainer = create_trainer(tmp_path, create(4), callbacks=[Saver], label_names=["labels"])
    member = fedmerge.torch.Member(
        federation.paths[0], trainer.model, trainer.get_train_dataloader(), class_names=ALL_NAMES
    )
    for _ in member.iterate_rounds(round_count=1):
        trainer.add_callback(MemberCallback(trainer, member))
        trainer.train()
        trainer.save_model(tmp_path / "in-round")
        expected = trainer.model.eval()(IMAGES)["logits"].detach()
        if create is PlainModel:
            load(tmp_path / "in-round", trainer.model)
            assert torch.equal(trainer.model(IMAGES)["logits"], expected)
    trainer.save_model(tmp_path / "after-round")
    for name in ("train-end", "in-round", "after-round"):
        torch.testing.assert_close(load(tmp_path / name, create(4)).eval()(IMAGES)["logits"], expected)


class StepRecorder(transformers.TrainerCallback):
    def __init__(self, on_step=lambda step, control: None):
        self.steps, self.on_step = [], on_step

    def on_step_end(self, args, state, control, **_):
        self.steps.append(state.global_step)
        self.on_step(state.global_step, control)


def test_preempted_job_uploads_nothing_and_resumes_from_its_checkpoint(federation, tmp_path):
    def request_checkpoint(step, control):
        """The handler of SIGTERM does this after 3 s."""
        (preemption,) = (
            item for item in trainer.callback_handler.callbacks if isinstance(item, JITCheckpointCallback)
        )
        preemption.jit_manager.is_checkpoint_requested = step == 3

    trainer = create_trainer(
        tmp_path, callbacks=[StepRecorder(request_checkpoint)], enable_jit_checkpoint=True
    )
    callback = add_member(trainer, federation.paths[0])
    trainer.train(resume_from_checkpoint=True)
    assert (callback.receipt, federation.operator.get_status().accepted_members) == (None, ())
    trainer = create_trainer(tmp_path, callbacks=[recorder := StepRecorder()])
    callback = add_member(trainer, federation.paths[0])
    trainer.train(resume_from_checkpoint=True)
    assert recorder.steps == list(range(4, STEP_COUNT + 1))
    assert_same_weights(callback.member, federation.train_plain_loop())


def test_only_a_declared_early_stop_finishes_the_round(federation, tmp_path):
    def stop_training(step, control):
        control.should_training_stop = True

    def finish_training(step, control):
        stop_training(step, control)
        callback.mark_training_finished()

    options = {"eval_strategy": "steps", "eval_steps": 1, "metric_for_best_model": "accuracy"}
    for index, stopper in enumerate(
        [transformers.EarlyStoppingCallback(1, 1.0), StepRecorder(finish_training)]
    ):
        trainer = create_trainer(tmp_path, callbacks=[stopper], **options)
        callback = add_member(trainer, federation.paths[index])
        assert trainer.train().global_step < STEP_COUNT
        assert callback.receipt.round == 1
    trainer = create_trainer(tmp_path, callbacks=[StepRecorder(stop_training)])
    member = fedmerge.torch.Member(
        federation.paths[2], trainer.model, trainer.get_train_dataloader(), class_names=LABEL_NAMES
    )
    trainer.add_callback(MemberCallback(trainer, member))
    with pytest.raises(fedmerge.ConflictError, match="stopped at step 1 of"):
        for _ in member.iterate_rounds(round_count=1):
            trainer.train()
    assert len(federation.operator.get_status().accepted_members) == 2


def test_round_resumes_from_its_last_complete_checkpoint(federation, tmp_path):
    class FailingUploader(transformers.TrainerCallback):
        def on_save(self, *_, **__):
            raise Interruption

    class FailingTrainer(transformers.Trainer):
        def _save_rng_state(self, output_directory):
            raise Interruption

    for options in ({"callbacks": [FailingUploader]}, {"trainer_type": FailingTrainer}):
        add_member(trainer := create_trainer(tmp_path, **options), federation.paths[0])
        with pytest.raises(Interruption):
            trainer.train(resume_from_checkpoint=True)
    add_member(
        trainer := create_trainer(tmp_path, callbacks=[recorder := StepRecorder()]), federation.paths[0]
    )
    trainer.train(resume_from_checkpoint=True)
    assert recorder.steps[0] == 6


def test_rotation_without_reliable_times_keeps_the_rounds_checkpoint(federation, tmp_path, monkeypatch):
    monkeypatch.setattr(os.path, "getmtime", lambda path: 0.0)
    add_member(trainer := create_trainer(tmp_path, save_total_limit=1), federation.paths[0])
    trainer.train()
    federation.publish_round()
    trainer.add_callback(Interrupter)
    with pytest.raises(Interruption):
        trainer.train()
    assert [path.name for path in (tmp_path / "trainer").glob("checkpoint-*")] == ["checkpoint-5"]


def test_update_has_the_result_of_a_schedule_free_optimizer(federation, tmp_path, caplog):
    trainer = create_trainer(tmp_path)
    trainer.optimizer = optimizer = schedulefree.SGDScheduleFree(trainer.model.parameters(), 0.05)
    callback = add_member(trainer, federation.paths[0])
    trainer.train()
    assert (callback.receipt.round, optimizer.param_groups[0]["train_mode"]) == (1, False)
    callback.member.load_version(0)
    assert "The logits follow the catalog and not class_names" in caplog.text


def test_second_round_keeps_the_baseline_and_ignores_the_first_rounds_best_checkpoint(federation, tmp_path):
    options = {"eval_strategy": "steps", "eval_steps": 2, "save_steps": 4, "max_steps": 6}
    trainer = create_trainer(tmp_path, load_best_model_at_end=True, metric_for_best_model="score", **options)
    trainer.compute_metrics = lambda _: {"score": -abs(trainer.state.global_step - 6)}
    metrics = []
    callback = MemberCallback(
        trainer,
        federation.paths[0],
        class_names=LABEL_NAMES,
        baseline_model=trainer.model,
        on_metrics=metrics.append,
    )
    trainer.train()
    first_weight = trainer.model.classifier.weight.detach().clone()
    federation.publish_round()
    trainer.args.max_steps = STEP_COUNT  # Step 6 is the best again, but only round 1 has saved it.
    trainer.train()
    assert read_update(callback.member).base_version == 1
    assert not torch.equal(trainer.model.classifier.weight, first_weight)
    first_score, second_score = (item["own_score"] for item in metrics if "own_score" in item)
    assert first_score == second_score


def test_export_after_a_loop_over_rounds_has_the_rows_of_the_catalog(federation, tmp_path):
    trainer = create_trainer(tmp_path, create_model(4))
    member = fedmerge.torch.Member(
        federation.paths[0], trainer.model, trainer.get_train_dataloader(), class_names=ALL_NAMES
    )
    for _ in member.iterate_rounds(round_count=1):
        trainer.add_callback(MemberCallback(trainer, member))
        trainer.train()
    member.export_model(tmp_path / "store", 0)
    exported = transformers.ViTForImageClassification.from_pretrained(tmp_path / "store")
    published = fedmerge.read_model(member.client.download_model(0))
    assert torch.equal(exported.classifier.weight, torch.tensor(published["classifier.weight"]))


def test_stop_while_a_resumed_job_skips_its_stream_uploads_nothing(federation, tmp_path):
    class Stream(torch.utils.data.IterableDataset):
        def __iter__(self):
            return (DATASET[index] for index in range(len(DATASET)))

    class Stopper(transformers.TrainerCallback):
        def on_epoch_end(self, args, state, control, **_):
            control.should_training_stop = state.global_step >= 5

    for _ in range(2):  # The second job skips five batches, and an epoch has four.
        trainer = create_trainer(tmp_path, callbacks=[Stopper])
        trainer.train_dataset = Stream()
        callback = add_member(trainer, federation.paths[0])
        trainer.train(resume_from_checkpoint=True)
        assert callback.receipt is None
    assert trainer.state.global_step == 5


def test_copy_of_the_model_that_a_callback_saves_follows_the_labels(federation, tmp_path):
    class Saver(transformers.TrainerCallback):
        def __init__(self, model):
            self.average = copy.deepcopy(model)

        def on_train_end(self, *_, **__):
            self.average.save_pretrained(tmp_path / "average")

    trainer = create_trainer(tmp_path, model := create_model(4), callbacks=[saver := Saver(model)])
    trainer.add_callback(MemberCallback(trainer, federation.paths[0], class_names=ALL_NAMES))
    trainer.train()
    saved = load_file(tmp_path / "average" / "model.safetensors")["classifier.weight"]
    assert torch.equal(saved, saver.average.classifier.weight)
