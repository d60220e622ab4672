"""Promise 5: the objective holds no output of the merge, and a version is not above the plain mean."""

import copy
from functools import partial

import numpy as np
import pytest
import torch
from torch import nn

from benchmarks.class_coverage import CLASS_COUNT, CoverageFederation
from fedmerge import Update, merge_updates
from fedmerge.merge.averaging import kronecker
from fedmerge.merge.classifier import component
from fedmerge.merge.classifier import layer as classifier_layer
from fedmerge.torch import create_update, derive_spec, load_model
from fedmerge.torch.model.state import copy_model_arrays
from tests.known_issues.support import PromiseViolationError, check_promise
from tests.merge.averaging.support import create_linear_spec, stack_arrays
from tests.merge.averaging.test_extrapolation import EQUAL_SHARES, create_round, merge_with_base
from tests.merge.averaging.test_kronecker import DenseLayer, fold_tensors
from tests.merge.classifier.support import GaussianFederation
from tests.merge.test_objective import create_inputs, merge_members, perturb_tensor


def test_version_scores_no_worse_on_the_uploaded_weights_than_their_importance_weighted_mean():
    spec = create_linear_spec((24, 30))
    members, base = create_round(spec)
    base["weight"] = base["weight"] - np.float32(0.25)  # All members have this change in common.
    result = merge_updates(spec, [Update(arrays, 10_000) for arrays in members], base_model=base)
    layer = DenseLayer(members, EQUAL_SHARES, has_base=True)
    objective, mean_objective = map(layer.evaluate, (fold_tensors(result.tensors), layer.compute_mean()))
    check_promise(objective <= 1.001 * mean_objective, f"{objective=:.3g}, {mean_objective=:.3g}")


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="The objective omits rows that promise 7 withholds."
)
def test_row_that_one_member_changed_minimizes_the_objective_of_the_uploaded_inputs():
    spec = create_linear_spec(has_bias=False)
    members, base = create_round(spec, "diagonal")
    for member in members[1:]:
        member["weight/weight"][0] = base["weight"][0]
    fisher, values = (stack_arrays(members, f"{prefix}/weight") for prefix in ("fisher", "weight"))
    expected = np.average(values, axis=0, weights=fisher / fisher.mean(axis=(1, 2), keepdims=True) + 0.01)
    errors = np.abs(merge_with_base(spec, members, base)["weight"] - expected).max(axis=1)
    assert errors[1:].max() < 1e-5
    check_promise(errors[0] < 1e-5, f"Row 0 differs from the importance-weighted mean by {errors[0]:.3g}.")


@pytest.mark.parametrize("changing_count", [1, 2, 3])
def test_row_minimizes_the_objective_of_the_uploaded_inputs_or_is_withheld_openly(changing_count):
    """Promise 7 forbids publishing a row that fewer than three members changed."""
    spec, is_withheld = create_linear_spec(has_bias=False), changing_count < 3
    members, base = create_round(spec, "diagonal")
    for member in members[changing_count:]:
        member["weight/weight"][0] = base["weight"][0]
    fisher, values = (stack_arrays(members, f"{prefix}/weight") for prefix in ("fisher", "weight"))
    weights = fisher / fisher.mean(axis=(1, 2), keepdims=True) + 0.01
    updates = [Update(member, 10_000) for member in members]
    result, rows = merge_updates(spec, updates, base_model=base), slice(int(is_withheld), None)
    expected, published = np.average(values, axis=0, weights=weights), result.tensors["weight"]
    np.testing.assert_allclose(published[rows], expected[rows], atol=1e-5)
    assert np.array_equal(published[0], base["weight"][0]) == is_withheld
    objective = (weights * np.square(values - expected))[:, rows].sum() / 3
    assert [result.objective, result.unaligned_objective] == pytest.approx([objective] * 2, rel=1e-5)
    assert result.manifest_fields["withheld_code"] == ("rare_change" if is_withheld else None)
    for index, update in enumerate(updates):
        is_reported = is_withheld and index < changing_count
        assert result.input_reports[update.digest].withheld_names == ("weight",) * is_reported


def compute_squared_error(model, batch):
    return nn.functional.mse_loss(model(batch[0]), batch[1])


def fit_regression(model, batches):
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    for batch in batches:
        optimizer.zero_grad()
        compute_squared_error(model, batch).backward()
        optimizer.step()


@pytest.mark.parametrize("norm_type", [nn.Identity, nn.BatchNorm1d, nn.LayerNorm])
def test_version_of_converged_members_has_about_their_loss(norm_type):
    torch.set_num_threads(1)
    torch.manual_seed(0)
    old_targets, new_targets = torch.randn(2, 16, 6) / 4

    def draw_batches(targets, count):
        inputs = torch.randn(count, 100, 16)
        return list(zip(inputs, inputs @ targets + 0.1 * torch.randn(count, 100, 6), strict=True))

    model = nn.Sequential(nn.Linear(16, 32), norm_type(32), nn.ReLU(), nn.Linear(32, 6))
    fit_regression(model, draw_batches(old_targets, 300))
    targets, base, updates, losses = old_targets + new_targets / 2, copy_model_arrays(model), [], []
    (test_batch,) = draw_batches(targets, 1)
    for _ in range(4):
        own_model, batches = copy.deepcopy(model), draw_batches(targets, 30)
        fit_regression(own_model, batches * 5)
        losses.append(compute_squared_error(own_model.eval(), test_batch).item())
        updates.append(
            create_update(own_model, batches, base_model=base, loss_function=compute_squared_error)
        )
    spec = derive_spec(model, test_batch, loss_function=compute_squared_error)
    load_model(model, merge_updates(spec, updates, base_model=base, thread_count=1).tensors)
    loss = compute_squared_error(model.eval(), test_batch).item()
    check_promise(loss <= 1.5 * max(losses), f"The version has {loss=:.3g}, and the members {losses=}.")


def test_published_weight_norm_head_has_the_objective_of_its_manifest():
    centers, head = torch.randn(16, 48), nn.utils.parametrizations.weight_norm(nn.Linear(48, 16))
    model = nn.Sequential(nn.Linear(48, 48).requires_grad_(False), nn.ReLU(), head).bfloat16()
    spec, base, updates = derive_spec(model, centers.bfloat16()), copy_model_arrays(model), []
    for index in range(3):
        labels = (5 * index + torch.randint(8, (640,))) % 16
        inputs = (centers[labels] + 0.5 * torch.randn(640, 48)).bfloat16()
        load_model(model, base)
        optimizer = torch.optim.AdamW(head.parameters(), 0.01)
        for rows in torch.randint(640, (30, 64)):
            optimizer.zero_grad()
            nn.functional.cross_entropy(model(inputs[rows]), labels[rows]).backward()
            optimizer.step()
        updates.append(create_update(model, [(inputs, labels)], base_model=base, spec=spec))
    result = merge_updates(spec, updates, base_model=base)
    (score,) = merge_updates(spec, updates, base_model=base, scored_models=[result.tensors]).model_objectives
    assert score == pytest.approx(result.objective, rel=1e-3)


def score_base(federation, updates):
    """The negated base is far above the plain mean, so its term is not 0."""
    models = [federation.base, {name: -array for name, array in federation.base.items()}]
    return federation.merge_updates(updates, scored_models=models).model_objectives


def test_objective_of_a_model_does_not_depend_on_the_extrapolation(monkeypatch):
    spec, compute_extrapolation = create_linear_spec((24, 30)), kronecker.compute_extrapolation
    members, base = create_round(spec)
    updates = [Update(arrays, 10_000) for arrays in members]
    expected = merge_updates(spec, updates, base_model=base, scored_models=[base])
    monkeypatch.setattr(kronecker, "compute_extrapolation", lambda *items: -compute_extrapolation(*items))
    result = merge_updates(spec, updates, base_model=base, scored_models=[base])
    assert result.model_digest != expected.model_digest
    scores = result.model_objectives, expected.model_objectives
    check_promise(scores[0] == scores[1], f"The base has the objectives {scores}.")


def test_objective_of_a_model_does_not_depend_on_the_fitted_classifier(monkeypatch):
    federation, compute_discriminant = GaussianFederation(), classifier_layer.compute_discriminant
    federation.run_round()
    updates = federation.create_updates(federation.classes[50:])
    expected = score_base(federation, updates)
    assert expected[1] > 0
    monkeypatch.setattr(
        classifier_layer,
        "compute_discriminant",
        lambda *items: tuple(-array for array in compute_discriminant(*items)),
    )
    scores = score_base(federation, updates), expected
    check_promise(scores[0] == scores[1], f"The base has the objectives {scores}.")


def test_objective_of_a_classifier_does_not_depend_on_the_merged_backbone(monkeypatch):
    torch.set_num_threads(1)
    federation = CoverageFederation("trained", "linear", seed=0)
    federation.pretrain_model(classes := torch.arange(CLASS_COUNT))
    start, updates = federation.start, federation.create_updates(classes)
    name = start.spec.classifier_head.weight
    model = dict(start.model) | {name: np.roll(start.model[name], 1, axis=0)}
    merge = partial(merge_updates, start.spec, updates, base_model=start.model, scored_models=[model])
    expected = merge().model_objectives
    monkeypatch.setattr(kronecker.KroneckerLayer, "compute_solution", kronecker.KroneckerLayer.compute_mean)
    scores = merge().model_objectives, expected
    check_promise(scores[0] == scores[1], f"One model has the objectives {scores}.")


MINIMUM_XFAIL = pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="The trust and the extrapolation leave the minimum."
)


@pytest.mark.parametrize(
    ("is_parallel", "seed"),
    [(False, 1), *(pytest.param(*case, marks=MINIMUM_XFAIL) for case in [(False, 0), (True, 0), (True, 1)])],
)
def test_version_with_kronecker_importance_has_a_lower_objective_than_its_perturbations(is_parallel, seed):
    base, members = create_inputs("kronecker", seed, is_parallel)
    published = merge_members(base, members).tensors
    models = [perturb_tensor(published, name, 0.02) for name in base]
    result = merge_members(base, members, scored_models=[base, *models])
    objective, (base_objective, *objectives) = result.objective, result.model_objectives
    assert objective < base_objective
    check_promise(objective < min(objectives), f"{objective=}, but a perturbation has {min(objectives)}.")


UNTRAINED_BASE_XFAIL = pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="No error exceeds that of an untrained plain mean."
)


@UNTRAINED_BASE_XFAIL
def test_classifier_from_an_untrained_base_has_a_lower_objective_than_its_negation_and_the_plain_mean():
    federation = GaussianFederation()
    updates = federation.create_updates()
    negated = {name: -array for name, array in federation.merge_updates(updates).tensors.items()}
    result = federation.merge_updates(updates, scored_models=[negated])
    objective, objectives = result.objective, (result.mean_objective, *result.model_objectives)
    check_promise(objective < min(objectives), f"{objective=}, and the other two models have {objectives}.")


@UNTRAINED_BASE_XFAIL
def test_guard_refuses_a_faulty_discriminant_from_an_untrained_base(monkeypatch):
    federation, term_type = GaussianFederation(), component.ScoredClassifier

    def create_faulty_term(inputs, layer, discriminant, *arguments):
        return term_type(inputs, layer, {name: -array for name, array in discriminant.items()}, *arguments)

    monkeypatch.setattr(component, "ScoredClassifier", create_faulty_term)
    result = federation.merge_updates(updates := federation.create_updates())
    assert result.objective == result.mean_objective
    for name, array in result.tensors.items():
        inputs = np.array([update.tensors[name] for update in updates])
        is_in_range = (inputs.min(axis=0) <= array) & (array <= inputs.max(axis=0))
        check_promise(is_in_range.all(), f"The published {name} is outside the range of the inputs.")
