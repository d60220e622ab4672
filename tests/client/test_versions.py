"""A member refuses a cluster whose history is older than, or differs from, the one that it has seen."""

import shutil
from dataclasses import replace
from unittest.mock import patch

import pytest

from fedmerge import Client, IntegrityError, InvalidInputError, NotFoundError
from fedmerge.client.versions import VersionHistory
from fedmerge.cluster.local import LocalCluster
from fedmerge.formats.manifest import Manifest
from tests.support.federations import start_federation


def assert_integrity_error(code, function, *arguments):
    with pytest.raises(IntegrityError) as error:
        function(*arguments)
    assert error.value.code == code


def test_cluster_restored_from_a_backup_is_refused_as_older_and_then_as_forked(tmp_path):
    data_directory = tmp_path / "cluster"
    with LocalCluster(data_directory, 2, thread_count=1) as cluster:
        federation = start_federation(cluster, tmp_path, 1, max_rounds_per_week=10)
        federation.run_round()
    shutil.copytree(data_directory, tmp_path / "backup")

    def create_client(state_name):
        return Client(federation.config_paths["member-00"], state_directory=tmp_path / state_name)

    def publish_version(state_name, seed):
        client = create_client(state_name)
        return client.wait_for_version(
            client.upload(federation.create_update(seed, client.get_latest_version()))
        )

    with LocalCluster(data_directory, thread_count=1):
        assert publish_version("original", seed=1).number == 2
    shutil.rmtree(data_directory)
    (tmp_path / "backup").rename(data_directory)

    with LocalCluster(data_directory, thread_count=1):
        client = create_client("original")
        assert_integrity_error("version_regressed", client.get_latest_version)
        assert_integrity_error("version_regressed", client.get_status)
        for seed in (2, 3, 4):
            version = publish_version("restored", seed)
            assert_integrity_error("version_forked", client.get_latest_version)
            assert_integrity_error("version_forked", client.download_model, version.number)
        assert client.get_version(1).number == 1


def test_member_can_skip_versions_and_read_earlier_ones(create_federation, tmp_path):
    federation = create_federation(1, max_rounds_per_week=10)
    client = Client(federation.config_paths["member-00"], state_directory=tmp_path / "observer")
    assert client.get_latest_version() is None
    with pytest.raises(NotFoundError, match="has not published"):
        client.download_model()

    versions = [federation.run_round() for _ in range(3)]
    assert client.get_latest_version() == versions[2]
    versions += [federation.run_round() for _ in range(3)]
    assert client.wait_for_newer_version(versions[2]) == versions[5]
    assert [client.get_version(number) for number in range(1, 7)] == versions
    assert client.get_latest_version() == versions[5]


def test_waiting_with_a_version_instead_of_a_receipt_names_the_correction(create_federation):
    federation = create_federation(1)
    version = federation.run_round()
    with pytest.raises(InvalidInputError, match="wait_for_newer_version"):
        federation.clients["member-00"].wait_for_version(version)


def test_chain_of_several_pages_is_verified_and_kept_with_few_requests(create_federation, tmp_path):
    federation = create_federation(1)
    first, second = federation.run_round(), federation.run_round()
    returning_client = federation.clients["member-00"]
    for _ in range(110):
        latest = federation.operator.roll_back(first.number)
    second_path = federation.operator.download_model(second)
    client = Client(federation.config_paths["member-00"], state_directory=tmp_path / "new-member")

    with patch.object(client.transport, "send_request", wraps=client.transport.send_request) as send_request:
        verified = client.verify_model(second_path)
    assert (verified, verified.status) == (second, "withdrawn")
    assert send_request.call_count == 4  # The latest version, its signature and two pages.
    assert client.export_evidence(tmp_path / "evidence.json", offline=True) == latest.number
    assert returning_client.get_latest_version() == latest


@pytest.mark.parametrize("changes", [{"parent_digest": None}, {"parent_digest": "0" * 64}, {"quorum": 7}])
def test_chain_with_a_changed_manifest_is_refused(create_federation, tmp_path, changes):
    federation = create_federation(1, max_rounds_per_week=10)
    versions = [federation.run_round() for _ in range(4)]
    changed = Manifest.model_validate(versions[2].manifest.model_dump() | changes)
    chain = [versions[3], replace(versions[2], manifest=changed), versions[1]]
    history = VersionHistory(tmp_path / "versions.json", lambda newest, lowest: chain[1:])
    history.record_manifest(versions[0].manifest)
    assert_integrity_error("version_forked", history.record_manifest, versions[3].manifest)
    assert_integrity_error("version_forked", history.record_chain, [item.manifest for item in chain])
    assert history.get_highest_version() == 1


def test_store_that_was_copied_back_to_before_the_first_version_is_refused(tmp_path):
    """Unlike a restored cluster, it does not declare the loss of version 1."""
    data_directory = tmp_path / "cluster"
    with LocalCluster(data_directory, 2, thread_count=1) as cluster:
        federation = start_federation(cluster, tmp_path, 1)
    shutil.copytree(data_directory, tmp_path / "backup")
    with LocalCluster(data_directory, thread_count=1):
        federation.run_round()
        assert federation.clients["member-00"].get_latest_version().number == 1
    shutil.rmtree(data_directory)
    (tmp_path / "backup").rename(data_directory)
    with LocalCluster(data_directory, thread_count=1):
        client = Client(federation.config_paths["member-00"])
        assert_integrity_error("version_regressed", client.get_latest_version)
        assert_integrity_error("version_regressed", client.get_status)
