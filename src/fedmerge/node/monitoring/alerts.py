"""The alert conditions, as pure functions of a report. docs/operator/monitoring.md has a runbook for each.

The CLI, the dashboard, the log and the Prometheus rules all show these results, so a threshold exists once.
"""

from collections.abc import Iterator, Sequence
from datetime import timedelta

from fedmerge.membership.transitions import MIN_VOTER_COUNT, has_too_few_voters
from fedmerge.metadata.store import CRITICAL_USAGE_FRACTION
from fedmerge.node.monitoring import storage_alerts
from fedmerge.protocol.messages import EvaluationSummary, RoundStatus
from fedmerge.protocol.monitoring_messages import Alert, MetadataUsage, MonitoringReport, Severity
from fedmerge.protocol.operator_messages import FederationOverview, NodeStatus, Review
from fedmerge.rounds.review.reviews import MAX_WITHDRAWAL_COUNT
from fedmerge.rounds.review.score_comparison import SIGNIFICANT_DECREASE
from fedmerge.storage.settings import StorageSettings

_LISTED_MEMBER_COUNT = 3
_MIN_REPORT_COUNT = 3
_COMPARED_VERSION_COUNT = 3
_MAX_GAIN_SHARE_DECREASE = 0.1
_MIN_GAIN_SHARE = 0.5
_MAX_UNAPPROVED_VERSION_COUNT = 4
_MAX_ARCHIVE_LAG_SECONDS = 60
_MAX_ARCHIVE_BURST_LAG_SECONDS = 900  # While objects are pending and no copy fails.
_CRITICAL_ARCHIVE_LAG_SECONDS = 3600
_MIN_WEBHOOK_FAILURE_COUNT = 3
_WARNING_USAGE_FRACTION = 0.8  # Voters have reclaimed what they can before this fraction of the quota.
# Severity, rounds that must still fit, and the fraction of the disk that must be free.
_DISK_THRESHOLDS: tuple[tuple[Severity, int, float], ...] = (("critical", 1, 0.05), ("warning", 3, 0.15))
_CERTIFICATE_THRESHOLDS: tuple[tuple[Severity, timedelta], ...] = (
    ("critical", timedelta(days=7)),
    ("warning", timedelta(days=30)),
)


def evaluate_alerts(report: MonitoringReport, voter_count: int = 0) -> tuple[Alert, ...]:
    """Return the alerts that fire, the critical ones first."""
    alerts = [*_check_cluster(report), *_check_metadata(report.metadata_usage), *_check_webhooks(report)]
    alerts += _check_voter_count(voter_count)
    alerts += storage_alerts.check_fault_tolerance(report.cluster)
    alerts += _check_archive(report)
    for node in report.cluster.nodes:
        alerts += _check_liveness(node)
        alerts += _check_commit_log(node)
        alerts += _check_disk(node, report.round_bytes_per_node)
        alerts += _check_certificate(node, report)
    for federation in report.federations:
        alerts += _check_round(federation.status)
        alerts += storage_alerts.check_versions(federation, report.storage.unavailable_chunk_count)
        alerts += _check_withdrawals(federation)
        alerts += _check_approvals(federation)
        alerts += _check_gain_share(federation)
    return tuple(sorted(alerts, key=lambda alert: (alert.severity != "critical", alert.name, alert.subject)))


def _check_cluster(report: MonitoringReport) -> Iterator[Alert]:
    if report.cluster.coordinator is None:
        message = "No reachable node holds the coordinator's lease, so no round advances."
        yield Alert(name="no_coordinator", severity="critical", subject="cluster", message=message)
    if chunk_count := report.storage.unavailable_chunk_count:
        message = f"Chunks with no reachable replica: {chunk_count:,}."
        yield Alert(name="data_unavailable", severity="critical", subject="cluster", message=message)
    if chunk_count := report.storage.under_replicated_chunk_count:
        message = f"Chunks on too few reachable hosts or zones: {chunk_count:,}."
        yield Alert(name="under_replicated", severity="warning", subject="cluster", message=message)


def _check_voter_count(voter_count: int) -> Iterator[Alert]:
    if has_too_few_voters(voter_count):
        message = (
            f"The voter count is {voter_count}, so one voter's failure stops the cluster; expected at least "
            f"{MIN_VOTER_COUNT}. Run `fedmerge cluster add-node --voter`."
        )
        yield Alert(name="under_replicated", severity="warning", subject="etcd", message=message)


def _check_metadata(usage: MetadataUsage | None) -> Iterator[Alert]:
    if usage is not None and (fraction := usage.size_bytes / usage.quota_bytes) >= _WARNING_USAGE_FRACTION:
        yield Alert(
            name="metadata_filling",
            severity="critical" if fraction >= CRITICAL_USAGE_FRACTION else "warning",
            subject="cluster",
            message=f"etcd uses {fraction:.0%} of its quota of {usage.quota_bytes / 2**20:,.0f} MiB.",
        )


def _check_webhooks(report: MonitoringReport) -> Iterator[Alert]:
    for webhook in report.webhooks:
        if webhook.pending_count and webhook.failure_count >= _MIN_WEBHOOK_FAILURE_COUNT:
            message = f"{webhook.failure_count} deliveries to {webhook.origin} failed: {webhook.last_error}."
            yield Alert(name="webhook_failing", severity="warning", subject=webhook.name, message=message)


def _check_liveness(node: NodeStatus) -> Iterator[Alert]:
    if node.state == "unreachable":
        message = f"The node at {node.url} does not answer heartbeats."
    elif node.is_voter_failing:
        message = f"The node at {node.url} runs, but its etcd member serves no reads."
    else:
        return
    yield Alert(name="node_unreachable", severity="warning", subject=node.name, message=message)


def _check_archive(report: MonitoringReport) -> Iterator[Alert]:
    if (status := report.archive) is None:
        return
    max_lag_seconds = _MAX_ARCHIVE_BURST_LAG_SECONDS if status.pending_bytes else _MAX_ARCHIVE_LAG_SECONDS
    if status.error or status.lag_seconds > max_lag_seconds:
        cause = status.error or f"{status.pending_bytes / 1e6:,.1f} MB are pending."
        yield Alert(
            name="archive_lagging",
            severity="critical" if status.lag_seconds > _CRITICAL_ARCHIVE_LAG_SECONDS else "warning",
            subject="cluster",
            message=f"The archive lags by {status.lag_seconds:,.0f} s. {cause}",
        )


def _check_commit_log(node: NodeStatus) -> Iterator[Alert]:
    if message := node.commit_log_error:
        yield Alert(name="commit_log_failing", severity="critical", subject=node.name, message=message)


def _check_disk(node: NodeStatus, round_bytes: int) -> Iterator[Alert]:
    """Disks fill in steps of one round, so a fraction alone would be too late for a small disk."""
    if node.free_bytes is None or not node.total_bytes:
        return
    usable_bytes = node.free_bytes - StorageSettings().reserved_disk_bytes
    if node.state != "active":
        round_bytes = 0  # A draining node gets no new replicas.
    for severity, round_count, free_fraction in _DISK_THRESHOLDS:
        if usable_bytes < round_count * round_bytes or node.free_bytes < free_fraction * node.total_bytes:
            message = (
                f"{node.free_bytes / 1e9:,.1f} GB of {node.total_bytes / 1e9:,.1f} GB "
                f"({node.free_bytes / node.total_bytes:.0%}) are free, "
                f"and one round adds about {round_bytes / 1e6:,.1f} MB."
            )
        elif (node.data_free_bytes or 0) < free_fraction * (node.data_total_bytes or 0):
            message = f"Less than {free_fraction:.0%} of the volume of the data directory is free."
        else:
            continue
        yield Alert(name="disk_filling", severity=severity, subject=node.name, message=message)
        return


def _check_certificate(node: NodeStatus, report: MonitoringReport) -> Iterator[Alert]:
    if node.certificate_expires_at is None:
        return
    for severity, remaining_time in _CERTIFICATE_THRESHOLDS:
        if node.certificate_expires_at - report.time < remaining_time:
            message = (
                f"The node's certificate is valid until {node.certificate_expires_at:%Y-%m-%d %H:%M} UTC."
            )
            yield Alert(name="certificate_expiring", severity=severity, subject=node.name, message=message)
            return


def _check_round(status: RoundStatus) -> Iterator[Alert]:
    if len(status.accepted_members) + len(status.missing_members) < status.quorum and status.delay_reason:
        message = f"Round {status.round}: {status.delay_reason.message}"
        yield Alert(name="round_delayed", severity="critical", subject=status.federation, message=message)
    elif status.state == "delayed":
        message = (
            f"Round {status.round} is past its deadline with {len(status.accepted_members):,} of the "
            f"{status.quorum:,} required uploads. Missing: {_abbreviate_names(status.missing_members)}."
        )
        yield Alert(name="round_delayed", severity="warning", subject=status.federation, message=message)
    if status.discounts:
        names = _abbreviate_names([f"{item.member} ({item.weight_factor})" for item in status.discounts])
        message = (
            f"Round {status.discounts[0].round} merged updates with less than half their weight: {names}."
        )
        yield Alert(name="input_discounted", severity="warning", subject=status.federation, message=message)
    reason = status.delay_reason
    if status.state == "sealed" and reason is not None and reason.code != "weekly_limit":
        message = f"The merge of round {status.round} failed and is retried: {reason.message} [{reason.code}]"
        yield Alert(name="merge_failing", severity="critical", subject=status.federation, message=message)


def _check_withdrawals(federation: FederationOverview) -> Iterator[Alert]:
    """Fire from a withdrawal until the next merge."""
    merge_times = [item.published_at for item in federation.versions if item.restores_version is None]
    withdrawn = [
        item
        for item in federation.versions
        if item.status == "withdrawn"
        and item.restores_version is None
        and (item.status_time or item.published_at) >= merge_times[-1]
    ]
    if not withdrawn:
        return
    numbers, latest = _abbreviate_names([str(item.version) for item in withdrawn]), federation.versions[-1]
    message = (
        f"Version {numbers} is withdrawn." if len(withdrawn) == 1 else f"Versions {numbers} are withdrawn."
    )
    severity: Severity = "warning"
    if (last := withdrawn[-1]).status_reason is None and last.review and last.review.verdict == "withdrawn":
        severity = "critical"
        message += f" Version {last.version} {_describe_decrease(last.review)}."
    if latest.restores_version is not None:
        message += f" Version {latest.version} restores version {latest.restores_version}."
    yield Alert(
        name="version_withdrawn", severity=severity, subject=federation.federation.name, message=message
    )


def _check_approvals(federation: FederationOverview) -> Iterator[Alert]:
    """Fire for what reports leave to the operator: a probable decrease, or many unapproved versions."""
    approved = max((item.version for item in federation.versions if item.status == "approved"), default=None)
    reported = {summary.version for summary in federation.evaluations}
    pending = [
        item
        for item in federation.versions
        if (approved is None or item.version > approved)
        and item.status == "unreviewed"
        and item.version in reported
    ]
    version, review = next(((item.version, item.review) for item in pending[::-1] if item.review), (0, None))
    severity: Severity = "warning"
    if approved is None:
        if len(pending) <= _MAX_UNAPPROVED_VERSION_COUNT:
            return
        message = f"{len(pending):,} versions have reports, and no version is approved."
    elif review is not None and review.is_withdrawal_suspended:
        severity = "critical"
        message = (
            f"Version {version} {_describe_decrease(review)}. After {MAX_WITHDRAWAL_COUNT} withdrawals in a "
            f"row it is not rolled back, so members train from it. Version {approved} stays the approved one."
        )
    elif review is not None and -review.total_change > SIGNIFICANT_DECREASE + 2 * review.standard_error:
        message = (
            f"Version {version} {_describe_decrease(review)}, but the evidence does not suffice to withdraw "
            f"it. Version {approved} stays the approved one."
        )
    elif len(pending) > _MAX_UNAPPROVED_VERSION_COUNT:
        message = f"{len(pending):,} versions after version {approved} have reports, and none is approved."
    else:
        return
    yield Alert(
        name="approval_stalled", severity=severity, subject=federation.federation.name, message=message
    )


def _describe_decrease(review: Review) -> str:
    return (
        f"scores {-review.total_change:.0%} less than the best approved version in the median of "
        f"{review.report_count:,} reports"
    )


def _check_gain_share(federation: FederationOverview) -> Iterator[Alert]:
    """Compare with the best of several versions, so that a decrease in small steps fires too."""
    summaries = _select_representative(federation.evaluations, len(federation.federation.members))
    if not summaries:
        return
    *earlier, (version, share) = summaries
    if any(later.restores_version is not None for later in federation.versions if later.version > version):
        return  # A rollback has undone this version.
    best_version, best_share = max(
        earlier[-_COMPARED_VERSION_COUNT:], key=lambda summary: summary[1], default=(version, share)
    )
    has_decreased = round(best_share - share, 9) >= _MAX_GAIN_SHARE_DECREASE
    # An early version can be worse than the members' own models while the federation still improves.
    has_stagnated = bool(earlier) and share < _MIN_GAIN_SHARE and share <= best_share
    if has_decreased or has_stagnated:
        yield Alert(
            name="gain_share_falling",
            severity="critical" if share < _MIN_GAIN_SHARE else "warning",
            subject=federation.federation.name,
            message=f"{share:.0%} of the reporting members score version {version} at least as high as "
            f"their own model, against {best_share:.0%} for version {best_version}.",
        )


def _select_representative(
    summaries: Sequence[EvaluationSummary], member_count: int
) -> list[tuple[int, float]]:
    """Return (version, share of gains and ties) for those with at least half the previous one's reports."""
    selected, previous_count = [], 0
    for summary in summaries:
        report_count = summary.own_score_count or 0
        required_count = max(min(_MIN_REPORT_COUNT, member_count), previous_count / 2)
        if summary.gain_share is not None and report_count >= required_count:
            selected.append((summary.version, summary.gain_share + (summary.tie_count or 0) / report_count))
        previous_count = report_count
    return selected


def _abbreviate_names(names: Sequence[str]) -> str:
    listed, omitted_count = ", ".join(names[:_LISTED_MEMBER_COUNT]), len(names) - _LISTED_MEMBER_COUNT
    return f"{listed} and {omitted_count:,} more" if omitted_count > 0 else listed
