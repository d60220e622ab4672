"""Writes round events and changes of alerts to the node's log."""

import logging
from collections.abc import Sequence

from fedmerge.metadata.events import Event
from fedmerge.protocol.monitoring_messages import Alert

logger = logging.getLogger(__name__)

_WARNING_KINDS = ("round_delayed", "upload_rejected", "version_withdrawn")


def log_event(event: Event) -> None:
    fields = {"event": event.kind, "federation": event.federation, "details": event.details}
    level = logging.WARNING if event.kind in _WARNING_KINDS else logging.INFO
    logger.log(level, "%s", event.kind.replace("_", " ").capitalize(), extra={"fields": fields})


class AlertLog:
    """Logs an alert when it starts to fire, changes its severity, or resolves."""

    def __init__(self) -> None:
        self._firing: dict[tuple[str, str], Alert] = {}

    def log_changes(self, alerts: Sequence[Alert]) -> None:
        previous, self._firing = self._firing, {(alert.name, alert.subject): alert for alert in alerts}
        for key, alert in self._firing.items():
            if key not in previous or previous[key].severity != alert.severity:
                logger.warning("%s", alert.message, extra=_describe_change("alert_firing", alert))
        for key in previous.keys() - self._firing.keys():
            logger.info("Alert resolved", extra=_describe_change("alert_resolved", previous[key]))


def _describe_change(event_kind: str, alert: Alert) -> dict[str, object]:
    return {"fields": {"event": event_kind, "details": alert.model_dump(exclude={"message"})}}
