"""One node that is short of memory, or whose link is slow, stalls no round, even if it is the coordinator."""

import asyncio
import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial

import pytest

from fedmerge import create_mlp_spec, merge_updates
from fedmerge.formats.tensor_file import write_model_file
from fedmerge.metadata.keys import LEASE_PATH
from fedmerge.metadata.store import Put
from fedmerge.node.coordinator.election import Lease
from tests.api.federation import Federation, create_tensors, create_update, get_error
from tests.node.test_coordinator_faults import ControlledCluster, wait_for_version
from tests.support.etcd import find_leader
from tests.support.links import Link
from tests.support.waiting import wait_until

SPEC = create_mlp_spec([400] * 7 + [3])  # Its results are not inline, and it has no early merge.
SLOW_BYTES_PER_SECOND = 3000  # One layer then takes longer than the test waits.


class HeldRound:
    """A sealed round whose merge has not started."""

    def __init__(self, cluster, directory):
        self.cluster, self._base_model = cluster, create_tensors(99, SPEC)
        write_model_file(directory / "initial", self._base_model)
        self._federation = Federation(cluster, directory, spec=SPEC, initial_model=directory / "initial")
        self._hold_path = cluster.write_control("hold")
        self._receipts = self._federation.upload("abc")

    def choose_node(self, role):
        coordinator = self.cluster.wait_for_held_merge()
        return coordinator if role == "coordinator" else min(self.cluster.nodes.keys() - {coordinator})

    def wait_on_node(self, name):
        """Long-poll for a version, and return the first response that is not a success."""
        index, query = list(self.cluster.nodes).index(name), "?newer_than=0&wait=5"
        send_poll = partial(self._federation.send, "get_latest_version", "a", node=index, query=query)
        return wait_until(lambda: [response] if (response := send_poll()).status != 200 else None)[0]

    def release_and_check(self):
        self._hold_path.unlink()
        version = wait_for_version(self._federation, self._receipts)
        updates = [create_update(seed, spec=SPEC) for seed in range(3)]
        assert version.model_digest == merge_updates(SPEC, updates, base_model=self._base_model).model_digest


@pytest.fixture
def held_round(tmp_path):
    with ControlledCluster(tmp_path / "cluster") as cluster:
        yield HeldRound(cluster, tmp_path)


@pytest.mark.parametrize(
    ("role", "control", "content"),
    [
        ("coordinator", "task-error", "crash"),
        ("coordinator", "task-error", "memory"),
        ("coordinator", "no-memory", ""),
        ("worker", "task-error", "memory"),
    ],
)
def test_node_without_memory_stalls_no_round(held_round, role, control, content):
    held_round.cluster.write_control(f"{held_round.choose_node(role)}.{control}", content)
    held_round.release_and_check()


@contextmanager
def slow_down_link(cluster, name):
    with ExitStack() as links:

        def start_relay(target_name):
            link = links.enter_context(Link(cluster.nodes[target_name].config.peer_url))
            link.bulk_bytes_per_second = SLOW_BYTES_PER_SECOND
            return link.url

        peer_names = cluster.nodes.keys() - {name}
        cluster.write_control(f"{name}.relays", json.dumps({peer: start_relay(peer) for peer in peer_names}))
        for peer in peer_names:
            cluster.write_control(f"{peer}.relays", json.dumps({name: start_relay(name)}))
        yield


@pytest.mark.parametrize("role", ["coordinator", "worker"])
def test_node_with_a_slow_link_stalls_no_round(held_round, role):
    with slow_down_link(held_round.cluster, held_round.choose_node(role)):
        held_round.release_and_check()


def test_node_with_a_slow_link_sends_its_waiting_members_away(held_round):
    name = held_round.choose_node("coordinator")
    with ThreadPoolExecutor(1) as pool:
        response = pool.submit(held_round.wait_on_node, name)
        with slow_down_link(held_round.cluster, name):
            assert get_error(response.result()) == (503, "slow_link")


def test_lease_carries_the_mark_of_a_slow_coordinator(held_round):
    async def access_lease(is_marking):
        async with cluster.nodes[coordinator].config.create_store() as store:
            lease = Lease.decode_stored((await store.get(LEASE_PATH)).value)
            if is_marking:
                content = lease.model_copy(update={"is_link_slow": True}).model_dump_json().encode()
                await store.commit([], [Put(LEASE_PATH, content)])
            return lease

    def read_resigned_lease():
        return None if (lease := asyncio.run(access_lease(is_marking=False))).process_id else lease

    cluster, coordinator = held_round.cluster, held_round.choose_node("coordinator")
    for name in cluster.nodes.keys() - {coordinator}:
        cluster.write_control(f"{name}.follower")
    asyncio.run(access_lease(is_marking=True))
    assert wait_until(read_resigned_lease, "the resignation").is_link_slow


def test_etcd_leader_with_a_slow_link_is_replaced(tmp_path):
    with ControlledCluster(tmp_path / "cluster", metadata="etcd") as cluster:
        held_round = HeldRound(cluster, tmp_path)
        cluster.wait_for_held_merge()
        with slow_down_link(cluster, leader := asyncio.run(find_leader(cluster))):
            wait_until(lambda: asyncio.run(find_leader(cluster)) != leader, "another leader")
            held_round.release_and_check()
