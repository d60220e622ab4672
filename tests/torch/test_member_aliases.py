"""Models that register a module under several names."""

import numpy as np
import pytest
import torch
from torch import nn

import fedmerge.torch
from fedmerge.formats.model_file import ModelArrays
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS
from tests.torch.stream_training import (
    CLASS_NAMES,
    CatalogFederation,
    Stream,
    create_model,
    train_batches,
)


class AliasedModel(nn.Module):
    def __init__(self, has_frozen_backbone=False):
        super().__init__()
        self.network = create_model()
        self.head = self.network[-1]
        self.network[0].requires_grad_(not has_frozen_backbone)

    def forward(self, inputs):
        return self.network(inputs)


@pytest.mark.parametrize("has_frozen_backbone", [False, True])
def test_round_publishes_if_the_classifier_has_two_names(create_federation, tmp_path, has_frozen_backbone):
    torch.manual_seed(0)
    federation = CatalogFederation(create_federation, tmp_path, AliasedModel())
    for index, config in enumerate(federation.paths):
        model, batches = AliasedModel(has_frozen_backbone), list(Stream([[0, 1, 2, 3]] * 2, seed=index))
        member = fedmerge.torch.Member(config, model, batches, class_names=CLASS_NAMES)
        member.start_round()
        optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
        member.attach_optimizer(optimizer)
        train_batches(member, model, optimizer, batches * 12)
        receipt = member.finish_round()
    version = member.client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)
    assert len(version.manifest.inputs) == 4
    base = ModelArrays.load(member.client.download_model(0))
    refitted = ModelArrays.load(member.client.download_model(0, refitted=True))
    for role in ("weight", "bias"):
        assert not np.array_equal(refitted[f"head.{role}"], base[f"head.{role}"])
        assert np.array_equal(refitted[f"head.{role}"], refitted[f"network.{len(model.network) - 1}.{role}"])
