"""The public address in bundles and certificates, without a running cluster."""

import subprocess

import pytest

from fedmerge.cluster.certificates import CertificateAuthority
from fedmerge.cluster.provisioning import ClusterDirectory, locate_host
from fedmerge.node.config import NodeConfig
from tests.support.commands import assert_command_fails, run_json_command

INIT = ("cluster", "init", "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3", "--output-dir")


def is_certified(directory, node_name, host, ca_name="127.0.0.1/ca.crt"):
    command = f"openssl verify -x509_strict -verify_hostname {host} -CAfile {ca_name} {node_name}/node.pem"
    return subprocess.run(command.split(), cwd=directory, capture_output=True, check=False).returncode == 0


def test_every_present_renewed_and_added_certificate_has_the_public_host(tmp_path):
    company, directory = CertificateAuthority.create(), tmp_path / "cluster"
    company.save(tmp_path / "company.pem")
    options = ("--public-ca", tmp_path / "company.pem", "--proxy-addresses", "10.0.0.0/24,::1")
    run_json_command(*INIT, directory, "--public-url", "https://Merge.invalid/", *options)
    assert is_certified(directory, "127.0.0.2", "merge.invalid")
    run_json_command("cluster", "renew-certificates", "--cluster-dir", directory)
    added = ClusterDirectory(directory).add_bundle(locate_host("127.0.0.4", 8440), ["https://a:1"], False)

    assert added.public_address.tls_ca == company.encode_certificate().decode()  # Without the file's key.
    assert (added.public_address.port, len(added.public_address.proxy_addresses)) == (443, 2)
    for name in ("127.0.0.2", "127.0.0.4"):
        assert is_certified(directory, name, "merge.invalid")
        assert is_certified(directory, name, "merge.invalid", "dashboard-ca.crt")

    run_json_command("cluster", "set-public-url", "none", "--cluster-dir", directory)
    assert NodeConfig.load(directory / "127.0.0.4/node.toml").public_address is None
    assert not is_certified(directory, "127.0.0.4", "merge.invalid")


def test_check_refuses_a_certificate_without_the_public_host(tmp_path):
    run_json_command(*INIT, tmp_path)
    identity_path = tmp_path / "127.0.0.1/node.pem"
    earlier_identity = identity_path.read_bytes()
    run_json_command("cluster", "set-public-url", "https://merge.invalid", "--cluster-dir", tmp_path)
    check = ("node", "--check", "--config", tmp_path / "127.0.0.1/node.toml")
    assert run_json_command(*check)["warnings"] == []
    identity_path.write_bytes(earlier_identity)
    assert_command_fails("invalid_config", "merge.invalid", *check)


@pytest.mark.parametrize(
    ("code", "options"),
    [
        ("invalid_public_address", ["--public-url", "merge.invalid"]),
        ("invalid_public_address", ["--public-url", "http://merge.invalid"]),
        ("invalid_public_address", ["--public-url", "https://merge.invalid/fedmerge"]),
        ("invalid_public_address", ["--public-url", "https://merge.invalid;"]),
        ("invalid_public_address", ["--public-url", "https://merge.invalid:70000"]),
        ("invalid_public_address", ["--public-url", "https://merge.invalid", "--proxy-addresses", "proxy"]),
        ("invalid_authority", ["--public-url", "https://merge.invalid", "--public-ca", __file__]),
        ("invalid_arguments", ["--public-ca", "system"]),
    ],
)
def test_invalid_public_address_writes_no_file(tmp_path, code, options):
    assert_command_fails(code, "", *INIT, tmp_path / "cluster", *options)
    assert not (tmp_path / "cluster").exists()
