"""Rounds of real members with every kind of input, and the members' own files, from earlier releases."""

import shutil

import pytest

from fedmerge import Client, OperatorClient, Receipt, verify_evidence
from tests.end_to_end.test_absent_members import list_replicas
from tests.stored_data.member_federation import MEMBER_COUNT, train_member
from tests.stored_data.test_stored_data import assert_versions_replay, resume_archive
from tests.stored_data.write_archive import ARCHIVE_DIRECTORY
from tests.support.commands import run_json_command
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

ARCHIVE_PATHS = sorted(ARCHIVE_DIRECTORY.glob("members-*.tar.xz"))


def restore_clients(operator, stored_directory, output_directory, member_count=MEMBER_COUNT):
    """The resumed cluster has a new certificate authority, so the stored evidence is verified separately."""
    clients = []
    for member in (f"member-{index:02}" for index in range(member_count)):
        clients.append(client := Client(operator.rotate_token(member, output_directory)))
        if (source := stored_directory / member).exists():
            shutil.copytree(
                source, client.evidence_directory.parent, ignore=shutil.ignore_patterns("evidence")
            )
    return clients


def assert_stored_files_verify(stored, directory):
    paths = [*directory.glob("*.json"), *directory.glob("*/evidence"), directory / "export"]
    report = verify_evidence(paths, [stored["ca_certificate"]])
    assert not report.violations
    assert list(report.versions) == [version["number"] for version in stored["versions"]]
    assert run_json_command("replay", "--from-export", directory / "export")["matches"]


@pytest.mark.parametrize("archive_path", ARCHIVE_PATHS, ids=lambda path: path.name)
def test_versions_replay_and_members_continue_from_their_stored_state(archive_path, tmp_path, caplog):
    with resume_archive(archive_path, tmp_path) as (cluster, federations):
        config_path = cluster.bundles.operator_config_path
        for stored in federations:
            operator = OperatorClient(config_path, stored["name"])
            directory = tmp_path / "stored" / "members" / stored["name"]
            assert_stored_files_verify(stored, directory)
            assert_versions_replay(operator, config_path, stored["versions"])
            assert [item.status for item in operator.list_versions() if item.version] == stored["statuses"]

            clients = restore_clients(operator, directory, tmp_path / stored["name"])
            discounted = clients[4].get_upload(Receipt(**stored["discounted_receipt"]))
            assert (discounted.discount and discounted.discount.weight_factor) == stored["weight_factor"]
            rejected = clients[5].get_upload(Receipt(**stored["rejected_receipt"]))
            assert rejected.reason.code == stored["rejection_code"]

            operator.change_round(quorum=MEMBER_COUNT, round_number=5)  # Its stored deadline has passed.
            for index in range(1, MEMBER_COUNT):
                receipt = train_member(clients[index], index)
            version = clients[-1].wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)
            assert version.manifest.inputs[0].digest == stored["open_round_receipt"]["digest"]
            assert train_member(clients[0], 0).round == receipt.round + 1
    assert "damaged" not in caplog.text


def test_prune_spares_a_carried_update_until_the_version_that_carried_it_is_pruned(tmp_path):
    archive_path = ARCHIVE_DIRECTORY / "members-storage-2-algorithm-2-sqlite.tar.xz"
    with resume_archive(archive_path, tmp_path) as (cluster, (stored, *_)):
        operator = OperatorClient(cluster.bundles.operator_config_path, stored["name"])
        first_export = operator.export_version(1, tmp_path / "first")
        superseded, *_, carried = first_export.load_request(operator.get_version(1).manifest).inputs
        assert [item.digest for item in operator.get_version(2).manifest.carried_inputs] == [carried.digest]
        operator.prune_inputs(1)
        wait_until(lambda: not list_replicas(cluster, superseded.upload_id), "the pruned input to be deleted")
        assert operator.replay_on_cluster(2) == operator.get_version(2).model_digest
        assert list_replicas(cluster, carried.upload_id)
        operator.prune_inputs(4)
        wait_until(lambda: not list_replicas(cluster, carried.upload_id), "the carried input to be deleted")
