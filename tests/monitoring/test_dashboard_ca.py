"""A browser that imported ``dashboard-ca.crt`` trusts the cluster's CA only for the nodes' addresses."""

import shutil

from fedmerge.client import OperatorClient
from fedmerge.cluster.provisioning import ClusterDirectory, locate_host
from tests.support.browser import open_browser


def test_browser_refuses_a_certificate_of_the_cluster_for_another_address(start_cluster, tmp_path):
    cluster, directory = start_cluster(node_count=2), ClusterDirectory(tmp_path / "other-addresses")
    directory.provision_hosts(["127.0.0.2", "127.0.0.3", "a.invalid"], 8440)
    shutil.copy(cluster.bundles.path / "ca.pem", directory.path)
    shutil.copy(cluster.operator_config_path, directory.operator_config_path)
    directory.renew_certificates()
    shutil.copy(directory.dashboard_ca_path, cluster.bundles.path)
    with open_browser(cluster) as browser:
        browser.wait_for_text("#error-code", "ERR_CERT")

    directory.add_bundle(locate_host("127.0.0.1", 8440), ["https://127.0.0.2:8442"], is_voter=False)
    shutil.copy(directory.dashboard_ca_path, cluster.bundles.path)
    with open_browser(cluster) as browser:
        browser.sign_in(OperatorClient(cluster.operator_config_path).credentials.token)
