"""A member whose only route to the cluster is the proxy in HTTPS_PROXY."""

import base64
import math
import socket
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.server import BaseHTTPRequestHandler, HTTPServer
from urllib.parse import urlsplit

import pytest
from urllib3.util import parse_url

from fedmerge import Client, FedmergeError
from fedmerge.client.connection import Endpoint, create_tls_context
from fedmerge.client.proxy import find_proxy
from fedmerge.cluster.certificates import CertificateAuthority
from tests.support.commands import run_json_command
from tests.support.links import write_config_with_endpoints
from tests.support.proxy import start_proxy
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until


@pytest.fixture(autouse=True)
def clear_proxy_variables(monkeypatch):
    for name in ("https_proxy", "HTTPS_PROXY", "no_proxy", "NO_PROXY"):
        monkeypatch.delenv(name, raising=False)


@pytest.fixture
def federation(create_federation):
    return create_federation(3)


@pytest.fixture
def firewalled_member(federation):
    """A credentials file whose endpoint refuses connections, and the proxy routes that lead to a node."""
    node = urlsplit(federation.operator.credentials.endpoints[0])
    with socket.socket() as closed_socket:
        closed_socket.bind((node.hostname, 0))
        netloc = f"{node.hostname}:{closed_socket.getsockname()[1]}"
        config_path = write_config_with_endpoints(federation.config_paths["member-00"], [f"https://{netloc}"])
        yield config_path, {netloc: (node.hostname, node.port)}


def create_proxy_tls_context(directory):
    command = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out proxy.pem -subj /CN=proxy"
    arguments = [*command.split(), "-addext", "subjectAltName=IP:127.0.0.1"]
    subprocess.run(arguments, cwd=directory, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory / "proxy.pem", directory / "key.pem")
    return context


@pytest.mark.parametrize("prefix", ["", "http://north:p%40ss@", "https://"])
def test_a_round_passes_through_the_proxy(federation, firewalled_member, monkeypatch, tmp_path, prefix):
    config_path, routes = firewalled_member
    authorization = f"Basic {base64.b64encode(b'north:p@ss').decode()}" if "@" in prefix else None
    tls_context = create_proxy_tls_context(tmp_path) if prefix == "https://" else None
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "proxy.pem"))
    with start_proxy(routes, authorization, tls_context) as proxy:
        monkeypatch.setenv("HTTPS_PROXY", prefix + proxy.netloc)
        with Client(config_path, retry_timeout_seconds=5) as client:
            with pytest.raises(FedmergeError) as error, monkeypatch.context() as patch:
                # A response that is 0.2 s late would start a health probe on a second connection.
                patch.setattr("fedmerge.client.failover._PROBE_INTERVAL_SECONDS", math.inf)
                client.wait_for_newer_version(None, timeout=0.8)  # It outlasts the socket's poll interval.
            assert error.value.code == "wait_timeout"
            assert len(proxy.targets) == 1
            federation.clients["member-00"] = client
            version = federation.run_round()
            assert client.download_model(version).stem == version.model_digest
        assert run_json_command("status", "--config", config_path)["latest_version"] == version.number
    assert set(proxy.targets) == set(routes)


def test_a_refusal_names_the_proxy_but_not_its_password(firewalled_member, monkeypatch):
    config_path, routes = firewalled_member
    with start_proxy(routes, "Basic other") as proxy:
        monkeypatch.setenv("https_proxy", f"http://north:secret@{proxy.netloc}")
        with pytest.raises(FedmergeError, match=f"proxy {proxy.netloc}.*407") as error:
            Client(config_path, retry_timeout_seconds=0.2).get_status()
    assert "secret" not in error.value.message


def test_no_proxy_keeps_the_connection_direct(federation, monkeypatch):
    hosts = [urlsplit(url).hostname for url in federation.operator.credentials.endpoints]
    with start_proxy({}) as proxy:
        monkeypatch.setenv("HTTPS_PROXY", proxy.netloc)
        monkeypatch.setenv("NO_PROXY", ", ".join(hosts))
        assert Client(federation.config_paths["member-00"]).get_status().state == "open"
    assert proxy.targets == []


@pytest.mark.parametrize(
    ("host", "no_proxy", "is_proxied"),
    [
        ("a.merge.example", "", True),
        ("a.merge.example", "*", False),
        ("a.merge.example", "other.example, .merge.example", False),
        ("a.merge.example", "a.merge.example:8440", False),
        ("a.merge.example", "a.merge.example:443,erge.example", True),
        ("192.0.2.7", "192.0.2.0/24", False),
        ("192.0.2.7", "192.0.2.128/25", True),
        ("[2001:db8::1]", "2001:db8::/32", False),
        ("127.0.0.2", "", False),
        ("localhost", "", False),
    ],
)
def test_proxy_selection(monkeypatch, host, no_proxy, is_proxied):
    monkeypatch.setenv("HTTPS_PROXY", "http://proxy.example:3128/")
    monkeypatch.setenv("NO_PROXY", no_proxy)
    assert (find_proxy(parse_url(f"https://{host}:8440")) is not None) == is_proxied


@pytest.mark.parametrize("value", ["socks5://proxy.example", "http://a:secret#@proxy.example", "http://"])
def test_an_unsupported_proxy_is_refused_without_showing_it(monkeypatch, value):
    monkeypatch.setenv("HTTPS_PROXY", value)
    with pytest.raises(FedmergeError, match="HTTPS_PROXY") as error:
        find_proxy(parse_url("https://a.example"))
    assert (error.value.code, "secret" in error.value.message) == ("invalid_proxy", False)


def test_wait_logs_a_refusal_backs_off_and_outlasts_it(firewalled_member, monkeypatch, caplog):
    config_path, routes = firewalled_member
    monkeypatch.setattr("fedmerge.client.failover._MAX_BACKOFF_SECONDS", 0.01)  # Leaves the call's backoff.
    with start_proxy(routes, "Basic other") as proxy, ThreadPoolExecutor() as pool:
        monkeypatch.setenv("HTTPS_PROXY", proxy.netloc)
        client = Client(config_path, retry_timeout_seconds=0.2)
        waiting = pool.submit(client.wait_for_open_round, 2 * DEFAULT_TIMEOUT_SECONDS)
        try:
            wait_until(lambda: "407 Proxy" in caplog.text)
            attempt_count = len(proxy.targets)
        finally:
            proxy.authorization = None
        assert waiting.result().round == 1
    assert attempt_count < 70  # A fixed interval gives 200 until the first warning.


def test_body_limit_of_a_reverse_proxy_is_named(tmp_path):
    class RefusingHandler(BaseHTTPRequestHandler):
        def do_PUT(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_error(413)

    files = CertificateAuthority.create().issue_certificate("proxy", "127.0.0.1", tmp_path)
    with HTTPServer(("127.0.0.1", 0), RefusingHandler) as server, ThreadPoolExecutor() as pool:
        server.socket = files.create_api_context().wrap_socket(server.socket, server_side=True)
        pool.submit(server.handle_request)
        endpoint = Endpoint(
            f"https://127.0.0.1:{server.server_port}", create_tls_context(files.ca_file.read_text())
        )
        with (
            closing(endpoint),
            pytest.raises(FedmergeError, match=r"proxy .* limits the size") as error,
            endpoint.open_response("PUT", "/", {}, b"chunk", DEFAULT_TIMEOUT_SECONDS, lambda _: None),
        ):
            pass
    assert error.value.code == "proxy_body_limit"
