"""Blocking messages between a node and its own task processes, over a Unix socket pair."""

import pickle
import socket
import struct
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from fedmerge.merge.graph import Arrays
from fedmerge.node.executor.job import ChunkReference
from fedmerge.storage.checksums import SegmentChecksums

MAX_DESCRIPTOR_COUNT = 250  # Per message. Linux allows 253.
_SIZE = struct.Struct("<Q")
_ALIGNMENT_BYTES = 64  # An int16 product takes 14% longer if the loads of its operand span cache lines.


@dataclass(frozen=True)
class ChunkRequest:
    """The reply maps this chunk, and the task's following ones that are open already, to their content.

    That is an array of its bytes, or a ``FileContent``. The descriptors of the files are in that order.
    """

    chunk: ChunkReference


@dataclass(frozen=True)
class FileContent:
    """With ``is_in_memory``, a map of the file occupies memory that the kernel cannot reclaim."""

    checksums: SegmentChecksums
    is_in_memory: bool


@dataclass(frozen=True)
class ResultRequest:
    key: str


@dataclass(frozen=True)
class TaskOutcome:
    result: Arrays | Exception


def send_object(connection: socket.socket, value: object, descriptors: Sequence[int] = ()) -> None:
    """Send ``value`` and duplicates of ``descriptors``. Copying large arrays releases the GIL."""
    parts: list[memoryview] = []

    def keep_in_band(buffer: pickle.PickleBuffer) -> bool:
        if buffer.raw().nbytes < 2**16:
            return True
        parts.append(buffer.raw())
        return False

    body = pickle.dumps(value, 5, buffer_callback=keep_in_band)
    header = pickle.dumps((body, [len(part) for part in parts]))
    socket.send_fds(connection, [_SIZE.pack(len(header))], descriptors)
    parts.insert(0, memoryview(header))
    # One call for many small parts, because each call waits for the GIL again.
    sent_bytes = connection.sendmsg(parts[:MAX_DESCRIPTOR_COUNT])
    for part in parts:
        if sent_bytes < len(part):
            connection.sendall(part[sent_bytes:])
        sent_bytes = max(sent_bytes - len(part), 0)


def receive_object(connection: socket.socket) -> tuple[Any, list[int]]:
    """Return a value, and descriptors that the caller must close. Raise ``ConnectionError`` at the end."""
    prefix, descriptors, _, _ = socket.recv_fds(connection, _SIZE.size, MAX_DESCRIPTOR_COUNT)
    [header_size] = _SIZE.unpack(prefix + _receive_bytes(connection, _SIZE.size - len(prefix)))
    body, sizes = pickle.loads(_receive_bytes(connection, header_size))
    value = pickle.loads(body, buffers=[_receive_bytes(connection, size) for size in sizes])
    return value, descriptors


def _receive_bytes(connection: socket.socket, size: int) -> memoryview:
    padded = np.empty(size + _ALIGNMENT_BYTES, np.uint8)
    buffer = remaining = padded[-padded.ctypes.data % _ALIGNMENT_BYTES :][:size].data
    while remaining:
        count = connection.recv_into(remaining, 0, socket.MSG_WAITALL)
        if not count:
            raise ConnectionResetError("The other process closed the connection.")
        remaining = remaining[count:]
    return buffer
