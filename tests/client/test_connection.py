"""Single requests to a server of the test."""

import socket
from concurrent.futures import CancelledError
from contextlib import closing

import pytest

from fedmerge.client.connection import Endpoint, create_tls_context
from fedmerge.cluster.certificates import CertificateAuthority
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS


@pytest.mark.parametrize("error_type", [CancelledError, KeyboardInterrupt])
def test_request_that_is_aborted_in_its_handshake_closes_the_connection(tmp_path, monkeypatch, error_type):
    def abort_request(stalled_seconds):
        raise error_type

    monkeypatch.setenv("no_proxy", "127.0.0.1")
    files = CertificateAuthority.create().issue_certificate("server", "127.0.0.1", tmp_path)
    context = create_tls_context(files.ca_file.read_text())
    with socket.create_server(("127.0.0.1", 0)) as listener:
        endpoint = Endpoint(f"https://127.0.0.1:{listener.getsockname()[1]}", context)
        with (
            closing(endpoint),
            pytest.raises(error_type) as error,
            endpoint.open_response("GET", "/", {}, None, DEFAULT_TIMEOUT_SECONDS, abort_request),
        ):
            pass
        listener.settimeout(DEFAULT_TIMEOUT_SECONDS)
        with listener.accept()[0] as connection:
            connection.settimeout(DEFAULT_TIMEOUT_SECONDS)
            assert connection.recv(1) == b""
    assert error.traceback  # It has referenced the socket throughout, so no finalizer closed that.
