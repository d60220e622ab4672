"""A proxy that starts while the nodes' names do not resolve."""

import socket
import subprocess

import pytest

from fedmerge.cluster.certificates import CertificateAuthority
from fedmerge.cluster.proxy_config import ProxyConfig
from fedmerge.protocol.public_address import PublicAddress
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS

UNRESOLVABLE_HOST = "a" * 64 + ".invalid"  # The label is too long for DNS, so the resolver sends no query.


@pytest.mark.parametrize("hosts", [["127.0.0.1"], ["::1", "127.0.0.1"]], ids=["IPv4", "dual stack"])
def test_haproxy_uses_the_addresses_that_a_name_had_when_its_configuration_was_generated(
    tmp_path, monkeypatch, hosts
):
    def resolve_host(host, port, **options):
        return [(None, None, None, None, (address, port)) for address in hosts]

    files = CertificateAuthority.create().issue_certificate("node", "127.0.0.1", tmp_path)
    path = tmp_path / "haproxy.cfg"
    monkeypatch.setattr(socket, "getaddrinfo", resolve_host)
    with socket.create_server(("127.0.0.1", 0)) as node:
        port = node.getsockname()[1]
        urls, address = (
            {"node": f"https://{UNRESOLVABLE_HOST}:{port}"},
            PublicAddress(url="https://localhost"),
        )
        text = ProxyConfig(address, urls, "127.0.0.1", 443, str(files.ca_file), None).render_haproxy()
        path.write_text(text.replace("bind 127.0.0.1:443", f"bind abns@fedmerge-test-{port}"))
        node.settimeout(DEFAULT_TIMEOUT_SECONDS)
        with subprocess.Popen(["haproxy", "-db", "-f", path]) as process:
            try:
                with node.accept()[0] as health_check:
                    assert health_check.getpeername()[0] == "127.0.0.1"
            finally:
                process.kill()
    assert (f"ipv4@{UNRESOLVABLE_HOST}" in text) == (f"ipv6@{UNRESOLVABLE_HOST}" in text) == (len(hosts) == 2)
