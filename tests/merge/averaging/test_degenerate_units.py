"""Units that weight decay shrank to nearly 0, and layers without rows or columns."""

import itertools

import numpy as np
import pytest

from fedmerge.formats.spec import LayerSpec, ModelSpec, create_mlp_spec
from fedmerge.formats.update_schema import STEP_COUNT_KEY
from tests.merge.averaging.support import (
    create_batch_norm_spec,
    create_linear_spec,
    create_tensor_spec,
    merge_members,
    stack_arrays,
)
from tests.merge.averaging.test_extrapolation import create_round, merge_with_base
from tests.merge.averaging.test_kronecker import fold_tensors


def create_unfolded_spec():
    spec = create_batch_norm_spec()
    layer, norm = spec.layers
    return ModelSpec(
        tensors=spec.tensors, layers=(layer, norm.model_copy(update={"is_only_consumer": False}))
    )


def shrink_row(member, scale):
    for name, factor in {"weight": scale, "bias": scale, "mean": scale, "variance": scale**2}.items():
        member[f"weight/{name}"][0] *= factor


@pytest.mark.parametrize("importance", ["diagonal", "kronecker"])
@pytest.mark.parametrize("dead_count", [1, 2, 3])
@pytest.mark.parametrize("scale", [1e-3, 1e-6, 1e-20])
def test_dead_row_does_not_inflate_the_running_variance(importance, dead_count, scale):
    spec = create_unfolded_spec()
    members, base = create_round(spec, importance)
    for member in members:  # The layer's inputs have the mean 0.1 and the identity covariance.
        weight = member["weight/weight"].reshape(6, -1)
        member["weight/variance"] = np.square(weight).sum(axis=1)
        member["weight/mean"] = member["weight/bias"] + 0.1 * weight.sum(axis=1)
        member[STEP_COUNT_KEY] = np.array(10, np.float32)
    for member in members[:dead_count]:
        member[STEP_COUNT_KEY] = np.array(1000, np.float32)  # A discount would remove the dead row.
        shrink_row(member, scale)
        member["weight/variance"][0] += 1e-4  # A running average lags behind the weight.
    tensors = merge_with_base(spec, members, base)
    expected = np.square(tensors["weight"]).reshape(6, -1).sum(axis=1)
    np.testing.assert_allclose(tensors["variance"], expected, rtol=0.05, atol=2e-3)


@pytest.mark.parametrize("has_base", [True, False])
@pytest.mark.parametrize("scale", [1e-4, 1e-10, 1e-21, 1e-42])
def test_dead_gain_gives_no_large_tensor_whichever_tensors_are_frozen(has_base, scale):
    spec, names = create_batch_norm_spec(), ("bias", "gain", "shift", "mean", "variance")
    for flags in itertools.product((False, True), repeat=len(names)):
        members, base = create_round(spec)
        base["gain"][0] *= scale
        for member in members:
            member["weight/gain"][0] *= scale
            member |= {f"weight/{name}": base[name] for name in itertools.compress(names, flags)}
        tensors = merge_with_base(spec, members, base if has_base else None)
        assert max(np.abs(array[0]).max() for array in tensors.values()) < 10, flags
        assert np.abs(tensors["weight"][0]).max() > 0.5, flags
        assert np.abs(fold_tensors(tensors)[0, :-1]).max() < 10 * scale, flags


def test_weight_of_a_dead_gain_does_not_grow_over_rounds():
    spec = create_batch_norm_spec()
    members, version = create_round(spec)
    version["gain"][0], generator = 1e-20, np.random.default_rng(0)
    for _ in range(12):
        for member, (name, array) in itertools.product(members, version.items()):
            change = 0.01 * (name in ("weight", "shift")) * generator.standard_normal(array.shape, np.float32)
            member[f"weight/{name}"] = array + change
        version = merge_with_base(spec, members, version)
    assert np.abs(version["weight"][0]).max() < 1.2


@pytest.mark.parametrize("has_base", [True, False])
@pytest.mark.parametrize("scale", [1e-6, 1e-42])
def test_corrections_do_not_revive_a_row_that_died_in_all_inputs(has_base, scale):
    spec = create_linear_spec()
    members, base = create_round(spec)
    for member in members:
        member["weight/weight"][0] *= scale
        member["kronecker/layer/output_basis"][:, 0] = 0
    tensors = merge_with_base(spec, members, base if has_base else None)
    assert np.abs(tensors["weight"][0]).max() < 0.02


@pytest.mark.parametrize("variance", [1e-12, 1e-40])
def test_nearly_constant_layer_inputs_do_not_enlarge_the_rows(variance):
    spec = create_linear_spec()
    members, _ = create_round(spec)
    for member in members:
        member["kronecker/layer/input_mean"][:] = 1
        member["kronecker/layer/input_basis"][:] = 0
        member["kronecker/layer/input_diagonal"][:] = variance
    weight = merge_with_base(spec, members, None)["weight"]
    assert np.abs(weight).max() < 2 * np.abs(stack_arrays(members, "weight/weight")).max()


@pytest.mark.parametrize("algorithm_version", [1, 2, 3, 4, 5])
@pytest.mark.parametrize("importance", ["diagonal", "kronecker"])
@pytest.mark.parametrize("has_bias", [True, False])
@pytest.mark.parametrize("has_base", [True, False])
@pytest.mark.parametrize("shape", [(0, 32), (32, 0), (0, 0)])
def test_empty_layer_merges_with_a_permuted_input(algorithm_version, importance, has_bias, has_base, shape):
    mlp = create_mlp_spec((40, 32, 10))
    axes = tuple(mlp.tensors[0].axes[0] if size else () for size in shape)
    tensors = [create_tensor_spec("head.weight", shape, axes=axes)]
    tensors += [create_tensor_spec("head.bias", shape[:1], "bias", axes=axes[:1])] * has_bias
    head = LayerSpec(name="head", kind="linear", weight="head.weight", bias="head.bias" if has_bias else None)
    spec = ModelSpec(tensors=(*mlp.tensors, *tensors), layers=(*mlp.layers, head), groups=mlp.groups)
    members, base = create_round(spec, importance)
    order = np.random.default_rng(0).permutation(32)
    members[0] |= {k: a.take(order, a.shape.index(32)) for k, a in members[0].items() if 32 in a.shape}
    result = merge_members(spec, members, [100] * 3, base if has_base else None, algorithm_version)
    assert result.aligned
    assert result.tensors["head.weight"].shape == shape
