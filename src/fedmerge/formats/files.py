"""Reading text files, and the crash-safe replacement of files."""

import os
import secrets
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

from fedmerge.errors import InvalidInputError

MAX_TEXT_FILE_BYTES = 128 * 2**20


def read_text_file(path: str | os.PathLike[str], code: str, source: str) -> str:
    """Decode UTF-8 with an optional BOM, or raise ``InvalidInputError(code)`` that names ``source``."""
    if os.path.getsize(path) > MAX_TEXT_FILE_BYTES:
        raise InvalidInputError(code, f"{source} has over {MAX_TEXT_FILE_BYTES} bytes; expected a text file.")
    try:
        return Path(path).read_text(encoding="utf-8-sig")
    except UnicodeDecodeError as error:
        raise InvalidInputError(
            code,
            f"{source} is not UTF-8 (invalid byte at offset {error.start}). Save it with the encoding UTF-8, "
            "not UTF-16 or ANSI.",
        ) from None


def commit_file(descriptor: int, temporary_path: Path, path: Path) -> None:
    """Rename ``temporary_path``, which is open as ``descriptor``, to ``path``.

    A power loss leaves the old or the new content during the call, and the new content after it.
    """
    os.fsync(descriptor)
    temporary_path.replace(path)
    sync_directory(path.parent)


@contextmanager
def replace_file(path: str | os.PathLike[str], mode: int) -> Iterator[BinaryIO]:
    """Yield a new file that atomically replaces ``path`` if the ``with`` block succeeds.

    The umask applies to ``mode``.
    """
    temporary_path = Path(f"{os.fspath(path)}.{secrets.token_hex(4)}.partial")
    try:
        with open(temporary_path, "xb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
            yield file
            file.flush()
            commit_file(file.fileno(), temporary_path, Path(path))
    finally:
        temporary_path.unlink(missing_ok=True)


def write_file_durably(path: Path, content: bytes) -> None:
    """Replace ``path`` with a file that only its owner can read, and that survives a power loss."""
    with replace_file(path, 0o600) as file:
        file.write(content)


def create_directory(path: Path, mode: int = 0o777) -> None:
    """Create ``path`` with ``mode``, and its missing parents, so that they survive a power loss."""
    missing_paths = [directory for directory in (path, *path.parents) if not directory.exists()]
    path.mkdir(mode, parents=True, exist_ok=True)
    for directory in missing_paths:
        sync_directory(directory.parent)


def sync_directory(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
