"""Changes of the zones and of the members, on a running cluster."""

import asyncio
import time

import pytest

from fedmerge import AuthenticationError, Client, InvalidInputError
from fedmerge.client import OperatorClient
from fedmerge.metadata.store import Put
from fedmerge.protocol.node_messages import NewNode, Topology
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.repository import Repository
from tests.api.federation import Federation


def test_zone_names_that_differ_in_letter_case_are_one_zone(start_cluster):
    transport = OperatorClient(start_cluster().operator_config_path).transport

    def set_zones(*zones):
        request = Topology(zones={f"node-{index}": zone for index, zone in enumerate(zones, 1)})
        return list(transport.fetch_document("change_topology", Topology, request).zones.values())

    with pytest.raises(InvalidInputError, match="too_few_zones"):
        set_zones("North", "north", "NORTH")
    assert set_zones("North", "north", "West") == ["North", "North", "West"]
    url = "https://127.0.0.1:1"
    transport.send_request("add_node", NewNode(url=url, peer_url=url, zone="west"), node="node-4")
    assert set_zones() == ["North", "North", "West", "West"]


def test_node_url_with_a_scope_id_is_refused():
    with pytest.raises(ValueError, match="not a DNS name or an IP address"):
        NewNode(url="https://[fe80::1%a;b]:8440", peer_url="https://127.0.0.1:1")


def test_member_is_removed_after_more_removals_than_a_transaction_can_read(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = Federation(cluster, tmp_path, "abcde", quorum=5)

    async def record_removals():
        async with cluster.nodes["node-1"].config.create_store() as store:
            repository = Repository(store, time.time)
            (name,) = await repository.list_federation_names()
            table = await repository.read_record(key := FederationKeys(name).tokens)
            table = table.model_copy(update={"removed_members": tuple(map(str, range(1100)))})
            await store.commit([], [Put(key.path, key.encode_record(table))])

    asyncio.run(record_removals())
    federation.operator.change_federation(quorum=3)
    federation.upload("a")
    for member, expected_quorum in (("a", 5), ("b", 4)):  # The upload of a removed member still counts.
        federation.operator.remove_member(member)
        assert federation.operator.get_status().quorum == expected_quorum
        with pytest.raises(AuthenticationError):
            federation.members[member].get_status()


def test_new_member_gets_the_nodes_that_the_admins_file_lacks(shared_cluster, tmp_path):
    federation = Federation(shared_cluster, tmp_path)
    credentials = federation.operator.credentials
    credentials.model_copy(update={"endpoints": credentials.endpoints[:1]}).save(
        path := tmp_path / "ana.toml"
    )
    member_path = OperatorClient(path, federation.name).add_member("d", tmp_path)
    assert sorted(Client(member_path).credentials.endpoints) == sorted(federation.urls)


def test_cleared_zones_stay_cleared_after_a_restart(start_cluster):
    cluster = start_cluster(zones="abc")
    operator = OperatorClient(cluster.operator_config_path)
    operator.transport.send_request("change_topology", Topology(zones=dict.fromkeys(cluster.nodes)))
    cluster.restart("node-1")
    assert [node.zone for node in operator.get_cluster_status().nodes] == [None] * 3
