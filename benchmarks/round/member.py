"""One member process. The driver steps it through each round over a pipe."""

import tempfile
import threading
import time
import traceback
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path

from benchmarks.round.traffic import MemberProfile
from benchmarks.round.workload import Workload
from fedmerge.client import Client
from fedmerge.client.transfer import ProgressCallback


@dataclass(frozen=True)
class MemberResult:
    """The ``_at`` fields are seconds since the start of the round."""

    name: str
    round: int
    update_digest: str
    update_bytes: int
    model_digest: str
    hash_seconds: float
    upload_started_at: float
    acknowledged_at: float
    published_at: float
    downloaded_at: float


def create_throttle(bytes_per_second: float | None) -> ProgressCallback | None:
    """The SDK's streams report progress one at a time, so a sleep in the callback slows all of them."""
    if bytes_per_second is None:
        return None
    start_time = time.monotonic()

    def wait_for_link(byte_count: int, total_byte_count: int) -> None:
        time.sleep(max(0.0, start_time + byte_count / bytes_per_second - time.monotonic()))

    return wait_for_link


def poll_and_download(client: Client, path: Path, stopped: threading.Event) -> None:
    while not stopped.is_set():
        if client.get_status().latest_version is not None:
            client.download_model(output_path=path).unlink()


def run_round(
    connection: Connection, client: Client, profile: MemberProfile, workload: Workload, directory: Path
) -> None:
    round_number = connection.recv()
    update = workload.create_update(profile, round_number, client)
    hash_start_time = time.monotonic()
    update.describe()
    hash_seconds = time.monotonic() - hash_start_time
    connection.send("ready")
    start_time = connection.recv()

    stopped = threading.Event()
    greedy_thread = threading.Thread(
        target=poll_and_download, args=(client, directory / "repeated", stopped), daemon=True
    )
    if profile.is_greedy:
        greedy_thread.start()
    time.sleep(max(0.0, start_time + profile.start_delay_seconds - time.monotonic()))
    times = [time.monotonic()]
    receipt = client.upload(update, wait=True, on_progress=create_throttle(profile.link_bytes_per_second))
    times.append(time.monotonic())
    version = client.wait_for_version(receipt)
    times.append(time.monotonic())
    stopped.set()
    path = client.download_model(
        version, directory / "model", on_progress=create_throttle(profile.link_bytes_per_second)
    )
    times.append(time.monotonic())
    path.unlink()
    if profile.is_greedy:
        greedy_thread.join()
    update_bytes = sum(array.nbytes for array in update.arrays.values())
    offsets = (moment - start_time for moment in times)
    connection.send(
        MemberResult(
            profile.name,
            receipt.round,
            update.digest,
            update_bytes,
            version.model_digest,
            hash_seconds,
            *offsets,
        )
    )


def run_member(
    connection: Connection, config_path: Path, profile: MemberProfile, workload: Workload, round_count: int
) -> None:
    try:
        with tempfile.TemporaryDirectory(dir=config_path.parent) as directory, Client(config_path) as client:
            for _ in range(round_count):
                run_round(connection, client, profile, workload, Path(directory))
    except Exception:
        connection.send(RuntimeError(f"{profile.name} failed:\n{traceback.format_exc()}"))
