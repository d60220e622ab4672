"""Scripts for ``transformers.Trainer`` as members of a real cluster."""

import copy
import os

import peft
import pytest
import torch
import transformers
from torch.nn import functional
from torch.optim.swa_utils import AveragedModel
from torch.utils.data import DataLoader, StackDataset

import fedmerge
from fedmerge.formats.update_schema import DRIFT_CORRECTED_KEY, SCALES_LOGITS_KEY
from fedmerge.integrations.transformers import MemberCallback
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
from tests.torch.stream_training import CLASS_NAMES, read_update, run_ranks

DATASET = StackDataset(pixel_values=IMAGES, labels=LABELS)


def create_model(class_count=3):
    torch.manual_seed(class_count)
    sizes = {"hidden_size": 8, "num_hidden_layers": 1, "num_attention_heads": 2, "intermediate_size": 8}
    config = transformers.ViTConfig(
        image_size=8, patch_size=4, num_labels=class_count, initializer_range=0.2, **sizes
    )
    return transformers.ViTForImageClassification(config)


def create_lora_model(class_count=3):
    adapters = peft.LoraConfig(
        r=2, target_modules="all-linear", exclude_modules=["classifier"], modules_to_save=["classifier"]
    )
    return peft.get_peft_model(create_model(class_count), adapters)


@pytest.fixture
def federation(create_federation, tmp_path):
    return ImageFederation(create_federation, tmp_path, create_model)


class MixupTrainer(transformers.Trainer):
    def compute_loss(self, model, inputs, return_outputs=False, num_items_in_batch=None):
        if not model.training:
            return super().compute_loss(model, inputs, return_outputs, num_items_in_batch)
        images, first, second = mix_batch(inputs["pixel_values"], inputs["labels"])
        logits = model(pixel_values=images).logits
        return 0.9 * functional.cross_entropy(logits, first) + 0.1 * functional.cross_entropy(logits, second)


class Interrupter(transformers.TrainerCallback):
    def on_step_end(self, args, state, control, **_):
        if state.global_step == 7:
            raise Interruption


def compute_metrics(prediction):
    return {"accuracy": (prediction.predictions.argmax(axis=1) == prediction.label_ids).mean()}


def create_trainer(directory, model=None, trainer_type=transformers.Trainer, callbacks=(), **options):
    """Return the trainer of an existing script, with the settings of the plain loop."""
    defaults = {
        "use_cpu": True,
        "disable_tqdm": True,
        "max_steps": STEP_COUNT,
        "per_device_train_batch_size": BATCH_SIZE,
        "train_sampling_strategy": "sequential",
        "lr_scheduler_type": "constant",
        "max_grad_norm": 0,
        "save_steps": 5,
    }
    model = model or create_model()
    return trainer_type(
        model,
        transformers.TrainingArguments(directory / "trainer", **defaults | options),
        train_dataset=DATASET,
        eval_dataset=DATASET,
        compute_metrics=compute_metrics,
        optimizers=(create_optimizer(model), None),
        callbacks=list(callbacks),
    )


def add_member(trainer, config):
    trainer.add_callback(callback := MemberCallback(trainer, config, class_names=LABEL_NAMES))
    return callback


@pytest.mark.parametrize(
    ("options", "loop_options"),
    [
        ({}, {}),
        ({"label_smoothing_factor": 0.1}, {"label_smoothing": 0.1}),
        ({"per_device_train_batch_size": BATCH_SIZE // 2, "gradient_accumulation_steps": 2}, {}),
        ({"trainer_type": MixupTrainer}, {"has_mixup": True}),
    ],
)
def test_script_uploads_the_weights_of_a_plain_loop(federation, tmp_path, options, loop_options):
    trainer = create_trainer(tmp_path, **options)
    callback = add_member(trainer, federation.paths[0])
    trainer.train()
    assert callback.receipt.round == 1
    assert {DRIFT_CORRECTED_KEY, SCALES_LOGITS_KEY} <= read_update(callback.member).arrays.keys()
    assert_same_weights(callback.member, federation.train_plain_loop(**loop_options))


def test_metrics_and_saved_models_name_the_right_classes(federation, tmp_path):
    trainer = create_trainer(tmp_path, eval_strategy="steps", eval_steps=STEP_COUNT)
    add_member(trainer, federation.paths[0])
    trainer.train()
    logits = federation.train_plain_loop().model.eval()(IMAGES).logits.detach()
    expected = logits[:, LABEL_ROWS].argmax(dim=1).eq(LABELS).double().mean().item()
    assert expected > 0.8 > logits.argmax(dim=1).eq(LABELS).double().mean()
    (during_round,) = (item["eval_accuracy"] for item in trainer.state.log_history if "eval_accuracy" in item)
    assert during_round == trainer.evaluate()["eval_accuracy"] == expected
    trainer.save_model(tmp_path / "final")
    for path, names, rows in (
        (tmp_path / "final", LABEL_NAMES, LABEL_ROWS),
        (tmp_path / f"trainer/checkpoint-{STEP_COUNT}", CLASS_NAMES, [0, 1, 2, 3]),
    ):
        model = transformers.ViTForImageClassification.from_pretrained(path)
        assert list(model.config.id2label.values()) == names
        torch.testing.assert_close(model(IMAGES).logits, logits[:, rows], rtol=1e-3, atol=1e-4)


@pytest.mark.parametrize(("create", "is_new_process"), [(create_model, True), (create_lora_model, False)])
def test_interrupted_round_resumes_and_the_next_round_ignores_its_checkpoints(
    create_federation, tmp_path, create, is_new_process
):
    def create_script(**options):
        trainer = create_trainer(tmp_path, create(), save_total_limit=2, **options)
        return trainer, add_member(trainer, federation.paths[0])

    federation = ImageFederation(create_federation, tmp_path, create)
    for number in (1, 2):
        trainer, callback = create_script(callbacks=[Interrupter])
        with pytest.raises(Interruption):
            trainer.train(resume_from_checkpoint=True)
        assert (trainer.state.global_step, callback.receipt) == (7, None)
        if is_new_process:
            trainer, callback = create_script()
        trainer.remove_callback(Interrupter)
        steps = []
        trainer.model.register_forward_pre_hook(lambda model, _, steps=steps: steps.append(model.training))
        # In round 2, this is the last checkpoint of round 1.
        trainer.train(transformers.trainer_utils.get_last_checkpoint(tmp_path / "trainer"))
        assert (steps.count(True), callback.receipt.round) == (STEP_COUNT - 5, number)
        if number == 1:
            assert_same_weights(callback.member, federation.train_plain_loop())
            federation.publish_round()


def test_round_without_a_checkpoint_restarts_from_the_latest_version(federation, tmp_path):
    trainer = create_trainer(tmp_path, callbacks=[Interrupter], save_strategy="no")
    add_member(trainer, federation.paths[0])
    with pytest.raises(Interruption):
        trainer.train()
    federation.publish_round(is_first_member_absent=True)
    callback = add_member(trainer := create_trainer(tmp_path), federation.paths[0])
    bases = []
    trainer.model.register_forward_pre_hook(lambda *_: bases.append(callback.member.current_round))
    trainer.train(resume_from_checkpoint=True)
    assert bases[-1].base_name.startswith("version 1 ")


class Averaging(transformers.TrainerCallback):
    """It keeps a module and a dictionary, which were both created before the round."""

    def __init__(self, model):
        self.average = AveragedModel(model)
        self.shadow = {name: item.detach().clone() for name, item in model.named_parameters()}
        self.teacher = create_model(4)
        self.distances = []

    def on_train_begin(self, *_, model, **__):
        self.distances.append(float((self.shadow["classifier.weight"] - model.classifier.weight.data).norm()))
        assert torch.equal(self.average(IMAGES).logits, model(IMAGES).logits)

    def on_step_end(self, *_, model, **__):
        self.average.update_parameters(model)
        for name, parameter in model.named_parameters():
            self.shadow[name].lerp_(parameter.detach(), 1.0)


def test_averages_follow_the_model_through_two_rounds_of_one_trainer(federation, tmp_path):
    averaging = Averaging(model := create_model())
    teacher_state = copy.deepcopy(averaging.teacher.state_dict())
    trainer = create_trainer(tmp_path, model, callbacks=[averaging])
    callback = add_member(trainer, federation.paths[0])
    trainer.train()
    federation.publish_round()
    federation.operator.add_classes(["tea"])
    trainer.train()
    assert (callback.receipt.round, averaging.distances) == (2, [0, 0])
    assert torch.equal(averaging.shadow["classifier.weight"], model.classifier.weight)
    assert averaging.average(IMAGES).logits.argmax(dim=1).eq(LABELS).float().mean() > 0.8
    assert averaging.average.module.classifier.out_features == 3
    torch.testing.assert_close(averaging.teacher.state_dict(), teacher_state, rtol=0, atol=0)
    assert [summary.version for summary in federation.operator.list_evaluations()] == [0, 1]


def test_script_finishes_a_round_that_it_has_started(federation, tmp_path):
    trainer = create_trainer(tmp_path, bf16=True)
    loader = DataLoader(DATASET, BATCH_SIZE)
    member = fedmerge.torch.Member(federation.paths[0], trainer.model, loader, class_names=LABEL_NAMES)
    trainer.add_callback(callback := MemberCallback(trainer, member))
    for _ in member.iterate_rounds(round_count=1):
        trainer.train()
        assert federation.operator.get_status().accepted_members == ()
    assert (len(federation.operator.get_status().accepted_members), callback.receipt) == (1, None)
    assert SCALES_LOGITS_KEY in read_update(member).arrays
    assert trainer.evaluate()["eval_accuracy"] > 0.8


def train_on_rank(rank, directory, config):
    os.environ.update(RANK=str(rank), LOCAL_RANK=str(rank), WORLD_SIZE="2", LOCAL_WORLD_SIZE="2")
    os.environ.update(MASTER_ADDR="127.0.0.1", MASTER_PORT="0")
    trainer = create_trainer(directory, per_device_train_batch_size=BATCH_SIZE // 2, ddp_backend="gloo")
    add_member(trainer, config)
    trainer.train()
    assert trainer.args.world_size == 2
    assert trainer.evaluate()["eval_accuracy"] > 0.8


def test_two_ranks_upload_the_weights_of_a_plain_loop(federation, tmp_path):
    run_ranks(train_on_rank, tmp_path, federation.paths[0])
    member = fedmerge.torch.Member(federation.paths[0], create_model(), [])
    assert read_update(member).sample_count == len(DATASET)
    assert_same_weights(member, federation.train_plain_loop())


def test_bad_arguments_are_refused_before_a_round(federation, tmp_path):
    trainer = create_trainer(tmp_path)
    member = fedmerge.torch.Member(federation.paths[0], create_model(), [])
    for arguments, text in (
        ((federation.paths[0], trainer), r"expected MemberCallback\(trainer, config\)"),
        ((trainer, member), "another model"),
        ((transformers.Trainer(args=trainer.args, model_init=lambda: create_model()), member), "model_init"),
    ):
        with pytest.raises(fedmerge.InvalidInputError, match=text):
            MemberCallback(*arguments)
