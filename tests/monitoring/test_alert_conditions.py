"""The thresholds of the alerts, on constructed reports."""

import re
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import get_args

import pytest

from fedmerge.node.monitoring.alerts import evaluate_alerts
from fedmerge.protocol.monitoring_messages import AlertName, MetadataUsage, MonitoringReport

ROOT = Path(__file__).parents[2]
NOW = datetime(2030, 1, 1, tzinfo=UTC)
GB = 10**9
MEMBERS = [f"m{index}" for index in range(60)]


def create_report(node=None, status=None, gains=(), rollback_version=None, coordinator="n", round_bytes=GB):
    """``gains`` holds (report count, gain share) for versions 1, 2, ..."""
    federation = {"name": "f", "spec_digest": "0" * 64, "settings": {}, "members": MEMBERS, "quorum": 50}
    round_status = {
        **dict.fromkeys(
            ("opened_at", "deadline", "not_before", "delay_reason", "latest_version", "merge_progress")
        ),
        **dict.fromkeys(("accepted_members", "rejected_uploads", "previously_missing_members"), ()),
        **{"federation": "f", "round": 1, "state": "open", "quorum": 50, "missing_members": MEMBERS},
    }
    rollback = {
        **{"version": rollback_version, "round": 1, "published_at": NOW, "model_digest": "0" * 64},
        **{"restores_version": 1, "objective": None, "unaligned_objective": None, "aligned": False},
        **{"input_count": 0, "missing_member_count": 0},
    }
    overview = {
        "federation": federation
        | {"id": "0" * 64, "generation": 0, "deadline_seconds": 1, "max_rounds_per_week": 4},
        "status": round_status | (status or {}),
        "pruned_through_version": 0,
        "versions": [rollback] if rollback_version else [],
        "evaluations": [
            {"version": version, "report_count": 60, "own_score_count": count, "gain_share": share}
            for version, (count, share) in enumerate(gains, start=1)
        ],
    }
    counts = ("object_count", "stored_bytes", "under_replicated_chunk_count", "unavailable_chunk_count")
    node_status = {"name": "n", "url": "https://n", "pid": 1, "state": "active"} | (node or {})
    return MonitoringReport(
        time=NOW,
        node="n",
        cluster={"coordinator": coordinator, "nodes": [node_status]},
        storage=dict.fromkeys(counts, 0) | {"replica_count_by_node": {}},
        federations=[overview],
        round_bytes_per_node=round_bytes,
        webhooks=(),
    )


def get_severities(**options):
    return {alert.name: alert.severity for alert in evaluate_alerts(create_report(**options))}


@pytest.mark.parametrize(
    ("free_gb", "round_gb", "state", "expected"),
    [
        (50, 1, "active", None),
        (14, 1, "active", "warning"),
        (4, 1, "active", "critical"),
        (50, 20, "active", "warning"),
        (50, 49.9, "active", "critical"),
        (50, 60, "draining", None),
    ],
)
def test_disk_alert_fires_by_free_fraction_or_by_remaining_rounds(free_gb, round_gb, state, expected):
    node = {"free_bytes": free_gb * GB, "total_bytes": 100 * GB, "state": state}
    assert get_severities(node=node, round_bytes=round(round_gb * GB)).get("disk_filling") == expected


@pytest.mark.parametrize(
    ("day_count", "expected"), [(31, None), (29, "warning"), (6, "critical"), (-1, "critical")]
)
def test_certificate_alert_escalates(day_count, expected):
    node = {"certificate_expires_at": NOW + timedelta(days=day_count)}
    assert get_severities(node=node).get("certificate_expiring") == expected


@pytest.mark.parametrize(
    ("gains", "expected"),
    [
        pytest.param([(60, 0.1)], None, id="low first version"),
        pytest.param([(60, 0.1), (60, 0.4)], None, id="low but increasing"),
        pytest.param([(60, 0.3), (60, 0.3)], "critical", id="low and constant"),
        pytest.param([(60, 0.9), (60, 0.85)], None, id="small decrease"),
        pytest.param([(60, 0.9), (60, 0.8)], "warning", id="ten points"),
        pytest.param([(60, 0.9), (60, 0.86), (60, 0.82), (60, 0.78)], "warning", id="small steps"),
        pytest.param([(60, 0.9), (60, 0.4)], "critical", id="below half"),
        pytest.param([(60, 0.9), (5, 0.0)], None, id="few reports so far"),
        pytest.param([(60, 0.9), (60, 0.6), (2, 1.0)], "warning", id="few reports do not resolve it"),
        pytest.param([(8, 1.0), (6, 0.5)], "warning", id="few members ever report"),
        pytest.param([(60, 0.9), (60, 0.6), (60, 0.9)], None, id="recovered"),
    ],
)
def test_gain_share_alert(gains, expected):
    assert get_severities(gains=gains).get("gain_share_falling") == expected


def test_rollback_resolves_the_gain_share_alert_of_earlier_versions_only():
    assert get_severities(gains=[(60, 0.9), (60, 0.4)], rollback_version=3) == {}
    assert get_severities(gains=[(60, 0.9), (60, 0.9), (60, 0.4)], rollback_version=2) != {}


def test_waiting_for_the_weekly_limit_is_not_a_failing_merge():
    for code, expected in ("weekly_limit", {}), ("merge_overflow", {"merge_failing": "critical"}):
        assert (
            get_severities(status={"state": "sealed", "delay_reason": {"code": code, "message": ""}})
            == expected
        )


@pytest.mark.parametrize(("size_gb", "expected"), [(79, []), (80, ["warning"]), (95, ["critical"])])
def test_metadata_alert_escalates(size_gb, expected):
    usage = MetadataUsage(size_bytes=size_gb * GB, quota_bytes=100 * GB)
    alerts = evaluate_alerts(create_report().model_copy(update={"metadata_usage": usage}))
    assert [alert.severity for alert in alerts] == expected


def test_critical_alerts_come_first_and_member_lists_are_abbreviated():
    alerts = evaluate_alerts(create_report({"state": "unreachable"}, {"state": "delayed"}, coordinator=None))
    assert [alert.name for alert in alerts] == ["no_coordinator", "node_unreachable", "round_delayed"]
    assert alerts[2].message.endswith("m1, m2 and 57 more.")


def test_every_alert_has_a_prometheus_rule_and_every_rule_a_runbook():
    rules = (ROOT / "deploy/prometheus/alerts.yml").read_text()
    assert set(re.findall(r'alert="(\w+)"', rules)) == set(get_args(AlertName))
    runbooks = re.findall(r"^### (\w+)$", (ROOT / "docs/operator/monitoring.md").read_text(), re.MULTILINE)
    assert set(re.findall(r"runbook: (\w+)", rules)) == set(runbooks)


def test_disk_alert_names_the_free_percentage_and_a_small_round_size():
    report = create_report(node={"free_bytes": 9 * GB, "total_bytes": 100 * GB}, round_bytes=2_500_000)
    (alert,) = evaluate_alerts(report)
    assert alert.message == "9.0 GB of 100.0 GB (9%) are free, and one round adds about 2.5 MB."
