import hashlib
import json
from functools import partial

import numpy as np
import pytest

from fedmerge import Client, merge_updates
from fedmerge.errors import ConflictError, InvalidInputError, UploadRejectedError
from fedmerge.formats.tensor_file import read_tensor_file, write_model_file
from fedmerge.metadata.store import Put
from fedmerge.protocol.messages import MISSED_ROUND_HEADER
from fedmerge.rounds.keys import FederationKeys
from tests.api.federation import SPEC, create_tensors, create_update, get_error
from tests.support.waiting import wait_until, wait_until_async


def list_members(manifest):
    return "".join(item.member for item in manifest.inputs)


def test_published_versions_equal_the_offline_merge_and_form_a_hash_chain(create_federation):
    federation = create_federation()
    first, second = federation.publish_round(0), federation.publish_round(10)

    base = read_tensor_file(federation.operator.download_model(first))[1]
    assert first.model_digest == merge_updates(SPEC, [create_update(seed) for seed in range(3)]).model_digest
    updates = [create_update(seed, 1) for seed in range(10, 13)]
    assert second.model_digest == merge_updates(SPEC, updates, base_model=base).model_digest
    assert [item.digest for item in second.manifest.inputs] == [update.digest for update in updates]
    first_manifest = federation.send("get_manifest", "a", version=1).data
    assert second.manifest.parent_digest == hashlib.sha256(first_manifest).hexdigest()
    assert second.manifest.base_digest == first.model_digest
    assert federation.operator.replay_on_cluster(2) == second.model_digest


def test_round_with_its_quorum_waits_for_the_deadline_and_names_the_missing_member(create_federation):
    federation = create_federation()
    receipts = federation.upload("ab")
    held = federation.send("get_upload", "a", upload_id=receipts["a"].upload_id, query="?wait=0.5")
    assert held.json()["state"] == "accepted"
    assert federation.operator.get_status().state == "open"

    federation.operator.change_round(deadline_seconds=0.1, round_number=1)
    manifest = federation.members["a"].wait_for_version(receipts["a"]).manifest

    assert (list_members(manifest), manifest.missing_members) == ("ab", ("c",))
    assert federation.operator.get_status().previously_missing_members == ("c",)
    assert federation.send("get_spec", "c").headers[MISSED_ROUND_HEADER] == "1"
    assert MISSED_ROUND_HEADER not in federation.send("get_spec", "a").headers


def test_round_below_quorum_is_delayed_until_the_quorum_arrives(create_federation):
    federation = create_federation(deadline_seconds=0.1)
    federation.upload("a")
    status = federation.wait_for_state("delayed")
    assert (status.missing_members, status.delay_reason.code) == (("b", "c"), "below_quorum")
    assert federation.send("get_latest_version", query="?wait=0.5").json() == {"version": None}

    receipt = federation.upload("c", seed=5)["c"]
    assert list_members(federation.members["c"].wait_for_version(receipt).manifest) == "ac"


def test_operator_ends_a_delay_with_a_lower_quorum_and_the_audit_log_records_it(create_federation):
    federation = create_federation(deadline_seconds=0.1)
    receipt = federation.upload("a")["a"]
    federation.wait_for_state("delayed")
    with pytest.raises(InvalidInputError, match="quorum"):
        federation.operator.change_round(quorum=4, round_number=1)

    federation.operator.change_round(quorum=1, allow_small_quorum=True, round_number=1)

    assert federation.members["a"].wait_for_version(receipt).manifest.quorum == 1
    body = {"quorum": 1, "allow_small_quorum": True}
    assert federation.send("change_round", body=body, round=1).json()["quorum"] == 2  # A repeat.
    entries = [
        entry for entry in federation.operator.list_audit_entries() if entry.federation == federation.name
    ]
    assert [entry.action for entry in entries] == ["federation_created", "round_changed"]


def test_cancellation_rejects_the_uploads_which_can_then_enter_the_next_round(create_federation):
    federation = create_federation()
    old_receipt = federation.upload("a")["a"]
    for _ in range(2):
        assert federation.send("cancel_round", body={"reason": "bad labels"}, round=1).json()["round"] == 2

    with pytest.raises(UploadRejectedError, match="bad labels") as rejection:
        federation.members["a"].wait_for_version(old_receipt)
    assert rejection.value.code == "round_cancelled"
    version = federation.publish_round()
    assert (version.number, version.manifest.round) == (1, 2)
    assert version.manifest.inputs[0].digest == old_receipt.digest


def test_weekly_limit_keeps_the_next_round_scheduled(create_federation):
    federation = create_federation(max_rounds_per_week=2)
    federation.upload("a", seed=20)
    federation.operator.cancel_round(round_number=1)  # It has accepted an upload, so it counts.
    federation.publish_round()

    status = federation.operator.get_status()
    assert (status.round, status.state, status.delay_reason.code) == (3, "scheduled", "weekly_limit")
    with pytest.raises(ConflictError, match="2 rounds per week"):
        federation.upload("a", seed=9, base_version=1)


def test_exploded_update_is_rejected_and_can_be_corrected(create_federation):
    federation = create_federation(quorum=3)
    federation.upload("ab")
    exploded = {name: tensor * 100 for name, tensor in create_tensors(7).items()}
    receipt = federation.members["c"].upload(create_update(7, tensors=exploded))

    with pytest.raises(UploadRejectedError, match="than those of"):
        federation.members["c"].wait_for_version(receipt)
    status = federation.members["a"].get_status()
    assert (status.state, status.missing_members) == ("open", ("c",))
    assert [(item.member, item.code, item.message) for item in status.rejected_uploads] == [
        ("c", "outlier_norm", None)
    ]

    corrected = federation.upload("c", seed=7)["c"]
    manifest = federation.members["c"].wait_for_version(corrected).manifest
    assert (list_members(manifest), manifest.rejected_uploads[0].code) == ("abc", "outlier_norm")


def test_operator_rejects_one_input(create_federation):
    federation = create_federation()
    receipt = federation.upload("a")["a"]
    for _ in range(2):
        assert federation.send("reject_input", body={"member": "a"}, round=1).json()["accepted_members"] == []
    with pytest.raises(UploadRejectedError, match="operator rejected"):
        federation.members["a"].wait_for_version(receipt)


def test_membership_changes_apply_to_the_next_round(create_federation):
    federation = create_federation()
    receipts = federation.upload("ab")
    late_member = Client(federation.operator.add_member("d", federation.directory))
    federation.operator.remove_member("b")
    with pytest.raises(ConflictError, match="joins the next one"):
        late_member.upload(create_update(3))

    federation.upload("c", seed=2)
    assert list_members(federation.members["a"].wait_for_version(receipts["a"]).manifest) == "abc"
    assert federation.operator.get_status().missing_members == ("a", "c", "d")
    assert late_member.upload(create_update(3)).round == 2  # One version behind.


def test_member_removal_that_would_make_the_quorum_unreachable_is_refused(create_federation):
    federation = create_federation(quorum=3)
    assert get_error(federation.send("remove_member", member="a")) == (409, "invalid_quorum")
    assert get_error(federation.send("remove_member", member="z")) == (404, "member_not_found")
    federation.operator.change_federation(quorum=2, allow_small_quorum=True)
    for _ in range(2):
        assert federation.operator.remove_member("a").members == ("b", "c")


def test_replacement_joins_the_open_round_that_needs_it_for_its_quorum(create_federation):
    federation = create_federation(quorum=3)
    federation.members["d"] = Client(federation.operator.add_member("d", federation.directory))
    federation.operator.remove_member("c")
    manifest = federation.members["a"].wait_for_version(federation.upload("abd")["a"]).manifest
    assert (list_members(manifest), manifest.quorum) == ("abd", 3)


def test_replacement_joins_the_open_round_when_its_predecessor_is_erased(create_federation):
    federation = create_federation(quorum=3)
    federation.upload("c", seed=5)
    federation.members["d"] = Client(federation.operator.add_member("d", federation.directory))
    federation.operator.remove_member("c")
    federation.operator.erase_member("c", confirm="c", wait_seconds=0)
    manifest = federation.members["a"].wait_for_version(federation.upload("abd")["a"]).manifest
    assert (list_members(manifest), manifest.quorum) == ("abd", 3)


def test_removal_is_refused_if_only_a_reused_name_could_complete_the_quorum(create_federation):
    federation = create_federation(members="abcd", quorum=3)
    federation.operator.remove_member("d")
    federation.operator.add_member("d", federation.directory)
    assert get_error(federation.send("remove_member", member="c")) == (409, "invalid_quorum")
    federation.upload("c", seed=2)
    federation.operator.remove_member("c")
    manifest = federation.members["a"].wait_for_version(federation.upload("ab")["a"]).manifest
    assert (list_members(manifest), manifest.quorum) == ("abc", 3)


def test_removal_applies_a_lowered_quorum_to_a_round_that_could_no_longer_seal(create_federation):
    federation = create_federation(members="abcd", quorum=4)
    federation.operator.change_federation(quorum=2, allow_small_quorum=True)
    federation.operator.remove_member("d")
    assert federation.operator.get_status().quorum == 3
    assert federation.members["a"].wait_for_version(federation.upload("abc")["a"]).manifest.quorum == 3


def test_initial_model_is_version_zero_and_the_first_base(create_federation, tmp_path):
    digest = write_model_file(tmp_path / "initial.safetensors", create_tensors(99))
    federation = create_federation(initial_model=tmp_path / "initial.safetensors")

    initial = federation.members["a"].get_latest_version()
    assert (initial.number, initial.model_digest) == (0, digest)
    version = federation.publish_round()
    assert (version.manifest.base_digest, version.manifest.parent_digest) == (digest, initial.manifest.digest)
    assert get_error(federation.send("start_replay", version=0)) == (409, "version_not_merged")


def test_initial_model_with_nan_is_refused(create_federation, tmp_path):
    tensors = create_tensors(0) | {"layers.1.bias": np.full(3, np.nan, np.float32)}
    write_model_file(tmp_path / "initial.safetensors", tensors)
    with pytest.raises(InvalidInputError, match=r"layers\.1\.bias"):
        create_federation(initial_model=tmp_path / "initial.safetensors")


def test_rollback_republishes_the_bytes_cancels_the_round_and_refuses_older_bases(create_federation):
    federation = create_federation()
    first = federation.publish_round(0)
    federation.publish_round(10)
    receipt = federation.upload("a", seed=20, base_version=2)["a"]

    for _ in range(2):
        assert federation.send("roll_back", body={"version": 1, "round": 3}).json()["number"] == 3

    restored = federation.members["b"].get_latest_version()
    assert (restored.number, restored.model_digest, restored.manifest.restores_version) == (
        3,
        first.model_digest,
        1,
    )
    with pytest.raises(UploadRejectedError, match="restored version 1"):
        federation.members["a"].wait_for_version(receipt)
    assert get_error(federation.start_upload("b", create_update(30, 2))) == (422, "base_version_too_old")
    assert federation.operator.replay_on_cluster(3) == first.model_digest
    assert federation.publish_round(40).manifest.base_digest == first.model_digest


def test_prune_deletes_inputs_and_keeps_models_and_receipts(create_federation, shared_cluster):
    federation = create_federation()
    first, second = federation.publish_round(0), federation.publish_round(10)
    receipt = federation.upload("a")["a"]

    def list_replicas():
        return list(shared_cluster.data_directory.rglob(f"*{receipt.upload_id}*"))

    assert list_replicas()
    assert federation.operator.prune_inputs(1) == 1

    assert get_error(federation.send("start_replay", version=1)) == (409, "inputs_pruned")
    download = partial(federation.send, "download_update", upload_id=receipt.upload_id)
    assert get_error(download("a")) == (409, "inputs_pruned")
    wait_until(lambda: not list_replicas(), "the replicas to be deleted")
    assert get_error(download()) == (409, "inputs_pruned")
    assert federation.upload("a")["a"] == receipt
    assert hashlib.sha256(federation.send("download_model", version=1).data).hexdigest() == first.model_digest
    assert federation.operator.replay_on_cluster(2) == second.model_digest


@pytest.mark.anyio
async def test_download_that_a_prune_overtakes_reports_the_prune(create_federation, shared_cluster):
    federation = create_federation()
    federation.publish_round(0)
    upload_id = federation.upload("a")["a"].upload_id
    path = FederationKeys(federation.name).get_descriptor_key(upload_id).path
    async with shared_cluster.nodes["node-1"].config.create_store() as store:
        descriptor = await store.get(path)
        federation.operator.prune_inputs(1)

        async def is_deleted():
            return await store.get(path) is None

        await wait_until_async(is_deleted)
        # The request then reads the descriptor as before the deletion, and the object as after it.
        await store.commit([], [Put(path, descriptor.value)])
    assert get_error(federation.send("download_update", upload_id=upload_id)) == (409, "inputs_pruned")


def test_members_see_only_their_own_scores_and_the_operator_sees_the_means(create_federation):
    federation = create_federation()
    federation.publish_round()
    federation.members["a"].report_evaluation(1, 0.9, 0.5)
    federation.members["b"].report_evaluation(1, 0.3, 0.7)
    assert federation.members["a"].list_evaluations()[0].gain_share is None

    federation.members["c"].report_evaluation(1, 0.6, 0.3)
    (member_view,), (operator_view,) = (
        federation.members["a"].list_evaluations(),
        federation.operator.list_evaluations(),
    )
    assert (member_view.own.own_score, member_view.mean_own_score) == (0.5, None)
    assert (member_view.gain_share, operator_view.gain_share) == (None, pytest.approx(2 / 3))
    assert operator_view.mean_published_score == pytest.approx(0.6)
    unknown = federation.send("report_evaluation", "a", {"published_score": 1, "own_score": 1}, version=2)
    assert get_error(unknown) == (404, "version_not_found")


def test_manifest_with_a_rejection_keeps_the_format_of_the_first_sdk(create_federation):
    federation = create_federation()
    federation.upload("a", 100)
    federation.operator.reject_input("a", round_number=1)
    manifest = federation.publish_round().manifest
    assert manifest.format_version == 1
    assert [item.keys() for item in json.loads(manifest.content)["rejected_uploads"]] == [{"member", "code"}]
