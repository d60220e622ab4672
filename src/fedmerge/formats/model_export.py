"""The description of a model that a member has exported for its stores, and the files beside it."""

import os
from pathlib import Path
from typing import Literal, Self

from pydantic import Field

from fedmerge.errors import IntegrityError, InvalidInputError
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.files import read_text_file
from fedmerge.formats.schema import Digest, Identifier, Schema
from fedmerge.formats.training_config import Config

DESCRIPTION_NAME = "fedmerge.json"
EVIDENCE_NAME = "fedmerge-evidence.json"
MODEL_NAME = "model.safetensors"
UNMERGED_MODEL_NAME = "fedmerge-model.safetensors"
"""Holds the published bytes if ``MODEL_NAME`` has that model as ``save_pretrained`` writes it."""
MODEL_CONFIG_NAME = "config.json"


class OperatingPoint(Schema):
    """A prediction is accepted if its softmax probability, in float64, is at least ``threshold``.

    Of the held-out samples, ``false_rejection_rate`` are not accepted, and ``accepted_error_rate`` of the
    others are misclassified. ``false_acceptance_rate`` is the accepted share of the unknown samples.
    """

    threshold: float
    false_rejection_rate: float
    false_acceptance_rate: float
    accepted_error_rate: float


class UnknownThreshold(OperatingPoint):
    """With the source ``masked_classes``, an unknown sample is a held-out one without its class's logit."""

    known_sample_count: int
    unknown_sample_count: int
    unknown_source: Literal["unknown_loader", "masked_classes"]
    alternatives: tuple[OperatingPoint, ...]


class ModelExport(Schema):
    """``model_file`` has the published bytes. ``files`` has the SHA-256 of every other file, and of that."""

    format_version: Literal[1] = 1
    federation: Identifier
    version: int
    refitted_by: int | None
    status: str
    manifest_digest: Digest
    model_file: Identifier = MODEL_NAME
    class_names: tuple[str | None, ...] | None
    retired_class_names: tuple[str, ...]
    training_config_revision: int
    training_config: Config
    unknown_threshold: UnknownThreshold | None
    files: dict[Identifier, Digest] = Field(default_factory=dict)

    @classmethod
    def load(cls, directory: str | os.PathLike[str]) -> Self:
        path = Path(directory, DESCRIPTION_NAME)
        if not path.is_file():
            raise InvalidInputError(
                "invalid_export", f"{directory} has no {DESCRIPTION_NAME}; expected a result of export_model."
            )
        text = read_text_file(path, "invalid_export", str(path))
        return cls.parse_document(text, "invalid_export", str(path), is_stored=True)

    def check_files(self, directory: Path) -> None:
        for name, digest in self.files.items():
            if not (path := directory / name).is_file() or compute_file_digest(path) != digest:
                message = f"{path} is missing, or does not have the SHA-256 {digest} of {DESCRIPTION_NAME}."
                raise IntegrityError("digest_mismatch", message)
