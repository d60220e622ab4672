"""An etcd leader is paused if it commits nothing, but not if it is idle or slow."""

import signal

import pytest

from fedmerge.cluster.etcd.leader_watchdog import LeaderWatchdog
from fedmerge.cluster.etcd.members import MemberClient
from fedmerge.errors import UnavailableError
from tests.support.etcd import connect_gateway, find_leader, run_voters, wait_for_voters
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.anyio


class StalledClient(MemberClient):
    """No barrier reaches etcd, so the commit index stays constant while heartbeats continue."""

    async def write_barrier(self, url):
        raise UnavailableError("metadata_unavailable", f"{url}: timeout")


class SlowClient(MemberClient):
    """Each barrier commits, but its response is lost."""

    async def write_barrier(self, url):
        await wait_until_async(lambda: MemberClient(self.gateway).find_quorum([url]), "a barrier")
        raise UnavailableError("metadata_unavailable", f"{url}: timeout")


async def test_leader_that_commits_nothing_is_replaced_without_a_restart(tmp_path):
    with run_voters(tmp_path) as cluster:
        await wait_for_voters(cluster)
        processes, signals = {name: cluster.find_etcd_process(name) for name in cluster.nodes}, []

        def create_watchdog(name):
            def send_signal(signal_number):
                signals.append((name, signal_number))
                processes[name].send_signal(signal_number)

            return LeaderWatchdog(StalledClient(gateway), cluster.nodes[name].config.etcd_url, send_signal)

        async def is_leader_replaced():
            for watchdog in watchdogs:
                await watchdog.check_progress()
            return signals and await find_leader(cluster) != signals[-1][0]

        async with connect_gateway(cluster) as gateway:
            watchdogs = list(map(create_watchdog, cluster.nodes))
            await wait_until_async(is_leader_replaced, "another leader")
        assert [number for _, number in signals[-2:]] == [signal.SIGSTOP, signal.SIGCONT]
        await wait_for_voters(cluster)
        assert {name: cluster.find_etcd_process(name) for name in cluster.nodes} == processes


async def test_idle_leader_whose_barriers_commit_late_is_not_paused(tmp_path):
    with run_voters(tmp_path) as cluster:
        await wait_for_voters(cluster)
        url, signals = cluster.nodes[await find_leader(cluster)].config.etcd_url, []
        async with connect_gateway(cluster) as gateway:
            watchdog = LeaderWatchdog(SlowClient(gateway), url, signals.append)
            for _ in range(6):
                await watchdog.check_progress()
        assert signals == []
