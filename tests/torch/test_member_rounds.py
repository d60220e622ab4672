"""``iterate_rounds`` runs a member's rounds without supervision, and ``on_metrics`` reports them."""

import pytest

import fedmerge
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS
from tests.torch.test_member import Alliance, create_batches, train_model


def test_loop_starts_and_finishes_each_round_and_reports_its_metrics(create_federation, tmp_path):
    alliance, metrics, numbers = Alliance(create_federation, tmp_path, quorum=3), [], []
    member, model = alliance.create_member(0, validation_loader=create_batches(5), on_metrics=metrics.append)
    for version in member.iterate_rounds(DEFAULT_TIMEOUT_SECONDS, round_count=2):
        numbers.append(version.number)
        train_model(member, model, create_batches(0))
        for index in (1, 2, 3):
            alliance.upload(index)
    assert numbers == [0, 1]
    assert len(member.client.wait_for_newer_version(1, DEFAULT_TIMEOUT_SECONDS).manifest.inputs) == 4
    report = member.client.list_evaluations()[1].own
    assert (metrics[2]["version"], metrics[2]["published_score"]) == (1, report.published_score)
    assert metrics[3] == {"round": 2, "base_version": 1, "sample_count": 96, "step_count": 12}


def test_timeout_ends_the_wait_for_a_version_and_keeps_the_upload(create_federation, tmp_path):
    alliance = Alliance(create_federation, tmp_path, quorum=3)
    alliance.upload(0)
    with pytest.raises(fedmerge.UnavailableError) as error:
        next(alliance.create_member(0)[0].iterate_rounds(0.1))
    assert error.value.code == "wait_timeout"
    assert alliance.operator.get_status().accepted_members == ("member-00",)


def test_loop_continues_after_a_rollback_during_the_training(create_federation, tmp_path, caplog):
    alliance, numbers = Alliance(create_federation, tmp_path, quorum=3), []
    alliance.run_round()
    member, model = alliance.create_member(0)
    for version in member.iterate_rounds(DEFAULT_TIMEOUT_SECONDS, round_count=2):
        numbers.append(version.number)
        if version.number == 1:
            alliance.operator.roll_back(0)
        train_model(member, model, create_batches(0))
    assert (numbers, alliance.operator.get_status().accepted_members) == ([1, 2], ("member-00",))
    assert "base_version_too_old" in caplog.text
