"""A merge's channel ends only if its peer is silent, and then says why."""

import asyncio
import time
from contextlib import asynccontextmanager

import pytest
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from fedmerge.node.executor import channel, messages

pytestmark = pytest.mark.anyio

TIMEOUT_SECONDS = 1.0


@asynccontextmanager
async def open_channel():
    """Yield a reader, and a queue of the peer's writes. An empty one ends the stream."""
    writes = asyncio.Queue()

    async def send_writes(request):
        await (response := web.StreamResponse()).prepare(request)
        while data := await writes.get():
            await response.write(data)
        return response

    application = web.Application()
    application.router.add_get("/", send_writes)
    async with TestClient(TestServer(application)) as client, client.get("/") as response:
        with channel.ChannelReader(response.content, TIMEOUT_SECONDS) as reader:
            yield reader, writes
        writes.put_nowait(b"")


async def test_stall_of_the_readers_own_process_is_no_silence():
    def stall_and_write():
        time.sleep(2 * TIMEOUT_SECONDS)
        writes.put_nowait(b"".join(channel.encode_message(messages.Keepalive())))

    async with open_channel() as (reader, writes):
        asyncio.get_running_loop().call_later(0.01, stall_and_write)
        assert await reader.read_message() == (messages.Keepalive(), {})


async def test_silence_and_the_end_of_the_stream_are_named():
    async with open_channel() as (reader, _):
        with pytest.raises(EOFError, match="silent for 1 s"):
            await reader.read_message()
    async with open_channel() as (reader, writes):
        writes.put_nowait(b"")
        with pytest.raises(EOFError, match="the channel has ended"):
            await reader.read_message()
