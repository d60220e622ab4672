"""The error with which the public and the internal APIs answer after a failure of the node's disk."""

import errno

from fedmerge.errors import UnavailableError

# ext4 and XFS report a failed checksum as EBADMSG, and other corruption as EUCLEAN.
_DISK_ERRNOS = (errno.EIO, errno.EROFS, errno.ENOSPC, errno.EDQUOT, errno.EBADMSG, errno.EUCLEAN)


def convert_disk_error(error: Exception) -> UnavailableError | None:
    """Return None if ``error`` is not a disk failure."""
    if isinstance(error, OSError) and error.errno in _DISK_ERRNOS:
        return UnavailableError("disk_error", f"The node's disk failed: {error.strerror}.")
    return None
