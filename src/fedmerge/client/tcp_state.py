"""The kernel's measurements of a TCP connection. Unlike a request's duration, they omit the node's load."""

import socket
import struct
import sys
from contextlib import suppress
from typing import NamedTuple

# Of linux/tcp.h: tcpi_rto, snd_mss, last_data_recv, total_retrans, bytes_acked, bytes_received and min_rtt.
_TCP_INFO = struct.Struct("8xI4xI32xI44xI16xQQ12xI")
_OUT_OF_ORDER_COUNT = struct.Struct("224xI")  # tcpi_rcv_ooopack, from Linux 5.4 on.


class TcpState(NamedTuple):
    """``byte_count`` and ``lost_segment_count`` are totals of both directions.

    A receiver sees a loss only as segments out of order, so ``lost_segment_count`` is an upper bound.
    """

    retransmission_seconds: float
    idle_seconds: float
    min_round_trip_seconds: float
    segment_bytes: int
    byte_count: int
    lost_segment_count: int


def _parse_tcp_info(content: bytes) -> TcpState:
    timeout_us, segment_bytes, idle_ms, lost_count, sent_bytes, received_bytes, round_trip_us = (
        _TCP_INFO.unpack_from(content)
    )
    if len(content) >= _OUT_OF_ORDER_COUNT.size:
        lost_count += _OUT_OF_ORDER_COUNT.unpack_from(content)[0]
    else:
        lost_count += received_bytes // segment_bytes
    byte_count = sent_bytes + received_bytes
    return TcpState(
        timeout_us / 1e6, idle_ms / 1e3, round_trip_us / 1e6, segment_bytes, byte_count, lost_count
    )


def read_tcp_state(connection: object) -> TcpState | None:
    """Return None unless ``connection`` is an open socket on Linux."""
    if sys.platform == "linux" and isinstance(connection, socket.socket):
        with suppress(OSError, struct.error):
            return _parse_tcp_info(
                connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _OUT_OF_ORDER_COUNT.size)
            )
    return None
