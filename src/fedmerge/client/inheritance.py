"""Carries a member's training state over ``cluster replace-authority``, which changes its state directory.

The evidence and the version history belong to one CA, and stay in their directory.
"""

import hashlib
import os
import shutil
from collections.abc import Sequence
from pathlib import Path

from fedmerge.client.files import get_partial_path, lock_partial_file, translate_state_errors
from fedmerge.formats.files import create_directory, replace_file, write_file_durably

_RECORD_NAME = "member.json"
_STAGED_NAMES = ("drift.safetensors", "trained-counts.json")
# The record comes last, so that an interrupted copy is repeated.
_TRAINING_NAMES = (
    "update.safetensors",
    *_STAGED_NAMES,
    *(f"staged/{name}" for name in _STAGED_NAMES),
    _RECORD_NAME,
)


@translate_state_errors()
def inherit_training_state(directory: Path, other_directories: Sequence[Path]) -> None:
    """Copy the newest state in ``other_directories``, unless it was seen before or ``directory`` has a newer.

    A process with the old credentials can save its update after ``directory`` was created.
    """
    create_directory(directory)
    seen_path = directory / "inherited-records"
    with lock_partial_file(seen_path):
        for other in other_directories:
            if (other / "noise-seed").exists() and not (directory / "noise-seed").exists():
                _copy_file(other / "noise-seed", directory / "noise-seed")
            # Without the sketch of an earlier change, a merge after a rollback would get noise.
            for path in (*other.glob("uploads/*.sketch"), *other.glob("uploads/*.json")):
                if not (target := directory / path.relative_to(other)).exists():
                    _copy_file(path, target)
        seen_digests = seen_path.read_text().split() if seen_path.exists() else []
        digests = {
            path: digest
            for other in other_directories
            if (path := other / _RECORD_NAME).exists()
            and (digest := hashlib.sha256(path.read_bytes()).hexdigest()) not in seen_digests
        }
        if digests:
            record_paths = filter(Path.exists, (directory / _RECORD_NAME, *digests))
            if (source := max(record_paths, key=os.path.getmtime).parent) != directory:
                for record_path, digest in digests.items():
                    if digest == digests[source / _RECORD_NAME]:  # One round can span several directories.
                        for path in (
                            *record_path.parent.glob("samples-*"),
                            *record_path.parent.glob("staged-*"),
                        ):
                            shutil.copytree(path, directory / path.name, dirs_exist_ok=True)
                for name in _TRAINING_NAMES:
                    _copy_file(source / name, directory / name)
            write_file_durably(seen_path, "\n".join([*seen_digests, *digests.values()]).encode())
        get_partial_path(seen_path).unlink()


def _copy_file(source: Path, target: Path) -> None:
    """Delete ``target`` if ``source`` does not exist."""
    if not source.exists():
        target.unlink(missing_ok=True)
        return
    create_directory(target.parent)
    with source.open("rb") as source_file, replace_file(target, 0o600) as target_file:
        shutil.copyfileobj(source_file, target_file)
    shutil.copystat(source, target)
