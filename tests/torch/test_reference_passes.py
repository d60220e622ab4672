"""The passes on the reference inputs, which take most of a large model's ``finish_round``."""

import copy
from contextlib import nullcontext

import pytest
import torch
from torch import nn

import fedmerge.torch
from fedmerge import UnavailableError, Update
from fedmerge.formats.reference import get_features_key
from fedmerge.member.lifecycle import TrainingLifecycle
from fedmerge.torch import updates
from fedmerge.torch.importance.classifier_features import FeatureCollector
from fedmerge.torch.member import base_monitor
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

SAMPLE_COUNT, IMAGE_SIZE, CHANNEL_COUNT = 512, 22, 8


@pytest.fixture
def members(create_federation, tmp_path):
    """Two members of a large backbone. One update completes a round."""
    torch.manual_seed(0)
    convolution, pooling = nn.Conv2d(3, CHANNEL_COUNT, 31, padding=15), nn.AdaptiveAvgPool2d(1)
    model = nn.Sequential(convolution, nn.ReLU(), pooling, nn.Flatten(), nn.Linear(CHANNEL_COUNT, 4))
    labels = torch.arange(32) % 4
    images = torch.randn(4, 3, 1, 1)[labels] + torch.randn(32, 3, IMAGE_SIZE, IMAGE_SIZE)
    fedmerge.torch.save_model(model, path := tmp_path / "initial.safetensors")
    spec = fedmerge.torch.derive_spec(model, images[:2])
    federation = create_federation(2, spec=spec, initial_model=path, quorum=1)
    loader = [(images, labels)]
    return federation, [
        (fedmerge.torch.Member(path, own := copy.deepcopy(model), loader), own, loader[0])
        for path in federation.config_paths.values()
    ]


@pytest.fixture
def batch_sizes(monkeypatch):
    sizes, compute_pairs = [], FeatureCollector.compute_feature_pairs

    def record_size(collector, batch):
        sizes.append(len(batch))
        return compute_pairs(collector, batch)

    monkeypatch.setattr(FeatureCollector, "compute_feature_pairs", record_size)
    return sizes


def take_step(member, model, batch):
    member.attach_optimizer(optimizer := torch.optim.SGD(model.parameters(), 1e-4))
    optimizer.zero_grad()
    member.compute_loss(model(batch[0]), batch[1]).backward()
    optimizer.step()


def read_saved_update(member):
    return Update.load(member.client.get_state_path("update.safetensors"))


def test_no_activation_of_a_pass_exceeds_the_size_that_the_allocator_reuses(
    members, batch_sizes, monkeypatch
):
    monkeypatch.setattr(updates, "_MAX_REUSED_BYTES", 10 * 4 * CHANNEL_COUNT * IMAGE_SIZE**2)
    (member, *arguments), _ = members[1]
    member.start_round()
    take_step(member, *arguments)
    member.finish_round()
    assert (max(batch_sizes), sum(batch_sizes)) == (10, SAMPLE_COUNT)


@pytest.mark.parametrize(("is_unattended", "has_outage"), [(False, False), (True, False), (False, True)])
def test_late_member_computes_its_features_once(members, batch_sizes, monkeypatch, is_unattended, has_outage):
    def fail_request(*_):
        raise UnavailableError("cluster_unreachable", "No node answered.")

    monkeypatch.setattr(base_monitor, "POLL_INTERVAL_SECONDS", 0.0)
    federation, ((late, *late_arguments), (punctual, *arguments)) = members
    rounds = late.iterate_rounds(round_count=1)
    next(rounds) if is_unattended else late.start_round()
    punctual.start_round()
    take_step(punctual, *arguments)
    receipt = punctual.finish_round()
    federation.operator.change_round(deadline_seconds=0.001, round_number=1)
    punctual.client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)
    wait_until(lambda: take_step(late, *late_arguments) or late._training.has_newer_version())
    batch_sizes.clear()

    if has_outage:
        monkeypatch.setattr(TrainingLifecycle, "fetch_newer_base", fail_request)
    with pytest.raises(UnavailableError) if has_outage else nullcontext():
        list(rounds) if is_unattended else late.finish_round()

    update = read_saved_update(late)
    assert update.base_version == (0 if has_outage else 1) and get_features_key(None) in update.arrays
    assert sum(batch_sizes) == SAMPLE_COUNT
