"""A recovery that is interrupted after any commit can be repeated, with the same result."""

from contextlib import contextmanager
from itertools import count
from unittest import mock

import pytest

from fedmerge.errors import UnavailableError
from fedmerge.metadata.store import MetadataStore
from tests.support.commands import run_command
from tests.support.federations import start_federation
from tests.support.restores import (
    assert_refused,
    delete_commit_logs,
    delete_etcd_data,
    delete_metadata,
    run_cluster_command,
    wait_until_logged,
)


@contextmanager
def fail_commits(should_fail):
    commit = MetadataStore.commit

    async def commit_unless_failing(store, guards, writes):
        if should_fail(writes):
            raise UnavailableError("metadata_unavailable", "The test interrupts the command.")
        return await commit(store, guards, writes)

    with mock.patch.object(MetadataStore, "commit", commit_unless_failing):
        yield


@pytest.mark.parametrize("has_logs", [True, False])
def test_restore_is_repeated_after_each_commit(start_cluster, tmp_path, has_logs):
    cluster = start_cluster(node_count=2)
    federation, config = start_federation(cluster, tmp_path, 4, quorum=3), cluster.nodes["node-1"].config_path
    federation.run_round()
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    federation.operator.remove_member("member-03")
    if not has_logs:
        delete_commit_logs(cluster)

    for commit_count in count():
        delete_metadata(cluster)
        remaining_counts = count(commit_count, -1)
        with fail_commits(lambda _, counts=remaining_counts: next(counts) <= 0):
            if run_command("cluster", "restore", tmp_path / "backup", "--config", config).exit_code == 0:
                break
        report = run_cluster_command(cluster, "restore", tmp_path / "backup")
        (loss,) = report["federations"]
        assert (report["is_complete"], loss["last_kept_version"]) == (has_logs, 1)
        assert loss["first_lost_round"] == (None if has_logs else 2)
    assert commit_count >= 5
    cluster.restart(*cluster.nodes)
    assert_refused(federation.clients["member-03"], code="invalid_token" if has_logs else "token_suspended")


def test_repeated_force_quorum_publishes_the_model_again_only_once(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd")
    federation = start_federation(cluster, tmp_path, 3)
    wait_until_logged(cluster, federation.run_round().model_digest)
    cluster.kill("node-1")
    delete_etcd_data(cluster, "node-2", "node-3")
    with fail_commits(lambda writes: any(write.key == "epoch" for write in writes)):
        result = run_command("cluster", "force-quorum", "--config", cluster.nodes["node-1"].config_path)
    assert "interrupts" in result.stderr
    run_cluster_command(cluster, "force-quorum")
    cluster.restart(*cluster.nodes)
    assert len(federation.operator.list_versions()) == 2
    assert federation.clients["member-00"].get_status().round == 3
