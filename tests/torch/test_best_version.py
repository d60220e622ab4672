"""Production gets the better of a refitted version and its successor."""

from dataclasses import replace

import numpy as np
import pytest

import fedmerge
from fedmerge import read_model
from fedmerge.client.monitoring import MonitoringClient
from fedmerge.torch import Member
from tests.support.commands import run_json_command
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS
from tests.torch.test_member import Alliance, create_batches, create_model, train_model


@pytest.fixture
def federation(create_federation, tmp_path):
    """Four members whose reports have approved version 1."""
    federation = Alliance(create_federation, tmp_path, quorum=4)
    version = federation.run_round()
    for client in federation.clients:
        client.report_evaluation(version, 0.6, sample_count=2000)
    return federation


@pytest.mark.parametrize(
    ("score", "refitted_score", "expected"),
    [
        pytest.param(0.7, 0.8, (1, True), id="the refit is better"),
        pytest.param(0.8, 0.7, (2, False), id="the successor is better"),
        pytest.param(0.57, 0.6, (1, True), id="the successor is not approved"),
        pytest.param(0.57, 0.4, (1, False), id="the refit is worse than its base"),
        pytest.param(0.1, 0.9, (3, False), id="the successor is withdrawn"),
    ],
)
def test_reports_select_the_model_for_production(federation, tmp_path, score, refitted_score, expected):
    federation.run_round()
    scores = ("--published-score", score, "--refitted-score", refitted_score, "--sample-count", 2000)
    for path in federation.paths:
        run_json_command("evaluation", "report", "--version", 2, *scores, "--config", path)

    member, model = federation.create_member(0)
    version, expected_path = (
        member.load_version(),
        federation.operator.download_model(expected[0], refitted=expected[1]),
    )
    assert (version.number, version.is_refitted) == expected
    np.testing.assert_array_equal(model[2].weight.detach(), fedmerge.read_model(expected_path)["2.weight"])
    run_json_command("download", "--approved", "--output", tmp_path / "model", "--config", path)
    assert (tmp_path / "model").read_bytes() == expected_path.read_bytes()
    overviews = MonitoringClient(federation.operator).get_report().federations
    (overview,) = (item for item in overviews if item.federation.name == federation.operator.federation)
    assert (overview.best_version, overview.is_best_refitted) == expected


def test_withdrawing_the_source_of_the_best_refit_deploys_the_latest_approved_version(federation):
    for number in (2, 3):
        federation.run_round()
        refitted = replace(federation.operator.get_version(1), is_refitted=True)
        for client in federation.clients:
            client.report_evaluation(number, 0.8, alternatives=[(refitted, 0.9)], sample_count=2000)
    assert federation.operator.get_best_version().number == 1
    federation.operator.withdraw_version(2)
    assert federation.operator.get_best_version().number == 3


def test_members_report_the_refitted_base_and_deploy_the_model_with_the_highest_score(federation):
    federation.run_round()
    held_out = [
        (inputs + 0.8 * inputs.roll(1, 0), labels) for inputs, labels in create_batches(9, sample_count=800)
    ]
    for index in range(4):
        member, _ = federation.create_member(index, validation_loader=held_out)
        version = member.load_version()
    report = member.client.list_evaluations()[-1].own
    (refit,) = report.alternatives
    assert (refit.version, refit.is_refitted, report.reference.version) == (1, True, 1)
    scores = {(1, False): report.reference.score, (1, True): refit.score, (2, False): report.published_score}
    assert len(set(scores.values())) == 3
    assert scores[version.number, version.is_refitted] >= max(refit.score, report.published_score)


def test_unreviewed_classifier_from_wrong_labels_is_not_deployed(federation):
    for index, path in enumerate(federation.paths):
        model, batches = create_model(), create_batches(index, (1, 2, 3, 0))
        member = Member(path, model, batches)
        member.start_round()
        train_model(member, model, batches * 3)
        receipt = member.finish_round()
    member.client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)
    assert not member.client.get_best_version().is_refitted
    version = federation.create_member(0)[0].load_version()
    assert (version.number, version.is_refitted) == (1, False)


def test_without_reports_the_training_data_selects_the_model(create_federation, tmp_path, monkeypatch):
    federation = Alliance(create_federation, tmp_path, quorum=4)
    latest = federation.run_round()
    member, _ = federation.create_member(0)
    download_model, initial_path = member.client.download_model, member.client.download_model(0)
    for damaged, expected in (((1, False), (0, True)), ((0, True), (latest.number, False))):

        def replace_damaged_model(version, refitted=False, damaged=damaged):
            is_damaged = (int(version), refitted) == damaged
            return initial_path if is_damaged else download_model(version, refitted=refitted)

        monkeypatch.setattr(member.client, "download_model", replace_damaged_model)
        version = member.load_version()
        assert (version.number, version.is_refitted) == expected


def test_given_version_is_loaded_with_its_refitted_classifier(federation):
    federation.run_round()
    member, model = federation.create_member(0)
    best = member.client.get_refitted_version(1)
    assert member.load_version(best).is_refitted
    expected = read_model(member.client.download_model(best))
    assert model[2].weight.tolist() == expected["2.weight"].tolist()
