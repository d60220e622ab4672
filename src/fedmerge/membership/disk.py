"""The identity of a data directory."""

import uuid
from contextlib import suppress
from pathlib import Path

from fedmerge.formats.files import sync_directory, write_file_durably


def load_disk_id(data_directory: Path) -> str:
    """Return the id of ``data_directory``. If its file is absent, empty or not UTF-8, create a new id."""
    path = data_directory / "disk-id"
    with suppress(UnicodeDecodeError):
        if path.exists() and (disk_id := path.read_text(encoding="utf-8")):
            return disk_id
    data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    sync_directory(data_directory.parent)
    write_file_durably(path, uuid.uuid4().hex.encode())
    return path.read_text()
