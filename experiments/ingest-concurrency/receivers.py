"""Three ways for a node to receive 16 MiB chunks over TLS and hash them.

See journal/design/ingest-concurrency.md.

The disk is left out, so that the result is the limit that the design itself sets.
Run: PYTHONPATH=. python experiments/ingest-concurrency/receivers.py
"""

import asyncio
import hashlib
import multiprocessing
import os
import socket
import tempfile
import threading
import time
from http.client import HTTPSConnection, parse_headers
from pathlib import Path

import numpy as np
import uvloop
from aiohttp import web

from benchmarks.transfer import read_cpu_seconds
from fedmerge.cluster.certificates import CertificateAuthority
from fedmerge.storage.streams import StreamScheduler

CHUNK_BYTES = 16 * 2**20
SENDER_COUNT = 16
CHUNKS_PER_SENDER = 16


def serve_with_event_loop(listener, tls):
    async def receive_chunk(request):
        payload = await streams.read_payload(request.content, CHUNK_BYTES, "A chunk")
        await asyncio.to_thread(hashlib.sha256, payload)
        return web.Response(status=204)

    streams = StreamScheduler(60)
    application = web.Application()
    application.router.add_put("/", receive_chunk)
    context = tls.create_api_context()
    loop = uvloop.new_event_loop()
    web.run_app(application, sock=listener, ssl_context=context, loop=loop, print=None, read_bufsize=2**20)


def serve_with_threads(listener, tls):
    def receive_chunks(connection):
        with context.wrap_socket(connection, server_side=True) as stream, stream.makefile("rb") as reader:
            while reader.readline():
                parse_headers(reader)
                payload = np.empty(CHUNK_BYTES, np.uint8).data
                reader.readinto(payload)
                hashlib.sha256(payload)
                stream.sendall(b"HTTP/1.1 204 No Content\r\n\r\n")

    context = tls.create_api_context()
    while True:
        threading.Thread(target=receive_chunks, args=(listener.accept()[0],), daemon=True).start()


def send_chunks(port, tls):
    payload = os.urandom(2**20) * (CHUNK_BYTES // 2**20)
    connection = HTTPSConnection("127.0.0.1", port, context=tls.create_client_context())
    for _ in range(CHUNKS_PER_SENDER):
        connection.request("PUT", "/", payload)
        response = connection.getresponse()
        response.read()
        assert response.status == 204


def measure_receiver(serve, process_count, tls):
    context = multiprocessing.get_context("fork")
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(process_count)]
    ports = [listener.getsockname()[1] for listener in listeners]
    servers = [context.Process(target=serve, args=(listener, tls), daemon=True) for listener in listeners]
    senders = [
        context.Process(target=send_chunks, args=(ports[index % process_count], tls))
        for index in range(SENDER_COUNT)
    ]
    start_time = time.monotonic()
    for process in (*servers, *senders):
        process.start()
    for sender in senders:
        sender.join()
        assert sender.exitcode == 0
    seconds = time.monotonic() - start_time
    cpu_seconds = read_cpu_seconds([f"/proc/{server.pid}/stat" for server in servers])
    for server in servers:
        server.kill()
    gigabytes = SENDER_COUNT * CHUNKS_PER_SENDER * CHUNK_BYTES / 1e9
    rates = f"{1000 * gigabytes / seconds:.0f} MB/s, {cpu_seconds / gigabytes:.2f} CPU s/GB"
    print(f"{serve.__name__} x {process_count}: {rates}", flush=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        files = CertificateAuthority.create().issue_certificate("node", "127.0.0.1", Path(directory))
        for count in (1, 2, 4):
            measure_receiver(serve_with_event_loop, count, files)
        measure_receiver(serve_with_threads, 1, files)
