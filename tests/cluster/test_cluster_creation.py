"""Only ``cluster init`` and a restore create an etcd cluster."""

import shutil
from collections import Counter

from fedmerge.cluster.provisioning import ClusterDirectory
from tests.support.cluster import FaultCluster
from tests.support.commands import run_json_command
from tests.support.waiting import wait_until


def test_bundles_that_are_copied_to_wiped_hosts_again_create_no_cluster(tmp_path):
    cluster, workstation = (
        FaultCluster(tmp_path / "hosts", 3, "etcd"),
        ClusterDirectory(tmp_path / "operator"),
    )
    try:
        cluster.prepare()
        shutil.copytree(cluster.bundles.path, workstation.path)
        cluster.restart(*cluster.nodes)
        run_json_command("cluster", "nodes", "--wait", "--config", workstation.operator_config_path)
        wait_until(lambda: not any(cluster.bundles.path.glob("*/creation-permit")), "the deletions")
        cluster.kill(*cluster.nodes)
        for name, node in cluster.nodes.items():
            shutil.rmtree(node.config_path.parent)
            shutil.copytree(workstation.path / name, node.config_path.parent)
            node.start()
        log_paths = [node.log_path for node in cluster.nodes.values()]
        wait_until(lambda: all("no writable creation-permit" in path.read_text() for path in log_paths))
        assert not any(map(cluster.find_etcd_process, cluster.nodes))
    finally:
        cluster.close()


def test_init_spreads_the_voters_over_the_zones_and_gives_only_them_a_permit(tmp_path):
    hosts = ",".join(f"host{index}@{zone}" for index, zone in enumerate("aaabbbccc"))
    nodes = run_json_command("cluster", "init", "--hosts", hosts, "--output-dir", tmp_path)["nodes"]
    voters = [node for node in nodes if node["is_voter"]]
    assert Counter(voter["zone"] for voter in voters) == {"a": 2, "b": 2, "c": 1}
    assert {path.parent.name for path in tmp_path.glob("*/creation-permit")} == {
        voter["name"] for voter in voters
    }
