"""Health, readiness and alerts of nodes that run but cannot do all of their work."""

from contextlib import suppress

import pytest
import urllib3

from fedmerge import create_mlp_spec
from fedmerge.client.monitoring import MonitoringClient
from tests.api.federation import Federation, create_update, get_error
from tests.monitoring.test_metrics_and_alerts import scrape_node, wait_for_alerts
from tests.node.test_coordinator_faults import ControlledCluster
from tests.support.waiting import wait_until

# Python imports this at its start. A test cannot mount a small file system.
FULL_DISK_MODULE = """
import shutil
from pathlib import Path

def get_disk_usage(path, read_usage=shutil.disk_usage):
    is_full = any((parent / "disk-is-full").exists() for parent in Path(path, "file").parents)
    return read_usage(path)._replace(free={free_mebibytes} * 2**20) if is_full else read_usage(path)

shutil.disk_usage = get_disk_usage
"""


def list_readiness(federation):
    return [federation.send("get_readiness", node=node).status for node in range(3)]


@pytest.mark.parametrize("free_mebibytes", [200, 260])
def test_readiness_needs_two_hosts_with_space_above_the_reserve(start_cluster, tmp_path, free_mebibytes):
    (tmp_path / "sitecustomize.py").write_text(FULL_DISK_MODULE.format(free_mebibytes=free_mebibytes))
    cluster = start_cluster(environment={"PYTHONPATH": str(tmp_path)})
    federation = Federation(cluster, tmp_path, spec=create_mlp_spec([4096, 512, 3]))
    markers = [node.config.data_directory / "disk-is-full" for node in cluster.nodes.values()][:2]
    for marker in markers:
        marker.touch()
    create_update(0, spec=federation.spec).save(tmp_path / "update")
    response = federation.send("upload_file", "a", (tmp_path / "update").read_bytes())
    assert get_error(response) == (503, "insufficient_replicas")
    wait_until(lambda: list_readiness(federation) == [503] * 3)
    markers[0].unlink()
    wait_until(lambda: list_readiness(federation) == [200] * 3)


def test_readiness_needs_two_hosts_whose_writes_succeed(start_cluster, tmp_path):
    cluster = start_cluster()
    federation = Federation(cluster, tmp_path)
    paths = [node.config.data_directory / "chunks" / "incomplete" for node in cluster.nodes.values()][:2]
    for path in paths:
        path.rmdir()
        path.touch()
    create_update(0).save(tmp_path / "update")
    response = federation.send("upload_file", "a", (tmp_path / "update").read_bytes())
    assert get_error(response) == (503, "insufficient_replicas")
    wait_until(lambda: list_readiness(federation) == [503] * 3)
    paths[0].unlink()
    wait_until(lambda: list_readiness(federation) == [200] * 3)


def test_node_that_starts_without_a_quorum_serves_health_and_metrics(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd")
    federation = Federation(cluster, tmp_path)
    first, *others = cluster.nodes
    cluster.kill(*cluster.nodes)
    cluster.start(first)

    def is_healthy():
        with suppress(urllib3.exceptions.HTTPError):
            return federation.send("get_health").status == 200

    wait_until(is_healthy)
    for route_name in ("get_readiness", "get_status"):
        response = federation.send(route_name)
        assert get_error(response) == (503, "metadata_unavailable") and "Retry-After" in response.headers
    samples = scrape_node(federation)
    assert samples["fedmerge_metadata_up",] == 0 and samples["fedmerge_disk_size_bytes",] > 0
    assert get_error(federation.send("get_metrics", "a")) == (401, "invalid_token")
    assert federation.pool.request("GET", federation.urls[0] + "/dashboard/").status == 200
    cluster.restart(*others)
    assert federation.send("get_status").status == 200


def test_healthy_node_exports_alerts_while_the_disk_of_another_stalls(tmp_path):
    with ControlledCluster(tmp_path / "cluster", node_count=2) as cluster:
        federation = Federation(cluster, tmp_path)
        federation.upload("a")
        control_path = cluster.write_control("node-2.no-check")
        alert_key = ("fedmerge_alert", "cluster", "under_replicated", "warning")
        wait_until(lambda: alert_key in scrape_node(federation, node=0))
        control_path.unlink()


def test_lease_of_a_live_node_that_is_not_eligible_is_no_coordinator(start_cluster, tmp_path):
    cluster = start_cluster()
    operator = Federation(cluster, tmp_path).operator
    coordinator = wait_until(lambda: operator.get_cluster_status().coordinator)
    others = cluster.nodes.keys() - {coordinator}
    cluster.kill(*cluster.nodes)
    cluster.start(coordinator)
    wait_until(lambda: operator.get_cluster_status().coordinator is None)
    wait_for_alerts(cluster, "no_coordinator")
    cluster.start(*others)
    wait_until(lambda: operator.get_cluster_status().coordinator)


def test_voter_with_an_unreadable_revocation_list_raises_an_alert(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd")
    monitoring = MonitoringClient(Federation(cluster, tmp_path).operator)

    def list_subjects():
        return [alert.subject for alert in monitoring.get_report().alerts if "etcd member" in alert.message]

    crl_path = cluster.nodes["node-3"].config.data_directory / "etcd-revoked.crl"
    (tmp_path / "link").symlink_to(tmp_path)
    (tmp_path / "link").replace(crl_path)  # Each read raises EISDIR, also for root.
    wait_until(lambda: list_subjects() == ["node-3"])
    crl_path.unlink()
    wait_until(lambda: not list_subjects())


def test_paused_etcd_member_of_a_live_node_raises_an_alert(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd")
    monitoring = MonitoringClient(Federation(cluster, tmp_path).operator)

    def list_subjects():
        return [alert.subject for alert in monitoring.get_report().alerts if "etcd member" in alert.message]

    process = cluster.find_etcd_process("node-3")
    process.suspend()
    try:
        wait_until(lambda: list_subjects() == ["node-3"])
    finally:
        process.resume()
    wait_until(lambda: list_subjects() == [])
