"""Downloads the attachments of a training configuration, and builds the request that changes one."""

import base64
import hashlib
import os
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

from fedmerge.client.transport import Transport
from fedmerge.errors import ConflictError, IntegrityError
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.output_paths import prepare_output_path
from fedmerge.formats.training_config import (
    Attachment,
    TrainingConfig,
    load_attachments,
    load_config,
    normalize_config,
)
from fedmerge.protocol.training_messages import ChangeTrainingConfig

ConfigSource = Mapping[str, Any] | str | os.PathLike[str]
AttachmentPaths = Iterable[str | os.PathLike[str]]


def fetch_attachment(transport: Transport, federation: str, attachment: Attachment) -> bytes:
    content = transport.send_request("download_attachment", federation=federation, digest=attachment.digest)
    if hashlib.sha256(content).hexdigest() != attachment.digest:
        message = f"The download of {attachment.name} does not have the digest {attachment.digest}."
        raise IntegrityError("digest_mismatch", message)
    return content


def prepare_attachment_path(path: Path, revisions: Iterable[TrainingConfig]) -> None:
    """Like ``prepare_output_path``, but accept a file that is an attachment of one of ``revisions``.

    A file with only a SHA-256 resembles a token. ``revisions`` is read only for a file that would be refused.
    """
    try:
        prepare_output_path(path)
    except ConflictError:
        digest = compute_file_digest(path)  # It stays local, because it can be a token's hash.
        if all(item.digest != digest for revision in revisions for item in revision.attachments):
            raise


def create_change(
    config: ConfigSource | None, attachments: AttachmentPaths, detached_names: Iterable[str] = ()
) -> ChangeTrainingConfig | None:
    """Read and check the files. Return None if the arguments change nothing."""
    if config is not None:
        config = load_config(config) if isinstance(config, str | os.PathLike) else normalize_config(config)
    contents = {name: base64.b64encode(content) for name, content in load_attachments(attachments).items()}
    names = (detached_names,) if isinstance(detached_names, str) else tuple(detached_names)
    if config is None and not contents and not names:
        return None
    fields = {"config": config, "attachments": contents, "detached_names": names}
    return ChangeTrainingConfig.parse_document(fields, "invalid_request", "The request")
