"""What the merge finds about an input reaches that member and the operator, and nobody else."""

import pytest

from fedmerge import UploadRejectedError
from fedmerge.formats.tensor_file import write_model_file
from fedmerge.protocol.messages import UploadStatus
from fedmerge.protocol.monitoring_messages import MonitoringReport
from tests.merge.test_outliers import BASE, SPEC, STEP, TRAINED_OVERCONFIDENCE, merge_members, train_peers
from tests.support.commands import run_json_command
from tests.support.training import TrainedFederation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

DIVERGED_STEP_SIZE = 200.0
HIGH_STEP_SIZE = 0.08


def assert_rejected(trained, index):
    with pytest.raises(UploadRejectedError, match="base model") as raised:
        trained.wait_for_version(index)
    return raised.value.code


def test_rejected_input_is_left_out_of_the_version_which_replays(shared_cluster, tmp_path):
    trained = TrainedFederation(shared_cluster, tmp_path)
    trained.run_round([0, 1, 2, 3, 4])
    trained.upload(4, step_size=DIVERGED_STEP_SIZE)
    version = trained.run_round([0, 1, 2, 3])

    code, manifest = assert_rejected(trained, 4), version.manifest
    assert [(item.member, item.code) for item in manifest.rejected_uploads] == [("member-04", code)]
    assert (len(manifest.inputs), manifest.missing_members) == (4, ("member-04",))
    assert trained.operator.replay_on_cluster(version.number) == version.model_digest


def test_rejection_that_breaks_the_quorum_reopens_the_round(shared_cluster, tmp_path):
    trained = TrainedFederation(shared_cluster, tmp_path, member_count=3)
    for index, step_size in enumerate((0.02, 0.02, DIVERGED_STEP_SIZE)):
        trained.upload(index, step_size=step_size)
    assert_rejected(trained, 2)
    status = trained.operator.get_status()
    assert (status.state, status.latest_version, status.missing_members) == ("open", 0, ("member-02",))

    trained.upload(2)
    assert len(trained.wait_for_version(2).manifest.inputs) == 3


def test_discount_is_shown_to_its_member_and_the_operator_only(shared_cluster, tmp_path, caplog):
    trained = TrainedFederation(shared_cluster, tmp_path)

    def read_upload_discount(index):
        path = {"federation": trained.federation.name, "upload_id": trained.receipts[index].upload_id}
        return trained.clients[index].transport.fetch_document("get_upload", UploadStatus, **path).discount

    def list_alerts():
        alerts = trained.operator.transport.fetch_document("get_overview", MonitoringReport).alerts
        return [a for a in alerts if (a.name, a.subject) == ("input_discounted", trained.federation.name)]

    trained.upload(4, step_size=HIGH_STEP_SIZE)
    version = trained.run_round([0, 1, 2, 3])
    assert len(version.manifest.inputs) == 5
    assert (trained.clients[0].get_status().discounts, read_upload_discount(0)) == ((), None)
    assert "of its weight" not in caplog.text

    trained.wait_for_version(4)
    (discount,) = trained.clients[4].get_status().discounts
    assert (discount.member, discount.round) == ("member-04", 1)
    assert 0 < discount.weight_factor < 0.5 and "learning rate" in discount.message
    assert caplog.text.count(f"Round 1 merged this member's update with {discount.weight_factor}") == 1
    assert run_json_command("status", *trained.options)["discounts"] == [discount.model_dump()]
    assert "member-04" in list_alerts()[0].message

    assert read_upload_discount(4) == discount
    trained.run_round([0, 1, 2, 3, 4])
    wait_until(lambda: not list_alerts(), "the alert to resolve")


def test_cluster_applies_the_step_of_a_majority_that_damages_its_base(create_federation, tmp_path):
    write_model_file(tmp_path / "initial", BASE)
    federation = create_federation(4, spec=SPEC, importance="kronecker", initial_model=tmp_path / "initial")
    updates = train_peers(4, step=6 * STEP, gain=-0.3, overconfidence=TRAINED_OVERCONFIDENCE)
    clients = list(federation.clients.values())
    receipts = [client.upload(update) for client, update in zip(clients, updates, strict=True)]
    version = clients[0].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS)
    assert clients[0].get_upload(receipts[0]).discount.weight_factor == 1 / 16
    assert version.model_digest == merge_members(updates).model_digest
