"""Load the control plane with many small members: python -m benchmarks.control_plane --members 1000

Each member has its own TLS connection. It uploads, long-polls its upload, and downloads the version.
One event loop drives all members, so that the nodes and not the members use the machine.
With --polls-per-second, another process requests the status as the first member, and ignores Retry-After.
"""

import argparse
import asyncio
import hashlib
import multiprocessing
import ssl
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import aiohttp
import numpy as np
import psutil
import uvloop

from fedmerge import Update, create_mlp_spec
from fedmerge.client import OperatorClient
from fedmerge.cluster.local import LocalCluster
from fedmerge.formats.credentials import Credentials
from fedmerge.formats.layout import plan_chunks
from fedmerge.protocol.routes import ROUTES
from fedmerge.system import raise_open_file_limit

SPEC = create_mlp_spec([32, 32, 10])
MAX_POLL_SECONDS = 300
POLL_CONNECTION_COUNT = 32
POLL_WARMUP_SECONDS = 3


def create_update(seed, base_version):
    generator = np.random.default_rng(seed)
    tensors = {tensor.name: generator.standard_normal(tensor.shape, np.float32) for tensor in SPEC.tensors}
    return Update.from_arrays(
        tensors, {name: np.square(value) for name, value in tensors.items()}, 100, base_version=base_version
    )


async def run_member(credentials, url, context, update, start_delay):
    """Return the start time, the acknowledgement time and the time at which the member saw the version."""

    async def send(route_name, body=None, query=None, **parameters):
        route = ROUTES[route_name]
        path = route.format_path(federation=credentials.federation, **parameters)
        while True:
            async with session.request(route.method, path, data=body, params=query) as response:
                if response.status not in (429, 503):
                    assert response.ok, await response.text()
                    return await (
                        response.json() if response.content_type == "application/json" else response.read()
                    )
            await asyncio.sleep(0.2)

    await asyncio.sleep(start_delay)
    headers = {"Authorization": f"Bearer {credentials.token}"}
    async with aiohttp.ClientSession(
        url, headers=headers, connector=aiohttp.TCPConnector(ssl=context)
    ) as session:
        start_time = time.monotonic()
        upload_id = (await send("start_upload", update.describe().model_dump_json()))["upload_id"]
        for index, layout in enumerate(plan_chunks(SPEC, update.describe().entries)):
            body = b"".join(block.get_bytes(update.arrays) for block in layout.blocks)
            await send("put_chunk", body, upload_id=upload_id, index=index)
        await send("commit_upload", upload_id=upload_id)
        acknowledgement_time, number = time.monotonic(), None
        while number is None:
            status = await send("get_upload", query={"wait": 30}, upload_id=upload_id)
            assert status["state"] != "rejected", status
            number = status["version"]
        publication_time = time.monotonic()
        version = await send("get_version", version=number)
        assert {"member": credentials.member, "digest": update.digest} in version["manifest"]["inputs"]
        assert (
            hashlib.sha256(await send("download_model", version=number)).hexdigest()
            == version["model_digest"]
        )
    return start_time, acknowledgement_time, publication_time


async def run_round(members, base_version, window_seconds):
    context = ssl.create_default_context(cadata=members[0].ca_certificate)
    updates = [create_update((base_version, index), base_version) for index in range(len(members))]
    return await asyncio.gather(
        *(
            run_member(
                member,
                member.endpoints[index % len(member.endpoints)],
                context,
                update,
                window_seconds * index / len(members),
            )
            for index, (member, update) in enumerate(zip(members, updates, strict=True))
        )
    )


async def poll_status(credentials, polls_per_second, stop_path):
    """Poll one node until ``stop_path`` exists. Return the count of each status, and the 200s' latencies."""
    url = credentials.endpoints[1] + ROUTES["get_status"].format_path(federation=credentials.federation)
    context = ssl.create_default_context(cadata=credentials.ca_certificate)
    counts, latencies, start_time = Counter(), [], time.monotonic()
    indices = iter(range(MAX_POLL_SECONDS * polls_per_second))

    async def send_requests():
        for index in indices:
            await asyncio.sleep(start_time + index / polls_per_second - time.monotonic())
            if stop_path.exists():
                return
            send_time = time.monotonic()
            async with session.get(url, ssl=context) as response:
                await response.read()
            counts[response.status] += 1
            if response.ok:
                latencies.append(time.monotonic() - send_time)

    async with aiohttp.ClientSession(headers={"Authorization": f"Bearer {credentials.token}"}) as session:
        await asyncio.gather(*(send_requests() for _ in range(POLL_CONNECTION_COUNT)))
    return counts, latencies


def run_poller(*arguments):
    return uvloop.run(poll_status(*arguments))


def get_cpu_seconds(cluster):
    return sum(sum(psutil.Process(node.pid).cpu_times()[:2]) for node in cluster.nodes.values())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=1000)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--metadata", choices=["sqlite", "etcd"], default="etcd")
    parser.add_argument("--window-seconds", type=float, default=0, help="the time in which uploads start")
    parser.add_argument("--polls-per-second", type=int, default=0)
    arguments = parser.parse_args()
    raise_open_file_limit()
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory, "cluster"), 3, arguments.metadata, 2) as cluster,
        ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor,
    ):
        operator = OperatorClient(cluster.operator_config_path)
        names = [f"member-{index:04}" for index in range(arguments.members)]
        paths = operator.create_federation(
            "load",
            SPEC,
            names,
            len(names),
            3600,
            directory,
            importance="diagonal",
            max_rounds_per_week=arguments.rounds,
            realignment_count=0,
        )
        members = [Credentials.load(path) for path in paths.values()]
        stop_path = Path(directory, "stop")
        poller = executor.submit(run_poller, members[0], arguments.polls_per_second, stop_path)
        time.sleep(POLL_WARMUP_SECONDS)
        for base_version in range(arguments.rounds):
            cpu_seconds = get_cpu_seconds(cluster)
            starts, acknowledgements, publications = np.transpose(
                uvloop.run(run_round(members, base_version, arguments.window_seconds))
            )
            median, tail = np.quantile(acknowledgements - starts, [0.5, 0.99])
            print(
                f"round {base_version + 1}: {publications.max() - starts.min():.2f} s; "
                f"acknowledgement {median:.2f} s median, {tail:.2f} s at 99%; "
                f"first sight of the version {publications.min() - acknowledgements.max():.2f} s after the "
                f"last acknowledgement, all within {np.ptp(publications):.2f} s more; "
                f"node CPU {get_cpu_seconds(cluster) - cpu_seconds:.1f} s",
                flush=True,
            )
        stop_path.touch()
        counts, latencies = poller.result()
        if latencies:
            print(f"polls by status: {dict(counts)}; median latency {1000 * np.median(latencies):.1f} ms")


if __name__ == "__main__":
    main()
