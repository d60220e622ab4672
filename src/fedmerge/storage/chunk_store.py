"""The replicas on one node's disk. Every method blocks, and is safe to call from several threads.

A replica is the file ``chunks/<object id>.<index>``: the chunk's bytes, its header as JSON, then the
header's length and CRC-32. The bytes come first, so that a memory map of them is page-aligned.
"""

import errno
import hashlib
import logging
import os
import re
import shutil
import struct
import tempfile
import threading
import time
import uuid
import weakref
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Set
from contextlib import contextmanager, suppress
from functools import partial
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Literal, NamedTuple, TypeVar

from fedmerge.errors import InvalidInputError, UnavailableError
from fedmerge.formats.digest import compute_chunk_digest
from fedmerge.formats.files import sync_directory
from fedmerge.storage import volumes
from fedmerge.storage.checksums import SegmentChecksums
from fedmerge.storage.read_locks import ReadLocks
from fedmerge.storage.records import ChunkDescriptor, ChunkHeader

logger = logging.getLogger(__name__)

_REPLICA_NAME = re.compile(r"(.+)\.(\d+)")
_FOOTER = struct.Struct("<II")
# A memory map holds a file descriptor, and a task may open the small chunks of 1,000 members at once.
MIN_MAPPED_BYTES = 1024 * 1024
_PROCESS_LIMIT_ERRNOS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)  # These say nothing about the file.
# A commit that timed out on a slow disk continues with the replicas that it has not verified yet.
_MAX_VERIFICATION_AGE_SECONDS = 600.0
# A disk check repeats size checks until it reaches both limits. Each ``stat`` may wait for the GIL.
_REPEATED_SIZE_CHECK_COUNT = 128
_REPEATED_SIZE_CHECK_SECONDS = 0.5

Verification = Literal["header", "checksums", "digest"]
"""How much of a replica is checked. ``checksums`` hashes it only if its checksums are unknown or differ."""

_Result = TypeVar("_Result")


class _OpenReplica(NamedTuple):
    name: str
    descriptor: int
    header: ChunkHeader


class Replica(NamedTuple):
    """``checksums``, if any, were computed before the digest of ``payload`` was verified."""

    header: ChunkHeader
    payload: memoryview
    checksums: SegmentChecksums | None = None


class ChunkFile:
    """A file that starts with a chunk, if it matches ``checksums``. It owns a duplicate of ``descriptor``."""

    def __init__(self, descriptor: int, checksums: SegmentChecksums) -> None:
        self.descriptor = os.dup(descriptor)
        self.checksums = checksums
        weakref.finalize(self, os.close, self.descriptor)


def describe_chunk(payload: memoryview, block_sizes: tuple[int, ...]) -> ChunkDescriptor:
    offsets = pairwise(accumulate(block_sizes, initial=0))
    digest = compute_chunk_digest(hashlib.sha256(payload[start:stop]).hexdigest() for start, stop in offsets)
    return ChunkDescriptor(digest=digest, block_sizes=block_sizes)


def verify_payload(payload: memoryview, chunk: ChunkDescriptor, label: str) -> None:
    digest = describe_chunk(payload, chunk.block_sizes).digest
    if digest != chunk.digest:
        raise InvalidInputError("digest_mismatch", f"{label} has digest {digest}, expected {chunk.digest}.")


class ChunkStore:
    """``reserved_bytes`` of the disk stay free, for the metadata store and the logs.

    A replica that fails a check or a read is quarantined. It counts as absent, as does one whose read has
    lasted over ``read_stall_seconds``.
    """

    def __init__(self, directory: Path, reserved_bytes: int, read_stall_seconds: float = 10.0) -> None:
        self._directory = directory
        self._chunk_directory = directory / "chunks"
        self._temporary_directory = directory / "incomplete"
        self._quarantine_directory = directory / "corrupt"
        self._volume_directories = (directory.parent, directory)  # A node's ``data`` and ``data/chunks``.
        self._reserved_bytes = reserved_bytes
        self._condition = threading.Condition()
        self._read_locks = ReadLocks(read_stall_seconds)
        self._write_counts: Counter[str] = Counter()  # The writes in progress, by object id.
        self._deleted_ids: set[str] = set()
        self._writing_bytes = 0
        self._has_write_failed = False
        self._unsynced_renames: dict[str, str] = {}  # Object ids, by the name of the source file.
        self._verifications: dict[str, tuple[tuple[int, ...], float]] = {}
        self._checksums: dict[str, tuple[str, SegmentChecksums]] = {}  # With the digest of the same bytes.
        self._checked_sizes: dict[str, int] = {}  # By file name, with the oldest check first.
        self._unmovable_names: set[str] = set()  # Quarantined, but the rename failed.
        self._releasing_names: set[str] = set()
        self.corrupt_replica_count = 0
        self.write_observers: set[Callable[[ChunkHeader], object]] = set()  # Called on the writing thread.
        shutil.rmtree(self._temporary_directory, ignore_errors=True)
        self._mark_volumes()
        if self._is_volume_unmounted():
            self._has_write_failed = True
            return
        directory.mkdir(parents=True, exist_ok=True)
        self._create_directories()
        # The previous process may have died between a rename and the sync of its directory.
        for path in (self._chunk_directory, directory, directory.parent):
            sync_directory(path)

    def write_replica(self, replica: Replica) -> None:
        """Store bytes that the caller has verified. They survive a power loss once this returns.

        A replica of a deleted object is discarded, as if the write had preceded the deletion.
        """
        name = _format_name(replica.header.object_id, replica.header.index)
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
                self._create_directories()
                for directory in (self._temporary_directory, self._chunk_directory):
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
            is_kept = file.name not in self._releasing_names and (self._chunk_directory / file.name).exists()
            return file.header if is_kept else None

        headers = [self._read_file(object_id, index, verify_replica) for index in range(chunk_count)]
        if object_id in self._unsynced_renames.copy().values():
            sync_directory(self._chunk_directory)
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
        for object_id, index in _parse_names(_list_directory(self._chunk_directory)):
            indices[object_id].add(index)
        return dict(indices)

    def find_missing_replicas(self, expected: Iterable[tuple[str, int, int]]) -> dict[str, set[int]]:
        """Return the absent ones of the (object id, index, size) triples.

        Each call checks the sizes of all new files, and in rotation those of as many others as time allows.
        """
        deadline = time.monotonic() + _REPEATED_SIZE_CHECK_SECONDS
        for count, name in enumerate(list(self._checked_sizes)):
            if count >= _REPEATED_SIZE_CHECK_COUNT and time.monotonic() >= deadline:
                break
            if (size := self._checked_sizes.pop(name, None)) is not None:
                self._check_size(name, size)
        try:
            names = _list_directory(self._chunk_directory)
        except OSError as error:
            logger.error("Listing the replicas failed: %s", error)
            names = set()
        names -= self._unmovable_names | self._read_locks.list_stalled_names()
        missing = defaultdict(set)
        for object_id, index, size in expected:
            name = _format_name(object_id, index)
            if name in names and name not in self._checked_sizes:
                self._check_size(name, size)
            if name not in names or name not in self._checked_sizes:
                missing[object_id].add(index)
        return dict(missing)

    def list_quarantined_replicas(self) -> list[tuple[str, int]]:
        """Return the (object id, index) pairs of the quarantined files that no replica has replaced."""
        names = _list_directory(self._quarantine_directory)
        return _parse_names(names and names - _list_directory(self._chunk_directory))

    def restore_replica(self, expected: ChunkHeader) -> bool:
        """End the quarantine of a file that has the ``expected`` digest. Return whether it has."""
        name = _format_name(expected.object_id, expected.index)
        path, size = self._quarantine_directory / name, expected.chunk.size
        with self._read_locks.lock_file(str(path)) as is_replaced:
            if is_replaced is None:
                return False
            try:
                with path.open("rb") as file:
                    payload = memoryview(file.read(size))
                    verify_payload(payload, expected.chunk, name)
                    has_header = _read_header(name, file.fileno()) is not None
            except (OSError, InvalidInputError):
                return False
        if has_header:  # A rename needs no free space.
            with self._register_write(expected.object_id, name) as is_allowed:
                if is_allowed:
                    self._create_directories()
                    self._install_file(path, expected)
        else:
            self.write_replica(Replica(expected, payload))
        logger.warning("The quarantined replica %s has its digest, and is used again", name)
        return True

    def may_have_replica(self, expected: ChunkHeader) -> bool:
        """Return false only if the file is absent, or was read whole and lacks the ``expected`` digest."""
        name = _format_name(expected.object_id, expected.index)
        stored, quarantined = self._chunk_directory / name, self._quarantine_directory / name
        # A concurrent rename in either direction cannot hide the file from all three reads.
        for path, lock_name in ((stored, name), (quarantined, str(quarantined)), (stored, name)):
            with self._read_locks.lock_file(lock_name) as is_replaced:
                if is_replaced is None:
                    return True
                with suppress(FileNotFoundError, InvalidInputError), path.open("rb") as file:
                    verify_payload(memoryview(file.read(expected.chunk.size)), expected.chunk, name)
                    return True
        return self._is_volume_unmounted()

    def start_release(self, object_id: str, indices: Iterable[int]) -> None:
        """Omit these replicas from ``list_durable_headers``, until ``cancel_release`` or their next write."""
        self._releasing_names.update(_format_name(object_id, index) for index in indices)

    def cancel_release(self, object_id: str, indices: Iterable[int]) -> None:
        self._releasing_names.difference_update(_format_name(object_id, index) for index in indices)

    def finish_release(self, object_id: str, indices: Iterable[int]) -> None:
        """Delete these replicas, except those that a write may have confirmed since ``start_release``."""
        for name in (_format_name(object_id, index) for index in indices):
            with self._condition:
                if name in self._releasing_names and object_id not in self._write_counts:
                    self._unlink_file(self._chunk_directory / name)
                self._releasing_names.discard(name)

    def list_object_ids(self) -> set[str]:
        """Return the objects that have a replica, an intact or a quarantined one."""
        names = _list_directory(self._chunk_directory) | _list_directory(self._quarantine_directory)
        return {object_id for object_id, _ in _parse_names(names)}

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
        self._mark_volumes()  # Each collection pass calls this, so a volume that is mounted later is marked.
        self._require_volume()
        for directory in (self._chunk_directory, self._quarantine_directory, self._temporary_directory):
            names = [name for name in _list_directory(directory) if name.rpartition(".")[0] in object_ids]
            for name in names:
                try:
                    self._unlink_file(directory / name)
                except OSError as error:
                    errors.append(error)
            if names:
                sync_directory(directory)
        if errors:
            raise errors[0]
        self._require_volume()  # An unmount during the loop hides files from its listings.

    def _is_volume_unmounted(self) -> bool:
        return any(map(volumes.is_volume_unmounted, self._volume_directories))

    def _mark_volumes(self) -> None:
        for directory in self._volume_directories:
            volumes.mark_volume(directory)

    def _require_volume(self) -> None:
        for directory in self._volume_directories:
            volumes.require_volume(directory)

    def _unlink_file(self, path: Path) -> None:
        path.unlink(missing_ok=True)
        self._forget_checks(path.name)

    def _forget_checks(self, name: str) -> None:
        self._verifications.pop(name, None)
        self._checksums.pop(name, None)
        self._checked_sizes.pop(name, None)
        self._unmovable_names.discard(name)

    def _check_size(self, name: str, size: int) -> None:
        with suppress(OSError):
            if os.stat(f"{self._chunk_directory}/{name}").st_size > size:
                self._checked_sizes[name] = size

    def _create_directories(self) -> None:
        """They may be removed while the node runs. The lock keeps other writes out until each is synced."""
        subdirectories = (self._chunk_directory, self._temporary_directory, self._quarantine_directory)
        self._require_volume()
        with self._condition:
            for path in (self._directory, *subdirectories):
                if not path.exists():
                    path.mkdir(exist_ok=True)
                    sync_directory(path.parent)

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
        header = replica.header.model_dump_json().encode()
        temporary_path = self._temporary_directory / f"{replica.header.object_id}.{uuid.uuid4().hex}"
        try:
            self._create_directories()
            with self._reserve_disk_space(len(replica.payload)), temporary_path.open("xb") as file:
                file.write(replica.payload)
                file.write(header + _FOOTER.pack(len(header), zlib.crc32(header)))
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
        name = _format_name(header.object_id, header.index)
        self._unsynced_renames[source.name] = header.object_id
        source.replace(self._chunk_directory / name)
        self._read_locks.revoke_lock(name)
        self._unmovable_names.discard(name)
        sync_directory(self._chunk_directory)
        del self._unsynced_renames[source.name]

    @contextmanager
    def _reserve_disk_space(self, size: int) -> Iterator[None]:
        with self._condition:
            require_free_space(self._chunk_directory, self._writing_bytes + size, self._reserved_bytes)
            self._writing_bytes += size
        try:
            yield
        finally:
            with self._condition:
                self._writing_bytes -= size

    def _read_file(
        self, object_id: str, index: int, read: Callable[[_OpenReplica], _Result]
    ) -> _Result | None:
        """Return the result of ``read``, or None for an absent replica. An ``OSError`` quarantines it."""
        name = _format_name(object_id, index)
        with self._read_locks.lock_file(name) as is_replaced:
            if is_replaced is None:
                return None
            try:
                with open(self._chunk_directory / name, "rb", buffering=0) as file:
                    if (header := _read_header(name, file.fileno())) is None:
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
            self._quarantine_directory.mkdir(exist_ok=True)
            (self._chunk_directory / name).replace(self._quarantine_directory / name)
            self._forget_checks(name)
        if is_new:  # Counted last, so that a counted replica is no longer listed as held.
            logger.error("Replica %s is corrupt or unreadable: %s", name, cause.strerror)
            self.corrupt_replica_count += 1


def require_free_space(directory: Path, size: int, reserved_bytes: int) -> None:
    """Raise ``OSError`` unless ``reserved_bytes`` stay free after a write of ``size`` bytes."""
    if shutil.disk_usage(directory).free - size < reserved_bytes:
        raise OSError(errno.ENOSPC, f"fewer than {reserved_bytes} bytes would stay free")


def _format_name(object_id: str, index: int) -> str:
    return f"{object_id}.{index}"


def _parse_names(names: Iterable[str]) -> list[tuple[str, int]]:
    return [(match[1], int(match[2])) for match in map(_REPLICA_NAME.fullmatch, names) if match]


def _list_directory(directory: Path) -> set[str]:
    try:
        return set(os.listdir(directory))
    except FileNotFoundError:
        return set()


def _get_identity(descriptor: int) -> tuple[int, ...]:
    status = os.fstat(descriptor)
    return (status.st_ino, status.st_mtime_ns, status.st_ctime_ns)


def _read_header(name: str, descriptor: int) -> ChunkHeader | None:
    """Return None unless the file ends with the header of the replica ``name``."""
    footer_offset = os.fstat(descriptor).st_size - _FOOTER.size
    if footer_offset <= 0 or len(footer := os.pread(descriptor, _FOOTER.size, footer_offset)) < _FOOTER.size:
        return None
    length, checksum = _FOOTER.unpack(footer)
    if 0 < length <= footer_offset:
        document = os.pread(descriptor, length, footer_offset - length)
        if zlib.crc32(document) == checksum:
            header = ChunkHeader.model_validate_json(document)
            is_complete = header.chunk.size == footer_offset - length
            if is_complete and name == _format_name(header.object_id, header.index):
                return header
    return None
