"""Decides whether one state of the metadata continues another. See journal/design/recovery-ancestry.md."""

import hashlib
import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Self

from fedmerge.archive.records import PROGRESS_KEY
from fedmerge.metadata.keys import AUDIT_PREFIX, LEASE_PATH
from fedmerge.metadata.snapshots import Epoch, Position, Snapshot
from fedmerge.protocol.operator_messages import AuditEntry
from fedmerge.rounds.history.pages import AUDIT_PAGE_PREFIX, ROUTINE_ACTIONS, AuditPage
from fedmerge.rounds.keys import FEDERATION_PREFIX
from fedmerge.rounds.records import Federation

VOLATILE_PATHS = frozenset({LEASE_PATH, PROGRESS_KEY.path})
"""An idle cluster writes these keys, so one state has several revisions."""


@dataclass(frozen=True)
class StateSummary:
    """The state at ``revision`` of ``epoch``, which was current at the Unix time ``time``.

    ``revision`` is 0 in a backup of a release without a commit log. ``version_numbers`` are by federation id.
    ``digest`` is that of ``compute_digest``, or ``None`` for a commit log that was not downloaded.
    ``routine_times`` has the time of each audit entry that a history page can take, by key. ``page_time`` is
    that of ``find_page_time``, or ``None`` if it is unknown.
    """

    epoch: Epoch
    revision: int
    time: float
    audit_keys: frozenset[str]
    version_numbers: Mapping[str, frozenset[int]]
    digest: str | None = None
    routine_times: Mapping[str, float] = field(default_factory=dict)
    page_time: float | None = None

    @classmethod
    def from_snapshot(cls, snapshot: Snapshot) -> Self:
        entries = {
            key: AuditEntry.decode_stored(entry.value)
            for key, entry in snapshot.entries.items()
            if key.startswith(AUDIT_PREFIX)
        }
        return cls(
            epoch=snapshot.epoch,
            revision=snapshot.revision,
            time=snapshot.time,
            audit_keys=frozenset(entries),
            version_numbers=collect_version_numbers(snapshot.list_records(FEDERATION_PREFIX, Federation)),
            digest=compute_digest(snapshot),
            routine_times={k: e.time.timestamp() for k, e in entries.items() if e.action in ROUTINE_ACTIONS},
            page_time=find_page_time(snapshot),
        )

    @property
    def position(self) -> Position:
        return self.epoch.number, self.revision

    def continues_state(self, other: "StateSummary") -> bool:
        """Whether every commit of ``other`` precedes this state.

        Where an earlier release has recorded no revision or no ancestor, the records are the evidence.
        """
        if not (self.revision and other.revision):
            return self.has_records_of(other, counts_pages=True)
        if self.epoch.continues_position(other.position, self.revision):
            return True
        if ancestor := self.epoch.find_ancestor(other.epoch.number):
            return other.digest == ancestor.digest
        root_number = self.epoch.ancestors[0].number if self.epoch.ancestors else self.epoch.number
        precedes_root = max(other.epoch.number, other.time * 1000) < root_number
        return precedes_root and self.has_records_of(other, counts_pages=True)

    def has_records_of(self, other: "StateSummary", counts_pages: bool = False) -> bool:
        """Whether this state has the audit entries of ``other``, and the versions of common federations.

        With ``counts_pages``, it has each entry that its history pages can have. No recovery can read them.
        """
        missing_keys = other.audit_keys - self.audit_keys
        if counts_pages:
            page_time = math.inf if self.page_time is None else self.page_time
            missing_keys -= {key for key, time in other.routine_times.items() if time < page_time}
        common_ids = self.version_numbers.keys() & other.version_numbers.keys()
        return not missing_keys and all(
            other.version_numbers[key] <= self.version_numbers[key] for key in common_ids
        )


def collect_version_numbers(federations: Iterable[Federation]) -> dict[str, frozenset[int]]:
    return {item.id: frozenset(item.list_version_numbers()) for item in federations if not item.is_deleted}


def find_page_time(snapshot: Snapshot) -> float:
    """Return the Unix time of the last audit page, or 0."""
    return max((page.time for page in snapshot.list_records(AUDIT_PAGE_PREFIX, AuditPage)), default=0.0)


def compute_digest(snapshot: Snapshot) -> str:
    """Return the SHA-256 of all keys and values, except ``VOLATILE_PATHS``."""
    digest = hashlib.sha256()
    for key in sorted(snapshot.entries.keys() - VOLATILE_PATHS):
        value = snapshot.entries[key].value
        digest.update(f"{key}\0{len(value)}\0".encode())
        digest.update(value)
    return digest.hexdigest()
