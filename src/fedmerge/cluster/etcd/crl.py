"""The certificate revocation list with which a voter refuses retired nodes.

etcd reads the file for each new connection and compares only serial numbers (``checkCRL`` in its package
``transport``). So the node's own key can sign it, and the CA's key stays with the operator.
"""

from collections.abc import Collection
from datetime import UTC, datetime
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.serialization import Encoding

from fedmerge.cluster.certificates import CertificateAuthority
from fedmerge.formats.files import write_file_durably
from fedmerge.membership.tls import format_serial
from fedmerge.node.config import NodeConfig


def ensure_crl_file(config: NodeConfig) -> Path:
    """Without a valid file, etcd refuses every connection."""
    path = config.crl_path
    try:
        # cryptography parses the issuer only on access, but etcd refuses a list with a malformed one.
        x509.load_der_x509_crl(path.read_bytes()).issuer.rfc4514_string()
    except (FileNotFoundError, KeyError, TypeError, ValueError, x509.InvalidVersion):
        config.data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_revoked_serials(config, ())
    return path


def read_revoked_serials(config: NodeConfig) -> set[str]:
    entries = x509.load_der_x509_crl(ensure_crl_file(config).read_bytes())
    return {format_serial(entry.serial_number) for entry in entries}


def write_revoked_serials(config: NodeConfig, serials: Collection[str]) -> None:
    signer, now = CertificateAuthority.load(config.tls.identity_file), datetime.now(UTC)
    entries = [x509.RevokedCertificateBuilder(int(serial, 16), now).build() for serial in serials]
    builder = x509.CertificateRevocationListBuilder(signer.certificate.subject, now, now, [], entries)
    content = builder.sign(signer.key, hashes.SHA256()).public_bytes(Encoding.DER)
    write_file_durably(config.crl_path, content)
