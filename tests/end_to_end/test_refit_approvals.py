"""The approval of a model depends on the refitted classifier with which it was scored."""

import pytest

from fedmerge import Client
from fedmerge.formats.digest import compute_file_digest
from tests.support.commands import run_json_command
from tests.support.refits import run_measured_round, start_measured_federation
from tests.support.restores import revert_to_backup, run_cluster_command


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=2)


def test_refitted_classifier_is_restored_with_the_version_that_published_it(cluster, tmp_path):
    federation = start_measured_federation(cluster, tmp_path)
    for _ in range(2):
        run_measured_round(federation)
    expected_digest = compute_file_digest(federation.operator.download_model(1, refitted=True))
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    for name in cluster.nodes:
        cluster.copy_disk(name, tmp_path / name)
    run_measured_round(federation)
    federation.operator.add_classes(["added"])

    for name in cluster.nodes:
        cluster.restore_disk(name, tmp_path / name)
    revert_to_backup(cluster, tmp_path / "backup")
    client = Client(federation.config_paths["member-00"], state_directory=tmp_path / "new-state")
    assert compute_file_digest(client.download_model(1, refitted=True)) == expected_digest
    assert run_json_command("replay", "--version", 2, "--config", cluster.operator_config_path)["matches"]
    assert client.get_version(2).refitted_by is None
    assert run_measured_round(federation).number == client.get_version(2).refitted_by


def review_latest_version(federation, scores, refitted_score, refitted_scores=(), members=slice(None)):
    """``scores`` and ``refitted_scores`` are by version. Other refitted models get ``refitted_score``."""
    operator = federation.operator
    digest_scores = {operator.get_version(number).model_digest: score for number, score in enumerate(scores)}
    for number, score in dict(refitted_scores).items():
        digest_scores[compute_file_digest(operator.download_model(number, refitted=True))] = score
    for client in list(federation.clients.values())[members]:
        client.review_version(
            client.get_version(),
            lambda path: digest_scores.get(compute_file_digest(path), refitted_score),
            sample_count=10_000,
        )


def get_deployment(operator):
    best = operator.get_best_version()
    return best and (best.model_digest, best.is_refitted)


def test_initial_model_is_approved_only_with_the_refitted_classifier_that_won(cluster, tmp_path):
    federation = start_measured_federation(cluster, tmp_path)
    operator = federation.operator
    review_latest_version(federation, [0.1], 0.96)
    run_measured_round(federation)
    review_latest_version(federation, [0.1, 0.9], 0.96)
    expected = (operator.get_version(0).model_digest, True)
    assert get_deployment(operator) == expected
    run_measured_round(federation)

    operator.withdraw_version(1)
    assert (get_deployment(operator), operator.get_version(0).status) == (None, "unreviewed")
    operator.approve_version(0)
    assert get_deployment(operator) == (expected[0], False)


def approve_refitted_initial_model(federation):
    review_latest_version(federation, [0.1], 0.96)
    run_measured_round(federation)
    review_latest_version(federation, [0.1, 0.9], 0.96)
    assert get_deployment(federation.operator) == (federation.operator.get_version(0).model_digest, True)


def test_scores_of_a_classifier_that_was_withdrawn_since_win_no_comparison(cluster, tmp_path):
    federation = start_measured_federation(cluster, tmp_path)
    approve_refitted_initial_model(federation)
    latest = run_measured_round(federation)
    review_latest_version(federation, [0.1, 0.9, 0.9], 0.5, {0: 0.96}, members=slice(3))
    federation.operator.withdraw_version(1)
    review_latest_version(federation, [0.1, 0.9, 0.9], 0.5, members=slice(3, None))
    assert get_deployment(federation.operator) == (latest.model_digest, False)


def test_operator_approves_the_initial_model_independently_of_its_classifier(cluster, tmp_path):
    federation = start_measured_federation(cluster, tmp_path)
    approve_refitted_initial_model(federation)
    run_measured_round(federation)
    federation.operator.approve_version(0)
    federation.operator.withdraw_version(1)
    assert federation.operator.get_version(0).status == "approved"


def test_withdrawal_of_the_deployed_classifier_replaces_the_best_version(cluster, tmp_path):
    federation = start_measured_federation(cluster, tmp_path)
    operator = federation.operator
    run_measured_round(federation)
    review_latest_version(federation, [0.1, 0.8], 0.1)
    run_measured_round(federation)
    review_latest_version(federation, [0.1, 0.8, 0.8], 0.9)
    latest = run_measured_round(federation)
    review_latest_version(federation, [0.1, 0.8, 0.8, 0.8], 0.1, {1: 0.9})
    assert get_deployment(operator) == (operator.get_version(1).model_digest, True)
    operator.withdraw_version(2)
    assert get_deployment(operator) == (latest.model_digest, False)
