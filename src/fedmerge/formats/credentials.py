"""The credentials file of a member or of the operator: everything needed to reach one cluster."""

import os
from pathlib import Path
from typing import Annotated, Self

import tomli_w
from pydantic import Field, StringConstraints, model_validator

from fedmerge.formats.files import write_file_durably
from fedmerge.formats.schema import Digest, Identifier, Schema

Endpoint = Annotated[str, StringConstraints(strip_whitespace=True, pattern=r"^https://[^\s/@?#]+/?$")]
Token = Annotated[str, StringConstraints(strip_whitespace=True, pattern=r"^[!-~]{1,512}$")]


class Credentials(Schema):
    """A member's file names its ``federation`` and ``member``; the operator's file names neither.

    ``endpoints`` are base URLs such as ``https://a.example:8440``, and ``ca_certificate`` is the PEM text of
    the only certificate authority that the client trusts. ``federation_id`` is set if a deleted federation
    had the same name.
    """

    federation: Identifier | None = None
    federation_id: Digest | None = None
    member: Identifier | None = None
    endpoints: tuple[Endpoint, ...] = Field(min_length=1)
    token: Token = Field(repr=False)
    ca_certificate: str = Field(repr=False)

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Self:
        return cls.read_toml_file(Path(path), "invalid_credentials", f"The credentials file {path}")

    def save(self, path: str | os.PathLike[str]) -> None:
        """Write the file atomically and durably, with mode 0600: the cluster keeps only the token's hash."""
        content = tomli_w.dumps(self.model_dump(exclude_none=True), multiline_strings=True)
        write_file_durably(Path(path), content.encode())

    @model_validator(mode="after")
    def _check_names(self) -> Self:
        if (self.federation is None) != (self.member is None):
            raise ValueError("federation and member must both be present or both be absent")
        return self
