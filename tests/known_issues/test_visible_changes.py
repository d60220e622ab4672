"""Promise 7 in repeated merges and after strong discounts."""

import numpy as np
import pytest
import torch
from torch import nn

import fedmerge.torch
from benchmarks import differencing
from fedmerge import merge_updates, read_model
from fedmerge.torch.model.state import copy_model_arrays
from tests.known_issues.support import PromiseViolationError, check_promise
from tests.known_issues.test_privacy import check_hidden, list_repetition_downloads
from tests.merge.test_outliers import scale_arrays
from tests.support.federations import start_federation
from tests.support.recovery import BASE, MAX_EXPLAINED_SHARE, SPEC, WEIGHT, create_change, create_update
from tests.support.restores import revert_to_backup, run_cluster_command
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="The sketches cover only tensors, rows and columns."
)
def test_repeated_block_of_a_matrix_does_not_reveal_that_of_an_absent_member():
    block = np.s_[:16, :32]
    earlier = {member: create_change(member) for member in range(5)}
    later = {member: create_change(member, 1) for member in range(4)}
    for member, change in later.items():
        change[block] = earlier[member][block]
    downloads = list_repetition_downloads(earlier, later)
    check_hidden([array[block] for array in downloads], earlier[4][block])


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="The SDK selects the noise before the discounts."
)
def test_repeated_merge_that_discounts_the_other_inputs_stays_within_the_bound():
    earlier = {member: create_change(member) for member in range(8)}
    later = {0: earlier[0], 1: earlier[1], 2: 5 * create_change(2, 1)}
    check_hidden(list_repetition_downloads(earlier, later), earlier[1])


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="Each repetition adds a share of at least 1/25."
)
def test_eight_blinded_repetitions_stay_within_the_bound(monkeypatch):
    monkeypatch.setattr(differencing, "GENERATOR", np.random.default_rng(1))
    *_, last_cell = differencing.iterate_cells(8)
    share = float(last_cell.split()[0])
    check_promise(share <= MAX_EXPLAINED_SHARE, f"A fit recovers {share} of a change after 8 repetitions.")


@pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason="Blinding needs a base.")
def test_repeated_first_merge_without_an_initial_model_hides_an_absent_member(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 4, spec=SPEC, quorum=3, max_rounds_per_week=100)
    clients = list(federation.clients.values())
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")

    def run_round(member_count):
        """Return the version's change from the weights that all members start from."""
        for member, client in enumerate(clients[:member_count]):
            receipt = client.upload(create_update(BASE, create_change(member), None))
        if member_count < len(clients):
            federation.operator.change_round(deadline_seconds=0.001, round_number=receipt.round)
        version = client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)
        return read_model(client.download_model(version))[WEIGHT] - BASE[WEIGHT]

    lost_change = run_round(4)
    revert_to_backup(cluster, tmp_path / "backup")
    check_hidden([lost_change, run_round(3), create_change(0)], create_change(3))


def merge_with_two_discounts():
    """Return the changes of the merged model and of the only undiscounted input, and the merged tensors."""
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(32, 256), nn.BatchNorm1d(256), nn.ReLU(), nn.Linear(256, 4))
    spec, base, updates = fedmerge.torch.derive_spec(model, torch.zeros(2, 32)), copy_model_arrays(model), []
    for _ in range(3):
        fedmerge.torch.load_model(model, base)
        inputs, labels = torch.randn(32) + torch.randn(512, 32), torch.arange(512) % 4
        optimizer = torch.optim.SGD(model.train().parameters(), 1e-4)
        for _ in range(80):
            optimizer.zero_grad()
            nn.functional.cross_entropy(model(inputs), labels).backward()
            optimizer.step()
        updates.append(fedmerge.torch.create_update(model, [(inputs, labels)], base_model=base, noise_seed=0))
    prefixes = ("class_statistics/means", "weight/3.weight")
    updates[1:] = [scale_arrays(update, 20, p) for update, p in zip(updates[1:], prefixes, strict=True)]
    result = merge_updates(spec, updates, base_model=base, thread_count=1)
    assert [0 < result.input_reports[u.digest].weight_factor < 1 / 4 for u in updates] == [False, True, True]
    changes = ({name: item.tensors[name] - base[name] for name in base} for item in (result, updates[0]))
    return *changes, result.tensors


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="The rounding ends at half a standard deviation."
)
def test_running_means_of_the_only_undiscounted_input_are_hidden_as_by_a_third_input():
    published, change, _ = merge_with_two_discounts()
    check_hidden([published["1.running_mean"]], change["1.running_mean"], max_share=0.95)


@pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason="The bias compensates for the rounding.")
def test_bias_of_a_batch_norm_does_not_reveal_the_error_of_its_running_mean():
    published, change, tensors = merge_with_two_discounts()
    compensation = published["1.bias"] * np.sqrt(tensors["1.running_var"]) / tensors["1.weight"]
    check_hidden([published["1.running_mean"], compensation], change["1.running_mean"], max_share=0.95)


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="The rounding ends at half the variance."
)
def test_running_variances_of_the_only_undiscounted_input_are_hidden_as_by_a_third_input():
    published, change, _ = merge_with_two_discounts()
    check_hidden([published["1.running_var"]], change["1.running_var"], max_share=0.95)
