"""Starts Flower's processes on loopback, runs one round, and checks its result."""

import os
import shutil
import socket
import subprocess
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import psutil

from benchmarks.flower.app.round_files import load_arrays
from benchmarks.round.memory import MemorySampler
from benchmarks.round.traffic import MemberProfile

APP_DIRECTORY = Path(__file__).with_name("app")
HOST = "127.0.0.1"
TIMEOUT_SECONDS = 600


@dataclass(frozen=True)
class FlowerResult:
    """``server_peak_bytes`` covers the server's main process, without a SuperLink's ServerApp process."""

    seconds: float
    server_peak_bytes: int


def find_free_ports(port_count: int) -> list[int]:
    listeners = [socket.create_server((HOST, 0)) for _ in range(port_count)]
    ports = [listener.getsockname()[1] for listener in listeners]
    for listener in listeners:
        listener.close()
    return ports


def is_listening(port: int) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex((HOST, port)) == 0


class FlowerProcesses:
    """Programs of Flower's virtual environment. ``close`` ends them and their descendants."""

    def __init__(self, environment_directory: Path, directory: Path) -> None:
        self.directory = directory
        self._log_path = directory / "flower.log"
        self._bin_directory = environment_directory.absolute() / "bin"
        self._processes: list[psutil.Popen] = []

    def start_program(self, home_name: str, program: str, *arguments: object) -> psutil.Popen:
        environment = os.environ | {
            "FLWR_TELEMETRY_ENABLED": "0",
            "FLWR_DISABLE_UPDATE_CHECK": "1",
            "FLWR_HOME": str(self.directory / "homes" / home_name),
            "PATH": f"{self._bin_directory}{os.pathsep}{os.environ['PATH']}",
        }
        with self._log_path.open("ab") as log:
            command = [self._bin_directory / program, *map(str, arguments)]
            process = psutil.Popen(command, env=environment, stdout=log, stderr=subprocess.STDOUT)
        self._processes.append(process)
        return process

    def wait_until(self, condition: Callable[[], bool]) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not condition():
            if time.monotonic() > deadline or any(process.poll() for process in self._processes):
                raise SystemExit(f"Flower failed or timed out:\n{self._log_path.read_text()[-4000:]}")
            time.sleep(0.1)

    def close(self) -> None:
        running = [process for process in self._processes if process.poll() is None]
        for process in running + [child for parent in running for child in parent.children(recursive=True)]:
            with suppress(psutil.NoSuchProcess):
                process.kill()
        for process in running:
            process.wait()


def start_deployment(processes: FlowerProcesses, node_configs: Sequence[str]) -> psutil.Popen:
    """Start a SuperLink, which the ``cli`` home calls ``loopback``, and its SuperNodes. Return the first."""
    port, *node_ports = find_free_ports(1 + len(node_configs))
    common = ("--insecure", "--host", HOST, "--port")
    server = processes.start_program(
        "server", "flower-superlink", *common, port, "--disable-runtime-dependency-installation"
    )
    processes.wait_until(lambda: is_listening(port))
    for node_config, node_port in zip(node_configs, node_ports, strict=True):
        arguments = (*common, node_port, "--superlink", f"{HOST}:{port}", "--node-config", node_config)
        processes.start_program(f"node-{node_port}", "flower-supernode", *arguments)
    # Replaces the default configuration, which names a hosted service.
    config_path = processes.directory / "homes/cli/config.toml"
    config_path.parent.mkdir(parents=True, exist_ok=True)
    config_path.write_text(
        '[superlink]\ndefault = "loopback"\n'
        f'[superlink.loopback]\naddress = "{HOST}:{port}"\ninsecure = true\n'
    )
    return server


def start_superlink(processes: FlowerProcesses, profiles: Sequence[MemberProfile]) -> psutil.Popen:
    node_configs = [f'name="{profile.name}" sample-count={profile.sample_count}' for profile in profiles]
    server = start_deployment(processes, node_configs)
    run_config = f'directory="{processes.directory}" member-count={len(profiles)}'
    processes.start_program("cli", "flwr", "run", APP_DIRECTORY, "loopback", "--run-config", run_config)
    return server


def start_legacy(processes: FlowerProcesses, profiles: Sequence[MemberProfile]) -> psutil.Popen:
    (port,) = find_free_ports(1)
    command, address = ("python", APP_DIRECTORY / "legacy_app.py"), f"{HOST}:{port}"
    server = processes.start_program(
        "server", *command, "server", address, processes.directory, len(profiles)
    )
    processes.wait_until(lambda: is_listening(port))
    for profile in profiles:
        weights_directory = processes.directory / profile.name
        processes.start_program(
            profile.name, *command, "client", address, weights_directory, profile.sample_count
        )
    return server


RUNTIMES = {"flower-superlink": start_superlink, "flower-legacy": start_legacy}


def check_average(directory: Path, profiles: Sequence[MemberProfile]) -> None:
    """Compare the result with the sample-weighted mean. Its rounding depends on the arrival order."""
    actual = load_arrays(directory / "result")
    members = [(profile.sample_count, load_arrays(directory / profile.name)) for profile in profiles]
    total_sample_count = sum(profile.sample_count for profile in profiles)
    for name in load_arrays(directory / "initial"):
        expected = sum(count / total_sample_count * arrays[name] for count, arrays in members)
        np.testing.assert_allclose(actual[name], expected, rtol=0, atol=1e-6, err_msg=name)


def run_flower_round(
    runtime: str, environment_directory: Path, directory: Path, profiles: Sequence[MemberProfile]
) -> FlowerResult:
    """``directory`` holds the arrays of the initial model and of each member."""
    processes, seconds_path = FlowerProcesses(environment_directory, directory), directory / "result/seconds"
    try:
        server = RUNTIMES[runtime](processes, profiles)
        with MemorySampler([server.pid]) as memory:
            processes.wait_until(seconds_path.exists)
    finally:
        processes.close()
    check_average(directory, profiles)
    result = FlowerResult(float(seconds_path.read_text()), memory.peak_bytes[server.pid])
    shutil.rmtree(directory / "result")
    return result
