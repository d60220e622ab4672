"""A buffer may hold infinity, as an additive mask or the initial range of an observer does."""

import numpy as np
import pytest

from fedmerge import FedmergeError, ModelSpec, Update, merge_updates
from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.spec import TensorSpec
from fedmerge.formats.tensor_file import read_tensor_file, write_model_file
from tests.support.commands import run_json_command
from tests.support.federations import IMPORTANCE_KINDS, SMALL_SPEC, create_random_update

MASK = [0, -np.inf, np.inf, 1]


def create_spec(dtype):
    mask = TensorSpec(name="mask", shape=(4,), dtype=dtype, role="buffer")
    return ModelSpec(**dict(SMALL_SPEC.model_dump(), tensors=(*SMALL_SPEC.tensors, mask)))


def create_updates(masks, dtype="F32", importance="diagonal"):
    return [
        Update(
            create_random_update(seed=seed, importance=importance).arrays
            | {"weight/mask": np.array(mask, NUMPY_DTYPES[dtype])},
            100,
        )
        for seed, mask in enumerate(masks)
    ]


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
def test_a_mask_is_uploaded_published_and_replayed(create_federation, tmp_path, importance):
    write_model_file(tmp_path / "initial", create_updates([MASK])[0].tensors)
    federation = create_federation(
        3, spec=create_spec("F32"), importance=importance, initial_model=tmp_path / "initial"
    )
    version = federation.run_round(create_updates([MASK] * 3, importance=importance))
    assert read_tensor_file(federation.operator.download_model(version))[1]["mask"].tolist() == MASK
    options = ("--config", federation.operator_config_path, "--federation", federation.name)
    assert run_json_command("replay", *options)["matches"]
    assert run_json_command("replay", "--on-cluster", *options)["matches"]


@pytest.mark.parametrize("dtype", ["F64", "F32", "F16", "BF16"])
def test_an_element_stays_infinite_only_if_it_is_in_every_update(dtype):
    masks = [[1, -np.inf, np.inf, -np.inf], [2, -np.inf, np.inf, 4], [3, -np.inf, 8, 2]]
    mask = merge_updates(create_spec(dtype), create_updates(masks, dtype)).tensors["mask"]
    assert mask.dtype == NUMPY_DTYPES[dtype]
    np.testing.assert_allclose(mask.astype(np.float64), [2, -np.inf, 8, 3])


def test_nan_in_a_buffer_is_refused():
    with pytest.raises(FedmergeError, match="weight/mask") as error:
        create_updates([[0, -np.inf, np.nan, 1]])[0].validate(create_spec("F32"))
    assert error.value.code == "non_finite_value"
