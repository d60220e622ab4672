"""Reads of a node's replica files, the results of their verification, and the quarantine of corrupt ones."""

import errno
import logging
import os
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Literal, NamedTuple, TypeVar

from fedmerge.storage.checksums import SegmentChecksums
from fedmerge.storage.directories import StorageDirectories, list_directory
from fedmerge.storage.read_locks import ReadLocks
from fedmerge.storage.records import ChunkHeader
from fedmerge.storage.replica_file import (
    MIN_MAPPED_BYTES,
    Replica,
    describe_chunk,
    format_replica_name,
    read_header,
)
from fedmerge.storage.size_checks import SizeChecker

logger = logging.getLogger(__name__)

_PROCESS_LIMIT_ERRNOS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)  # These say nothing about the file.
# A commit that timed out on a slow disk continues with the replicas that it has not verified yet.
_MAX_VERIFICATION_AGE_SECONDS = 600.0

Verification = Literal["header", "checksums", "digest"]
"""How much of a replica is checked. ``checksums`` hashes it only if its checksums are unknown or differ."""

_Result = TypeVar("_Result")


class OpenReplica(NamedTuple):
    name: str
    descriptor: int
    header: ChunkHeader


class VerifiedFiles:
    """Every method blocks, and is safe to call from several threads."""

    def __init__(self, directories: StorageDirectories, read_stall_seconds: float) -> None:
        self.read_locks = ReadLocks(read_stall_seconds)
        self.corrupt_replica_count = 0
        self._directories = directories
        self._size_checker = SizeChecker(directories.chunks)
        self._verifications: dict[str, tuple[tuple[int, ...], float]] = {}
        self._checksums: dict[str, tuple[str, SegmentChecksums]] = {}  # With the digest of the same bytes.
        self._unmovable_names: set[str] = set()  # Quarantined, but the rename failed.

    def record_checksums(self, name: str, replica: Replica) -> None:
        if replica.checksums is not None and len(replica.payload) >= MIN_MAPPED_BYTES:
            self._checksums[name] = (replica.header.chunk.digest, replica.checksums)

    def record_replacement(self, name: str) -> None:
        """A stalled read or a failed quarantine concerned the file that had ``name`` before."""
        self.read_locks.break_lock(name)
        self._unmovable_names.discard(name)

    def find_missing_replicas(self, expected: Iterable[tuple[str, int, int]]) -> dict[str, set[int]]:
        """Return the absent ones of the (object id, index, size) triples.

        Each call checks the sizes of all new files, and in rotation those of as many others as time allows.
        """
        self._size_checker.repeat_oldest_checks()
        try:
            names = list_directory(self._directories.chunks)
        except OSError as error:
            logger.error("Listing the replicas failed: %s", error)
            names = set()
        names -= self._unmovable_names | self.read_locks.list_stalled_names()
        missing = defaultdict(set)
        for object_id, index, size in expected:
            name = format_replica_name(object_id, index)
            if name not in names or not self._size_checker.check_file(name, size):
                missing[object_id].add(index)
        return dict(missing)

    def check_file(self, file: OpenReplica, verification: Verification) -> None:
        """Raise ``OSError`` if ``verification`` finds the file corrupt."""
        if verification == "digest" or file.name in self._unmovable_names:
            self.verify_file(file, must_hash=True)
        elif verification == "checksums":
            identity, now = _get_identity(file.descriptor), time.monotonic()
            verified_identity, verified_at = self._verifications.get(file.name, (None, now))
            if verified_identity != identity or now - verified_at > _MAX_VERIFICATION_AGE_SECONDS:
                self.verify_file(file)
                if file.header.chunk.size >= MIN_MAPPED_BYTES:
                    self._verifications[file.name] = (identity, now)

    def read_file(self, object_id: str, index: int, read: Callable[[OpenReplica], _Result]) -> _Result | None:
        """Return the result of ``read``, or None for an absent replica. An ``OSError`` quarantines it."""
        name = format_replica_name(object_id, index)
        with self.read_locks.lock_file(name) as is_replaced:
            if is_replaced is None:
                return None
            try:
                with open(self._directories.chunks / name, "rb", buffering=0) as file:
                    if (header := read_header(name, file.fileno())) is None:
                        raise OSError(errno.EBADMSG, "its header is invalid")
                    return read(OpenReplica(name, file.fileno(), header))
            except FileNotFoundError:
                return None
            except OSError as error:
                if error.errno in _PROCESS_LIMIT_ERRNOS:
                    raise
                if not is_replaced():
                    self._quarantine_file(name, error)
                return None

    def load_checksums(self, file: OpenReplica) -> SegmentChecksums:
        known = self._checksums.get(file.name)
        return known[1] if known and known[0] == file.header.chunk.digest else self.verify_file(file)

    def verify_file(self, file: OpenReplica, must_hash: bool = False) -> SegmentChecksums:
        """Return the checksums of an intact file, and raise ``OSError`` for a corrupt one."""
        chunk = file.header.chunk
        digest, checksums = self._checksums.get(file.name, (None, None))
        if must_hash or digest != chunk.digest or not checksums or not checksums.match_file(file.descriptor):
            payload = memoryview(os.pread(file.descriptor, chunk.size, 0))  # A second read could differ.
            checksums = SegmentChecksums(payload)
            if describe_chunk(payload, chunk.block_sizes).digest != chunk.digest:
                raise OSError(errno.EBADMSG, "its digest differs")
        if chunk.size >= MIN_MAPPED_BYTES:
            self._checksums[file.name] = (chunk.digest, checksums)
        self._unmovable_names.discard(file.name)
        return checksums

    def forget_checks(self, name: str) -> None:
        self._verifications.pop(name, None)
        self._checksums.pop(name, None)
        self._size_checker.forget_file(name)
        self._unmovable_names.discard(name)

    def _quarantine_file(self, name: str, cause: OSError) -> None:
        """Move the file aside instead of deleting it: it may be the last copy of the undamaged bytes."""
        is_new = name not in self._unmovable_names
        self._unmovable_names.add(name)
        with suppress(OSError):
            self._directories.quarantine.mkdir(exist_ok=True)
            (self._directories.chunks / name).replace(self._directories.quarantine / name)
            self.forget_checks(name)
        if is_new:  # Counted last, so that a counted replica is no longer listed as held.
            logger.error("Replica %s is corrupt or unreadable: %s", name, cause.strerror)
            self.corrupt_replica_count += 1


def _get_identity(descriptor: int) -> tuple[int, ...]:
    status = os.fstat(descriptor)
    return (status.st_ino, status.st_mtime_ns, status.st_ctime_ns)
