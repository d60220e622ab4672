"""The certificate revocation list with which a voter refuses retired nodes.

etcd reads the file for each new connection and compares only serial numbers (``checkCRL`` in its package
``transport``). So the node's own key can sign it, and the CA's key stays with the operator.
A copy of the serials lies outside the data directory, so that a replaced disk revives no certificate.
"""

from collections.abc import Collection, Iterable
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.serialization import Encoding

from fedmerge.cluster.certificates import CertificateAuthority
from fedmerge.errors import IntegrityError
from fedmerge.formats.files import write_file_durably
from fedmerge.membership.records import NodeRecord
from fedmerge.membership.tls import format_serial
from fedmerge.metadata.checksums import STATE_FILE_KEY, append_checksum, verify_checksum
from fedmerge.node.config import NodeConfig
from fedmerge.protocol.node_messages import CertificateSerials


def ensure_crl_file(config: NodeConfig) -> Path:
    """Without a valid file, etcd refuses every connection."""
    path = config.crl_path
    try:
        # cryptography parses the issuer only on access, but etcd refuses a list with a malformed one.
        x509.load_der_x509_crl(path.read_bytes()).issuer.rfc4514_string()
    except (FileNotFoundError, KeyError, TypeError, ValueError, x509.InvalidVersion):
        config.data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_revoked_serials(config, _read_copy(config))
    return path


def select_revoked_serials(nodes: Iterable[NodeRecord], voting_urls: Collection[str] = ()) -> set[str]:
    """Omit a retired node with one of ``voting_urls``, because the quorum can need it until its removal."""
    serials: set[str] = set()
    for node in nodes:
        is_accepted = node.is_member or (node.etcd_url or node.candidate_url) in voting_urls
        serials.update(node.revoked_serials if is_accepted else node.known_serials)
    return serials


def update_revoked_serials(config: NodeConfig, serials: set[str]) -> None:
    if serials != read_revoked_serials(config):
        write_revoked_serials(config, serials)
    if serials != _read_copy(config):
        content = CertificateSerials(serials=tuple(sorted(serials))).model_dump_json().encode()
        with suppress(OSError):  # The next call tries again.
            write_file_durably(_get_copy_path(config), append_checksum(STATE_FILE_KEY, content))


def read_revoked_serials(config: NodeConfig) -> set[str]:
    entries = x509.load_der_x509_crl(ensure_crl_file(config).read_bytes())
    return {format_serial(entry.serial_number) for entry in entries}


def write_revoked_serials(config: NodeConfig, serials: Collection[str]) -> None:
    signer, now = CertificateAuthority.load(config.tls.identity_file), datetime.now(UTC)
    entries = [x509.RevokedCertificateBuilder(int(serial, 16), now).build() for serial in serials]
    builder = x509.CertificateRevocationListBuilder(signer.certificate.subject, now, now, [], entries)
    content = builder.sign(signer.key, hashes.SHA256()).public_bytes(Encoding.DER)
    write_file_durably(config.crl_path, content)


def _read_copy(config: NodeConfig) -> set[str]:
    with suppress(OSError, IntegrityError, ValueError):
        content = verify_checksum(STATE_FILE_KEY, _get_copy_path(config).read_bytes())
        return set(CertificateSerials.decode_stored(content).serials)
    return set()


def _get_copy_path(config: NodeConfig) -> Path:
    return config.revocation_file.with_name("revoked-serials.json")
