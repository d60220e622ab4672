"""Resumable downloads. A file appears under its final name only after its digest has been verified."""

import hashlib
import math
import os
import threading
import time
from collections.abc import Callable, Collection, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import accumulate, pairwise
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

from fedmerge.client.files import delete_change_files, get_change_path, get_partial_path, lock_partial_file
from fedmerge.client.packet_loss import LossLimitedError
from fedmerge.client.partial_files import FileFinisher, hash_range, write_bytes
from fedmerge.client.transfer import (
    SLICE_BYTES,
    ProgressCallback,
    create_transfer_timer,
    interleave_by_node,
    is_distant,
    needs_small_parts,
    transfer_parts,
    treat_downloads_as_optional,
)
from fedmerge.client.transport import RetryTimer, Transport, logger
from fedmerge.errors import FedmergeError, IntegrityError, NotFoundError, UnavailableError
from fedmerge.formats.digest import compute_chunk_digest, compute_file_digest
from fedmerge.formats.files import commit_file
from fedmerge.formats.manifest import Manifest
from fedmerge.formats.output_paths import prepare_output_path
from fedmerge.formats.side_outputs import FileKind, describe_kind
from fedmerge.protocol.messages import ModelRange, VersionInfo

if TYPE_CHECKING:
    from fedmerge.client.reuse import KnownTensor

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
        self._start = self.offset = start
        self._end = math.inf if size is None else start + size
        self._last_byte = "" if size is None else str(start + size - 1)

    def write_range(self, report_amount: Callable[[int], None], verify: Callable[[], None]) -> None:
        """Make one attempt. If ``verify`` raises, the next attempt starts over, on another node."""
        with self._open_response(headers={"Range": f"bytes={self.offset}-{self._last_byte}"}) as response:
            if response.status != 206 and self.offset > 0:
                raise FedmergeError("unexpected_response", "The node ignored the Range header.")
            for data in response.stream(SLICE_BYTES):
                if self.offset + len(data) > self._end:  # It could overwrite bytes that are already hashed.
                    raise FedmergeError("unexpected_response", "The node sent more than the requested range.")
                write_bytes(self._descriptor, memoryview(data), self.offset)
                self.offset += len(data)
                report_amount(self.offset - self._start)
            self.offset = self._start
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


def _has_range(descriptor: int, model_range: ModelRange) -> bool:
    digest = hashlib.sha256()
    hash_range(digest.update, descriptor, model_range.offset, model_range.size)
    return compute_chunk_digest([digest.hexdigest()]) == model_range.digest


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
    is_temporary: bool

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
    is_temporary: bool = False,
) -> None:
    """Write a version's file to ``path``. Intact ranges of an earlier ``<path>.partial`` are kept.

    ``source_path`` is an earlier model, which supplies the tensors of ``info.unchanged_mask``. With
    ``is_base``, it is the version's base, so the model change supplies most others. With ``is_temporary``,
    the file is not synced.
    """
    ranges: tuple[ModelRange, ...] = info.ranges if kind == "model" else getattr(info, f"{kind}_ranges")
    size = info.model_size if kind == "model" else sum(item.size for item in ranges)
    file = _PublishedFile(
        kind, info.manifest, str(info.manifest.get_file_digest(kind)), size, ranges, is_temporary
    )
    # The hash reads only the ranges, so a byte outside them would reach the output unverified.
    if list(accumulate((item.size for item in ranges), initial=0)) != [*(r.offset for r in ranges), size]:
        raise IntegrityError("unexpected_response", f"The ranges do not cover the {file}.")
    prepare_output_path(path)
    partial_path = get_partial_path(path)
    with lock_partial_file(path) as descriptor:
        if source_path and os.fstat(descriptor).st_size:  # A killed download can have left them.
            delete_change_files(path)
        if path.exists() and path.stat().st_size == file.size and compute_file_digest(path) == file.digest:
            partial_path.unlink()
            return
        if source_path and os.fstat(descriptor).st_size == 0:
            change_path = _download_change(transport, info, on_progress, path) if is_base else None
            try:
                header = _download_header(transport, file, descriptor)
                from fedmerge.client.reuse import list_known_tensors  # It imports NumPy.

                mask = info.unchanged_mask
                tensors = list_known_tensors(source_path, partial_path, header, mask, change_path)
            finally:
                delete_change_files(path)  # A memory map stays valid.
            if _complete_file(transport, file, descriptor, len(header), tensors, on_progress) == file.digest:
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
        if is_temporary:
            partial_path.replace(path)
        else:
            commit_file(descriptor, partial_path, path)


def _download_change(
    transport: Transport, info: VersionInfo, on_progress: ProgressCallback | None, model_path: Path
) -> Path | None:
    """Return None if no node can serve the model change. The caller holds the lock of ``model_path``."""
    path = get_change_path(model_path)
    try:
        with treat_downloads_as_optional():
            download_file(transport, info, "model_change", on_progress, path, is_temporary=True)
    except (IntegrityError, NotFoundError, UnavailableError) as error:
        logger.warning("Downloading all of version %d, without its model change: %s", info.number, error)
        delete_change_files(model_path)
        return None
    return path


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
    lock = threading.Lock()
    missing_offsets: dict[int, set[int]] = {}  # Those of the parts, by that of their range.
    writers: dict[int, RangeWriter] = {}  # That of each range's last part, by the range's offset.

    def complete_part(item: _Range, offset: int) -> None:
        with lock:
            missing_offsets[item.offset].discard(offset)
            if missing_offsets[item.offset]:
                return
        complete_range(item)

    def download_remainders(remainders: Sequence[tuple[_Range, int]], has_small_parts: bool) -> None:
        """Fetch each range from its start offset on."""
        timer, attempts = create_transfer_timer(transport), []
        for item, start in remainders:
            stop = item.offset + item.size
            offsets = range(start, stop, SLICE_BYTES if has_small_parts else item.size)
            missing_offsets[item.offset] = set(offsets)
            for offset in offsets:
                part = _Part(offset, min(offsets.step, stop - offset), item.urls)
                writer = writers[item.offset] = file.create_writer(transport, timer, descriptor, part)
                attempts.append(partial(writer.write_range, verify=partial(complete_part, item, offset)))
        completed_bytes = file.size - sum(item.offset + item.size - start for item, start in remainders)
        can_split = may_split and not has_small_parts and is_distant(transport)
        transfer_parts(
            attempts,
            timer,
            on_progress,
            completed_bytes,
            file.size,
            MAX_STREAM_COUNT,
            has_small_parts,
            can_split,
        )

    ranges = interleave_by_node(ranges)
    try:
        download_remainders(
            [(item, item.offset) for item in ranges], may_split and needs_small_parts(transport)
        )
    except LossLimitedError:
        transport.loss_limit_time = time.monotonic()
        # A writer can be cancelled after its last byte, so each incomplete range keeps at least one.
        remainders = [
            (item, min(writers[item.offset].offset, item.offset + item.size - 1))
            for item in ranges
            if missing_offsets[item.offset]
        ]
        download_remainders(remainders, has_small_parts=True)


def _download_header(transport: Transport, file: _PublishedFile, descriptor: int) -> bytes:
    """Give the file its final size, and fetch its safetensors header with the 8 bytes of its length."""
    from fedmerge.formats.tensor_file import MAX_HEADER_BYTES

    os.ftruncate(descriptor, file.size)
    download_parts = partial(_download_ranges, transport, file, descriptor, may_split=True)
    urls = file.ranges[0].urls  # Another node would fetch the whole chunk to serve these bytes.
    download_parts([_Part(0, 8, urls)], None, lambda _: None)
    size = min(8 + int.from_bytes(os.pread(descriptor, 8, 0), "little"), 8 + MAX_HEADER_BYTES, file.size)
    download_parts([_Part(0, size, urls)], None, lambda _: None)
    return os.pread(descriptor, size, 0)


def _complete_file(
    transport: Transport,
    file: _PublishedFile,
    descriptor: int,
    header_size: int,
    tensors: Sequence["KnownTensor"],
    on_progress: ProgressCallback | None,
) -> str:
    """Write ``tensors`` while the bytes between them are fetched, and return the SHA-256 of the file."""
    present = [range(header_size), *(range(item.offset, item.stop) for item in tensors)]
    gaps = [
        _Part(start, stop - start, item.urls)
        for before, after in pairwise([*present, range(file.size, file.size)])
        if before.stop < after.start
        for item in file.ranges
        if (start := max(before.stop, item.offset)) < (stop := min(after.start, item.offset + item.size))
    ]

    def write_tensors() -> None:
        for tensor in tensors:
            offset = tensor.offset
            for content in tensor.iterate_bytes():
                write_bytes(descriptor, content, offset)
                offset += len(content)
            finisher.add_range(tensor.offset, offset - tensor.offset)

    def complete_gap(gap: _Part) -> None:
        finisher.add_range(gap.offset, gap.size)

    with FileFinisher(descriptor) as finisher, ThreadPoolExecutor(1, "fedmerge-rebuild") as thread:
        finisher.add_range(0, header_size)
        writing = thread.submit(write_tensors)
        _download_ranges(transport, file, descriptor, gaps, on_progress, complete_gap, may_split=True)
        writing.result()
    return finisher.digest


def _download_missing_ranges(
    transport: Transport,
    file: _PublishedFile,
    descriptor: int,
    on_progress: ProgressCallback | None,
    *,
    verifies_ranges: bool,
) -> str:
    """Fetch the ranges that the file lacks, and return the SHA-256 of the whole file."""
    is_resumed = os.fstat(descriptor).st_size > 0
    os.ftruncate(descriptor, file.size)

    def complete_range(item: ModelRange) -> None:
        if verifies_ranges and not _has_range(descriptor, item):
            raise IntegrityError(
                "digest_mismatch",
                f"The {item.size} bytes at offset {item.offset} of the {file} do not match their digest.",
            )
        finisher.add_range(item.offset, item.size)

    with FileFinisher(descriptor, should_sync=not file.is_temporary) as finisher:
        missing_ranges = []
        for item in file.ranges:
            if is_resumed and _has_range(descriptor, item):
                finisher.add_range(item.offset, item.size)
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
    return finisher.digest
