"""The operator's download of the updates that a version merged."""

import os
import threading
from collections.abc import Callable, Mapping
from functools import partial
from itertools import count
from pathlib import Path

from fedmerge.client.download import MAX_STREAM_COUNT, RangeWriter
from fedmerge.client.files import get_partial_path, lock_partial_file
from fedmerge.client.transfer import ProgressCallback, create_transfer_timer, transfer_parts
from fedmerge.client.transport import Transport
from fedmerge.errors import FedmergeError, IntegrityError
from fedmerge.formats.files import commit_file
from fedmerge.formats.update import Update
from fedmerge.protocol.operator_messages import VersionInput


def download_updates(
    transport: Transport,
    federation: str,
    inputs_by_path: Mapping[Path, VersionInput],
    on_progress: ProgressCallback | None,
) -> None:
    """Write each input to its path, unless it is already there. Progress counts files."""
    timer, progress_lock, file_counts = create_transfer_timer(transport), threading.Lock(), count()

    def report_file_count() -> None:
        with progress_lock:
            if on_progress is not None:
                on_progress(next(file_counts), len(inputs_by_path))

    def download_update(path: Path, report_amount: Callable[[int], None]) -> None:
        item, partial_path = inputs_by_path[path], get_partial_path(path)

        def verify_update() -> None:
            if not _has_update(partial_path, item.digest):
                partial_path.write_bytes(b"")
                message = f"The update of member {item.member!r} does not have the digest {item.digest}."
                raise IntegrityError("digest_mismatch", message)

        if not _has_update(path, item.digest):
            # An update's digest covers no byte range, so only the attempts of one call share a partial file.
            with lock_partial_file(path) as descriptor:
                os.ftruncate(descriptor, 0)
                parameters = {"federation": federation, "upload_id": item.upload_id}
                writer = RangeWriter(transport, timer, "download_update", parameters, descriptor)
                timer.retry(lambda: writer.write_range(report_amount, verify_update))
                commit_file(descriptor, partial_path, path)
        report_file_count()

    attempts = [partial(download_update, path) for path in inputs_by_path]
    report_file_count()
    transfer_parts(attempts, timer, None, 0, 0, MAX_STREAM_COUNT)


def _has_update(path: Path, digest: str) -> bool:
    try:
        return Update.load(path).digest == digest
    except (FileNotFoundError, FedmergeError):
        return False
