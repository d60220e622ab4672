"""A member tries to compute the others' changes from all of its downloads, over a random history."""

import shutil

import numpy as np
import pytest

from fedmerge import (
    Client,
    ConflictError,
    InvalidInputError,
    Update,
    create_mlp_spec,
    merge_updates,
    read_model,
)
from fedmerge.client.repeated_changes import RepeatedChanges
from fedmerge.formats.mean_step import MeanStep
from fedmerge.formats.tensor_file import write_model_file
from tests.end_to_end.test_absent_members import list_replicas
from tests.support import recovery
from tests.support.catalogs import create_class_names
from tests.support.commands import run_json_command
from tests.support.federations import create_random_update, start_federation
from tests.support.restores import revert_to_backup, run_cluster_command
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

LATE_PROBABILITY = 0.1


def read_upload(client, update):
    """Return the tensors that ``client`` sent for ``update``."""
    return RepeatedChanges(client).restore_blinding(update).tensors


def has_blinded(client):
    return any(client.get_state_path("uploads").glob("*.json"))


class History:
    """``ancestry`` has the version number of each depth. Member 0 is never absent, and does the analysis."""

    def __init__(self, cluster, directory, seed, member_count):
        write_model_file(directory / "initial", recovery.BASE)
        options = {"quorum": 3, "initial_model": directory / "initial", "max_rounds_per_week": 100}
        self.federation = start_federation(cluster, directory, member_count, spec=recovery.SPEC, **options)
        self.operator, self.clients = self.federation.operator, list(self.federation.clients.values())
        self.generator, self.seed = np.random.default_rng(seed), seed
        self.ancestry, self.changes, self.absent_members = [0], {}, set()
        self.upload_ids, self.own_uploads, self.is_blinded = [], [], False

    def run_random_round(self):
        """Exactly one member leaves or returns, which is the worst case for a difference of two rounds."""
        members = range(len(self.clients))
        candidates = sorted(self.absent_members) if len(self.absent_members) > 1 else members[1:]
        self.absent_members ^= {int(self.generator.choice(candidates))}
        self.run_round(accepts_late_updates=bool(self.operator.get_version().manifest.inputs))

    def run_round(self, accepts_late_updates=False):
        members, self.is_blinded = range(len(self.clients)), False
        for member in sorted(set(members) - self.absent_members, reverse=True):
            depth, is_late = (
                len(self.ancestry),
                accepts_late_updates and self.generator.random() < LATE_PROBABILITY,
            )
            change = self.changes[member, depth] = recovery.create_change(self.seed, member, depth)
            base_version = self.ancestry[-2 if is_late else -1]
            base = read_model(self.operator.download_model(base_version))
            update = recovery.create_update(base, change, base_version)
            receipt = self.clients[member].upload(update)
            self.is_blinded |= receipt.digest != update.digest
            if member == 0:
                self.own_uploads.append(
                    read_upload(self.clients[0], update)[recovery.WEIGHT] - base[recovery.WEIGHT]
                )
            self.upload_ids.append(receipt.upload_id)
        if self.absent_members:
            self.operator.change_round(deadline_seconds=0.001, round_number=receipt.round)
        self.ancestry.append(self.clients[0].wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS).number)

    def undo_merges(self, count):
        self.ancestry[-count - 1 :] = [self.operator.roll_back(self.ancestry[-count - 1]).number]

    def list_downloads(self):
        reader, arrays = self.clients[0], []
        for number in range(1, self.ancestry[-1] + 1):
            model = read_model(reader.download_model(number))
            arrays.append(model[recovery.WEIGHT] - recovery.BASE[recovery.WEIGHT])
            if path := reader.download_mean_step(number):
                arrays.append(MeanStep.load(path).read_change(recovery.WEIGHT))
        return arrays

    def compute_largest_share(self):
        own_changes = [change for (member, _), change in self.changes.items() if member == 0]
        other_changes = [change for (member, _), change in self.changes.items() if member != 0]
        return recovery.compute_explained_shares(
            [*self.list_downloads(), *own_changes, *self.own_uploads], other_changes
        ).max()


@pytest.mark.parametrize(("seed", "member_count"), [(0, 16), (1, 6), (2, 6)])
def test_no_combination_of_downloads_reveals_more_than_a_merge_of_three(
    shared_cluster, tmp_path, seed, member_count
):
    history, undone_count = History(shared_cluster, tmp_path, seed, member_count), 1 + seed % 2
    for _ in range(history.generator.integers(undone_count, 3)):
        history.run_random_round()
    history.undo_merges(undone_count)
    for _ in range(undone_count + 1):
        history.run_random_round()
    assert 1 / member_count < history.compute_largest_share() < recovery.MAX_EXPLAINED_SHARE
    assert not history.is_blinded


@pytest.mark.parametrize("is_pruned", [False, True])
def test_round_of_four_that_is_repeated_twice_hides_its_absent_members(shared_cluster, tmp_path, is_pruned):
    history = History(shared_cluster, tmp_path, 0, member_count=4)
    history.run_round()
    for absent_members in (set(), {3}, {2}):
        history.undo_merges(1)
        if is_pruned:
            history.operator.prune_inputs(history.ancestry[-1])
            wait_until(
                lambda: not any(list_replicas(shared_cluster, upload_id) for upload_id in history.upload_ids),
                "the pruned inputs to be deleted",
            )
        history.absent_members = absent_members
        history.run_round()
        assert history.is_blinded
    assert history.compute_largest_share() < recovery.MAX_EXPLAINED_SHARE

    export = history.operator.export_version(history.ancestry[-1], tmp_path / "export")
    assert run_json_command("replay", "--from-export", export.path)["matches"]
    report = run_json_command("objective", "--from-export", export.path, "--model", tmp_path / "initial")
    assert report["objective"] == export.load_manifest().objective < report["model_objective"]
    paths = [export.get_input_path(item.member) for item in export.load_manifest().inputs]
    expected = merge_updates(recovery.SPEC, paths, base_model=recovery.BASE)
    assert expected.model_digest == history.operator.get_version().model_digest
    update = recovery.create_update(recovery.BASE, history.changes[0, 1], history.ancestry[0])
    assert history.clients[0].upload(update).upload_id == history.upload_ids[-1]


def test_members_that_lost_their_sketches_still_hide_an_absent_member(shared_cluster, tmp_path):
    history = History(shared_cluster, tmp_path, 0, member_count=4)
    history.run_round()
    history.undo_merges(1)
    for client in history.clients:
        shutil.rmtree(client.get_state_path("uploads"))
    history.absent_members = {3}
    history.run_round()
    assert history.compute_largest_share() < recovery.MAX_EXPLAINED_SHARE


@pytest.mark.parametrize("max_single_request_bytes", [0, 2**20], ids=["chunks", "file"])
def test_repeated_merge_refuses_an_unchecked_update_of_an_earlier_contributor(
    shared_cluster, tmp_path, monkeypatch, max_single_request_bytes
):
    """An SDK without blinding sends these requests."""
    monkeypatch.setattr(Client, "_max_single_request_bytes", max_single_request_bytes)
    history = History(shared_cluster, tmp_path, 0, member_count=4)
    history.absent_members = {3}
    history.run_round()
    history.undo_merges(1)
    update = recovery.create_update(recovery.BASE, history.changes[0, 1], history.ancestry[0])
    with pytest.raises(ConflictError, match="Upgrade fedmerge") as error:
        history.clients[0]._send_update(update, False, None, {})
    assert error.value.code == "repeated_merge"
    assert history.clients[3]._send_update(update, False, None, {}).digest == update.digest
    assert history.clients[0].upload(update).digest != update.digest


def test_repetition_with_new_changes_gets_no_noise(shared_cluster, tmp_path):
    history = History(shared_cluster, tmp_path, 0, member_count=4)
    history.run_round()
    history.undo_merges(1)
    history.seed, history.absent_members = 1, {3}
    history.run_round()
    assert not history.is_blinded


@pytest.mark.parametrize("has_sketches", [True, False])
def test_lost_merge_that_replaced_an_undone_one_does_not_reveal_an_absent_member(
    start_cluster, tmp_path, has_sketches
):
    cluster = start_cluster(node_count=2)
    history = History(cluster, tmp_path, 0, member_count=4)
    history.run_round()
    history.undo_merges(1)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    history.seed = 1
    history.run_round()
    lost_downloads = history.list_downloads()
    revert_to_backup(cluster, tmp_path / "backup")
    for client in () if has_sketches else history.clients:
        shutil.rmtree(client.get_state_path("uploads"))
    history.ancestry, history.absent_members = [history.operator.get_version().number], {3}
    history.run_round()
    model_change = (
        read_model(history.clients[0].download_model())[recovery.WEIGHT] - recovery.BASE[recovery.WEIGHT]
    )
    known = [*lost_downloads, model_change, history.changes[0, 1]]
    assert recovery.compute_explained_shares(known, [history.changes[3, 1]]) < recovery.MAX_EXPLAINED_SHARE


def test_wrong_shape_is_refused_with_its_code_after_a_restore_lost_two_merges(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    history = History(cluster, tmp_path, 0, member_count=4)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    history.run_round()
    history.run_round()
    revert_to_backup(cluster, tmp_path / "backup")
    tensors = recovery.BASE | {recovery.WEIGHT: recovery.BASE[recovery.WEIGHT][:-1]}
    importance = {name: np.ones_like(tensor) for name, tensor in tensors.items()}
    update = Update.from_arrays(tensors, importance, 1000, base_version=history.clients[0].get_version())
    with pytest.raises(InvalidInputError) as error:
        history.clients[0].upload(update)
    assert error.value.code == "wrong_shape"


def test_repeated_change_gets_noise_if_a_restore_lost_the_number_of_its_base(start_cluster, tmp_path):
    """The lost rollback had the model of version 0, which the restore publishes again."""
    cluster = start_cluster(node_count=2)
    history = History(cluster, tmp_path, 0, member_count=4)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    history.run_round()
    base = history.operator.roll_back(0)
    changes = [recovery.create_change(1, member) for member in range(4)]
    updates = [recovery.create_update(recovery.BASE, change, base) for change in changes]

    def run_round(member_count):
        receipts = [history.clients[member].upload(updates[member]) for member in range(member_count)]
        if member_count < len(updates):
            history.operator.change_round(deadline_seconds=0.001, round_number=receipts[0].round)
        version = history.clients[0].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS)
        model = read_model(history.clients[0].download_model(version))
        return model[recovery.WEIGHT] - recovery.BASE[recovery.WEIGHT]

    lost_change = run_round(4)
    revert_to_backup(cluster, tmp_path / "backup")
    known = [lost_change, run_round(3), changes[0]]
    known.append(
        read_upload(history.clients[0], updates[0])[recovery.WEIGHT] - recovery.BASE[recovery.WEIGHT]
    )
    assert recovery.compute_explained_shares(known, changes[3:]) < recovery.MAX_EXPLAINED_SHARE


@pytest.mark.parametrize("is_repeated", [False, True])
def test_members_blind_as_many_merges_as_a_restore_lost_if_they_repeat_them(
    start_cluster, tmp_path, is_repeated
):
    """The members have each base in their caches during the upload, and no longer after the restore."""
    cluster = start_cluster(node_count=2)
    history = History(cluster, tmp_path, 0, member_count=3)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")

    def run_round(*seed):
        for member, client in enumerate(history.clients):
            version, change = client.get_version(), recovery.create_change(member, *seed)
            update = recovery.create_update(read_model(client.download_model(version)), change, version)
            receipt = client.upload(update)
        client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)
        return receipt.digest != update.digest

    assert [run_round(depth) for depth in range(3)] == [False] * 3
    revert_to_backup(cluster, tmp_path / "backup")
    for client in history.clients:
        shutil.rmtree(client.get_state_path("models"))
    offset = 0 if is_repeated else 10
    assert [run_round(offset + depth) for depth in range(4)] == [is_repeated] * 3 + [False]


def test_update_from_the_recovered_version_gets_no_noise_when_it_is_sent_again(start_cluster, tmp_path):
    """No lost merge can have had it."""
    cluster = start_cluster(node_count=2)
    history = History(cluster, tmp_path, 0, member_count=4)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    history.run_round()
    revert_to_backup(cluster, tmp_path / "backup")
    base_version = history.operator.get_version().number
    update = recovery.create_update(recovery.BASE, recovery.create_change(1), base_version)
    history.operator.cancel_round(round_number=history.clients[0].upload(update).round)
    assert history.clients[0].upload(update).digest == update.digest


@pytest.mark.parametrize("is_classifier_repeated", [True, False])
@pytest.mark.parametrize("widths", [(8, 128, 64), (70_000, 64)], ids=["one_block", "two_blocks"])
def test_named_classifier_rows_decide_the_noise_in_any_row_order(
    shared_cluster, tmp_path, widths, is_classifier_repeated
):
    """A hidden layer has a small new change in each round, and the classifier a large one."""
    class_count, names = widths[-1], create_class_names(widths[-1] + 4)
    spec = create_mlp_spec(widths, class_names=names[:class_count])
    base, classifier = create_random_update(spec).tensors, spec.class_tensor_names[0]
    write_model_file(tmp_path / "initial", base)
    options = {"quorum": 3, "initial_model": tmp_path / "initial", "max_rounds_per_week": 100}
    federation = start_federation(shared_cluster, tmp_path, 4, spec=spec, **options)
    operator, clients = federation.operator, list(federation.clients.values())

    def draw_change(name, *seed):
        return 0.01 * np.random.default_rng(seed).standard_normal(base[name].shape, np.float32)

    def run_round(base_version, member_count):
        for member, client in enumerate(clients[:member_count]):
            seed = 0 if is_classifier_repeated else base_version
            changes = {recovery.WEIGHT: draw_change(recovery.WEIGHT, member, base_version) / 4}
            changes[classifier] = draw_change(classifier, member, seed, 1)
            tensors = base | {name: base[name] + change for name, change in changes.items()}
            rows = np.random.default_rng([member, base_version]).permutation(np.arange(1, class_count))
            tensors |= {name: tensors[name][rows] for name in spec.class_tensor_names}
            fisher = {name: np.ones_like(array) for name, array in tensors.items()}
            update = Update.from_arrays(tensors, fisher, 100, class_names=[names[row] for row in rows])
            receipt = client.upload(Update(update.arrays, 100, base_version))
        if member_count < len(clients):
            operator.change_round(deadline_seconds=0.001, round_number=receipt.round)
        return client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)

    first = run_round(0, 4)
    base_version = operator.roll_back(0).number
    operator.add_classes(names[class_count:])
    second = run_round(base_version, 3)
    first_change, second_change = (
        (read_model(operator.download_model(version))[classifier][:class_count] - base[classifier])[1:]
        for version in (first, second)
    )
    known = [first_change, second_change, draw_change(classifier, 0, 0, 1)[1:]]
    share = recovery.compute_explained_shares(known, [draw_change(classifier, 3, 0, 1)[1:]])
    assert share < recovery.MAX_EXPLAINED_SHARE
    assert has_blinded(clients[0]) == is_classifier_repeated


@pytest.mark.parametrize(
    ("widths", "repeated_index", "new_part", "added_count"),
    [
        pytest.param((64, 128, 64), 0, 0, 0, id="hidden_layer"),
        pytest.param((64,) * 9, 3, 0, 0, id="deep_hidden_layer"),
        pytest.param((64,) * 9, 7, 0.05, 0, id="deep_classifier"),
        pytest.param((64, 128, 4), 1, 0, 60, id="added_classes"),
    ],
)
def test_new_changes_of_the_other_layers_do_not_hide_a_repeated_one(
    shared_cluster, tmp_path, widths, repeated_index, new_part, added_count
):
    """``new_part`` scales the repeated layer's new change. Only added classes change, if any."""
    names = create_class_names(widths[-1] + added_count)
    spec = create_mlp_spec(widths, class_names=names[: widths[-1]])
    write_model_file(tmp_path / "initial", create_random_update(spec).tensors)
    options = {"quorum": 3, "initial_model": tmp_path / "initial", "max_rounds_per_week": 100}
    federation = start_federation(shared_cluster, tmp_path, 4, spec=spec, **options)
    operator, clients = federation.operator, list(federation.clients.values())
    if added_count:
        operator.add_classes(names[widths[-1] :])
    base = read_model(operator.download_model(0), names, spec=clients[0].get_spec())
    weight_names = [layer.weight for layer in spec.layers]
    repeated_name, rows = weight_names[repeated_index], slice(-added_count, None)

    def draw_change(name, *seed):
        return 0.01 * np.random.default_rng(seed).standard_normal(base[name].shape, np.float32)

    def run_round(base_version, member_count):
        for member, client in enumerate(clients[:member_count]):
            changes = {n: draw_change(n, member, base_version, i + 1) for i, n in enumerate(weight_names)}
            changes[repeated_name] *= new_part
            changes[repeated_name][rows] += draw_change(repeated_name, member)[rows]
            tensors = dict(base) | {name: base[name] + change for name, change in changes.items()}
            fisher = {name: np.ones_like(array) for name, array in tensors.items()}
            update = Update.from_arrays(tensors, fisher, 100, class_names=names)
            receipt = client.upload(Update(update.arrays, 100, base_version))
        if member_count < len(clients):
            operator.change_round(deadline_seconds=0.001, round_number=receipt.round)
        version = client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)
        return (read_model(operator.download_model(version))[repeated_name] - base[repeated_name])[rows]

    known = [run_round(0, 4), run_round(operator.roll_back(0).number, 3), draw_change(repeated_name, 0)[rows]]
    share = recovery.compute_explained_shares(known, [draw_change(repeated_name, 3)[rows]])
    assert share < recovery.MAX_EXPLAINED_SHARE


@pytest.mark.parametrize("part", ["hidden_rows", "class_rows", "bias"])
def test_new_changes_do_not_hide_repeated_rows_or_a_small_tensor(shared_cluster, tmp_path, part):
    """Every other change is new and larger. The classes are in another order in each upload."""
    names = create_class_names(64)
    spec = create_mlp_spec((128, 128, 64, 64), class_names=names)
    base = create_random_update(spec).tensors
    write_model_file(tmp_path / "initial", base)
    options = {"quorum": 3, "initial_model": tmp_path / "initial", "max_rounds_per_week": 100}
    federation = start_federation(shared_cluster, tmp_path, 4, spec=spec, **options)
    operator, clients = federation.operator, list(federation.clients.values())
    repeated_name, rows = {
        "hidden_rows": ("layers.0.weight", slice(16)),
        "class_rows": ("layers.2.weight", slice(32)),
        "bias": ("layers.0.bias", slice(None)),
    }[part]

    def draw_change(name, *seed):
        return 0.002 * np.random.default_rng(seed).standard_normal(base[name].shape, np.float32)

    def run_round(base_version, member_count):
        for member, client in enumerate(clients[:member_count]):
            changes = {n: 4 * draw_change(n, member, base_version, i + 1) for i, n in enumerate(base)}
            changes[repeated_name][rows] = draw_change(repeated_name, member)[rows]
            tensors = {name: base[name] + change for name, change in changes.items()}
            order = np.random.default_rng([member, base_version]).permutation(len(names))
            tensors |= {name: tensors[name][order] for name in spec.class_tensor_names}
            fisher = {name: np.ones_like(array) for name, array in tensors.items()}
            arrays = Update.from_arrays(tensors, fisher, 100, class_names=[names[i] for i in order]).arrays
            receipt = client.upload(update := Update(arrays, 100, base_version))
            uploaded = read_upload(client, update)
            noise_count = sum(np.count_nonzero(uploaded[name] != tensors[name]) for name in base)
            assert noise_count <= (base_version > 0) * base[repeated_name][rows].size
        if member_count < len(clients):
            operator.change_round(deadline_seconds=0.001, round_number=receipt.round)
        version = client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)
        return (read_model(operator.download_model(version))[repeated_name] - base[repeated_name])[rows]

    known = [run_round(0, 4), run_round(operator.roll_back(0).number, 3), draw_change(repeated_name, 0)[rows]]
    share = recovery.compute_explained_shares(known, [draw_change(repeated_name, 3)[rows]])
    assert share < recovery.MAX_EXPLAINED_SHARE


@pytest.mark.parametrize("is_repeated", [False, True])
@pytest.mark.parametrize("dense_scale", [0, 1], ids=["joint_fit", "tensor_fit"])
@pytest.mark.parametrize(("widths", "sparse_index"), [((64, 16_000, 4), 0), ((64, 64, 16_000), 1)])
def test_sparse_change_gets_noise_only_if_it_is_repeated(
    shared_cluster, tmp_path, widths, sparse_index, dense_scale, is_repeated
):
    """Members train 8 of 16,000 rows, with weight decay. ``dense_scale`` scales the other layer's change."""
    spec = create_mlp_spec(widths)
    base = create_random_update(spec).tensors
    write_model_file(tmp_path / "initial", base)
    options = {"quorum": 3, "initial_model": tmp_path / "initial", "max_rounds_per_week": 100}
    federation = start_federation(shared_cluster, tmp_path, 4, spec=spec, **options)
    operator, clients = federation.operator, list(federation.clients.values())
    sparse_name, dense_name = spec.layers[sparse_index].weight, spec.layers[1 - sparse_index].weight

    def draw_change(shape, *seed):
        return 0.01 * np.random.default_rng(seed).standard_normal(shape, np.float32)

    def run_round(base_version, member_count):
        for member, client in enumerate(clients[:member_count]):
            dense_change = dense_scale * draw_change(base[dense_name].shape, member, base_version, 1)
            tensors = base | {
                sparse_name: (1 - 1e-5) * base[sparse_name],
                dense_name: base[dense_name] + dense_change,
            }
            tensors[sparse_name][2::2000] += draw_change(
                (8, 64), member, 0 if is_repeated else base_version, 2
            )
            fisher = {name: np.ones_like(array) for name, array in tensors.items()}
            receipt = client.upload(
                Update(Update.from_arrays(tensors, fisher, 100).arrays, 100, base_version)
            )
        if member_count < len(clients):
            operator.change_round(deadline_seconds=0.001, round_number=receipt.round)
        return client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)

    run_round(0, 4)
    run_round(operator.roll_back(0).number, 3 if is_repeated else 4)
    assert has_blinded(clients[0]) == is_repeated
