"""The Prometheus exposition. No label names a member, a round or a version, so the series count is bounded.

Every node exports the cluster's state, so that it stays visible whichever nodes fail.
"""

import asyncio
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from datetime import datetime
from typing import get_args

from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from fedmerge.errors import UnavailableError
from fedmerge.membership.disk import read_volume_usages
from fedmerge.node.config import NodeConfig
from fedmerge.node.context import NodeContext
from fedmerge.node.monitoring.counters import NodeCounters
from fedmerge.node.monitoring.report import read_report
from fedmerge.protocol.messages import RoundState
from fedmerge.protocol.monitoring_messages import MonitoringReport
from fedmerge.protocol.operator_messages import FederationOverview

METRICS_HEADERS = {"Content-Type": "text/plain; version=0.0.4; charset=utf-8"}

# Above the 5 s for which a report can wait for one disk, and below Prometheus's default scrape timeout.
_REPORT_TIMEOUT_SECONDS = 8.0

Value = float | datetime | None


def _get_latest_evaluation(field: str) -> Callable[[FederationOverview], Value]:
    return lambda overview: getattr(overview.evaluations[-1], field) if overview.evaluations else None


def _get_latest_version(field: str) -> Callable[[FederationOverview], Value]:
    return lambda overview: getattr(overview.versions[-1], field) if overview.versions else None


def _get_approved_number(overview: FederationOverview) -> Value:
    return max((item.version for item in overview.versions if item.status == "approved"), default=None)


def _get_merge_fraction(overview: FederationOverview) -> Value:
    progress = overview.status.merge_progress
    return progress.completed_task_count / progress.task_count if progress and progress.task_count else None


_FEDERATION_GAUGES: dict[str, tuple[str, Callable[[FederationOverview], Value]]] = {
    "round": ("Number of the current round.", lambda overview: overview.status.round),
    "round_quorum": ("Uploads that the round requires.", lambda overview: overview.status.quorum),
    "round_accepted_members": (
        "Members with an accepted upload.",
        lambda overview: len(overview.status.accepted_members),
    ),
    "round_missing_members": (
        "Members without an accepted upload.",
        lambda overview: len(overview.status.missing_members),
    ),
    "round_rejected_uploads": (
        "Rejections in the current round.",
        lambda overview: len(overview.status.rejected_uploads),
    ),
    "round_deadline_timestamp_seconds": ("Deadline of the round.", lambda overview: overview.status.deadline),
    "round_not_before_timestamp_seconds": (
        "End of a wait for the weekly limit.",
        lambda overview: overview.status.not_before,
    ),
    "merge_progress_ratio": ("Completed fraction of the running merge's tasks.", _get_merge_fraction),
    "version": ("Number of the latest version.", _get_latest_version("version")),
    "version_timestamp_seconds": (
        "Publication time of the latest version.",
        _get_latest_version("published_at"),
    ),
    "approved_version": ("Number of the latest approved version.", _get_approved_number),
    "best_version": ("Number of the version that members deploy.", lambda overview: overview.best_version),
    "withdrawn_versions": (
        "Versions with the status withdrawn.",
        lambda overview: sum(item.status == "withdrawn" for item in overview.versions),
    ),
    "objective": ("Merge objective of the latest version.", _get_latest_version("objective")),
    "unaligned_objective": ("Objective of its unaligned merge.", _get_latest_version("unaligned_objective")),
    "evaluated_version": ("Latest version with a reported score.", _get_latest_evaluation("version")),
    "evaluation_reports": ("Members that reported on it.", _get_latest_evaluation("report_count")),
    "gain_ratio": ("Share of those members that gain.", _get_latest_evaluation("gain_share")),
    "published_score": (
        "Their median score of that version.",
        _get_latest_evaluation("median_published_score"),
    ),
    "own_score": ("Their median score of their own models.", _get_latest_evaluation("median_own_score")),
}


class _Snapshot(Collector):
    def __init__(self, metrics: list[Metric]) -> None:
        self._metrics = metrics

    def collect(self) -> list[Metric]:
        return self._metrics


async def render_metrics(node: NodeContext) -> bytes:
    """A node that cannot read the metadata store still exports its own metrics."""
    report = None
    with suppress(UnavailableError, TimeoutError):
        report = await asyncio.wait_for(read_report(node), _REPORT_TIMEOUT_SECONDS)
    metrics = [
        *_collect_node_metrics(node.config, node.certificate_expires_at, is_metadata_up=report is not None),
        *_collect_storage_metrics(node),
        *(_collect_cluster_metrics(report) if report else ()),
    ]
    return generate_latest(node.counters.registry) + generate_latest(_Snapshot(metrics))


def render_startup_metrics(config: NodeConfig, counters: NodeCounters, expires_at: datetime) -> bytes:
    """For a node whose services have not started. ``expires_at`` is the expiry of its certificate."""
    metrics = list(_collect_node_metrics(config, expires_at, is_metadata_up=False))
    return generate_latest(counters.registry) + generate_latest(_Snapshot(metrics))


def _collect_node_metrics(config: NodeConfig, expires_at: datetime, is_metadata_up: bool) -> Iterator[Metric]:
    yield _create_gauge("metadata_up", "Whether this node read the metadata store.", is_metadata_up)
    usage, _ = read_volume_usages(config.data_directory)
    yield _create_gauge("disk_free_bytes", "Free space of the replicas' volume.", usage.free_bytes)
    yield _create_gauge("disk_size_bytes", "Size of the replicas' volume.", usage.total_bytes)
    yield _create_gauge(
        "certificate_expiry_timestamp_seconds", "Expiry of the certificate in use.", expires_at
    )


def _collect_storage_metrics(node: NodeContext) -> Iterator[Metric]:
    for name, value in node.storage.get_counters().items():
        description = f"Storage: {name.replace('_', ' ')} since the node started."
        yield CounterMetricFamily(f"fedmerge_storage_{name}", description, value)


def _collect_cluster_metrics(report: MonitoringReport) -> Iterator[Metric]:
    if report.archive:
        description = "Age of the latest state that the archive has completely."
        yield GaugeMetricFamily("fedmerge_archive_lag_seconds", description, report.archive.lag_seconds)
    storage, cluster = report.storage, report.cluster
    for item in cluster.fault_tolerance:
        description = f"How many {item.failure}s can fail now without a loss or an outage."
        yield _create_gauge(f"survivable_{item.failure}_failures", description, item.survivable_count)
    yield _create_gauge(
        "coordinator", "Whether this node is the coordinator.", cluster.coordinator == report.node
    )
    yield _create_gauge(
        "stored_bytes", "Size of all updates and models, without replicas.", storage.stored_bytes
    )
    yield _create_gauge(
        "round_bytes_per_node", "Estimated disk space of one round.", report.round_bytes_per_node
    )
    yield _create_gauge(
        "under_replicated_chunks", "Chunks with one reachable host.", storage.under_replicated_chunk_count
    )
    yield _create_gauge(
        "unavailable_chunks", "Chunks with no reachable host.", storage.unavailable_chunk_count
    )
    yield _create_labelled_gauge(
        "alert",
        "1 for each alert that fires.",
        ["alert", "severity", "subject"],
        {(alert.name, alert.severity, alert.subject): 1 for alert in report.alerts},
    )
    yield _create_labelled_gauge(
        "node_state",
        "1 for the state of each node.",
        ["node", "state"],
        {(node.name, node.state): 1 for node in cluster.nodes},
    )
    yield _create_labelled_gauge(
        "webhook_pending_events",
        "Events that a webhook has not accepted yet.",
        ["webhook"],
        {(webhook.name,): webhook.pending_count for webhook in report.webhooks},
    )
    federations = {overview.federation.name: overview for overview in report.federations}
    yield _create_labelled_gauge(
        "round_state",
        "1 for the state of the current round, and 0 for the other states.",
        ["federation", "state"],
        {
            (name, state): overview.status.state == state
            for name, overview in federations.items()
            for state in get_args(RoundState)
        },
    )
    for metric_name, (description, get_value) in _FEDERATION_GAUGES.items():
        yield _create_labelled_gauge(
            metric_name,
            description,
            ["federation"],
            {(name,): get_value(overview) for name, overview in federations.items()},
        )


def _create_gauge(name: str, description: str, value: Value) -> Metric:
    return _create_labelled_gauge(name, description, [], {(): value})


def _create_labelled_gauge(
    name: str, description: str, labels: list[str], values: Mapping[tuple[str, ...], Value]
) -> Metric:
    gauge = GaugeMetricFamily(f"fedmerge_{name}", description, labels=labels)
    for label_values, value in values.items():
        if value is not None:
            gauge.add_metric(label_values, value.timestamp() if isinstance(value, datetime) else value)
    return gauge
