"""What the archive's metadata and a backup lack or hold."""

from contextlib import closing

import pytest

from fedmerge import verify_evidence
from fedmerge.archive.files import Archive
from fedmerge.archive.segments import Segment, read_metadata, write_segment
from fedmerge.metadata.backup_file import decode_backup
from fedmerge.metadata.store import Changes, Entry
from fedmerge.protocol.archive_messages import ArchiveSettings
from tests.archive.support import run_archive_command
from tests.end_to_end.test_evidence import export_evidence
from tests.known_issues.support import PromiseViolationError, check_promise
from tests.support.federations import start_federation
from tests.support.restores import revert_to_backup, run_cluster_command


@pytest.mark.anyio
@pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason="Only a snapshot has two files.")
async def test_archived_changes_survive_the_damage_of_one_segment_file(tmp_path):
    (directory := tmp_path / "archive").mkdir()
    with closing(Archive(ArchiveSettings(url=directory.as_uri(), key="ab" * 32))) as archive:
        await archive.prepare_location()
        for index, key in enumerate("abc"):
            changes = Changes({key: Entry(key, b"value", index + 1)}, index + 1)
            await write_segment(archive, Segment(0, index, index + 1), changes, now=index)
        assert sorted((await read_metadata(archive))[0].entries) == ["a", "b", "c"]
        (directory / Segment(0, 1, 2).name).write_bytes(b"")
        keys = sorted((await read_metadata(archive))[0].entries)
    check_promise(keys == ["a", "b", "c"], f"The archive has only the {keys=}.")


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="The nodes get the key through the metadata."
)
def test_backup_of_the_metadata_does_not_hold_the_key_of_the_archive(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    run_archive_command(cluster, "configure", (tmp_path / "archive").as_uri())
    key = cluster.operator_config_path.with_name("archive.key").read_bytes().strip()
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    snapshot = decode_backup((tmp_path / "backup").read_bytes(), "the backup")
    paths = [path for path, entry in snapshot.entries.items() if key in entry.value]
    check_promise(not paths, f"The records {paths} of the backup hold the archive's key.")


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="Without a model, a restore publishes no manifest."
)
def test_evidence_does_not_call_a_cancelled_upload_lost_before_the_first_version(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=100)
    client = federation.clients["member-00"]
    receipt = client.upload(federation.create_update(0))
    federation.operator.cancel_round(round_number=receipt.round)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    revert_to_backup(cluster, tmp_path / "backup")
    federation.run_round()
    report = verify_evidence([export_evidence(client, tmp_path)], [client.credentials.ca_certificate])
    (outcome,) = (item.outcome for item in report.receipts if item.round == receipt.round)
    check_promise(outcome == "cancelled", f"The upload of the cancelled round has {outcome=}.")
