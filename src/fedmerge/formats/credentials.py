"""The credentials file of a member or of the operator: everything needed to reach one cluster."""

import hashlib
import os
import re
from pathlib import Path
from typing import Annotated, Self

import tomli_w
from pydantic import Field, StringConstraints, model_validator

from fedmerge.formats.files import read_text_file, write_file_durably
from fedmerge.formats.schema import Digest, Identifier, Schema

Endpoint = Annotated[str, StringConstraints(strip_whitespace=True, pattern=r"^https://[^\s/@?#]+/?$")]
Token = Annotated[str, StringConstraints(strip_whitespace=True, pattern=r"^[!-~]{1,512}$")]

SYSTEM_CA = "system"

_ID_COMMENT = re.compile(r"(?m)^\s*# Federation id: ([0-9a-f]{64})\s*$")
_CERTIFICATE_LABEL = "Federation:"


def compute_cluster_id(ca_certificate: str) -> str:
    return hashlib.sha256("".join(ca_certificate.split()).encode()).hexdigest()[:16]


class Credentials(Schema):
    """A member's file names its ``federation`` and ``member``; the operator's file names neither.

    ``endpoints`` are base URLs such as ``https://a.example:8440``. ``ca_certificate`` is the PEM text of the
    cluster's CA, which verifies signatures and TLS, and names the state directory. ``tls_ca`` adds CAs for
    TLS alone, as PEM text or as ``SYSTEM_CA``. ``federation_id`` selects a state directory of its own.
    SDK 0.1.0 refuses that key, so a new file has the id in a comment: ``issuing_federation_id``.
    """

    federation: Identifier | None = None
    federation_id: Digest | None = None
    issuing_federation_id: Digest | None = Field(default=None, exclude=True)
    member: Identifier | None = None
    read_only: bool = Field(default=False, exclude_if=lambda value: not value)
    endpoints: tuple[Endpoint, ...] = Field(min_length=1)
    token: Token = Field(repr=False)
    ca_certificate: str = Field(repr=False)
    tls_ca: str | None = Field(default=None, repr=False)

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Self:
        source = f"The credentials file {path}"
        text = read_text_file(path, "invalid_credentials", source)
        credentials = cls.parse_toml(text, "invalid_credentials", source)
        match = _ID_COMMENT.search(text)
        return credentials.model_copy(update={"issuing_federation_id": match[1]}) if match else credentials

    @property
    def unlabeled_certificate(self) -> str:
        """``ca_certificate`` without the label that ``bind_federation`` appends."""
        return self.ca_certificate.partition(_CERTIFICATE_LABEL)[0]

    def has_same_authority(self, other: Self) -> bool:
        return compute_cluster_id(self.unlabeled_certificate) == compute_cluster_id(
            other.unlabeled_certificate
        )

    def bind_federation(self, federation_id: str, is_name_reused: bool) -> Self:
        """Return these credentials with the id of their federation.

        Earlier SDKs ignore the comment, but name the state directory after the text of ``ca_certificate``.
        So for a reused name the id also follows the certificate, where RFC 7468 permits any text.
        """
        label = f"{_CERTIFICATE_LABEL} {federation_id}\n" if is_name_reused else ""
        certificate = f"{self.unlabeled_certificate.rstrip()}\n{label}"
        return self.model_copy(update={"issuing_federation_id": federation_id, "ca_certificate": certificate})

    def save(self, path: str | os.PathLike[str]) -> None:
        """Write the file atomically and durably, with mode 0600: the cluster keeps only the token's hash."""
        content = tomli_w.dumps(self.model_dump(exclude_none=True), multiline_strings=True)
        if self.issuing_federation_id:
            content += f"# Federation id: {self.issuing_federation_id}\n"
        write_file_durably(Path(path), content.encode())

    @model_validator(mode="after")
    def _check_names(self) -> Self:
        if (self.federation is None) != (self.member is None):
            raise ValueError("federation and member must both be present or both be absent")
        return self
