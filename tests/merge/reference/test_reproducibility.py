"""A measured merge has the same bits for any thread count and CPU type."""

import hashlib
import math
from pathlib import Path

import numpy as np
import pytest

from fedmerge import ModelSpec, merge_updates
from fedmerge.merge.kernels.float_gemm import multiply_matrices, multiply_matrix_stacks
from fedmerge.merge.kernels.transcendentals import compute_erf, compute_exp, compute_log
from tests.support.cpu_targets import run_on_other_target


def compute_model_digest(directory, thread_count=1):
    spec, paths = ModelSpec.load(Path(directory, "spec.json")), Path(directory).glob("*.safetensors")
    base = next(Path(directory).glob("base"), None)
    return merge_updates(spec, paths, base_model=base, thread_count=thread_count).model_digest


def test_thread_count_and_cpu_target_do_not_change_the_model(tmp_path):
    import torch  # The other target's process imports this module, and needs no torch.
    from torch import nn

    from fedmerge.torch import create_update, derive_spec

    torch.manual_seed(0)
    images, labels = torch.randn(100, 3, 6, 6), torch.arange(100) % 4
    for index in range(3):
        model = nn.Sequential(
            *(nn.Conv2d(3, 5, 3), nn.Softplus(), nn.MaxPool2d(2), nn.Flatten(2)),
            nn.TransformerEncoderLayer(4, 2, 6, activation="gelu", batch_first=True),
            *(nn.ReLU(), nn.Flatten(), nn.Linear(20, 4)),
        )
        create_update(model, [(images, labels)]).save(tmp_path / f"{index}.safetensors")
    (spec := derive_spec(model, images[:2])).save(tmp_path / "spec.json")
    assert {"exp", "log", "erf", "windows", "sum", "max"} <= {item[0] for item in spec.backbone.operations}
    assert run_on_other_target(compute_model_digest, [str(tmp_path)]) == [compute_model_digest(tmp_path, 3)]


def test_thread_count_and_cpu_target_do_not_change_a_checked_prediction(tmp_path):
    from safetensors.numpy import save_file
    from torch import nn

    from tests.merge.reference.test_prediction_check import create_round

    trained = create_round(nn.Tanh, 8.0)
    trained.spec.save(tmp_path / "spec.json")
    save_file(trained.base, tmp_path / "base")
    for index, update in enumerate(trained.updates):
        update.save(tmp_path / f"{index}.safetensors")
    assert run_on_other_target(compute_model_digest, [str(tmp_path)]) == [compute_model_digest(tmp_path, 3)]


@pytest.mark.parametrize(
    ("function", "reference", "values", "tolerance"),
    [
        (compute_exp, math.exp, np.linspace(-87, 88, 70_000), {"rtol": 1e-6}),
        (compute_log, math.log, np.geomspace(1e-44, 1e38, 70_000), {"rtol": 1e-6}),
        (compute_erf, math.erf, np.linspace(-20, 20, 70_000), {"atol": 1e-6}),
    ],
)
def test_transcendental_function_matches_the_standard_library(function, reference, values, tolerance):
    values = values.astype(np.float32)
    np.testing.assert_allclose(function(values), list(map(reference, values.tolist())), **tolerance)


@pytest.mark.parametrize(
    ("function", "expected"), [(compute_exp, "b67de03b62a6e1d4"), (compute_erf, "e951987868b49f52")]
)
def test_transcendental_kernel_has_the_bits_of_unfused_float32_operations(function, expected):
    """The digests are those of the same formulas in NumPy, on every 4,099th float32 that is not NaN."""
    values = np.arange(0, 1 << 32, 4099).astype(np.uint32).view(np.float32)
    assert hashlib.sha256(function(values[~np.isnan(values)])).hexdigest()[:16] == expected


def test_transcendental_functions_have_their_limits():
    values = np.array([-np.inf, 0, np.inf, np.nan], np.float32)
    with np.errstate(all="ignore"):
        np.testing.assert_array_equal(compute_exp(values), [0, 1, np.inf, np.nan])
        np.testing.assert_array_equal(compute_log(values), [np.nan, -np.inf, np.inf, np.nan])
        np.testing.assert_array_equal(compute_erf(values), [-1, 0, 1, np.nan])


def test_product_of_stacks_has_the_bits_of_single_products():
    generator = np.random.default_rng(0)
    left, right = (generator.standard_normal(shape, np.float32) for shape in ((2, 3, 7, 300), (2, 3, 300, 5)))
    expected = [list(map(multiply_matrices, *pair)) for pair in zip(left, right, strict=True)]
    np.testing.assert_array_equal(multiply_matrix_stacks(left, right), expected)
