"""The main function of a relay process. It imports only the standard library, and so starts quickly.

Standard input is a socket on which the node sends one message per connection: JSON with the ``TlsRole`` and
the server's host name, and the descriptors of the tunnel's two sockets. Its end also ends this process.
"""

import json
import selectors
import signal
import socket
import ssl
import sys
import time
from collections.abc import Mapping

from fedmerge.relay.contexts import TLS_ROLES, TlsRole, create_context
from fedmerge.relay.tunnel import Tunnel

_MAX_MESSAGE_BYTES = 4096
_FLUSH_TIMEOUT_SECONDS = 0.25


def main(ca_path: str, identity_path: str) -> None:
    # The node handles the signals to its process group, and finishes its requests first.
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.SIG_IGN)
    contexts = {role: create_context(role, ca_path, identity_path) for role in TLS_ROLES}
    control, selector = socket.socket(fileno=sys.stdin.fileno()), selectors.DefaultSelector()
    selector.register(control, selectors.EVENT_READ)
    while control in selector.get_map():
        for key, events in selector.select():
            if key.fileobj is control:
                _receive_connection(control, selector, contexts)
            else:
                key.data.handle_events(key.fileobj, events)
    # The kernel would also still send the last responses of a node that has ended.
    deadline = time.monotonic() + _FLUSH_TIMEOUT_SECONDS
    while time.monotonic() < deadline and (ready := selector.select(0)):
        for key, events in ready:
            key.data.handle_events(key.fileobj, events)


def _receive_connection(
    control: socket.socket, selector: selectors.BaseSelector, contexts: Mapping[TlsRole, ssl.SSLContext]
) -> None:
    message, descriptors, _, _ = socket.recv_fds(control, _MAX_MESSAGE_BYTES, 2)
    sockets = [socket.socket(fileno=descriptor) for descriptor in descriptors]
    if not message:
        selector.unregister(control)
    elif len(sockets) == 2:
        role, server_hostname = json.loads(message)
        Tunnel(selector, sockets[0], sockets[1], contexts[role], server_hostname)
    else:  # This process is at its limit of open files.
        for connection in sockets:
            connection.close()


if __name__ == "__main__":
    main(*sys.argv[1:])
