"""Runs this machine's share of the members. Machines coordinate only through the cluster itself."""

import multiprocessing
import os
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

from benchmarks.round.cpu import CpuSampler
from benchmarks.round.member import MemberResult, run_member
from benchmarks.round.memory import MemorySampler
from benchmarks.round.traffic import MemberProfile
from benchmarks.round.workload import Workload
from fedmerge.client import OperatorClient, Version
from fedmerge.formats.spec import create_mlp_spec
from fedmerge.formats.tensor_file import write_model_file

POLL_INTERVAL_SECONDS = 0.05
DEADLINE_SECONDS = 86400
# Counts every process on this machine, so it shows the merge's traffic only on an otherwise idle one.
LOOPBACK_COUNTER_PATH = Path("/sys/class/net/lo/statistics/rx_bytes")


@dataclass(frozen=True)
class RoundResult:
    """The ``_at`` fields are seconds since the start of the round, as the operator's status shows them."""

    start_time: float
    version: Version
    members: list[MemberResult]
    all_accepted_at: float
    sealed_at: float
    published_at: float
    node_peak_bytes: int | None
    node_cpu_seconds: float | None
    task_cpu_seconds: float | None
    member_cpu_seconds: float
    member_growth_bytes: int
    merge_loopback_bytes: int | None


class Barrier:
    """Machines meet by adding a marker member to an auxiliary federation, and waiting for all markers."""

    def __init__(
        self, config_path: Path, federation: str, machine_index: int, machine_count: int, directory: Path
    ) -> None:
        self._operator = OperatorClient(config_path, f"{federation}-barrier", state_directory=directory)
        self._machine_index, self._machine_count = machine_index, machine_count
        self._directory = directory / "barrier"
        if machine_count > 1 and machine_index == 0:
            spec = create_mlp_spec([1, 1])
            self._operator.create_federation(
                self._operator.federation,
                spec,
                ["unused"],
                1,
                DEADLINE_SECONDS,
                self._directory,
                allow_small_quorum=True,
            )

    def wait_for_all(self, label: str) -> None:
        if self._machine_count == 1:
            return
        while self._operator.federation not in self._operator.list_federations():
            time.sleep(POLL_INTERVAL_SECONDS)
        self._operator.add_member(f"{label}-{self._machine_index}", self._directory)
        markers = {f"{label}-{index}" for index in range(self._machine_count)}
        while not markers <= set(self._operator.get_federation().members):
            time.sleep(POLL_INTERVAL_SECONDS)


def create_federation(
    operator: OperatorClient, workload: Workload, profiles: Sequence[MemberProfile], directory: Path
) -> None:
    initial_path = None
    if (initial_model := workload.create_initial_model()) is not None:
        initial_path = directory / "initial.safetensors"
        write_model_file(initial_path, initial_model)
    operator.create_federation(
        operator.federation,
        workload.create_initial_spec(),
        [profile.name for profile in profiles],
        len(profiles),
        DEADLINE_SECONDS,
        directory,
        initial_model=initial_path,
        importance=workload.importance,
        max_rounds_per_week=10_000,
        allow_small_quorum=True,
        realignment_count=workload.realignment_count,
    )
    if initial_path is not None:
        initial_path.unlink()


def receive_message(connection: Connection) -> Any:
    message = connection.recv()
    if isinstance(message, Exception):
        raise message
    return message


@contextmanager
def start_members(
    profiles: Sequence[MemberProfile], workload: Workload, round_count: int, directory: Path
) -> Iterator[dict[int, Connection]]:
    """Yield a pipe to each member process, by pid."""
    context = multiprocessing.get_context("forkserver")  # The members share the imported modules' pages.
    context.set_forkserver_preload(["benchmarks.round.member"])
    processes, connections = [], {}
    try:
        for profile in profiles:
            connection, child_connection = context.Pipe()
            arguments = (child_connection, directory / f"{profile.name}.toml", profile, workload, round_count)
            process = context.Process(target=run_member, args=arguments, daemon=True)
            process.start()
            child_connection.close()
            processes.append(process)
            connections[process.pid] = connection
        yield connections
    finally:
        for process in processes:
            process.kill()
            process.join()


def prepare_updates(connections: Sequence[Connection], round_number: int) -> None:
    """One batch per core at a time, so that temporary arrays stay bounded and hashing is timed alone."""
    batch_size = len(os.sched_getaffinity(0))
    for start in range(0, len(connections), batch_size):
        for connection in connections[start : start + batch_size]:
            connection.send(round_number)
        for connection in connections[start : start + batch_size]:
            receive_message(connection)


def run_round(
    operator: OperatorClient,
    members: dict[int, Connection],
    node_pids: Sequence[int],
    round_number: int,
    machine_count: int,
) -> RoundResult:
    """The machines together poll the status as often as one, so that they do not load the nodes."""
    results: dict[int, MemberResult] = {}
    times: dict[str, float] = {}
    loopback_bytes = [0]
    with (
        MemorySampler(node_pids) as node_memory,
        MemorySampler(members) as member_memory,
        CpuSampler(node_pids) as node_cpu,
        CpuSampler(members) as member_cpu,
    ):
        start_time, unix_start_time = time.monotonic(), time.time()
        for connection in members.values():
            connection.send(start_time)
        while "published" not in times:
            status = operator.get_status()
            is_published = status.round > round_number
            is_sealed = is_published or status.state == "sealed"
            events = {
                "accepted": is_sealed or not status.missing_members,
                "sealed": is_sealed,
                "published": is_published,
            }
            for event, has_happened in events.items():
                if has_happened:
                    times.setdefault(event, time.monotonic() - start_time)
            if not is_sealed:
                loopback_bytes.clear()
            if not is_published:
                loopback_bytes.append(int(LOOPBACK_COUNTER_PATH.read_text()))
            if status.rejected_uploads:
                raise RuntimeError(f"Uploads were rejected: {status.rejected_uploads}")
            # Raises a member's failure, which would otherwise leave the round open until its deadline.
            pending = {connection: pid for pid, connection in members.items() if pid not in results}
            for connection in multiprocessing.connection.wait(pending, POLL_INTERVAL_SECONDS * machine_count):
                results[pending[connection]] = receive_message(connection)
        results |= {pid: receive_message(members[pid]) for pid in members.keys() - results.keys()}
    return RoundResult(
        unix_start_time,
        operator.get_version(round_number),
        list(results.values()),
        times["accepted"],
        times["sealed"],
        times["published"],
        max(node_memory.peak_bytes.values(), default=None),
        node_cpu.own_seconds if node_pids else None,
        node_cpu.descendant_seconds if node_pids else None,
        member_cpu.own_seconds,
        max(peak - member_memory.initial_bytes[pid] for pid, peak in member_memory.peak_bytes.items()),
        loopback_bytes[-1] - loopback_bytes[0] if node_pids else None,
    )
