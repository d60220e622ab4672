"""A lost node's name is added again."""

import asyncio
import shutil

import pytest

from tests.cluster import test_operations
from tests.cluster.test_certificate_revocation import (
    create_context,
    declare_lost,
    restore_backup,
    wait_for_recorded_serials,
    wait_until_refused,
)
from tests.cluster.test_operations import HOSTS, add_voter, run_cluster_command, wait_for_voter_list
from tests.support import restores
from tests.support.commands import run_json_command
from tests.support.etcd import wait_for_voters

cluster = test_operations.cluster

REUSED_HOST = HOSTS[2]


def retire_voter(cluster):
    """Return the TLS context of the retired node's certificate."""
    context = create_context(cluster, REUSED_HOST)
    cluster.delete_disk(REUSED_HOST)
    restores.delete_commit_logs(cluster, REUSED_HOST)
    asyncio.run(wait_for_voters(cluster, *HOSTS[:2]))
    declare_lost(cluster, REUSED_HOST)
    wait_for_voter_list(cluster, *HOSTS[:2])
    return context


@pytest.mark.parametrize("options", [(), ("--undo-revocations",)])
def test_restore_keeps_a_voter_that_reuses_a_lost_name(cluster, tmp_path, options):
    retired_context = retire_voter(cluster)
    restores.run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    add_voter(cluster, REUSED_HOST)
    run_cluster_command(cluster, "nodes", "--wait")
    wait_for_recorded_serials(cluster, REUSED_HOST)
    assert len(cluster.nodes[REUSED_HOST].config.metadata.voters) == 2

    restore_backup(cluster, tmp_path / "backup", *options)
    cluster.start(*HOSTS)
    asyncio.run(wait_for_voters(cluster, *HOSTS))
    assert [node["state"] for node in run_cluster_command(cluster, "nodes")["nodes"]] == ["active"] * 3
    wait_until_refused(cluster, retired_context)


def test_revocation_is_incomplete_if_the_retired_bundle_was_deleted(cluster):
    retire_voter(cluster)
    for directory_name in ("issued_serials", REUSED_HOST):
        shutil.rmtree(cluster.bundles.path / directory_name)
    run_json_command("cluster", "add-node", REUSED_HOST, "--cluster-dir", cluster.bundles.path)
    assert not cluster.bundles.read_issued_serials(REUSED_HOST).is_complete
