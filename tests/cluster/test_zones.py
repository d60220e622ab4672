"""A running cluster gets zones, says what it survives, and survives it."""

from tests.support.commands import assert_command_fails, run_json_command
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until


def test_running_cluster_gets_zones_and_then_survives_the_loss_of_one(start_cluster, tmp_path):
    cluster = start_cluster(node_count=4)
    federation = start_federation(cluster, tmp_path, member_count=9)
    config, (*clients, last_client) = ("--config", cluster.operator_config_path), federation.clients.values()
    receipts = [client.upload(federation.create_update(seed)) for seed, client in enumerate(clients)]
    set_zones = ("cluster", "set-zones", *config)
    assert_command_fails("zone_missing", "node-3, node-4", *set_zones, "node-1@a,node-2@b")
    assert_command_fails("too_few_zones", "same zone", *set_zones, *(f"{name}@a" for name in cluster.nodes))
    assert_command_fails("node_not_found", "node-9", *set_zones, "node-9@a")
    assert_command_fails("invalid_replica_count", "2 to 4", "cluster", "set-replicas", 5, *config)
    run_json_command(*set_zones, "node-1@a,node-2@a,node-3@b,node-4@c")
    cluster.restart("node-4")  # Its node.toml has no zone.

    def get_zone_tolerance():
        entry = run_json_command("cluster", "status", *config)["fault_tolerance"][1]
        return entry["configured_count"], entry["survivable_count"]

    def list_alert_subjects():
        alerts = run_json_command("alerts", *config)["alerts"]
        return [alert["subject"] for alert in alerts if alert["name"] == "fault_tolerance_reduced"]

    wait_until(lambda: get_zone_tolerance() == (1, 1) and not list_alert_subjects(), "two zones per chunk")
    for name in ("node-1", "node-2"):
        cluster.delete_disk(name)
    wait_until(lambda: get_zone_tolerance() == (1, 0) and list_alert_subjects() == ["hosts", "zones"])
    last_client.upload(federation.create_update(100))
    assert len(clients[0].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS).manifest.inputs) == 9


def test_init_refuses_incomplete_zones_and_too_many_replicas(tmp_path):
    init = ("cluster", "init", "--output-dir", tmp_path / "cluster", "--hosts")
    assert_command_fails("zone_missing", "c.example", *init, "a.example@x,b.example@y,c.example")
    assert_command_fails("invalid_zone", "c.example@", *init, "a.example@x,b.example@y,c.example@")
    assert_command_fails(
        "invalid_replica_count", "2 to 3", *init, "a.example,b.example,c.example", "--replicas", 4
    )
    assert not (tmp_path / "cluster").exists()
