"""The kernel's measurements of a TCP connection. Unlike a request's duration, they omit the node's load."""

import socket
import struct
import sys
from contextlib import suppress
from typing import NamedTuple

_TCP_INFO = struct.Struct("8xI40xI92xI")  # tcpi_rto, tcpi_last_data_recv and tcpi_min_rtt of linux/tcp.h.


class TcpState(NamedTuple):
    retransmission_seconds: float
    idle_seconds: float
    min_round_trip_seconds: float


def read_tcp_state(connection: object) -> TcpState | None:
    """Return None unless ``connection`` is an open socket on Linux."""
    if sys.platform == "linux" and isinstance(connection, socket.socket):
        with suppress(OSError, struct.error):
            content = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
            retransmission_microseconds, idle_milliseconds, round_trip_microseconds = _TCP_INFO.unpack(
                content
            )
            return TcpState(
                retransmission_microseconds / 1e6, idle_milliseconds / 1e3, round_trip_microseconds / 1e6
            )
    return None
