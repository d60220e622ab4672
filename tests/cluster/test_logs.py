import asyncio
import json
import signal
import socket

from fedmerge.membership.disk import load_disk_id
from tests.support.etcd import run_voters, wait_for_voters
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until


def test_aborted_and_malformed_requests_log_no_traceback(start_cluster):
    cluster = start_cluster(node_count=2)
    node = cluster.nodes["node-1"]
    config, context = node.config, node.config.tls.create_client_context()
    query = f"disk_id={load_disk_id(config.data_directory)}&is_low_priority=0&header_size=900"
    aborted_write = (
        f"POST /internal/storage/write?{query} HTTP/1.1\r\nHost: a\r\nContent-Length: 999\r\n\r\n{{"
    )

    def send_request(port, request):
        plain_socket = socket.create_connection(("127.0.0.1", port), DEFAULT_TIMEOUT_SECONDS)
        connection = context.wrap_socket(plain_socket, server_hostname="127.0.0.1")
        connection.sendall(request.encode())
        return connection

    for _ in range(5):
        send_request(config.peer_port, aborted_write).close()
        with send_request(config.api_port, "GET / HTTP/1.1\r\nContent-Length: x\r\n\r\n") as connection:
            assert b" 400 " in connection.recv(100)

    lines = [json.loads(line) for line in node.log_path.read_text().splitlines() if line.startswith("{")]
    assert lines and [line for line in lines if "exception" in line] == []


def test_voter_logs_only_json_lines(tmp_path):
    with run_voters(tmp_path) as cluster:
        asyncio.run(wait_for_voters(cluster))
        for node in cluster.nodes.values():
            offset = node.log_path.stat().st_size  # The file starts with the node's standard output.
            cluster.find_etcd_process(node.name).send_signal(signal.SIGQUIT)  # Go prints its stacks as text.
            wait_until(lambda node=node: "member exited" in node.log_path.read_text(), "the exit of etcd")
            node.stop()
            assert "goroutine" in node.log_path.read_text()
            for line in node.log_path.read_bytes()[offset:].splitlines():
                json.loads(line)
