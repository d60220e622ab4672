"""The directories of a node's replicas, the volumes under them, and their free space."""

import errno
import os
import shutil
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from fedmerge.formats.files import sync_directory
from fedmerge.storage import volumes


class StorageDirectories:
    """``reserved_bytes`` of the disk stay free, for the metadata store and the logs."""

    def __init__(self, root: Path, reserved_bytes: int) -> None:
        self.chunks = root / "chunks"
        self.temporary = root / "incomplete"
        self.quarantine = root / "corrupt"
        self._root = root
        self._volume_directories = (root.parent, root)  # A node's ``data`` and ``data/chunks``.
        self._reserved_bytes = reserved_bytes
        self._writing_bytes = 0
        self._lock = threading.Lock()

    def prepare_for_start(self) -> bool:
        """Return false, and create nothing, if a volume is unmounted."""
        shutil.rmtree(self.temporary, ignore_errors=True)
        self.mark_volumes()
        if self.is_volume_unmounted():
            return False
        self._root.mkdir(parents=True, exist_ok=True)
        self.create_directories()
        # The previous process may have died between a rename and the sync of its directory.
        for path in (self.chunks, self._root, self._root.parent):
            sync_directory(path)
        return True

    def create_directories(self) -> None:
        """They may be removed while the node runs. The lock keeps other writes out until each is synced."""
        self.require_volume()
        with self._lock:
            for path in (self._root, self.chunks, self.temporary, self.quarantine):
                if not path.exists():
                    path.mkdir(exist_ok=True)
                    sync_directory(path.parent)

    def is_volume_unmounted(self) -> bool:
        return any(map(volumes.is_volume_unmounted, self._volume_directories))

    def mark_volumes(self) -> None:
        for directory in self._volume_directories:
            volumes.mark_volume(directory)

    def require_volume(self) -> None:
        for directory in self._volume_directories:
            volumes.require_volume(directory)

    @contextmanager
    def reserve_disk_space(self, size: int) -> Iterator[None]:
        with self._lock:
            require_free_space(self.chunks, self._writing_bytes + size, self._reserved_bytes)
            self._writing_bytes += size
        try:
            yield
        finally:
            with self._lock:
                self._writing_bytes -= size


def require_free_space(directory: Path, size: int, reserved_bytes: int) -> None:
    """Raise ``OSError`` unless ``reserved_bytes`` stay free after a write of ``size`` bytes."""
    if shutil.disk_usage(directory).free - size < reserved_bytes:
        raise OSError(errno.ENOSPC, f"fewer than {reserved_bytes} bytes would stay free")


def list_directory(directory: Path) -> set[str]:
    try:
        return set(os.listdir(directory))
    except FileNotFoundError:
        return set()
