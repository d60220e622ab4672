"""The JSON documents of alerts and webhooks."""

from typing import Annotated, Literal, get_args

from pydantic import AfterValidator, AwareDatetime, Field, HttpUrl, JsonValue

from fedmerge.formats.credentials import Token
from fedmerge.formats.schema import Identifier, Schema, StoredDocument
from fedmerge.protocol.access_messages import OperatorInfo
from fedmerge.protocol.archive_messages import ArchiveStatus
from fedmerge.protocol.operator_messages import Overview

SIGNATURE_HEADER = "Fedmerge-Signature"

AlertName = Literal[
    "round_delayed",
    "merge_failing",
    "input_discounted",
    "version_withdrawn",
    "approval_stalled",
    "gain_share_falling",
    "disk_filling",
    "metadata_filling",
    "commit_log_failing",
    "archive_lagging",
    "under_replicated",
    "fault_tolerance_reduced",
    "data_unavailable",
    "node_unreachable",
    "no_coordinator",
    "certificate_expiring",
    "webhook_failing",
]
Severity = Literal["critical", "warning"]
WebhookEventKind = Literal[
    "round_delayed", "upload_rejected", "version_published", "version_approved", "version_withdrawn"
]


class Alert(Schema):
    """``subject`` is the name of a federation, a node or a webhook, or ``cluster``."""

    name: AlertName
    severity: Severity
    subject: str
    message: str


def _check_host_labels(url: HttpUrl) -> HttpUrl:
    (url.host or "").encode("idna")  # As the resolver does; it refuses empty and overlong labels.
    return url


class Webhook(StoredDocument):
    """``secret`` is the HMAC-SHA256 key of the ``Fedmerge-Signature`` header."""

    url: Annotated[HttpUrl, AfterValidator(_check_host_labels)] = Field(repr=False)
    secret: Token = Field(repr=False)
    events: tuple[WebhookEventKind, ...] = Field(min_length=1, max_length=len(get_args(WebhookEventKind)))

    @property
    def origin(self) -> str:
        """The URL without its user, path and query, which can hold credentials."""
        return f"{self.url.scheme}://{self.url.host}:{self.url.port}"


class WebhookStatus(Schema):
    """``failure_count`` and ``last_error`` describe the attempts since the last delivery."""

    name: Identifier
    origin: str
    events: tuple[WebhookEventKind, ...]
    pending_count: int
    delivered_count: int
    failure_count: int
    last_error: str | None


class WebhookList(Schema):
    webhooks: tuple[WebhookStatus, ...]


class WebhookEvent(Schema):
    """The body of a webhook request. A repeated delivery has the same ``id``."""

    id: str
    event: str
    time: AwareDatetime
    federation: Identifier | None
    details: dict[str, JsonValue]


class MetadataUsage(Schema):
    """The size of one etcd voter's database. Commits can stop at ``quota_bytes``."""

    size_bytes: int
    quota_bytes: int


class MonitoringReport(Overview):
    """The cluster as ``node`` sees it. ``round_bytes_per_node`` estimates the disk space of one round."""

    node: str
    round_bytes_per_node: int
    webhooks: tuple[WebhookStatus, ...]
    metadata_usage: MetadataUsage | None = None
    archive: ArchiveStatus | None = Field(default=None, exclude_if=lambda value: not value)
    alerts: tuple[Alert, ...] = ()
    caller: OperatorInfo | None = None
