"""A repeated merge hides the buffers of an absent member, and keeps the values that all members share."""

import numpy as np
import torch
from torch import nn

from fedmerge import Update, read_model
from fedmerge.formats.tensor_file import write_model_file
from fedmerge.torch import derive_spec
from fedmerge.torch.model.state import copy_model_arrays
from tests.support.federations import start_federation
from tests.support.recovery import MAX_EXPLAINED_SHARE, compute_explained_shares
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS

WIDTH = 1024


def test_repeated_merge_hides_the_buffers_of_an_absent_member(shared_cluster, tmp_path):
    torch.manual_seed(0)
    model = nn.Sequential(nn.BatchNorm1d(WIDTH), nn.Linear(WIDTH, 4))
    model.register_buffer("center", torch.zeros(WIDTH))
    model.register_buffer("temperature", torch.ones(()))
    spec, base = derive_spec(model, torch.zeros(2, WIDTH)), copy_model_arrays(model)
    write_model_file(tmp_path / "initial", base)
    options = {"quorum": 3, "initial_model": tmp_path / "initial", "max_rounds_per_week": 100}
    federation = start_federation(shared_cluster, tmp_path, 4, spec=spec, **options)
    operator, clients = federation.operator, list(federation.clients.values())
    scales = {"0.running_mean": 0.1, "0.running_var": 0.1, "center": 0.1, "1.weight": 0.002}
    changes = [
        {
            name: scale * generator.standard_normal(base[name].shape, np.float32)
            for name, scale in scales.items()
        }
        for generator in np.random.default_rng(0).spawn(4)
    ]

    def run_round(base_version, member_count):
        for client, change in zip(clients[:member_count], changes, strict=False):
            tensors = {name: array + change.get(name, 0) for name, array in base.items()}
            tensors["temperature"] = np.float32(0.5)
            fisher = {t.name: np.ones(t.shape, np.float32) for t in spec.tensors if t.has_importance}
            receipt = client.upload(Update.from_arrays(tensors, fisher, 100, base_version=base_version))
        if member_count < len(clients):
            operator.change_round(deadline_seconds=0.001, round_number=receipt.round)
        return read_model(operator.download_model(client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)))

    models = [run_round(0, 4), run_round(operator.roll_back(0).number, 3)]
    for name in ("0.running_mean", "0.running_var", "center"):
        known = [*(item[name] - base[name] for item in models), changes[0][name], base[name]]
        assert compute_explained_shares(known, [changes[3][name]]) < MAX_EXPLAINED_SHARE + 0.05, name
    assert [item["temperature"] for item in models] == [0.5, 0.5]
