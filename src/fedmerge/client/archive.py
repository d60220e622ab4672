"""The operator's side of the off-site archive."""

import os
import secrets
from collections.abc import Iterator
from pathlib import Path

from fedmerge.client.operator import OperatorClient
from fedmerge.errors import InvalidInputError
from fedmerge.formats.files import read_text_file, write_file_durably
from fedmerge.protocol.archive_messages import (
    ArchiveConfiguration,
    ArchiveDisabling,
    ArchiveSettings,
    ArchiveStatus,
    ArchiveVerification,
    ArchiveVerificationRequest,
)

# By field of ``S3Access``, in the order of precedence.
_S3_VARIABLES = {
    "access_key_id": ("AWS_ACCESS_KEY_ID",),
    "secret_access_key": ("AWS_SECRET_ACCESS_KEY",),
    "endpoint_url": ("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"),
    "region": ("AWS_REGION", "AWS_DEFAULT_REGION"),
}


def load_settings(url: str, key_path: Path, creates_key: bool = False) -> ArchiveSettings:
    """Take the S3 credentials from the environment. With ``creates_key``, create an absent ``key_path``."""
    fields: dict[str, object] = {"url": url}
    if url.startswith("s3://"):
        values = {
            field: next(filter(None, map(os.getenv, names)), None) for field, names in _S3_VARIABLES.items()
        }
        if not (values["access_key_id"] and values["secret_access_key"]):
            message = f"{url} needs the environment variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY."
            raise InvalidInputError("invalid_archive", message)
        fields["s3"] = {field: value for field, value in values.items() if value}
    elif not url.startswith("file:///"):
        message = f"The archive's URL is {url[:200]!r}; expected s3://BUCKET/PREFIX or file:///ABSOLUTE/PATH."
        raise InvalidInputError("invalid_archive", message)
    is_new = creates_key and not key_path.exists()
    key = (
        secrets.token_hex(32)
        if is_new
        else read_text_file(key_path, "invalid_archive", str(key_path)).strip().lower()
    )
    settings = ArchiveSettings.parse_document(
        fields | {"key": key}, "invalid_archive", f"The archive with the key file {key_path}"
    )
    if is_new:
        write_file_durably(key_path, f"{key}\n".encode())
    return settings


class ArchiveClient:
    def __init__(self, client: OperatorClient) -> None:
        self._transport = client.transport

    def configure_archive(self, settings: ArchiveSettings, abandons_data: bool = False) -> None:
        request = ArchiveConfiguration(**dict(settings), abandons_data=abandons_data or None)
        self._transport.send_request("configure_archive", request)

    def disable_archive(self, abandons_data: bool = False) -> None:
        self._transport.send_request("disable_archive", ArchiveDisabling(abandons_data=abandons_data))

    def get_status(self) -> ArchiveStatus:
        return self._transport.fetch_document("get_archive", ArchiveStatus)

    def verify_archive(self) -> Iterator[ArchiveVerification]:
        """Make the nodes read every archived file, and yield the result in pages."""
        after: str | None = ""
        while after is not None:
            request = ArchiveVerificationRequest(after=after)
            yield (page := self._transport.fetch_document("verify_archive", ArchiveVerification, request))
            after = page.next_after
