"""etcd at its quota. Older releases exempt nested transactions from it, so these tests write plain puts."""

import asyncio
import base64
import itertools
from contextlib import AsyncExitStack, closing
from types import SimpleNamespace

import pytest
from aiohttp import web

from fedmerge.client import OperatorClient
from fedmerge.client.monitoring import MonitoringClient
from fedmerge.cluster.etcd.space import SpaceReclaimer
from fedmerge.cluster.etcd.voter_api import REQUEST_TIMEOUT_SECONDS, serve_routes
from fedmerge.errors import UnavailableError
from fedmerge.metadata.etcd_gateway import EtcdFullError
from fedmerge.metadata.store import CRITICAL_USAGE_FRACTION, Put
from fedmerge.node.config import NodeConfig
from tests.support.cluster import FaultCluster
from tests.support.etcd import connect_gateway, run_voters, wait_for_voters
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until_async

pytestmark = pytest.mark.anyio

QUOTA_BYTES = 16 * 2**20
FULL_BYTES = (CRITICAL_USAGE_FRACTION + 0.01) * QUOTA_BYTES  # A compaction can still free a few pages.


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


async def try_put(gateway, key, byte_count):
    request = {"key": base64.b64encode(key.encode()).decode(), "value": "A" * byte_count}
    try:
        return await gateway.call("/v3/kv/put", request)
    except UnavailableError as error:
        return error


async def fill_database(gateway, keys, byte_count):
    for key in itertools.islice(keys, 5000):
        if isinstance(await try_put(gateway, key, byte_count), EtcdFullError):
            return
    pytest.fail("etcd did not reach its quota")


async def deactivate_alarms(gateway):
    for alarm in (await gateway.call("/v3/maintenance/alarm", {"action": "GET"})).get("alarms", ()):
        await gateway.call("/v3/maintenance/alarm", {"action": "DEACTIVATE", **alarm})


async def measure_defragmented_size(gateway, node):
    await gateway.call_member(node.config.etcd_url, "/v3/maintenance/defragment", {}, DEFAULT_TIMEOUT_SECONDS)
    status = await gateway.call_member(
        node.config.etcd_url, "/v3/maintenance/status", {}, DEFAULT_TIMEOUT_SECONDS
    )
    return int(status["dbSizeInUse"])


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
            await fill_database(gateway, itertools.repeat("overwritten"), 2**20)
            await wait_for_writes(gateway)
    await wait_until_async(lambda: not list_space_alerts(cluster))
    assert federation.run_round().number == 1


async def test_records_that_fill_the_quota_raise_an_alert_until_the_quota_is_larger(cluster):
    assert list_space_alerts(cluster) == []
    async with connect_gateway(cluster) as gateway:
        keys = map(str, itertools.count())

        async def is_full():
            """Free pages count toward the quota too, and the voters reclaim them and end the alarm."""
            await deactivate_alarms(gateway)  # The voters keep them between the critical size and FULL_BYTES.
            await fill_database(gateway, keys, 2**16)
            sizes = [await measure_defragmented_size(gateway, node) for node in cluster.nodes.values()]
            return min(sizes) >= FULL_BYTES

        await wait_until_async(is_full)
        await fill_database(gateway, keys, 2**16)
        await wait_until_async(lambda: list_space_alerts(cluster) == ["critical"])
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


async def test_voter_that_is_slow_to_answer_still_counts_as_defragmenting(tmp_path):
    statuses, unsent_counts = [204, 423], []

    async def send_status(request):
        if statuses[-1] == 423:
            await asyncio.sleep(REQUEST_TIMEOUT_SECONDS + 1)
        return web.Response(status=statuses.pop())

    async def call_member(url, path, request, timeout_seconds=None):
        if path.endswith("/defragment"):
            unsent_counts.append(len(statuses))
        return {"dbSize": 2**33, "dbSizeInUse": 0, "header": {"revision": "1"}}

    with closing(FaultCluster(tmp_path, 3, "etcd")) as cluster:
        cluster.prepare()
        config, slow_config = cluster.nodes["node-1"].config, cluster.nodes["node-2"].config
        for directory in (config.data_directory, slow_config.data_directory):
            directory.mkdir()
        async with serve_routes(slow_config, [web.get("/defragmentation", send_status)]):
            await SpaceReclaimer(config, SimpleNamespace(call_member=call_member)).reclaim_space()
    assert unsent_counts == [0]


async def test_voters_defragment_one_at_a_time(tmp_path):
    running_urls, running_counts = set(), []

    async def call_member(url, path, request, timeout_seconds=None):
        """A member whose file is full of free pages, and whose defragmentation is slow."""
        if path.endswith("/defragment"):
            running_urls.add(url)
            running_counts.append(len(running_urls))
            await asyncio.sleep(0.2)
            running_urls.remove(url)
        return {"dbSize": 2**33, "dbSizeInUse": 0, "header": {"revision": "1"}}

    async with AsyncExitStack() as stack:
        cluster = stack.enter_context(closing(FaultCluster(tmp_path, 5, "etcd")))
        cluster.prepare()
        reclaimers = []
        for node in cluster.nodes.values():
            node.config.data_directory.mkdir()
            reclaimers.append(SpaceReclaimer(node.config, SimpleNamespace(call_member=call_member)))
            await stack.enter_async_context(serve_routes(node.config, [reclaimers[-1].create_route()]))
        await asyncio.gather(*(reclaimer.reclaim_space() for reclaimer in reclaimers))
    assert running_counts == [1] * 5
