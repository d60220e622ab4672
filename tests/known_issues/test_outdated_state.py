"""Decisions for which an earlier state has no sufficient record."""

import pytest

from fedmerge import IntegrityError, UploadRejectedError
from fedmerge.formats.evidence import compare_statements
from tests.end_to_end.test_evidence import export_evidence, list_outcomes, read_subjects
from tests.known_issues.support import PromiseViolationError, check_promise
from tests.recovery.test_missing_logs import shift_clock
from tests.support.federations import start_federation
from tests.support.restores import delete_commit_logs, restore_backup, run_cluster_command


def test_version_numbers_increase_after_two_restores_of_one_backup_without_logs(start_cluster, tmp_path):
    cluster, path = start_cluster(node_count=2), tmp_path / "backup"
    federation = start_federation(cluster, tmp_path, 3)
    federation.run_round()
    run_cluster_command(cluster, "backup", "--output", path)
    for index, offset_seconds in enumerate((1800, 0)):
        (copy_path := tmp_path / f"copy-{index}").write_bytes(path.read_bytes())  # It has no FILE.restores.
        delete_commit_logs(cluster)
        with shift_clock(offset_seconds):
            restore_backup(cluster, copy_path)
        try:
            federation.operator.get_status()
        except IntegrityError as error:
            assert (index, error.code) == (1, "version_regressed")
            raise PromiseViolationError(error.message) from error


def test_rejection_without_digests_excuses_no_other_receipt(create_federation, tmp_path):
    federation = create_federation(1)
    client = federation.clients["member-00"]
    with pytest.raises(UploadRejectedError, match="base_version"):
        client.upload(federation.create_update(0, base_version=9))
    federation.run_round()
    statement, receipt = read_subjects([export_evidence(client, tmp_path)], client.credentials.ca_certificate)
    manifest = statement.manifest.model_copy(update={"inputs": ()})
    earlier = statement.model_copy(update={"manifest": manifest, "rejected_receipts": ()})
    outcomes = list_outcomes(compare_statements([earlier, receipt]))
    check_promise(outcomes == [(1, "dropped")], f"The dropped receipt has the {outcomes=}.")
