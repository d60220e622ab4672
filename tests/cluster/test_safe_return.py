"""Acknowledged writes survive voters that return with an empty or an old disk."""

import asyncio
import signal
from contextlib import AsyncExitStack
from functools import partial

import pytest

from fedmerge.cluster.etcd.members import MemberClient
from fedmerge.cluster.etcd.process import build_command, get_member_directory, run_member
from fedmerge.cluster.etcd.recovery import force_single_voter
from fedmerge.cluster.etcd.wal import read_log_position, write_commit_index
from fedmerge.errors import ConflictError, UnavailableError
from fedmerge.metadata.store import KeyUnchanged, Put
from tests.support.etcd import connect_gateway, find_leader, run_voters, wait_for_voters
from tests.support.waiting import wait_until, wait_until_async
from tests.support.wal import decode_log, encode_log

pytestmark = pytest.mark.anyio

A, B, C = "node-1", "node-2", "node-3"
KEYS = [f"acknowledged/{index:02}" for index in range(20)]


@pytest.fixture
async def cluster(tmp_path, request):
    with run_voters(tmp_path / "cluster", getattr(request, "param", 3)) as voters:
        await wait_for_voters(voters)
        wait_until(lambda: all(node.config.voter_list_path.exists() for node in voters.nodes.values()))
        yield voters


def connect_store(cluster, name=A):
    return cluster.nodes[name].config.create_store()


async def write_keys(cluster):
    async with connect_store(cluster) as store:
        for key in KEYS:
            assert await store.commit([KeyUnchanged(key, 0)], [Put(key, b"")])


async def read_keys(cluster, name):
    await wait_for_voters(cluster, name)
    async with connect_store(cluster, name) as store:
        return [entry.key for entry in (await store.list_prefix("acknowledged/")).entries]


async def lose_writes_on_all_but_a(cluster, disk, tmp_path):
    """Leave all voters stopped: A with the writes, B with an ``empty`` or ``old`` disk, and C lagging."""
    cluster.copy_disk(B, tmp_path / "old")
    cluster.kill(C)
    await wait_for_voters(cluster, A, B)
    await write_keys(cluster)
    cluster.kill(A, B)
    if disk == "empty":
        cluster.delete_disk(B)
    else:
        cluster.restore_disk(B, tmp_path / "old")


def wait_for_log_line(cluster, name, text, start):
    path = cluster.nodes[name].log_path
    wait_until(lambda: text.encode() in path.read_bytes()[start:], f"{name} to log {text!r}")


def start_and_wait_for_refusal(cluster, names, missing_name):
    offsets = {name: cluster.nodes[name].log_path.stat().st_size for name in names}
    cluster.start(*names)
    for name, offset in offsets.items():
        text = f'no report from {cluster.nodes[missing_name].config.etcd_url}"'
        wait_for_log_line(cluster, name, text, offset)


@pytest.mark.parametrize("disk", ["empty", "old"])
async def test_etcd_without_admission_forgets_acknowledged_writes(cluster, disk, tmp_path):
    """The reason for admission. It also shows that the scenario of the next test is harmful."""
    token_flags = [flag for flag in cluster.find_etcd_process(A).cmdline() if "cluster-token" in flag]
    await lose_writes_on_all_but_a(cluster, disk, tmp_path)
    async with AsyncExitStack() as members:
        for name in (B, C):
            config = cluster.nodes[name].config
            command = build_command(config, config.metadata.voters, True) + token_flags
            await members.enter_async_context(run_member(command))
            # etcd itself refuses an empty member only if it can reach another one when it starts.
            wait_until(partial(read_log_position, get_member_directory(config)))
        assert await read_keys(cluster, B) == []


@pytest.mark.parametrize("disk", ["empty", "old"])
async def test_stale_voter_waits_for_the_voter_with_the_writes(cluster, disk, tmp_path):
    await lose_writes_on_all_but_a(cluster, disk, tmp_path)
    start_and_wait_for_refusal(cluster, [B, C], missing_name=A)
    async with connect_store(cluster, B) as store:
        with pytest.raises(UnavailableError):
            await store.commit([KeyUnchanged(KEYS[0], 0)], [Put(KEYS[0], b"again")])
    cluster.start(A)
    for name in (A, B, C):
        assert await read_keys(cluster, name) == KEYS


def find_log_file(cluster, name):
    (path,) = get_member_directory(cluster.nodes[name].config).glob("member/wal/*.wal")
    return path


async def test_writes_survive_logs_that_omit_default_fields(cluster, tmp_path):
    await lose_writes_on_all_but_a(cluster, "old", tmp_path)
    for name in (A, B, C):
        path = find_log_file(cluster, name)
        path.write_bytes(encode_log(decode_log(path.read_bytes()), omits_defaults=True))
    cluster.start(A, B, C)
    for name in (A, B, C):
        assert await read_keys(cluster, name) == KEYS


async def test_no_voter_starts_while_the_log_with_the_writes_is_unreadable(cluster, tmp_path):
    await lose_writes_on_all_but_a(cluster, "old", tmp_path)
    path = find_log_file(cluster, A)
    content = path.read_bytes()
    path.write_bytes(content.replace(KEYS[0].encode(), KEYS[0].upper().encode()))
    cluster.start(A)
    wait_for_log_line(cluster, A, "etcd_log_unreadable", 0)
    start_and_wait_for_refusal(cluster, [B, C], missing_name=A)
    assert not any(map(cluster.find_etcd_process, (A, B, C)))
    cluster.kill(A)
    path.write_bytes(content)
    cluster.start(A)
    assert await read_keys(cluster, B) == KEYS


async def test_voter_with_an_unreadable_log_rejoins_a_running_quorum(cluster):
    await write_keys(cluster)
    cluster.kill(A)
    find_log_file(cluster, A).write_bytes(b"another format")
    cluster.start(A)
    assert await read_keys(cluster, A) == KEYS


@pytest.mark.parametrize("cluster", [3, 5], indirect=True)
@pytest.mark.parametrize("disk", ["empty", "old"])
async def test_stale_voter_rejoins_a_running_quorum_and_votes_again(cluster, disk, tmp_path):
    names = list(cluster.nodes)
    cluster.copy_disk(A, tmp_path / "old")
    await wait_for_voters(cluster)
    await write_keys(cluster)
    if disk == "empty":
        cluster.delete_disk(A)
    else:
        cluster.restore_disk(A, tmp_path / "old")
    cluster.start(A)
    await wait_for_voters(cluster)
    cluster.kill(*names[-(len(names) // 2) :])
    assert await read_keys(cluster, A) == KEYS


async def test_disk_from_before_a_rejoin_is_replaced(cluster, tmp_path):
    cluster.copy_disk(A, tmp_path / "old")
    cluster.delete_disk(A)
    cluster.start(A)
    await wait_for_voters(cluster)
    await write_keys(cluster)
    cluster.restore_disk(A, tmp_path / "old")
    cluster.start(A)
    assert await read_keys(cluster, A) == KEYS


@pytest.mark.parametrize("cluster", [3, 5], indirect=True)
async def test_all_voters_recover_from_a_simultaneous_crash(cluster):
    await write_keys(cluster)
    cluster.kill(*cluster.nodes)
    cluster.start(*cluster.nodes)
    for name in cluster.nodes:
        assert await read_keys(cluster, name) == KEYS


async def test_ordinary_restart_keeps_the_member_id(cluster):
    async with connect_gateway(cluster) as gateway:
        client, url = MemberClient(gateway), cluster.nodes[A].config.etcd_url
        member_id, _ = await client.get_status(url)
        cluster.nodes[A].stop()
        assert cluster.nodes[A].exit_code == 0
        cluster.start(A)
        await wait_for_voters(cluster)
        assert (await client.get_status(url))[0] == member_id


async def test_killed_etcd_process_is_restarted(cluster):
    await write_keys(cluster)
    leader = await find_leader(cluster)
    process = cluster.find_etcd_process(leader)
    process.kill()
    wait_until(lambda: cluster.find_etcd_process(leader) not in (None, process))
    assert await read_keys(cluster, leader) == KEYS


async def test_operator_can_declare_a_missing_voter_lost(cluster):
    await write_keys(cluster)
    cluster.kill(A, B, C)
    for name in (A, B):
        cluster.nodes[name].command += ["--assume-lost", cluster.nodes[C].config.etcd_url]
    cluster.start(A, B)
    assert await read_keys(cluster, A) == KEYS


async def test_survivor_rebuilds_the_quorum_only_when_forced(cluster):
    await write_keys(cluster)
    await wait_for_voters(cluster)
    cluster.nodes[A].stop()
    await wait_for_voters(cluster, B, C)
    with pytest.raises(ConflictError, match="has a quorum"):
        await force_single_voter(cluster.nodes[A].config)
    cluster.delete_disk(B)
    cluster.delete_disk(C)
    await force_single_voter(cluster.nodes[A].config)
    cluster.start(A, B, C)
    await wait_for_voters(cluster)
    cluster.kill(A)
    assert await read_keys(cluster, B) == KEYS


async def test_voters_agree_after_a_forced_quorum_whose_log_lacked_the_last_commit_index(cluster):
    await write_keys(cluster)
    await wait_for_voters(cluster)
    cluster.nodes[A].stop()
    directory = get_member_directory(cluster.nodes[A].config)
    write_commit_index(directory, read_log_position(directory)[1] - 5)
    cluster.delete_disk(B)
    cluster.delete_disk(C)
    await force_single_voter(cluster.nodes[A].config)
    cluster.start(A, B, C)
    await wait_for_voters(cluster)
    async with connect_gateway(cluster) as gateway:
        request = {"key": "AA==", "range_end": "AA=="}
        urls = [node.config.etcd_url for node in cluster.nodes.values()]
        first, *others = [(await gateway.call_member(url, "/v3/kv/range", request))["kvs"] for url in urls]
    assert others == [first, first]


async def test_log_position_equals_the_position_that_etcd_reports(cluster):
    await write_keys(cluster)
    await wait_for_voters(cluster)
    config = cluster.nodes[A].config
    async with connect_gateway(cluster) as gateway:

        async def is_equal():
            status = await gateway.call_member(config.etcd_url, "/v3/maintenance/status", {})
            expected = (int(status["raftTerm"]), int(status["raftIndex"]))
            return read_log_position(get_member_directory(config)) == expected

        await wait_until_async(is_equal)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
async def test_increments_are_counted_once_while_the_leader_fails(cluster, signal_number):
    """A reported conflict must mean "not applied", although each transaction may be sent several times."""
    leader = await find_leader(cluster)
    counts = dict.fromkeys(KEYS[:8], 0)
    is_stopping = False

    async def increment_repeatedly(store, key):
        revision = 0
        while not is_stopping:
            revision = await store.commit(
                [KeyUnchanged(key, revision)], [Put(key, b"%d" % (counts[key] + 1))]
            )
            assert revision is not None
            counts[key] += 1

    async def wait_for_progress():
        targets = {key: count + 5 for key, count in counts.items()}
        await wait_until_async(lambda: writers.done() or all(counts[key] > targets[key] for key in counts))

    async with connect_store(cluster, leader) as store:
        writers = asyncio.gather(*(increment_repeatedly(store, key) for key in counts))
        await wait_for_progress()
        cluster.nodes[leader].send_signal(signal_number)
        await wait_for_progress()
        is_stopping = True
        await writers
    cluster.resume(leader)
    # This client asks the deposed leader first, which must not answer from its old state.
    async with connect_store(cluster, leader) as store:
        assert [int(entry.value) for entry in await store.get_many(list(counts))] == list(counts.values())
