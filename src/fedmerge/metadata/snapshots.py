"""The metadata at one revision, and the order of such states across recoveries."""

import operator
from dataclasses import dataclass
from itertools import takewhile

from pydantic import Field

from fedmerge.formats.schema import StoredRecord
from fedmerge.metadata.keys import Key, Record
from fedmerge.metadata.store import Entry

Position = tuple[int, int]
"""An epoch's number and a revision. Of two states in one history, the later has the higher position."""


class Ancestor(StoredRecord):
    """A recovery continued the epoch ``number`` from ``revision``, where its content had ``digest``.

    ``is_complete`` means that the recovery has proven that the epoch confirmed no later commit.
    """

    number: int
    revision: int
    digest: str
    is_complete: bool


class Epoch(StoredRecord):
    """Revisions are comparable only within one epoch. Each recovery starts one with a higher ``number``.

    ``cluster_id`` outlasts recoveries. It is empty in the metadata of releases without a commit log.
    ``ancestors`` end with the parent epoch. The recoveries of release 0.4.0 recorded none.
    ``abandoned_numbers`` are the epochs whose commit logs the operator has decided to discard.
    """

    cluster_id: str = ""
    number: int = 0
    # Release 0.4.0 compares two copies of this record, including the fields that it does not know.
    ancestors: tuple[Ancestor, ...] = Field(default=(), exclude_if=operator.not_)
    abandoned_numbers: tuple[int, ...] = Field(default=(), exclude_if=operator.not_)

    def find_ancestor(self, number: int) -> Ancestor | None:
        return next((ancestor for ancestor in self.ancestors if ancestor.number == number), None)

    def continues_position(self, position: Position, revision: int) -> bool:
        """Whether ``position`` is recorded to precede or equal ``revision`` of this epoch."""
        stop_revisions = {item.number: item.revision for item in self.ancestors} | {self.number: revision}
        return position[1] <= stop_revisions.get(position[0], -1)

    def list_lossless_numbers(self) -> list[int]:
        """Return ``number``, and those of the ancestors from which only complete recoveries lead to it."""
        ancestors = takewhile(lambda ancestor: ancestor.is_complete, reversed(self.ancestors))
        return [self.number, *(ancestor.number for ancestor in ancestors)]

    def accepts_late_log(self, logged: "Epoch") -> bool:
        """Whether a log of the epoch ``logged`` shows what the last incomplete recovery has lost."""
        lost = next((ancestor for ancestor in reversed(self.ancestors) if not ancestor.is_complete), None)
        return (
            not lost
            or logged.number in self.abandoned_numbers
            or lost.number in logged.list_lossless_numbers()
        )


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
