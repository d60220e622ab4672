"""Exclusive locks that the kernel releases when their process ends."""

import errno
import fcntl
from pathlib import Path

_UNSUPPORTED_ERROR_NUMBERS = (errno.ENOLCK, errno.ENOSYS, errno.EOPNOTSUPP, errno.EINVAL)


def lock_descriptor(descriptor: int, path: Path, *, blocking: bool = True) -> None:
    """Lock ``path``, which is open as ``descriptor``. Unless ``blocking``, raise ``BlockingIOError``."""
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | (0 if blocking else fcntl.LOCK_NB))
    except OSError as error:
        if error.errno not in _UNSUPPORTED_ERROR_NUMBERS:
            raise
        message = "The file system does not support flock; use a local disk or a mount with file locks"
        raise OSError(error.errno, message, str(path)) from error
