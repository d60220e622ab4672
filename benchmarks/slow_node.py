"""Times a publication while one node is dead or has a slow link, and checks the digest.

    unshare --net --mount python -m benchmarks.slow_node

It needs root, iproute2 and etcd. Each node runs in a network namespace, and ``tc`` limits both directions.
"""

import argparse
import asyncio
import itertools
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import numpy as np

import fedmerge
from fedmerge.formats.tensor_file import write_model_file
from fedmerge.node.config import NodeConfig

SPEC = fedmerge.create_mlp_spec((*[1024] * 17, 10))
UPDATE_COUNT = 6
WAITER_COUNT = 20  # Each waits on a random node, so almost always some wait on the faulty one.
HOSTS = [f"10.77.0.{index}" for index in range(1, 6)]
# Whether the faulty node is the coordinator, and whether it is etcd's leader.
ROLES = {
    "worker": (False, False),
    "leader": (False, True),
    "coordinator": (True, False),
    "both": (True, True),
}


def run_commands(*commands):
    for command in commands:
        subprocess.run(command.split(), check=True, stdout=subprocess.DEVNULL)


def create_network():
    Path("/run/netns").mkdir(exist_ok=True)
    run_commands(
        "mount -t tmpfs none /run/netns",
        "ip link add name switch up type bridge",
        "ip address add 10.77.0.254/24 dev switch",
    )
    for host in HOSTS:
        run_commands(
            f"ip netns add {host}",
            f"ip link add name v{host} up master switch type veth peer name eth0 netns {host}",
            f"ip -n {host} address add {host}/24 dev eth0",
            *(f"ip -n {host} link set {device} up" for device in ("lo", "eth0")),
        )


def change_queues(host, verb, options=""):
    run_commands(
        f"tc qdisc {verb} dev v{host} root {options}", f"tc -n {host} qdisc {verb} dev eth0 root {options}"
    )


def kill_node(process):
    with suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


@contextmanager
def delay_event_loop(process):
    """Pause a node's own process for 0.3 s of every second, as an overloaded machine does."""

    def repeat_pauses():
        while not is_finished.wait(0.7):
            process.send_signal(signal.SIGSTOP)
            time.sleep(0.3)
            process.send_signal(signal.SIGCONT)

    is_finished = threading.Event()
    (thread := threading.Thread(target=repeat_pauses)).start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()


def start_nodes(directory, cleanup):
    run_commands(f"fedmerge cluster init --hosts {','.join(HOSTS)} --output-dir {directory}")
    processes = {}
    for host in HOSTS:
        command = f"ip netns exec {host} fedmerge node --config {directory}/{host}/node.toml --threads 1"
        with (directory / f"{host}.log").open("w") as log:
            processes[host] = subprocess.Popen(command.split(), stdout=log, stderr=log, process_group=0)
        cleanup.callback(kill_node, processes[host])
    run_commands(f"fedmerge cluster nodes --wait --config {directory}/operator.toml")
    return processes


async def move_leadership(directory, host):
    """All five nodes vote."""
    config = NodeConfig.load(directory / host / "node.toml")
    async with config.create_etcd_gateway() as gateway:
        for url in config.list_bundle_voters():
            await gateway.transfer_leadership(url, config.etcd_url)


def copy_logs(directory, log_directory):
    log_directory.mkdir(parents=True, exist_ok=True)
    for path in directory.glob("*.log"):
        shutil.copy(path, log_directory)


def create_inputs():
    generator = np.random.default_rng(0)
    base = {item.name: generator.standard_normal(item.shape, np.float32) for item in SPEC.tensors}
    fisher = {name: np.ones_like(array) for name, array in base.items()}
    models = [
        {
            name: array + generator.standard_normal(array.shape, np.float32) / 100
            for name, array in base.items()
        }
        for _ in range(UPDATE_COUNT)
    ]
    return base, [fedmerge.Update.from_arrays(model, fisher, 1000, base_version=0) for model in models]


def time_publication(base, updates, role, fault, is_overloaded, log_directory):
    """Return the seconds from the fault until all waiters have the version, and its digest."""
    with tempfile.TemporaryDirectory() as root, ExitStack() as cleanup:
        processes = start_nodes(directory := Path(root, "cluster"), cleanup)
        if log_directory:
            cleanup.callback(copy_logs, directory, log_directory)
        write_model_file(directory / "initial", base)
        operator = fedmerge.OperatorClient(
            directory / "operator.toml", "test", state_directory=f"{root}/state"
        )
        members = [f"member-{index}" for index in range(UPDATE_COUNT + 1)]
        paths = operator.create_federation(
            "test",
            SPEC,
            members,
            3,
            3600,
            directory,
            importance="diagonal",
            initial_model=directory / "initial",
        )
        for path, update in zip(paths.values(), updates, strict=False):
            receipt = fedmerge.Client(path, state_directory=f"{path}.state").upload(update)
        waiters = [fedmerge.Client(path, state_directory=f"{root}/waiter-{i}") for i in range(WAITER_COUNT)]
        for waiter in waiters:
            waiter.get_upload(receipt)  # Opens its connection.
        coordinator = operator.get_cluster_status().coordinator
        is_coordinator, is_leader = ROLES[role]
        host = next(host for host in HOSTS if (host == coordinator) == is_coordinator)
        leader = next(other for other in reversed(HOSTS) if (other == host) == is_leader)
        asyncio.run(move_leadership(directory, leader))
        if is_overloaded:
            cleanup.enter_context(delay_event_loop(processes[host]))
        operator.change_round(deadline_seconds=0.001, round_number=1)
        start_time = time.monotonic()
        (directory / "fault.log").write_text(f"{time.time()} {host}\n")
        if fault == "dead":
            run_commands(f"ip link set v{host} down")
            cleanup.callback(run_commands, f"ip link set v{host} up")
        elif fault != "none":
            change_queues(host, "add", f"tbf rate {fault} burst 32k latency 100ms")
            cleanup.callback(change_queues, host, "delete")
        with ThreadPoolExecutor(WAITER_COUNT) as pool:
            [digest] = set(pool.map(lambda item: item.wait_for_version(receipt, 180).model_digest, waiters))
        return time.monotonic() - start_time, digest


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="+", default=["none", "dead", "1mbit", "10mbit"])
    parser.add_argument("--roles", nargs="+", choices=ROLES, default=list(ROLES))
    parser.add_argument("--overloaded", action="store_true", help="Also delay the faulty node's event loop.")
    parser.add_argument("--log-directory", type=Path)
    arguments = parser.parse_args()
    create_network()
    base, updates = create_inputs()
    expected_digest = fedmerge.merge_updates(SPEC, updates, base_model=base).model_digest
    for index, (role, fault) in enumerate(itertools.product(arguments.roles, arguments.faults)):
        try:
            log_directory = arguments.log_directory and arguments.log_directory / f"{index}-{role}-{fault}"
            seconds, digest = time_publication(
                base, updates, role, fault, arguments.overloaded, log_directory
            )
        except fedmerge.UnavailableError as error:
            print(f"{role}, {fault}: {error}", flush=True)
        else:
            assert digest == expected_digest
            print(f"{role}, {fault}: {seconds:.1f} s at a load of {os.getloadavg()[0]:.0f}", flush=True)


if __name__ == "__main__":
    run_benchmark()
