import itertools
import re

import numpy as np
import pytest

from fedmerge import Update, create_mlp_spec, merge_updates
from fedmerge.formats.spec import ModelSpec
from fedmerge.merge.alignment import build_alignment, schedule
from fedmerge.merge.alignment.parameters import AlignmentParameters
from fedmerge.merge.api import OldBase, prepare_merge
from fedmerge.merge.permutation import permute_tensor
from tests.merge.alignment_support import (
    create_general_spec,
    create_model,
    create_permutations,
    create_permuted_updates,
    create_update,
    run_alignment,
)

IMPORTANCE_KINDS = ["diagonal", "kronecker"]
SPECS = {
    "mlp": create_mlp_spec([20, 70, 130, 9, 5]),
    "bfloat16": create_mlp_spec([20, 33, 33, 5], "BF16"),
    "float16": create_mlp_spec([20, 33, 33, 5], "F16"),
    "float64": create_mlp_spec([20, 33, 33, 5], "F64"),
    "general": create_general_spec(),
}


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
@pytest.mark.parametrize("spec_name", SPECS)
def test_noisy_permutations_are_undone(spec_name, importance):
    spec, generator = SPECS[spec_name], np.random.default_rng(0)
    model = create_model(spec, generator)
    updates, planted = create_permuted_updates(spec, model, importance, 5, generator)
    found, _ = run_alignment(spec, updates, model)
    for index, permutations in enumerate(planted):
        for group, permutation in permutations.items():
            assert np.array_equal(permutation[found[group][index]], np.arange(permutation.size)), group


@pytest.mark.parametrize("has_base", [False, True])
def test_noisy_permutations_merge_back_to_the_model(has_base):
    spec, generator = SPECS["mlp"], np.random.default_rng(1)
    model = create_model(spec, generator)
    updates, planted = create_permuted_updates(spec, model, "diagonal", 9, generator)
    result = merge_updates(spec, updates, base_model=model if has_base else None, realignment_count=2)
    assert result.aligned
    assert result.objective < result.unaligned_objective / 50
    for tensor in spec.tensors:
        # Without a base, the unit order is that of the input with the most samples.
        expected = permute_tensor(model[tensor.name], tensor, {} if has_base else planted[0])
        np.testing.assert_allclose(result.tensors[tensor.name], expected, atol=0.15)


def create_scalar_spec(unit_count):
    return ModelSpec.model_validate(
        {
            "tensors": [
                {
                    "name": "w",
                    "shape": [unit_count],
                    "dtype": "F32",
                    "role": "weight",
                    "axes": [[{"group": "g"}]],
                }
            ],
            "layers": [{"name": "layer", "kind": "other", "weight": "w"}],
            "groups": [{"name": "g", "size": unit_count}],
        }
    )


def test_three_scalar_units_are_matched_by_value():
    updates = [
        Update.from_arrays({"w": np.float32(weights)}, {"w": np.float32(fisher)}, sample_count)
        for weights, fisher, sample_count in (([0, 4, 8], [3, 1, 3], 11), ([10, 2, 6], [1, 1, 3], 10))
    ]
    found, _ = run_alignment(create_scalar_spec(3), updates, realignment_count=0)
    assert found["g"].tolist() == [[0, 1, 2], [1, 2, 0]]


@pytest.mark.parametrize("seed", range(20))
def test_matching_reaches_the_brute_force_minimum(seed):
    spec, generator = create_mlp_spec([4, 6, 3]), np.random.default_rng(seed)
    reference, model = create_model(spec, generator), create_model(spec, generator)
    update = create_update(spec, model, "diagonal", 1, generator)
    damped = {}
    for layer in spec.layers:
        fisher = {name: update.arrays[f"fisher/{name}"].astype(float) for name in layer.tensor_names}
        mean = np.concatenate([array.ravel() for array in fisher.values()]).mean()
        damped |= {name: 1 + array / mean for name, array in fisher.items()}

    def compute_cost(permutation):
        permutations = {"layers.0": np.array(permutation)}
        return sum(
            (
                permute_tensor(damped[tensor.name], tensor, permutations)
                * (permute_tensor(model[tensor.name], tensor, permutations) - reference[tensor.name]) ** 2
            ).sum()
            for tensor in spec.tensors
        )

    updates = [create_update(spec, reference, "diagonal", 2, generator), update]
    found, _ = run_alignment(spec, updates, realignment_count=0)
    assert compute_cost(found["layers.0"][1]) <= 1.002 * min(
        map(compute_cost, itertools.permutations(range(6)))
    )


def create_drifted_updates(spec, model, generator, count=6):
    return [
        create_update(spec, model, "diagonal", 100 - index, generator, noise=0.1) for index in range(count)
    ]


@pytest.mark.parametrize("has_base", [False, True])
def test_shared_start_runs_no_matching(has_base):
    spec, generator = create_mlp_spec([40, 64, 64, 5]), np.random.default_rng(2)
    model = create_model(spec, generator)
    updates = create_drifted_updates(spec, model, generator)
    found, executed_keys = run_alignment(spec, updates, model if has_base else None)
    assert all((stack == np.arange(64)).all() for stack in found.values())
    assert not [key for key in executed_keys if "match" in key or "reference" in key]


def test_units_that_drifted_far_but_are_nearest_to_their_own_run_no_matching():
    spec, generator = create_mlp_spec([200, 64, 5]), np.random.default_rng(2)
    model = create_model(spec, generator)
    updates = []
    for index in range(20):
        weights = model["layers.0.weight"].copy()
        weights[index : 2 * index] += generator.uniform(-2, 2, (index, 200))
        updates.append(
            create_update(spec, model | {"layers.0.weight": weights}, "diagonal", 9, generator, 0.1)
        )
    assert not [key for key in run_alignment(spec, updates, model)[1] if "match" in key]


def test_one_swap_in_one_input_is_found_without_realignment():
    spec, generator = create_mlp_spec([40, 64, 64, 5]), np.random.default_rng(3)
    model = create_model(spec, generator)
    updates = create_drifted_updates(spec, model, generator)
    swap = np.arange(64)
    swap[[7, 50]] = 50, 7
    swapped = {
        tensor.name: permute_tensor(model[tensor.name], tensor, {"layers.1": swap}) for tensor in spec.tensors
    }
    updates.append(create_update(spec, swapped, "diagonal", 1, generator, noise=0.1))
    found, executed_keys = run_alignment(spec, updates, model)
    assert (found["layers.0"] == np.arange(64)).all()
    assert (found["layers.1"][:-1] == np.arange(64)).all()
    assert np.array_equal(found["layers.1"][-1], swap)
    assert not [key for key in executed_keys if "sweep" in key]


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
def test_a_reordered_input_gives_the_same_model(importance):
    spec, generator = SPECS["mlp"], np.random.default_rng(4)
    model = create_model(spec, generator)
    updates = [create_update(spec, model, importance, 9 - index, generator, noise=0.1) for index in range(4)]
    expected = merge_updates(spec, updates, base_model=model)
    permutations = create_permutations(spec, generator)
    arrays = dict(updates[0].arrays)
    for layer in spec.layers:
        weight = spec.tensors_by_name[layer.weight]
        for key, array in updates[0].arrays.items():
            name = key.split("/")[1]
            if name in layer.tensor_names:
                arrays[key] = permute_tensor(array, spec.tensors_by_name[name], permutations)
            elif key.endswith("base_gradient"):
                continue  # It is in the unit order of the base.
            elif name == layer.name or (key.startswith("classifier/") and layer.name == spec.classifier):
                for segment in weight.axes[0 if "/output_" in key or key.endswith("counts") else 1]:
                    arrays[key] = array[..., permutations[segment.group]]
    result = merge_updates(spec, [Update(arrays, 9), *updates[1:]], base_model=model)
    for name, tensor in expected.tensors.items():
        np.testing.assert_allclose(result.tensors[name], tensor, atol=2e-3)


def reorder_update(spec, update, permutations):
    """``update`` must have diagonal importance."""
    arrays = {
        key: permute_tensor(array, spec.tensors_by_name[key.partition("/")[2]], permutations)
        for key, array in update.arrays.items()
    }
    return Update(arrays, update.sample_count)


@pytest.mark.parametrize("reordered_index", [0, 1, 3])
def test_one_reordered_input_far_from_the_base_changes_no_match(reordered_index):
    spec, generator = create_mlp_spec([24, 48, 48, 5]), np.random.default_rng(6)
    model = create_model(spec, generator)
    updates = [create_update(spec, model, "diagonal", 9 - index, generator, noise=3) for index in range(4)]
    expected, _ = run_alignment(spec, updates, model)
    permutations = create_permutations(spec, generator)
    updates[reordered_index] = reorder_update(spec, updates[reordered_index], permutations)
    found, executed_keys = run_alignment(spec, updates, model)
    assert not [key for key in executed_keys if "reference" in key]
    for group, stack in found.items():
        restored = stack.copy()
        restored[reordered_index] = permutations[group][stack[reordered_index]]
        assert np.array_equal(restored, expected[group])


@pytest.mark.parametrize("reordered_count", [1, 5])
@pytest.mark.parametrize("noises", [None, (9,) * 5, (0.5, 0.5, 3, 9, 9), (0.5, 0.5, 0.5, 0.5, 9)], ids=str)
def test_inputs_that_are_matched_to_each_other_get_the_same_matches_in_any_order(noises, reordered_count):
    """The inputs have equal sizes. Without ``noises``, they start independently."""
    spec, generator = create_mlp_spec([24, 48, 48, 5]), np.random.default_rng(6)
    base = create_model(spec, generator) if noises else None
    updates = [
        create_update(spec, base or create_model(spec, generator), "diagonal", 9, generator, noise)
        for noise in noises or (0,) * 5
    ]

    def compute_matches(updates):
        """Return the sets of matched units, which their biases identify."""
        found, executed_keys = run_alignment(spec, updates, base)
        assert [key for key in executed_keys if "reference" in key]
        plan, read_tensor = prepare_merge(spec, updates, base)
        indices = range(len(plan.inputs))
        biases = ([read_tensor(i, f"weight/{g}.bias")[found[g][i]] for i in indices] for g in found)
        return {frozenset(units) for stack in biases for units in zip(*stack, strict=True)}

    reordered = [reorder_update(spec, item, create_permutations(spec, generator)) for item in updates]
    assert compute_matches(reordered[:reordered_count] + updates[reordered_count:]) == compute_matches(
        updates
    )


def test_a_late_input_is_matched_to_its_own_base():
    spec, generator = create_mlp_spec([24, 48, 5]), np.random.default_rng(7)
    old_base, base = create_model(spec, generator), create_model(spec, generator)
    updates = [
        Update(create_update(spec, model, "diagonal", 1, generator, noise=0.1).arrays, 9, version)
        for model, version in [(old_base, 0), (base, 1), (base, 1), (base, 1)]
    ]
    found, _ = run_alignment(spec, updates, base, old_bases={0: OldBase(1, old_base)})
    assert (found["layers.0"] == np.arange(48)).all()


def test_realignment_corrects_inputs_that_met_a_noisy_reference():
    spec, generator = create_mlp_spec([24, 48, 5]), np.random.default_rng(5)
    model = create_model(spec, generator)
    updates, planted = create_permuted_updates(spec, model, "diagonal", 24, generator, noise=1.8)
    error_counts = []
    for realignment_count in (0, 2):
        found, _ = run_alignment(spec, updates, realignment_count=realignment_count)
        units = np.stack(
            [item["layers.0"][row] for item, row in zip(planted, found["layers.0"], strict=True)]
        )
        error_counts.append((units != np.median(units, axis=0)).sum())
    assert error_counts[1] < error_counts[0] / 2


def test_with_deferred_refinement_only_the_last_sweep_waits_for_later_groups(monkeypatch):
    spec, generator = create_mlp_spec([8] * 5), np.random.default_rng(5)
    updates, _ = create_permuted_updates(spec, create_model(spec, generator), "diagonal", 6, generator)
    monkeypatch.setattr(schedule, "_TASK_SECONDS", 1e-9)
    monkeypatch.setattr(schedule, "MAX_BATCH_SIZE", 1)
    parameters = AlignmentParameters(defer_refinement=True)
    tasks = build_alignment(prepare_merge(spec, updates)[0], [1 / 6] * 6, parameters).tasks
    step_indices = {}  # Those of each task and of its ancestors.
    for task in tasks:
        own_indices = set(re.findall(r"/match-(\d+)", task.key))
        step_indices[task.key] = own_indices.union(*(step_indices[key] for key in task.dependencies))
    assert step_indices["align/sweep-1-3/match-0-0"] == {"0"}
    assert step_indices["align/sweep-2-0/match-0-0"] > {"0"}


def test_units_that_differ_only_in_their_outgoing_weights_are_aligned_without_a_base():
    spec, generator = create_mlp_spec([20, 30, 30, 5]), np.random.default_rng(5)
    model = create_model(spec, generator)
    for name in ("layers.0.weight", "layers.0.bias"):
        model[name][:4] = model[name][0]
    updates, planted = create_permuted_updates(spec, model, "diagonal", 8, generator)
    found = run_alignment(spec, updates)[0]["layers.0"]
    assert len({tuple(item["layers.0"][row]) for item, row in zip(planted, found, strict=True)}) == 1


def test_frozen_layer_with_dead_units_is_published_bit_for_bit():
    spec, generator = create_mlp_spec([6, 16, 16, 3]), np.random.default_rng(6)
    frozen = create_model(spec, generator)
    frozen = {name: array * np.float32(1e-4) for name, array in frozen.items() if name.startswith("layers.0")}
    updates = [
        create_update(spec, create_model(spec, generator) | frozen, "diagonal", 10, generator)
        for _ in range(5)
    ]
    result = merge_updates(spec, updates)
    assert result.aligned
    assert all(result.tensors[name].tobytes() == array.tobytes() for name, array in frozen.items())


def test_identical_constant_bias_does_not_prevent_alignment():
    spec, generator = create_mlp_spec([6, 16, 3]), np.random.default_rng(7)
    model = create_model(spec, generator) | {"layers.0.bias": np.zeros(16, np.float32)}
    updates, _ = create_permuted_updates(spec, model, "diagonal", 3, generator, noise=0)
    result = merge_updates(spec, updates, base_model=model)
    np.testing.assert_allclose(result.tensors["layers.0.weight"], model["layers.0.weight"], rtol=1e-6)


def test_dead_units_with_zero_importance_keep_their_order():
    spec, generator = create_mlp_spec([6, 16, 3]), np.random.default_rng(8)
    updates = []
    for sample_count in (3, 2, 1):
        model = create_model(spec, generator)
        model["layers.0.weight"][8:] = model["layers.0.bias"][8:] = model["layers.1.weight"][:, 8:] = 0
        model["layers.0.bias"][:8] += 10  # Keeps live units far from dead ones.
        updates.append(
            Update.from_arrays(model, {name: 0 * array**2 for name, array in model.items()}, sample_count)
        )
    found, _ = run_alignment(spec, updates)
    assert (found["layers.0"][:, 8:] == np.arange(8, 16)).all()
    assert (found["layers.0"][1:, :8] != np.arange(8)).any()


@pytest.mark.parametrize("factor", [2.0**20, 2.0**-40])
def test_the_scale_of_a_fisher_does_not_change_the_permutations(factor):
    spec, generator = SPECS["mlp"], np.random.default_rng(9)
    updates = [
        create_update(spec, create_model(spec, generator), "diagonal", 9 - i, generator) for i in range(3)
    ]
    expected, _ = run_alignment(spec, updates)
    arrays = {
        key: array * array.dtype.type(factor if key.startswith("fisher/") else 1)
        for key, array in updates[1].arrays.items()
    }
    found, _ = run_alignment(spec, [updates[0], Update(arrays, 8), updates[2]])
    assert all(np.array_equal(found[group], stack) for group, stack in expected.items())


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
@pytest.mark.parametrize("magnitude", [1e-42, 1e37])
def test_extreme_finite_values_give_valid_permutations(importance, magnitude):
    spec, generator = SPECS["mlp"], np.random.default_rng(10)
    updates = [create_update(spec, create_model(spec, generator), importance, 9, generator) for _ in range(3)]
    arrays = {
        key: (array.clip(-9, 9) * magnitude).astype(np.float32) for key, array in updates[0].arrays.items()
    }
    found, _ = run_alignment(spec, [Update(arrays, 10), *updates[1:]])
    assert all((np.sort(stack) == np.arange(stack.shape[1])).all() for stack in found.values())


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
def test_task_size_does_not_change_the_permutations(importance, monkeypatch):
    spec, generator = SPECS["general"], np.random.default_rng(11)
    updates = [create_update(spec, create_model(spec, generator), importance, 9, generator) for _ in range(6)]
    expected, coarse_keys = run_alignment(spec, updates)
    monkeypatch.setattr(schedule, "_TASK_SECONDS", 1e-9)
    monkeypatch.setattr(schedule, "MAX_BATCH_SIZE", 1)
    monkeypatch.setattr(schedule, "_REALIGNMENT_TASK_SECONDS", 1e-3)
    found, fine_keys = run_alignment(spec, updates, thread_count=4)
    assert len(fine_keys) > 3 * len(coarse_keys)
    assert all(np.array_equal(found[group], stack) for group, stack in expected.items())


def test_a_single_input_without_a_base_needs_no_alignment():
    spec, generator = SPECS["mlp"], np.random.default_rng(12)
    update = create_update(spec, create_model(spec, generator), "diagonal", 9, generator)
    assert build_alignment(prepare_merge(spec, [update])[0], [1.0], AlignmentParameters()).tasks == ()


@pytest.mark.parametrize("dtype", ["F32", "BF16"])
def test_units_move_only_among_those_that_a_frozen_tensor_does_not_tell_apart(dtype):
    spec, generator = create_mlp_spec([6, 16, 3], dtype), np.random.default_rng(7)
    model = create_model(spec, generator)
    model["layers.0.bias"][:] = [0.5, *[1] * 10, *[0] * 5]
    order = np.array([0, *np.roll(np.arange(1, 11), 3), *np.roll(np.arange(11, 16), 1)])
    permuted = {t.name: permute_tensor(model[t.name], t, {"layers.0": order}) for t in spec.tensors}
    unrelated = create_model(spec, generator) | {"layers.0.bias": model["layers.0.bias"]}
    updates = [
        create_update(spec, tensors, "diagonal", 4 ** (3 - index), generator)
        for index, tensors in enumerate([model, permuted, unrelated])
    ]
    found = run_alignment(spec, updates)[0]["layers.0"]
    assert np.array_equal(order[found[1]], found[0])
    assert (model["layers.0.bias"][found] == model["layers.0.bias"]).all()


@pytest.mark.parametrize("has_base", [False, True])
@pytest.mark.parametrize("frozen_names", [["layers.0.weight"], ["layers.0.bias"], ["layers.1.weight"]])
def test_reordered_frozen_tensor_restores_the_order_of_otherwise_unrelated_inputs(frozen_names, has_base):
    """The other tensors are 20 times as large, so no distance identifies a unit."""
    spec, generator = create_mlp_spec([40, 16, 16, 3]), np.random.default_rng(9)
    base = create_model(spec, generator)
    base |= {name: base[name] / 20 for name in frozen_names}
    models = [create_model(spec, generator) | {name: base[name] for name in frozen_names} for _ in range(4)]
    planted = create_permutations(spec, generator)
    models[2] = {t.name: permute_tensor(models[2][t.name], t, planted) for t in spec.tensors}
    updates = [create_update(spec, model, "diagonal", 9 - i, generator) for i, model in enumerate(models)]
    found = run_alignment(spec, updates, base if has_base else None)[0]
    for index, model in enumerate(models):
        permutations = {group: stack[index] for group, stack in found.items()}
        for name in frozen_names:
            aligned = permute_tensor(model[name], spec.tensors_by_name[name], permutations)
            assert np.array_equal(aligned, base[name])


def test_units_with_equal_slices_in_a_reordered_frozen_tensor_are_matched_by_the_other_tensors():
    spec, generator = create_mlp_spec([40, 16, 3]), np.random.default_rng(10)
    base = create_model(spec, generator)
    base["layers.0.bias"][:] = np.arange(16) % 3
    updates, planted = create_permuted_updates(spec, base, "diagonal", 3, generator, noise=0)
    for order, permutations in zip(run_alignment(spec, updates, base)[0]["layers.0"], planted, strict=True):
        assert np.array_equal(permutations["layers.0"][order], np.arange(16))
