"""Every release must open the data that earlier releases stored. Never replace an archive to pass."""

import asyncio
import base64
import gzip
import json
import shutil
import tarfile
from contextlib import AsyncExitStack, contextmanager

import pytest

from fedmerge import Client, OperatorClient
from fedmerge.cluster.etcd.members import MemberClient
from fedmerge.cluster.etcd.process import build_resume_command, derive_peer_url, run_member
from fedmerge.cluster.storage_format import FORMAT_MARKER_NAME, STORAGE_FORMAT_VERSION
from fedmerge.errors import FedmergeError
from fedmerge.membership.records import build_record_writes, read_node_records
from fedmerge.metadata.store import Put
from fedmerge.node.config import NodeConfig
from tests.stored_data.write_archive import ARCHIVE_DIRECTORY, NODE_COUNT, create_update
from tests.support.cluster import FaultCluster
from tests.support.commands import run_json_command
from tests.support.restores import delete_metadata, run_cluster_command
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

ARCHIVE_PATHS = sorted(ARCHIVE_DIRECTORY.glob("storage-*.tar.xz"))
SEALED_ARCHIVE_PATHS = sorted(ARCHIVE_DIRECTORY.glob("sealed-*.tar.xz"))


async def update_stored_urls(configs):
    """Point the node records, and the member list of the only etcd voter, at the ports of ``configs``."""
    config = configs["node-1"]
    async with AsyncExitStack() as stack:
        if config.etcd_url:
            for other in configs.values():
                for path in other.voter_list_path.parent.glob("etcd-*voters.json"):
                    path.unlink()
            process = await stack.enter_async_context(run_member(build_resume_command(config)))
            client = MemberClient(await stack.enter_async_context(config.create_etcd_gateway()))
            async with asyncio.timeout(DEFAULT_TIMEOUT_SECONDS):
                while not await client.find_quorum([config.etcd_url]):
                    assert process.returncode is None
                    await asyncio.sleep(0.1)
            member_id, _ = await client.get_status(config.etcd_url)
            request = {"ID": member_id, "peerURLs": [derive_peer_url(config.etcd_url)]}
            await client.gateway.call("/v3/cluster/member/update", request)
        store = await stack.enter_async_context(config.create_store())
        for record in await read_node_records(store):
            urls = {name: getattr(configs[record.name], name) for name in ("url", "peer_url", "etcd_url")}
            await store.commit([], build_record_writes(record.model_copy(update=urls)))


@contextmanager
def resume_archive(archive_path, directory, before_start=lambda cluster: None):
    """Yield a running cluster with the archive's data, free ports and new credentials, and its contents."""
    stored_directory = directory / "stored"
    with tarfile.open(archive_path) as archive:
        archive.extractall(
            stored_directory, **({"filter": "data"} if hasattr(tarfile, "data_filter") else {})
        )
    expected = json.loads((stored_directory / "expected.json").read_text())
    cluster = FaultCluster(directory / "cluster", NODE_COUNT, expected["backend"])
    try:
        cluster.prepare()
        provisioned = {path: NodeConfig.read_unresolved(path) for path in cluster.bundles.list_config_paths()}
        shutil.copytree(stored_directory, cluster.data_directory, dirs_exist_ok=True)
        for path, config in provisioned.items():
            fields = ("api_port", "peer_port", "operator_token_hash", "metadata")
            changes = {field: getattr(config, field) for field in fields}
            NodeConfig.read_unresolved(path).model_copy(update=changes).save(path)
        asyncio.run(update_stored_urls({name: node.config for name, node in cluster.nodes.items()}))
        before_start(cluster)
        cluster.start(*cluster.nodes)
        cluster.wait_until_ready()
        yield cluster, expected["federations"]
    finally:
        cluster.close()


def assert_versions_replay(operator, config_path, versions):
    for stored in versions:
        version = operator.get_version(stored["number"])
        assert version.manifest.digest == stored["manifest_digest"]
        assert operator.verify_model(operator.download_model(version), version) == version
        assert version.model_digest == stored["model_digest"]
        if version.number > 0:
            command = ("replay", "--config", config_path, "--federation", operator.federation)
            for options in (("--threads", 1), ("--on-cluster",)):
                replay = run_json_command(*command, "--version", version.number, *options)
                assert replay["model_digest"] == stored["model_digest"]


def assert_open_round_publishes(operator, stored, directory):
    base, receipt = stored["versions"][-1], stored["open_round_receipt"]
    status = operator.get_status()
    assert (status.round, status.accepted_members) == (receipt["round"], ("member-00",))
    for seed, member in enumerate(status.missing_members):
        client = Client(operator.rotate_token(member, directory))
        new_receipt = client.upload(create_update(stored["importance"], 30 + seed, base["number"]))
    manifest = client.wait_for_version(new_receipt, DEFAULT_TIMEOUT_SECONDS).manifest
    assert (manifest.parent_digest, manifest.base_digest) == (base["manifest_digest"], base["model_digest"])
    assert manifest.inputs[0].digest == receipt["digest"]
    update_path = operator.export_version(manifest.version, directory / "export").get_input_path("member-00")
    assert Client(operator.rotate_token("member-00", directory)).upload(update_path).model_dump() == receipt


@pytest.mark.parametrize("backend", ["sqlite", "etcd"])
def test_each_storage_format_has_an_archive(backend):
    for storage_version in range(1, STORAGE_FORMAT_VERSION + 1):
        assert any(path.match(f"storage-{storage_version}-*-{backend}.tar.xz") for path in ARCHIVE_PATHS)


@pytest.mark.parametrize("archive_path", ARCHIVE_PATHS, ids=lambda path: path.name)
def test_stored_versions_replay_and_the_open_round_publishes(archive_path, tmp_path):
    with resume_archive(archive_path, tmp_path) as (cluster, federations):
        assert {stored["importance"] for stored in federations} == {"diagonal", "kronecker"}
        config_path = cluster.bundles.operator_config_path
        for stored in federations:
            operator = OperatorClient(config_path, stored["name"])
            assert_versions_replay(operator, config_path, stored["versions"])
            assert [summary.mean_own_score for summary in operator.list_evaluations()] == [0.5]
            if archive_path.match("storage-1-*"):  # The conversion applies version 3, a rollback to 1.
                statuses = [item.status for item in operator.list_versions() if item.version]
                assert statuses == ["approved", "withdrawn", "approved"]
            assert_open_round_publishes(operator, stored, tmp_path / stored["name"])
            export_path = tmp_path / stored["name"] / "export"
            report = run_json_command("evidence", "verify", export_path, "--config", config_path)
            assert report["versions"][:-1] == [version["number"] for version in stored["versions"]]
        assert [entry.action for entry in operator.list_audit_entries()].count("rolled_back") == len(
            federations
        )


async def write_released_backup(config, path):
    """Write the unconverted records in the format of the releases without a commit log."""
    async with config.create_store() as store:
        entries = sorted((await store.list_prefix("")).entries, key=lambda entry: (entry.revision, entry.key))
    records = [(entry.key, base64.urlsafe_b64encode(entry.value).decode()) for entry in entries]
    path.write_bytes(gzip.compress(json.dumps({"format_version": 1, "records": records}).encode()))


@pytest.mark.parametrize("storage_version, algorithm_version", [(1, 1), (2, 2), (2, 3)])
def test_backup_of_a_release_restores_onto_its_data_directories(storage_version, algorithm_version, tmp_path):
    def restore_backup(cluster):
        asyncio.run(write_released_backup(cluster.nodes["node-1"].config, tmp_path / "backup"))
        delete_metadata(cluster)
        assert not run_cluster_command(cluster, "restore", tmp_path / "backup")["is_complete"]

    archive_path = (
        ARCHIVE_DIRECTORY / f"storage-{storage_version}-algorithm-{algorithm_version}-sqlite.tar.xz"
    )
    with resume_archive(archive_path, tmp_path, restore_backup) as (cluster, federations):
        config_path = cluster.bundles.operator_config_path
        for stored in federations:
            operator = OperatorClient(config_path, stored["name"])
            assert_versions_replay(operator, config_path, stored["versions"])
            assert operator.get_version().model_digest == stored["versions"][-1]["model_digest"]


@pytest.mark.parametrize("archive_path", SEALED_ARCHIVE_PATHS, ids=lambda path: path.name)
def test_sealed_round_publishes_and_a_stored_state_directory_verifies_it(archive_path, tmp_path):
    with resume_archive(archive_path, tmp_path) as (cluster, (stored,)):
        config_path = cluster.bundles.operator_config_path
        operator = OperatorClient(config_path, stored["name"])
        client = Client(operator.rotate_token("member-00", tmp_path), state_directory=tmp_path / "state")
        client.get_version(1)
        (history_path,) = (tmp_path / "state").rglob("versions.json")
        digests = {item["number"]: item["manifest_digest"] for item in stored["versions"]}
        history_path.write_text(json.dumps({"manifest_digests": digests}))

        version = client.wait_for_newer_version(2, DEFAULT_TIMEOUT_SECONDS)
        assert client.verify_model(client.download_model(version)) == version
        assert [item.digest for item in version.manifest.inputs] == stored["sealed_digests"]
        assert version.manifest.carried_inputs == ()
        assert operator.replay_on_cluster(3) == version.model_digest
        assert_versions_replay(operator, config_path, stored["versions"])


def test_export_of_release_0_1_0_replays_without_a_merge_request(tmp_path):
    with resume_archive(ARCHIVE_DIRECTORY / "storage-1-algorithm-1-sqlite.tar.xz", tmp_path) as (
        cluster,
        federations,
    ):
        operator = OperatorClient(cluster.bundles.operator_config_path, federations[1]["name"])
        export = operator.export_version(2, tmp_path / "export")
        operator.get_spec().save(export.spec_path)  # That release indented the spec.
    export.request_path.unlink()
    assert run_json_command("replay", "--from-export", export.path)["matches"]


@pytest.mark.parametrize("source", ["data directory", "metadata store"])
def test_node_refuses_the_storage_format_of_a_later_release(start_cluster, source):
    cluster, marker = start_cluster(node_count=2), str(STORAGE_FORMAT_VERSION + 1).encode()
    config = cluster.nodes["node-1"].config

    async def read_store_marker():
        async with config.create_store() as store:
            return (await store.get(FORMAT_MARKER_NAME)).value

    async def replace_store_marker():
        async with config.create_store() as store:
            await store.commit([], [Put(FORMAT_MARKER_NAME, marker)])

    if source == "metadata store":
        # The earlier releases accept only 1, 1-to-2 and 2.
        wait_until(lambda: asyncio.run(read_store_marker()) == b"2-feature-2", "their exclusion")
        asyncio.run(replace_store_marker())
    else:
        path = config.data_directory / FORMAT_MARKER_NAME
        assert int(path.read_bytes()) == STORAGE_FORMAT_VERSION
        path.write_bytes(marker)
    with pytest.raises(FedmergeError, match=rf"The {source} .*\[unsupported_storage_format\]"):
        cluster.restart("node-1")
