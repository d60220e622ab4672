"""The merge reaches the exact minimum of J in every kind of tensor."""

import numpy as np
import pytest

from fedmerge import Update, create_mlp_spec, merge_updates
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.tensor_file import write_model_file
from tests.merge.averaging.support import (
    create_batch_norm_spec,
    create_linear_spec,
    merge_members,
    stack_arrays,
)
from tests.merge.averaging.test_extrapolation import EQUAL_SHARES, create_round, merge_with_base
from tests.merge.averaging.test_kronecker import DenseLayer, fold_tensors
from tests.support.catalogs import create_class_names, create_named_update


@pytest.mark.parametrize("has_base", [True, False])
@pytest.mark.parametrize("seed", range(3))
def test_unaligned_objective_is_the_exact_minimum(has_base, seed):
    spec, generator = create_linear_spec((24, 30)), np.random.default_rng(seed)
    members, base = create_round(spec)
    for member in members:  # Each member's importance is concentrated in its own directions.
        for side in ("input", "output"):
            basis = member[f"kronecker/layer/{side}_basis"]
            basis[:] = generator.standard_normal(basis.shape) * [[10], [3], [1]]
    options = {"activation_scale": False, "extrapolation_factor": 0}
    result = merge_members(spec, members, [10**5] * 3, base if has_base else None, 4, **options)
    dense = DenseLayer(members, EQUAL_SHARES, has_base)
    minimum = dense.evaluate(dense.solve())
    assert dense.evaluate(fold_tensors(result.tensors)) == pytest.approx(minimum, rel=1e-4)
    assert result.unaligned_objective == pytest.approx(dense.evaluate(dense.compute_mean()), rel=1e-4)


@pytest.mark.parametrize("is_reduced", [False, True])
def test_bias_beside_a_frozen_weight_minimizes_the_objective(tmp_path, is_reduced):
    spec, path = create_linear_spec(), tmp_path / "base"
    members, base = create_round(spec)
    for member in members:
        member["weight/weight"] = base["weight"]
    digest = write_model_file(path, base)
    updates = [Update(member, 100, 0, digest) for member in members]
    if is_reduced:
        updates = [update.omit_unchanged_tensors(spec, path) for update in updates]
        assert updates[0].omitted_names == {"weight"}
    result, dense = merge_updates(spec, updates, base_model=path), DenseLayer(members, EQUAL_SHARES, True)
    hessian = sum(dense.hessians)[7::8, 7::8]  # Every eighth element of [W, b] is a bias.
    right_side = sum(h[7::8, 7::8] @ w[:, -1] for h, w in zip(dense.hessians, dense.weights, strict=True))
    np.testing.assert_allclose(result.tensors["bias"], np.linalg.solve(hessian, right_side), atol=1e-5)
    assert result.tensors["weight"].tobytes() == base["weight"].tobytes()
    assert result.objective == pytest.approx(dense.evaluate(fold_tensors(result.tensors)), rel=1e-4)


def test_batch_norm_after_a_frozen_weight_is_merged_by_its_fisher():
    spec = create_batch_norm_spec()
    members, base = create_round(spec)
    for member in members:
        member["weight/weight"] = base["weight"]
    tensors = merge_with_base(spec, members, base)
    fisher, values = (
        np.hstack([stack_arrays(members, f"{prefix}/{name}") for name in ("gain", "shift")])
        for prefix in ("fisher", "weight")
    )
    expected = np.average(values, axis=0, weights=fisher / fisher.mean(axis=1, keepdims=True) + 0.01)
    np.testing.assert_allclose(np.hstack([tensors["gain"], tensors["shift"]]), expected, atol=1e-6)
    means = stack_arrays(members, "weight/mean") - stack_arrays(members, "weight/bias")
    np.testing.assert_allclose(tensors["mean"], means.mean(axis=0) + tensors["bias"], atol=1e-6)
    variance = stack_arrays(members, "weight/variance").mean(axis=0) + means.var(axis=0)
    np.testing.assert_allclose(tensors["variance"], variance, atol=1e-6)


@pytest.mark.parametrize("importance", ["diagonal", "kronecker"])
@pytest.mark.parametrize("weight_change", [0, 0.05])
def test_member_has_no_weight_in_a_row_that_it_lacks(importance, weight_change):
    """Each of the first six classes has three holders with the same change. The last has none."""
    catalog = create_class_names(7)
    spec = create_mlp_spec((12, 7), class_names=catalog)
    base = ModelArrays(
        create_named_update(spec, catalog, 99, importance).tensors, catalog, spec.class_tensor_names
    )
    changes, updates = dict(zip(spec.class_tensor_names, (weight_change, 0.6), strict=True)), []
    for index in range(6):
        rows = (index + np.arange(3)) % 6
        arrays = create_named_update(spec, [catalog[row] for row in rows], index, importance).arrays
        arrays = {
            key: array for key, array in arrays.items() if not key.startswith(("class", "feature_map/"))
        }
        arrays |= {
            f"weight/{name}": base[name][rows] + np.float32(change) for name, change in changes.items()
        }
        updates.append(Update(arrays, 100))
    tensors = merge_updates(spec, updates, base_model=base).tensors
    for name, change in changes.items():
        np.testing.assert_allclose((tensors[name] - base[name])[:6], change, atol=1e-5)
        np.testing.assert_allclose(tensors[name][6], base[name][6], atol=1e-7)


def test_batch_norm_layer_keeps_a_part_of_a_solution_beyond_the_members_spread():
    """Each member changes the weights of inputs that only it sees, so the minimum adds their changes."""
    spec, generator, count = create_batch_norm_spec(), np.random.default_rng(0), 6
    template, base = create_round(spec)
    rows = np.vstack([base["weight"].reshape(6, 36), generator.standard_normal((count, 36), np.float32)])
    directions = np.linalg.qr(rows.T)[0].T[6:]  # Orthogonal to the base's rows and to each other.
    members = [
        template[0]
        | {
            "weight/weight": base["weight"] + 0.1 * direction.reshape(4, 3, 3),
            "kronecker/layer/input_mean": np.zeros(36, np.float32),
            "kronecker/layer/input_basis": 10 * direction[None],
            "kronecker/layer/input_diagonal": np.full(36, 0.1, np.float32),
        }
        for direction in directions
    ]
    weight = merge_members(spec, members, [100] * count, base, 4, activation_scale=False).tensors["weight"]
    assert (weight.reshape(6, 36) @ directions.T > 3 * 0.1 / count).all()


@pytest.mark.parametrize("importance", ["diagonal", "kronecker"])
@pytest.mark.parametrize("spec", [create_linear_spec(has_bias=False), create_batch_norm_spec()])
def test_row_that_one_member_changed_keeps_the_base_and_affects_nothing(spec, importance):
    members, base = create_round(spec, importance)
    for member in members[1:]:
        member["weight/weight"][0] = base["weight"][0]
    result = merge_members(spec, members, [102, 101, 100], base, 4)
    assert result.tensors["weight"][0].tobytes() == base["weight"][0].tobytes()
    members[0]["weight/weight"][0] = base["weight"][0]
    expected = merge_members(spec, members, [102, 101, 100], base, 4)
    assert (result.model_digest, result.objective) == (expected.model_digest, expected.objective)
    assert result.objective <= result.mean_objective
