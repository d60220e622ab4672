"""The JSON documents of the off-site archive."""

from typing import Annotated, Literal, Self

from pydantic import AwareDatetime, Field, HttpUrl, StringConstraints, model_validator

from fedmerge.formats.schema import Digest, Schema, StoredDocument

_URL_PATTERN = r"^(file:///|s3://[a-z0-9][a-z0-9.-]+(/|$))[^?#\x00]*$"


class S3Access(StoredDocument):
    """Without ``endpoint_url``, the server is Amazon's."""

    access_key_id: str = Field(min_length=1)
    secret_access_key: str = Field(min_length=1, repr=False)
    endpoint_url: HttpUrl | None = None
    region: str = Field(default="us-east-1", pattern=r"^[A-Za-z0-9-]+$")


class ArchiveSettings(StoredDocument):
    """``key`` is the AES-256 key in hexadecimal. ``url`` is ``file:///PATH`` or ``s3://BUCKET/PREFIX``."""

    url: Annotated[str, StringConstraints(pattern=_URL_PATTERN, max_length=512)]
    key: Digest = Field(repr=False)
    s3: S3Access | None = None

    @property
    def location(self) -> tuple[str, HttpUrl | None]:
        return self.url, self.s3.endpoint_url if self.s3 else None

    @model_validator(mode="after")
    def _check_access(self) -> Self:
        if self.url.startswith("s3:") != (self.s3 is not None):
            raise ValueError("s3 must be set exactly for an s3:// url")
        return self


class ArchiveConfiguration(ArchiveSettings):
    """Without ``abandons_data``, the request is refused if the archive has changes that the cluster lacks."""

    abandons_data: Literal[True] | None = Field(default=None, exclude_if=lambda value: value is None)


class ArchiveStatus(Schema):
    """The archive has everything that was confirmed before ``complete_until``. ``error`` is why it lags.

    ``offloaded_object_count`` inputs and files of versions have left the nodes, and are only in the archive.
    """

    url: str
    complete_until: AwareDatetime | None
    lag_seconds: float
    pending_object_count: int
    pending_bytes: int
    offloaded_object_count: int
    error: str | None


class ArchiveDisabling(Schema):
    """Without ``abandons_data``, the request is refused while only the archive has some object."""

    abandons_data: bool = False


class ArchiveVerificationRequest(Schema):
    """``after`` is the ``next_after`` of the previous page. The first page also verifies the metadata."""

    after: str = Field(default="", max_length=128)


class ArchiveVerification(Schema):
    """``problems`` describe the missing and damaged files. The cluster rewrites those that it can."""

    verified_object_count: int
    verified_bytes: int
    problems: tuple[str, ...]
    unrepaired_object_count: int
    next_after: str | None
