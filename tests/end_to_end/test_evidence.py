"""Signed manifests and receipts verify offline, expose two histories, and never accuse an honest cluster."""

import json
import random
import shutil
import subprocess
import sys
from datetime import timedelta
from pathlib import Path

import pytest

from fedmerge import Client, IntegrityError, InvalidInputError, UploadRejectedError, verify_evidence
from fedmerge.client.evidence import write_evidence
from fedmerge.cluster import certificates
from fedmerge.formats.evidence import compare_statements
from fedmerge.formats.manifest import ManifestRejection
from fedmerge.formats.signatures import Signer, Verifier
from fedmerge.formats.statements import Evidence
from fedmerge.protocol.messages import ErrorDetail
from fedmerge.rounds.records import Participation
from tests.support.commands import assert_command_fails, run_command, run_json_command
from tests.support.federations import start_federation
from tests.support.restores import revert_to_backup, run_cluster_command
from tests.support.training import TrainedFederation

EXAMPLE_PATH = Path(__file__).parents[2] / "examples" / "audit_evidence.py"


def export_evidence(client, directory, **options):
    path = directory / f"{client.credentials.member}.json"
    client.export_evidence(path, **options)
    return path


def list_outcomes(report):
    return [(item.round, item.outcome) for item in report.receipts]


def read_subjects(paths, ca_certificate):
    statements = [signed for path in paths for signed in Evidence.decode_stored(path.read_bytes()).statements]
    return [Verifier([ca_certificate]).verify_statement(signed, "The test") for signed in statements]


def assert_no_subset_has_a_violation(paths, ca_certificate):
    subjects, generator = read_subjects(paths, ca_certificate), random.Random(0)
    for _ in range(300):
        assert not compare_statements(
            generator.sample(subjects, generator.randint(1, len(subjects)))
        ).violations


def test_every_honest_end_of_a_receipt_is_recognised(shared_cluster, tmp_path):
    trained = TrainedFederation(shared_cluster, tmp_path, 4)
    operator, client = trained.operator, trained.clients[3]
    trained.run_round([0, 1, 2, 3])
    trained.upload(3)
    operator.reject_input("member-03", round_number=2)
    trained.run_round([0, 1, 2])
    trained.upload(3)
    operator.cancel_round(round_number=3)
    trained.upload(3)
    operator.roll_back(1, round_number=4)
    trained.upload(3)

    path, config = tmp_path / "evidence.json", ("--config", trained.federation.config_paths["member-03"])
    assert run_json_command("evidence", "export", "--output", path, *config)["statement_count"] == 9
    report = run_json_command("evidence", "verify", path, *config)
    assert (report["versions"], report["missing_versions"], report["violations"]) == ([0, 1, 2, 3], [], [])
    assert [(item["outcome"], item["version"], item["rejection_codes"]) for item in report["receipts"]] == [
        ("included", 1, []),
        ("rejected", 2, ["rejected_by_operator"]),
        ("cancelled", 3, []),
        ("cancelled", 3, []),
        ("unresolved", None, []),
    ]
    assert "rejected_by_operator" in run_command("evidence", "verify", path, *config).stdout
    paths = [export_evidence(member, tmp_path) for member in trained.clients]
    assert_no_subset_has_a_violation(paths, client.credentials.ca_certificate)


def test_undeclared_restore_is_evidence_against_the_operator(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    trained = TrainedFederation(cluster, tmp_path, 4)
    trained.run_round([0, 1, 2, 3])
    cluster.kill(*cluster.nodes)
    shutil.copytree(cluster.data_directory, tmp_path / "copy")
    cluster.restart(*cluster.nodes)
    dropped_client, other = trained.clients[3], trained.clients[0]
    for index in (3, 0, 1, 2):
        trained.upload(index, base_version=1)
    trained.wait_for_version(3)
    dropped_path = export_evidence(dropped_client, tmp_path)

    cluster.kill(*cluster.nodes)
    shutil.rmtree(cluster.data_directory)
    (tmp_path / "copy").rename(cluster.data_directory)
    cluster.restart(*cluster.nodes)
    trained.run_round([0, 1, 2])
    paths, ca_path = (dropped_path, export_evidence(other, tmp_path)), other.evidence_directory / "ca.crt"
    assert not verify_evidence([dropped_path], [ca_path.read_text()]).violations
    with pytest.raises(IntegrityError, match="forked"):
        dropped_client.get_latest_version()
    cluster.kill(*cluster.nodes)

    result = run_command("evidence", "verify", *paths, "--ca", ca_path, "--json")
    violations = json.loads(result.stdout)["violations"]
    assert (result.exit_code, violations[0]["code"]) == (1, "version_forked")
    assert any(v["code"] == "update_not_included" and "'member-03'" in v["message"] for v in violations)
    example = subprocess.run(
        [sys.executable, EXAMPLE_PATH, ca_path, *paths], capture_output=True, text=True, check=False
    )
    assert (example.returncode, "VIOLATION version_forked" in example.stdout) == (1, True), example.stderr
    # The member that was refused has kept both sides by itself.
    report = verify_evidence([export_evidence(dropped_client, tmp_path, offline=True)], [ca_path.read_text()])
    assert [violation.code for violation in report.violations] == ["version_forked", "update_not_included"]


def test_evidence_survives_a_restore_and_a_new_authority(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=20)
    client = federation.clients["member-00"]
    federation.run_round()
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    federation.run_round()
    client.upload(federation.create_update(77, 2))
    revert_to_backup(cluster, tmp_path / "backup")
    latest = federation.run_round()  # It has the number of the round that was lost.

    paths = [export_evidence(member, tmp_path) for member in federation.clients.values()]
    old_ca = client.credentials.ca_certificate
    report = verify_evidence(paths[:1], [old_ca])
    assert (report.lost_versions, report.violations) == ((2,), ())
    assert list_outcomes(report) == [(1, "included"), (2, "lost"), (3, "lost"), (3, "included")]
    assert_no_subset_has_a_violation(paths, old_ca)

    cluster.kill(*cluster.nodes)
    run_json_command("cluster", "replace-authority", "--cluster-dir", cluster.bundles.path)
    cluster.restart(*cluster.nodes)
    options = ("--config", cluster.bundles.operator_config_path, "--output-dir", tmp_path / "new")
    config_path = run_json_command("member", "rotate-token", "member-00", *options)["path"]
    new_path = export_evidence(Client(config_path), tmp_path / "new")
    verify = ("evidence", "verify", "--config", config_path, new_path)
    assert run_json_command(*verify)["versions"] == [1, latest.number - 1, latest.number]
    assert_command_fails("untrusted_signer", "earlier CA", *verify, paths[0])
    both = run_json_command(*verify, paths[0], "--ca", client.evidence_directory / "ca.crt")
    assert both == report.model_dump(mode="json")


@pytest.mark.parametrize("is_truncated", [False, True])
def test_export_replaces_a_damaged_manifest_and_omits_a_damaged_receipt(
    create_federation, tmp_path, caplog, is_truncated
):
    federation = create_federation(1)
    client = federation.clients["member-00"]
    federation.run_round()
    export_evidence(client, tmp_path)
    for pattern in ("manifest-1-*.json", "receipt-*.json"):
        (path,) = client.evidence_directory.glob(pattern)
        content = path.read_bytes()
        path.write_bytes(
            content[:100] if is_truncated else content.replace(b"federation_id", b"federation_ie")
        )
    report = verify_evidence([export_evidence(client, tmp_path)], [client.credentials.ca_certificate])
    assert (report.versions, report.receipts, report.violations) == ((1,), (), ())
    assert str(path) in caplog.text


def test_export_is_signed_and_changed_or_foreign_evidence_is_refused(
    create_federation, shared_cluster, tmp_path
):
    federation, other = create_federation(), create_federation()
    version, _ = federation.run_round(), other.run_round()
    client = federation.clients["member-00"]
    verify = ("evidence", "verify", "--config", federation.config_paths["member-00"])
    export = federation.operator.export_version(version.number, tmp_path / "export")
    assert (
        run_json_command(*verify, export.path, client.evidence_directory)["receipts"][0]["outcome"]
        == "included"
    )
    foreign_path = other.clients["member-00"].evidence_directory
    assert_command_fails("different_federations", "ids", *verify, export.path, foreign_path)
    export.manifest_path.write_bytes(version.manifest.model_copy(update={"quorum": 1}).content)
    assert_command_fails("invalid_signature", "manifest.json", *verify, export.path)

    path = export_evidence(client, tmp_path)
    text = path.read_text()
    path.write_text("\ufeff" + text, newline="\r\n")
    assert run_json_command(*verify, path)["versions"] == [1]
    path.write_text(text.replace("member-01", "member-02"))
    assert_command_fails("invalid_signature", str(path), *verify, path)
    path.write_text(text[:-20])
    assert_command_fails("invalid_evidence", str(path), *verify, path)
    assert_command_fails("invalid_authority", "PEM", *verify, path, "--ca", path)


def test_signature_outlasts_its_certificate_and_binds_the_epoch(create_federation, tmp_path, monkeypatch):
    federation = create_federation()
    federation.run_round()
    client = federation.clients["member-00"]
    manifest, receipt = read_subjects([export_evidence(client, tmp_path)], client.credentials.ca_certificate)
    authority = certificates.CertificateAuthority.create()
    monkeypatch.setattr(certificates, "_NODE_LIFETIME", timedelta(hours=-1))
    signer = Signer(authority.issue_certificate("node", "127.0.0.1", tmp_path).identity_file.read_bytes())
    path = tmp_path / "expired.json"

    def list_violation_codes(*subjects):
        write_evidence(path, [signer.sign_statement(subject) for subject in subjects])
        return [
            item.code
            for item in verify_evidence([path], [authority.encode_certificate().decode()]).violations
        ]

    assert list_violation_codes(manifest, receipt) == []
    assert list_violation_codes(manifest.model_copy(update={"epoch": 1}), receipt) == ["epoch_mismatch"]
    with pytest.raises(IntegrityError, match="no trusted CA"):
        verify_evidence([path], [client.credentials.ca_certificate])


def test_only_a_rejection_of_the_same_upload_excuses_a_receipt(shared_cluster, tmp_path):
    trained = TrainedFederation(shared_cluster, tmp_path, 4)
    client = trained.clients[3]
    with pytest.raises(UploadRejectedError, match="base_version"):
        client.upload(trained.federation.create_update(0, base_version=9))
    for _ in range(2):
        trained.upload(3)
        trained.operator.reject_input("member-03", round_number=1)
    included = client.upload(trained.updates[3])
    with pytest.raises(UploadRejectedError, match="base_version"):
        trained.clients[0].upload(trained.federation.create_update(0, base_version=9))
    trained.run_round([0, 1, 2])
    paths = [export_evidence(member, tmp_path) for member in (trained.clients[0], client)]
    assert_no_subset_has_a_violation(paths, client.credentials.ca_certificate)
    subjects = read_subjects(paths, client.credentials.ca_certificate)
    receipts = [item for item in subjects if item.kind == "fedmerge receipt"]
    statement = next(item for item in subjects if item not in receipts and item.manifest.version == 1)

    def list_dropped_digests(*statements, **changes):
        manifest = statement.manifest.model_copy(update=changes)
        changed = [item.model_copy(update={"manifest": manifest}) for item in statements]
        outcomes = compare_statements([*changed, *receipts]).receipts
        return {item.digest for item in outcomes if item.outcome == "dropped"}

    assert (len(receipts), list_dropped_digests(statement, quorum=3)) == (4, set())
    earlier = statement.model_copy(update={"rejected_receipts": ()})  # Earlier releases list no digests.
    for statements in ([statement], [statement, earlier], [earlier, statement]):
        assert list_dropped_digests(*statements, inputs=()) == {trained.receipts[0].digest, included.digest}
    # Only member-03 has a rejection of an accepted upload, unless the list of member-00 can be truncated.
    assert list_dropped_digests(earlier, inputs=()) == {trained.receipts[0].digest}
    refusals = tuple(ManifestRejection(member="member-00", code=f"code_{index}") for index in range(7))
    rejections = (*statement.manifest.rejected_uploads, *refusals)
    assert list_dropped_digests(earlier, inputs=(), rejected_uploads=rejections) == set()


def test_huge_file_in_an_evidence_directory_is_not_read(create_federation, tmp_path, caplog):
    federation = create_federation()
    federation.run_round()
    client = federation.clients["member-00"]
    with (client.evidence_directory / "receipt-huge.json").open("wb") as file:
        file.truncate(2**30)
    certificates = [client.credentials.ca_certificate]

    assert list_outcomes(verify_evidence([export_evidence(client, tmp_path)], certificates)) == [
        (1, "included")
    ]
    assert f"receipt-huge.json has {2**30} bytes" in caplog.text
    with pytest.raises(InvalidInputError, match=f"has {2**30} bytes"):
        verify_evidence([client.evidence_directory], certificates)


def test_later_refusals_do_not_evict_the_rejection_of_an_accepted_upload():
    participation = Participation(member="a").add_rejection(ErrorDetail(code="first", message=""), "0" * 64)
    for code in ("first", *map(str, range(20))):
        participation = participation.add_rejection(ErrorDetail(code=code, message=""))
    assert [(item.code, item.digests) for item in participation.rejections] == [
        ("first", ("0" * 64,)),
        *((str(index), ()) for index in range(12, 20)),
    ]


def test_hidden_files_of_macos_in_an_evidence_directory_are_ignored(create_federation, tmp_path):
    federation = create_federation()
    federation.run_round()
    client = federation.clients["member-00"]
    for path in list(client.evidence_directory.iterdir()):
        path.with_name(f"._{path.name}").write_bytes(b"\x00\x05\x16\x07\xb0")
    for path in (client.evidence_directory, export_evidence(client, tmp_path, offline=True)):
        assert list_outcomes(verify_evidence([path], [client.credentials.ca_certificate])) == [
            (1, "included")
        ]


def test_statement_that_a_retired_node_signed_stays_valid(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3)
    federation = start_federation(cluster, tmp_path, 3)
    federation.run_round()
    client, signer = federation.clients["member-00"], cluster.nodes["node-3"].config.tls.identity_file
    for command in ("drain-node", "remove-node"):
        run_json_command("cluster", command, "node-3", "--config", cluster.operator_config_path)
    path, ca_certificate = export_evidence(client, tmp_path), client.credentials.ca_certificate
    statement = Signer(signer.read_bytes()).sign_statement(read_subjects([path], ca_certificate)[0])
    write_evidence(tmp_path / "late.json", [statement])
    # Otherwise the operator could void any evidence by retiring its signer.
    assert verify_evidence([tmp_path / "late.json"], [ca_certificate]).versions == (1,)
