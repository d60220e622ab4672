"""What the metrics, ``fedmerge alerts`` and the logs show about a running cluster."""

import json
import re
import ssl
import stat
from datetime import UTC, datetime, timedelta
from pathlib import Path

import urllib3
from prometheus_client.parser import text_string_to_metric_families

from fedmerge.client.monitoring import MonitoringClient
from fedmerge.cluster import certificates
from fedmerge.protocol.tokens import derive_metrics_token, hash_token
from tests.api.federation import Federation, get_error
from tests.support.browser import open_browser
from tests.support.commands import run_command, run_json_command
from tests.support.waiting import wait_until

ROOT = Path(__file__).parents[2]


def parse_samples(response):
    assert response.status == 200
    families = text_string_to_metric_families(response.data.decode())
    return {(s.name, *sorted(s.labels.values())): s.value for family in families for s in family.samples}


def scrape_node(federation, node=0):
    token = derive_metrics_token(hash_token(federation.operator.credentials.token))  # It needs no quorum.
    return parse_samples(federation.send("get_metrics", token=token, node=node))


def wait_for_alerts(cluster, *names):
    def find_alerts():
        listed = run_json_command("alerts", "--config", cluster.operator_config_path)["alerts"]
        alerts = {alert["name"]: alert for alert in listed}
        return alerts if alerts.keys() >= set(names) else None

    return wait_until(find_alerts, f"the alerts {names}")


def list_logged_events(cluster, kind):
    lines = [line for node in cluster.nodes.values() for line in node.log_path.read_text().splitlines()]
    return [json.loads(line) for line in lines if f'"event": "{kind}"' in line]


def test_generated_files_scrape_every_node_and_their_token_opens_nothing_else(shared_cluster, tmp_path):
    federation, directory = Federation(shared_cluster, tmp_path), tmp_path / "prometheus"
    run_json_command(
        "prometheus-config", "--output-dir", directory, "--config", shared_cluster.operator_config_path
    )
    token = (directory / "token").read_text()
    assert stat.S_IMODE((directory / "token").stat().st_mode) == 0o600
    pool = urllib3.PoolManager(ssl_context=ssl.create_default_context(cafile=directory / "ca.crt"))
    groups = json.loads((directory / "targets.json").read_text())
    assert [group["labels"]["instance"] for group in groups] == list(shared_cluster.nodes)
    for group in groups:
        url = f"https://{group['targets'][0]}/v1/metrics"
        samples = parse_samples(pool.request("GET", url, headers={"Authorization": f"Bearer {token}"}))
        assert samples["fedmerge_round_missing_members", federation.name] == 3
        assert pool.request("GET", url).status == 401
    assert get_error(federation.send("get_metrics", "a")) == (401, "invalid_token")
    for route_name in ("get_overview", "get_status", "list_webhooks"):
        assert get_error(federation.send(route_name, token=token)) == (401, "invalid_token")


def test_metrics_and_logs_follow_the_rounds_without_naming_members_in_labels(start_cluster, tmp_path):
    cluster = start_cluster()
    federation = Federation(cluster, tmp_path, members=["a", "secret-b", "secret-c"])
    for version, own_scores in (1, (0.5, 0.5, 0.5)), (2, (0.5, 0.95, 0.95)):
        manifest = federation.publish_round(10 * version).manifest
        for member, score in zip(federation.members.values(), own_scores, strict=True):
            member.report_evaluation(version, 0.9, score)
    federation.upload(["secret-b"], 30, 2)
    federation.operator.change_round(
        deadline_seconds=0.001, round_number=federation.operator.get_status().round
    )
    for index in range(5):
        federation.pool.request("GET", f"{federation.urls[0]}/secret-{index}")

    alerts = wait_for_alerts(cluster, "round_delayed", "gain_share_falling")
    assert alerts["round_delayed"]["message"].endswith("1 of the 2 required uploads. Missing: a, secret-c.")
    assert run_command("alerts", "--check", "--config", cluster.operator_config_path).exit_code == 3
    scrapes = [scrape_node(federation, node) for node in range(3)]
    for samples in scrapes:
        assert samples["fedmerge_alert", *sorted(("round_delayed", "warning", federation.name))] == 1
        assert samples["fedmerge_round_state", *sorted((federation.name, "delayed"))] == 1
        assert samples["fedmerge_objective", federation.name] == manifest.objective
        assert samples["fedmerge_gain_ratio", federation.name] == 1 / 3
        assert "secret" not in str(samples)
    assert scrapes[0]["fedmerge_requests_total", "404", "other"] == 5
    assert sum(samples.get(("fedmerge_events_total", "upload_accepted"), 0) for samples in scrapes) == 7
    documented = set(re.findall(r"fedmerge_\w+", (ROOT / "docs/operator/monitoring.md").read_text()))
    exported = {
        re.sub("_(bucket|count|sum)$", "", key[0]) for key in scrapes[0] if key[0].startswith("fedmerge")
    }
    assert exported <= documented
    assert set(re.findall(r"fedmerge_\w+", (ROOT / "deploy/prometheus/alerts.yml").read_text())) <= documented

    published = list_logged_events(cluster, "version_published")
    assert sorted((line["federation"], line["details"]["version"]) for line in published) == [
        (federation.name, 1),
        (federation.name, 2),
    ]
    wait_until(
        lambda: (
            "round_delayed"
            in [line["details"]["name"] for line in list_logged_events(cluster, "alert_firing")]
        )
    )


def test_lost_nodes_raise_storage_and_merge_alerts_that_resolve_on_their_return(start_cluster, tmp_path):
    cluster = start_cluster(node_count=4)
    federation = Federation(cluster, tmp_path, quorum=3)
    others, holders = list(cluster.nodes)[:2], list(cluster.nodes)[2:]
    cluster.kill(*others)
    federation.upload("a")
    cluster.kill(holders[0])
    wait_for_alerts(cluster, "under_replicated", "node_unreachable")
    cluster.kill(holders[1])
    cluster.restart(*others)
    federation.upload("bc", seed=1)

    alerts = wait_for_alerts(cluster, "merge_failing", "data_unavailable")
    assert "chunk_unavailable" in alerts["merge_failing"]["message"]
    with open_browser(cluster) as browser:
        browser.sign_in(federation.operator.credentials.token)
        browser.wait_for_text("#round .badge", "Merge failing")
        browser.wait_for_text("#cluster .badge", "Data unavailable")
        browser.wait_for_text("#alerts .critical", "merge_failing")
        cluster.restart(*holders)
        browser.wait_for_text("#round", "Round 2")
    federation.operator.wait_for_newer_version(0)
    monitoring = MonitoringClient(federation.operator)
    # The disk of the machine that runs this test can be nearly full.
    wait_until(lambda: {alert.name for alert in monitoring.get_report().alerts} <= {"disk_filling"})


def test_node_without_a_metadata_quorum_still_exports_its_own_metrics(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd")
    federation = Federation(cluster, tmp_path)
    cluster.kill(*list(cluster.nodes)[1:])
    samples = scrape_node(federation)
    assert samples["fedmerge_metadata_up",] == 0
    assert samples["fedmerge_disk_size_bytes",] > 0
    assert ("fedmerge_round", federation.name) not in samples


def test_certificate_alert_follows_the_certificate_in_use_not_the_file(start_cluster, tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(certificates, "_NODE_LIFETIME", timedelta(days=20))
        cluster = start_cluster()
    federation = Federation(cluster, tmp_path)
    run_json_command("cluster", "renew-certificates", "--cluster-dir", cluster.bundles.path)
    first, *others = cluster.nodes
    cluster.restart(first)

    def list_subjects():
        alerts = MonitoringClient(federation.operator).get_report().alerts
        return [alert.subject for alert in alerts if alert.name == "certificate_expiring"]

    wait_until(lambda: list_subjects() == others)
    expiry_seconds = scrape_node(federation, 1)["fedmerge_certificate_expiry_timestamp_seconds",]
    assert (datetime.fromtimestamp(expiry_seconds, UTC) - datetime.now(UTC)).days == 19
