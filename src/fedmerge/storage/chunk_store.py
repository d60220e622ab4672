"""The replicas on one node's disk. Every method blocks, and is safe to call from several threads."""

import errno
import logging
import os
import tempfile
import uuid
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence, Set
from contextlib import suppress
from functools import partial
from pathlib import Path

from fedmerge.errors import InvalidInputError, UnavailableError
from fedmerge.formats.files import sync_directory
from fedmerge.storage.directories import StorageDirectories, list_directory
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
from fedmerge.storage.verified_files import OpenReplica, Verification, VerifiedFiles
from fedmerge.storage.write_registry import WriteRegistry

logger = logging.getLogger(__name__)


class ChunkStore:
    """``reserved_bytes`` of the disk stay free, for the metadata store and the logs.

    A replica that fails a check or a read is quarantined. It counts as absent, as does one whose read has
    lasted over ``read_stall_seconds``.
    """

    def __init__(self, directory: Path, reserved_bytes: int, read_stall_seconds: float = 10.0) -> None:
        self.directories = StorageDirectories(directory, reserved_bytes)
        self._files = VerifiedFiles(self.directories, read_stall_seconds)
        self._writes = WriteRegistry()
        self._unsynced_renames: dict[str, str] = {}  # Object ids, by the name of the source file.
        self.write_observers: set[Callable[[ChunkHeader], object]] = set()  # Called on the writing thread.
        self._has_write_failed = not self.directories.prepare_for_start()

    @property
    def corrupt_replica_count(self) -> int:
        return self._files.corrupt_replica_count

    def write_replica(self, replica: Replica) -> None:
        """Store bytes that the caller has verified. They survive a power loss once this returns.

        A replica of a deleted object is discarded, as if the write had preceded the deletion.
        """
        name = format_replica_name(replica.header.object_id, replica.header.index)
        with self._writes.register_write(replica.header.object_id, name) as is_allowed:
            if not is_allowed:
                return
            self._write_file(replica)
            self._files.record_checksums(name, replica)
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

        def verify_replica(file: OpenReplica) -> ChunkHeader | None:
            self._files.check_file(file, verification)
            # In this order, because a release unlinks the file before it forgets the name.
            is_kept = (
                not self._writes.is_releasing(file.name) and (self.directories.chunks / file.name).exists()
            )
            return file.header if is_kept else None

        headers = [self._files.read_file(object_id, index, verify_replica) for index in range(chunk_count)]
        if object_id in self._unsynced_renames.copy().values():
            sync_directory(self.directories.chunks)
        return list(filter(None, headers))

    def scrub_replica(self, object_id: str, index: int) -> bool:
        """Return whether the replica is present and intact."""
        return (
            self._files.read_file(object_id, index, partial(self._files.verify_file, must_hash=True))
            is not None
        )

    def open_replica(self, object_id: str, index: int, part: slice = slice(None)) -> Replica | None:
        """Return a verified copy of the bytes ``part`` of a replica, or None if that is absent."""

        def read_part(file: OpenReplica) -> Replica:
            chunk = file.header.chunk
            if chunk.size < MIN_MAPPED_BYTES:
                payload = memoryview(os.pread(file.descriptor, chunk.size, 0))
                if describe_chunk(payload, chunk.block_sizes).digest != chunk.digest:
                    raise OSError(errno.EBADMSG, "its digest differs")
                return Replica(file.header, payload[part])
            copy = self._files.load_checksums(file).read_verified(
                lambda offset, size: memoryview(os.pread(file.descriptor, size, offset)), part
            )
            if copy is None:
                raise OSError(errno.EBADMSG, "its checksums differ")
            return Replica(file.header, copy)

        return self._files.read_file(object_id, index, read_part)

    def read_unverified_ranges(
        self, object_id: str, index: int, ranges: Sequence[tuple[int, int]]
    ) -> list[bytes] | None:
        """Return the bytes of the (offset, size) pairs, or None if the file is absent, short or stalled.

        Reading the header would cost more than the ranges, and prove less than the caller's digests.
        """
        name = format_replica_name(object_id, index)
        with self._files.read_locks.lock_file(name) as is_replaced, suppress(FileNotFoundError):
            if is_replaced is not None:
                descriptor = os.open(f"{self.directories.chunks}/{name}", os.O_RDONLY)
                try:
                    parts = [os.pread(descriptor, size, offset) for offset, size in ranges]
                finally:
                    os.close(descriptor)
                if sum(map(len, parts)) == sum(size for _, size in ranges):
                    return parts
        return None

    def open_chunk_file(self, object_id: str, index: int, digest: str, must_verify: bool) -> ChunkFile | None:
        """Like ``open_replica``, for a caller that maps the file itself, and compares the checksums.

        So unless ``must_verify`` is set, a file whose checksums are known is not read here.
        """

        def duplicate_file(file: OpenReplica) -> ChunkFile | None:
            if file.header.chunk.digest != digest:
                return None
            checksums = self._files.verify_file(file) if must_verify else self._files.load_checksums(file)
            return ChunkFile(file.descriptor, checksums)

        return self._files.read_file(object_id, index, duplicate_file)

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
        """Return the absent ones of the (object id, index, size) triples."""
        return self._files.find_missing_replicas(expected)

    def list_quarantined_replicas(self) -> list[tuple[str, int]]:
        """Return the (object id, index) pairs of the quarantined files that no replica has replaced."""
        names = list_directory(self.directories.quarantine)
        return parse_replica_names(names and names - list_directory(self.directories.chunks))

    def restore_replica(self, expected: ChunkHeader) -> bool:
        """End the quarantine of a file that has the ``expected`` digest. Return whether it has."""
        name = format_replica_name(expected.object_id, expected.index)
        path, size = self.directories.quarantine / name, expected.chunk.size
        with self._files.read_locks.lock_file(str(path)) as is_replaced:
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
            with self._writes.register_write(expected.object_id, name) as is_allowed:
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
            with self._files.read_locks.lock_file(lock_name) as is_replaced:
                if is_replaced is None:
                    return True
                with suppress(FileNotFoundError, InvalidInputError), path.open("rb") as file:
                    verify_payload(memoryview(file.read(expected.chunk.size)), expected.chunk, name)
                    return True
        return self.directories.is_volume_unmounted()

    def start_release(self, object_id: str, indices: Iterable[int]) -> None:
        """Omit these replicas from ``list_durable_headers``, until ``cancel_release`` or their next write."""
        self._writes.start_release(format_replica_name(object_id, index) for index in indices)

    def cancel_release(self, object_id: str, indices: Iterable[int]) -> None:
        self._writes.cancel_release(format_replica_name(object_id, index) for index in indices)

    def finish_release(self, object_id: str, indices: Iterable[int]) -> None:
        """Delete these replicas, except those that a write may have confirmed since ``start_release``."""
        for name in (format_replica_name(object_id, index) for index in indices):
            self._writes.finish_release(
                object_id, name, partial(self._unlink_file, self.directories.chunks / name)
            )

    def list_object_ids(self) -> set[str]:
        """Return the objects that have a replica, an intact or a quarantined one."""
        names = list_directory(self.directories.chunks) | list_directory(self.directories.quarantine)
        return {object_id for object_id, _ in parse_replica_names(names)}

    def is_deleted(self, object_id: str) -> bool:
        return self._writes.is_deleted(object_id)

    def delete_objects(self, object_ids: Set[str]) -> None:
        """Once this returns, the disk has no file of ``object_ids``, and this instance writes none.

        An ``OSError`` for one file is raised after the others are deleted.
        """
        self._writes.mark_deleted(object_ids)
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
        self._files.forget_checks(path.name)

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
        self._files.record_replacement(name)
        sync_directory(self.directories.chunks)
        del self._unsynced_renames[source.name]
