"""Distinguishes the mount point of an unmounted volume from a replaced, empty disk.

A directory that is a mount point gets one marker file inside the volume, and one in its parent directory.
"""

import errno
from contextlib import suppress
from pathlib import Path

from fedmerge.formats.files import write_file_durably
from fedmerge.system import is_mount_point


def mark_volume(directory: Path) -> None:
    """Write the markers if ``directory`` is a mount point."""
    if is_mount_point(directory):
        for path in _get_marker_paths(directory):
            with suppress(OSError):  # A full or read-only disk must not block a start or a deletion.
                if not path.exists():
                    write_file_durably(path, b"")


def is_volume_unmounted(directory: Path) -> bool:
    """Return whether ``directory`` is a dangling link, or a mount point without its volume or a copy."""
    if _is_dangling_link(directory):
        return True
    outer_path, inner_path = _get_marker_paths(directory)
    return outer_path.exists() and not inner_path.exists() and not is_mount_point(directory)


def require_volume(directory: Path) -> None:
    """Raise ``OSError`` with ``ENODEV`` if the volume of ``directory`` is unmounted."""
    if is_volume_unmounted(directory):
        outer_path, _ = _get_marker_paths(directory)
        action = "correct the symbolic link" if _is_dangling_link(directory) else f"delete {outer_path.name}"
        message = f"the volume is not mounted; mount it, or {action}"
        raise OSError(errno.ENODEV, message, str(directory))


def _get_marker_paths(directory: Path) -> tuple[Path, Path]:
    return directory.parent / f"{directory.name}.mounted", directory / "volume"


def _is_dangling_link(path: Path) -> bool:
    return path.is_symlink() and not path.exists()
