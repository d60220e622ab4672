"""The storage under an archive. Every method blocks, and is safe to call from several threads."""

import shutil
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from pathlib import Path

from fedmerge.formats.files import create_directory, sync_directory, write_file_durably

THREAD_COUNT = 32
"""The number of concurrent calls on one backend. Most of them wait for a round trip."""


class Backend(ABC):
    """Names are relative paths. A failure is an ``OSError``, and an absent file a ``FileNotFoundError``.

    An iterator does a bounded amount of work for each item, so that a timeout can apply to each.
    """

    @abstractmethod
    def prepare_location(self) -> None:
        """Make the location writable, or raise if it cannot hold an archive."""

    def is_mounted(self, marker_name: str) -> bool:
        """Return false if the location can be an empty mount point, because it lacks ``marker_name``."""
        return True

    @abstractmethod
    def write_file(self, name: str, content: bytes) -> None:
        """Create or replace the file atomically and durably."""

    @abstractmethod
    def read_file(self, name: str) -> bytes: ...

    @abstractmethod
    def list_directory(self, name: str) -> list[str]:
        """Return the base names of its files and directories, or none if it is absent."""

    @abstractmethod
    def list_tree(self, name: str, is_selected: Callable[[str], object]) -> Iterator[list[str]]:
        """Yield pages of the relative paths of the files in each subdirectory whose name ``is_selected``."""

    def erase_old_versions(self, name: str, is_selected: Callable[[str], object]) -> Iterator[None]:
        """Erase what the storage keeps of the deleted files below each entry whose name ``is_selected``."""
        return iter(())

    @abstractmethod
    def delete_file(self, name: str) -> None:
        """Delete the file if it exists."""

    @abstractmethod
    def delete_directory(self, name: str) -> None:
        """Delete a directory without subdirectories, if it exists."""


class DirectoryBackend(Backend):
    def __init__(self, root: Path) -> None:
        self._root = root

    def prepare_location(self) -> None:
        if not self._root.parent.is_dir():  # It can be an unmounted volume, so it is not created.
            raise NotADirectoryError(f"{self._root.parent} is not a directory")
        create_directory(self._root)

    def is_mounted(self, marker_name: str) -> bool:
        return (self._root / marker_name).exists()

    def write_file(self, name: str, content: bytes) -> None:
        for directory in reversed(Path(name).parents[:-1]):  # Not the root, whose volume may be unmounted.
            (self._root / directory).mkdir(exist_ok=True)
            sync_directory((self._root / directory).parent)
        write_file_durably(self._root / name, content)

    def read_file(self, name: str) -> bytes:
        return (self._root / name).read_bytes()

    def list_directory(self, name: str) -> list[str]:
        try:
            return [path.name for path in (self._root / name).iterdir()]
        except FileNotFoundError:
            return []

    def list_tree(self, name: str, is_selected: Callable[[str], object]) -> Iterator[list[str]]:
        for parent in filter(is_selected, self.list_directory(name)):
            if (self._root / name / parent).is_dir():
                yield [f"{parent}/{child}" for child in self.list_directory(f"{name}/{parent}")]

    def delete_file(self, name: str) -> None:
        (self._root / name).unlink(missing_ok=True)
        sync_directory((self._root / name).parent)

    def delete_directory(self, name: str) -> None:
        if (self._root / name).is_dir():
            shutil.rmtree(self._root / name)
            sync_directory((self._root / name).parent)
