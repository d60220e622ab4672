"""A recovery repeats the removal of a webhook, and keeps another webhook of the same name."""

from fedmerge.client import OperatorClient
from fedmerge.client.monitoring import MonitoringClient
from tests.cluster.test_restored_history import restore_backup, run_cluster_command


def test_restores_remove_exactly_the_removed_webhooks(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    monitoring = MonitoringClient(OperatorClient(cluster.operator_config_path))
    old_url, new_url = (node.config.url for node in cluster.nodes.values())

    def restore_webhook_origins(backup_name, *options):
        restore_backup(cluster, tmp_path / backup_name, *options)
        return [webhook.origin for webhook in monitoring.list_webhooks()]

    monitoring.add_webhook("deploy", old_url)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "older")
    monitoring.remove_webhook("deploy")
    monitoring.add_webhook("deploy", new_url)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "newer")
    assert restore_webhook_origins("older") == []
    assert restore_webhook_origins("newer") == [new_url]

    monitoring.remove_webhook("deploy")
    assert restore_webhook_origins("older") == []
    monitoring.add_webhook("deploy", old_url)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "newest")
    assert restore_webhook_origins("newer") == []
    assert restore_webhook_origins("newest") == [old_url]

    assert restore_webhook_origins("newer", "--undo-revocations") == [new_url]
    assert restore_webhook_origins("newer") == [new_url]
