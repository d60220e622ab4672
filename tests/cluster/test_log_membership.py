"""The voters that are read from a member's disk are those that etcd reports."""

import pytest

from fedmerge.cluster.etcd.log_membership import read_log_state
from fedmerge.cluster.etcd.members import MemberClient
from fedmerge.cluster.etcd.process import build_command, get_member_directory, run_member
from fedmerge.cluster.etcd.wal import read_log, write_commit_index
from tests.support.cluster import FaultCluster

pytestmark = pytest.mark.anyio


@pytest.fixture
def configs(tmp_path):
    cluster = FaultCluster(tmp_path, 3, "etcd")
    cluster.prepare()
    yield [node.config for node in cluster.nodes.values()]
    cluster.close()


@pytest.mark.parametrize("snapshot_count", [10, 10_000])
async def test_membership_is_read_from_the_snapshot_and_the_later_entries(configs, snapshot_count):
    config, directory = configs[0], get_member_directory(configs[0])
    url, learner_url, voter_url = (other.etcd_url for other in configs)
    command = build_command(config, [url], True, {"snapshot-count": snapshot_count})
    async with config.create_etcd_gateway() as gateway, run_member(command) as process:
        client = MemberClient(gateway)
        await client.wait_for_quorum(url, process)
        removed_id = await client.add_learner(url, configs[1].url)
        await client.remove_member(url, removed_id)
        await client.add_learner(url, learner_url)
        for _ in range(8):
            await client.write_barrier(url)
        header = (await gateway.call_member(url, "/v3/maintenance/status", {}))["header"]
        cluster_id, member_id = header["cluster_id"], header["member_id"]
        request = {"peerURLs": [f"https://{config.address}:{configs[2].metadata.port + 1}"]}
        added_id = (await gateway.call_member(url, "/v3/cluster/member/add", request))["member"]["ID"]
    assert any(directory.glob("member/snap/*.snap")) == (snapshot_count == 10)
    old_voters, new_voters = {url: int(member_id)}, {url: int(member_id), voter_url: int(added_id)}
    change_index, _ = read_log(directory).member_changes[-1]
    (directory / f"member/snap/{2:016x}-{change_index:016x}.snap").touch()  # As a power loss can leave it.
    for commit_index, expected in (change_index, (new_voters,)), (change_index - 1, (old_voters, new_voters)):
        write_commit_index(directory, commit_index)
        membership = read_log_state(directory).membership
        assert (membership.cluster_id, membership.member_id) == (int(cluster_id), int(member_id))
        assert (membership.voter_sets, membership.removed_ids) == (expected, {int(removed_id)})
