"""Errors and damage of the archive that are taken for each other, or not noticed."""

import asyncio
from contextlib import closing, suppress

import pytest

from fedmerge.archive.files import Archive
from fedmerge.archive.records import ARCHIVE_KEY
from fedmerge.cluster.recovery.later_archive import has_later_archive
from fedmerge.errors import FedmergeError, UnavailableError
from fedmerge.metadata.backup_file import decode_backup
from fedmerge.rounds.recovery.ancestry import compute_digest
from tests.archive.support import run_archive_command, wait_until_archived
from tests.archive.test_offloading import change_retention, wait_for_object_count
from tests.archive.test_unreadable_archive import inject_read_error
from tests.end_to_end.test_deletion import list_stored_ids
from tests.known_issues.support import PromiseViolationError, check_promise
from tests.support.federations import start_federation
from tests.support.restores import run_cluster_command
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


@pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason="A read error counts as an outage.")
def test_later_segments_refute_a_state_also_if_they_are_unreadable(start_cluster, tmp_path):
    _, snapshot = publish_two_archived_versions(cluster := start_cluster(node_count=2), tmp_path)
    cluster.kill(*cluster.nodes)
    assert asyncio.run(has_later_archive(snapshot, compute_digest(snapshot)))
    for path in [path for path in (tmp_path / "archive/log").iterdir() if not path.suffix]:
        inject_read_error(path)
    is_refuted = asyncio.run(has_later_archive(snapshot, compute_digest(snapshot)))
    check_promise(is_refuted, "The archive's later segments do not refute the backup's state.")


@pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason="Any repeated error counts as damage.")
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


@pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason="The release checks only file names.")
def test_nodes_keep_the_replicas_of_a_truncated_archive_file(start_cluster, tmp_path):
    federation, _ = publish_two_archived_versions(cluster := start_cluster(node_count=2), tmp_path)
    change_retention(federation, 1, "all")
    wait_until(lambda: run_archive_command(cluster, "status")["offloaded_object_count"] == 2)
    assert len(list_stored_ids(cluster)) == 6
    for path in (tmp_path / "archive").glob("objects/*/0"):
        path.write_bytes(b"x")
    run_cluster_command(cluster, "finish-backup", tmp_path / "backup")
    with suppress(AssertionError):
        wait_for_object_count(cluster, 4)
    check_promise(len(list_stored_ids(cluster)) == 6, "The nodes deleted the only intact replicas.")
