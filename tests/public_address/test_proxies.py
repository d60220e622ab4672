"""Members that reach the cluster only through HAProxy or nginx. ``scripts/install-proxies`` installs both."""

import subprocess
import threading
import time
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
import urllib3

from fedmerge import AuthenticationError, Client, FedmergeError, create_mlp_spec
from fedmerge.client import verify_evidence
from fedmerge.client.connection import create_tls_context
from fedmerge.formats.credentials import Credentials
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.tensor_file import write_model_file
from fedmerge.protocol.routes import ROUTES
from fedmerge.protocol.timeouts import UPLOAD_STALL_TIMEOUT_SECONDS
from tests.support.federations import create_random_update, start_federation
from tests.support.links import write_config_with_endpoints
from tests.support.operators import add_operator
from tests.support.reverse_proxy import ProxiedCluster
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS

LARGE_SPEC = create_mlp_spec([1024, 64] * 24)  # Many chunks, and a cheap alignment.
each_program = pytest.mark.parametrize("program", ["haproxy", "nginx"])
each_mode = pytest.mark.parametrize("terminates_tls", [False, True], ids=["passthrough", "termination"])


def kill_during_transfer(cluster, name):
    def on_progress(completed_bytes, total_bytes):
        if 0 < completed_bytes < total_bytes and cluster.nodes[name].pid:
            cluster.kill(name)

    return on_progress


def read_update_from_address(credentials, upload_id, source_address, forwarded_address):
    context = create_tls_context(credentials.ca_certificate, credentials.tls_ca)
    context.sslsocket_class = type(context).sslsocket_class
    path = ROUTES["download_update"].format_path(federation=credentials.federation, upload_id=upload_id)
    headers = {"Authorization": f"Bearer {credentials.token}", "X-Forwarded-For": forwarded_address}
    retries = urllib3.Retry(20, backoff_factor=0.1, status_forcelist=[502, 503])
    with urllib3.PoolManager(
        ssl_context=context, source_address=(source_address, 0), retries=retries
    ) as pool:
        return pool.request("GET", credentials.endpoints[0] + path, headers=headers | {"Range": "bytes=0-7"})


@each_program
@each_mode
def test_round_survives_killed_nodes_behind_the_proxy(tmp_path, program, terminates_tls):
    host = "localhost" if (program == "nginx") == terminates_tls else "127.0.0.1"
    with (
        ProxiedCluster(tmp_path / "cluster", host, terminates_tls, metadata="etcd") as cluster,
        cluster.run_proxy(program, terminates_tls),
    ):
        federation = start_federation(cluster, tmp_path, 3, spec=LARGE_SPEC)
        first, second, third = federation.clients.values()
        assert first.credentials.endpoints == (cluster.public_url,)
        updates = [federation.create_update(seed) for seed in range(3)]

        killed_name = federation.operator.get_cluster_status().coordinator
        receipts = [first.upload(updates[0], on_progress=kill_during_transfer(cluster, killed_name))]
        assert cluster.nodes[killed_name].pid is None
        receipts += [second.upload(updates[1]), third.upload(updates[2])]
        version = first.wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS)
        assert {item.digest for item in version.manifest.inputs} == {update.digest for update in updates}

        cluster.restart(killed_name)
        killed_name = next(name for name in cluster.nodes if name != killed_name)
        path = second.download_model(version.number, on_progress=kill_during_transfer(cluster, killed_name))
        assert cluster.nodes[killed_name].pid is None
        assert compute_file_digest(path) == version.model_digest

        response = read_update_from_address(
            first.credentials, receipts[0].upload_id, "127.0.0.77", "192.0.2.1"
        )
        assert response.status == 206
        entries = federation.operator.list_audit_entries()
        assert [entry.address for entry in entries if entry.action == "update_read"] == ["127.0.0.77"]


@each_program
@each_mode
def test_proxy_passes_large_bodies_and_refusals_and_avoids_a_paused_node(tmp_path, program, terminates_tls):
    with (
        ProxiedCluster(tmp_path / "cluster", trusts_company=terminates_tls) as cluster,
        cluster.run_proxy(program, terminates_tls),
    ):
        federation = start_federation(cluster, tmp_path, 3)
        admin = add_operator(federation.operator, "ana", "admin", tmp_path)
        assert admin.credentials.endpoints == (cluster.public_url,)
        model_digest = write_model_file(tmp_path / "initial", create_random_update(LARGE_SPEC).tensors)
        options = {"importance": "diagonal", "initial_model": tmp_path / "initial"}
        paths = admin.create_federation(
            "large", LARGE_SPEC, list("abc"), 3, 3600, tmp_path / "large", **options
        )
        assert compute_file_digest(Client(paths["a"]).download_model(0)) == model_digest

        def revoke_token(completed_bytes, total_bytes):
            if completed_bytes == 0:
                admin.rotate_token("b", tmp_path / "rotated")

        with pytest.raises(AuthenticationError):
            Client(paths["b"]).upload(
                create_random_update(LARGE_SPEC, base_version=0), on_progress=revoke_token
            )

        # The proxy sends one of three consecutive connections to each node.
        connected_clients = [Client(paths["a"]) for _ in range(3)]
        assert [client.get_status().round for client in connected_clients] == [1] * 3
        cluster.pause("node-1")
        start_time = time.monotonic()
        for client in [*connected_clients, *(Client(paths["a"]) for _ in range(3))]:
            assert client.get_status().latest_version == 0
        assert time.monotonic() - start_time < UPLOAD_STALL_TIMEOUT_SECONDS


def test_refusal_passes_nginx_although_the_body_pauses_and_outlasts_its_default_limits(tmp_path):
    """By default, nginx discards a refused body for 30 s, and until a pause of 5 s."""

    def send_body_slowly():
        for pause_seconds in (0, 7, 27, 1):
            time.sleep(pause_seconds)
            yield bytes(2**16)

    with (
        ProxiedCluster(tmp_path / "cluster", trusts_company=True) as cluster,
        cluster.run_proxy("nginx", terminates_tls=True),
    ):
        federation = start_federation(cluster, tmp_path, 3)
        transport = Client(federation.config_paths["member-00"]).transport
        parameters = {"federation": federation.name, "upload_id": "0" * 32, "index": 0}
        options = {"headers": {"Content-Length": str(2**18)}, "body": send_body_slowly()}
        with (
            pytest.raises(FedmergeError) as error,
            transport.open_response("put_chunk", parameters, transport.create_timer(), **options),
        ):
            pass
    assert error.value.http_status == 404


def run_round_with_curl(federation, base, directory):
    """The first member uses ``examples/curl_member.sh``, and the others connect to the nodes."""
    updates = [federation.create_update(10 * base.number + index, base.number) for index in range(3)]
    for name, update in zip(["member-01", "member-02"], updates[1:], strict=True):
        endpoints = federation.operator.credentials.endpoints
        Client(write_config_with_endpoints(federation.config_paths[name], endpoints)).upload(update)
    updates[0].save(directory / "update")
    arguments = [federation.config_paths["member-00"], directory / "update", directory / "model"]
    subprocess.run([Path(__file__).parents[2] / "examples/curl_member.sh", *arguments], check=True)
    version = federation.operator.get_version(base.number + 1)
    assert compute_file_digest(directory / "model") == version.model_digest
    return version


def test_member_keeps_its_state_and_evidence_when_the_trust_in_tls_changes(tmp_path, monkeypatch):
    with ProxiedCluster(tmp_path / "cluster") as cluster:
        federation = start_federation(cluster, tmp_path, 3)
        path, earlier = federation.config_paths["member-00"], federation.clients["member-00"]
        with cluster.run_proxy("haproxy", terminates_tls=False):
            version = federation.run_round()
            state_directory = earlier.get_latest_version().state_directory
        assert "tls_ca" not in path.read_text()  # So the SDKs of earlier releases can read it.

        with cluster.run_proxy("nginx", terminates_tls=True):
            with pytest.raises(FedmergeError, match="tls_ca") as error:
                Client(path).get_status()
            assert error.value.code == "untrusted_certificate"
            monkeypatch.setenv("SSL_CERT_FILE", str(cluster.company_files.ca_file))
            with pytest.raises(FedmergeError, match="tls_ca"):
                Client(path).get_status()

            for tls_ca in ("system", cluster.company_files.ca_file.read_text()):
                Credentials.load(path).model_copy(update={"tls_ca": tls_ca}).save(path)
                client = Client(path)
                assert client.get_latest_version().model_digest == version.model_digest
                assert client.get_latest_version().state_directory == state_directory
                version = run_round_with_curl(federation, version, tmp_path)
                monkeypatch.delenv("SSL_CERT_FILE", raising=False)
            client.export_evidence(tmp_path / "evidence")

    assert verify_evidence([tmp_path / "evidence"], [client.credentials.ca_certificate]).receipts
    with pytest.raises(FedmergeError) as error:
        verify_evidence([tmp_path / "evidence"], [tls_ca])
    assert error.value.code == "untrusted_signer"


class UnavailableHandler(BaseHTTPRequestHandler):
    """Answers as a node does that is cut off from the metadata store, and keeps the connection."""

    protocol_version = "HTTP/1.1"

    def do_GET(self):
        self.server.request_count += 1
        self.send_response(503)
        self.send_header("Content-Length", "0")
        self.end_headers()


@contextmanager
def serve_unavailable(config):
    context = config.tls.create_api_context()

    class Server(ThreadingHTTPServer):
        request_count = 0

        def finish_request(self, connection, address):
            while connection.recv(1) not in (b"\n", b""):  # The PROXY header.
                pass
            with context.wrap_socket(connection, server_side=True) as stream:
                super().finish_request(stream, address)

    with Server((config.address, config.api_port), UnavailableHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()


def test_client_reconnects_when_its_connection_through_the_proxy_leads_to_an_unavailable_node(tmp_path):
    with ProxiedCluster(tmp_path / "cluster") as cluster, cluster.run_proxy("nginx", terminates_tls=False):
        path = start_federation(cluster, tmp_path, 3).config_paths["member-00"]
        cluster.kill("node-1")
        with serve_unavailable(cluster.nodes["node-1"].config) as server:
            assert [Client(path).get_status().round for _ in range(3)] == [1] * 3
            assert server.request_count > 0
