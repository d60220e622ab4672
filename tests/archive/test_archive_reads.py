"""Errors and damage of the archive are noticed, and not taken for each other."""

import asyncio
import itertools
import threading
import time
from contextlib import closing, suppress
from dataclasses import replace
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

import pytest

from fedmerge.archive import segments
from fedmerge.archive.backend import DirectoryBackend
from fedmerge.archive.files import Archive, Identity
from fedmerge.archive.records import ARCHIVE_KEY
from fedmerge.client import OperatorClient
from fedmerge.client.archive import ArchiveClient, load_settings
from fedmerge.cluster.recovery.later_archive import has_later_archive
from fedmerge.errors import FedmergeError, IntegrityError, UnavailableError
from fedmerge.metadata.backup_file import decode_backup
from fedmerge.metadata.snapshots import Epoch
from fedmerge.metadata.store import Changes, Entry
from fedmerge.protocol.archive_messages import ArchiveSettings
from fedmerge.rounds.recovery.ancestry import compute_digest
from fedmerge.storage.archived_chunks import ArchiveSource
from tests.archive.support import (
    create_arguments,
    destroy_all_disks,
    run_archive_command,
    wait_until_archived,
)
from tests.archive.test_offloading import change_retention, download_digests, wait_for_object_count
from tests.archive.test_unreadable_archive import inject_read_error
from tests.end_to_end.test_deletion import list_stored_ids
from tests.known_issues.support import PromiseViolationError, check_promise
from tests.support.commands import assert_command_fails
from tests.support.federations import start_federation
from tests.support.restores import restore_backup, run_cluster_command
from tests.support.waiting import wait_until


def publish_two_archived_versions(cluster, directory):
    """Return the federation, and the snapshot of a backup between the versions, whose hold stays."""
    federation = start_federation(cluster, directory)
    run_archive_command(cluster, "configure", (directory / "archive").as_uri())
    federation.run_round()
    run_cluster_command(cluster, "backup", "--output", directory / "backup")
    federation.run_round()
    wait_until_archived(cluster)
    return federation, decode_backup((directory / "backup").read_bytes(), "The backup")


def test_later_segments_refute_a_state_also_if_they_are_unreadable(start_cluster, tmp_path):
    _, snapshot = publish_two_archived_versions(cluster := start_cluster(node_count=2), tmp_path)
    cluster.kill(*cluster.nodes)
    assert asyncio.run(has_later_archive(snapshot, compute_digest(snapshot)))
    for path in [path for path in (tmp_path / "archive/log").iterdir() if not path.suffix]:
        inject_read_error(path)
    is_refuted = asyncio.run(has_later_archive(snapshot, compute_digest(snapshot)))
    check_promise(is_refuted, "The archive's later segments do not refute the backup's state.")


def test_throttled_read_is_no_damage(start_cluster, tmp_path, monkeypatch):
    async def read_throttled_file(self, name, *arguments, **options):
        if name.startswith("objects/"):
            raise UnavailableError("archive_unavailable", "503 SlowDown")
        return await read_file(self, name, *arguments, **options)

    _, snapshot = publish_two_archived_versions(start_cluster(node_count=2), tmp_path)
    read_file = Archive.read_file
    monkeypatch.setattr(Archive, "read_file", read_throttled_file)
    with (
        closing(Archive(snapshot.get_record(ARCHIVE_KEY).settings)) as archive,
        pytest.raises(FedmergeError) as error,
    ):
        asyncio.run(archive.read_file_or_detect_damage("objects/any/0"))
    check_promise(error.value.code == "archive_unavailable", f"The error is {error.value.code}.")


def truncate_offloaded_files(cluster, directory):
    """Truncate every archived chunk, and end the hold that keeps the replicas of two offloaded inputs."""
    federation, _ = publish_two_archived_versions(cluster, directory)
    change_retention(federation, 1, "all")
    wait_until(lambda: run_archive_command(cluster, "status")["offloaded_object_count"] == 2)
    assert len(list_stored_ids(cluster)) == 6
    for path in (directory / "archive").glob("objects/*/0"):
        path.write_bytes(b"x")
    run_cluster_command(cluster, "finish-backup", directory / "backup")


def test_nodes_keep_the_replicas_of_a_truncated_archive_file(start_cluster, tmp_path):
    truncate_offloaded_files(cluster := start_cluster(node_count=2), tmp_path)
    with suppress(AssertionError):  # The timeout covers several retries of each failed read.
        wait_for_object_count(cluster, 4)
    check_promise(len(list_stored_ids(cluster)) == 6, "The nodes deleted the only intact replicas.")


def test_nodes_release_the_replicas_after_verify_rewrites_a_truncated_file(start_cluster, tmp_path):
    truncate_offloaded_files(cluster := start_cluster(node_count=2), tmp_path)
    wait_until(
        lambda: all("Keeping the replica" in node.log_path.read_text() for node in cluster.nodes.values()),
        "a failed read of an archived file on each node",
    )
    assert len(list_stored_ids(cluster)) == 6
    assert_command_fails("archive_corrupt", "write again: 0", *create_arguments(cluster, "verify"))
    wait_for_object_count(cluster, 4)
    assert run_archive_command(cluster, "verify")["verified_object_count"] == 6


class FailingProxyHandler(BaseHTTPRequestHandler):
    """Forwards to ``server.s3_address``, unless ``server.find_error_status(path)`` fails a GET.

    ``server.find_body_limit(path)`` is the offset at which the body of a GET is truncated, or ``None``.
    """

    def forward_request(self):
        body, path = self.rfile.read(int(self.headers.get("Content-Length", 0))), urlsplit(self.path).path
        self.server.requests.append((self.command, path))
        if self.command == "GET" and (status := self.server.find_error_status(path)):
            content = b"<Error><Code>InjectedError</Code></Error>"
        else:
            with closing(HTTPConnection(self.server.s3_address, timeout=60)) as connection:
                connection.request(self.command, self.path, body, dict(self.headers))
                response = connection.getresponse()
                status, content = response.status, response.read()
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        if self.command == "GET" and (limit := self.server.find_body_limit(path)) is not None:
            content, self.close_connection = content[:limit], True
        self.wfile.write(content)

    do_GET = do_PUT = do_DELETE = forward_request
    protocol_version = "HTTP/1.1"


class ProxyServer(ThreadingHTTPServer):
    request_queue_size = 128  # The default backlog of 5 drops the connections of concurrent transfers.


@pytest.fixture
def s3_proxy(s3_url, s3_server, monkeypatch):
    with ProxyServer(("127.0.0.1", 0), FailingProxyHandler) as server:
        server.s3_address = urlsplit(s3_server.environment["AWS_ENDPOINT_URL_S3"]).netloc
        server.requests, server.find_error_status = [], lambda path: None
        server.find_body_limit = lambda path: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", f"http://127.0.0.1:{server.server_port}")
        yield server
        server.shutdown()


def get_verification_error(client):
    """Without the client's retries, the error can also be that of a node that is briefly unavailable."""
    with pytest.raises(UnavailableError) as error:
        list(client.verify_archive())
    return error.value.message


def test_s3_errors_are_no_damage_and_hide_no_second_copy(s3_proxy, s3_url, start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, max_rounds_per_week=100)
    run_archive_command(cluster, "configure", s3_url)
    version, *_ = (federation.run_round() for _ in range(6))
    change_retention(federation, 1, 5)
    wait_for_object_count(cluster, 7)
    wait_until_archived(cluster)
    (copy_path,) = {path for method, path in s3_proxy.requests if method == "PUT" and "/0.copy" in path}
    client = ArchiveClient(OperatorClient(cluster.operator_config_path, retry_timeout_seconds=0))
    for directory, status in (("/objects/", 403), ("/log/", 429)):
        s3_proxy.find_error_status = lambda path, part=directory, status=status: part in path and status
        wait_until(lambda: "InjectedError" in get_verification_error(client), "the error of the S3 server")
        assert run_archive_command(cluster, "status")["offloaded_object_count"] == 11

    failing_path = copy_path.removesuffix(".copy")
    s3_proxy.requests.clear()
    s3_proxy.find_error_status = lambda path: (
        path == failing_path and ("PUT", path) not in s3_proxy.requests and 500
    )
    cluster.restart(*cluster.nodes)  # Empties the caches.
    assert download_digests(federation, [version], tmp_path / "state") == [version.model_digest]
    wait_until_archived(cluster)
    assert run_archive_command(cluster, "verify")["verified_object_count"] == 18
    assert ("PUT", failing_path) in s3_proxy.requests


@pytest.fixture
def offloaded_input(s3_proxy, s3_url, start_cluster, tmp_path):
    """Return a cluster with one offloaded input, and the S3 path of that input's only chunk."""
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 1)
    run_archive_command(cluster, "configure", s3_url)
    federation.run_round()
    federation.run_round()
    wait_until_archived(cluster)
    object_ids = set(list_stored_ids(cluster))
    change_retention(federation, 1, "all")
    wait_for_object_count(cluster, len(object_ids) - 1)
    (object_id,) = object_ids - set(list_stored_ids(cluster))
    return cluster, next(path for _, path in s3_proxy.requests if path.endswith(f"/{object_id}/0"))


def test_s3_body_that_is_truncated_at_a_constant_offset_is_damage(offloaded_input, s3_proxy):
    cluster, input_path = offloaded_input
    client = ArchiveClient(OperatorClient(cluster.operator_config_path, retry_timeout_seconds=0))
    offsets = itertools.cycle(range(1, 20))
    s3_proxy.find_body_limit = lambda path: next(offsets) if path == input_path else None
    wait_until(lambda: "IncompleteRead" in get_verification_error(client), "the error of the truncated body")
    wait_until_archived(cluster)  # The status lags behind the offloading, and behind a recall.
    assert run_archive_command(cluster, "status")["offloaded_object_count"] == 1

    s3_proxy.find_body_limit = lambda path: 10 if path == input_path else None
    assert_command_fails("archive_corrupt", "write again: 1", *create_arguments(cluster, "verify"))


@pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason="One object's error ends the page.")
def test_verification_continues_after_a_file_with_a_permanent_error_status(offloaded_input, s3_proxy):
    cluster, input_path = offloaded_input
    chunk_paths = {path for method, path in s3_proxy.requests if method == "PUT" and "/objects/" in path}
    s3_proxy.find_error_status = lambda path: path == input_path and 500
    s3_proxy.find_body_limit = lambda path: 10 if path in chunk_paths - {input_path} else None
    client = ArchiveClient(OperatorClient(cluster.operator_config_path, retry_timeout_seconds=0))
    problems = []
    with suppress(UnavailableError):
        for page in client.verify_archive():
            problems.extend(page.problems)
    check_promise(len(problems) >= len(chunk_paths) - 1, f"The verification reports only {problems}.")


@pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason="It looks like a partial outage.")
def test_verification_reports_bit_rot_of_the_metadata_on_s3(s3_proxy, s3_url, start_cluster):
    cluster = start_cluster(node_count=2)
    run_archive_command(cluster, "configure", s3_url)
    wait_until_archived(cluster)
    paths = {path for method, path in s3_proxy.requests if method == "PUT" and "/log/" in path}
    assert paths
    s3_proxy.find_body_limit = lambda path: 10 if path in paths else None
    client = ArchiveClient(OperatorClient(cluster.operator_config_path, retry_timeout_seconds=0))
    problems = []
    with suppress(UnavailableError):  # The client's retry would find the new snapshot, and no problem.
        for page in client.verify_archive():
            problems.extend(page.problems)
    check_promise(any("is unreadable" in problem for problem in problems), f"It reports only {problems}.")


@pytest.mark.anyio
@pytest.mark.parametrize(
    "name",
    [
        "log/0-1-2",
        pytest.param(
            f"objects/{'0' * 32}/0",
            marks=pytest.mark.xfail(strict=True, raises=IntegrityError, reason="It looks like bit rot."),
        ),
    ],
    ids=["segment", "chunk"],
)
async def test_partial_outage_of_an_s3_server_is_no_damage(s3_proxy, s3_url, tmp_path, name):
    """A gateway that cannot reach the file's storage node sends status 200 and an empty body."""
    with closing(Archive(load_settings(s3_url, tmp_path / "key", creates_key=True))) as archive:
        await archive.prepare_location()
        await archive.write_identity(Identity(archive_id="archive", epoch=Epoch()))
        await archive.write_file(name, b"content")
        s3_proxy.find_body_limit = lambda path: 0 if path.endswith(name) else None
        with pytest.raises(UnavailableError, match="IncompleteRead"):
            await archive.read_file_or_detect_damage(name)


@pytest.mark.anyio
async def test_unreadable_segment_ends_the_metadata_unless_the_archive_is_unreadable(directory_url, tmp_path):
    with closing(Archive(ArchiveSettings(url=directory_url, key="ab" * 32))) as archive:
        await archive.prepare_location()
        for revision in (1, 2):
            changes = Changes({"key": Entry("key", b"%d" % revision, revision)}, revision)
            await segments.write_segment(archive, segments.Segment(0, revision - 1, revision), changes, 0)
        inject_read_error(tmp_path / "off site/log/0-1-2")
        inject_read_error(tmp_path / "off site" / await segments.write_revocations(archive, 0, changes, 0))
        with pytest.raises(UnavailableError, match="log/0-1-2"):
            await segments.read_metadata(archive)

        await archive.write_identity(Identity(archive_id="archive", epoch=Epoch()))
        snapshot, problem = await segments.read_metadata(archive)
        assert snapshot.entries["key"].value == b"1" and "log/0-1-2" in problem
        assert await segments.read_revocations(archive, snapshot) is None


def test_later_segments_refute_a_state_also_if_all_reads_fail(start_cluster, tmp_path, monkeypatch):
    def fail_read(backend, name):
        raise ConnectionResetError

    _, snapshot = publish_two_archived_versions(cluster := start_cluster(node_count=2), tmp_path)
    cluster.kill(*cluster.nodes)
    monkeypatch.setattr(DirectoryBackend, "read_file", fail_read)
    assert asyncio.run(has_later_archive(snapshot, compute_digest(snapshot)))
    later_snapshot = replace(snapshot, revision=2**30)  # It continues every listed segment.
    assert not asyncio.run(has_later_archive(later_snapshot, compute_digest(later_snapshot)))


def test_listing_error_of_one_object_omits_no_other(start_cluster, tmp_path):
    async def select_objects():
        async with cluster.nodes["node-1"].config.create_store() as store:
            with closing(ArchiveSource(store)) as source:
                return await source.select_present_objects(dict.fromkeys(object_ids, 1))

    publish_two_archived_versions(cluster := start_cluster(node_count=2), tmp_path)
    directory, object_ids = tmp_path / "archive/objects", [f"{index:032x}" for index in range(100)]
    inject_read_error(directory / object_ids[0])
    for object_id in object_ids[1:]:
        (directory / object_id / "0").mkdir(parents=True)
    assert asyncio.run(select_objects()) == set(object_ids[1:])


def test_archive_whose_last_segment_deletes_its_record_is_restored(start_cluster, tmp_path):
    async def append_deletion():
        with closing(Archive(snapshot.get_record(ARCHIVE_KEY).settings)) as archive:
            epoch_number, revision = (await segments.find_latest_segment(archive)).position
            segment = segments.Segment(epoch_number, revision, revision + 1)
            changes = Changes({ARCHIVE_KEY.path: None}, revision + 1)
            await segments.write_segment(archive, segment, changes, time.time())

    federation, snapshot = publish_two_archived_versions(cluster := start_cluster(node_count=2), tmp_path)
    version = federation.operator.get_version()
    destroy_all_disks(cluster)
    asyncio.run(append_deletion())
    restore_backup(cluster, "--from-archive", (tmp_path / "archive").as_uri())
    federation.operator.confirm_members()
    assert download_digests(federation, [version], tmp_path / "state") == [version.model_digest]
