"""The formats that came with algorithm 4: 8-bit changes, heads, the commit log and the off-site archive."""

import shutil

import pytest

from fedmerge import OperatorClient, Update
from fedmerge.client.archive import ArchiveClient
from tests.archive.support import run_archive_command, wait_until_archived
from tests.stored_data.feature_federation import MEMBER_COUNT, train_member
from tests.stored_data.test_member_archives import restore_clients
from tests.stored_data.test_stored_data import (
    assert_open_round_publishes,
    assert_versions_replay,
    resume_archive,
)
from tests.stored_data.write_archive import ARCHIVE_DIRECTORY, OFF_SITE_KEY
from tests.support.commands import run_json_command
from tests.support.operators import get_states
from tests.support.restores import delete_commit_logs, delete_metadata, run_cluster_command
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS


def parametrize_archives(prefix):
    paths = sorted(ARCHIVE_DIRECTORY.glob(f"{prefix}-*.tar.xz"))
    assert paths
    return pytest.mark.parametrize("archive_path", paths, ids=lambda path: path.name)


def write_key(directory):
    (directory / "archive.key").write_text(OFF_SITE_KEY)
    return directory / "archive.key"


@parametrize_archives("features")
def test_quantized_versions_replay_and_a_member_continues_from_its_state(archive_path, tmp_path, caplog):
    with resume_archive(archive_path, tmp_path) as (cluster, (stored,)):
        config_path = cluster.bundles.operator_config_path
        operator = OperatorClient(config_path, stored["name"])
        assert_versions_replay(operator, config_path, stored["versions"])
        assert get_states(operator)["inspector"] == "active"
        assert operator.get_spec().class_names[-2:] == ("added-0", "added-1")
        export = operator.export_version(2, tmp_path / "export")
        assert Update.load(export.get_input_path("member-00")).quantized_names == {"0.weight"}
        assert run_json_command("replay", "--from-export", export.path)["matches"]

        directory = tmp_path / "stored" / "members" / stored["name"]
        clients = restore_clients(operator, directory, tmp_path / stored["name"], MEMBER_COUNT)
        for index in range(1, MEMBER_COUNT):
            receipt = train_member(clients[index], index)
        manifest = clients[-1].wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS).manifest
        assert manifest.inputs[0].digest == stored["open_round_receipt"]["digest"]
        assert manifest.reference_inputs_digest == operator.get_version(2).manifest.reference_inputs_digest
        assert train_member(clients[0], 0).round == receipt.round + 1
    assert "damaged" not in caplog.text


@parametrize_archives("off-site")
def test_offloaded_inputs_replay_from_a_moved_archive(archive_path, tmp_path):
    with resume_archive(archive_path, tmp_path) as (cluster, (stored,)):
        config_path = cluster.operator_config_path = cluster.bundles.operator_config_path
        operator, url = (
            OperatorClient(config_path, stored["name"]),
            (cluster.data_directory / "off-site").as_uri(),
        )
        run_archive_command(cluster, "configure", url, "--key-file", write_key(tmp_path))
        wait_until_archived(cluster)
        assert ArchiveClient(operator).get_status().offloaded_object_count
        run_archive_command(cluster, "verify")
        assert_versions_replay(operator, config_path, stored["versions"])
        assert_open_round_publishes(operator, stored, tmp_path / stored["name"])


@parametrize_archives("off-site")
def test_cluster_is_restored_from_a_stored_off_site_archive(archive_path, tmp_path):
    def restore_cluster(cluster):
        delete_metadata(cluster)
        delete_commit_logs(cluster)
        for node in cluster.nodes.values():
            shutil.rmtree(node.config.data_directory)
        url = (cluster.data_directory / "off-site").as_uri()
        run_cluster_command(cluster, "restore", "--from-archive", url, "--key-file", write_key(tmp_path))

    with resume_archive(archive_path, tmp_path, restore_cluster) as (cluster, (stored,)):
        config_path = cluster.bundles.operator_config_path
        assert_versions_replay(OperatorClient(config_path, stored["name"]), config_path, stored["versions"])


@parametrize_archives("features")
def test_metadata_is_restored_from_stored_commit_logs(archive_path, tmp_path):
    def restore_metadata(cluster):
        delete_metadata(cluster)
        run_cluster_command(cluster, "restore")  # It is not complete, because the logs are copies.

    with resume_archive(archive_path, tmp_path, restore_metadata) as (cluster, (stored,)):
        config_path = cluster.bundles.operator_config_path
        operator = OperatorClient(config_path, stored["name"])
        assert_versions_replay(operator, config_path, stored["versions"])
        assert operator.get_spec().class_names[-2:] == ("added-0", "added-1")
