"""etcd at its quota. Older releases exempt nested transactions from it, so these tests write plain puts."""

import base64
import itertools

import pytest

from fedmerge.client import OperatorClient
from fedmerge.client.monitoring import MonitoringClient
from fedmerge.errors import UnavailableError
from fedmerge.metadata.etcd_gateway import EtcdFullError
from fedmerge.metadata.store import Put
from fedmerge.node.config import NodeConfig
from tests.support.cluster import FaultCluster
from tests.support.etcd import connect_gateway, run_voters, wait_for_voters
from tests.support.federations import start_federation
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.anyio

QUOTA_BYTES = 16 * 2**20


def set_quota(cluster, quota_bytes):
    for node in cluster.nodes.values():
        config = NodeConfig.read_unresolved(node.config_path)
        metadata = config.metadata.model_copy(update={"quota_bytes": quota_bytes})
        config.model_copy(update={"metadata": metadata}).save(node.config_path)


class SmallQuotaCluster(FaultCluster):
    def prepare(self):
        super().prepare()
        set_quota(self, QUOTA_BYTES)


@pytest.fixture
def cluster(tmp_path):
    with SmallQuotaCluster(tmp_path / "cluster", metadata="etcd") as cluster:
        yield cluster


async def try_put(gateway, key, byte_count=2**20):
    request = {"key": base64.b64encode(key.encode()).decode(), "value": "A" * byte_count}
    try:
        return await gateway.call("/v3/kv/put", request)
    except UnavailableError as error:
        return error


async def fill_database(gateway, keys):
    for key in itertools.islice(keys, 5000):
        if isinstance(await try_put(gateway, key), EtcdFullError):
            return
    pytest.fail("etcd did not reach its quota")


async def wait_for_writes(gateway):
    async def is_writable():
        return not isinstance(await try_put(gateway, "key", 4), UnavailableError)

    await wait_until_async(is_writable, "etcd to accept a put")


def list_space_alerts(cluster):
    alerts = MonitoringClient(OperatorClient(cluster.operator_config_path)).get_report().alerts
    return [alert.severity for alert in alerts if alert.name == "metadata_filling"]


async def test_cluster_recovers_by_itself_when_old_revisions_fill_the_quota(cluster, tmp_path):
    federation = start_federation(cluster, tmp_path)
    async with connect_gateway(cluster) as gateway:
        for _ in range(2):
            await fill_database(gateway, itertools.repeat("overwritten"))
            await wait_for_writes(gateway)
    await wait_until_async(lambda: not list_space_alerts(cluster))
    assert federation.run_round().number == 1


async def test_records_that_fill_the_quota_raise_an_alert_until_the_quota_is_larger(cluster):
    assert list_space_alerts(cluster) == []
    async with connect_gateway(cluster) as gateway:
        keys = map(str, itertools.count())

        async def is_full():
            await fill_database(gateway, keys)
            return list_space_alerts(cluster) == ["critical"]

        await wait_until_async(is_full)
        cluster.kill("node-2")
        cluster.start("node-2")
        await wait_for_voters(cluster)
        assert (await gateway.call("/v3/maintenance/alarm", {"action": "GET"}))["alarms"]
        set_quota(cluster, 4 * QUOTA_BYTES)
        cluster.restart(*cluster.nodes)
        await wait_for_writes(gateway)
    assert list_space_alerts(cluster) == []


async def test_voter_returns_while_a_space_alarm_is_raised_and_the_alarm_ends(tmp_path):
    with run_voters(tmp_path) as cluster:
        await wait_for_voters(cluster)
        cluster.kill("node-2")
        async with connect_gateway(cluster) as gateway:
            alarm = {"action": "ACTIVATE", "memberID": 7, "alarm": "NOSPACE"}
            await gateway.call("/v3/maintenance/alarm", alarm)
            cluster.start("node-2")
            await wait_for_voters(cluster)
            await wait_for_writes(gateway)
        async with cluster.nodes["node-2"].config.create_store() as store:
            assert await store.commit([], [Put("key", b"value")]) is not None
