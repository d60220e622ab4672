"""The merge hides a change that it would not mix with two others."""

from functools import partial

import numpy as np
import pytest
import torch
from torch import nn

from fedmerge import InvalidInputError, Update, create_mlp_spec, merge_updates
from fedmerge.formats.changes import decode_change, encode_change
from fedmerge.merge.api import OldBase
from fedmerge.merge.permutation import permute_tensor
from fedmerge.torch import create_update as create_torch_update
from fedmerge.torch import derive_spec, load_model
from fedmerge.torch.model.state import copy_model_arrays
from tests.merge.released.cases import NETWORK_SPEC, perturb_model
from tests.merge.test_outliers import scale_arrays, train_member, train_peers
from tests.support.catalogs import create_class_names
from tests.support.recovery import (
    BASE,
    SPEC,
    WEIGHT,
    compute_explained_shares,
    create_change,
    create_update,
)


def merge_changes(changes, base_version=0, **options):
    updates = [create_update(BASE, change, base_version, 100 + index) for index, change in enumerate(changes)]
    return merge_updates(SPEC, updates, base_model=BASE, thread_count=1, **options)


def list_downloads(*results):
    steps = [result.mean_step.read_change(WEIGHT) for result in results if result.mean_step]
    return [*(result.tensors[WEIGHT] - BASE[WEIGHT] for result in results), *steps]


@pytest.mark.parametrize("rows", [slice(None), slice(40, None)], ids=["layer", "rows"])
@pytest.mark.parametrize("contributor_count", [1, 2])
def test_rows_that_fewer_than_three_inputs_changed_keep_the_base(contributor_count, rows):
    changes = np.array([create_change(member) for member in range(6)])
    changes[contributor_count:, rows] = 0
    downloads = list_downloads(merge_changes(changes))
    assert not np.array(downloads)[:, rows].any()
    np.testing.assert_allclose(np.delete(downloads[0] - changes.mean(axis=0), rows, axis=0), 0, atol=1e-6)


def test_rows_that_three_inputs_changed_and_unchanged_tensors_are_exact():
    changes = np.array([create_change(member) * (member >= 3) for member in range(6)])
    np.testing.assert_allclose(list_downloads(merge_changes(changes))[0], changes.mean(axis=0), atol=1e-6)
    result = merge_changes(changes)
    for name in BASE.keys() - {WEIGHT}:
        np.testing.assert_array_equal(result.tensors[name], BASE[name])


def test_weight_decay_of_the_others_does_not_reveal_the_only_change_of_a_row():
    changes = np.array([create_change(member) for member in range(6)])
    changes[1:, 60:] = -0.001 * BASE[WEIGHT][60:]
    published = list_downloads(merge_changes(changes))[0]
    assert compute_explained_shares([published[60:], BASE[WEIGHT][60:]], [changes[0, 60:]]) < 0.95


OPTIMIZERS = {
    "adamw": partial(torch.optim.AdamW, lr=1e-3),
    "slow_adamw": partial(torch.optim.AdamW, lr=2e-5),
    "adam": partial(torch.optim.Adam, lr=1e-3, weight_decay=1e-5),
    "sgd": partial(torch.optim.SGD, lr=0.1, momentum=0.9, weight_decay=5e-4),
}


@pytest.mark.parametrize("is_quantized", [False, True])
@pytest.mark.parametrize("optimizer_name", OPTIMIZERS)
def test_embedding_rows_of_one_member_keep_the_base_under_weight_decay(optimizer_name, is_quantized):
    """All members train the first 16 rows, only member 0 trains the next 16, and the others only decay."""
    base, updates = BASE | {WEIGHT: 100 * create_change(9)}, []
    for member in range(5):
        weight = nn.Parameter(torch.tensor(base[WEIGHT]))
        optimizer, row_count = OPTIMIZERS[optimizer_name]([weight]), 16 if member else 32
        for _ in range(40 + 10 * member):
            optimizer.zero_grad()
            (weight[:row_count] * torch.tensor(create_change(member)[:row_count])).sum().backward()
            optimizer.step()
        trained = weight.detach().numpy()
        if is_quantized:
            trained = decode_change(base[WEIGHT], *encode_change(trained, base[WEIGHT]))
        updates.append(create_update(base | {WEIGHT: trained}, 0, 0))
    result = merge_updates(SPEC, updates, base_model=base, thread_count=1)
    np.testing.assert_array_equal(result.tensors[WEIGHT][16:], base[WEIGHT][16:])
    assert not result.mean_step.read_change(WEIGHT)[16:].any()
    mean = np.mean([update.tensors[WEIGHT] for update in updates], axis=0)
    np.testing.assert_allclose(result.tensors[WEIGHT][:16], mean[:16], atol=1e-5)


def test_weight_decay_leaves_an_embedding_row_of_two_members_withheld_and_such_a_unit_rounded():
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(64, 128), nn.Linear(128, 64), nn.Linear(64, 4))
    spec, base, updates = derive_spec(model, torch.arange(2)), copy_model_arrays(model), []
    fisher = {name: np.ones_like(array) for name, array in base.items()}
    for member in range(4):
        tensors = {name: 0.999 * array for name, array in base.items()}
        for index, name in enumerate(("0.weight", "1.weight")):
            row_count = 64 if member < 2 else 16
            tensors[name][:row_count] += create_change(member, index)[:row_count] / 4
        updates.append(Update.from_arrays(tensors, fisher, 100))
    result = merge_updates(spec, updates, base_model=base, thread_count=1)
    np.testing.assert_array_equal(result.tensors["0.weight"][16:], base["0.weight"][16:])
    *known, other = ((item.tensors["1.weight"] - base["1.weight"])[16:] for item in (result, *updates[:2]))
    assert 0.8 < compute_explained_shares([*known, base["1.weight"][16:]], [other]) < 16 / 17


def test_training_that_is_a_tenth_of_the_weight_decay_counts_as_a_change():
    decay = 0.1 * BASE[WEIGHT] / BASE[WEIGHT].std()
    changes = np.array([create_change(member) - decay for member in range(3)]) / 10
    np.testing.assert_allclose(list_downloads(merge_changes(changes))[0], changes.mean(axis=0), atol=1e-6)


def test_row_of_the_mean_step_needs_four_changes():
    """The model is a second equation, with which one of three contributors could solve for the other two."""
    changes = np.array([create_change(member) for member in range(6)])
    changes[3:, 20:40], changes[4:, 40:] = 0, 0
    expected = changes.mean(axis=0)
    expected[20:40] = 0
    step = merge_changes(changes).mean_step.read_change(WEIGHT)
    np.testing.assert_allclose(step, expected, atol=np.abs(expected).max() / 250)
    assert not step[20:40].any()


def test_class_of_one_member_is_hidden_as_by_a_third_input_of_the_least_weight():
    names = create_class_names(100)
    spec, generator = create_mlp_spec((128, 100), class_names=names), np.random.default_rng(0)
    base = {tensor.name: generator.standard_normal(tensor.shape, np.float32) for tensor in spec.tensors}
    updates = []
    for class_count in (100, 10, 10):
        model = {name: array[:class_count] for name, array in base.items()}
        model[WEIGHT] = model[WEIGHT] + 0.01 * generator.standard_normal(model[WEIGHT].shape, np.float32)
        fisher = {name: np.ones_like(array) for name, array in model.items()}
        updates.append(Update.from_arrays(model, fisher, 100, class_names=names[:class_count]))
    published, trained = (
        (item.tensors[WEIGHT] - base[WEIGHT])[10:]
        for item in (merge_updates(spec, updates, base_model=base), updates[0])
    )
    assert 0.9 < compute_explained_shares([published], [trained]) < 16 / 17


@pytest.mark.parametrize("sample_counts", [(500, 500, 500), (500, 5000, 100)])
@pytest.mark.parametrize(("change_ratio", "decay"), [(1.8, 0), (5.1, 0), (1, 0.5)])
def test_discounted_third_input_reveals_no_more_than_one_of_the_least_size_weight(
    change_ratio, decay, sample_counts
):
    changes = [create_change(0), create_change(1), change_ratio * create_change(2) - decay * BASE[WEIGHT]]
    updates = [create_update(BASE, c, 0, count) for c, count in zip(changes, sample_counts, strict=True)]
    result = merge_updates(SPEC, updates, base_model=BASE)
    assert 0 < result.input_reports[updates[2].digest].weight_factor <= 1 / 4
    assert compute_explained_shares([*list_downloads(result), BASE[WEIGHT], changes[0]], changes[1:2]) < 0.945


def test_discounted_fourth_input_does_not_allow_a_mean_step():
    changes = [create_change(member) for member in range(4)]
    assert merge_changes(changes).mean_step is not None
    result = merge_changes([3 * changes[0], *changes[1:]])
    assert all(report.weight_factor for report in result.input_reports.values())
    assert result.mean_step is None


def test_discounted_third_input_does_not_reveal_a_buffer():
    base, name = perturb_model(NETWORK_SPEC, None, 1, np.random.default_rng(0)), "range"
    options = {"start": base, "spec": NETWORK_SPEC, "step_count": 9}
    first, second = train_peers(2, step=0.1, rate=0.1, **options)
    updates = [first, second, train_member(0, 0.5, rate=0.5, **options)]
    estimate = 2 * merge_updates(NETWORK_SPEC, updates, base_model=base).tensors[name] - first.tensors[name]
    error, change = (np.linalg.norm(array - second.tensors[name]) for array in (estimate, base[name]))
    assert error > 0.1 * change


def test_two_discounted_inputs_do_not_reveal_the_buffer_of_the_third():
    base, name = perturb_model(NETWORK_SPEC, None, 1, np.random.default_rng(0)), "range"
    updates = train_peers(3, step=0.1, start=base, spec=NETWORK_SPEC)
    prefixes = ("weight/stem.weight", "weight/head.weight")
    updates[1:] = [scale_arrays(update, 20, p) for update, p in zip(updates[1:], prefixes, strict=True)]
    merged = merge_updates(NETWORK_SPEC, updates, base_model=base).tensors[name]
    error, change = (np.linalg.norm(array - updates[0].tensors[name]) for array in (merged, base[name]))
    assert error > 0.1 * change


@pytest.mark.parametrize("sample_counts", [(500, 500), (100, 5000), (5000, 100)])
def test_running_statistics_of_two_inputs_are_hidden_and_stay_between_them(sample_counts):
    width = 2048
    spec = derive_spec(nn.Sequential(nn.BatchNorm1d(width), nn.Linear(width, 2)), torch.zeros(2, width))
    base, updates = perturb_model(spec, None, 1, np.random.default_rng(9)), []
    for seed, (count, step) in enumerate(zip((*sample_counts, 500), (0.1, 0.1, 3), strict=True)):
        options = {"importance": "diagonal", "step_count": 9, "rate": min(step, 0.5)}
        updates.append(train_member(seed, step, count, base, spec, **options))
    result = merge_updates(spec, updates, base_model=base)
    assert result.input_reports[updates[2].digest].weight_factor <= 2**-15
    own, other, merged = (item.tensors["0.running_mean"] for item in (*updates[:2], result))
    assert compute_explained_shares([merged - own], [other - own]) < 16 / 17
    assert (np.abs(merged - (own + other) / 2) <= np.abs(other - own) / 2 + 1e-4).all()


@pytest.mark.parametrize("importance", ["diagonal", "kronecker"])
def test_two_discounted_inputs_do_not_reveal_the_running_statistics_of_the_third(importance):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(32, 256), nn.BatchNorm1d(256), nn.ReLU(), nn.Linear(256, 4))
    spec, base, updates = derive_spec(model, torch.zeros(2, 32)), copy_model_arrays(model), []
    for _ in range(3):
        load_model(model, base)
        inputs, labels = 0.5 * torch.randn(32) + 1.5 * torch.randn(512, 32), torch.arange(512) % 4
        optimizer = torch.optim.SGD(model.train().parameters(), 1e-4)
        for _ in range(80):
            optimizer.zero_grad()
            nn.functional.cross_entropy(model(inputs), labels).backward()
            optimizer.step()
        updates.append(create_torch_update(model, [(inputs, labels)], base_model=base, importance=importance))
    prefixes = ("class_statistics/means", "weight/3.weight")
    updates[1:] = [scale_arrays(update, 20, p) for update, p in zip(updates[1:], prefixes, strict=True)]
    result = merge_updates(spec, updates, base_model=base)
    assert [0 < result.input_reports[u.digest].weight_factor < 2**-6 for u in updates] == [False, True, True]
    variance = updates[0].tensors["1.running_var"]
    for name, scale in (("1.running_mean", np.sqrt(variance)), ("1.running_var", variance)):
        errors = (result.tensors[name] - updates[0].tensors[name]) / scale
        assert 0.05 < errors.std() < 0.2


def test_rows_that_only_a_permuted_late_input_changed_keep_the_base():
    changes = np.array([create_change(member) for member in range(5)])
    changes[1:, 40:] = 0
    old_base = BASE | {WEIGHT: BASE[WEIGHT] + create_change(9)}
    order = {SPEC.groups[0].name: np.random.default_rng(0).permutation(64).astype(np.int32)}
    trained = old_base | {WEIGHT: old_base[WEIGHT] + changes[0]}
    permuted = {tensor.name: permute_tensor(trained[tensor.name], tensor, order) for tensor in SPEC.tensors}
    updates = [create_update(permuted, 0, 0), *(create_update(BASE, change, 1) for change in changes[1:])]
    result = merge_updates(SPEC, updates, base_model=BASE, old_bases={0: OldBase(1, old_base)})

    changes[0] /= 2
    changes[0, 40:] = 0
    np.testing.assert_allclose(list_downloads(result)[0], changes.mean(axis=0), atol=2e-6)


def test_merge_of_a_small_quorum_is_exact():
    changes = [create_change(0), 0 * create_change(1)]
    (download,) = list_downloads(merge_changes(changes))
    np.testing.assert_allclose(download, changes[0] / 2, atol=1e-6)


@pytest.mark.parametrize("noise_variance", [-1, np.nan, np.inf, 2])
def test_noise_variance_is_refused(noise_variance):
    with pytest.raises(InvalidInputError, match="noise_variance"):
        merge_changes([create_change(0)], noise_variance=noise_variance)
