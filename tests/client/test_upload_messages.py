"""An upload that waits, does not count or probably lacks its base version tells the member so."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from fedmerge import Client, ConflictError, InvalidInputError, UploadRejectedError
from tests.support.waiting import wait_until


def test_model_tensors_are_not_an_update(create_federation):
    federation = create_federation(1)
    with pytest.raises(InvalidInputError, match=r"update is a dict.*create_update"):
        federation.clients["member-00"].upload(federation.create_update(0).tensors)


def test_ordinary_rounds_log_no_warning(create_federation, caplog):
    federation = create_federation(1)
    federation.run_round()
    federation.run_round()
    assert caplog.messages == []


def test_omitted_base_version_is_reported(create_federation, caplog, tmp_path):
    federation = create_federation(1)
    federation.run_round()
    federation.run_round([federation.create_update(1)])
    assert "round 2 with base_version 0" in caplog.text
    federation.create_update(2).save(tmp_path / "update")
    for update in (federation.create_update(2), tmp_path / "update"):
        with pytest.raises(UploadRejectedError, match="created without base_version"):
            federation.run_round([update])
    assert federation.run_round([federation.create_update(2, base_version=0)]).number == 3


def test_update_of_an_earlier_round_is_reported(create_federation, caplog):
    federation = create_federation(1)
    update = federation.create_update(0)
    federation.run_round([update])
    assert federation.clients["member-00"].upload(update).round == 1
    assert "Version 1 already includes this update" in caplog.text


def test_upload_past_the_weekly_limit_names_the_wait_option(create_federation):
    federation = create_federation(1, max_rounds_per_week=1)
    federation.run_round()
    with pytest.raises(ConflictError, match=r"per week.*wait=True") as error:
        federation.run_round()
    assert error.value.code == "round_not_open"


def test_waiting_upload_logs_its_reason(create_federation, tmp_path, caplog):
    federation = create_federation(1)
    client = Client(federation.operator.add_member("late", tmp_path))
    with ThreadPoolExecutor(1) as pool:
        receipt = pool.submit(client.upload, federation.create_update(1), wait=True)
        try:
            wait_until(lambda: "waits for the next round" in caplog.text, "the warning")
        finally:
            federation.run_round()
        assert receipt.result().round == 2
