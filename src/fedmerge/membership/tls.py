"""A node's certificate files, and the identity of a peer."""

import ssl
from datetime import datetime
from pathlib import Path

from aiohttp import web
from cryptography import x509

from fedmerge.formats.schema import Schema
from fedmerge.relay.contexts import TlsRole, create_context


def format_serial(serial_number: int) -> str:
    return f"{serial_number:x}"


def get_peer_identity(request: web.Request) -> tuple[str, str]:
    """Return the node name and the serial of the client's certificate."""
    certificate = request.get_extra_info("peercert")
    if certificate is None:
        raise ConnectionResetError("The client closed the connection.")
    name = dict(attributes[0] for attributes in certificate["subject"])["commonName"]
    return name, format_serial(int(certificate["serialNumber"], 16))


class TlsFiles(Schema):
    """``identity_file`` holds the key and the certificate, so that a renewal replaces both atomically."""

    ca_file: Path
    identity_file: Path

    def read_expiry_time(self) -> datetime:
        """Return when the node's certificate or its CA expires. Peers refuse the node after either."""
        certificates = (
            x509.load_pem_x509_certificate(p.read_bytes()) for p in (self.identity_file, self.ca_file)
        )
        return min(certificate.not_valid_after_utc for certificate in certificates)

    def read_serial(self) -> str:
        return format_serial(x509.load_pem_x509_certificate(self.identity_file.read_bytes()).serial_number)

    def create_api_context(self) -> ssl.SSLContext:
        """For the public API, whose callers authenticate with tokens."""
        return self._create_context("api")

    def create_peer_server_context(self) -> ssl.SSLContext:
        """For the internal API, which only holders of a certificate from the cluster CA can reach."""
        return self._create_context("peer_server")

    def create_client_context(self) -> ssl.SSLContext:
        """For requests to other nodes and to etcd."""
        return self._create_context("client")

    def _create_context(self, role: TlsRole) -> ssl.SSLContext:
        return create_context(role, str(self.ca_file), str(self.identity_file))
