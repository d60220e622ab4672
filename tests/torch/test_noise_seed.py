"""The noise of a rare class repeats in every round, so that the operator cannot average it away."""

import numpy as np
import pytest
import torch

import fedmerge
import fedmerge.torch
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS as KEYS
from tests.torch.stream_training import CENTERS, CLASS_NAMES, CatalogFederation, create_batch, create_model


def read_plain_arrays(path):
    return dict(fedmerge.read_model(path))


@pytest.mark.parametrize("read_base", [str, fedmerge.read_model, read_plain_arrays])
def test_default_noise_repeats_for_a_member_and_differs_between_members(
    create_federation, tmp_path, read_base
):
    def compute_rare_mean(config_path, added_label):
        client, model = fedmerge.Client(config_path), create_model()
        base_model = read_base(client.download_model(0))
        fedmerge.torch.load_model(model, base_model, spec=client.get_spec())
        loader = [create_batch([0, 1, 2], 0), (CENTERS[[3, added_label]], torch.tensor([3, added_label]))]
        version = client.get_version(0) if read_base is read_plain_arrays else None
        update = fedmerge.torch.create_update(
            model,
            loader,
            base_version=version,
            base_model=base_model,
            class_names=CLASS_NAMES,
            spec=client.get_spec(),
        )
        return update.arrays[KEYS.means][3].astype(np.float32)

    paths = CatalogFederation(create_federation, tmp_path).paths
    first = compute_rare_mean(paths[0], 0)
    repeated, other = compute_rare_mean(paths[0], 1), compute_rare_mean(paths[1], 2)
    assert np.linalg.norm(repeated - first) < 0.1 * np.linalg.norm(other - first)
