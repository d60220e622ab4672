import numpy as np
import pytest
import torch

from fedmerge.torch import create_update, derive_spec, load_model, score_models
from tests.torch.models import create_loader, create_model, create_samples

pytestmark = pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a CUDA device")

LOADER = create_loader(65)
ATTENTION_MODELS = [
    pytest.param(
        name,
        marks=pytest.mark.xfail(
            strict=True, raises=AssertionError, reason="The backbone depends on the device."
        ),
    )
    for name in ("sequence_first", "transformers_vit")
]


@pytest.mark.parametrize("name", ["resnet", "mobile", "recurrent", *ATTENTION_MODELS])
def test_model_on_a_gpu_gives_the_results_of_the_cpu(name):
    model, gpu_model = create_model(name), create_model(name, seed=1).cuda()
    arrays = {key: tensor.numpy() for key, tensor in model.state_dict().items()}
    load_model(gpu_model, arrays)
    random_state = torch.cuda.get_rng_state()
    spec = derive_spec(gpu_model, create_samples(2)[0])
    assert spec == derive_spec(model, create_samples(2)[0])
    for importance in ("diagonal", "kronecker"):
        expected, actual = (
            create_update(item, LOADER, importance=importance, base_model=arrays)
            for item in (model, gpu_model)
        )
        actual.validate(spec, importance)
        for key in expected.arrays:
            if key.endswith("_diagonal"):
                continue
            first, second = (update.arrays[key].astype(float) for update in (actual, expected))
            if key.endswith("_basis"):  # The sign of an eigenvector is arbitrary.
                first, second = first.T @ first, second.T @ second
            # cuDNN convolves in TensorFloat-32 by default.
            np.testing.assert_allclose(first, second, atol=0.05 * np.abs(second).max() + 1e-10, err_msg=key)
    assert score_models(gpu_model, arrays, LOADER) == pytest.approx(
        score_models(model, arrays, LOADER), abs=0.04
    )
    assert torch.equal(torch.cuda.get_rng_state(), random_state)
    assert all(parameter.is_cuda and parameter.grad is None for parameter in gpu_model.parameters())
