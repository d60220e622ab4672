"""The status and the manifest name every refusal, and only members that can still upload."""

import pytest

from fedmerge.client.monitoring import MonitoringClient
from fedmerge.errors import UploadRejectedError
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS


def list_rejections(document):
    return [(item.member, item.code) for item in document.rejected_uploads]


def test_second_update_is_listed_as_already_uploaded_and_the_first_stands(create_federation):
    federation = create_federation(quorum=3)
    receipt = federation.upload("a")["a"]
    with pytest.raises(UploadRejectedError, match="first update stands"):
        federation.upload("a", seed=9)

    status = federation.operator.get_status()
    assert (status.accepted_members, list_rejections(status)) == (("a",), [("a", "already_uploaded")])
    federation.upload("bc", seed=1)
    manifest = federation.members["a"].wait_for_version(receipt).manifest
    assert (manifest.inputs[0].digest, list_rejections(manifest)) == (
        receipt.digest,
        [("a", "already_uploaded")],
    )


def test_round_publishes_as_soon_as_its_only_missing_member_is_removed(create_federation):
    federation = create_federation(members="abcde", quorum=3)
    receipts = federation.upload("abe")
    federation.operator.remove_member("e")
    federation.upload("c", seed=5)
    assert federation.operator.get_status().missing_members == ("d",)

    federation.operator.remove_member("d")
    manifest = federation.members["a"].wait_for_version(receipts["a"], DEFAULT_TIMEOUT_SECONDS).manifest
    assert ([item.member for item in manifest.inputs], manifest.missing_members) == (list("abce"), ())


def test_delay_alert_does_not_name_a_removed_member(create_federation):
    federation = create_federation(members="abcd", quorum=3, deadline_seconds=0.001)
    federation.upload("a")
    federation.operator.remove_member("d")
    federation.wait_for_state("delayed")
    alerts = MonitoringClient(federation.operator).get_report().alerts
    (alert,) = (alert for alert in alerts if alert.subject == federation.name)
    assert alert.message.endswith("Missing: b, c.")
