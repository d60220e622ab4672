"""The manifest: the public, hash-chained record of one version."""

import hashlib
from typing import Literal

from pydantic import AwareDatetime, Field, NonNegativeInt, PositiveInt

from fedmerge.formats.schema import Digest, Identifier, Schema, StoredDocument, encode_canonical_json
from fedmerge.formats.settings import MergeSettings
from fedmerge.formats.side_outputs import FileKind

RARE_CHANGE_CODE = "rare_change"
"""Fewer than three inputs changed a row of a hidden layer, so the merge kept the base's."""


class ManifestInput(Schema):
    member: Identifier
    digest: Digest


class ManifestRejection(Schema):
    """The message of a rejection is not public, because it can describe the member's model."""

    member: Identifier
    code: str


class Manifest(StoredDocument):
    """Every member reads this, so ``inputs`` is sorted by member name and not in merge order.

    ``parent_digest`` is the ``digest`` of the previous manifest, and ``base_digest`` the model digest of
    ``base_version``. The initial model (version 0, round 0) and a rollback (``restores_version``) have no
    inputs and no objectives. ``carried_inputs`` are earlier updates of absent members that the merge used.
    ``mean_step_digest`` and ``refitted_classifier_digest`` are the SHA-256 of the merge's side outputs, if it
    has them. The refitted classifier belongs to the model ``base_digest``, not to ``model_digest``.
    ``model_change_digest`` is that of the side output from which a holder of the base builds the model.
    ``noise_variance`` is that of the merge request. The base counts in the objective as one more input with
    ``base_weight``. ``withheld_code`` is the reason for which the merge left out some rows of its inputs.

    The first version after a loss of metadata has ``first_lost_version``. The numbers from there to its own
    belong to no version of this chain.

    ``format_version`` is 2 from a federation's first manifest with a field that release 0.1.0 lacks. Readers
    of format 2 preserve unknown fields, so further optional fields do not change it.
    """

    format_version: Literal[1, 2] = 1
    federation: Identifier
    version: NonNegativeInt
    round: NonNegativeInt
    published_at: AwareDatetime
    model_digest: Digest
    mean_step_digest: Digest | None = Field(default=None, exclude_if=lambda value: value is None)
    refitted_classifier_digest: Digest | None = Field(default=None, exclude_if=lambda value: value is None)
    model_change_digest: Digest | None = Field(default=None, exclude_if=lambda value: value is None)
    spec_digest: Digest
    reference_inputs_digest: Digest | None = Field(default=None, exclude_if=lambda value: value is None)
    parent_digest: Digest | None = None
    base_version: NonNegativeInt | None = None
    base_digest: Digest | None = None
    restores_version: NonNegativeInt | None = None
    first_lost_version: PositiveInt | None = Field(default=None, exclude_if=lambda value: value is None)
    quorum: NonNegativeInt = 0
    inputs: tuple[ManifestInput, ...] = ()
    carried_inputs: tuple[ManifestInput, ...] = Field(default=(), exclude_if=lambda inputs: not inputs)
    noise_variance: float = Field(default=0.0, ge=0, exclude_if=lambda value: not value)
    input_scale: float | None = Field(default=None, gt=0, exclude_if=lambda value: value is None)
    missing_members: tuple[Identifier, ...] = ()
    rejected_uploads: tuple[ManifestRejection, ...] = ()
    objective: float | None = None
    unaligned_objective: float | None = None
    base_weight: float = Field(default=0.0, ge=0, le=1, exclude_if=lambda value: not value)
    withheld_code: str | None = Field(default=None, exclude_if=lambda value: value is None)
    aligned: bool = False
    settings: MergeSettings
    algorithm_version: int

    @property
    def parent_version(self) -> int:
        """The number of the previous manifest, if there is a ``parent_digest``."""
        return (self.first_lost_version or self.version) - 1

    def get_file_digest(self, kind: FileKind) -> str | None:
        digest: str | None = getattr(self, f"{kind}_digest")
        return digest


def compute_document_digest(document: Schema) -> str:
    """Return the SHA-256 of the canonical JSON of ``document``."""
    return hashlib.sha256(encode_canonical_json(document)).hexdigest()
