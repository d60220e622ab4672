"""The replicas on one node's disk. Every method blocks, and is safe to call from several threads.

A replica is the file ``chunks/<object id>.<index>``: the chunk's bytes, its header as JSON, then the
header's length and CRC-32. The bytes come first, so that a memory map of them is page-aligned.
"""

import errno
import hashlib
import logging
import mmap
import os
import re
import shutil
import struct
import threading
import time
import uuid
import weakref
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Set
from contextlib import contextmanager
from itertools import accumulate, pairwise
from pathlib import Path
from typing import NamedTuple

from fedmerge.errors import InvalidInputError, UnavailableError
from fedmerge.formats.digest import compute_chunk_digest
from fedmerge.formats.files import sync_directory
from fedmerge.storage.checksums import SEGMENT_BYTES, SegmentChecksums
from fedmerge.storage.records import ChunkDescriptor, ChunkHeader

logger = logging.getLogger(__name__)

_REPLICA_NAME = re.compile(r"(.+)\.(\d+)")
_FOOTER = struct.Struct("<II")
# A memory map holds a file descriptor, and a task may open the small chunks of 1,000 members at once.
MIN_MAPPED_BYTES = 1024 * 1024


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
    """``reserved_bytes`` of the disk stay free, for the metadata store and the logs."""

    def __init__(self, directory: Path, reserved_bytes: int) -> None:
        self._chunk_directory = directory / "chunks"
        self._temporary_directory = directory / "incomplete"
        self._quarantine_directory = directory / "corrupt"
        self._reserved_bytes = reserved_bytes
        self._condition = threading.Condition()
        self._write_counts: Counter[str] = Counter()  # The writes in progress, by object id.
        self._deleted_ids: set[str] = set()
        self._writing_bytes = 0
        self._unsynced_renames: dict[str, str] = {}  # Object ids, by temporary file name.
        self._verifications: dict[str, tuple[tuple[int, ...], float]] = {}
        self._checksums: dict[str, tuple[str, SegmentChecksums]] = {}  # With the digest of the same bytes.
        self.corrupt_replica_count = 0
        self.write_observers: set[Callable[[ChunkHeader], object]] = set()  # Called on the writing thread.
        shutil.rmtree(self._temporary_directory, ignore_errors=True)
        for path in (self._chunk_directory, self._temporary_directory, self._quarantine_directory):
            path.mkdir(parents=True, exist_ok=True)
        # The previous process may have died between a rename and the sync of its directory.
        for path in (self._chunk_directory, directory, directory.parent):
            sync_directory(path)

    def write_replica(self, replica: Replica) -> None:
        """Store bytes that the caller has verified. They survive a power loss once this returns.

        A replica of a deleted object is discarded, as if the write had preceded the deletion.
        """
        object_id = replica.header.object_id
        with self._condition:
            if object_id in self._deleted_ids:
                return
            self._write_counts[object_id] += 1
        try:
            self._write_file(replica)
            if replica.checksums is not None and len(replica.payload) >= MIN_MAPPED_BYTES:
                name = self._get_path(object_id, replica.header.index).name
                self._checksums[name] = (replica.header.chunk.digest, replica.checksums)
            for observe_write in self.write_observers.copy():
                observe_write(replica.header)
        finally:
            with self._condition:
                self._write_counts -= Counter([object_id])
                self._condition.notify_all()

    def _write_file(self, replica: Replica) -> None:
        header = replica.header.model_dump_json().encode()
        temporary_path = self._temporary_directory / uuid.uuid4().hex
        try:
            with self._reserve_disk_space(len(replica.payload)), temporary_path.open("xb") as file:
                file.write(replica.payload)
                file.write(header + _FOOTER.pack(len(header), zlib.crc32(header)))
                file.flush()
                os.fsync(file.fileno())
            self._unsynced_renames[temporary_path.name] = replica.header.object_id
            temporary_path.replace(self._get_path(replica.header.object_id, replica.header.index))
            sync_directory(self._chunk_directory)
            del self._unsynced_renames[temporary_path.name]
        except OSError as error:
            temporary_path.unlink(missing_ok=True)
            code = "disk_full" if error.errno in (errno.ENOSPC, errno.EDQUOT) else "disk_error"
            raise UnavailableError(code, f"Writing a replica failed: {error.strerror}.", 5.0) from error

    def list_durable_headers(self, object_id: str, chunk_count: int) -> list[ChunkHeader]:
        """Return the headers of the object's replicas that survive a power loss."""
        headers = []
        for index in range(chunk_count):
            path = self._get_path(object_id, index)
            with self._open_file(path) as descriptor:
                if descriptor is not None and (header := self._read_header(path, descriptor)):
                    headers.append(header)
        if object_id in self._unsynced_renames.copy().values():
            sync_directory(self._chunk_directory)
        return headers

    def open_replica(self, object_id: str, index: int, max_verification_age: float) -> Replica | None:
        """Return a verified replica, or None if it is absent or corrupt. A corrupt one is quarantined.

        A small replica is copied, and the copy is hashed. A large one is a memory map, which follows later
        changes of the file. It is verified unless that was done in the last ``max_verification_age`` seconds
        and the file has not changed since. At the age 0 it is hashed, even if its checksums are known.
        """
        path = self._get_path(object_id, index)
        with self._open_file(path) as descriptor:
            if descriptor is None or (header := self._read_header(path, descriptor)) is None:
                return None
            size = header.chunk.size
            if size < MIN_MAPPED_BYTES:
                payload = memoryview(os.pread(descriptor, size, 0))
                if describe_chunk(payload, header.chunk.block_sizes).digest != header.chunk.digest:
                    self._quarantine_file(path, descriptor)
                    return None
                return Replica(header, payload)
            status = os.fstat(descriptor)
            identity = (status.st_ino, status.st_mtime_ns, status.st_ctime_ns)
            verified_identity, verified_at = self._verifications.get(path.name, (None, 0.0))
            if verified_identity != identity or time.monotonic() - verified_at >= max_verification_age:
                if not self._verify_file(path, descriptor, header.chunk, must_hash=not max_verification_age):
                    return None
                self._verifications[path.name] = (identity, time.monotonic())
            return Replica(header, memoryview(mmap.mmap(descriptor, size, access=mmap.ACCESS_READ)))
        return None

    def open_chunk_file(self, object_id: str, index: int, digest: str, must_verify: bool) -> ChunkFile | None:
        """Like ``open_replica``, for a caller that maps the file itself, and compares the checksums.

        So unless ``must_verify`` is set, a file whose checksums are known is not read here.
        """
        path = self._get_path(object_id, index)
        with self._open_file(path) as descriptor:
            if descriptor is None or (header := self._read_header(path, descriptor)) is None:
                return None
            if header.chunk.digest != digest:
                return None
            known_digest, checksums = self._checksums.get(path.name, (None, None))
            if must_verify or known_digest != digest:
                checksums = self._verify_file(path, descriptor, header.chunk)
            return ChunkFile(descriptor, checksums) if checksums else None
        return None

    def _verify_file(
        self, path: Path, descriptor: int, chunk: ChunkDescriptor, must_hash: bool = False
    ) -> SegmentChecksums | None:
        """Return the checksums of an intact file, and quarantine a corrupt one."""
        checksums = SegmentChecksums(memoryview(b""))
        for piece in _iterate_file(descriptor, 0, chunk.size):
            checksums.append_payload(piece)
        is_known = self._checksums.get(path.name) == (chunk.digest, checksums)
        if (must_hash or not is_known) and _hash_file(descriptor, chunk) != chunk.digest:
            self._quarantine_file(path, descriptor)
            return None
        self._checksums[path.name] = (chunk.digest, checksums)
        return checksums

    def list_chunk_indices(self) -> dict[str, set[int]]:
        """Return the indices of all replicas, by object id."""
        indices = defaultdict(set)
        for name in os.listdir(self._chunk_directory):
            if match := _REPLICA_NAME.fullmatch(name):
                indices[match[1]].add(int(match[2]))
        return dict(indices)

    def list_object_ids(self) -> set[str]:
        """Return the objects that have a replica, an intact or a quarantined one."""
        directories = (self._chunk_directory, self._quarantine_directory)
        return {
            match[1]
            for path in directories
            for match in map(_REPLICA_NAME.fullmatch, os.listdir(path))
            if match
        }

    def is_deleted(self, object_id: str) -> bool:
        return object_id in self._deleted_ids

    def delete_objects(self, object_ids: Set[str]) -> None:
        """Once this returns, the disk has no file of ``object_ids``, and this instance writes none."""
        with self._condition:
            self._deleted_ids.update(object_ids)
            self._condition.wait_for(lambda: object_ids.isdisjoint(self._write_counts))
        for directory in (self._chunk_directory, self._quarantine_directory):
            names = [name for name in os.listdir(directory) if name.rpartition(".")[0] in object_ids]
            for name in names:
                (directory / name).unlink(missing_ok=True)
                self._verifications.pop(name, None)
                self._checksums.pop(name, None)
            if names:
                sync_directory(directory)

    def _get_path(self, object_id: str, index: int) -> Path:
        return self._chunk_directory / f"{object_id}.{index}"

    @contextmanager
    def _reserve_disk_space(self, size: int) -> Iterator[None]:
        with self._condition:
            if (
                shutil.disk_usage(self._chunk_directory).free - self._writing_bytes - size
                < self._reserved_bytes
            ):
                raise OSError(errno.ENOSPC, f"fewer than {self._reserved_bytes} bytes would stay free")
            self._writing_bytes += size
        try:
            yield
        finally:
            with self._condition:
                self._writing_bytes -= size

    @contextmanager
    def _open_file(self, path: Path) -> Iterator[int | None]:
        """Yield a descriptor, or None for an absent file. A media error counts as corruption."""
        try:
            descriptor = os.open(path, os.O_RDONLY)
        except FileNotFoundError:
            yield None
            return
        try:
            yield descriptor
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            self._quarantine_file(path, descriptor)
        finally:
            os.close(descriptor)

    def _read_header(self, path: Path, descriptor: int) -> ChunkHeader | None:
        footer_offset = os.fstat(descriptor).st_size - _FOOTER.size
        if footer_offset > 0:
            length, checksum = _FOOTER.unpack(os.pread(descriptor, _FOOTER.size, footer_offset))
            if 0 < length <= footer_offset:
                document = os.pread(descriptor, length, footer_offset - length)
                if zlib.crc32(document) == checksum:
                    header = ChunkHeader.model_validate_json(document)
                    is_complete = header.chunk.size == footer_offset - length
                    if is_complete and path == self._get_path(header.object_id, header.index):
                        return header
        self._quarantine_file(path, descriptor)
        return None

    def _quarantine_file(self, path: Path, descriptor: int) -> None:
        """Move the file aside instead of deleting it: it may be the last copy of the undamaged bytes."""
        logger.error("Replica %s is corrupt", path.name)
        self.corrupt_replica_count += 1
        try:
            if os.path.samestat(os.fstat(descriptor), path.stat()):  # Otherwise it was repaired meanwhile.
                path.replace(self._quarantine_directory / path.name)
        except FileNotFoundError:
            pass


def _iterate_file(descriptor: int, offset: int, stop: int) -> Iterator[memoryview]:
    """Yield the range in one reused buffer. On a memory map, a media error would be a SIGBUS."""
    buffer = memoryview(bytearray(min(stop - offset, 4 * SEGMENT_BYTES)))
    while offset < stop and (count := os.preadv(descriptor, [buffer[: stop - offset]], offset)):
        yield buffer[:count]
        offset += count


def _hash_file(descriptor: int, chunk: ChunkDescriptor) -> str:
    digests = []
    for start, stop in pairwise(accumulate(chunk.block_sizes, initial=0)):
        block_hash = hashlib.sha256()
        for piece in _iterate_file(descriptor, start, stop):
            block_hash.update(piece)
        digests.append(block_hash.hexdigest())
    return compute_chunk_digest(digests)
