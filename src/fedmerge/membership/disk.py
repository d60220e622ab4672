"""The identity of a data directory, and the space of its volumes."""

import shutil
import uuid
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from fedmerge.formats.files import sync_directory, write_file_durably


class VolumeUsage(NamedTuple):
    free_bytes: int
    total_bytes: int


def read_volume_usages(data_directory: Path) -> tuple[VolumeUsage, VolumeUsage | None]:
    """Return the usage of the replicas' volume, and that of ``data_directory`` if it is on another one."""

    def read_usage(directory: Path) -> VolumeUsage:
        usage = shutil.disk_usage(directory)
        return VolumeUsage(usage.free, usage.total)

    chunk_directory = data_directory / "chunks"
    if chunk_directory.exists() and chunk_directory.stat().st_dev != data_directory.stat().st_dev:
        return read_usage(chunk_directory), read_usage(data_directory)
    return read_usage(chunk_directory if chunk_directory.exists() else data_directory), None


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
