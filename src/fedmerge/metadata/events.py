"""Events for logs and metrics. The node that commits an event reports it, at most once.

The transaction also writes the kinds in ``OUTBOX_KINDS`` to the outbox, so a crash loses no webhook event.
"""

import logging
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import get_args

from pydantic import JsonValue

from fedmerge.protocol.monitoring_messages import WebhookEventKind

logger = logging.getLogger(__name__)

OUTBOX_KINDS = (*get_args(WebhookEventKind), "webhook_added")


@dataclass(frozen=True)
class Event:
    """``kind`` is ``round_opened``, ``round_delayed``, ``round_sealed``, ``version_published``,
    ``upload_accepted``, ``upload_rejected`` or the action of an audit log entry.
    """

    kind: str
    federation: str | None
    details: dict[str, JsonValue] = field(default_factory=dict)


class EventBus:
    """Calls each observer on the event loop, so an observer must not block."""

    def __init__(self) -> None:
        self._observers: list[Callable[[Event], None]] = []

    def add_observer(self, observer: Callable[[Event], None]) -> None:
        self._observers.append(observer)

    def emit_event(self, event: Event) -> None:
        for observer in self._observers:
            try:
                observer(event)
            except Exception:
                logger.exception("An observer of event %s failed", event.kind)
