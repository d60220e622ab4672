"""The cluster's certificate authority. Its key stays with the operator and is in no node's bundle."""

import ipaddress
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Self

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID
from cryptography.x509.verification import PolicyBuilder, Store, VerificationError

from fedmerge.errors import InvalidInputError
from fedmerge.formats.files import write_file_durably
from fedmerge.membership.tls import TlsFiles

_AUTHORITY_LIFETIME = timedelta(days=20 * 365)
_NODE_LIFETIME = timedelta(days=2 * 365)
_CLOCK_SKEW_ALLOWANCE = timedelta(days=1)
_AUTHORITY_NAME = "fedmerge cluster CA"
# A name constraint permits every name of a type that it does not list. No site has one of these.
_PLACEHOLDER_NAME = "fedmerge.invalid"
_PLACEHOLDER_ADDRESSES = (_PLACEHOLDER_NAME, "0.0.0.0")


@dataclass(frozen=True)
class CertificateAuthority:
    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey

    @classmethod
    def create(cls) -> Self:
        key = ec.generate_private_key(ec.SECP256R1())
        usage = x509.KeyUsage(
            digital_signature=False,
            content_commitment=False,
            key_encipherment=False,
            data_encipherment=False,
            key_agreement=False,
            key_cert_sign=True,
            crl_sign=True,
            encipher_only=False,
            decipher_only=False,
        )
        builder = (
            _start_certificate(_create_name(_AUTHORITY_NAME), key, None, _AUTHORITY_LIFETIME)
            .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
            .add_extension(usage, critical=True)
        )
        return cls(builder.sign(key, hashes.SHA256()), key)

    @classmethod
    def load(cls, path: Path) -> Self:
        content = path.read_bytes()
        try:
            key = serialization.load_pem_private_key(content, password=None)
            certificate = x509.load_pem_x509_certificate(content)
        except (TypeError, ValueError):
            message = f"{path} does not hold an unencrypted private key and a certificate in PEM."
            raise InvalidInputError("invalid_authority", message) from None
        if not isinstance(key, ec.EllipticCurvePrivateKey):
            raise InvalidInputError("invalid_authority", f"{path} does not hold an elliptic-curve key.")
        if certificate.public_key() != key.public_key():
            raise InvalidInputError(
                "invalid_authority", f"The key in {path} is not that of its first certificate."
            )
        return cls(certificate, key)

    def save(self, path: Path) -> None:
        write_file_durably(path, _encode_key(self.key) + self.encode_certificate())

    def encode_certificate(self) -> bytes:
        return self.certificate.public_bytes(serialization.Encoding.PEM)

    def encode_constrained_certificate(self, addresses: Iterable[str]) -> bytes:
        """Return a CA certificate with the same key that is valid only for ``addresses`` and subdomains."""
        subtrees = [
            x509.IPAddress(ipaddress.ip_network(name.value)) if isinstance(name, x509.IPAddress) else name
            for name in map(_parse_address, sorted({*addresses, *_PLACEHOLDER_ADDRESSES}))
        ]
        builder = (
            _start_certificate(self.certificate.subject, self.key, self, _AUTHORITY_LIFETIME)
            .add_extension(x509.NameConstraints(subtrees, None), critical=True)
            .add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH]), critical=False)
        )
        for extension in self.certificate.extensions:
            if isinstance(extension.value, x509.BasicConstraints | x509.KeyUsage):
                builder = builder.add_extension(extension.value, critical=True)
        return builder.sign(self.key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)

    def issue_certificate(
        self, name: str, address: str, directory: Path, public_host: str | None = None
    ) -> TlsFiles:
        """Write a new key and a certificate for both hosts, valid for servers and for clients."""
        key = ec.generate_private_key(ec.SECP256R1())
        purposes = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        hosts = [address, public_host] if public_host else [address]
        # Without a DNS name, OpenSSL checks the common name against the constraints for DNS names.
        names = [_parse_address(host) for host in dict.fromkeys([*hosts, *map(get_dns_name, hosts)])]
        certificate = (
            _start_certificate(_create_name(name), key, self, _NODE_LIFETIME)
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(x509.ExtendedKeyUsage(purposes), critical=False)
            .add_extension(x509.SubjectAlternativeName(names), critical=False)
            .sign(self.key, hashes.SHA256())
        )
        self._verify_certificate(certificate, address)
        files = locate_tls_files(directory)
        write_file_durably(files.ca_file, self.encode_certificate())
        write_file_durably(
            files.identity_file, _encode_key(key) + certificate.public_bytes(serialization.Encoding.PEM)
        )
        return files

    def get_key_identifier(self) -> x509.SubjectKeyIdentifier:
        """Another tool can have derived it from the key by another method."""
        try:
            return self.certificate.extensions.get_extension_for_class(x509.SubjectKeyIdentifier).value
        except x509.ExtensionNotFound:
            return x509.SubjectKeyIdentifier.from_public_key(self.key.public_key())

    def _verify_certificate(self, certificate: x509.Certificate, address: str) -> None:
        """A company's CA can be expired, an intermediate one, or limited to other names or purposes."""
        problem = f"The CA {self.certificate.subject.rfc4514_string()!r} cannot certify {address}"
        if self.certificate.issuer != self.certificate.subject:
            raise InvalidInputError("invalid_authority", f"{problem}: it is not self-signed.")
        time = min(datetime.now(UTC), certificate.not_valid_after_utc)
        try:
            PolicyBuilder().store(Store([self.certificate])).time(time).build_client_verifier().verify(
                certificate, []
            )
        except VerificationError as error:
            raise InvalidInputError("invalid_authority", f"{problem}: {error}") from None


def get_dns_name(host: str) -> str:
    """Return a DNS name that every certificate for ``host`` has. HAProxy and nginx match no IP address."""
    return _PLACEHOLDER_NAME if isinstance(_parse_address(host), x509.IPAddress) else host


def read_certificates(path: Path) -> str:
    """Return the certificates in ``path`` as PEM text, without a key or a comment that the file may hold."""
    try:
        certificates = x509.load_pem_x509_certificates(path.read_bytes())
    except ValueError:
        raise InvalidInputError("invalid_authority", f"{path} does not hold a certificate in PEM.") from None
    return "".join(item.public_bytes(serialization.Encoding.PEM).decode() for item in certificates)


def locate_tls_files(directory: Path) -> TlsFiles:
    return TlsFiles(ca_file=directory / "ca.crt", identity_file=directory / "node.pem")


def _create_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _start_certificate(
    name: x509.Name, key: ec.EllipticCurvePrivateKey, issuer: CertificateAuthority | None, lifetime: timedelta
) -> x509.CertificateBuilder:
    """Without ``issuer``, the certificate is that of a new CA."""
    now, identifier = datetime.now(UTC), x509.SubjectKeyIdentifier.from_public_key(key.public_key())
    if issuer and issuer.key is key:
        identifier = issuer.get_key_identifier()
    issuer_identifier = x509.AuthorityKeyIdentifier.from_issuer_subject_key_identifier(
        issuer.get_key_identifier() if issuer else identifier
    )
    return (
        x509.CertificateBuilder()
        .subject_name(name)
        .issuer_name(issuer.certificate.subject if issuer else name)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - _CLOCK_SKEW_ALLOWANCE)
        .not_valid_after(now + lifetime)
        .add_extension(identifier, critical=False)
        .add_extension(issuer_identifier, critical=False)
    )


def _parse_address(address: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(address))
    except ValueError:
        return x509.DNSName(address)


def _encode_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
