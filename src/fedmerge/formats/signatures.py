"""Signs statements with a node's TLS key, and verifies them against the cluster CA.

TLS never signs a JSON document, so a signature of one protocol is not valid in the other. Validity periods
are not checked: the signer would choose the time of the signature, and evidence must outlast a certificate.
"""

import base64
from collections.abc import Sequence
from contextlib import suppress

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from fedmerge.errors import IntegrityError, InvalidInputError
from fedmerge.formats.schema import encode_canonical_json
from fedmerge.formats.statements import ManifestStatement, ReceiptStatement, SignedStatement, Statement

_ALGORITHM = ec.ECDSA(hashes.SHA256())


class Signer:
    """``identity`` is the content of a ``node.pem``."""

    def __init__(self, identity: bytes) -> None:
        key = serialization.load_pem_private_key(identity, password=None)
        assert isinstance(key, ec.EllipticCurvePrivateKey), "the cluster CA issues no other key"
        self._key = key
        self._certificate = x509.load_pem_x509_certificate(identity).public_bytes(serialization.Encoding.PEM)

    def sign_statement(self, subject: ManifestStatement | ReceiptStatement) -> SignedStatement:
        content = encode_canonical_json(Statement(subject=subject))
        return SignedStatement(
            statement=content.decode(),
            certificate=self._certificate.decode(),
            signature=base64.b64encode(self._key.sign(content, _ALGORITHM)).decode(),
        )


class Verifier:
    """Trusts the nodes of each CA in ``ca_certificates``, which are PEM texts."""

    def __init__(self, ca_certificates: Sequence[str]) -> None:
        try:
            self._authorities = [
                authority
                for text in ca_certificates
                for authority in x509.load_pem_x509_certificates(text.encode())
            ]
        except ValueError:
            raise InvalidInputError("invalid_authority", "A CA certificate is not valid PEM text.") from None

    def verify_statement(self, signed: SignedStatement, source: str) -> ManifestStatement | ReceiptStatement:
        try:
            certificate = x509.load_pem_x509_certificate(signed.certificate.encode())
            key = certificate.public_key()
            if not isinstance(key, ec.EllipticCurvePublicKey):
                raise InvalidSignature
            key.verify(base64.b64decode(signed.signature), signed.statement.encode(), _ALGORITHM)
        except (InvalidSignature, UnsupportedAlgorithm, ValueError, x509.InvalidVersion):
            message = f"{source} has a statement that does not match its signature."
            raise IntegrityError("invalid_signature", message) from None
        for authority in self._authorities:
            with suppress(InvalidSignature, UnsupportedAlgorithm, ValueError, TypeError):
                certificate.verify_directly_issued_by(authority)
                break
        else:
            raise IntegrityError(
                "untrusted_signer",
                f"{source} has a statement of a node whose certificate no trusted CA issued. Evidence from "
                "before `cluster replace-authority` needs the earlier CA certificate too.",
            )
        return Statement.parse_document(signed.statement, "invalid_evidence", source, is_stored=True).subject
