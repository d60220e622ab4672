"""S3 servers that differ from Amazon's, played by a server that gives one answer to every request."""

import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from fedmerge.archive.s3 import S3Backend
from fedmerge.cluster.certificates import CertificateAuthority
from fedmerge.protocol.archive_messages import S3Access


@contextmanager
def open_backend(status, body, tls_files=None):
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        if tls_files:
            server.socket = tls_files.create_api_context().wrap_socket(
                server.socket, server_side=True, do_handshake_on_connect=False
            )
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"{'https' if tls_files else 'http'}://127.0.0.1:{server.server_port}"
        try:
            access = S3Access(access_key_id="id", secret_access_key="key", endpoint_url=url)
            yield S3Backend("s3://bucket/prefix", access)
        finally:
            server.shutdown()


def test_server_that_does_not_implement_versioning_is_accepted_but_not_one_that_hides_it():
    with open_backend(501, b"<Error><Code>NotImplemented</Code></Error>") as backend:
        backend.prepare_location()
        assert list(backend.erase_old_versions("objects", bool)) == []
    denial = b"<Error><Code>AccessDenied</Code></Error>"
    with open_backend(403, denial) as backend, pytest.raises(OSError, match="AccessDenied"):
        backend.prepare_location()


def test_answer_that_is_not_xml_is_an_error_of_the_archive():
    with open_backend(203, b"Sign in to continue") as backend, pytest.raises(OSError, match="parse"):
        backend.list_directory("log")


def test_server_is_trusted_exactly_if_the_system_has_its_authority(tmp_path, monkeypatch):
    files = CertificateAuthority.create().issue_certificate("storage", "127.0.0.1", tmp_path)
    for name in ("AWS_CA_BUNDLE", "REQUESTS_CA_BUNDLE"):
        monkeypatch.delenv(name, raising=False)
    with open_backend(200, b"content", files) as backend, pytest.raises(OSError, match="VERIFY_FAILED"):
        backend.read_file("name")
    monkeypatch.setenv("SSL_CERT_FILE", str(files.ca_file))
    with open_backend(200, b"content", files) as backend:
        assert backend.read_file("name") == b"content"
