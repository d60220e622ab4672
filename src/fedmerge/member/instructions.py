"""The training configuration that applies to a member's round, or to its loaded version."""

from dataclasses import dataclass, field
from typing import Self

from fedmerge.client import Client
from fedmerge.formats.training_config import TrainingConfig


@dataclass(frozen=True)
class Instructions:
    """One revision with the content of its attachments, so that training needs no cluster."""

    revision: TrainingConfig = field(default_factory=TrainingConfig)
    contents: dict[str, bytes] = field(default_factory=dict)

    @classmethod
    def download(cls, client: Client, revision: TrainingConfig) -> Self:
        names = [attachment.name for attachment in revision.attachments]
        return cls(revision, {name: client.get_attachment(name, revision) for name in names})

    def get_attachment(self, name: str) -> bytes:
        return self.contents[self.revision.get_attachment(name).name]
