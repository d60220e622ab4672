"""A TCP relay on loopback that stands for a member's network link to one node. TLS passes through it."""

import math
import socket
import threading
import time
from collections import Counter
from contextlib import suppress
from urllib.parse import urlsplit

from fedmerge.formats.credentials import Credentials


class Link:
    """The attributes may be changed at any time.

    ``bytes_per_second`` is shared by all connections. ``should_drop(link, is_response)`` runs before each
    segment is relayed; a true result discards the segment and closes every connection. A segment above
    ``max_segment_bytes`` stalls its direction of one connection, as a packet above the path's MTU does.
    ``bulk_bytes_per_second`` limits each segment above 8 KiB, so transfers are slow while heartbeats pass.
    ``on_request_segment(byte_count)`` follows each request segment, and delays only that connection. It gets
    the connection's request bytes since its last response segment.
    """

    def __init__(self, target_url):
        target = urlsplit(target_url)
        self.bytes_per_second = self.bulk_bytes_per_second = None
        self.max_segment_bytes = math.inf
        self.should_drop = lambda link, is_response: False
        self.request_byte_count = self.response_byte_count = self.drop_count = 0
        self.on_request_segment = lambda byte_count: None
        self._unanswered_byte_counts = Counter()
        self._target_address = (target.hostname, target.port)
        self._listener = socket.create_server((target.hostname, 0))
        self._connections = []
        self._lock = threading.Lock()
        self.url = f"https://{target.hostname}:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()
        self._close_connections()

    def _accept_connections(self):
        with suppress(OSError):
            while True:
                member = self._listener.accept()[0]
                node = socket.create_connection(self._target_address)
                self._connections += [member, node]
                for arguments in ((member, node, False), (node, member, True)):
                    threading.Thread(target=self._relay_segments, args=arguments, daemon=True).start()

    def _relay_segments(self, source, destination, is_response):
        with suppress(OSError):
            while segment := source.recv(2**18):
                if len(segment) > self.max_segment_bytes:
                    return
                with self._lock:
                    if source not in self._connections:
                        break
                    if self.should_drop(self, is_response):
                        self.drop_count += 1
                        self._close_connections()
                        break
                    if is_response:
                        self.response_byte_count += len(segment)
                        del self._unanswered_byte_counts[destination]
                    else:
                        self.request_byte_count += len(segment)
                        self._unanswered_byte_counts[source] += len(segment)
                    if self.bytes_per_second:
                        time.sleep(len(segment) / self.bytes_per_second)
                self._send_segment(destination, segment)
                if not is_response:
                    self.on_request_segment(self._unanswered_byte_counts[source])
        with suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)
        source.close()

    def _send_segment(self, destination, segment):
        if not self.bulk_bytes_per_second or len(segment) <= 2**13:
            destination.sendall(segment)
            return
        for start in range(0, len(segment), 2**10):
            destination.sendall(segment[start : start + 2**10])
            time.sleep(2**10 / self.bulk_bytes_per_second)

    def _close_connections(self):
        connections, self._connections = self._connections, []
        for connection in connections:
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def drop_periodically(interval_bytes):
    """Return a ``should_drop`` that drops the link whenever it has carried another ``interval_bytes``."""
    return lambda link, _: (
        link.request_byte_count + link.response_byte_count >= (link.drop_count + 1) * interval_bytes
    )


def write_config_with_endpoints(config_path, endpoints):
    """Write a copy of a credentials file that lists only ``endpoints``, and return its path."""
    path = config_path.with_suffix(".relayed")
    Credentials.load(config_path).model_copy(update={"endpoints": tuple(endpoints)}).save(path)
    return path
