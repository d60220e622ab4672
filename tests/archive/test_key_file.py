"""The file with the archive's key."""

import shutil

from tests.archive.support import run_archive_command
from tests.support.commands import assert_command_fails, run_json_command


def test_refused_configuration_leaves_no_key_file_and_upper_case_is_the_same_key(start_cluster, tmp_path):
    cluster, url = start_cluster(node_count=2), (tmp_path / "archive").as_uri()
    run_archive_command(cluster, "configure", url)
    key = cluster.operator_config_path.with_name("archive.key").read_text()
    (directory := tmp_path / "other").mkdir()
    command = ("cluster", "archive", "configure", url, "--config")
    config_path = shutil.copy(cluster.operator_config_path, directory)

    assert_command_fails("invalid_archive", "another key", *command, config_path)
    assert not (directory / "archive.key").exists()
    (directory / "archive.key").write_text(key.upper())
    assert run_json_command(*command, config_path)["url"] == url
