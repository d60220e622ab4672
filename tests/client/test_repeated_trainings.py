"""The cluster counts a training once, whichever machine sends it and in whichever form."""

import pytest

import fedmerge
from fedmerge import Training
from fedmerge.client.repeated_changes import RepeatedChanges
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS

TRAINING = Training(id="a" * 64, start_version=0)


def assert_upload_refused(code, client, update, training):
    with pytest.raises(fedmerge.UploadRejectedError) as error:
        client.upload(update, training=training)
    assert error.value.code == code


@pytest.fixture(params=[0, fedmerge.Client._max_single_request_bytes], ids=["chunks", "single_request"])
def federation(request, create_federation, monkeypatch):
    monkeypatch.setattr(fedmerge.Client, "_max_single_request_bytes", request.param)
    return create_federation(3, max_rounds_per_week=100)


def test_blinded_update_returns_its_receipt_on_another_machine(federation, tmp_path):
    federation.run_round()
    federation.run_round()
    base = federation.operator.roll_back(1, round_number=3)
    updates = [federation.create_update(seed, base) for seed in range(3)]
    other = fedmerge.Client(federation.config_paths["member-00"], state_directory=tmp_path / "other")
    receipt = other.upload(updates[0])
    assert receipt.digest != updates[0].digest
    for index in (1, 2):
        federation.clients[f"member-0{index}"].upload(updates[index])
    other.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)
    assert federation.clients["member-00"].upload(updates[0]) == receipt
    assert federation.operator.get_status().accepted_members == ()


def test_training_that_overlaps_a_merged_one_is_refused(federation):
    client = federation.clients["member-00"]
    version = federation.run_round()
    assert_upload_refused("already_uploaded", client, federation.create_update(7, version), TRAINING)
    later = Training(id="b" * 64, start_version=version.number)
    assert client.upload(federation.create_update(7, version), training=later).round == 2


@pytest.mark.parametrize("code", ["already_rejected", "already_cancelled"])
def test_rejected_training_is_refused_in_any_form_and_only_for_its_member(federation, code):
    client, update = federation.clients["member-00"], federation.create_update(0)
    client.upload(update, training=TRAINING)
    if code == "already_rejected":
        federation.operator.reject_input("member-00", round_number=1)
    else:
        federation.operator.cancel_round(round_number=1)
    rejections = federation.operator.get_status().rejected_uploads
    assert_upload_refused(code, client, update, TRAINING)
    assert_upload_refused(code, client, federation.create_update(1), TRAINING)
    assert federation.operator.get_status().rejected_uploads == rejections
    federation.clients["member-01"].upload(federation.create_update(1), training=TRAINING)
    client.upload(update, training=Training(id="b" * 64, start_version=0))


def test_pending_upload_is_refused_if_its_training_is_rejected_meanwhile(create_federation, tmp_path):
    def upload_and_reject(*_):
        if not receipts:
            receipts.append(other.upload(federation.create_update(1), training=TRAINING))
            federation.operator.reject_input("member-00", round_number=1)

    federation, receipts = create_federation(3), []
    client = federation.clients["member-00"]
    other = fedmerge.Client(federation.config_paths["member-00"], state_directory=tmp_path / "other")
    client._max_single_request_bytes = 0
    with pytest.raises(fedmerge.UploadRejectedError) as error:
        client.upload(federation.create_update(0), on_progress=upload_and_reject, training=TRAINING)
    assert error.value.code == "already_rejected"
    assert federation.operator.get_status().accepted_members == ()
    client.upload(federation.create_update(0), training=Training(id="b" * 64, start_version=0))


def test_sketch_exists_before_the_receipt_arrives(federation, monkeypatch):
    def parse_or_crash(content, response_type):
        if response_type is fedmerge.Receipt:
            raise KeyboardInterrupt
        return parse_response(content, response_type)

    client, update = federation.clients["member-00"], federation.create_update(0)
    parse_response = fedmerge.client.transport.parse_response
    for module in ("transport", "upload"):
        monkeypatch.setattr(f"fedmerge.client.{module}.parse_response", parse_or_crash)
    with pytest.raises(KeyboardInterrupt):
        client.upload(update)
    assert federation.operator.get_status().accepted_members == ("member-00",)
    assert (client.get_state_path("uploads") / f"{update.digest}.sketch").exists()


def test_blinded_upload_that_misses_its_round_is_compared_again(federation, monkeypatch):
    def blind_and_miss_round(changes, update, chain):
        comparisons.append(blind_update(changes, update, chain))
        if len(comparisons) == 1:  # The round is sealed before the blinded update starts.
            patch.setattr(client.transport, "_fetch_id_headers", refuse_once)
        return comparisons[-1]

    def refuse_once(*_):
        patch.undo()
        raise fedmerge.ConflictError("round_not_open", "The round is sealed.")

    federation.run_round()
    federation.run_round()
    base, comparisons = federation.operator.roll_back(1, round_number=3), []
    client, blind_update = federation.clients["member-00"], RepeatedChanges.blind_update
    monkeypatch.setattr(RepeatedChanges, "blind_update", blind_and_miss_round)
    with monkeypatch.context() as patch:
        client.upload(federation.create_update(0, base), wait=True)
    assert len(comparisons) == 2
