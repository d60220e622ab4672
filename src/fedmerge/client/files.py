"""File operations that several processes of one member may run at once."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path

from fedmerge.errors import FedmergeError
from fedmerge.formats.file_locks import lock_descriptor

STATE_DIRECTORY_VARIABLE = "FEDMERGE_STATE_DIRECTORY"

_lock_descriptors: set[int] = set()


def _close_inherited_locks() -> None:
    """A forked child, such as a data loader's worker, would hold its parent's locks until it exits."""
    while _lock_descriptors:
        os.close(_lock_descriptors.pop())


os.register_at_fork(after_in_child=_close_inherited_locks)


@contextmanager
def translate_state_errors() -> Iterator[None]:
    """Report a failed access to the state directory with the way to choose another one."""
    try:
        yield
    except OSError as error:
        raise FedmergeError(
            "state_directory_unusable",
            f"Cannot use the state directory: {error}. Set {STATE_DIRECTORY_VARIABLE}, or the client's "
            "state_directory, to a writable directory that persists between rounds.",
        ) from error


def get_partial_path(path: Path) -> Path:
    return path.with_name(f"{path.name}.partial")


def get_change_path(model_path: Path) -> Path:
    return model_path.with_name(f"{model_path.name}.change")


def delete_change_files(model_path: Path) -> None:
    """Delete the model change of a download. The caller holds ``lock_partial_file(model_path)``."""
    change_path = get_change_path(model_path)
    for path in (change_path, get_partial_path(change_path)):
        path.unlink(missing_ok=True)


def lock_partial_file(path: Path) -> AbstractContextManager[int]:
    """Open and exclusively lock ``<path>.partial``, keeping its content. Yield the file descriptor.

    The holder renames the file to ``path`` or deletes it before it leaves the ``with`` block, or keeps it
    for a later attempt. A waiter that then finds another file under the name locks that one instead.
    """
    return lock_file(get_partial_path(path))


@contextmanager
def lock_file(path: Path, wait: bool = True) -> Iterator[int]:
    """Yield a descriptor that locks ``path`` exclusively. Without ``wait``, raise ``BlockingIOError``."""
    process_id = os.getpid()
    while True:
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o666)
        _lock_descriptors.add(descriptor)
        try:
            lock_descriptor(descriptor, path, blocking=wait)
            is_current = False
            with suppress(FileNotFoundError):
                is_current = os.path.samestat(os.fstat(descriptor), path.stat())
            if is_current:
                yield descriptor
                return
        finally:
            if os.getpid() == process_id:  # A forked child has closed the descriptor.
                # A fork can precede the descriptor's registration. Without flock, this call fails too.
                with suppress(OSError):
                    fcntl.flock(descriptor, fcntl.LOCK_UN)
                _lock_descriptors.remove(descriptor)
                os.close(descriptor)
