import numpy as np
import torch
from torch import nn

from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.tensor_file import read_tensor_file
from fedmerge.torch import create_update, save_model


def test_base_model_gives_the_base_digest_unless_its_dtypes_were_converted(tmp_path):
    model, path = nn.Sequential(nn.Linear(4, 6), nn.ReLU(), nn.Linear(6, 3)), tmp_path / "base"
    save_model(model, path)
    arrays = read_tensor_file(path)[1]
    converted = {name: array.astype(np.float64) for name, array in arrays.items()}
    loader = [(torch.randn(9, 4), torch.arange(9) % 3)]
    digests = [
        create_update(model, loader, base_version=1, base_model=base_model).base_digest
        for base_model in (path, arrays, converted)
    ]
    assert digests == [compute_file_digest(path), compute_file_digest(path), None]
