"""Checks histories that a restore from the archive divides. It imports nothing from fedmerge."""

from tests.history.checker import (
    check_durability,
    check_monotonic_versions,
    check_published_versions,
    list_inputs,
    list_manifests,
    list_receipts,
)


def _get_restore_time(history):
    (restore,) = history.list_answers("restore")
    return restore.start


def _check_restored_data(history):
    """Each version and upload must have an answer after the restore. Other checks compare its content."""
    restore_time = _get_restore_time(history)

    def list_arguments(operation, name):
        return {e.arguments[name] for e in history.list_answers(operation) if e.start > restore_time}

    for operation in ("get_version", "download_model", "replay_on_cluster"):
        if missing := list_manifests(history).keys() - list_arguments(operation, "version"):
            yield f"{operation} failed after the restore for the versions {sorted(missing)}"
    upload_ids = {receipt["upload_id"] for _, receipt in list_receipts(history)}
    if missing := upload_ids - list_arguments("get_upload", "upload_id"):
        yield f"The restore lost the uploads {sorted(missing)}"


def _check_revoked_access(history):
    revocation = history.list_answers("remove_member")[0]
    member = revocation.arguments["member"]
    events = [event for event in history.events if event.actor == member and event.start > revocation.end]
    if any(event.error is None for event in events):
        yield f"{member} was answered after its removal"
    if not any(event.error == "token_suspended" for event in events):
        yield "The restore did not lose the removal, so the trial shows nothing"


def _check_unique_numbers(history):
    manifests = list_manifests(history)
    versions = [event.result["version"] for event in history.list_answers("get_latest_version")]
    for version in [*versions, *(event.result for event in history.list_answers("wait_for_version"))]:
        if version["manifest"] != manifests[number := version["manifest"]["version"]]:
            yield f"The number {number} has two manifests"


def _check_resent_updates(history):
    """Two merges of the same updates would reveal an absent member's, so each resent one has noise."""
    restore_time, events = _get_restore_time(history), history.list_answers("wait_for_version")
    lost, resent = (
        {
            item
            for event in events
            if (event.start > restore_time) == is_later
            for item in list_inputs(event.result["manifest"])
        }
        for is_later in (False, True)
    )
    if not lost or dict(lost).keys() != dict(resent).keys():
        yield f"The members {sorted(dict(lost))} lost their updates, but {sorted(dict(resent))} were merged"
    if repeated := lost & resent:
        yield f"The updates {sorted(repeated)} were merged twice without noise"


LOAD_CHECKS = {
    "durability": check_durability,
    "reproducibility": check_published_versions,
    "restored_data": _check_restored_data,
}
INCIDENT_CHECKS = {
    "revoked_access": _check_revoked_access,
    "unique_numbers": _check_unique_numbers,
    "monotonic_versions": check_monotonic_versions,
    "resent_updates": _check_resent_updates,
}
