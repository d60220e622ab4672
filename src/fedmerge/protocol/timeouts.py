"""The timeouts that the SDK and the nodes must agree on."""

import socket
import sys
from contextlib import suppress

UPLOAD_STALL_TIMEOUT_SECONDS = 120
"""How long an upload may carry no byte.

Closing its connection discards the unfinished chunk. TCP doubles the interval between retransmissions, so an
outage stalls a connection for up to twice its length.
"""

_TCP_RTO_MAX_MS = 44  # Of linux/tcp.h. The socket module lacks it.
_MAX_RETRANSMISSION_MILLISECONDS = 10_000  # Far above the round trip of a link with a full queue.


def limit_retransmission_interval(connection: socket.socket) -> None:
    """Make the connection resume soon after an outage, if the kernel has the option (Linux 6.15)."""
    if sys.platform == "linux":
        with suppress(OSError):
            connection.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MAX_MS, _MAX_RETRANSMISSION_MILLISECONDS)
