"""A trial whose fault occurs while the coordinator moves old records into a history page."""

from functools import partial

from fedmerge.node.history import PAGE_VERSION_COUNT
from tests.archive.support import run_archive_command
from tests.end_to_end.test_deletion import list_keys, list_stored_ids
from tests.end_to_end.test_history_pages import ROUND_COUNT, run_reviewed_rounds
from tests.history.faults import ALL_FAULTS
from tests.history.holds import PAGE_HOLD_NAME, Hold
from tests.history.http_client import HttpClient
from tests.history.record import OPERATOR, History
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until


def _read_history(http, endpoint):
    """Return one node's reports and reviews of the first page's versions, and its audit log."""
    read_document = partial(http.repeat_request, endpoint=endpoint)
    entries = read_document("list_audit_entries").result["entries"]
    return (
        read_document("list_evaluations").result["evaluations"][:PAGE_VERSION_COUNT],
        [item["review"] for item in read_document("list_versions").result["versions"][:PAGE_VERSION_COUNT]],
        [(entry["time"], entry["action"], entry["details"]) for entry in entries],
    )


def run_page_trial(injector, directory, phase, fault, archive_url=None):
    """Assert that no confirmed record changes, and that a late report and an erasure survive the move."""
    cluster = injector.cluster
    federation = start_federation(cluster, directory, 4, quorum=3, max_rounds_per_week=100)
    operator = federation.operator
    if archive_url:
        run_archive_command(cluster, "configure", archive_url)
    first, *_ = run_reviewed_rounds(federation, 1)
    erased_id = federation.clients["member-03"].upload(federation.create_update(1003)).upload_id
    injector.copy_disks()
    run_reviewed_rounds(federation, ROUND_COUNT - 1)
    hold = Hold.install(PAGE_HOLD_NAME, phase, 0, cluster.control_directory)
    operator.change_retention(keep_inputs=1, keep_versions=5)
    wait_until(hold.is_entered, f"the phase {phase}")

    federation.clients["member-00"].report_evaluation(first, 0.9, 0.5, sample_count=1000)
    del federation.clients["member-03"]
    operator.remove_member("member-03")
    erasure = operator.erase_member("member-03", confirm="member-03", wait_seconds=0).deletion
    http = HttpClient(History({"name": federation.name}), OPERATOR, operator.credentials)
    *expected, audit_log = _read_history(http, None)
    with ALL_FAULTS[fault](injector):
        hold.release()
        versions = run_reviewed_rounds(federation, PAGE_VERSION_COUNT)
        wait_until(lambda: len(list_keys(cluster, "/version-pages/")) > 0, "a page")
    injector.wait_for_recovery()
    versions += run_reviewed_rounds(federation, PAGE_VERSION_COUNT)
    wait_until(lambda: not list_keys(cluster, "/evaluations/1/"), "the removal of the first reports")

    for endpoint in http.endpoints:
        *records, later_log = _read_history(http, endpoint)
        assert (records, later_log[: len(audit_log)]) == (expected, audit_log), endpoint
    wait_until(
        lambda: any((item.id, item.state) == (erasure.id, "complete") for item in operator.list_deletions()),
        "the erasure",
    )
    assert erased_id not in list_stored_ids(cluster)
    replayed = versions[0] if archive_url else versions[-1]
    assert operator.replay_on_cluster(replayed.number) == replayed.model_digest
    deletion = operator.delete_federation(confirm=federation.name, wait_seconds=DEFAULT_TIMEOUT_SECONDS)
    assert deletion.state == "complete"
    assert len(operator.list_audit_entries()) > len(later_log)
