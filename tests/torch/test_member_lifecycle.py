"""A training is saved first, counted once, and discarded only if the cluster refuses it."""

import io
import json
import math
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

import numpy as np
import pytest
import torch
import urllib3

import fedmerge
from fedmerge.member.lifecycle import TrainingLifecycle
from fedmerge.member.state import MemberState
from fedmerge.torch import Member
from tests.support.federations import start_federation
from tests.support.restores import delete_commit_logs, restore_backup, revert_to_backup, run_cluster_command
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until
from tests.torch.stream_training import create_unsent_update, read_update
from tests.torch.test_member import CENTERS, Alliance, create_batches, create_model, train_model
from tests.torch.test_member_ownership import raises_code


@pytest.fixture
def alliance(create_federation, tmp_path):
    return Alliance(create_federation, tmp_path, quorum=3)


def create_member(config, batches=None):
    return Member(config, create_model(), batches or create_batches(0))


def train_member(config, seed=0):
    (member := create_member(config)).start_round()
    train_model(member, member.model, create_batches(seed))
    return member


@contextmanager
def crash_in(monkeypatch, owner, name):
    """End the process, as far as the state directory shows, when it calls the method ``name``."""

    def crash(*_, **__):
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(owner, name, crash)
        yield


def list_accepted_members(alliance):
    return alliance.operator.get_status().accepted_members


def test_overlapping_job_is_refused_after_its_round_was_published(alliance, tmp_path):
    second = train_member(fedmerge.Client(alliance.paths[0], state_directory=tmp_path / "second"), 1)
    shutil.copytree(tmp_path / "second", tmp_path / "copy")
    version = alliance.run_round()
    with raises_code("already_uploaded"):
        second.finish_round()
    copied = create_member(fedmerge.Client(alliance.paths[0], state_directory=tmp_path / "copy"))
    assert copied.start_round() == version  # Its unfinished round is refused before the training.
    assert alliance.upload(0).round == 2


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_restart_without_the_receipt_does_not_undo_the_operators_action(
    alliance, monkeypatch, caplog, is_cancelled
):
    with crash_in(monkeypatch, fedmerge.client.evidence.EvidenceStore, "keep_receipt"):
        alliance.upload(0)
    if is_cancelled:
        alliance.operator.cancel_round(round_number=1)
    else:
        alliance.operator.reject_input("member-00", round_number=1)
    assert next(create_member(alliance.paths[0]).iterate_rounds(DEFAULT_TIMEOUT_SECONDS)).number == 0
    assert list_accepted_members(alliance) == ()
    assert ("round_cancelled" if is_cancelled else "rejected_by_operator") in caplog.text


@pytest.mark.parametrize("code", ["invalid_checkpoint", "already_rejected"])
def test_checkpoint_of_a_rejected_training_is_refused(alliance, code):
    def start_process():
        (member := create_member(alliance.paths[0])).start_round()
        member.attach_optimizer(optimizer := torch.optim.SGD(member.model.parameters(), 0.1))
        return member, optimizer

    first, optimizer = start_process()
    first.compute_loss(first.model(CENTERS[:4]), torch.arange(4)).backward()
    optimizer.step()
    training_id, optimizer_state = first.training_id, optimizer.state_dict()
    assert start_process()[0].training_id == training_id
    first.finish_round()
    alliance.operator.reject_input("member-00", round_number=1)
    if code == "already_rejected":  # As on another machine.
        shutil.rmtree(first.client.get_state_path(""))
    second, optimizer = start_process()
    assert second.training_id != training_id
    second.model.load_state_dict(first.model.state_dict())
    optimizer.load_state_dict(optimizer_state)
    with raises_code(code):
        second.finish_round()


@pytest.mark.parametrize("is_upgraded_in_round", [False, True])
def test_checkpoint_of_a_rejected_training_of_an_earlier_release_is_refused(alliance, is_upgraded_in_round):
    def start_process():
        (member := create_member(alliance.paths[0])).start_round()
        member.attach_optimizer(optimizer := torch.optim.SGD(member.model.parameters(), 0.1))
        return member, optimizer

    path = start_process()[0].client.get_state_path("member.json")
    record = json.loads(path.read_text())
    del record["unfinished_round"]["training_id"]  # Release 0.4.0 has none, here and in its checkpoints.
    path.write_text(json.dumps(record))
    first, optimizer = start_process()
    first.compute_loss(first.model(CENTERS[:4]), torch.arange(4)).backward()
    optimizer.step()
    optimizer_state = optimizer.state_dict()
    first.finish_round()
    if not is_upgraded_in_round:
        record = json.loads(path.read_text())
        path.write_text(json.dumps({key: record[key] for key in ("update_digest", "is_pending", "receipt")}))
    alliance.operator.reject_input("member-00", round_number=1)
    second, optimizer = start_process()
    second.model.load_state_dict(first.model.state_dict())
    optimizer.load_state_dict(optimizer_state)
    with raises_code("invalid_checkpoint"):
        second.finish_round()
    assert train_member(alliance.paths[0], 1).finish_round().round == 1


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="Release 0.4.0 names no training in its checkpoints."
)
def test_checkpoint_of_a_rejection_that_an_earlier_release_has_handled_is_refused(alliance):
    def start_round_of_earlier_release():
        (member := create_member(alliance.paths[0])).start_round()
        record = json.loads((path := member.client.get_state_path("member.json")).read_text())
        for key in ("training", "has_unnamed_checkpoints", "rejected_training_ids"):  # 0.4.0 writes none.
            del record[key]
        for key in ("training_id", "row_order"):
            del record["unfinished_round"][key]
        path.write_text(json.dumps(record))
        (member := create_member(alliance.paths[0])).start_round()
        member.attach_optimizer(optimizer := torch.optim.SGD(member.model.parameters(), 0.1))
        return member, optimizer

    first, optimizer = start_round_of_earlier_release()
    first.compute_loss(first.model(CENTERS[:4]), torch.arange(4)).backward()
    optimizer.step()
    optimizer_state = optimizer.state_dict()
    first.finish_round()
    alliance.operator.reject_input("member-00", round_number=1)
    second, optimizer = start_round_of_earlier_release()
    second.model.load_state_dict(first.model.state_dict())
    optimizer.load_state_dict(optimizer_state)
    with raises_code("invalid_checkpoint"):
        second.finish_round()


def test_update_is_saved_before_any_request_and_survives_a_crash_in_its_replacement(alliance, monkeypatch):
    member = train_member(alliance.paths[3])
    alliance.run_round(range(3))
    with crash_in(monkeypatch, member.client.transport, "open_response"):
        member.finish_round()
    state = MemberState(member.client)
    state.acquire_ownership()
    saved = state.read_update()
    assert saved.base_version == 0
    with crash_in(monkeypatch, MemberState, "_write_record"):
        state.replace_update(fedmerge.Update(saved.arrays, 1, 1), state.read_drift())
    assert create_member(alliance.paths[3]).finish_round().digest == saved.digest


def test_round_continues_if_its_saved_update_missed_the_move_to_a_newer_base(alliance, monkeypatch):
    member = train_member(alliance.paths[3])
    training_id = member.training_id
    alliance.run_round(range(3))
    alliance.run_round(range(3))
    alliance.operator.roll_back(1, round_number=3)
    with crash_in(monkeypatch, TrainingLifecycle, "fetch_newer_base"):
        member.finish_round()
    restarted = create_member(alliance.paths[3])
    assert (restarted.start_round().number, restarted.training_id) == (0, training_id)
    restarted.model.load_state_dict(member.model.state_dict())
    assert restarted.finish_round().round == 4


def test_round_continues_if_the_version_that_its_update_was_moved_onto_is_withdrawn(alliance):
    member = train_member(alliance.paths[3])
    training_id = member.training_id
    alliance.run_round(range(3))
    assert create_unsent_update(member).base_version == 1
    alliance.operator.roll_back(0, round_number=2)
    restarted = create_member(alliance.paths[3])
    assert (restarted.start_round().number, restarted.training_id) == (0, training_id)


def test_round_from_own_weights_is_not_continued_once_its_base_is_too_old(
    create_federation, tmp_path, monkeypatch
):
    spec = fedmerge.torch.derive_spec(create_model(), CENTERS)
    federation = create_federation(2, spec=spec, quorum=1)
    path, other_path = federation.config_paths.values()
    train_member(path)
    for number in (1, 2):
        train_member(other_path).finish_round()
        federation.operator.change_round(deadline_seconds=0.001, round_number=number)
        federation.operator.wait_for_newer_version(number - 1, DEFAULT_TIMEOUT_SECONDS)
    assert create_member(path).start_round() is None
    monkeypatch.setattr("fedmerge.member.lifecycle.MAX_BASE_AGE_SECONDS", 0)
    assert create_member(path).start_round().number == 2


def test_saved_update_follows_a_rollback_to_its_base(alliance):
    update = create_unsent_update(train_member(alliance.paths[3]))
    alliance.run_round(range(3))
    rollback = alliance.operator.roll_back(0, round_number=2)
    member = create_member(alliance.paths[3])
    assert member.finish_round().round == 3
    assert read_update(member).base_version == rollback.number
    np.testing.assert_array_equal(read_update(member).tensors["0.weight"], update.tensors["0.weight"])


@pytest.mark.parametrize(
    ("status", "body"),
    [
        (404, b"<html>Not Found</html>"),
        (400, b"<html>Bad Request</html>"),
        (404, b'{"error": {"code": "NoRoute", "message": "The gateway has no route."}}'),
        (409, b'{"error": {"code": "request_expired", "message": "The request id has expired."}}'),
        (409, b'{"error": {"code": "unsupported_algorithm_version", "message": "A node is not upgraded."}}'),
    ],
)
def test_answer_that_is_no_rejection_keeps_the_saved_update(alliance, monkeypatch, status, body):
    def answer_uploads(pool, method, path, **options):
        if method == "POST":
            return urllib3.HTTPResponse(io.BytesIO(body), status=status, preload_content=False)
        return urlopen(pool, method, path, **options)

    update, urlopen = (
        create_unsent_update(train_member(alliance.paths[0])),
        urllib3.HTTPSConnectionPool.urlopen,
    )
    client = fedmerge.Client(alliance.paths[0], retry_timeout_seconds=0.1)
    client._max_single_request_bytes = 0
    with monkeypatch.context() as patch, pytest.raises(fedmerge.FedmergeError):
        patch.setattr(urllib3.HTTPSConnectionPool, "urlopen", answer_uploads)
        patch.setattr("fedmerge.client.transport.EXPIRED_CODE", None)  # As after an unknown outcome.
        create_member(client).start_round()
    assert create_member(alliance.paths[0]).finish_round().digest == update.digest


def test_widened_parameters_are_uploaded_in_the_dtype_of_the_spec(alliance):
    member = train_member(alliance.paths[0])
    expected = member.model[0].weight.detach().numpy().copy()
    member.model[0].double()
    member.finish_round()
    np.testing.assert_array_equal(read_update(member).tensors["0.weight"], expected, strict=True)
    assert member.model[0].weight.dtype == torch.float64


@pytest.mark.parametrize("is_rollback", [False, True])
def test_loop_outlasts_the_end_of_a_round_during_its_upload(alliance, is_rollback):
    def end_round(*_):
        if not has_ended.is_set():
            has_ended.set()
            if is_rollback:
                alliance.operator.roll_back(0, round_number=2)
            else:
                alliance.operator.cancel_round(round_number=2)

    alliance.run_round()
    client, has_ended = fedmerge.Client(alliance.paths[0]), threading.Event()
    client._max_single_request_bytes, client.upload = 0, partial(client.upload, on_progress=end_round)
    for _ in (member := create_member(client)).iterate_rounds(DEFAULT_TIMEOUT_SECONDS, round_count=1):
        train_model(member, member.model, create_batches(0))
    assert has_ended.is_set()
    assert list_accepted_members(alliance) == (() if is_rollback else ("member-00",))


def test_loop_saves_in_an_outage_and_outlasts_a_restore(start_cluster, tmp_path, caplog):
    cluster = start_cluster(node_count=2)
    alliance = Alliance(partial(start_federation, cluster, tmp_path), tmp_path)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    member = create_member(fedmerge.Client(alliance.paths[0], retry_timeout_seconds=math.inf))
    with pytest.raises(fedmerge.UnavailableError):
        for _ in member.iterate_rounds(timeout=1):
            train_model(member, member.model, create_batches(0))
            cluster.kill(*cluster.nodes)
    cluster.restart(*cluster.nodes)
    assert member.finish_round().digest == read_update(member).digest
    for index in (1, 2, 3):
        alliance.upload(index)

    def confirm_members():
        wait_until(lambda: "token_suspended" in caplog.text, "the loop to wait for its token")
        alliance.operator.confirm_members()

    numbers = []
    with ThreadPoolExecutor(1) as pool:
        for version in member.iterate_rounds(DEFAULT_TIMEOUT_SECONDS, round_count=2):
            numbers.append(version.number)
            train_model(member, member.model, create_batches(0))
            if len(numbers) == 1:
                delete_commit_logs(cluster)
                restore_backup(cluster, tmp_path / "backup")
                confirmation = pool.submit(confirm_members)
        confirmation.result()
    assert numbers[0] == 1 < numbers[1]
    assert "unknown_base_version" in caplog.text
    assert list_accepted_members(alliance) == ("member-00",)


def test_checkpoint_stays_valid_if_a_restore_renumbers_the_base(start_cluster, tmp_path):
    def start_process():
        base = (member := create_member(alliance.paths[0])).start_round()
        member.attach_optimizer(optimizer := torch.optim.SGD(member.model.parameters(), 0.1))
        return member, optimizer, base

    cluster = start_cluster(node_count=2)
    alliance = Alliance(partial(start_federation, cluster, tmp_path), tmp_path)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    revert_to_backup(cluster, tmp_path / "backup")
    first, optimizer, lost_base = start_process()
    first.compute_loss(first.model(CENTERS[:4]), torch.arange(4)).backward()
    optimizer.step()
    optimizer_state, training_name = optimizer.state_dict(), first.current_round.training_name

    revert_to_backup(cluster, tmp_path / "backup")
    second, optimizer, base = start_process()
    assert base.number > lost_base.number and base.model_digest == lost_base.model_digest
    second.model.load_state_dict(first.model.state_dict())
    optimizer.load_state_dict(optimizer_state)
    assert second.current_round.training_name == training_name  # Trainer and Lightning select by it.
    second.finish_round()
    assert list_accepted_members(alliance) == ("member-00",)


def test_update_is_sent_again_if_a_recovery_cancels_its_round(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    alliance = Alliance(partial(start_federation, cluster, tmp_path), tmp_path)
    alliance.upload(0)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    delete_commit_logs(cluster)
    revert_to_backup(cluster, tmp_path / "backup")
    for index in (1, 2, 3):
        alliance.upload(index)
    assert len(create_member(alliance.paths[0]).start_round().manifest.inputs) == 4


def test_loop_outlasts_a_restore_that_loses_every_version(start_cluster, tmp_path):
    cluster, spec = start_cluster(node_count=2), fedmerge.torch.derive_spec(create_model(), CENTERS)
    (path,) = start_federation(cluster, tmp_path, 1, spec=spec).config_paths.values()
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    train_member(path).finish_round()
    assert create_member(path).start_round().number == 1
    delete_commit_logs(cluster)
    revert_to_backup(cluster, tmp_path / "backup")
    assert next(create_member(path).iterate_rounds(DEFAULT_TIMEOUT_SECONDS)).number > 1


def test_update_is_sent_again_after_a_restore_without_any_version(start_cluster, tmp_path):
    cluster, spec = start_cluster(node_count=2), fedmerge.torch.derive_spec(create_model(), CENTERS)
    path, other_path = start_federation(cluster, tmp_path, 2, spec=spec).config_paths.values()
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    receipt = train_member(path).finish_round()
    delete_commit_logs(cluster)
    revert_to_backup(cluster, tmp_path / "backup")
    train_member(other_path, 1).finish_round()
    member = create_member(path)
    assert member.start_round().manifest.inputs[0].digest == member.client.get_uploaded_digest(receipt.digest)


def test_restarted_program_gets_the_configuration_of_its_unfinished_round(create_federation, tmp_path):
    alliance = Alliance(create_federation, tmp_path, training_config={"size": 16})
    train_member(alliance.paths[0])
    alliance.operator.change_training_config({"size": 24})
    client = fedmerge.Client(alliance.paths[0])
    assert client.get_training_config().config == {"size": 16}
    (member := create_member(client)).start_round()
    assert member.training_config == client.get_training_config().config == {"size": 16}
    with raises_code("training_config_changed"):
        create_member(alliance.paths[0]).start_round(restart=True)
    assert client.get_training_config().config == {"size": 24}
    assert train_member(client).training_config == {"size": 24}


def test_continued_round_needs_no_version_before_its_base(create_federation, tmp_path):
    alliance = Alliance(create_federation, tmp_path, importance="diagonal", quorum=3)
    alliance.run_round(range(3))
    base = alliance.run_round(range(3))
    assert base.manifest.mean_step_digest is None  # So the momentum comes from the cached version 1.
    alliance.operator.approve_version(base.number)
    train_member(alliance.paths[0])
    alliance.operator.change_retention(keep_versions=5)
    for _ in range(4):
        alliance.run_round([1, 2, 3])
    wait_until(lambda: alliance.operator.list_versions()[1].is_removed, "the removal of version 1")
    assert create_member(alliance.paths[0]).start_round() == base
