"""A retired node's certificates open no internal port, also if the metadata store lacked their serials."""

import asyncio
import json
import shutil

import pytest

from fedmerge.cluster.certificates import CertificateAuthority
from fedmerge.cluster.etcd.creation import create_cluster
from fedmerge.cluster.provisioning import ClusterDirectory
from fedmerge.formats.credentials import Credentials
from fedmerge.membership.records import build_record_writes, read_node_records
from fedmerge.node.commit_log.peers import read_logged_nodes
from tests.cluster import test_operations
from tests.cluster.test_operations import (
    HOSTS,
    add_voter,
    count_open_ports,
    run_cluster_command,
    try_declare_lost,
)
from tests.support import restores
from tests.support.commands import run_command, run_json_command
from tests.support.etcd import wait_for_log, wait_for_voters
from tests.support.federations import start_federation
from tests.support.restores import start_metadata_only
from tests.support.waiting import wait_until

cluster = test_operations.cluster

NEW_HOST = "127.0.0.4"


def create_context(cluster, host):
    return cluster.nodes[host].config.tls.create_client_context()


def wait_until_refused(cluster, *contexts):
    config = cluster.nodes[HOSTS[0]].config
    wait_until(lambda: not any(count_open_ports(config, context) for context in contexts), "the revocation")
    assert count_open_ports(config, create_context(cluster, HOSTS[0])) == 4


def declare_lost(cluster, host):
    wait_until(lambda: try_declare_lost(cluster, host), f"the loss of {host}")
    return run_cluster_command(cluster, "declare-lost", host)


def detach_operator_config(cluster, tmp_path):
    """Later commands find no cluster directory, so only the cluster's own records provide serials."""
    cluster.operator_config_path = shutil.copy(cluster.operator_config_path, tmp_path)


def renew_certificates(cluster):
    run_json_command("cluster", "renew-certificates", "--cluster-dir", cluster.bundles.path)


def wait_for_recorded_serials(cluster, *hosts):
    """Wait until each voter's commit log has the current serial of each of ``hosts``."""

    def is_recorded(voter_host, host):
        node = {node.name: node for node in read_logged_nodes(cluster.nodes[voter_host].config)}.get(host)
        return (
            node and node.disk_id and cluster.nodes[host].config.tls.read_serial() in node.certificate_serials
        )

    wait_until(
        lambda: all(is_recorded(voter, host) for voter in HOSTS for host in hosts), f"the serials of {hosts}"
    )


def restore_backup(cluster, path, *options):
    for host in cluster.nodes:
        cluster.delete_disk(host)
    for host in HOSTS:
        start_metadata_only(cluster.nodes[host])
    restores.run_cluster_command(cluster, "restore", path, *options)
    cluster.kill(*HOSTS)


async def clear_serials(cluster, host):
    """Write the node record of release 0.1.0, which has no serials."""
    async with cluster.nodes[HOSTS[0]].config.create_store() as store:
        (record,) = (node for node in await read_node_records(store) if node.name == host)
        await store.commit([], build_record_writes(record.model_copy(update={"certificate_serials": ()})))


def test_unregistered_certificates_are_revoked_from_the_cluster_directory(cluster, tmp_path):
    host = HOSTS[2]
    cluster.kill(host)
    asyncio.run(wait_for_voters(cluster, *HOSTS[:2]))
    asyncio.run(clear_serials(cluster, host))
    contexts = [create_context(cluster, host)]
    renew_certificates(cluster)
    contexts.append(create_context(cluster, host))

    detach_operator_config(cluster, tmp_path)
    wait_until(lambda: try_declare_lost(cluster, host))
    result = run_command("cluster", "declare-lost", host, "--config", cluster.operator_config_path, "--json")
    document = json.loads(result.stdout)
    assert (document["revoked_serials"], document["is_revocation_complete"]) == ([], False)
    assert "replace-authority" in result.stderr

    cluster.operator_config_path = cluster.bundles.operator_config_path
    document = declare_lost(cluster, host)
    assert document["is_revocation_complete"]
    assert cluster.nodes[host].config.tls.read_serial() in document["revoked_serials"]
    wait_until_refused(cluster, *contexts)


def test_adding_a_name_again_revokes_its_unregistered_certificate(cluster, tmp_path):
    host, context = HOSTS[2], create_context(cluster, HOSTS[2])
    cluster.delete_disk(host)
    asyncio.run(wait_for_voters(cluster, *HOSTS[:2]))
    asyncio.run(clear_serials(cluster, host))
    detach_operator_config(cluster, tmp_path)
    declare_lost(cluster, host)
    add_voter(cluster, host)
    run_cluster_command(cluster, "nodes", "--wait")
    wait_until_refused(cluster, context)


@pytest.mark.parametrize("options", [(), ("--undo-revocations",)])
def test_restore_keeps_later_serials_and_nodes(cluster, tmp_path, options):
    restores.run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    renew_certificates(cluster)
    cluster.restart(HOSTS[2])
    add_voter(cluster, NEW_HOST)
    run_cluster_command(cluster, "nodes", "--wait")
    wait_for_recorded_serials(cluster, HOSTS[2], NEW_HOST)

    for host in HOSTS:
        cluster.nodes[host].command += ["--assume-lost", cluster.nodes[NEW_HOST].config.etcd_url]
    restore_backup(cluster, tmp_path / "backup", *options)
    cluster.nodes[HOSTS[2]].command.append("--metadata-only")  # It votes, and registers no serial.
    cluster.start(*HOSTS)
    asyncio.run(wait_for_voters(cluster, *HOSTS))
    cluster.kill(HOSTS[2])
    detach_operator_config(cluster, tmp_path)
    for host in (HOSTS[2], NEW_HOST):
        declare_lost(cluster, host)
        wait_until_refused(cluster, create_context(cluster, host))


def test_forced_quorum_keeps_later_serials_and_nodes(cluster, tmp_path):
    survivor = cluster.nodes[HOSTS[0]]
    asyncio.run(wait_for_log(cluster, survivor.name))
    cluster.copy_disk(survivor.name, tmp_path / "disk")
    renew_certificates(cluster)
    cluster.restart(HOSTS[2])
    add_voter(cluster, NEW_HOST)
    run_cluster_command(cluster, "nodes", "--wait")
    wait_for_recorded_serials(cluster, HOSTS[2], NEW_HOST)

    for host in cluster.nodes:
        cluster.delete_disk(host)
    shutil.copytree(tmp_path / "disk", survivor.config.data_directory)
    restores.run_cluster_command(cluster, "force-quorum")
    survivor.start()
    detach_operator_config(cluster, tmp_path)
    for host in (HOSTS[2], NEW_HOST):
        declare_lost(cluster, host)
        wait_until_refused(cluster, create_context(cluster, host))


def test_node_that_only_the_cluster_directory_knows_is_declared_lost(cluster, tmp_path):
    restores.run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    add_voter(cluster, NEW_HOST)
    run_cluster_command(cluster, "nodes", "--wait")
    restores.delete_commit_logs(cluster)
    restore_backup(cluster, tmp_path / "backup")
    cluster.restart(*HOSTS)
    assert run_cluster_command(cluster, "declare-lost", NEW_HOST)["is_revocation_complete"]
    wait_until_refused(cluster, create_context(cluster, NEW_HOST))


def test_serial_of_another_node_is_not_revoked(cluster):
    cluster.kill(HOSTS[2])
    kept_files, lost_files = (cluster.nodes[host].config.tls for host in (HOSTS[0], HOSTS[2]))
    shutil.copy(kept_files.identity_file, lost_files.identity_file)
    document = declare_lost(cluster, HOSTS[2])
    assert kept_files.read_serial() not in document["revoked_serials"]
    assert not document["is_revocation_complete"]


def test_serials_of_an_earlier_release_are_kept_but_not_complete(tmp_path):
    directory = ClusterDirectory(tmp_path)
    directory.provision_hosts(HOSTS, 8440)
    (first_serial,) = directory.read_issued_serials(HOSTS[0]).serials
    shutil.rmtree(tmp_path / "issued_serials")
    directory.get_config_path(HOSTS[1]).with_name("node.pem").write_text("damaged")
    second_serial = directory.renew_certificates()[0].read_serial()
    assert directory.read_issued_serials(HOSTS[0]).serials == (first_serial, second_serial)
    assert not any(directory.read_issued_serials(host).is_complete for host in HOSTS)


def test_certificate_that_an_earlier_release_replaced_makes_the_revocation_incomplete(cluster):
    node = cluster.nodes[HOSTS[2]]
    cluster.kill(node.name)
    asyncio.run(wait_for_voters(cluster, *HOSTS[:2]))
    asyncio.run(clear_serials(cluster, node.name))
    shutil.rmtree(cluster.bundles.path / "issued_serials")
    authority = CertificateAuthority.load(cluster.bundles.path / "ca.pem")
    authority.issue_certificate(node.name, node.config.address, node.config_path.parent)
    assert not declare_lost(cluster, node.name)["is_revocation_complete"]
    wait_until_refused(cluster, create_context(cluster, node.name))


def test_voters_with_an_empty_store_refuse_a_retired_certificate(cluster):
    retired_context = create_context(cluster, HOSTS[2])
    cluster.kill(HOSTS[2])
    declare_lost(cluster, HOSTS[2])
    wait_until_refused(cluster, retired_context)
    paths = [cluster.nodes[host].config_path.with_name("revoked-serials.json") for host in HOSTS[:2]]
    wait_until(lambda: all(path.exists() for path in paths), "the copies of the serials")
    for host in HOSTS[:2]:
        cluster.delete_disk(host)
    paths[0].unlink()  # This voter learns the serials from the command.
    for host in HOSTS[:2]:
        start_metadata_only(cluster.nodes[host])
    asyncio.run(create_cluster(cluster.nodes[HOSTS[1]].config, ()))
    asyncio.run(wait_for_voters(cluster, *HOSTS[:2]))
    assert count_open_ports(cluster.nodes[HOSTS[0]].config, retired_context) == 0


def test_voter_with_an_empty_data_directory_refuses_a_retired_certificate(cluster):
    retired_context, node = create_context(cluster, HOSTS[2]), cluster.nodes[HOSTS[0]]
    cluster.kill(HOSTS[2])
    declare_lost(cluster, HOSTS[2])
    wait_until_refused(cluster, retired_context)
    wait_until(node.config_path.with_name("revoked-serials.json").exists, "the copy of the serials")
    cluster.kill(HOSTS[1])  # Without a quorum, the interval before the first read does not end.
    cluster.delete_disk(node.name)
    node.start()
    wait_until(
        lambda: count_open_ports(node.config, create_context(cluster, node.name)), "the admission port"
    )
    assert count_open_ports(node.config, retired_context) == 0


def test_new_credentials_omit_retired_nodes(cluster, tmp_path):
    operator = start_federation(cluster, tmp_path).operator
    cluster.kill(HOSTS[2])
    declare_lost(cluster, HOSTS[2])
    paths = [
        operator.add_member("new", tmp_path / "new"),
        operator.rotate_token("member-00", tmp_path / "new"),
    ]
    credentials = [*map(Credentials.load, paths)]
    credentials.append(start_federation(cluster, tmp_path).clients["member-00"].credentials)
    expected_endpoints = tuple(cluster.nodes[host].config.url for host in HOSTS[:2])
    assert [item.endpoints for item in credentials] == [expected_endpoints] * 3
