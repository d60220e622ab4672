"""The JSON documents that read and change a federation's training configuration."""

from pydantic import Base64Bytes, Field, NonNegativeInt

from fedmerge.formats.schema import Identifier, Schema
from fedmerge.formats.training_config import Config


class ChangeTrainingConfig(Schema):
    """``config`` replaces the whole object. ``attachments`` are added or replaced by name, in base64."""

    config: Config | None = None
    attachments: dict[Identifier, Base64Bytes] = Field(default_factory=dict)
    detached_names: tuple[Identifier, ...] = ()


class TrainingConfigQuery(Schema):
    """Selects a revision by its number, or the one of a round or of a version's round.

    The default is the revision of the round that accepts the next upload.
    """

    revision: NonNegativeInt | None = None
    round: NonNegativeInt | None = None
    version: NonNegativeInt | None = None
