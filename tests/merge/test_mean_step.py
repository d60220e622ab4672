"""The mean step: its value, and the inputs that it may average."""

import numpy as np
import pytest

from fedmerge import Update, create_mlp_spec, merge_updates
from fedmerge.formats.mean_step import MeanStep, quantize_change
from fedmerge.merge.api import OldBase
from fedmerge.merge.permutation import permute_tensor
from tests.support.catalogs import create_class_names, create_named_update, select_update_classes
from tests.support.federations import IMPORTANCE_KINDS, SMALL_SPEC, create_random_update
from tests.support.mean_steps import BASE, create_trained_update


def compute_changes(update, base=BASE):
    return {name: array - base[name] for name, array in update.tensors.items()}


def assert_mean_step(mean_step, changes, weights=None):
    for name in changes[0]:
        expected = np.average([change[name] for change in changes], axis=0, weights=weights)
        step = mean_step.read_change(name)
        assert (step is not None) == expected.any()
        if step is not None:
            np.testing.assert_allclose(step, expected, atol=np.abs(expected).max() / 250)


@pytest.mark.parametrize("shape", [(), (7,), (5, 9), (4, 3, 2, 2)])
def test_quantization_errs_by_half_a_step_of_each_row(shape):
    generator = np.random.default_rng(0)
    row_shape = shape[:1] + (1,) * (len(shape) - 1)
    change = np.asarray(
        generator.normal(size=shape) * 10 ** generator.uniform(-20, 20, row_shape), np.float32
    )
    error = MeanStep(quantize_change("name", change), {}).read_change("name") - change
    assert (np.abs(error) <= np.abs(change).max(axis=tuple(range(1, len(shape))), keepdims=True) / 253).all()


def test_quantization_drops_rows_that_float32_cannot_scale():
    change = np.array([[np.inf, 1], [1e-44, 0], [0, 0], [-127, 3]], np.float32)
    restored = MeanStep(quantize_change("name", change), {}).read_change("name")
    np.testing.assert_array_equal(restored, [[0, 0], [0, 0], [0, 0], [-127, 3]])


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
def test_mean_step_weights_the_changes_by_share_and_leaves_the_model_unchanged(importance):
    def merge(corrected_count, thread_count):
        updates = [
            create_trained_update(
                seed,
                seed < corrected_count,
                template=create_random_update(seed=seed, importance=importance),
                sample_count=count,
            )
            for seed, count in enumerate([20, 100, 110, 300])
        ]
        return updates, merge_updates(SMALL_SPEC, updates, base_model=BASE, thread_count=thread_count)

    updates, result = merge(4, 1)
    fitted_names = SMALL_SPEC.class_tensor_names if importance == "kronecker" else ()
    changes = [
        compute_changes(update) | {name: 0 * BASE[name] for name in fitted_names} for update in updates
    ]
    assert_mean_step(result.mean_step, changes, [1, 2, 2, 4])
    assert result.mean_step.digest == merge(4, 3)[1].mean_step.digest
    # The diagonal damping depends on whether most inputs correct their drift.
    _, without_step = merge(3 if importance == "diagonal" else 0, 1)
    assert (without_step.mean_step, without_step.model_digest) == (None, result.model_digest)


@pytest.mark.parametrize(
    ("corrected_count", "other_count", "averaged_count"),
    [(3, 0, 0), (3, 5, 0), (4, 0, 4), (4, 1, 5), (4, 2, 6), (4, 3, 7)],
)
def test_no_subtraction_isolates_fewer_than_three_inputs(corrected_count, other_count, averaged_count):
    updates = [create_trained_update(i, i < corrected_count) for i in range(corrected_count + other_count)]
    mean_step = merge_updates(SMALL_SPEC, updates, base_model=BASE).mean_step
    if averaged_count:
        assert_mean_step(mean_step, [compute_changes(update) for update in updates[:averaged_count]])
    else:
        assert mean_step is None


def test_rejected_input_does_not_count_toward_the_minimum():
    updates = [create_trained_update(seed) for seed in range(3)]
    updates.append(create_trained_update(3, base={name: array * 1000 for name, array in BASE.items()}))
    result = merge_updates(SMALL_SPEC, updates, base_model=BASE)
    assert result.input_reports[updates[3].digest].rejection_code is not None
    assert result.mean_step is None


def test_no_mean_step_without_a_base_or_in_algorithm_1():
    updates = [create_trained_update(seed, base_version=0) for seed in range(4)]
    assert merge_updates(SMALL_SPEC, updates).mean_step is None
    assert merge_updates(SMALL_SPEC, updates, base_model=BASE, algorithm_version=1).mean_step is None


def test_late_input_adds_half_its_change_from_its_own_base():
    old_base = create_trained_update(50).tensors
    updates = [create_trained_update(seed, base_version=2) for seed in range(3)]
    late_update = create_trained_update(3, base=old_base)
    result = merge_updates(
        SMALL_SPEC, [*updates, late_update], base_model=BASE, old_bases={1: OldBase(1, old_base)}
    )
    late_changes = {name: change / 2 for name, change in compute_changes(late_update, old_base).items()}
    assert_mean_step(result.mean_step, [*map(compute_changes, updates), late_changes])


def test_permuted_input_adds_its_aligned_change():
    updates = [create_trained_update(seed) for seed in range(4)]
    permutations = {group.name: np.roll(np.arange(group.size), 1) for group in SMALL_SPEC.groups}
    arrays = updates[0].arrays | {
        f"weight/{tensor.name}": permute_tensor(updates[0].tensors[tensor.name], tensor, permutations)
        for tensor in SMALL_SPEC.tensors
    }
    result = merge_updates(SMALL_SPEC, [Update(arrays, 100, 1), *updates[1:]], base_model=BASE)
    assert_mean_step(result.mean_step, [compute_changes(update) for update in updates])


def test_frozen_tensor_is_omitted():
    frozen = {"weight/layers.0.weight": BASE["layers.0.weight"]}
    updates = [Update(create_trained_update(seed).arrays | frozen, 100, 1) for seed in range(4)]
    mean_step = merge_updates(SMALL_SPEC, updates, base_model=BASE).mean_step
    assert mean_step.read_change("layers.0.weight") is None
    assert mean_step.read_change("layers.0.bias").any()


def test_classifier_row_that_an_input_lacks_counts_as_unchanged():
    names = create_class_names(4)
    spec = create_mlp_spec((6, 12, 10, 4), class_names=names)
    updates = [
        create_trained_update(seed, template=create_named_update(spec, names, seed)) for seed in range(5)
    ]
    held_names = [names, names[::-1], names[:3], names[3::-2], names[:1] + names[2:3]]
    inputs = [select_update_classes(spec, *item) for item in zip(updates, held_names, strict=True)]
    mean_step = merge_updates(spec, inputs, base_model=BASE).mean_step
    assert mean_step.class_names == names
    for name in spec.class_tensor_names:
        changes = np.array([compute_changes(update)[name] for update in updates])
        changes[np.array([[class_name not in held for class_name in names] for held in held_names])] = 0
        changes[:, 3] = 0  # Only three inputs hold this class.
        np.testing.assert_allclose(mean_step.read_change(name), changes.mean(axis=0), atol=2e-4)
