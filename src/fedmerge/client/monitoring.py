"""The operator's side of alerts, metrics and webhooks."""

import re
from collections.abc import Sequence
from functools import cached_property
from typing import get_args

from fedmerge.client.operator import OperatorClient
from fedmerge.errors import InvalidInputError, NotFoundError
from fedmerge.protocol.access_messages import MetricsToken
from fedmerge.protocol.monitoring_messages import (
    MonitoringReport,
    Webhook,
    WebhookEventKind,
    WebhookList,
    WebhookStatus,
)
from fedmerge.protocol.routes import PARAMETER_PATTERNS
from fedmerge.protocol.tokens import generate_token


class MonitoringClient:
    def __init__(self, client: OperatorClient) -> None:
        self._transport = client.transport

    @cached_property
    def metrics_token(self) -> str:
        return self._transport.fetch_document("get_metrics_token", MetricsToken).token

    def get_report(self) -> MonitoringReport:
        return self._transport.fetch_document("get_overview", MonitoringReport)

    def list_webhooks(self) -> tuple[WebhookStatus, ...]:
        return self._transport.fetch_document("list_webhooks", WebhookList).webhooks

    def add_webhook(self, name: str, url: str, events: Sequence[str] = ()) -> str:
        """Subscribe ``url`` to ``events``, by default to all, and return the signing secret."""
        if not re.fullmatch(PARAMETER_PATTERNS["webhook"], name):
            message = f"The webhook name {name[:80]!r} does not match {PARAMETER_PATTERNS['webhook']}."
            raise InvalidInputError("invalid_name", message)
        fields = {
            "url": url,
            "secret": generate_token(),
            "events": sorted(set(events or get_args(WebhookEventKind))),
        }
        webhook = Webhook.parse_document(fields, "invalid_request", "The webhook")
        self._transport.send_request("add_webhook", webhook, webhook=name)
        return webhook.secret

    def remove_webhook(self, name: str) -> None:
        # The route ignores an unknown name, so that it can be repeated.
        if name not in (webhook.name for webhook in self.list_webhooks()):
            raise NotFoundError("webhook_not_found", f"Webhook {name[:80]!r} does not exist.")
        self._transport.send_request("remove_webhook", webhook=name)
