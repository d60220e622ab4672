"""No published buffer or running statistic is the change of one or two inputs."""

import numpy as np
import pytest
import torch
from torch import nn

from fedmerge import Update, merge_updates
from fedmerge.client.blinding import blind_update
from fedmerge.merge.api import OldBase
from fedmerge.merge.permutation import permute_tensor
from fedmerge.torch import create_update, derive_spec, load_model
from fedmerge.torch.model.state import copy_model_arrays
from tests.merge.alignment_support import create_permutations
from tests.merge.released.cases import NETWORK_SPEC, perturb_model
from tests.merge.test_outliers import train_member, train_peers
from tests.support.recovery import compute_explained_shares

BASE = perturb_model(NETWORK_SPEC, None, 1, np.random.default_rng(0))
STATISTIC_NAMES = [tensor.name for tensor in NETWORK_SPEC.tensors if tensor.role.startswith("running_")]


def train_members(count, **options):
    return train_peers(count, **{"step": 0.1, "start": BASE, "spec": NETWORK_SPEC} | options)


def replace_tensors(update, tensors):
    arrays = update.arrays | {f"weight/{name}": array for name, array in tensors.items()}
    return Update(arrays, update.sample_count, update.base_version)


def merge_members(updates, **options):
    return merge_updates(NETWORK_SPEC, updates, base_model=BASE, thread_count=1, **options)


@pytest.mark.parametrize("importance", ["diagonal", "kronecker"])
@pytest.mark.parametrize(("input_count", "change_count"), [(3, 1), (3, 2), (5, 1), (5, 2)])
def test_values_that_fewer_than_three_inputs_changed_affect_no_published_file(
    importance, input_count, change_count
):
    unchanged = {name: BASE[name] for name in (*STATISTIC_NAMES, "range")}
    updates = train_members(input_count, importance=importance)
    frozen = [replace_tensors(update, unchanged) for update in updates]
    result, expected = map(merge_members, ([*updates[:change_count], *frozen[change_count:]], frozen))
    for name, array in result.tensors.items():
        np.testing.assert_allclose(array, expected.tensors[name], atol=1e-5, err_msg=name)
    for name, array in unchanged.items():
        np.testing.assert_array_equal(result.tensors[name], array)


def test_changes_are_counted_per_element():
    updates = train_members(5)
    for index, update in enumerate(updates):
        values = np.where(index <= np.arange(4), update.tensors["range"], BASE["range"])
        updates[index] = replace_tensors(update, {"range": values})
    merged, mean = merge_members(updates).tensors["range"], np.mean([u.tensors["range"] for u in updates], 0)
    np.testing.assert_array_equal(merged[:2], BASE["range"][:2])
    np.testing.assert_allclose(merged[2:], mean[2:], atol=1e-6)


def test_statistics_of_one_reordered_input_are_withheld():
    first, *others = train_members(5)
    orders = create_permutations(NETWORK_SPEC, np.random.default_rng(0))
    first = replace_tensors(
        first, {t.name: permute_tensor(first.tensors[t.name], t, orders) for t in NETWORK_SPEC.tensors}
    )
    unchanged = {name: BASE[name] for name in STATISTIC_NAMES}
    result = merge_members([first, *(replace_tensors(update, unchanged) for update in others)])
    for name, array in unchanged.items():
        np.testing.assert_array_equal(result.tensors[name], array)


def test_buffer_of_a_late_inputs_base_is_no_change():
    old_base = BASE | {"range": BASE["range"] + np.float32(0.25)}
    late = [replace_tensors(u, {"range": old_base["range"]}) for u in train_members(2, start=old_base)]
    current = [train_member(seed, 0.1, start=BASE, spec=NETWORK_SPEC, base_version=1) for seed in range(3)]
    current[1:] = [replace_tensors(update, {"range": BASE["range"]}) for update in current[1:]]
    result = merge_members([*late, *current], old_bases={0: OldBase(1, old_base)})
    np.testing.assert_array_equal(result.tensors["range"], BASE["range"])


def test_discounted_inputs_do_not_hide_the_only_other_change():
    options = {"step_count": 9, "rate": 0.1}
    first, *others = train_members(5, **options)
    options |= {"start": BASE, "spec": NETWORK_SPEC, "rate": 0.5}
    discounted = [train_member(seed, 0.5, **options) for seed in range(2)]
    others = [replace_tensors(update, {"range": BASE["range"]}) for update in others]
    result = merge_members([first, *others, *discounted])
    assert all(0 < result.input_reports[update.digest].weight_factor < 1 / 4 for update in discounted)
    np.testing.assert_array_equal(result.tensors["range"], BASE["range"])


def test_repeated_merge_does_not_reveal_the_buffer_of_an_absent_member():
    updates, variances = train_members(5), {tensor.name: 1.5 for tensor in NETWORK_SPEC.tensors}
    blinded = [blind_update(NETWORK_SPEC, update, BASE, variances, 1) for update in updates[1:]]
    results = map(merge_members, (updates, blinded))
    *known, change = (item.tensors["range"] - BASE["range"] for item in (*results, updates[0]))
    assert compute_explained_shares(known, [change]) < 0.99


@pytest.mark.parametrize("has_backbone", [False, True])
def test_classifier_fits_the_base_features_if_one_member_adapts_a_frozen_batch_norm(has_backbone):
    torch.manual_seed(0)
    backbone = nn.Sequential(nn.Linear(16, 32), nn.BatchNorm1d(32), nn.ReLU()).requires_grad_(False)
    model, centers = nn.Sequential(backbone, nn.Linear(32, 6)), 5 + torch.randn(6, 16)
    spec, base, updates = derive_spec(model, centers), copy_model_arrays(model), []
    labels = torch.arange(600) % 6
    for index in range(3):
        load_model(model, base)
        inputs, optimizer = centers[labels] + 0.5 * torch.randn(600, 16), torch.optim.Adam(model.parameters())
        backbone.train(index == 0)
        for _ in range(40):
            optimizer.zero_grad()
            nn.functional.cross_entropy(model(inputs), labels).backward()
            optimizer.step()
        updates.append(create_update(model, [(inputs, labels)], base_model=base))
    spec = spec if has_backbone else spec.model_copy(update={"backbone": None})
    result = merge_updates(spec, updates, base_model=base, thread_count=1)
    np.testing.assert_array_equal(result.tensors["0.1.running_mean"], base["0.1.running_mean"])
    load_model(model, result.tensors)
    assert (model.eval()(inputs).argmax(dim=1) == labels).float().mean() > 0.97
