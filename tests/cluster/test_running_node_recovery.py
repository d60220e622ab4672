"""A node that runs through a restore or a forced quorum uses nothing that it knew before."""

import asyncio
import shutil

import pytest

from fedmerge import Client
from fedmerge.cluster.etcd.process import get_member_directory
from fedmerge.protocol.request_ids import REQUEST_ID_HEADER
from tests.api.federation import Federation, get_error
from tests.support.etcd import wait_for_voters
from tests.support.restores import run_cluster_command, start_metadata_only
from tests.support.waiting import wait_until


@pytest.mark.parametrize("command", ["restore", "force-quorum"])
def test_non_voter_serves_only_the_recovered_metadata(start_cluster, tmp_path, command):
    cluster = start_cluster(node_count=4, metadata="etcd")
    *voters, non_voter = cluster.nodes
    federation, process_id = Federation(cluster, tmp_path), cluster.nodes[non_voter].pid
    if command == "restore":
        run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    else:
        asyncio.run(wait_for_voters(cluster, *voters))
        cluster.kill(voters[0])
    federation.operator.add_member("d", federation.directory)
    lost_token = Client(federation.directory / "d.toml").credentials.token
    wait_until(lambda: federation.send("get_status", token=lost_token, node=3).status == 200)
    request_id = wait_until(
        lambda: federation.send("get_operator_request_id", node=3).json().get("request_id")
    )

    cluster.kill(*(name for name in voters if cluster.nodes[name].pid))
    for name in voters if command == "restore" else voters[1:]:
        shutil.rmtree(get_member_directory(cluster.nodes[name].config))
    if command == "restore":
        for name in voters:
            cluster.delete_disk(name)
            start_metadata_only(cluster.nodes[name])
        assert federation.send("list_federations", node=3).status == 503
        run_cluster_command(cluster, "restore", tmp_path / "backup", "--undo-revocations")
    else:
        run_cluster_command(cluster, "force-quorum")
    cluster.restart(*voters)

    # This gives the token table the generation that the non-voter had cached.
    current_token = Client(federation.operator.add_member("e", federation.directory)).credentials.token
    # A forced quorum takes the lost token from the non-voter's commit log.
    for token, expected in ((lost_token, 401 if command == "restore" else 200), (current_token, 200)):
        assert send_until_available(federation, "get_status", token=token).status == expected
    response = send_until_available(
        federation, "remove_member", member="e", headers={REQUEST_ID_HEADER: request_id}
    )
    assert get_error(response) == (409, "request_expired")
    assert send_until_available(federation, "remove_member", member="e").status == 200
    assert federation.operator.get_federation().members == tuple("abc" if command == "restore" else "abcd")
    assert cluster.nodes[non_voter].pid == process_id


def send_until_available(federation, route_name, **options):
    def send_request():
        response = federation.send(route_name, node=3, **options)
        return response.status != 503 and [response]

    return wait_until(send_request, f"an answer to {route_name}")[0]
