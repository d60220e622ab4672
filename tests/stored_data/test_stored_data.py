"""Every release must open the data that earlier releases stored. Never replace an archive to pass."""

import asyncio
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
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION
from fedmerge.metadata.store import Put
from fedmerge.node.config import NodeConfig
from tests.stored_data.write_archive import ARCHIVE_DIRECTORY, NODE_COUNT, create_update
from tests.support.cluster import FaultCluster
from tests.support.commands import run_json_command
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS

ARCHIVE_PATHS = sorted(ARCHIVE_DIRECTORY.glob("*.tar.xz"))


async def update_stored_urls(configs):
    """Point the node records, and the member list of the only etcd voter, at the ports of ``configs``."""
    config = configs["node-1"]
    async with AsyncExitStack() as stack:
        if config.etcd_url:
            for other in configs.values():
                other.roster_path.unlink(missing_ok=True)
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
def resume_archive(archive_path, directory):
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
def test_first_and_current_formats_have_an_archive(backend):
    for storage_version, algorithm_version in ((1, 1), (STORAGE_FORMAT_VERSION, NEWEST_ALGORITHM_VERSION)):
        name = f"storage-{storage_version}-algorithm-{algorithm_version}-{backend}.tar.xz"
        assert ARCHIVE_DIRECTORY / name in ARCHIVE_PATHS


@pytest.mark.parametrize("archive_path", ARCHIVE_PATHS, ids=lambda path: path.name)
def test_stored_versions_replay_and_the_open_round_publishes(archive_path, tmp_path):
    with resume_archive(archive_path, tmp_path) as (cluster, federations):
        assert {stored["importance"] for stored in federations} == {"diagonal", "kronecker"}
        config_path = cluster.bundles.operator_config_path
        for stored in federations:
            operator = OperatorClient(config_path, stored["name"])
            assert_versions_replay(operator, config_path, stored["versions"])
            assert [summary.mean_own_score for summary in operator.list_evaluations()] == [0.5]
            assert_open_round_publishes(operator, stored, tmp_path / stored["name"])
        assert [entry.action for entry in operator.list_audit_entries()].count("rolled_back") == len(
            federations
        )


@pytest.mark.parametrize("source", ["data directory", "metadata store"])
def test_node_refuses_the_storage_format_of_a_later_release(start_cluster, source):
    cluster, marker = start_cluster(node_count=2), str(STORAGE_FORMAT_VERSION + 1).encode()
    config = cluster.nodes["node-1"].config

    async def replace_store_marker():
        async with config.create_store() as store:
            assert int((await store.get(FORMAT_MARKER_NAME)).value) == STORAGE_FORMAT_VERSION
            await store.commit([], [Put(FORMAT_MARKER_NAME, marker)])

    if source == "metadata store":
        asyncio.run(replace_store_marker())
    else:
        path = config.data_directory / FORMAT_MARKER_NAME
        assert int(path.read_bytes()) == STORAGE_FORMAT_VERSION
        path.write_bytes(marker)
    with pytest.raises(FedmergeError, match=rf"The {source} .*\[unsupported_storage_format\]"):
        cluster.restart("node-1")
