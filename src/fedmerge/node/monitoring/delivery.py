"""The coordinator's delivery of outbox events: in order and at least once, with one task per webhook.

All progress is in the metadata store, so the next coordinator resumes it. No round waits for any of this.
"""

import hmac
import logging
import os
import time
from collections.abc import Awaitable, Callable
from dataclasses import replace

import aiohttp
from yarl import URL

from fedmerge.concurrency import TaskSet, repeat_step
from fedmerge.metadata.store import Delete, KeyUnchanged, Put
from fedmerge.node.monitoring.webhooks import (
    OutboxEntry,
    Subscription,
    get_webhook_key,
    read_outbox,
    read_subscriptions,
)
from fedmerge.protocol.monitoring_messages import SIGNATURE_HEADER, Webhook, WebhookEvent
from fedmerge.rounds.repository import Repository

logger = logging.getLogger(__name__)

RETENTION_SECONDS = 3 * 86400

_POLL_INTERVAL_SECONDS = 1.0
_REQUEST_TIMEOUT_SECONDS = 10.0
_MAX_RETRY_DELAY_SECONDS = 300.0
_MAX_DELETION_COUNT = 500


async def deliver_webhooks(repository: Repository, wait_until_logged: Callable[[], Awaitable[None]]) -> None:
    """Run until cancelled."""
    await _Dispatcher(repository, wait_until_logged).run_deliveries()


class _Dispatcher:
    def __init__(self, repository: Repository, wait_until_logged: Callable[[], Awaitable[None]]) -> None:
        self._wait_until_logged = wait_until_logged
        self._repository = repository
        self._store = repository.store
        self._tasks = TaskSet()
        self._retry_times: dict[int, float] = {}  # By the revision that recorded the failure.

    async def run_deliveries(self) -> None:
        async with self._tasks:
            await repeat_step(self._dispatch_events, _POLL_INTERVAL_SECONDS)

    async def _dispatch_events(self) -> None:
        # In this order, a webhook that is not listed was created after every listed event.
        outbox = await read_outbox(self._store)
        subscriptions = await read_subscriptions(self._store) if outbox else []
        horizon = self._repository.get_time() - RETENTION_SECONDS
        retained = [entry for entry in outbox if entry.event.time.timestamp() >= horizon]
        queues = {
            subscription.name: (subscription, entries)
            for subscription in subscriptions
            if (entries := list(filter(subscription.is_pending, retained)))
        }
        now = time.monotonic()
        self._retry_times = {revision: due for revision, due in self._retry_times.items() if due > now}
        due_names = [name for name, queue in queues.items() if queue[0].revision not in self._retry_times]
        self._tasks.reconcile_tasks(due_names, lambda name: self._deliver_queue(*queues[name]))
        pending_positions = {entry.position for _, entries in queues.values() for entry in entries}
        obsolete = [entry for entry in outbox if entry.position not in pending_positions][
            :_MAX_DELETION_COUNT
        ]
        if obsolete and await self._delete_entries(obsolete):
            for entry in obsolete:
                for name in (subscriber.name for subscriber in subscriptions if subscriber.is_pending(entry)):
                    logger.error("Event %s expired before webhook %s accepted it", entry.event.id, name)

    async def _delete_entries(self, entries: list[OutboxEntry]) -> bool:
        """The guards keep a key that a newer event has overwritten."""
        guards = [KeyUnchanged(key, revision) for revision, key in (entry.position for entry in entries)]
        return await self._store.commit(guards, [Delete(guard.key) for guard in guards]) is not None

    async def _deliver_queue(self, subscription: Subscription, entries: list[OutboxEntry]) -> None:
        """Stop at a failure or a changed record. The next poll starts from the stored state."""
        key = get_webhook_key(subscription.name)
        current = await self._store.get(key.path)
        if current is None or current.revision != subscription.revision:
            return  # The poll read the record before the previous task's last write.
        await self._wait_until_logged()
        timeout = aiohttp.ClientTimeout(total=_REQUEST_TIMEOUT_SECONDS)
        async with aiohttp.ClientSession(timeout=timeout, cookie_jar=aiohttp.DummyCookieJar()) as session:
            for entry in entries:
                record = subscription.record
                error = await _post_event(session, record.webhook, entry.event)
                record = record.model_copy(
                    update={
                        "position": subscription.position if error else entry.position,
                        "delivered_count": record.delivered_count + (error is None),
                        "failure_count": record.failure_count + 1 if error else 0,
                        "last_error": error,
                    }
                )
                revision = await self._store.commit(
                    [KeyUnchanged(key.path, subscription.revision)],
                    [Put(key.path, key.encode_record(record))],
                )
                if revision is None:
                    return
                if error:
                    logger.warning(
                        "Webhook %s did not accept event %s: %s", subscription.name, entry.event.id, error
                    )
                    delay_seconds = min(2 ** (record.failure_count - 1), _MAX_RETRY_DELAY_SECONDS)
                    self._retry_times[revision] = time.monotonic() + delay_seconds
                    return
                subscription = replace(subscription, revision=revision, record=record)


async def _post_event(session: aiohttp.ClientSession, webhook: Webhook, event: WebhookEvent) -> str | None:
    """Return the cause of a failure. It quotes neither the URL nor the response, which can hold secrets."""
    body = event.model_dump_json().encode()
    signature = hmac.digest(webhook.secret.encode(), body, "sha256").hex()
    headers = {"Content-Type": "application/json", SIGNATURE_HEADER: f"sha256={signature}"}
    try:
        async with session.post(
            URL(str(webhook.url), encoded=True), data=body, headers=headers, allow_redirects=False
        ) as response:
            return None if 200 <= response.status < 300 else f"HTTP status {response.status}"
    except TimeoutError:
        return f"no response within {_REQUEST_TIMEOUT_SECONDS:g} s"
    except aiohttp.ClientSSLError:
        return "the TLS handshake or the certificate verification failed"
    except aiohttp.ClientConnectorDNSError:
        return "the host name was not resolved"
    except aiohttp.ClientOSError as error:
        return os.strerror(error.errno) if error.errno else "the connection failed"
    except (aiohttp.ClientError, ValueError) as error:
        return type(error).__name__
