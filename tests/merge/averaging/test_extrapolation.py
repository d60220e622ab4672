import numpy as np
import pytest
from scipy.optimize import brentq

from fedmerge.formats.spec import LayerSpec, ModelSpec
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION
from tests.merge.averaging.support import (
    create_batch_norm_spec,
    create_linear_spec,
    create_members,
    create_tensor_spec,
    merge_members,
)
from tests.merge.averaging.test_kronecker import DenseLayer, fold_tensors

EQUAL_SHARES = np.full(3, 1 / 3)


def create_round(spec, importance="kronecker"):
    """Return three members whose weights are near a base and slightly smaller, and that base."""
    origin, *members = create_members(spec, importance, member_count=4)
    base = {tensor.name: origin[f"weight/{tensor.name}"] for tensor in spec.tensors}
    for member in members:
        member |= {
            f"weight/{name}": 0.9 * array + member[f"weight/{name}"] / 8 for name, array in base.items()
        }
    return members, base


def merge_with_base(spec, members, base, sample_count=10_000):
    return merge_members(spec, members, [sample_count] * 3, base, NEWEST_ALGORITHM_VERSION).tensors


def merge_without_limit(spec, members, base, sample_count=10_000):
    """The limit cancels the step's factor, so only this merge shows it. The guard would refuse the result."""
    arguments = spec, members, [sample_count] * 3, base, NEWEST_ALGORITHM_VERSION
    return merge_members(*arguments, limits_extrapolation=False, scores_uploads=False).tensors


def extrapolate_weight(weight, base_weight, moment, factor=1.0):
    damped = np.eye(len(moment)) + moment / moment.diagonal().mean()
    columns, change = slice(weight.shape[1]), weight - base_weight.reshape(weight.shape)
    return weight + factor * change @ np.linalg.inv(damped[columns, columns])


def limit_step(evaluate, mean, solution, step):
    """Return 0.95 of the multiple of ``step`` at which ``evaluate`` is that of ``mean``; at most ``step``."""

    def compute_excess(fraction):
        return evaluate(solution + fraction * step) - evaluate(mean)

    if compute_excess(1 / 0.95) <= 0:
        return step
    return 0.95 * brentq(compute_excess, 1e-6, 1 / 0.95) * step if compute_excess(1e-6) < 0 else 0 * step


def extrapolate_solution(dense, solution, base_weight, moment, factor=1.0):
    """Return the weight of a layer without a BatchNorm. A bias keeps the outputs' mean."""
    weight = solution[:, : base_weight.shape[1]]
    step = extrapolate_weight(weight, base_weight, moment, factor) - weight
    if solution.shape != weight.shape:
        step = np.c_[step, -step @ dense.mean[:-1]]
    if factor > 0:
        step = limit_step(dense.evaluate, dense.compute_mean(), solution, step)
    return weight + step[:, : weight.shape[1]]


@pytest.mark.parametrize("has_bias", [True, False])
def test_linear_layer_matches_the_dense_reference(has_bias):
    spec = create_linear_spec(has_bias=has_bias)
    members, base = create_round(spec)
    dense, merged = DenseLayer(members, EQUAL_SHARES, has_base=True), merge_with_base(spec, members, base)
    moment = dense.covariance if has_bias else dense.second_moments.mean(axis=0)
    expected = extrapolate_solution(dense, dense.solve(), base["weight"], moment)
    np.testing.assert_allclose(merged["weight"], expected, atol=1e-3)
    if has_bias:
        np.testing.assert_allclose(fold_tensors(merged) @ dense.mean, dense.solve() @ dense.mean, atol=1e-3)


@pytest.mark.parametrize("sample_count", [64, 255])
@pytest.mark.parametrize("common_change", [0, 0.1, 1])
def test_disagreement_shortens_the_change_of_a_first_layer_with_few_samples(common_change, sample_count):
    spec = create_linear_spec()
    members, base = create_round(spec)
    base["weight"] = 0.9 * base["weight"] - np.float32(common_change)
    changes = np.array([member["weight/weight"] - base["weight"] for member in members])
    noise_share = min(changes.var(axis=0, ddof=1).sum() / 3 / np.square(changes.mean(axis=0)).sum(), 1)
    dense = DenseLayer(members, EQUAL_SHARES, has_base=True)
    weight = noise_share * dense.compute_mean() + (1 - noise_share) * dense.solve()
    expected = extrapolate_solution(dense, weight, base["weight"], dense.covariance, 1 - 2 * noise_share)
    merged = merge_with_base(spec, members, base, sample_count)
    np.testing.assert_allclose(merged["weight"], expected, atol=1e-3)
    expected = extrapolate_weight(weight[:, :7], base["weight"], dense.covariance, 1 - 2 * noise_share)
    merged = merge_without_limit(spec, members, base, sample_count)
    np.testing.assert_allclose(merged["weight"], expected, atol=1e-3)


def test_members_that_disagree_more_than_they_move_get_the_whole_extrapolation():
    spec = create_linear_spec()
    members, _ = create_round(spec)
    dense = DenseLayer(members, EQUAL_SHARES, has_base=True)
    base = {
        "weight": np.float32(dense.solve()[:, :7] - 0.02),
        "bias": np.zeros(len(dense.solve()), np.float32),
    }
    expected = extrapolate_weight(dense.solve()[:, :7], base["weight"], dense.covariance)
    np.testing.assert_allclose(merge_with_base(spec, members, base)["weight"], expected, atol=1e-3)


def test_batch_norm_gets_the_members_output_statistics_after_the_extrapolation():
    spec = create_batch_norm_spec()
    members, base = create_round(spec)
    dense = DenseLayer(members, EQUAL_SHARES, has_base=True)
    merged = fold_tensors(merge_with_base(spec, members, base))
    np.testing.assert_allclose(dense.predict_outputs(merged), dense.pool_outputs(), rtol=1e-3, atol=1e-3)

    def normalize_rows(matrix):
        return matrix / np.linalg.norm(matrix, axis=1, keepdims=True)

    row_norms = np.mean([np.linalg.norm(m["weight/weight"].reshape(6, -1), axis=1) for m in members], axis=0)
    weight = normalize_rows(dense.solve()[:, :-1]) * row_norms[:, None]
    expected = extrapolate_weight(weight, base["weight"], dense.covariance)
    np.testing.assert_allclose(normalize_rows(merged[:, :-1]), normalize_rows(expected), atol=1e-3)


@pytest.mark.parametrize("base_scale", [0.7, 0.0])
@pytest.mark.parametrize("is_first_layer", [True, False])
def test_later_layers_approach_the_plain_mean_as_the_members_norms_grow(base_scale, is_first_layer):
    spec = create_linear_spec()
    layers = (LayerSpec(name="other", kind="linear", weight="other"), *spec.layers)
    spec = ModelSpec(
        tensors=(*spec.tensors, create_tensor_spec("other", (7, 5))),
        layers=layers[::-1] if is_first_layer else layers,
    )
    members, base = create_round(spec)
    base["weight"] = base_scale * base["weight"]
    squared_norm = np.mean([np.square(member["weight/weight"]).sum() for member in members])
    ratio = squared_norm / max(np.square(base["weight"]).sum(), squared_norm / 3)
    assert ratio > 1.5
    factor = 1 if is_first_layer else ratio**2
    dense = DenseLayer(members, EQUAL_SHARES, has_base=True, damping_factor=factor)
    expected = extrapolate_solution(dense, dense.solve(), base["weight"], dense.covariance, 1 / factor)
    np.testing.assert_allclose(merge_with_base(spec, members, base)["weight"], expected, atol=1e-3)
    expected = extrapolate_weight(dense.solve()[:, :7], base["weight"], dense.covariance, 1 / factor)
    np.testing.assert_allclose(merge_without_limit(spec, members, base)["weight"], expected, atol=1e-3)


@pytest.mark.parametrize("seed", range(3))
def test_nearly_parallel_dominant_factors_leave_the_merge_among_the_members(seed):
    """A pretrained transformer has such factors. The minimum of J then lies far outside the members."""
    spec, generator = create_linear_spec((32, 32), has_bias=False), np.random.default_rng(seed)
    members = create_members(spec, "kronecker", rank=1)
    directions = {"input": generator.normal(size=(1, 32)), "output": generator.normal(size=(1, 32))}
    base = generator.normal(size=(32, 32)).astype(np.float32)
    for member, scale in zip(members, (-0.01, 0.002, 0.008), strict=True):
        member["weight/weight"] = np.float32(base + scale * directions["output"].T @ directions["input"])
        member["kronecker/layer/input_mean"][:] = 0
        for side, direction in directions.items():
            member[f"kronecker/layer/{side}_basis"][:] = generator.normal(direction, 0.15)
            member[f"kronecker/layer/{side}_diagonal"][:] = 0
    max_distance = max(np.linalg.norm(member["weight/weight"] - base) for member in members)
    assert np.linalg.norm(DenseLayer(members, EQUAL_SHARES, has_base=True).solve() - base) > 2 * max_distance
    assert np.linalg.norm(merge_with_base(spec, members, {"weight": base})["weight"] - base) < max_distance


def test_versions_converge_if_members_reach_the_same_weights_from_every_base():
    spec = create_linear_spec()
    members, version = create_round(spec)
    solution, distances = DenseLayer(members, EQUAL_SHARES, has_base=True).solve()[:, :-1], []
    for _ in range(8):
        distances.append(np.linalg.norm(version["weight"] - solution))
        version = merge_with_base(spec, members, version)
    assert distances == sorted(distances, reverse=True)
    assert distances[-1] < distances[0] / 4
