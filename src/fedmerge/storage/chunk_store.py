"""The replicas on one node's disk. Every method blocks, and is safe to call from several threads."""

import errno
import logging
import os
import tempfile
import threading
import time
import uuid
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Set
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Literal, NamedTuple, TypeVar

from fedmerge.errors import InvalidInputError, UnavailableError
from fedmerge.formats.files import sync_directory
from fedmerge.storage.checksums import SegmentChecksums
from fedmerge.storage.directories import StorageDirectories, list_directory
from fedmerge.storage.read_locks import ReadLocks
from fedmerge.storage.records import ChunkHeader
from fedmerge.storage.replica_file import (
    MIN_MAPPED_BYTES,
    ChunkFile,
    Replica,
    describe_chunk,
    encode_trailer,
    format_replica_name,
    parse_replica_names,
    read_header,
    verify_payload,
)
from fedmerge.storage.size_checks import SizeChecker

logger = logging.getLogger(__name__)

_PROCESS_LIMIT_ERRNOS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)  # These say nothing about the file.
# A commit that timed out on a slow disk continues with the replicas that it has not verified yet.
_MAX_VERIFICATION_AGE_SECONDS = 600.0

Verification = Literal["header", "checksums", "digest"]
"""How much of a replica is checked. ``checksums`` hashes it only if its checksums are unknown or differ."""

_Result = TypeVar("_Result")


class _OpenReplica(NamedTuple):
    name: str
    descriptor: int
    header: ChunkHeader


class ChunkStore:
    """``reserved_bytes`` of the disk stay free, for the metadata store and the logs.

    A replica that fails a check or a read is quarantined. It counts as absent, as does one whose read has
    lasted over ``read_stall_seconds``.
    """

    def __init__(self, directory: Path, reserved_bytes: int, read_stall_seconds: float = 10.0) -> None:
        self.directories = StorageDirectories(directory, reserved_bytes)
        self._size_checker = SizeChecker(self.directories.chunks)
        self._condition = threading.Condition()
        self._read_locks = ReadLocks(read_stall_seconds)
        self._write_counts: Counter[str] = Counter()  # The writes in progress, by object id.
        self._deleted_ids: set[str] = set()
        self._unsynced_renames: dict[str, str] = {}  # Object ids, by the name of the source file.
        self._verifications: dict[str, tuple[tuple[int, ...], float]] = {}
        self._checksums: dict[str, tuple[str, SegmentChecksums]] = {}  # With the digest of the same bytes.
        self._unmovable_names: set[str] = set()  # Quarantined, but the rename failed.
        self._releasing_names: set[str] = set()
        self.corrupt_replica_count = 0
        self.write_observers: set[Callable[[ChunkHeader], object]] = set()  # Called on the writing thread.
        self._has_write_failed = not self.directories.prepare_for_start()

    def write_replica(self, replica: Replica) -> None:
        """Store bytes that the caller has verified. They survive a power loss once this returns.

        A replica of a deleted object is discarded, as if the write had preceded the deletion.
        """
        name = format_replica_name(replica.header.object_id, replica.header.index)
        with self._register_write(replica.header.object_id, name) as is_allowed:
            if not is_allowed:
                return
            self._write_file(replica)
            if replica.checksums is not None and len(replica.payload) >= MIN_MAPPED_BYTES:
                self._checksums[name] = (replica.header.chunk.digest, replica.checksums)
            for observe_write in self.write_observers.copy():
                observe_write(replica.header)

    def check_writability(self) -> bool:
        """Return false from a failed write until this method succeeds in writing to the same directories."""
        if self._has_write_failed:
            with suppress(OSError):
                self.directories.create_directories()
                for directory in (self.directories.temporary, self.directories.chunks):
                    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
                        file.write(b"\0")
                        os.fsync(file.fileno())
                self._has_write_failed = False
        return not self._has_write_failed

    def list_durable_headers(
        self, object_id: str, chunk_count: int, verification: Verification = "header"
    ) -> list[ChunkHeader]:
        """Return the headers of the object's replicas that survive a power loss."""

        def verify_replica(file: _OpenReplica) -> ChunkHeader | None:
            if verification == "digest" or file.name in self._unmovable_names:
                self._verify_file(file, must_hash=True)
            elif verification == "checksums":
                identity, now = _get_identity(file.descriptor), time.monotonic()
                verified_identity, verified_at = self._verifications.get(file.name, (None, now))
                if verified_identity != identity or now - verified_at > _MAX_VERIFICATION_AGE_SECONDS:
                    self._verify_file(file)
                    if file.header.chunk.size >= MIN_MAPPED_BYTES:
                        self._verifications[file.name] = (identity, now)
            # In this order, because a release unlinks the file before it forgets the name.
            is_kept = (
                file.name not in self._releasing_names and (self.directories.chunks / file.name).exists()
            )
            return file.header if is_kept else None

        headers = [self._read_file(object_id, index, verify_replica) for index in range(chunk_count)]
        if object_id in self._unsynced_renames.copy().values():
            sync_directory(self.directories.chunks)
        return list(filter(None, headers))

    def scrub_replica(self, object_id: str, index: int) -> bool:
        """Return whether the replica is present and intact."""
        return self._read_file(object_id, index, partial(self._verify_file, must_hash=True)) is not None

    def open_replica(self, object_id: str, index: int, part: slice = slice(None)) -> Replica | None:
        """Return a verified copy of the bytes ``part`` of a replica, or None if that is absent."""

        def read_part(file: _OpenReplica) -> Replica:
            chunk = file.header.chunk
            if chunk.size < MIN_MAPPED_BYTES:
                payload = memoryview(os.pread(file.descriptor, chunk.size, 0))
                if describe_chunk(payload, chunk.block_sizes).digest != chunk.digest:
                    raise OSError(errno.EBADMSG, "its digest differs")
                return Replica(file.header, payload[part])
            copy = self._load_checksums(file).read_verified(
                lambda offset, size: memoryview(os.pread(file.descriptor, size, offset)), part
            )
            if copy is None:
                raise OSError(errno.EBADMSG, "its checksums differ")
            return Replica(file.header, copy)

        return self._read_file(object_id, index, read_part)

    def open_chunk_file(self, object_id: str, index: int, digest: str, must_verify: bool) -> ChunkFile | None:
        """Like ``open_replica``, for a caller that maps the file itself, and compares the checksums.

        So unless ``must_verify`` is set, a file whose checksums are known is not read here.
        """

        def duplicate_file(file: _OpenReplica) -> ChunkFile | None:
            if file.header.chunk.digest != digest:
                return None
            checksums = self._verify_file(file) if must_verify else self._load_checksums(file)
            return ChunkFile(file.descriptor, checksums)

        return self._read_file(object_id, index, duplicate_file)

    def list_chunk_indices(self) -> dict[str, set[int]]:
        """Return the indices of all replicas, by object id."""
        indices = defaultdict(set)
        for object_id, index in parse_replica_names(list_directory(self.directories.chunks)):
            indices[object_id].add(index)
        return dict(indices)

    def list_changed_replicas(self, min_change_time: int) -> list[tuple[str, int]]:
        """Return the (object id, index) pairs whose ``st_ctime_ns`` is at least ``min_change_time``."""

        def is_changed(name: str) -> bool:
            with suppress(OSError):
                return os.stat(f"{self.directories.chunks}/{name}").st_ctime_ns >= min_change_time
            return True

        names = list_directory(self.directories.chunks)
        return parse_replica_names(filter(is_changed, names) if min_change_time else names)

    def find_missing_replicas(self, expected: Iterable[tuple[str, int, int]]) -> dict[str, set[int]]:
        """Return the absent ones of the (object id, index, size) triples.

        Each call checks the sizes of all new files, and in rotation those of as many others as time allows.
        """
        self._size_checker.repeat_oldest_checks()
        try:
            names = list_directory(self.directories.chunks)
        except OSError as error:
            logger.error("Listing the replicas failed: %s", error)
            names = set()
        names -= self._unmovable_names | self._read_locks.list_stalled_names()
        missing = defaultdict(set)
        for object_id, index, size in expected:
            name = format_replica_name(object_id, index)
            if name not in names or not self._size_checker.check_file(name, size):
                missing[object_id].add(index)
        return dict(missing)

    def list_quarantined_replicas(self) -> list[tuple[str, int]]:
        """Return the (object id, index) pairs of the quarantined files that no replica has replaced."""
        names = list_directory(self.directories.quarantine)
        return parse_replica_names(names and names - list_directory(self.directories.chunks))

    def restore_replica(self, expected: ChunkHeader) -> bool:
        """End the quarantine of a file that has the ``expected`` digest. Return whether it has."""
        name = format_replica_name(expected.object_id, expected.index)
        path, size = self.directories.quarantine / name, expected.chunk.size
        with self._read_locks.lock_file(str(path)) as is_replaced:
            if is_replaced is None:
                return False
            try:
                with path.open("rb") as file:
                    payload = memoryview(file.read(size))
                    verify_payload(payload, expected.chunk, name)
                    has_header = read_header(name, file.fileno()) is not None
            except (OSError, InvalidInputError):
                return False
        if has_header:  # A rename needs no free space.
            with self._register_write(expected.object_id, name) as is_allowed:
                if is_allowed:
                    self.directories.create_directories()
                    self._install_file(path, expected)
        else:
            self.write_replica(Replica(expected, payload))
        logger.warning("The quarantined replica %s has its digest, and is used again", name)
        return True

    def may_have_replica(self, expected: ChunkHeader) -> bool:
        """Return false only if the file is absent, or was read whole and lacks the ``expected`` digest."""
        name = format_replica_name(expected.object_id, expected.index)
        stored, quarantined = self.directories.chunks / name, self.directories.quarantine / name
        # A concurrent rename in either direction cannot hide the file from all three reads.
        for path, lock_name in ((stored, name), (quarantined, str(quarantined)), (stored, name)):
            with self._read_locks.lock_file(lock_name) as is_replaced:
                if is_replaced is None:
                    return True
                with suppress(FileNotFoundError, InvalidInputError), path.open("rb") as file:
                    verify_payload(memoryview(file.read(expected.chunk.size)), expected.chunk, name)
                    return True
        return self.directories.is_volume_unmounted()

    def start_release(self, object_id: str, indices: Iterable[int]) -> None:
        """Omit these replicas from ``list_durable_headers``, until ``cancel_release`` or their next write."""
        self._releasing_names.update(format_replica_name(object_id, index) for index in indices)

    def cancel_release(self, object_id: str, indices: Iterable[int]) -> None:
        self._releasing_names.difference_update(format_replica_name(object_id, index) for index in indices)

    def finish_release(self, object_id: str, indices: Iterable[int]) -> None:
        """Delete these replicas, except those that a write may have confirmed since ``start_release``."""
        for name in (format_replica_name(object_id, index) for index in indices):
            with self._condition:
                if name in self._releasing_names and object_id not in self._write_counts:
                    self._unlink_file(self.directories.chunks / name)
                self._releasing_names.discard(name)

    def list_object_ids(self) -> set[str]:
        """Return the objects that have a replica, an intact or a quarantined one."""
        names = list_directory(self.directories.chunks) | list_directory(self.directories.quarantine)
        return {object_id for object_id, _ in parse_replica_names(names)}

    def is_deleted(self, object_id: str) -> bool:
        return object_id in self._deleted_ids

    def delete_objects(self, object_ids: Set[str]) -> None:
        """Once this returns, the disk has no file of ``object_ids``, and this instance writes none.

        An ``OSError`` for one file is raised after the others are deleted.
        """
        with self._condition:
            self._deleted_ids.update(object_ids)
            self._condition.wait_for(lambda: object_ids.isdisjoint(self._write_counts))
        errors = []
        # Each collection pass calls this, so a volume that is mounted later is marked.
        self.directories.mark_volumes()
        self.directories.require_volume()
        for directory in (
            self.directories.chunks,
            self.directories.quarantine,
            self.directories.temporary,
        ):
            names = [name for name in list_directory(directory) if name.rpartition(".")[0] in object_ids]
            for name in names:
                try:
                    self._unlink_file(directory / name)
                except OSError as error:
                    errors.append(error)
            if names:
                sync_directory(directory)
        if errors:
            raise errors[0]
        self.directories.require_volume()  # An unmount during the loop hides files from its listings.

    def _unlink_file(self, path: Path) -> None:
        path.unlink(missing_ok=True)
        self._forget_checks(path.name)

    def _forget_checks(self, name: str) -> None:
        self._verifications.pop(name, None)
        self._checksums.pop(name, None)
        self._size_checker.forget_file(name)
        self._unmovable_names.discard(name)

    @contextmanager
    def _register_write(self, object_id: str, name: str) -> Iterator[bool]:
        """Delay the object's deletion, and cancel the release of ``name``. Yield false if it is deleted."""
        with self._condition:
            is_allowed = object_id not in self._deleted_ids
            self._write_counts[object_id] += 1
        try:
            yield is_allowed
        finally:
            with self._condition:
                self._releasing_names.discard(name)
                self._write_counts -= Counter([object_id])
                self._condition.notify_all()

    def _write_file(self, replica: Replica) -> None:
        temporary_path = self.directories.temporary / f"{replica.header.object_id}.{uuid.uuid4().hex}"
        try:
            self.directories.create_directories()
            with (
                self.directories.reserve_disk_space(len(replica.payload)),
                temporary_path.open("xb") as file,
            ):
                file.write(replica.payload)
                file.write(encode_trailer(replica.header))
                file.flush()
                os.fsync(file.fileno())
            self._install_file(temporary_path, replica.header)
        except OSError as error:
            with suppress(OSError):
                temporary_path.unlink()
            self._has_write_failed = True
            code = "disk_full" if error.errno in (errno.ENOSPC, errno.EDQUOT) else "disk_error"
            raise UnavailableError(code, f"Writing a replica failed: {error.strerror}.", 5.0) from error

    def _install_file(self, source: Path, header: ChunkHeader) -> None:
        name = format_replica_name(header.object_id, header.index)
        self._unsynced_renames[source.name] = header.object_id
        source.replace(self.directories.chunks / name)
        self._read_locks.break_lock(name)
        self._unmovable_names.discard(name)
        sync_directory(self.directories.chunks)
        del self._unsynced_renames[source.name]

    def _read_file(
        self, object_id: str, index: int, read: Callable[[_OpenReplica], _Result]
    ) -> _Result | None:
        """Return the result of ``read``, or None for an absent replica. An ``OSError`` quarantines it."""
        name = format_replica_name(object_id, index)
        with self._read_locks.lock_file(name) as is_replaced:
            if is_replaced is None:
                return None
            try:
                with open(self.directories.chunks / name, "rb", buffering=0) as file:
                    if (header := read_header(name, file.fileno())) is None:
                        raise OSError(errno.EBADMSG, "its header is invalid")
                    return read(_OpenReplica(name, file.fileno(), header))
            except FileNotFoundError:
                return None
            except OSError as error:
                if error.errno in _PROCESS_LIMIT_ERRNOS:
                    raise
                if not is_replaced():
                    self._quarantine_file(name, error)
                return None

    def _load_checksums(self, file: _OpenReplica) -> SegmentChecksums:
        known = self._checksums.get(file.name)
        return known[1] if known and known[0] == file.header.chunk.digest else self._verify_file(file)

    def _verify_file(self, file: _OpenReplica, must_hash: bool = False) -> SegmentChecksums:
        """Return the checksums of an intact file, and raise ``OSError`` for a corrupt one."""
        chunk = file.header.chunk
        payload = memoryview(os.pread(file.descriptor, chunk.size, 0))  # A second read could differ.
        checksums = SegmentChecksums(payload)
        is_known = self._checksums.get(file.name) == (chunk.digest, checksums)
        if (must_hash or not is_known) and describe_chunk(payload, chunk.block_sizes).digest != chunk.digest:
            raise OSError(errno.EBADMSG, "its digest differs")
        if chunk.size >= MIN_MAPPED_BYTES:
            self._checksums[file.name] = (chunk.digest, checksums)
        self._unmovable_names.discard(file.name)
        return checksums

    def _quarantine_file(self, name: str, cause: OSError) -> None:
        """Move the file aside instead of deleting it: it may be the last copy of the undamaged bytes."""
        is_new = name not in self._unmovable_names
        self._unmovable_names.add(name)
        with suppress(OSError):
            self.directories.quarantine.mkdir(exist_ok=True)
            (self.directories.chunks / name).replace(self.directories.quarantine / name)
            self._forget_checks(name)
        if is_new:  # Counted last, so that a counted replica is no longer listed as held.
            logger.error("Replica %s is corrupt or unreadable: %s", name, cause.strerror)
            self.corrupt_replica_count += 1


def _get_identity(descriptor: int) -> tuple[int, ...]:
    status = os.fstat(descriptor)
    return (status.st_ino, status.st_mtime_ns, status.st_ctime_ns)
