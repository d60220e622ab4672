"""An HTTP CONNECT proxy on loopback."""

import http.server
import select
import socket
import threading
from contextlib import contextmanager, suppress


class _TunnelHandler(http.server.BaseHTTPRequestHandler):
    def do_CONNECT(self):
        self.server.targets.append(self.path)
        if self.headers.get("Proxy-Authorization") != self.server.authorization:
            return self.send_error(407)
        if self.path not in self.server.routes:
            return self.send_error(403)
        with suppress(OSError), socket.create_connection(self.server.routes[self.path]) as upstream:
            self.send_response(200)
            self.end_headers()
            peers = {self.connection: upstream, upstream: self.connection}
            while True:
                for source in select.select(list(peers), [], [])[0]:
                    if not (segment := source.recv(2**16)):
                        return None
                    peers[source].sendall(segment)

    def log_message(self, *arguments):
        pass


@contextmanager
def start_proxy(routes, authorization=None, tls_context=None):
    """``routes`` maps each permitted ``host:port`` to an address. ``targets`` records the requests."""
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), _TunnelHandler) as server:
        if tls_context:
            server.socket = tls_context.wrap_socket(
                server.socket, server_side=True, do_handshake_on_connect=False
            )
        server.routes, server.authorization, server.targets = routes, authorization, []
        server.netloc = f"127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
