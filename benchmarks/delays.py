"""Network delay for a cluster on one machine, whose kernel can lack netem.

``python -m benchmarks.delays ROUND_TRIP_SECONDS ARGUMENT...`` runs ``fedmerge ARGUMENT...`` with that delay
before each of its requests to a peer or to etcd.
"""

import asyncio
import multiprocessing
import socket
import sys
import time
from collections import deque
from contextlib import contextmanager, suppress
from urllib.parse import urlsplit

import aiohttp

_SEGMENT_BYTES = 2**18


@contextmanager
def run_relay(target_url, round_trip_seconds, bytes_per_second):
    """Yield the URL of a TCP relay. All connections share ``bytes_per_second`` in each direction."""
    target = urlsplit(target_url)
    with socket.create_server((target.hostname, 0), backlog=1024) as listener:
        arguments = listener, (target.hostname, target.port), round_trip_seconds / 2, bytes_per_second
        process = multiprocessing.get_context("fork").Process(
            target=lambda: asyncio.run(_serve_connections(*arguments))
        )
        process.start()
        try:
            yield f"{target.scheme}://{target.hostname}:{listener.getsockname()[1]}"
        finally:
            process.kill()
            process.join()


async def _serve_connections(listener, target_address, delay_seconds, bytes_per_second):
    loop, idle_times = asyncio.get_running_loop(), {False: 0.0, True: 0.0}

    async def relay_segments(reader, writer, is_response):
        segments = deque()
        with suppress(OSError):
            while segment := await reader.read(_SEGMENT_BYTES):
                start_time = max(idle_times[is_response], time.monotonic())
                idle_times[is_response] = start_time + len(segment) / bytes_per_second
                await asyncio.sleep(start_time - time.monotonic())
                segments.append(segment)
                loop.call_later(delay_seconds, lambda: writer.write(segments.popleft()))
                await writer.drain()
        loop.call_later(delay_seconds, writer.close)

    async def relay_connection(reader, writer):
        target_reader, target_writer = await asyncio.open_connection(*target_address, limit=_SEGMENT_BYTES)
        await asyncio.gather(
            relay_segments(reader, target_writer, False), relay_segments(target_reader, writer, True)
        )

    await (await asyncio.start_server(relay_connection, sock=listener, limit=_SEGMENT_BYTES)).serve_forever()


def main():
    from fedmerge import cli

    round_trip_seconds, send_request = float(sys.argv[1]), aiohttp.ClientSession._request

    async def send_delayed_request(*arguments, **options):
        await asyncio.sleep(round_trip_seconds)
        return await send_request(*arguments, **options)

    aiohttp.ClientSession._request = send_delayed_request
    cli.main(sys.argv[2:])


if __name__ == "__main__":
    main()
