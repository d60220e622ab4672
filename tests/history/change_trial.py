"""Trials that aim operator actions and faults at what 8-bit changes depend on: their bases."""

import pytest

from fedmerge import FedmergeError, Update
from tests.archive.support import destroy_all_disks, run_archive_command, wait_until_archived
from tests.history.faults import ALL_FAULTS
from tests.history.trained_federation import (
    CLASS_NAMES,
    INITIAL_CLASS_COUNT,
    MEMBERS,
    QUORUM,
    TrainedFederation,
)
from tests.support.restores import restore_backup
from tests.support.waiting import wait_until

_LATE_BASE = 2
_LATE_MEMBER, _ERASED_MEMBER = MEMBERS[-2:]


def run_pinned_base_trial(injector, directory, phase, fault, archive_url=None):
    """A late change is accepted, and then everything that can remove its base runs. Return the violations.

    The fault occurs in ``phase`` of that round, and again in the round that repeats it after a rollback.
    """
    cluster, federation = injector.cluster, TrainedFederation(injector.cluster, directory)
    operator = federation.operator
    if archive_url:
        run_archive_command(cluster, "configure", archive_url)
    for number in range(1, 8):
        federation.run_round([*MEMBERS[: QUORUM - 1], _ERASED_MEMBER])
        if number == _LATE_BASE:  # The late update gets rows that its base lacks.
            operator.add_classes(CLASS_NAMES[INITIAL_CLASS_COUNT:][:4])
            late_update = federation.create_update(_LATE_MEMBER, _LATE_BASE)
    updates = {member: federation.create_update(member, 7) for member in MEMBERS[:QUORUM]}
    receipts = {
        member: federation.upload_update(member, update)
        for member, update in (updates | {_LATE_MEMBER: late_update}).items()
    }
    sealed_digest = federation.set_reference_inputs(1)
    operator.change_retention(keep_inputs=1, keep_versions=5)
    operator.remove_member(_ERASED_MEMBER)
    operator.erase_member(_ERASED_MEMBER, confirm=_ERASED_MEMBER, wait_seconds=0)
    if archive_url:
        wait_until(lambda: run_archive_command(cluster, "status")["offloaded_object_count"], "offloading")
    else:
        wait_until(lambda: any(item.is_removed for item in operator.list_versions()), "a version's removal")
    operator.prune_inputs(7)

    def publish_under_fault(receipts, change_inputs):
        if fault == "restored_disk":
            injector.copy_disks()
        with federation.hold_round(phase) as release_hold:
            change_inputs()
            with ALL_FAULTS[fault](injector):
                release_hold()
                version = federation.wait_for_version(receipts)
                federation.replay_version(version.number)
        injector.wait_for_recovery()
        return version

    def change_inputs():
        federation.set_reference_inputs(1)  # This deletes the stored object that the merge has opened.
        federation.set_reference_inputs(2)
        operator.add_classes(CLASS_NAMES[INITIAL_CLASS_COUNT:])

    version = publish_under_fault(receipts, change_inputs)
    assert version.manifest.model_change_digest
    assert phase == "seal" or version.manifest.reference_inputs_digest == sealed_digest
    assert federation.upload_update(_LATE_MEMBER, late_update) == receipts[_LATE_MEMBER]

    federation.read_version(base_number := operator.roll_back(7).number)
    with pytest.raises(FedmergeError, match="base_version"):
        federation.upload_updates([MEMBERS[QUORUM]], _LATE_BASE)
    receipts = federation.upload_updates([_LATE_MEMBER])
    for member, update in updates.items():  # The SDK needs the base to blind a repeated change.
        repeated = Update(update.arrays, update.sample_count, base_number, update.base_digest)
        receipts[member] = federation.upload_update(member, repeated)
        assert receipts[member].digest != repeated.digest
    version = publish_under_fault(receipts, lambda: None)
    if archive_url:
        wait_until_archived(cluster)
        destroy_all_disks(cluster)
        restore_backup(cluster, "--from-archive", archive_url)
        operator.confirm_members()
        for number in (8, version.number):
            federation.replay_version(number)
        federation.read_version(operator.get_status().latest_version)
        receipts = federation.upload_updates(MEMBERS[:QUORUM], version.number)  # It has a new number too.
        federation.end_uploads()
        federation.replay_version(federation.wait_for_version(receipts).number)
    return federation.check_history()
