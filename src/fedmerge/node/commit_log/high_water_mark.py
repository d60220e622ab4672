"""Records in the data directory how far the node's commit log has advanced.

A log that precedes the mark was reverted, as with a snapshot of its volume. If the log is lost, the mark
still bounds the version numbers. An absent, damaged or outdated mark proves nothing, so no commit awaits it.
"""

import os

from fedmerge.formats.schema import StoredRecord
from fedmerge.metadata.commit_log import LogContent
from fedmerge.metadata.snapshots import Position, Snapshot
from fedmerge.node.config import NodeConfig
from fedmerge.rounds.recovery.continuation import UsedNumber
from fedmerge.storage.volumes import is_volume_unmounted

_FILE_NAME = "commit-log-mark.json"


class HighWaterMark(StoredRecord):
    """The log of ``node`` has had ``position``. ``used_numbers`` are by federation id.

    ``confirmed_revision`` is that of a record of the same epoch that enough logs have had to confirm it.
    """

    node: str
    cluster_id: str
    position: Position
    used_numbers: dict[str, UsedNumber]
    confirmed_revision: int = 0

    def is_later_than(self, snapshot: Snapshot) -> bool:
        """Whether ``snapshot`` lacks a confirmed commit, or precedes the recovery that began the epoch."""
        confirmed_position = self.position[0], self.confirmed_revision
        return self.cluster_id == snapshot.epoch.cluster_id and confirmed_position > snapshot.position


def read_mark(config: NodeConfig) -> HighWaterMark | None:
    try:
        return HighWaterMark.decode_stored((config.data_directory / _FILE_NAME).read_bytes())
    except (OSError, ValueError):
        return None


def write_mark(config: NodeConfig, mark: HighWaterMark) -> None:
    """Overwrite the file in place, so that a copy of the data directory lists no temporary file."""
    if is_volume_unmounted(config.data_directory):
        return
    descriptor = os.open(config.data_directory / _FILE_NAME, os.O_WRONLY | os.O_CREAT, 0o600)
    try:
        os.pwrite(descriptor, mark.model_dump_json().encode().ljust(os.fstat(descriptor).st_size), 0)
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def is_log_original(config: NodeConfig, content: LogContent) -> bool:
    """Like ``content.is_original``, with the evidence from outside the log's directory."""
    mark, snapshot = read_mark(config), content.snapshot
    is_reverted = (
        mark is not None
        and (mark.node, mark.cluster_id) == (config.name, snapshot.epoch.cluster_id)
        and mark.position > snapshot.position
    )
    # A release without a log writes ``revocation_file``, so it has run since the last append.
    return content.is_original and not is_reverted and not config.revocation_file.exists()
