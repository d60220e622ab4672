"""Resumable downloads. A file appears under its final name only after its digest has been verified."""

import hashlib
import math
import os
import threading
import time
from collections import deque
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import accumulate, pairwise
from pathlib import Path
from typing import TypeVar

from fedmerge.client.files import get_partial_path, lock_partial_file
from fedmerge.client.transfer import (
    SLICE_BYTES,
    ProgressCallback,
    create_transfer_timer,
    interleave_by_node,
    needs_small_parts,
    transfer_parts,
)
from fedmerge.client.transport import RetryTimer, Transport, logger
from fedmerge.errors import FedmergeError, IntegrityError, NotFoundError, UnavailableError
from fedmerge.formats.digest import compute_chunk_digest, compute_file_digest
from fedmerge.formats.files import commit_file
from fedmerge.formats.manifest import Manifest
from fedmerge.formats.output_paths import prepare_output_path
from fedmerge.formats.side_outputs import FileKind, describe_kind
from fedmerge.protocol.messages import ModelRange, VersionInfo

# Each 16 KiB TLS record takes the GIL, so more streams only add contention
# (journal/design/client-transfers.md).
MAX_STREAM_COUNT = 4


class RangeWriter:
    """Copies a byte range of a response to the same offsets of a file, continuing after an interruption."""

    def __init__(
        self,
        transport: Transport,
        timer: RetryTimer,
        route_name: str,
        path_parameters: Mapping[str, str | int],
        descriptor: int,
        start: int = 0,
        size: int | None = None,
        preferred_urls: Collection[str] = (),
    ) -> None:
        self._open_response = partial(
            transport.open_response, route_name, path_parameters, timer, preferred_urls=preferred_urls
        )
        self._descriptor = descriptor
        self._start = self._offset = start
        self._end = math.inf if size is None else start + size
        self._last_byte = "" if size is None else str(start + size - 1)

    def write_range(self, report_amount: Callable[[int], None], verify: Callable[[], None]) -> None:
        """Make one attempt. If ``verify`` raises, the next attempt starts over, on another node."""
        with self._open_response(headers={"Range": f"bytes={self._offset}-{self._last_byte}"}) as response:
            if response.status != 206 and self._offset > 0:
                raise FedmergeError("unexpected_response", "The node ignored the Range header.")
            for data in response.stream(SLICE_BYTES):
                if self._offset + len(data) > self._end:  # It could overwrite bytes that are already hashed.
                    raise FedmergeError("unexpected_response", "The node sent more than the requested range.")
                remaining = memoryview(data)
                while remaining:
                    written_count = os.pwrite(self._descriptor, remaining, self._offset)
                    self._offset += written_count
                    remaining = remaining[written_count:]
                report_amount(self._offset - self._start)
            self._offset = self._start
            verify()


def download_whole_file(
    transport: Transport,
    timer: RetryTimer,
    route_name: str,
    path_parameters: Mapping[str, str],
    path: Path,
    digest: str,
    compute_digest: Callable[[Path], str | None],
    report_amount: Callable[[int], None],
) -> None:
    """Write ``path``, unless it has ``digest``. That covers no range, so a later call starts at byte 0."""
    partial_path = get_partial_path(path)

    def verify_file() -> None:
        if compute_digest(partial_path) != digest:
            partial_path.write_bytes(b"")
            raise IntegrityError(
                "digest_mismatch", f"The download of {path} does not have the digest {digest}."
            )

    if not (path.exists() and compute_digest(path) == digest):
        with lock_partial_file(path) as descriptor:
            os.ftruncate(descriptor, 0)
            writer = RangeWriter(transport, timer, route_name, path_parameters, descriptor)
            timer.retry(lambda: writer.write_range(report_amount, verify_file))
            commit_file(descriptor, partial_path, path)


def _hash_range(update_digest: Callable[[bytes], None], descriptor: int, model_range: ModelRange) -> None:
    end = model_range.offset + model_range.size
    for offset in range(model_range.offset, end, SLICE_BYTES):
        update_digest(os.pread(descriptor, min(SLICE_BYTES, end - offset), offset))


def _has_range(descriptor: int, model_range: ModelRange) -> bool:
    digest = hashlib.sha256()
    _hash_range(digest.update, descriptor, model_range)
    return compute_chunk_digest([digest.hexdigest()]) == model_range.digest


class _FileHasher:
    """Hashes a file's ranges in order while later ones still arrive. Only one thread may use it."""

    def __init__(self, descriptor: int, ranges: Iterable[ModelRange]) -> None:
        self.digest = hashlib.sha256()
        self._descriptor = descriptor
        self._unhashed_ranges = deque(ranges)
        self._complete_offsets: set[int] = set()

    def add_range(self, complete_range: ModelRange) -> None:
        self._complete_offsets.add(complete_range.offset)
        while self._unhashed_ranges and self._unhashed_ranges[0].offset in self._complete_offsets:
            _hash_range(self.digest.update, self._descriptor, self._unhashed_ranges.popleft())


class _FileSyncer:
    """Writes completed ranges to the disk while later ones still arrive. Only one thread may use it."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        self._start_time = -math.inf

    def sync_range(self, completion_time: float) -> None:
        """An fsync that started after ``completion_time``, a monotonic time, has covered the range."""
        if completion_time >= self._start_time:
            self._start_time = time.monotonic()
            try:
                os.fsync(self._descriptor)
            except OSError:  # A resumed download would accept cached pages that the disk lacks.
                os.ftruncate(self._descriptor, 0)
                raise


@dataclass(frozen=True)
class _Part:
    """Bytes of a file that, unlike a ``ModelRange``, have no digest of their own."""

    offset: int
    size: int
    urls: tuple[str, ...] = ()


_Range = TypeVar("_Range", ModelRange, _Part)


@dataclass(frozen=True)
class _PublishedFile:
    kind: FileKind
    manifest: Manifest
    digest: str
    size: int
    ranges: tuple[ModelRange, ...]
    is_optional: bool

    def __str__(self) -> str:
        return f"{describe_kind(self.kind)} of version {self.manifest.version}"

    def create_writer(
        self, transport: Transport, timer: RetryTimer, descriptor: int, part: _Part
    ) -> RangeWriter:
        parameters: dict[str, str | int] = {
            "federation": self.manifest.federation,
            "version": self.manifest.version,
        }
        route_name = f"download_{self.kind}"
        return RangeWriter(
            transport, timer, route_name, parameters, descriptor, part.offset, part.size, part.urls
        )


def download_file(
    transport: Transport,
    info: VersionInfo,
    kind: FileKind,
    on_progress: ProgressCallback | None,
    path: Path,
    source_path: Path | None = None,
    is_base: bool = False,
    is_optional: bool = False,
) -> None:
    """Write a version's file to ``path``. Intact ranges of an earlier ``<path>.partial`` are kept.

    ``source_path`` is an earlier model, which supplies the tensors of ``info.unchanged_mask``. With
    ``is_base``, it is the version's base, so the model change supplies most others. With ``is_optional``,
    a chunk that no node has fails the call within seconds.
    """
    ranges: tuple[ModelRange, ...] = info.ranges if kind == "model" else getattr(info, f"{kind}_ranges")
    size = info.model_size if kind == "model" else sum(item.size for item in ranges)
    file = _PublishedFile(
        kind, info.manifest, str(info.manifest.get_file_digest(kind)), size, ranges, is_optional
    )
    prepare_output_path(path)
    partial_path = get_partial_path(path)
    with lock_partial_file(path) as descriptor:
        if path.exists() and path.stat().st_size == file.size and compute_file_digest(path) == file.digest:
            partial_path.unlink()
            return
        if source_path and os.fstat(descriptor).st_size == 0:
            from fedmerge.client.reuse import write_known_tensors  # It imports NumPy.

            change_path = _download_change(transport, info, on_progress, path) if is_base else None
            header = _download_header(transport, file, descriptor)
            copied = write_known_tensors(source_path, partial_path, header, info.unchanged_mask, change_path)
            if change_path:
                change_path.unlink()
            _download_gaps(transport, file, descriptor, [range(len(header)), *copied], on_progress)
            if compute_file_digest(partial_path) == file.digest:
                commit_file(descriptor, partial_path, path)
                return
        # The file's digest covers every range, so their own digests are needed only to locate a corrupt one.
        digest = _download_missing_ranges(transport, file, descriptor, on_progress, verifies_ranges=False)
        if digest != file.digest:
            digest = _download_missing_ranges(transport, file, descriptor, on_progress, verifies_ranges=True)
        if digest != file.digest:
            partial_path.unlink()
            raise IntegrityError(
                "digest_mismatch",
                f"The {file} has the SHA-256 {digest}, but its manifest has "
                f"{file.kind}_digest {file.digest}.",
            )
        commit_file(descriptor, partial_path, path)


def _download_change(
    transport: Transport, info: VersionInfo, on_progress: ProgressCallback | None, model_path: Path
) -> Path | None:
    """Return None if no node can serve the model change. The caller holds the lock of ``model_path``."""
    path = get_partial_path(model_path).with_suffix(".change")
    try:
        download_file(transport, info, "model_change", on_progress, path, is_optional=True)
    except (IntegrityError, NotFoundError, UnavailableError) as error:
        logger.warning("Downloading all of version %d, without its model change: %s", info.number, error)
        get_partial_path(path).unlink(missing_ok=True)
        return None
    return path


def _download_parts(
    transport: Transport,
    file: _PublishedFile,
    descriptor: int,
    parts: list[_Part],
    on_progress: ProgressCallback | None = None,
) -> None:
    """Fetch ``parts`` unverified. ``_download_missing_ranges`` later replaces every range that is wrong."""
    _download_ranges(transport, file, descriptor, parts, on_progress, lambda _: None, may_split=True)


def _download_ranges(
    transport: Transport,
    file: _PublishedFile,
    descriptor: int,
    ranges: Sequence[_Range],
    on_progress: ProgressCallback | None,
    complete_range: Callable[[_Range], None],
    *,
    may_split: bool,
) -> None:
    """Without ``may_split``, an ``IntegrityError`` of ``complete_range`` repeats that range."""
    timer, lock = create_transfer_timer(transport, file.is_optional), threading.Lock()
    has_small_parts = may_split and needs_small_parts(transport)
    missing_offsets: dict[int, set[int]] = {}  # Those of the parts, by that of their range.

    def complete_part(item: _Range, offset: int) -> None:
        with lock:
            missing_offsets[item.offset].discard(offset)
            if missing_offsets[item.offset]:
                return
        complete_range(item)

    attempts = []
    for item in interleave_by_node(ranges):
        stop = item.offset + item.size
        offsets = range(item.offset, stop, SLICE_BYTES if has_small_parts else item.size)
        missing_offsets[item.offset] = set(offsets)
        for offset in offsets:
            part = _Part(offset, min(offsets.step, stop - offset), item.urls)
            writer = file.create_writer(transport, timer, descriptor, part)
            attempts.append(partial(writer.write_range, verify=partial(complete_part, item, offset)))
    completed_bytes = file.size - sum(item.size for item in ranges)
    transfer_parts(
        attempts, timer, on_progress, completed_bytes, file.size, MAX_STREAM_COUNT, has_small_parts
    )


def _download_header(transport: Transport, file: _PublishedFile, descriptor: int) -> bytes:
    """Give the file its final size, and fetch its safetensors header with the 8 bytes of its length."""
    from fedmerge.formats.tensor_file import MAX_HEADER_BYTES

    os.ftruncate(descriptor, file.size)
    _download_parts(transport, file, descriptor, [_Part(0, 8)])
    size = min(8 + int.from_bytes(os.pread(descriptor, 8, 0), "little"), 8 + MAX_HEADER_BYTES, file.size)
    _download_parts(transport, file, descriptor, [_Part(0, size)])
    return os.pread(descriptor, size, 0)


def _download_gaps(
    transport: Transport,
    file: _PublishedFile,
    descriptor: int,
    present: list[range],
    on_progress: ProgressCallback | None,
) -> None:
    """Fetch the bytes between and after the ascending byte ranges ``present``."""
    parts = [
        _Part(start, stop - start, item.urls)
        for before, after in pairwise([*present, range(file.size, file.size)])
        for item in file.ranges
        if (start := max(before.stop, item.offset)) < (stop := min(after.start, item.offset + item.size))
    ]
    _download_parts(transport, file, descriptor, parts, on_progress)


def _download_missing_ranges(
    transport: Transport,
    file: _PublishedFile,
    descriptor: int,
    on_progress: ProgressCallback | None,
    *,
    verifies_ranges: bool,
) -> str:
    """Fetch the ranges that the file lacks, and return the SHA-256 of the whole file."""
    # The hash reads only the ranges, so a byte outside them would reach the output unverified.
    ends = list(accumulate((item.size for item in file.ranges), initial=0))
    if ends != [*(item.offset for item in file.ranges), file.size]:
        raise IntegrityError("unexpected_response", f"The ranges do not cover the {file}.")
    is_resumed = os.fstat(descriptor).st_size > 0
    os.ftruncate(descriptor, file.size)
    hasher = _FileHasher(descriptor, file.ranges)
    syncer = _FileSyncer(descriptor)
    # Their errors must be raised: the kernel reports a failed write to only one fsync of a descriptor.
    futures: list[Future[None]] = []

    def complete_range(item: ModelRange) -> None:
        if verifies_ranges and not _has_range(descriptor, item):
            raise IntegrityError(
                "digest_mismatch",
                f"The {item.size} bytes at offset {item.offset} of the {file} do not match their digest.",
            )
        futures.append(hash_thread.submit(hasher.add_range, item))
        futures.append(sync_thread.submit(syncer.sync_range, time.monotonic()))

    with (
        ThreadPoolExecutor(1, "fedmerge-hash") as hash_thread,
        ThreadPoolExecutor(1, "fedmerge-sync") as sync_thread,
    ):
        missing_ranges = []
        for item in file.ranges:
            if is_resumed and _has_range(descriptor, item):
                futures.append(hash_thread.submit(hasher.add_range, item))
            else:
                missing_ranges.append(item)
        _download_ranges(
            transport,
            file,
            descriptor,
            missing_ranges,
            on_progress,
            complete_range,
            may_split=not verifies_ranges,
        )
    for future in futures:
        future.result()
    return hasher.digest.hexdigest()
