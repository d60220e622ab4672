"""The generated configuration of nginx."""

import subprocess

from fedmerge.cluster.ports import reserve_free_ports
from fedmerge.cluster.proxy_config import ProxyConfig
from fedmerge.protocol.public_address import PublicAddress
from tests.known_issues.support import check_promise

UNRESOLVABLE_HOST = "a" * 64 + ".invalid"  # The label is too long for DNS, so the resolver sends no query.


def test_nginx_starts_while_the_name_of_one_node_does_not_resolve(tmp_path):
    def check_config(last_host):
        urls = {host: f"https://{host}:8440" for host in ("127.0.0.1", last_host)}
        address = PublicAddress(url=f"https://localhost:{ports.port}")
        text = ProxyConfig(address, urls, "127.0.0.1", ports.port, "/ca.crt", None).render_nginx()
        (tmp_path / "nginx.conf").write_text("pid nginx.pid; events {}\n" + text)
        command = ["nginx", "-t", "-p", tmp_path, "-c", tmp_path / "nginx.conf"]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    ports = reserve_free_ports()
    try:
        control, result = map(check_config, ("127.0.0.2", UNRESOLVABLE_HOST))
    finally:
        ports.release()
    assert control.returncode == 0, control.stderr
    assert result.returncode == 0 or "host not found" in result.stderr, result.stderr
    check_promise(result.returncode == 0, result.stderr)
