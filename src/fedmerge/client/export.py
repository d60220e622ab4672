"""The operator's download of the updates that a version merged."""

import threading
from collections.abc import Callable, Mapping
from functools import partial
from itertools import count
from pathlib import Path

from fedmerge.client.download import MAX_STREAM_COUNT, download_whole_file
from fedmerge.client.transfer import ProgressCallback, create_transfer_timer, transfer_parts
from fedmerge.client.transport import Transport
from fedmerge.errors import FedmergeError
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
        item = inputs_by_path[path]
        parameters = {"federation": federation, "upload_id": item.upload_id}
        download_whole_file(
            transport, timer, "download_update", parameters, path, item.digest, _read_digest, report_amount
        )
        report_file_count()

    attempts = [partial(download_update, path) for path in inputs_by_path]
    report_file_count()
    transfer_parts(attempts, timer, None, 0, 0, MAX_STREAM_COUNT)


def _read_digest(path: Path) -> str | None:
    try:
        return Update.load(path).digest
    except FedmergeError:
        return None
