"""The manifest: the public, hash-chained record of one version."""

import hashlib
from typing import Literal

from pydantic import AwareDatetime, NonNegativeInt

from fedmerge.errors import ConflictError
from fedmerge.formats.schema import Digest, Identifier, Schema, StoredDocument, encode_canonical_json
from fedmerge.formats.settings import ALGORITHM_VERSION, MergeSettings


class ManifestInput(Schema):
    member: Identifier
    digest: Digest


class ManifestRejection(Schema):
    """Only the code is public: the message of a rejection can describe the member's model."""

    member: Identifier
    code: str


class Manifest(StoredDocument):
    """Every member reads this, so ``inputs`` is sorted by member name and not in merge order.

    ``parent_digest`` is the ``digest`` of the previous manifest, and ``base_digest`` the model digest of
    ``base_version``. The initial model (version 0, round 0) and a rollback (``restores_version``) have no
    inputs and no objectives.
    """

    format_version: Literal[1] = 1
    federation: Identifier
    version: NonNegativeInt
    round: NonNegativeInt
    published_at: AwareDatetime
    model_digest: Digest
    spec_digest: Digest
    parent_digest: Digest | None = None
    base_version: NonNegativeInt | None = None
    base_digest: Digest | None = None
    restores_version: NonNegativeInt | None = None
    quorum: NonNegativeInt = 0
    inputs: tuple[ManifestInput, ...] = ()
    missing_members: tuple[Identifier, ...] = ()
    rejected_uploads: tuple[ManifestRejection, ...] = ()
    objective: float | None = None
    unaligned_objective: float | None = None
    aligned: bool = False
    settings: MergeSettings
    algorithm_version: int

    def check_replayable(self) -> None:
        """Raise ``ConflictError`` unless this release implements the merge of this version."""
        if self.algorithm_version != ALGORITHM_VERSION:
            raise ConflictError(
                "unsupported_algorithm_version",
                f"Version {self.version} has algorithm_version {self.algorithm_version}; this release "
                f"of fedmerge implements {ALGORITHM_VERSION}.",
            )


def compute_document_digest(document: Schema) -> str:
    """Return the SHA-256 of the canonical JSON of a manifest or a spec."""
    return hashlib.sha256(encode_canonical_json(document)).hexdigest()
