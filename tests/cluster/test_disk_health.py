"""``cluster nodes --wait``, on nodes whose disks differ from the records."""

import shutil

import pytest

from fedmerge.cluster import administration
from fedmerge.errors import ConflictError
from tests.support.federations import start_federation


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
