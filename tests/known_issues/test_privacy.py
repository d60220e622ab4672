"""Promise 7: a member's downloads reveal no more of another's change than a merge of three."""

import numpy as np
import pytest
import torch

import fedmerge
import fedmerge.torch
from fedmerge import Update, create_mlp_spec, merge_updates, read_model
from fedmerge.client.blinding import (
    blind_update,
    choose_noise_variances,
    compute_max_explained_share,
    sketch_tensors,
)
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS
from fedmerge.merge.api import OldBase
from fedmerge.torch.model.state import copy_model_arrays
from tests.end_to_end.test_differencing import History
from tests.known_issues.support import PromiseViolationError, check_promise
from tests.merge.test_decayed_rows import (
    EMBEDDING,
    PRIVATE_ROWS,
    SHARED_ROWS,
    create_embedding_updates,
    train_rows,
)
from tests.merge.test_rare_changes import list_downloads, merge_changes
from tests.support.catalogs import create_class_names
from tests.support.recovery import (
    BASE,
    MAX_EXPLAINED_SHARE,
    SAMPLING_TOLERANCE,
    SPEC,
    WEIGHT,
    compute_explained_shares,
    create_change,
    create_update,
)
from tests.support.restores import revert_to_backup, run_cluster_command
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS
from tests.torch.stream_training import CENTERS, CLASS_NAMES, CatalogFederation, create_batch, create_model


def check_hidden(known, change, max_share=MAX_EXPLAINED_SHARE + SAMPLING_TOLERANCE):
    (share,) = compute_explained_shares(known, [change])
    check_promise(share < max_share, f"A fit recovers {share:.2f} of the change; expected under {max_share}.")


def list_repetition_downloads(earlier, later):
    """Merge ``earlier``, and then ``later`` with the SDK's blinding. Both map members to their changes.

    Return the downloads of both merges, and what member 0 knows of its own uploads.
    """
    max_share, updates = compute_max_explained_share(len(earlier), 1), []
    for member, change in later.items():
        changes = [change, *([earlier[member]] if member in earlier else [])]
        sketch, *earlier_sketches = (sketch_tensors(ModelArrays({WEIGHT: item})) for item in changes)
        variances = choose_noise_variances(sketch, earlier_sketches, max_share)
        updates.append(blind_update(SPEC, create_update(BASE, change, 0), BASE, variances, 1))
    results = merge_changes(earlier.values()), merge_updates(SPEC, updates, base_model=BASE, thread_count=1)
    return [*list_downloads(*results), earlier[0], updates[0].tensors[WEIGHT] - BASE[WEIGHT]]


def test_repeated_columns_do_not_reveal_those_of_an_absent_member():
    earlier = {member: create_change(member) for member in range(5)}
    later = {m: np.hstack([earlier[m][:, :32], create_change(m, 1)[:, 32:]]) for m in range(4)}
    check_hidden([array[:, :32] for array in list_repetition_downloads(earlier, later)], earlier[4][:, :32])


@pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason="The first merge is at the bound.")
def test_merge_of_three_that_is_repeated_with_another_member_stays_within_the_bound():
    earlier, later = ({member: create_change(member) for member in (0, 1, last)} for last in (2, 3))
    check_hidden(list_repetition_downloads(earlier, later), earlier[2])


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="Members blind only after a rollback or a restore."
)
def test_changes_that_recur_in_the_next_round_do_not_reveal_an_absent_member(shared_cluster, tmp_path):
    history, models = History(shared_cluster, tmp_path, 0, member_count=4), [BASE]
    for base_version, clients in enumerate((history.clients, history.clients[:3])):
        for member, client in enumerate(clients):
            receipt = client.upload(create_update(models[-1], create_change(member), base_version))
        if base_version:
            history.operator.change_round(deadline_seconds=0.001, round_number=receipt.round)
        version = client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)
        models.append(read_model(history.clients[0].download_model(version)))
    check_hidden([*(m[WEIGHT] - BASE[WEIGHT] for m in models[1:]), create_change(0)], create_change(3))


def test_second_merge_after_a_restore_that_lost_two_hides_an_absent_member(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    history = History(cluster, tmp_path, 0, member_count=4)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")

    def run_two_rounds(absent_members):
        """Return the change of the second version. Each member's change depends only on the depth."""
        for history.absent_members in (set(), absent_members):
            history.run_round()
        first, second = (read_model(history.clients[0].download_model(n)) for n in history.ancestry[-2:])
        return second[WEIGHT] - first[WEIGHT]

    lost_change = run_two_rounds(set())
    revert_to_backup(cluster, tmp_path / "backup")
    history.ancestry = [history.operator.get_version().number]
    check_hidden([lost_change, run_two_rounds({3}), history.changes[0, 2]], history.changes[3, 2])


def test_sparse_change_of_a_class_of_one_member_is_hidden_as_by_a_third_input():
    names, generator = create_class_names(100), np.random.default_rng(0)
    spec = create_mlp_spec((128, 100), class_names=names)
    base = {tensor.name: generator.standard_normal(tensor.shape, np.float32) for tensor in spec.tensors}
    updates = []
    for index, class_count in enumerate((100, 10, 10)):
        model = {name: array[:class_count] for name, array in base.items()}
        model[WEIGHT] = model[WEIGHT] + 0.1 * np.eye(class_count, 128, index, np.float32)
        fisher = {name: np.ones_like(array) for name, array in model.items()}
        updates.append(Update.from_arrays(model, fisher, 100, class_names=names[:class_count]))
    published, trained = (
        (item.tensors[WEIGHT] - base[WEIGHT])[10:]
        for item in (merge_updates(spec, updates, base_model=base), updates[0])
    )
    check_hidden([published], trained, max_share=0.95)


COPY_XFAIL = pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="Copied arrays identify no state directory."
)


@pytest.mark.parametrize("convert_array", [np.asarray, pytest.param(np.copy, marks=COPY_XFAIL)])
def test_noise_of_a_rare_class_repeats_with_a_base_outside_the_state_directory(
    create_federation, tmp_path, convert_array
):
    """The operator can average away noise that differs between rounds."""

    def compute_rare_mean(config_path, added_label):
        client, model = fedmerge.Client(config_path), create_model()
        base_model = {name: convert_array(a) for name, a in read_model(client.download_model(0)).items()}
        fedmerge.torch.load_model(model, base_model, spec=client.get_spec())
        loader = [create_batch([0, 1, 2], 0), (CENTERS[[3, added_label]], torch.tensor([3, added_label]))]
        update = fedmerge.torch.create_update(
            model, loader, base_model=base_model, class_names=CLASS_NAMES, spec=client.get_spec()
        )
        return update.arrays[CLASS_STATISTIC_KEYS.means][3].astype(np.float32)

    paths = CatalogFederation(create_federation, tmp_path).paths
    first, repeated, other = (compute_rare_mean(paths[i], label) for i, label in ((0, 0), (0, 1), (1, 2)))
    ratio = np.linalg.norm(repeated - first) / np.linalg.norm(other - first)
    check_promise(ratio < 0.1, f"One member's noise differs {ratio:.2f} times as much as two members' noise.")


@pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason="Changes are counted per row.")
def test_columns_that_one_member_changed_are_not_published():
    """In a layer with one-hot inputs, a column belongs to one token."""
    changes = np.array([create_change(member) for member in range(6)])
    changes[1:, :, 96:] = 0
    check_hidden([list_downloads(merge_changes(changes))[0][:, 96:]], changes[0, :, 96:], max_share=0.95)


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="One element does not show that it only decayed."
)
def test_weight_decay_of_the_others_does_not_reveal_the_only_change_of_a_vector_element():
    name, change, updates = "layers.0.bias", create_change(0)[32:, 0], []
    for member in range(6):
        bias = 0.999 * BASE[name]
        bias[:32] += create_change(member)[:32, 0]
        bias[32:] += change * (member == 0)
        updates.append(create_update(BASE | {name: bias}, create_change(member, 1), 0))
    published = merge_updates(SPEC, updates, base_model=BASE, thread_count=1).tensors[name] - BASE[name]
    check_hidden([published[32:], BASE[name][32:]], change, max_share=0.95)


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="Few elements do not show that they only decayed."
)
@pytest.mark.parametrize(("optimizer_name", "column_count"), [("adamw_2e-5", 4), ("adam_l2", 8)])
def test_weight_decay_of_the_others_does_not_reveal_the_only_change_of_a_narrow_row(
    optimizer_name, column_count
):
    spec, base, updates = create_embedding_updates(optimizer_name, column_count)
    check_private_rows_are_withheld(spec, base, updates)


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="The merge counts the noise as a change."
)
def test_decayed_rows_that_an_earlier_sdk_blinded_do_not_reveal_the_only_change():
    spec, base, updates = create_embedding_updates("adamw_1e-3", 64)
    updates[1:] = (
        blind_update(spec, item, base, {EMBEDDING: 1.5}, 1, skips_decayed_rows=False) for item in updates[1:]
    )
    check_private_rows_are_withheld(spec, base, updates)


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="Elements that cross 0 can grow in magnitude."
)
def test_l2_penalty_that_overshoots_zero_does_not_reveal_the_only_change_of_a_row():
    torch.manual_seed(0)
    model = torch.nn.Sequential(torch.nn.Embedding(96, 64), torch.nn.Linear(64, 4))
    torch.nn.init.normal_(model[0].weight, std=0.02)
    spec, base = fedmerge.torch.derive_spec(model, torch.arange(2)), copy_model_arrays(model)
    embeddings = [
        train_rows(base[EMBEDDING], "adam_l2_1e-2", rows.stop, 5, seed)
        for seed, rows in enumerate([PRIVATE_ROWS, *[SHARED_ROWS] * 3])
    ]
    fisher = {name: np.ones_like(array) for name, array in base.items()}
    updates = [Update.from_arrays(base | {EMBEDDING: item}, fisher, 100) for item in embeddings]
    check_private_rows_are_withheld(spec, base, updates)


def create_decayed_updates(spec, base, base_versions):
    """Each input decays the first layer of ``base``. Only the first one trains its ``PRIVATE_ROWS``."""
    generator, updates = np.random.default_rng(0), []
    fisher = {t.name: np.ones(t.shape, np.float32) for t in spec.tensors if t.has_importance}
    for index, base_version in enumerate(base_versions):
        weight, row_count = 0.999 * base[EMBEDDING], (SHARED_ROWS if index else PRIVATE_ROWS).stop
        weight[:row_count] += 0.01 * generator.standard_normal(weight[:row_count].shape, np.float32)
        updates.append(Update.from_arrays(base | {EMBEDDING: weight}, fisher, 100, base_version=base_version))
    return updates


@pytest.mark.parametrize(
    "norm_type",
    [
        torch.nn.Identity,
        pytest.param(
            torch.nn.BatchNorm1d,
            marks=pytest.mark.xfail(
                strict=True, raises=PromiseViolationError, reason="Decay before a BatchNorm is a change."
            ),
        ),
    ],
)
def test_weight_decay_before_a_batch_norm_does_not_reveal_the_only_change_of_a_row(norm_type):
    torch.manual_seed(0)
    model = torch.nn.Sequential(torch.nn.Linear(64, 96), norm_type(96), torch.nn.Linear(96, 4))
    spec, base = fedmerge.torch.derive_spec(model, torch.zeros(2, 64)), copy_model_arrays(model)
    check_private_rows_are_withheld(spec, base, create_decayed_updates(spec, base, [0] * 4))


@pytest.mark.parametrize(
    "base_difference",
    [
        0.0,
        pytest.param(
            0.2,
            marks=pytest.mark.xfail(
                strict=True,
                raises=PromiseViolationError,
                reason="The decay is compared with the newest base.",
            ),
        ),
    ],
)
def test_weight_decay_of_late_inputs_does_not_reveal_the_only_change_of_a_row(base_difference):
    torch.manual_seed(0)
    model = torch.nn.Sequential(torch.nn.Embedding(96, 64), torch.nn.Linear(64, 4))
    spec, old_base = fedmerge.torch.derive_spec(model, torch.arange(2)), copy_model_arrays(model)
    base = old_base | {EMBEDDING: old_base[EMBEDDING] + base_difference * torch.randn(96, 64).numpy()}
    updates = create_decayed_updates(spec, base, [2] * 4)[:2]
    updates += create_decayed_updates(spec, old_base, [1] * 4)[2:]
    check_private_rows_are_withheld(spec, base, updates, old_bases={1: OldBase(1, old_base)})


def check_private_rows_are_withheld(spec, base, updates, **options):
    published = merge_updates(spec, updates, base_model=base, thread_count=1, **options).tensors[EMBEDDING]
    row_count = np.count_nonzero((published != base[EMBEDDING])[PRIVATE_ROWS].any(axis=1))
    check_promise(not row_count, f"The version changes {row_count} rows that only one member trained.")


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="The noise ends at a quarter of a standard deviation."
)
def test_repeated_merge_hides_running_means_that_differ_by_a_standard_deviation():
    model = torch.nn.Sequential(torch.nn.BatchNorm1d(1024), torch.nn.Linear(1024, 4))
    spec, base = fedmerge.torch.derive_spec(model, torch.zeros(2, 1024)), copy_model_arrays(model)
    name, means = "0.running_mean", np.random.default_rng(0).standard_normal((4, 1024), np.float32)
    fisher = {t.name: np.ones(t.shape, np.float32) for t in spec.tensors if t.has_importance}
    updates = [Update.from_arrays(base | {name: mean}, fisher, 100) for mean in means]
    variances = {name: 1 / compute_max_explained_share(4, 1) - 1}
    blinded = [blind_update(spec, update, base, variances, 1) for update in updates[:3]]
    published = [merge_updates(spec, inputs, base_model=base).tensors[name] for inputs in (updates, blinded)]
    check_hidden([*published, means[0]], means[3])
