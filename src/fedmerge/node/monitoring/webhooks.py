"""The records of webhooks, and each webhook's position in the outbox.

The outbox is ordered by (revision, key). A webhook receives the events from the revision that created it on.
"""

import asyncio
from collections.abc import Sequence
from dataclasses import dataclass

from fedmerge.errors import ConflictError, LimitExceededError
from fedmerge.formats.schema import StoredRecord
from fedmerge.metadata.keys import AUDIT_PREFIX, OUTBOX_PREFIX, Key
from fedmerge.metadata.store import MetadataStore, PrefixUnchanged, Put
from fedmerge.metadata.transactions import StoreTransaction
from fedmerge.protocol.monitoring_messages import Webhook, WebhookEvent, WebhookStatus
from fedmerge.protocol.operator_messages import AuditEntry

MAX_WEBHOOK_COUNT = 16

_WEBHOOK_PREFIX = "webhooks/"
_FIRST_EVENT_KIND = "webhook_added"
_REMOVAL_ACTION = "webhook_removed"

Position = tuple[int, str]


class WebhookRecord(StoredRecord):
    """``position`` is that of the last delivered event. Before the first attempt it is None, and the
    record's own revision is used.
    """

    webhook: Webhook
    position: Position | None = None
    delivered_count: int = 0
    failure_count: int = 0
    last_error: str | None = None


@dataclass(frozen=True)
class OutboxEntry:
    position: Position
    event: WebhookEvent


@dataclass(frozen=True)
class Subscription:
    """A webhook's record as of ``revision``."""

    name: str
    revision: int
    record: WebhookRecord

    @property
    def position(self) -> Position:
        position = self.record.position or (self.revision, "")
        # A restored backup has new revisions. A position above the record's own would hide all new events.
        return position if position[0] <= self.revision else (0, "")

    def is_pending(self, entry: OutboxEntry) -> bool:
        event = entry.event
        is_own_first_event = event.event == _FIRST_EVENT_KIND and event.details["name"] == self.name
        return entry.position > self.position and (
            is_own_first_event or event.event in self.record.webhook.events
        )


def get_webhook_key(name: str) -> Key[WebhookRecord]:
    return Key(_WEBHOOK_PREFIX + name, WebhookRecord)


async def build_position_resets(store: MetadataStore) -> list[Put]:
    """Return the writes that move each webhook of a restored backup to the revision of its creation.

    The backup's positions are revisions of another store, but its audit log and outbox keep their order.
    """
    creation_revisions, writes = {}, []
    for entry in sorted((await store.list_prefix(AUDIT_PREFIX)).entries, key=lambda entry: entry.revision):
        if (change := AuditEntry.decode_stored(entry.value)).action == _FIRST_EVENT_KIND:
            creation_revisions[change.details["name"]] = entry.revision
    for subscription in await read_subscriptions(store):
        key, position = get_webhook_key(subscription.name), (creation_revisions.get(subscription.name, 0), "")
        writes.append(
            Put(key.path, key.encode_record(subscription.record.model_copy(update={"position": position})))
        )
    return writes


async def read_outbox(store: MetadataStore) -> list[OutboxEntry]:
    listing = await store.list_prefix(OUTBOX_PREFIX)
    entries = (
        OutboxEntry((entry.revision, entry.key), WebhookEvent.decode_stored(entry.value))
        for entry in listing.entries
    )
    return sorted(entries, key=lambda entry: entry.position)


async def read_subscriptions(store: MetadataStore) -> list[Subscription]:
    return [
        Subscription(
            entry.key.removeprefix(_WEBHOOK_PREFIX),
            entry.revision,
            WebhookRecord.decode_stored(entry.value),
        )
        for entry in (await store.list_prefix(_WEBHOOK_PREFIX)).entries
    ]


async def read_webhook_statuses(store: MetadataStore) -> tuple[WebhookStatus, ...]:
    subscriptions, outbox = await asyncio.gather(read_subscriptions(store), read_outbox(store))
    return tuple(_describe_subscription(subscription, outbox) for subscription in subscriptions)


async def add_webhook(
    transaction: StoreTransaction, store: MetadataStore, name: str, webhook: Webhook
) -> None:
    """The audit entry's event is the webhook's first delivery, which shows at once whether the URL works."""
    if existing := await transaction.read_record(get_webhook_key(name)):
        if existing.webhook != webhook:
            raise ConflictError("webhook_exists", f"Webhook {name!r} already exists. Remove it first.")
        return
    listing = await store.list_prefix(_WEBHOOK_PREFIX)
    if len(listing.entries) >= MAX_WEBHOOK_COUNT:
        raise LimitExceededError("too_many_webhooks", f"A cluster has at most {MAX_WEBHOOK_COUNT} webhooks.")
    transaction.include_operations([PrefixUnchanged(_WEBHOOK_PREFIX, listing.revision)], [])
    transaction.put_record(get_webhook_key(name), WebhookRecord(webhook=webhook))
    transaction.add_audit_entry(_FIRST_EVENT_KIND, None, name=name, origin=webhook.origin)


async def remove_webhook(transaction: StoreTransaction, name: str) -> None:
    if await transaction.read_record(get_webhook_key(name)):
        transaction.delete_record(get_webhook_key(name))
        transaction.add_audit_entry(_REMOVAL_ACTION, None, name=name)


def _describe_subscription(subscription: Subscription, outbox: Sequence[OutboxEntry]) -> WebhookStatus:
    record = subscription.record
    return WebhookStatus(
        name=subscription.name,
        origin=record.webhook.origin,
        events=record.webhook.events,
        pending_count=sum(map(subscription.is_pending, outbox)),
        **record.model_dump(include={"delivered_count", "failure_count", "last_error"}),
    )
