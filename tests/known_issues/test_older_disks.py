"""Restores of data directories that are older than the offloading of their inputs."""

import shutil

import pytest

from tests.archive.support import create_arguments, run_archive_command
from tests.end_to_end.test_deletion import list_stored_ids
from tests.known_issues.support import PromiseViolationError, check_promise
from tests.support.commands import run_command
from tests.support.federations import start_federation
from tests.support.restores import restore_backup
from tests.support.waiting import wait_until


@pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason="The descriptor became a new chunk.")
def test_older_chunks_have_the_inputs_that_were_offloaded_and_recalled(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path)
    run_archive_command(cluster, "configure", (tmp_path / "archive").as_uri())
    for _ in range(2):
        federation.run_round()
    object_ids = list_stored_ids(cluster)
    directories = {name: node.config.data_directory / "chunks" for name, node in cluster.nodes.items()}
    cluster.kill(*cluster.nodes)
    for name, directory in directories.items():
        shutil.copytree(directory, tmp_path / name)
    cluster.restart(*cluster.nodes)
    federation.operator.change_retention(keep_inputs=1)
    wait_until(lambda: len(object_ids - list_stored_ids(cluster)) == 2, "the offloading of round 1")
    federation.operator.change_retention(keep_inputs="all")
    wait_until(
        lambda: run_command(*create_arguments(cluster, "disable")).exit_code == 0, "the recall of round 1"
    )
    cluster.kill(*cluster.nodes)
    for name, directory in directories.items():
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / name, directory)
    restore_backup(cluster)
    inputs = [item.unavailable_inputs for item in federation.operator.list_versions()]
    check_promise(not any(inputs), f"The nodes have all tensors, but unavailable_inputs is {inputs}.")
