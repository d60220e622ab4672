"""Replaces several files of a directory atomically, without replacing the directory or its other files.

Each name first becomes a symbolic link to ``current/NAME`` in a hidden directory, where ``current`` points to
hard links of the old files. One rename points ``current`` to the new files. Each of those then replaces its
link. So the names resolve to all old or all new files at every moment, and end as regular files.
"""

import os
import secrets
import shutil
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from fedmerge.formats.files import sync_directory

_STAGING_PREFIX = ".fedmerge-staging-"


@contextmanager
def create_staging_directory(directory: Path) -> Iterator[Path]:
    """Yield an empty directory for the new files. The caller holds a lock of ``directory``."""
    _remove_staging_directories(directory)
    # Readers follow the links into it, so it gets the umask's mode and not 0700.
    staging_directory = directory / f"{_STAGING_PREFIX}{secrets.token_hex(4)}" / "new"
    try:
        staging_directory.mkdir(parents=True)
        yield staging_directory
    finally:
        _remove_staging_directories(directory)


def _replace_link(link_path: Path, target_path: Path) -> None:
    """``target_path`` stays, because a concurrent ``open`` can have read the link but not yet resolved it."""
    temporary_path = target_path.parent.with_name("replacement")
    temporary_path.unlink(missing_ok=True)
    try:
        temporary_path.hardlink_to(target_path)
    except OSError:  # The directory was copied to a file system without hard links.
        temporary_path = target_path
    temporary_path.replace(link_path)


def _remove_staging_directories(directory: Path) -> None:
    """First replace each link by the file that it resolves to, and delete the links without one."""
    for path in list(directory.iterdir()):
        if path.is_symlink() and (target := os.readlink(path)).startswith(_STAGING_PREFIX):
            if path.exists():
                _replace_link(path, directory / target)
            else:
                path.unlink()
    sync_directory(directory)
    for path in directory.glob(f"{_STAGING_PREFIX}*"):
        shutil.rmtree(path / "links", ignore_errors=True)  # Links go before their targets, so none dangles.
        for name in ("current", "next"):
            if (path / name).is_symlink():  # A copy that follows links has a directory instead.
                (path / name).unlink()
        shutil.rmtree(path)


def switch_files(
    staging_directory: Path, directory: Path, names: Collection[str], obsolete_names: Collection[str]
) -> bool:
    """Publish the synced files ``names`` of ``create_staging_directory``, and remove ``obsolete_names``.

    Return false, with ``directory`` unchanged, if the file system refuses the links.
    """
    root, all_names = staging_directory.parent, [*names, *obsolete_names]
    old_directory, link_directory = root / "old", root / "links"
    try:
        old_directory.mkdir()
        # The links resolve before their rename too, so a copy that follows links succeeds.
        (link_directory / root.name).mkdir(parents=True)
        (link_directory / root.name / "current").symlink_to(Path("..", "..", old_directory.name))
        (root / "current").symlink_to(old_directory.name)
        (root / "next").symlink_to(staging_directory.name)
        for name in all_names:
            (link_directory / name).symlink_to(Path(root.name, "current", name))
            with suppress(FileNotFoundError):
                (old_directory / name).hardlink_to((directory / name).resolve())
    except OSError:
        return False
    for path in (staging_directory, old_directory, link_directory, root, directory):
        sync_directory(path)
    for name in all_names:
        (link_directory / name).replace(directory / name)
    sync_directory(directory)
    (root / "next").replace(root / "current")
    sync_directory(root)
    return True
