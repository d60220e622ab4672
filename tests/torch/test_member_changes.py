"""``Member`` uploads its large matrices as 8-bit changes."""

import numpy as np
import pytest
import torch
from torch import nn

import fedmerge.torch
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS
from tests.torch.stream_training import CLASS_NAMES, CatalogFederation, Stream, read_update, train_batches


def create_model():
    return nn.Sequential(nn.Linear(6, 160), nn.ReLU(), nn.Linear(160, 128), nn.ReLU(), nn.Linear(128, 4))


@pytest.mark.parametrize("options", [{}, {"quantize_changes": False}], ids=["default", "exact"])
def test_member_uploads_changes_unless_it_opts_out(create_federation, tmp_path, options):
    torch.manual_seed(0)
    federation = CatalogFederation(create_federation, tmp_path, create_model())
    for index, config in enumerate(federation.paths):
        model, batches = create_model(), list(Stream([[0, 1, 2, 3]] * 4, seed=index))
        member = fedmerge.torch.Member(
            config, model, batches, class_names=CLASS_NAMES, validation_loader=batches
        )
        base = fedmerge.read_model(member.client.download_model(member.start_round()))
        member.attach_optimizer(optimizer := torch.optim.AdamW(model.parameters(), 0.001))
        train_batches(member, model, optimizer, batches)
        receipt = member.finish_round(**options)
    update, weight = read_update(member), model[2].weight.detach().numpy()
    assert update.quantized_names == (set() if options else {"2.weight"})
    error = np.linalg.norm(update.resolve_tensors(base)["2.weight"] - weight)
    assert error <= (0 if options else 0.007) * np.linalg.norm(weight - base["2.weight"])
    assert len(member.client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS).manifest.inputs) == 4
    assert member.start_round().number == 1
    assert (model(batches[0][0]).argmax(dim=1) == batches[0][1]).float().mean() > 0.9
