"""Lets one process at a time train a member's round in a state directory.

The kernel releases the lock when its process ends, so a killed job blocks no successor. The members of one
process share the lock, because a program may replace its ``Member`` within a round.
"""

import os
import socket
import time
import weakref
from contextlib import ExitStack, suppress
from pathlib import Path

from fedmerge.client.files import lock_file, translate_state_errors
from fedmerge.errors import ConflictError

# A killed process closes its files only after it has released its memory.
_TIMEOUT_SECONDS = 3.0
_POLL_INTERVAL_SECONDS = 0.1


class Ownership:
    """Holds the lock at ``path`` until the last reference to it is dropped."""

    def __init__(self, path: Path) -> None:
        stack = ExitStack()
        descriptor = stack.enter_context(lock_file(path, wait=False))
        weakref.finalize(self, stack.close)
        with suppress(OSError):  # The disk may be full.
            os.ftruncate(descriptor, 0)
            os.write(descriptor, f"{os.getpid()} on {socket.gethostname()}".encode())


# The key is the lock file's device and inode, because a directory can have several paths, or be replaced.
_OWNERSHIPS: weakref.WeakValueDictionary[tuple[int, int], Ownership] = weakref.WeakValueDictionary()
os.register_at_fork(after_in_child=_OWNERSHIPS.clear)


def _identify_file(path: Path) -> tuple[int, int]:
    status = path.stat()
    return status.st_dev, status.st_ino


@translate_state_errors()
def acquire_ownership(path: Path) -> Ownership:
    """Return this process's lock at ``path``, or raise if another process holds it."""
    path.parent.mkdir(parents=True, exist_ok=True)
    deadline = time.monotonic() + _TIMEOUT_SECONDS
    while True:
        with suppress(FileNotFoundError, KeyError):
            return _OWNERSHIPS[_identify_file(path)]
        with suppress(BlockingIOError):
            ownership = _OWNERSHIPS[_identify_file(path)] = Ownership(path)
            return ownership
        if time.monotonic() > deadline:
            raise ConflictError(
                "state_directory_in_use",
                f"Another process ({path.read_text(errors='replace')}) is in a round with the state "
                f"directory {path.parent}. A round takes one update per member, so wait for that process or "
                "end it. If both are ranks of one job, initialize the process group before start_round.",
            )
        time.sleep(_POLL_INTERVAL_SECONDS)
