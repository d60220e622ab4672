"""``Member`` reports on each version, loads the approved one, and recovers from a withdrawal."""

import threading
from dataclasses import replace

import numpy as np
import pytest
import torch

from fedmerge import UnavailableError, UploadRejectedError
from fedmerge.rounds.review.score_comparison import Comparison, can_replace, is_refit_preferred
from fedmerge.torch import Member, load_model
from fedmerge.torch.member import base_monitor
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until
from tests.torch.test_member import Alliance, create_batches, create_model, train_model


def test_members_withdraw_a_version_of_wrong_labels_and_continue_from_the_approved_one(
    create_federation, tmp_path
):
    alliance = Alliance(create_federation, tmp_path, quorum=4)

    def create_member(index, batches):
        model, held_out = create_model(), create_batches(index + 100)
        return Member(alliance.paths[index], model, batches, validation_loader=held_out), model

    def upload_update(index, classes=(0, 1, 2, 3)):
        batches = create_batches(index, classes)
        member, model = create_member(index, batches)
        version = member.start_round()
        train_model(member, model, batches * 3)
        return version, member.finish_round()

    def run_round(*arguments):
        receipts = [upload_update(index, *arguments)[1] for index in range(4)]
        return alliance.clients[0].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS)

    def measure_scores(version):
        model = create_model()
        load_model(model, alliance.operator.download_model(version))
        for index in range(4):
            inputs, labels = map(torch.cat, zip(*create_batches(index + 100), strict=True))
            is_correct = (model(inputs).argmax(dim=1) == labels).double()
            yield float((labels.bincount(is_correct) / labels.bincount()).mean())

    def select_version(is_preferred, version, reference):
        """The task is so easy that the versions differ by single held-out samples."""
        scores = zip(list(measure_scores(version)), list(measure_scores(reference)), strict=True)
        return version if is_preferred([Comparison(*pair, 96) for pair in scores]) else reference

    good, bad = run_round(), run_round((1, 2, 3, 0))
    member, model = create_member(0, create_batches(0))
    deployed = member.load_version()
    assert alliance.operator.get_version(good).status == "approved"
    assert deployed == member.client.get_best_version()
    refitted = replace(alliance.operator.get_version(0), is_refitted=True)
    expected = select_version(is_refit_preferred, refitted, good)
    assert (deployed.number, deployed.is_refitted) == (expected.number, expected.is_refitted)
    np.testing.assert_array_equal(model[0].weight.detach(), alliance.read_weight(deployed))
    inputs, labels = map(torch.cat, zip(*create_batches(7, sample_count=4000), strict=True))
    assert (model(inputs).argmax(dim=1) == labels).float().mean() > 0.95

    # Three members train from the version before the fourth report withdraws it.
    starts, receipts = zip(*map(upload_update, range(4)), strict=True)
    assert starts[:3] == (bad,) * 3 and starts[3].manifest.restores_version == good.number
    assert alliance.operator.get_version(bad).status == "withdrawn"
    with pytest.raises(UploadRejectedError, match="withdrew"):
        alliance.clients[0].wait_for_version(receipts[0])

    assert [upload_update(index)[0] for index in range(3)] == [starts[3]] * 3
    recovered = alliance.clients[3].wait_for_version(receipts[3], DEFAULT_TIMEOUT_SECONDS)
    loaded = [create_member(index, create_batches(index))[0].load_version() for index in range(4)]
    assert alliance.operator.get_version(recovered).status == "approved"

    refitted = replace(starts[3], is_refitted=True)
    assert loaded[:3] == [deployed if deployed.is_refitted else refitted] * 3
    candidate = select_version(is_refit_preferred, refitted, recovered)
    assert loaded[3] == select_version(can_replace, candidate, loaded[0])


def test_training_outlasts_an_outage_and_ends_when_its_base_is_withdrawn(
    create_federation, tmp_path, monkeypatch
):
    alliance = Alliance(create_federation, tmp_path, quorum=4)
    alliance.run_round()
    monkeypatch.setattr(base_monitor, "POLL_INTERVAL_SECONDS", 0.0)
    member, model = alliance.create_member(0)
    member.start_round()
    is_released, poll_count = threading.Event(), 0

    def fail_slowly():
        nonlocal poll_count
        poll_count += 1
        is_released.wait()
        raise UnavailableError("connection_failed", "No node answers.")

    def find_training_error():
        try:
            train_model(member, model, create_batches(0))
        except UploadRejectedError as error:
            return error

    with monkeypatch.context() as patch:
        patch.setattr(member.client, "list_versions", fail_slowly)
        wait_until(lambda: train_model(member, model, create_batches(0)) or poll_count)
        assert find_training_error() is None and poll_count == 1
        is_released.set()
        wait_until(lambda: train_model(member, model, create_batches(0)) or poll_count > 2)
    assert find_training_error() is None
    alliance.operator.roll_back(0, round_number=2)
    assert wait_until(find_training_error).code == "base_version_too_old"
    assert member.start_round().number == 2 and find_training_error() is None
    assert member.finish_round().round == 3
