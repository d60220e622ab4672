"""What a node signs. A statement holds a manifest or a receipt unchanged, so a signature changes no digest.

``federation_id`` separates federations of the same name. ``epoch`` is 0, or the first version number after
the last preceding restore: round numbers can recur after a restore, but not within one epoch.
"""

from typing import Annotated, Literal

from pydantic import Field, NonNegativeInt, PositiveInt

from fedmerge.formats.manifest import Manifest, ManifestRejection
from fedmerge.formats.schema import Digest, Identifier, Schema


class RejectedReceipts(Schema):
    """``digests`` has one entry per upload that got a receipt and was then rejected with ``code``."""

    member: Identifier
    code: str
    digests: tuple[Digest, ...]


class ManifestStatement(Schema):
    """``rejected_receipts`` is outside the manifest, because SDK 0.1.0 refuses a new field in that."""

    kind: Literal["fedmerge manifest"] = "fedmerge manifest"
    federation_id: Digest
    epoch: NonNegativeInt
    manifest: Manifest
    rejected_receipts: tuple[RejectedReceipts, ...] = Field(default=(), exclude_if=lambda items: not items)

    def get_rejected_digests(self, rejection: ManifestRejection) -> tuple[str, ...] | None:
        """Return None if an earlier release recorded ``rejection`` or signed this statement."""
        key = rejection.member, rejection.code
        return next(
            (item.digests for item in self.rejected_receipts if (item.member, item.code) == key), None
        )


class ReceiptStatement(Schema):
    """The cluster accepted the update ``digest`` of ``member`` in ``round``."""

    kind: Literal["fedmerge receipt"] = "fedmerge receipt"
    federation_id: Digest
    epoch: NonNegativeInt
    federation: Identifier
    member: Identifier
    upload_id: str
    round: PositiveInt
    digest: Digest


class Statement(Schema):
    subject: Annotated[ManifestStatement | ReceiptStatement, Field(discriminator="kind")]


class SignedStatement(Schema):
    """``signature`` is the base64 of the DER of an ECDSA signature with SHA-256, over the text ``statement``.

    ``certificate`` is the PEM text of the signing node's certificate, which the cluster CA issued.
    """

    statement: str
    certificate: str
    signature: str


class Evidence(Schema):
    """The file that ``fedmerge evidence export`` writes."""

    format_version: Literal[1] = 1
    statements: tuple[SignedStatement, ...]
