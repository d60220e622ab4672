from dataclasses import replace

import numpy as np
import pytest

from fedmerge import Update
from fedmerge.merge.algorithm_5 import build_graph
from fedmerge.merge.algorithms import get_algorithm
from fedmerge.merge.api import create_merge_result, prepare_merge
from fedmerge.merge.local_executor import run_task_graph
from tests.merge.averaging.support import (
    SHARES,
    create_batch_norm_spec,
    create_linear_spec,
    create_members,
    merge_members,
    stack_arrays,
)

PARAMETERS = get_algorithm(1).parameters

PLAIN = {"activation_scale": False, "classifier_weight": 0}
CONVERGED = {"solver_tolerance": 0, "max_solver_step_count": 60}


def fold_tensors(tensors, prefix=""):
    values = {key.removeprefix(prefix): array.astype(np.float64) for key, array in tensors.items()}
    weight = values["weight"].reshape(len(values["weight"]), -1)
    if "variance" in values:
        scale = values.get("gain", 1) / np.sqrt(values["variance"] + 1e-5)
        bias = values.get("shift", 0) + scale * (values["bias"] - values["mean"])
        return np.column_stack([scale[:, None] * weight, bias])
    return np.column_stack([weight, values["bias"]]) if "bias" in values else weight


def get_model(member):
    return {name: member[f"weight/{name}"] for name in ("weight", "bias")}


def expand_factor(member, prefix):
    basis = member[f"{prefix}_basis"].astype(np.float64)
    return basis.T @ basis + np.diag(member[f"{prefix}_diagonal"])


def normalize_factor(matrix, damping):
    return matrix / matrix.diagonal().mean() + damping * np.eye(len(matrix))


class DenseLayer:
    """The Kronecker objective of the layer named ``layer``, with dense float64 matrices."""

    def __init__(self, members, shares=SHARES, has_base=False, damping_factor=1):
        parameters = PARAMETERS if has_base else PARAMETERS.adapt_to_missing_base()
        self.shares = shares
        self.weights = np.array([fold_tensors(member, "weight/") for member in members])
        means = stack_arrays(members, "kronecker/layer/input_mean")
        padding = (0, self.weights.shape[2] - means.shape[1])
        means = np.pad(means, ((0, 0), padding), constant_values=1)
        covariances = np.array([np.pad(expand_factor(m, "kronecker/layer/input"), padding) for m in members])
        self.second_moments = covariances + means[:, :, None] * means[:, None]
        self.means, self.mean = means, shares @ means
        self.covariance = np.tensordot(shares, self.second_moments, 1) - np.outer(self.mean, self.mean)
        self.output_factors = [
            normalize_factor(
                expand_factor(m, "kronecker/layer/output"), damping_factor * parameters.output_damping
            )
            for m in members
        ]
        self.input_factors = [
            normalize_factor(moment, damping_factor * parameters.input_damping)
            for moment in self.second_moments
        ]
        self.elementwise_weights = [
            share
            * np.kron(
                m["kronecker/layer/output_diagonal"]
                / expand_factor(m, "kronecker/layer/output").diagonal().mean()
                + damping_factor * parameters.output_damping,
                np.pad(m["kronecker/layer/input_diagonal"], padding) / moment.diagonal().mean()
                + damping_factor * parameters.input_damping,
            )
            for share, m, moment in zip(shares, members, self.second_moments, strict=True)
        ]
        self.hessians = [
            share * np.kron(*factors)
            for share, *factors in zip(shares, self.output_factors, self.input_factors, strict=True)
        ]

    def compute_mean(self):
        weights = np.reshape(self.elementwise_weights, self.weights.shape)
        return np.average(self.weights, axis=0, weights=weights)

    def solve(self):
        right_side = sum(h @ w.ravel() for h, w in zip(self.hessians, self.weights, strict=True))
        return np.linalg.solve(sum(self.hessians), right_side).reshape(self.weights.shape[1:])

    def evaluate(self, matrix, targets=None):
        differences = matrix - (self.weights if targets is None else targets)
        return sum(d.ravel() @ h @ d.ravel() for h, d in zip(self.hessians, differences, strict=True))

    def predict_outputs(self, matrix):
        return matrix @ self.mean, np.diag(matrix @ self.covariance @ matrix.T)

    def pool_outputs(self):
        mean = np.einsum("k,kod,kd->o", self.shares, self.weights, self.means)
        squares = np.einsum("k,kod,kde,koe->o", self.shares, self.weights, self.second_moments, self.weights)
        return mean, squares - mean**2


@pytest.mark.parametrize(
    ("spec", "member_count", "rank"),
    [
        (create_linear_spec(), 3, 3),
        (create_linear_spec(has_bias=False), 3, 3),
        (create_linear_spec((20, 40)), 2, 1),
        (create_linear_spec(), 70, 2),
        (create_batch_norm_spec(), 3, 3),
        (create_batch_norm_spec(is_affine=False), 3, 3),
    ],
)
def test_converged_solution_and_objective_match_the_dense_reference(spec, member_count, rank):
    members = create_members(spec, "kronecker", member_count=member_count, rank=rank)
    counts = np.arange(100, 100 + member_count)
    result = merge_members(spec, members, counts, **PLAIN, **CONVERGED)
    dense, merged = DenseLayer(members, counts / counts.sum()), fold_tensors(result.tensors)
    np.testing.assert_allclose(merged, dense.solve(), atol=2e-4)
    assert result.objective == pytest.approx(dense.evaluate(merged), rel=1e-5)


def test_members_may_use_different_ranks():
    spec = create_linear_spec()
    members = [create_members(spec, "kronecker", seed=rank, rank=rank)[0] for rank in (1, 4, 9)]
    result = merge_members(spec, members, **PLAIN, **CONVERGED)
    np.testing.assert_allclose(fold_tensors(result.tensors), DenseLayer(members).solve(), atol=2e-4)


@pytest.mark.parametrize("seed", range(4))
def test_default_tolerance_is_close_to_the_converged_minimum(seed):
    spec = create_linear_spec((24, 30))
    members = create_members(spec, "kronecker", seed)
    dense = DenseLayer(members)
    assert merge_members(spec, members, **PLAIN).objective < 1.005 * dense.evaluate(dense.solve())


@pytest.mark.parametrize(
    "frozen_names", [("gain",), ("shift",), ("mean", "variance"), ("gain", "shift", "mean", "variance")]
)
def test_free_tensors_compensate_for_frozen_ones(frozen_names):
    spec = create_batch_norm_spec()
    members = create_members(spec, "kronecker")
    for member in members:
        member |= {f"weight/{name}": members[0][f"weight/{name}"] for name in frozen_names}
    result = merge_members(spec, members, **PLAIN, **CONVERGED)
    np.testing.assert_allclose(fold_tensors(result.tensors), DenseLayer(members).solve(), atol=2e-4)


def test_unfolding_keeps_the_members_gain_and_row_norms_and_predicts_the_mean():
    spec = create_batch_norm_spec()
    members = create_members(spec, "kronecker")
    for member in members:
        member["weight/gain"][0] *= -1
    tensors = merge_members(spec, members).tensors
    mean, _ = DenseLayer(members).predict_outputs(fold_tensors({n: tensors[n] for n in ("weight", "bias")}))
    np.testing.assert_allclose(tensors["mean"], mean, atol=1e-5)
    norms = np.linalg.norm(stack_arrays(members, "weight/weight").reshape(3, 6, -1), axis=2)
    np.testing.assert_allclose(
        np.linalg.norm(tensors["weight"].reshape(6, -1), axis=1), SHARES @ norms, rtol=1e-5
    )
    np.testing.assert_allclose(tensors["gain"], SHARES @ stack_arrays(members, "weight/gain"), rtol=1e-6)


def test_activation_scale_restores_the_pooled_output_statistics():
    spec = create_batch_norm_spec()
    members = create_members(spec, "kronecker")
    dense, result = DenseLayer(members), merge_members(spec, members)
    merged = fold_tensors(result.tensors)
    np.testing.assert_allclose(dense.predict_outputs(merged), dense.pool_outputs(), rtol=1e-4, atol=1e-4)
    assert result.objective == pytest.approx(dense.evaluate(merged), rel=1e-4)


def compute_discriminant(members):
    counts = stack_arrays(members, "classifier/class_counts")
    shares = SHARES[:, None] * counts / counts.sum(axis=1, keepdims=True)
    is_present = shares.sum(axis=0) > 0
    shares, member_means = (
        shares[:, is_present],
        stack_arrays(members, "classifier/class_means")[:, is_present],
    )
    means = np.einsum("kc,kcd->cd", shares, member_means) / shares.sum(axis=0)[:, None]
    scatter = np.tensordot(SHARES, [expand_factor(member, "classifier/covariance") for member in members], 1)
    scatter += np.einsum("kc,kcd,kce->de", shares, member_means - means, member_means - means)
    means += SHARES @ stack_arrays(members, "kronecker/layer/input_mean") - shares.sum(axis=0) @ means
    center = means.mean(axis=0)
    rows = np.linalg.solve(normalize_factor(scatter, 0.1), (means - center).T).T
    discriminant = np.column_stack([rows, -0.5 * (rows * (means + center)).sum(axis=1)])
    return is_present, means, discriminant - discriminant.mean(axis=0)


def test_classifier_moves_toward_the_pooled_discriminant_and_beats_the_plain_merge_on_the_objective():
    spec = create_linear_spec(is_classifier=True)
    members = create_members(spec, "kronecker")
    for member in members:
        member["classifier/class_counts"][1] = 0
    dense = DenseLayer(members, has_base=True)
    result = merge_members(spec, members, base_model=get_model(members[0]), **CONVERGED)
    plain, merged = dense.solve(), fold_tensors(result.tensors)
    is_present, means, discriminant = compute_discriminant(members)
    mean_row = plain[is_present].mean(axis=0)
    scale = np.linalg.norm((plain[is_present] - mean_row)[:, :-1]) / np.linalg.norm(discriminant[:, :-1])
    target = plain.copy()
    target[is_present] = mean_row + scale * discriminant
    weight = PARAMETERS.classifier_weight
    expected = (plain + weight * target) / (1 + weight)
    logits = expected[is_present, :-1] @ means.T
    midpoint_margins = (logits.diagonal()[:, None] + logits - logits.T - logits.diagonal()) / 2
    expected[is_present, -1] = mean_row[-1] - midpoint_margins.mean(axis=1)
    np.testing.assert_allclose(merged, expected, atol=2e-4)
    target = plain + (expected - plain) * (1 + weight) / weight

    def evaluate(matrix):
        return dense.evaluate(matrix) + weight * dense.evaluate(matrix, np.array([target] * 3))

    assert result.objective == pytest.approx(evaluate(merged), rel=1e-4)
    assert result.unaligned_objective < evaluate(plain)


def test_class_statistics_are_optional():
    spec = create_linear_spec(is_classifier=True)
    members = create_members(spec, "kronecker")
    bare = [{key: array for key, array in m.items() if not key.startswith("classifier/")} for m in members]
    expected = merge_members(spec, members, classifier_weight=0).model_digest
    assert merge_members(spec, bare).model_digest == expected
    assert merge_members(spec, [*bare[:2], members[2]]).model_digest != expected


def test_gradient_step_descends_along_the_preconditioned_pooled_gradient():
    spec = create_linear_spec()
    members = create_members(spec, "kronecker")
    base_model = get_model(members[0])
    result = merge_members(spec, members, base_model=base_model, **PLAIN, **CONVERGED)
    dense = DenseLayer(members, has_base=True)
    plain = dense.solve()
    rows = stack_arrays(members, "kronecker/layer/base_gradient")
    gradient = np.einsum("k,kro,krd->od", SHARES, rows[:, :, :5], rows[:, :, 5:])
    output_factor, input_factor = (
        np.tensordot(SHARES, [normalize_factor(m, PARAMETERS.gradient_damping) for m in matrices], 1)
        for matrices in ([expand_factor(m, "kronecker/layer/output") for m in members], dense.second_moments)
    )
    direction = -np.linalg.inv(output_factor) @ gradient @ np.linalg.inv(input_factor)
    squared_norm = dense.evaluate(direction, np.zeros_like(dense.weights))
    step = PARAMETERS.gradient_step * np.sqrt(dense.evaluate(plain) / squared_norm) * direction
    merged = fold_tensors(result.tensors)
    np.testing.assert_allclose(merged, plain + step, atol=2e-4)
    assert result.objective == pytest.approx(dense.evaluate(merged - step), rel=1e-5)
    assert result.unaligned_objective < dense.evaluate(plain - step)


@pytest.mark.parametrize("key_part", ["weight/weight", "/input_", "classifier/class_means", "base_gradient"])
@pytest.mark.parametrize("is_classifier", [False, True])
def test_exploded_member_has_a_bounded_effect(key_part, is_classifier):
    spec = create_linear_spec(is_classifier=is_classifier)
    members = create_members(spec, "kronecker", member_count=12)
    base_model = get_model(members[0])
    expected = merge_members(spec, members, [100] * 12, base_model).tensors["weight"]
    members[3] = {key: array * 1e4 if key_part in key else array for key, array in members[3].items()}
    merged = merge_members(spec, members, [100] * 12, base_model).tensors["weight"]
    assert np.linalg.norm(merged - expected) < 0.5 * np.linalg.norm(expected)


@pytest.mark.parametrize(("row_count", "is_large"), [(255, False), (256, True)])
def test_large_layer_of_few_inputs_gets_four_solver_steps(row_count, is_large):
    spec = create_linear_spec((row_count, 256))
    updates = [Update(arrays, 100) for arrays in create_members(spec, "kronecker", rank=16)]
    plan, read_tensor = prepare_merge(spec, updates, None)
    rules, digests = get_algorithm(plan.algorithm_version).rules, set()
    for step_count in (4, 200):
        parameters = replace(rules.parameters, max_solver_step_count=step_count)
        graph = build_graph(plan, replace(rules, parameters=parameters))
        digests.add(create_merge_result(graph, run_task_graph(graph, read_tensor, 1)).model_digest)
    assert (len(digests) == 1) == is_large
