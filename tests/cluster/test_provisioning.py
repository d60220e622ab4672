"""``cluster init`` and the files that it writes."""

import os
import ssl

import pytest

from fedmerge.cluster.provisioning import ClusterDirectory
from fedmerge.formats.credentials import Credentials
from fedmerge.node.config import NodeConfig
from tests.support.commands import assert_command_fails, run_json_command


@pytest.mark.parametrize(("host_count", "voter_count"), [(3, 3), (4, 3), (5, 5), (16, 5)])
def test_init_writes_one_movable_bundle_per_host(tmp_path, host_count, voter_count):
    hosts = ["10.1.2.3", "fd00::1", *(f"Host{index}.example" for index in range(host_count - 2))]
    result = run_json_command(
        "cluster", "init", "--hosts", ", ".join(hosts), "--output-dir", tmp_path / "out"
    )
    assert sum(node["is_voter"] for node in result["nodes"]) == voter_count
    credentials = Credentials.load(result["operator_config"])
    assert credentials.endpoints[:3] == (
        "https://10.1.2.3:8440",
        "https://[fd00::1]:8440",
        "https://host0.example:8440",
    )
    assert len(credentials.endpoints) == host_count

    bundle = (tmp_path / "out" / "host0.example").rename(tmp_path / "moved")
    config = NodeConfig.load(bundle / "node.toml")
    assert config.data_directory == bundle / "data"
    assert config.tls.create_peer_server_context().verify_mode is ssl.CERT_REQUIRED
    assert sorted(path.name for path in bundle.iterdir()) == [
        "ca.crt",
        "creation-permit",
        "node.pem",
        "node.toml",
    ]
    assert all(path.stat().st_mode & 0o077 == 0 for path in bundle.iterdir())
    assert credentials.token not in (bundle / "node.toml").read_text()
    assert "PRIVATE" not in (bundle / "ca.crt").read_text()


@pytest.mark.parametrize(
    ("hosts", "code", "text"),
    [
        ("a,b", "too_few_hosts", "2 entries"),
        ("a,b,A", "duplicate_host", "twice"),
        ("a,b,../c", "invalid_host", "../c"),
        ("a,b,fe80::1%eth0", "invalid_host", "scope id"),
        ("a,b,c:8440", "invalid_host", "--port"),
    ],
)
def test_init_refuses_bad_hosts_and_writes_nothing(tmp_path, hosts, code, text):
    assert_command_fails(code, text, "cluster", "init", "--hosts", hosts, "--output-dir", tmp_path)
    assert list(tmp_path.iterdir()) == []


def test_init_does_not_overwrite_a_cluster(tmp_path):
    arguments = ("cluster", "init", "--hosts", "a,b,c", "--output-dir", tmp_path)
    run_json_command(*arguments)
    authority = (tmp_path / "ca.pem").read_bytes()
    assert_command_fails("cluster_exists", str(tmp_path), *arguments)
    assert (tmp_path / "ca.pem").read_bytes() == authority


def test_node_names_a_bad_configuration_field(tmp_path):
    run_json_command("cluster", "init", "--hosts", "a,b,c", "--output-dir", tmp_path)
    path = tmp_path / "a" / "node.toml"
    path.write_text(path.read_text().replace("api_port = 8440", "api_port = 0"))
    assert_command_fails("invalid_config", "api_port", "node", "--config", path)


def test_renewal_refuses_a_directory_without_a_cluster(tmp_path):
    assert_command_fails("os_error", "ca.pem", "cluster", "renew-certificates", "--cluster-dir", tmp_path)


def test_thread_count_has_a_default_on_a_platform_without_cpu_affinity(tmp_path, monkeypatch):
    monkeypatch.delattr(os, "sched_getaffinity", raising=False)
    directory = ClusterDirectory(tmp_path)
    directory.provision_hosts(["a.example", "b.example", "c.example"], 8440)
    assert NodeConfig.load(directory.get_config_path("a.example")).thread_count == os.cpu_count()


@pytest.mark.parametrize("server_host", ["192.0.2.1", "a.example"])
def test_openssl_accepts_each_node_under_the_dashboard_ca(tmp_path, server_host):
    directory = ClusterDirectory(tmp_path / "cluster")
    directory.provision_hosts(["192.0.2.1", "192.0.2.2", "a.example"], 8440)
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(directory.path / server_host / "node.pem")
    client_context = ssl.create_default_context(cafile=directory.dashboard_ca_path)
    requests, responses = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(responses, requests, server_hostname=server_host)
    for endpoint in (client, server_context.wrap_bio(requests, responses, server_side=True)):
        with pytest.raises(ssl.SSLWantReadError):
            endpoint.do_handshake()
    client.do_handshake()
    assert client.getpeercert()["subject"] == ((("commonName", server_host),),)
