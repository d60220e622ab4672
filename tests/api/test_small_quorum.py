"""A quorum below 3 needs the operator's explicit consent, wherever it is set."""

import pytest

from fedmerge import UploadRejectedError
from fedmerge.protocol.tokens import hash_token
from tests.api.federation import SPEC, Federation, create_update, get_error
from tests.support.commands import assert_command_fails, run_json_command
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until


@pytest.mark.parametrize("quorum", [1, 2])
def test_api_refuses_a_small_quorum_on_every_route_that_sets_one(create_federation, quorum):
    federation = create_federation(quorum=3)
    creation = {
        "name": f"small-{federation.name}",
        "spec": SPEC.model_dump(mode="json"),
        "members": [{"name": name, "token_hash": hash_token(name)} for name in "abc"],
        "deadline_seconds": 60,
    }
    for route, fields in (("create_federation", creation), ("change_federation", {}), ("change_round", {})):
        body = fields | {"quorum": quorum}
        assert get_error(federation.send(route, body=body, round=1)) == (400, "small_quorum")
        assert (
            federation.send(route, body=body | {"allow_small_quorum": True}, round=1).json()["quorum"]
            == quorum
        )


def test_command_names_the_option_and_writes_no_credentials(shared_cluster, tmp_path):
    SPEC.save(tmp_path / "spec.json")
    command = ("federation", "create", "two-of-three", "--members=a,b,c", "--quorum=2", "--deadline=1h")
    command += ("--spec", tmp_path / "spec.json", "--output-dir", tmp_path / "members")
    command += ("--config", shared_cluster.operator_config_path)
    assert_command_fails("small_quorum", "--allow-small-quorum", *command)
    assert not (tmp_path / "members").exists()
    assert len(run_json_command(*command, "--allow-small-quorum")["credentials"]) == 3


def test_small_federation_changes_its_deadline_without_the_option(create_federation):
    federation = create_federation(quorum=2)
    assert federation.operator.change_federation(deadline_seconds=60).quorum == 2


def test_update_under_two_members_credentials_counts_once(shared_cluster, tmp_path):
    federation = Federation(shared_cluster, tmp_path, quorum=3)
    members = federation.members
    receipts = {name: members[name].upload(create_update(int(name == "c"))) for name in "abc"}
    status = wait_until(lambda: (status := federation.operator.get_status()).rejected_uploads and status)
    ((member, code),) = [(item.member, item.code) for item in status.rejected_uploads]
    assert (member in "ab", code, status.latest_version) == (True, "duplicate_update", None)
    members[member].upload(create_update(2))
    manifest = members["c"].wait_for_version(receipts["c"], DEFAULT_TIMEOUT_SECONDS).manifest
    assert len({item.digest for item in manifest.inputs}) == 3
    with pytest.raises(UploadRejectedError, match="duplicate_update"):
        members[member].upload(create_update(0))


def test_copy_of_a_merged_update_enters_no_second_merge(shared_cluster, tmp_path):
    federation = Federation(shared_cluster, tmp_path, quorum=3)
    members, first = federation.members, federation.publish_round()
    updates = [create_update(10 + index, first) for index in range(4)]
    receipts = [members[name].upload(update) for name, update in zip("abc", updates, strict=False)]
    second = members["a"].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS)
    members["b"].upload(updates[0])
    receipts = [members[name].upload(create_update(20 + index, second)) for index, name in enumerate("ac")]
    status = wait_until(
        lambda: ((item := federation.operator.get_status()).rejected_uploads or item.round > 3) and item
    )
    assert [(item.member, item.code) for item in status.rejected_uploads] == [("b", "duplicate_update")]
    with pytest.raises(UploadRejectedError, match="duplicate_update"):
        members["b"].upload(updates[0])
    members["b"].upload(updates[3])  # A late update that is no copy.
    manifest = members["a"].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS).manifest
    assert updates[3].digest in {item.digest for item in manifest.inputs}


def test_rejected_copy_can_be_sent_again_once_the_other_is_rejected(shared_cluster, tmp_path):
    federation = Federation(shared_cluster, tmp_path, quorum=3)
    members = federation.members
    receipts = {name: members[name].upload(create_update(int(name == "c"))) for name in "abc"}
    (rejection,) = wait_until(lambda: federation.operator.get_status().rejected_uploads)
    (other,) = set("ab") - {rejection.member}
    federation.operator.reject_input(other, round_number=1)
    receipt = members[rejection.member].upload(create_update(0))
    members[other].upload(create_update(2))
    manifest = members["c"].wait_for_version(receipts["c"], DEFAULT_TIMEOUT_SECONDS).manifest
    assert (rejection.member, receipt.digest) in [(item.member, item.digest) for item in manifest.inputs]
