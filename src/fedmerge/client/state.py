"""The part of the state directory that belongs to one federation and one member, or the operator.

Names recur: in another cluster, after a deletion, and after a restore that lost a federation. So the path is
``<cluster id>-<name>``, followed by ``@<federation id>`` if that belongs to another federation.
"""

import os
import re
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import chain
from pathlib import Path

from fedmerge.client.evidence import EvidenceStore, list_evidence_files
from fedmerge.client.files import translate_state_errors
from fedmerge.client.versions import REPORTED_VERSION_FILE_NAME, VersionHistory
from fedmerge.errors import InvalidInputError, NotFoundError
from fedmerge.formats.credentials import Credentials, compute_cluster_id

_OPERATOR_NAME = "_operator"
_IRREPLACEABLE_PATTERNS = (
    "versions.json",
    REPORTED_VERSION_FILE_NAME,
    "noise-seed",
    "evidence/ca.crt",
    "evidence/manifest-*.json",
    "evidence/receipt-*.json",
)
_FEDERATION_ID = re.compile(rb"federation_id\W+([0-9a-f]{64})")  # A damaged file must not fail every call.


@dataclass(frozen=True)
class FederationState:
    """``federation_id`` is None if neither the credentials nor a response named it."""

    federation_id: str | None
    directory: Path
    evidence: EvidenceStore
    history: VersionHistory

    def check_output_path(self, path: Path) -> None:
        """Raise if ``path`` is a file of this state that no download can replace."""
        if path.exists() and any(
            path.samefile(state_path)
            for pattern in _IRREPLACEABLE_PATTERNS
            for state_path in self.directory.glob(pattern)
        ):
            raise InvalidInputError("invalid_output", f"The output path {path} holds the client's state.")


@translate_state_errors()
def select_state_directory(
    root: Path, credentials: Credentials, federation: str, federation_id: str | None, is_name_reused: bool
) -> Path:
    owner = credentials.member or _OPERATOR_NAME
    default_path = root / f"{compute_cluster_id(credentials.ca_certificate)}-{federation}" / owner
    if federation_id is None:
        return default_path
    cluster_id = compute_cluster_id(credentials.unlabeled_certificate)
    qualified_path = root / f"{cluster_id}-{federation}@{federation_id[:16]}" / owner
    if is_name_reused or qualified_path.exists() or _is_foreign_directory(default_path, federation_id):
        return qualified_path
    return default_path


@translate_state_errors()
def list_other_authority_directories(directory: Path, federation_id: str) -> list[Path]:
    """Return the state directories that the same member of the same federation has under other CAs."""
    cluster_id, _, qualified_name = directory.parent.name.partition("-")
    pattern = f"{'?' * len(cluster_id)}-{qualified_name.partition('@')[0]}*/{directory.name}"
    return [
        path
        for path in sorted(directory.parents[1].glob(pattern))
        if not path.parent.name.startswith(cluster_id)
        and federation_id in _read_federation_ids(path, "member.json", REPORTED_VERSION_FILE_NAME)
    ]


@translate_state_errors()
def find_operator_directory(root: Path, credentials: Credentials, federation: str | None) -> tuple[str, Path]:
    """Return the federation's name and the directory with its newest evidence, without a request."""
    prefix = f"{compute_cluster_id(credentials.ca_certificate)}-"
    directories = {}
    for path in sorted(root.glob(f"{prefix}*/{_OPERATOR_NAME}/evidence"), key=os.path.getmtime):
        name = path.parents[1].name.removeprefix(prefix).partition("@")[0]
        if federation in (None, name):
            directories[name] = path.parent
    if not directories:
        subject = f"federation {federation!r}" if federation else "this cluster"
        raise NotFoundError("no_federation", f"The state directory {root} holds no evidence of {subject}.")
    if len(directories) > 1:
        raise InvalidInputError(
            "ambiguous_federation",
            f"Select a federation with --federation: {', '.join(sorted(directories))}.",
        )
    return directories.popitem()


def _is_foreign_directory(directory: Path, federation_id: str) -> bool:
    """Whether some file in ``directory`` names its federation, and none names ``federation_id``."""
    has_other_id = False
    for stored_id in _read_federation_ids(directory, REPORTED_VERSION_FILE_NAME):
        if stored_id == federation_id:
            return False
        has_other_id = True
    return has_other_id


def _read_federation_ids(directory: Path, *file_names: str) -> Iterator[str]:
    """Yield the ids in the evidence of ``directory``, and in its files ``file_names``."""
    for path in chain(list_evidence_files(directory / "evidence"), *map(directory.glob, file_names)):
        if match := _FEDERATION_ID.search(path.read_bytes()):
            yield match[1].decode()
