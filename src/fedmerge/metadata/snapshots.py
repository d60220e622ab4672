"""The metadata at one revision, and the order of such states across recoveries."""

from dataclasses import dataclass

from fedmerge.formats.schema import StoredRecord
from fedmerge.metadata.keys import Key, Record
from fedmerge.metadata.store import Entry

Position = tuple[int, int]
"""An epoch's number and a revision. Among the states of one cluster, the later has the higher position."""


class Epoch(StoredRecord):
    """Revisions are comparable only within one epoch. Each recovery starts one with a higher ``number``.

    ``cluster_id`` outlasts recoveries. It is empty in the metadata of releases without a commit log.
    """

    cluster_id: str = ""
    number: int = 0


EPOCH_KEY = Key("epoch", Epoch)


@dataclass(frozen=True)
class Snapshot:
    """``entries`` are by key. They were current at the Unix time ``time``."""

    entries: dict[str, Entry]
    revision: int
    time: float

    @property
    def epoch(self) -> Epoch:
        return self.get_record(EPOCH_KEY) or Epoch()

    @property
    def position(self) -> Position:
        return self.epoch.number, self.revision

    def get_record(self, key: Key[Record]) -> Record | None:
        return key.decode_record(self.entries[key.path].value) if key.path in self.entries else None

    def list_records(self, prefix: str, record_type: type[Record]) -> list[Record]:
        keys = sorted(key for key in self.entries if key.startswith(prefix))
        return [record_type.decode_stored(self.entries[key].value) for key in keys]
