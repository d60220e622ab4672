"""After the last round: reads back everything that was promised, and adds the answers to the history."""

from functools import partial

import fedmerge
from tests.history.audit import read_final_uploads, read_version
from tests.history.checker import list_final_uploads
from tests.history.http_client import HttpClient
from tests.history.record import OPERATOR
from tests.support.commands import run_command
from tests.support.waiting import wait_until


def audit_federation(federation):
    history, operator = federation.history, federation.operator
    http = HttpClient(history, OPERATOR, operator.credentials)
    # An upload that lost the race with the last seal would stay unresolved.
    federation.cancel_round(None, operator.get_status())
    read_final_uploads(http, history)
    _wait_for_retention(federation)
    for version in operator.list_versions():
        read_version(http, version.version)
        if version.version:
            federation.record_replay(version.version)
    number = operator.get_version().number
    history.record_call(
        OPERATOR, "replay_export", partial(_replay_export, federation, number), version=number
    )
    operator.export_evidence(federation.directory / "evidence.json")
    paths = [federation.directory / "evidence.json", *federation.directory.glob("members/**/evidence")]
    verify = partial(fedmerge.verify_evidence, paths, [operator.credentials.ca_certificate])
    history.record_call(OPERATOR, "verify_evidence", verify)
    wait_until(lambda: all(item.state == "complete" for item in operator.list_deletions()), "all erasures")
    environment = federation.environment
    history.record_fact(OPERATOR, "list_stored_objects", environment.list_stored_objects())
    history.record_fact(OPERATOR, "list_archived_objects", environment.list_archived_objects())
    if federation.plan.has_archive:
        environment.wait_for_archive()
        environment.verify_archive()


def delete_federation(federation):
    """Delete it after the audit, and record what remains on the disks."""
    operator = federation.operator
    operator.delete_federation(confirm=federation.plan.name, wait_seconds=0)
    wait_until(lambda: all(item.state == "complete" for item in operator.list_deletions()), "the deletion")
    environment = federation.environment
    object_ids = {*environment.list_stored_objects(), *environment.list_archived_objects()}
    remaining_objects = sorted(object_ids.difference(environment.list_audit_pages()))
    federation.history.record_fact(OPERATOR, "list_remaining_objects", remaining_objects)


def _wait_for_retention(federation):
    """Wait until the nodes' disks hold only the inputs of the last ``keep_inputs`` merges."""
    if (keep_inputs := federation.plan.keep_inputs) == "all":
        return
    numbers = [item.version for item in federation.operator.list_versions() if item.input_count]
    uploads = list_final_uploads(federation.history)
    old_ids = {key for key, upload in uploads.items() if upload["version"] in numbers[:-keep_inputs]}
    wait_until(
        lambda: old_ids.isdisjoint(federation.environment.list_stored_objects()),
        f"the removal of the inputs beyond keep_inputs={keep_inputs}",
    )


def _replay_export(federation, number):
    export = federation.operator.export_version(number, federation.directory / "export")
    if (result := run_command("replay", "--from-export", export.path)).exit_code:
        raise fedmerge.FedmergeError("replay_failed", result.stderr)
