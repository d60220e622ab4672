"""A checkpoint of a peft model restores the running statistics of its frozen BatchNorm layers."""

import copy

import peft
import pytest
import torch
import transformers

from tests.integrations.scripts import STEP_COUNT, ImageFederation, Interruption
from tests.integrations.test_transformers import Interrupter, add_member, create_trainer
from tests.torch.stream_training import read_update


def create_model(class_count=3):
    torch.manual_seed(class_count)
    sizes = {"embedding_size": 8, "hidden_sizes": [8], "depths": [1], "layer_type": "basic"}
    config = transformers.ResNetConfig(num_labels=class_count, **sizes)
    adapters = peft.LoraConfig(r=2, target_modules=["convolution"], modules_to_save=["classifier"])
    return peft.get_peft_model(transformers.ResNetForImageClassification(config), adapters)


@pytest.fixture
def federation(create_federation, tmp_path):
    return ImageFederation(create_federation, tmp_path, create_model)


class BufferRecorder(transformers.TrainerCallback):
    def __init__(self):
        self.buffers_by_step = {}

    def on_save(self, args, state, control, model, **_):
        self.buffers_by_step[state.global_step] = copy.deepcopy(dict(model.named_buffers()))


def assert_uploaded_statistics(member, expected):
    tensors, names = read_update(member).tensors, [name for name in expected if "running_" in name]
    assert names
    for name in names:
        torch.testing.assert_close(torch.tensor(tensors[name]), expected[name], rtol=1e-4, atol=1e-5)


def test_resumed_round_uploads_the_statistics_of_an_uninterrupted_round(federation, tmp_path):
    add_member(
        trainer := create_trainer(tmp_path, create_model(), callbacks=[Interrupter]), federation.paths[0]
    )
    with pytest.raises(Interruption):
        trainer.train()
    callback = add_member(trainer := create_trainer(tmp_path, create_model()), federation.paths[0])
    trainer.train(resume_from_checkpoint=True)
    assert_uploaded_statistics(callback.member, federation.train_plain_loop().model.state_dict())


def test_best_checkpoint_is_uploaded_with_its_own_statistics(federation, tmp_path):
    options = {"eval_strategy": "steps", "eval_steps": 5, "metric_for_best_model": "score"}
    recorder, scores = BufferRecorder(), iter(range(STEP_COUNT, 0, -1))
    trainer = create_trainer(
        tmp_path,
        create_model(),
        callbacks=[recorder],
        load_best_model_at_end=True,
        label_names=["labels"],
        **options,
    )
    trainer.compute_metrics = lambda _: {"score": next(scores)}
    callback = add_member(trainer, federation.paths[0])
    trainer.train()
    assert_uploaded_statistics(callback.member, recorder.buffers_by_step[5])
