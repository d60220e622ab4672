"""TLS contexts. A node has one certificate, which it presents both as a server and as a client."""

import ssl
from typing import Literal, get_args

TlsRole = Literal["api", "peer_server", "client"]
TLS_ROLES: tuple[TlsRole, ...] = get_args(TlsRole)


def create_context(role: TlsRole, ca_path: str, identity_path: str) -> ssl.SSLContext:
    purpose = ssl.Purpose.SERVER_AUTH if role == "client" else ssl.Purpose.CLIENT_AUTH
    context = ssl.create_default_context(purpose, cafile=ca_path)
    context.load_cert_chain(identity_path)
    if role != "client":
        context.num_tickets = 0  # No client resumes a session, and tickets are a third of a handshake's time.
    if role == "peer_server":
        context.verify_mode = ssl.CERT_REQUIRED
    return context
