"""Really trained members of an MLP without normalization, whose inputs have a large common mean."""

import pytest
import torch
from torch import nn

from fedmerge.rounds.in_memory import merge_round
from fedmerge.torch import derive_spec, load_model
from fedmerge.torch.member.trainer import RoundTrainer, StartingPoint
from fedmerge.torch.model.state import copy_model_arrays

WIDTH = 64
CLASS_COUNT = 16
MEMBER_COUNT = 5


def measure_accuracies(seed, input_mean):
    """Return the accuracy of version 1 and that of each member's model. A class has two modes."""
    torch.set_num_threads(1)
    torch.manual_seed(seed)
    modes = input_mean + 0.55 * torch.randn(CLASS_COUNT, 2, WIDTH)

    def draw_samples(classes, sample_count):
        labels = classes[torch.randint(len(classes), (sample_count,))]
        return modes[labels, torch.randint_like(labels, 2)] + torch.randn(sample_count, WIDTH), labels

    hidden_layers = [layer for _ in range(2) for layer in (nn.Linear(WIDTH, WIDTH), nn.ReLU())]
    model = nn.Sequential(*hidden_layers, nn.Linear(WIDTH, CLASS_COUNT))
    test_inputs, test_labels = draw_samples(torch.arange(CLASS_COUNT), 4000)
    spec, base_model = derive_spec(model, test_inputs[:4]), copy_model_arrays(model)

    def compute_accuracy():
        return (model(test_inputs).argmax(1) == test_labels).float().mean().item()

    def train_member(index):
        inputs, labels = draw_samples((3 * index + torch.arange(7)) % CLASS_COUNT, 800)
        batches = list(zip(inputs.split(32), labels.split(32), strict=True))
        trainer = RoundTrainer(model, batches, labels.bincount(minlength=CLASS_COUNT).numpy)
        trainer.start_round(StartingPoint(spec, 0, base_model, None, None), "kronecker")
        optimizer = torch.optim.AdamW(model.train().parameters(), 2e-3)
        trainer.attach_optimizer(optimizer)
        for batch_inputs, batch_labels in 4 * batches:
            optimizer.zero_grad()
            trainer.compute_loss(model(batch_inputs), batch_labels).backward()
            optimizer.step()
        return trainer.finish_round(importance="kronecker", noise_seed=index), compute_accuracy()

    updates, member_accuracies = zip(*map(train_member, range(MEMBER_COUNT)), strict=True)
    merged = merge_round(spec, dict(enumerate(updates)), 0, {0: base_model}, {}, thread_count=1)
    load_model(model, merged.result.tensors)
    return compute_accuracy(), member_accuracies


@pytest.mark.parametrize("input_mean", [0, 3])
def test_version_1_is_more_accurate_than_the_worst_member(input_mean):
    for seed in range(4):
        accuracy, member_accuracies = measure_accuracies(seed, input_mean)
        assert accuracy > min(member_accuracies), f"seed {seed}"
