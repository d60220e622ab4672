"""A trial that puts a fault between the two admins of one action, and after an admin's removal."""

from contextlib import suppress

import pytest

from fedmerge import ConflictError
from fedmerge.client import OperatorClient
from fedmerge.client.operator_access import AccessClient
from tests.history.faults import ALL_FAULTS
from tests.history.http_client import HttpClient
from tests.history.member import run_concurrently
from tests.history.record import History
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS


def _require_second_admin(admin, keep_inputs):
    with pytest.raises(ConflictError) as error:
        admin.change_retention(keep_inputs=keep_inputs)
    assert error.value.code == "second_admin_required"


def run_access_trial(injector, directory, faults):
    """Assert that an action takes effect exactly once, and only at the request of two current admins."""
    federation = start_federation(injector.cluster, directory)
    access = AccessClient(initial := federation.operator)
    first, second, *leavers = (
        OperatorClient(
            access.add_operator(f"admin-{index}", "admin", directory),
            federation.name,
            retry_timeout_seconds=DEFAULT_TIMEOUT_SECONDS,
        )
        for index in range(2 + len(faults))
    )
    access.change_policy(requires_second_admin=True)
    expected_counts = []
    for index, (fault, leaver) in enumerate(zip(faults, leavers, strict=True)):
        approved, consumed, lapsed, concurrent = range(10 * index + 1, 10 * index + 5)
        injector.copy_disks()
        for admin, count in ((first, approved), (first, consumed), (leaver, lapsed)):
            _require_second_admin(admin, count)
        second.change_retention(keep_inputs=consumed)
        access.remove_operator(f"admin-{2 + index}")
        with ALL_FAULTS[fault](injector):
            _require_second_admin(second, consumed)
            _require_second_admin(second, lapsed)
            second.change_retention(keep_inputs=approved)

            def request_action(admin, count=concurrent):
                with suppress(ConflictError):
                    return admin.change_retention(keep_inputs=count)
                return None

            results = run_concurrently(lambda: request_action(first), lambda: request_action(second))
        expected_counts += [consumed, approved, *(concurrent for result in results if result)]
        assert None in results
        http = HttpClient(History({"name": federation.name}), "leaver", leaver.credentials)
        for url in leaver.credentials.endpoints:
            assert http.repeat_request("get_status", endpoint=url).error == "invalid_token"
        injector.wait_for_recovery()
        entries = [
            entry
            for entry in initial.list_audit_entries()
            if (entry.action, entry.federation) == ("retention_changed", federation.name)
        ]
        assert [entry.details["keep_inputs"] for entry in entries] == expected_counts
