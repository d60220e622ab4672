"""``cluster nodes --wait`` and a round, on nodes whose disks differ from the records."""

import shutil

import pytest

from fedmerge.cluster import administration
from fedmerge.errors import ConflictError
from fedmerge.membership.records import NodeState, build_record_writes, read_node_records
from fedmerge.storage.object_index import build_object_writes, read_entry
from tests.support.federations import start_federation
from tests.support.waiting import wait_until, wait_until_async


def list_chunk_files(cluster, receipt):
    directories = [node.config.data_directory for node in cluster.nodes.values()]
    return [path for item in directories for path in item.glob(f"chunks/chunks/{receipt.upload_id}.*")]


def test_wait_returns_only_when_two_disks_hold_every_chunk(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3)
    nodes = administration.NodeAdministration(federation.operator)
    receipt = federation.clients["member-00"].upload(federation.create_update(0))
    paths = list_chunk_files(cluster, receipt)
    cluster.kill("node-2")
    shutil.rmtree(cluster.nodes["node-2"].config.data_directory / "chunks")
    cluster.restart("node-2")
    nodes.wait_until_healthy(lambda *_: None)
    assert set(list_chunk_files(cluster, receipt)) == set(paths)

    cluster.kill(*cluster.nodes)
    for path in paths:
        path.unlink()
    cluster.restart(*cluster.nodes)
    monkeypatch.setattr(administration, "_UNAVAILABLE_TIMEOUT_SECONDS", 0)
    with pytest.raises(ConflictError) as raised:
        nodes.wait_until_healthy(lambda *_: None)
    assert raised.value.code == "data_unavailable"


@pytest.mark.anyio
async def test_input_is_rejected_if_its_holders_are_replaced_between_two_polls(start_cluster, tmp_path):
    cluster = start_cluster(node_count=4)
    federation = start_federation(cluster, tmp_path, 3)
    client = federation.clients["member-00"]
    receipt = client.upload(federation.create_update(0))
    async with cluster.nodes["node-1"].config.create_store() as store:

        async def is_placed():  # Until then, a third node may have a replica that is not recorded yet.
            return not (await read_entry(store, receipt.upload_id)).stored_object.displaced_chunks

        await wait_until_async(is_placed)
        killed_names = set()
        while (
            names := (await read_entry(store, receipt.upload_id)).stored_object.disk_ids.keys() - killed_names
        ):
            cluster.kill(*names)
            killed_names |= names
        writes = [  # The records after `declare-lost` and `add-node`.
            write
            for node in await read_node_records(store)
            if node.name in killed_names
            for write in build_record_writes(node.model_copy(update={"generation": 1, "disk_id": ""}))
        ]
        await store.commit([], writes)
    assert wait_until(lambda: client.get_upload(receipt).reason).code == "input_lost"


@pytest.mark.anyio
async def test_input_with_only_unrecorded_replicas_is_merged(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3)
    federation = start_federation(cluster, tmp_path, 3)
    first, *others = federation.clients.values()
    receipt = first.upload(federation.create_update(0))
    cluster.kill("node-3")
    async with cluster.nodes["node-1"].config.create_store() as store:
        record = (await read_entry(store, receipt.upload_id)).stored_object
        node = (await read_node_records(store))[-1]
        # A drain leaves such replicas: it removes its node from the records, and deletes no file.
        changes = {
            "replicas": ((node.name,),) * len(record.chunks),
            "disk_ids": {node.name: node.disk_id},
            "displaced_chunks": (),
        }
        writes = build_object_writes(record.model_copy(update=changes))
        await store.commit(
            [], writes + build_record_writes(node.model_copy(update={"state": NodeState.LOST}))
        )
    for seed, client in enumerate(others, 1):
        client.upload(federation.create_update(seed))
    assert first.wait_for_version(receipt, timeout=300).number == 1


def test_wait_replaces_a_replica_with_a_flipped_bit(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3)
    receipt = federation.clients["member-00"].upload(federation.create_update(0))
    path = min(list_chunk_files(cluster, receipt))
    content = path.read_bytes()
    with path.open("r+b") as file:
        file.write(bytes([content[0] ^ 1]))
    administration.NodeAdministration(federation.operator).wait_until_healthy(lambda *_: None)
    assert path.read_bytes() == content


def test_wait_reports_the_node_that_it_waits_for(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3)
    nodes = administration.NodeAdministration(start_federation(cluster, tmp_path, 3).operator)
    cluster.kill("node-3")
    wait_until(lambda: not nodes.get_node("node-3").is_live)
    causes = []

    def restart_node(cause):
        causes.append(cause)
        if len(causes) == 1:
            cluster.restart("node-3")

    nodes.wait_until_healthy(restart_node)
    assert "node-3 does not answer" in causes[0]
