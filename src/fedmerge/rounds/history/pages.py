"""A *page* is an immutable object with copies of metadata entries. See journal/design/history-pages.md.

A page's record is committed before the entries leave the store, and readers prefer an entry in the store to
one in a page, and a later page to an earlier one. So every entry is readable after each step.
"""

import zlib
from collections.abc import Iterable

from pydantic import ConfigDict

from fedmerge.formats.schema import Schema, StoredRecord
from fedmerge.metadata.keys import Key
from fedmerge.metadata.store import Entry
from fedmerge.rounds.keys import FederationKeys

AUDIT_PAGE_PREFIX = "audit-pages/"
# The actions of an ordinary round, which pages take. Recoveries read the others, and cannot read objects.
ROUTINE_ACTIONS = frozenset(
    {
        "classes_added",
        "classes_restored",
        "classes_retired",
        "inputs_pruned",
        "training_config_changed",
        "version_approved",
        "versions_removed",
    }
)


class VersionPage(StoredRecord):
    """A page with records of a federation's ``versions``, which all precede ``stop_version``."""

    object_id: str
    stop_version: int
    versions: tuple[int, ...]


class AuditPage(StoredRecord):
    """A page of the audit log, which outlasts its federation. Its revisions are those of ``epoch_number``."""

    object_id: str
    epoch_number: int
    entry_count: int
    time: float


class _PageEntry(Schema):
    model_config = ConfigDict(ser_json_bytes="base64", val_json_bytes="base64")

    key: str
    revision: int
    text: str | None = None  # Text compresses better than its base64 form.
    binary: bytes = b""


class _PageContent(Schema):
    entries: tuple[_PageEntry, ...]


def get_version_page_prefix(federation_name: str) -> str:
    return FederationKeys(federation_name).data_prefix + "version-pages/"


def get_version_page_key(federation_name: str, index: int) -> Key[VersionPage]:
    return Key(f"{get_version_page_prefix(federation_name)}{index:08}", VersionPage, is_immutable=True)


def get_audit_page_key(index: int) -> Key[AuditPage]:
    return Key(f"{AUDIT_PAGE_PREFIX}{index:08}", AuditPage, is_immutable=True)


def find_page_object_id(entry: Entry) -> str | None:
    """Return the object that ``entry`` names, if it is the record of a page."""
    if entry.key.startswith(AUDIT_PAGE_PREFIX):
        return AuditPage.decode_stored(entry.value).object_id
    parts = entry.key.split("/")
    if len(parts) == 4 and entry.key.startswith(get_version_page_prefix(parts[1])):
        return VersionPage.decode_stored(entry.value).object_id
    return None


def encode_page(entries: Iterable[Entry]) -> bytes:
    def convert_entry(entry: Entry) -> _PageEntry:
        try:
            return _PageEntry(key=entry.key, revision=entry.revision, text=entry.value.decode())
        except UnicodeDecodeError:
            return _PageEntry(key=entry.key, revision=entry.revision, binary=entry.value)

    content = _PageContent(entries=tuple(map(convert_entry, entries)))
    return zlib.compress(content.model_dump_json(exclude_defaults=True).encode())


def decode_page(content: bytes) -> dict[str, Entry]:
    return {
        item.key: Entry(item.key, item.binary if item.text is None else item.text.encode(), item.revision)
        for item in _PageContent.decode_stored(zlib.decompress(content)).entries
    }
