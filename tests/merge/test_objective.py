"""The objective J of docs/internals/merge-method.md, recomputed with dense matrices from the uploads."""

from functools import partial

import numpy as np
import pytest

from fedmerge import InvalidInputError, Update, create_mlp_spec, merge_updates
from fedmerge.merge.averaging.kronecker import KroneckerLayer
from fedmerge.merge.classifier import component
from fedmerge.merge.permutation import permute_tensor
from tests.merge.averaging import support
from tests.merge.averaging.support import create_batch_norm_spec, create_linear_spec
from tests.merge.averaging.test_extrapolation import EQUAL_SHARES, create_round, limit_step
from tests.merge.averaging.test_kronecker import DenseLayer, fold_tensors
from tests.merge.classifier.support import GaussianFederation

SPEC = create_mlp_spec((9, 12, 10, 4))
SAMPLE_COUNTS = (1100, 300, 301, 302, 100)
SHARES = np.array([4, 2, 2, 2, 1]) / 11


def create_inputs(importance, seed, is_parallel=False):
    """Return a base and each member's arrays. Nearly parallel factors put the minimum far outside them."""
    generator = np.random.default_rng(seed)
    draw = partial(generator.standard_normal, dtype=np.float32)
    base, members = {tensor.name: draw(tensor.shape) for tensor in SPEC.tensors}, []
    for scale in (-0.12, 0.1, -0.1, 0.11, 0.12):
        arrays = {f"weight/{n}": a + scale * (1 if is_parallel else draw(a.shape)) for n, a in base.items()}
        for layer in SPEC.layers if importance == "kronecker" else ():
            prefix, shape = f"kronecker/{layer.name}", base[layer.weight].shape
            arrays[f"{prefix}/input_mean"] = draw(shape[1]) * (not is_parallel)
            for side, size in zip(("output", "input"), shape, strict=True):
                arrays[f"{prefix}/{side}_basis"] = 9 + 3 * draw((1, size)) if is_parallel else draw((2, size))
                arrays[f"{prefix}/{side}_diagonal"] = np.square(draw(size))
        if importance == "diagonal":
            arrays |= {f"fisher/{name}": np.square(draw(array.shape)) for name, array in base.items()}
        members.append(arrays)
    return base, members


def merge_members(base, members, **options):
    return merge_updates(SPEC, list(map(Update, members, SAMPLE_COUNTS)), base_model=base, **options)


def read_matrix(arrays, layer, prefix=""):
    return np.c_[arrays[prefix + layer.weight], arrays[prefix + layer.bias]].astype(np.float64)


class ManualTerm:
    """One layer's term. ``plain_mean`` is the guard's baseline."""

    def __init__(self, layer, base, members):
        self.layer, self.trust, self.extrapolation, self.offset = layer, 1, 0, 0
        self.weights = np.array([read_matrix(member, layer, "weight/") for member in members])
        if f"fisher/{layer.weight}" in members[0]:
            fishers = np.array([read_matrix(member, layer, "fisher/") for member in members])
            self.importance = fishers / fishers.mean(axis=(1, 2), keepdims=True) + 0.01
            self.hessians = [np.diag(item.ravel()) for item in self.importance]
            return
        is_hidden = layer.name != SPEC.classifier
        ratio = (
            SHARES @ np.square(self.weights[..., :-1]).sum(axis=(1, 2)) / np.square(base[layer.weight]).sum()
        )
        damping = np.clip(ratio, 1, len(members)) ** 2 if is_hidden and layer != SPEC.layers[0] else 1
        factors = [self.read_factors(member, damping) for member in members]
        self.hessians, self.importance, moments = map(np.array, zip(*factors, strict=True))
        if is_hidden:
            self.add_corrections(read_matrix(base, layer), np.tensordot(SHARES, moments, 1), damping)

    def read_factors(self, member, damping):
        def read_array(name):
            return member[f"kronecker/{self.layer.name}/{name}"].astype(np.float64)

        mean, basis = np.r_[read_array("input_mean"), 1], np.pad(read_array("input_basis"), ((0, 0), (0, 1)))
        diagonals = read_array("output_diagonal"), np.r_[read_array("input_diagonal"), 0]
        gradient = read_array("output_basis").T @ read_array("output_basis") + np.diag(diagonals[0])
        moment = basis.T @ basis + np.outer(mean, mean) + np.diag(diagonals[1])
        sides = list(zip((gradient, moment), diagonals, (0.15 * damping, 0.6 * damping), strict=True))
        hessian = np.kron(*(f / f.diagonal().mean() + ridge * np.eye(len(f)) for f, _, ridge in sides))
        return hessian, np.outer(*(d / f.diagonal().mean() + ridge for f, d, ridge in sides)), moment

    @property
    def plain_mean(self):
        return np.average(self.weights, axis=0, weights=SHARES[:, None, None] * self.importance)

    def add_corrections(self, base, moment, damping):
        hessians, importance = SHARES[:, None, None] * self.hessians, SHARES[:, None, None] * self.importance
        differences = self.weights - self.plain_mean
        gradient = np.einsum("kij,kj->i", hessians, differences.reshape(len(SHARES), -1))
        offset = np.linalg.solve(hessians.sum(axis=0), gradient).reshape(base.shape)
        self.trust = int((importance * offset**2).sum() <= 2 * (importance * differences**2).sum())
        self.offset = offset
        mean = moment[-1]
        covariance = moment - np.outer(mean, mean)
        inverse = np.linalg.inv(np.eye(len(mean)) + covariance / covariance.diagonal().mean())
        step = (self.plain_mean + self.trust * offset - base)[:, :-1] @ inverse[:-1, :-1] / damping
        self.extrapolation = limit_step(
            lambda matrix: self.sum_squared_norms(matrix - self.weights),
            self.plain_mean,
            self.plain_mean + self.trust * offset,
            np.c_[step, -step @ mean[:-1]],
        )

    def sum_squared_norms(self, differences):
        vectors = np.broadcast_to(differences, self.weights.shape).reshape(len(SHARES), -1)
        return np.einsum("k,ki,kij,kj", SHARES, vectors, self.hessians, vectors)

    def evaluate(self, model):
        return self.sum_squared_norms(read_matrix(model, self.layer) - self.weights)

    def compute_solution(self):
        return self.plain_mean + self.trust * self.offset + self.extrapolation


def perturb_tensor(model, name, deviation, seed=0):
    noise = np.random.default_rng(seed).standard_normal(model[name].shape, np.float32)
    return {**model, name: model[name] + deviation * model[name].std() * noise}


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    ("importance", "is_parallel"), [("diagonal", False), ("kronecker", False), ("kronecker", True)]
)
def test_every_reported_objective_is_that_of_the_manual(importance, is_parallel, seed):
    base, members = create_inputs(importance, seed, is_parallel)
    terms = [ManualTerm(layer, base, members) for layer in SPEC.layers]
    assert all(term.trust for term in terms) != is_parallel
    mean = {term.layer.weight: term.plain_mean[:, :-1] for term in terms}
    mean |= {term.layer.bias: term.plain_mean[:, -1] for term in terms}
    published = merge_members(base, members).tensors
    others = [base, *(perturb_tensor(published, name, 0.02) for name in base)]
    result = merge_members(base, members, scored_models=[published, *others])
    expected = [sum(term.evaluate(model) for term in terms) for model in (mean, published, *others)]
    assert [result.mean_objective, *result.model_objectives] == pytest.approx(expected, rel=2e-3)
    assert result.objective == result.model_objectives[0]
    assert result.objective == pytest.approx(expected[1], rel=1e-5)
    assert result.objective <= result.mean_objective == result.unaligned_objective
    if importance == "diagonal":
        assert result.objective < min(result.model_objectives[1:])
    for term in terms[:-1]:  # With an extrapolation, the solution is not the minimum.
        np.testing.assert_allclose(read_matrix(published, term.layer), term.compute_solution(), atol=1e-3)


def test_base_counts_as_an_input_of_a_first_layer_whose_change_is_mostly_noise():
    spec = create_linear_spec()
    members, base = create_round(spec)
    base["weight"] = 0.9 * base["weight"]
    changes = np.array([member["weight/weight"] - base["weight"] for member in members])
    noise_share = min(changes.var(axis=0, ddof=1).sum() / 3 / np.square(changes.mean(axis=0)).sum(), 1)
    assert noise_share > 0.5
    result = merge_updates(spec, [Update(member, 64) for member in members], base_model=base)
    dense = DenseLayer(members, EQUAL_SHARES, has_base=True)
    base_matrix = np.c_[base["weight"], dense.compute_mean()[:, -1]]
    expected = [
        dense.evaluate(matrix) + (2 * noise_share - 1) * dense.evaluate(matrix, [base_matrix] * 3)
        for matrix in (fold_tensors(result.tensors), dense.compute_mean())
    ]
    assert [result.objective, result.unaligned_objective] == pytest.approx(expected, rel=1e-4)
    assert result.objective < result.unaligned_objective


def test_guard_publishes_the_plain_mean_instead_of_an_extrapolation_beyond_the_uploads():
    spec = create_linear_spec((24, 30))
    members, base = create_round(spec)
    base["weight"] = base["weight"] - np.float32(0.25)
    result = support.merge_members(spec, members, [10_000] * 3, base, 5, limits_extrapolation=False)
    expected = DenseLayer(members, EQUAL_SHARES, has_base=True).compute_mean()
    np.testing.assert_allclose(fold_tensors(result.tensors), expected, atol=1e-5)


@pytest.mark.parametrize("is_unaligned_model", [False, True])
def test_a_model_is_scored_in_the_unit_order_that_suits_it(is_unaligned_model):
    base, members = create_inputs("diagonal", 0)
    orders = {group.name: np.roll(np.arange(group.size, dtype=np.int32), 1) for group in SPEC.groups}

    def permute_arrays(arrays):
        return {
            k: permute_tensor(a, SPEC.tensors_by_name[k.split("/")[-1]], orders) for k, a in arrays.items()
        }

    uploads, model = (
        [permute_arrays(members[0]), *members[1:]],
        permute_arrays(base) if is_unaligned_model else base,
    )
    result = merge_members(base, uploads, scored_models=[model])
    sums = [
        [
            sum(ManualTerm(layer, base, order).evaluate(item) for layer in SPEC.layers)
            for order in (members, uploads)
        ]
        for item in (result.tensors, model)
    ]
    assert np.argmin(sums, axis=1).tolist() == [0, is_unaligned_model]
    assert [result.objective, *result.model_objectives] == pytest.approx(np.min(sums, axis=1), rel=1e-5)
    assert result.aligned and result.objective < result.unaligned_objective


def test_folded_batch_norm_adds_the_activation_penalty():
    spec = create_batch_norm_spec()
    members, base = create_round(spec)
    merge = partial(merge_updates, spec, [Update(member, 100) for member in members], base_model=base)
    dense, published = DenseLayer(members, EQUAL_SHARES, has_base=True), merge().tensors
    models = [{**published, "shift": published["shift"] + np.float32(step)} for step in (-0.1, 0, 0.1)]
    lower, middle, upper = merge(scored_models=models).model_objectives
    penalty = 100 * 6 * 0.1**2 / dense.second_moments.mean(axis=0).diagonal().mean()
    curvature = dense.evaluate(fold_tensors(models[2]), [fold_tensors(published)] * 3) + penalty
    assert (lower + upper) / 2 - middle == pytest.approx(curvature, rel=1e-3)


def test_guard_publishes_the_plain_mean_instead_of_a_faulty_solution(monkeypatch):
    base, members = create_inputs("kronecker", 0)
    compute_solution = KroneckerLayer.compute_solution
    monkeypatch.setattr(
        KroneckerLayer, "compute_solution", lambda term: {n: -a for n, a in compute_solution(term).items()}
    )
    result = merge_members(base, members)
    assert result.objective == result.mean_objective
    for layer in SPEC.layers:
        expected = ManualTerm(layer, base, members).plain_mean
        np.testing.assert_allclose(read_matrix(result.tensors, layer), expected, atol=1e-5)


def test_fitted_classifier_of_algorithm_4_has_a_distance_and_a_predicted_error():
    federation = GaussianFederation()
    updates = federation.create_updates()
    published = federation.merge_updates(updates, algorithm_version=4).tensors
    models = [{name: factor * array for name, array in published.items()} for factor in (1, 3, -1, 0)]
    models += [perturb_tensor(published, name, 0.01, seed) for name in published for seed in range(3)]
    result = federation.merge_updates(updates, scored_models=models, algorithm_version=4)
    error = result.objective / 4
    assert 0 < error < 0.25
    expected = [4 * error, 1 / 2 + 4 * error, 1 + 4 * (1 - error), 1 + 4 / 2]
    assert result.model_objectives[:4] == pytest.approx(expected, rel=1e-5)
    assert result.objective < min(result.mean_objective, *result.model_objectives[4:])


def test_guard_publishes_the_plain_mean_instead_of_a_faulty_discriminant(monkeypatch):
    federation, term_type = GaussianFederation(), component.ScoredClassifier

    def create_faulty_term(inputs, layer, discriminant, *arguments):
        return term_type(inputs, layer, {name: -array for name, array in discriminant.items()}, *arguments)

    federation.run_round()
    monkeypatch.setattr(component, "ScoredClassifier", create_faulty_term)
    result = federation.merge_updates(updates := federation.create_updates())
    assert result.objective == result.mean_objective
    for name, array in result.tensors.items():
        inputs = np.array([update.tensors[name] for update in updates])
        assert ((inputs.min(axis=0) <= array) & (array <= inputs.max(axis=0))).all()


def test_a_change_of_a_frozen_layer_raises_the_objective():
    base, members = create_inputs("kronecker", 0)
    frozen = {f"weight/{name}": base[name] for name in SPEC.layers[0].tensor_names}
    members, name = [member | frozen for member in members], SPEC.layers[0].weight
    model = perturb_tensor(merge_members(base, members).tensors, name, 0.1)
    result = merge_members(base, members, scored_models=[model])
    distance = np.square(model[name] - base[name]).sum()
    assert result.model_objectives[0] == pytest.approx(result.objective + distance, rel=1e-5)


def test_unfit_models_and_released_algorithms_are_refused():
    base, members = create_inputs("diagonal", 0)
    with pytest.raises(InvalidInputError, match="The scored model"):
        merge_members(base, members, scored_models=[dict(list(base.items())[1:])])
    with pytest.raises(InvalidInputError, match="algorithm_version 3 cannot score"):
        merge_members(base, members, scored_models=[base], algorithm_version=3)
