"""Joins the audit entries of the metadata store and those of the audit pages."""

import heapq
from collections.abc import Iterable
from datetime import UTC, datetime

from fedmerge.metadata.keys import AUDIT_PREFIX
from fedmerge.metadata.snapshots import EPOCH_KEY, Epoch, Position
from fedmerge.protocol.operator_messages import AuditEntry
from fedmerge.rounds.history.pages import AUDIT_PAGE_PREFIX, AuditPage
from fedmerge.rounds.history.reader import PageLostError
from fedmerge.rounds.repository import Repository


async def read_audit_log(repository: Repository) -> list[AuditEntry]:
    """Return all entries in commit order. One entry ``audit_entries_lost`` replaces those of a lost page."""
    stored = (await repository.store.list_prefix(AUDIT_PREFIX)).entries
    epoch_number = (await repository.read_record(EPOCH_KEY) or Epoch()).number
    entries: dict[str, tuple[Position, AuditEntry]] = {}
    for page in (await repository.list_records(AUDIT_PAGE_PREFIX, AuditPage)).values():
        try:
            for key, entry in (await repository.history.get_entries(page.object_id)).items():
                entries[key] = (page.epoch_number, entry.revision), AuditEntry.decode_stored(entry.value)
        except PageLostError:
            entries[page.object_id] = (
                (-1, 0),
                AuditEntry(
                    time=datetime.fromtimestamp(page.time, UTC),
                    action="audit_entries_lost",
                    details={"entry_count": page.entry_count},
                ),
            )
    for entry in stored:
        entries[entry.key] = (epoch_number, entry.revision), AuditEntry.decode_stored(entry.value)
    return order_entries([entries[key] for key in sorted(entries)], epoch_number)


def order_entries(entries: Iterable[tuple[Position, AuditEntry]], epoch_number: int) -> list[AuditEntry]:
    """Set each ``sequence``. A recovery renumbers only the store's entries, so times order two epochs."""
    epochs: dict[int, list[tuple[Position, AuditEntry]]] = {}
    for item in sorted(entries, key=lambda item: item[0]):
        epochs.setdefault(item[0][0], []).append(item)
    ordered, revision, earlier_count = [], 0, 0
    for position, entry in heapq.merge(*epochs.values(), key=lambda item: item[1].time):
        if position[0] == epoch_number:
            revision = position[1]
        else:
            earlier_count += 1
        ordered.append(entry.model_copy(update={"sequence": revision + earlier_count}))
    return ordered
