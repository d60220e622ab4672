"""One member of a BatchNorm model normalizes its inputs twice."""

import pytest
import torch
from torch import nn

from fedmerge import Update, merge_updates
from fedmerge.formats.update_schema import INPUT_SCALE_KEY
from fedmerge.torch import derive_spec, load_model
from fedmerge.torch.member.trainer import RoundTrainer, StartingPoint
from fedmerge.torch.model.state import copy_model_arrays
from tests.torch.stream_training import train_batches

CLASS_COUNT = 10


@pytest.mark.parametrize(
    ("input_scale", "reports_scale"),
    [(1, True), (1 / 4.4, True), (1 / 255, True), (1 / 4.4, False), (1 / 255, False)],
)
def test_one_member_with_smaller_inputs_does_not_lower_the_accuracy(input_scale, reports_scale):
    def draw_samples(sample_count):
        labels = torch.randperm(sample_count) % CLASS_COUNT
        return centers[labels] + torch.randn(sample_count, 20), labels

    def train_member(number, base_model, scale):
        inputs, labels = draw_samples(480)
        batches = list(zip((scale * inputs).split(32), labels.split(32), strict=True))
        trainer = RoundTrainer(model, batches, labels.bincount().numpy)
        trainer.start_round(StartingPoint(spec, number, base_model), "kronecker")
        optimizer = torch.optim.AdamW(model.parameters(), 0.005)
        trainer.attach_optimizer(optimizer)
        train_batches(trainer, model.train(), optimizer, batches * 3)
        update = trainer.finish_round(importance="kronecker", noise_seed=0)
        arrays = {key: a for key, a in update.arrays.items() if reports_scale or key != INPUT_SCALE_KEY}
        return Update(arrays, update.sample_count, update.base_version, update.base_digest)

    torch.manual_seed(0)
    centers = torch.randn(CLASS_COUNT, 20)
    model = nn.Sequential(nn.Linear(20, 40), nn.BatchNorm1d(40), nn.ReLU(), nn.Linear(40, CLASS_COUNT))
    spec, version = derive_spec(model, centers), copy_model_arrays(model)
    for number, first_scale in enumerate((1, input_scale)):
        updates = [train_member(number, version, scale) for scale in (first_scale, 1, 1, 1)]
        version = merge_updates(spec, updates, base_model=version, thread_count=1).tensors
    load_model(model, version)
    test_inputs, test_labels = draw_samples(2000)
    assert (model.eval()(test_inputs).argmax(dim=1) == test_labels).float().mean().item() > 0.9
