"""Typed keys of the metadata store, and those that belong to the whole cluster."""

import zlib
from dataclasses import dataclass
from typing import Generic, TypeVar

from fedmerge.formats.schema import Schema
from fedmerge.protocol.monitoring_messages import WebhookEvent
from fedmerge.protocol.operator_messages import AuditEntry

Record = TypeVar("Record", bound=Schema)

STORAGE_FORMAT_VERSION = 2
FORMAT_MARKER_NAME = "format-version"
FEATURE_2_MARKER = b"2-feature-2"
"""The store's format marker once it can hold data of feature version 2. No earlier release starts with it."""

LEASE_PATH = "coordinator"
AUDIT_PREFIX = "audit/"
OUTBOX_PREFIX = "outbox/"


@dataclass(frozen=True)
class Key(Generic[Record]):
    path: str
    record_type: type[Record]
    is_compressed: bool = False
    is_immutable: bool = False  # A transaction writes the key only if it is absent.

    def encode_record(self, record: Record) -> bytes:
        value = record.model_dump_json().encode()
        return zlib.compress(value, 1) if self.is_compressed else value

    def decode_record(self, value: bytes) -> Record:
        return self.record_type.decode_stored(self.decode_json(value))

    def decode_json(self, value: bytes) -> bytes:
        return zlib.decompress(value) if self.is_compressed else value


def get_audit_key(entry_id: str) -> Key[AuditEntry]:
    return Key(AUDIT_PREFIX + entry_id, AuditEntry)


def get_outbox_key(event: WebhookEvent, index: int) -> Key[WebhookEvent]:
    """The keys of one transaction sort its rejections first, and then its other events by ``index``.

    A repeated rejection overwrites the undelivered one, which bounds a member's entries.
    """
    parts = (
        [event.federation, event.details["member"], event.details["round"], event.details["code"]]
        if event.event == "upload_rejected"
        else [f"~{index:06}", event.id]
    )
    return Key(OUTBOX_PREFIX + "/".join(map(str, parts)), WebhookEvent)
