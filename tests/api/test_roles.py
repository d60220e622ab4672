"""Every route's answer to every kind of token, on both metadata backends."""

import pytest

from fedmerge import Client
from fedmerge.client.monitoring import MonitoringClient
from fedmerge.client.operator_access import AccessClient
from fedmerge.protocol.request_ids import REQUEST_ID_HEADER
from fedmerge.protocol.routes import ROUTES
from tests.api.federation import Federation, get_error
from tests.support.operators import add_operator, get_states
from tests.support.waiting import wait_until

# This table is the specification, so it is not derived from the route table. Other routes admit only admins.
PUBLIC_ROUTES = ("get_health", "get_readiness", "get_openapi")
ROUTE_NAMES_BY_ROLES = {
    "metrics": "get_metrics",
    "member": "start_upload put_chunk put_chunk_part commit_upload upload_file report_evaluation",
    "read_only member viewer auditor admin": """
        get_federation get_spec get_catalog get_training_config download_attachment get_status
        get_latest_version get_approved_version get_best_version list_versions get_version get_manifest
        get_signed_manifest get_signed_chain download_model download_refitted_classifier
        download_model_change
    """,
    "member viewer auditor admin": """
        get_member_request_id get_upload get_signed_receipt download_reference_inputs download_mean_step
        list_evaluations
    """,
    "member auditor admin": "download_update",
    "viewer auditor admin": """
        get_cluster_status get_overview list_operators list_webhooks get_archive list_nodes list_federations
        list_deletions get_retention get_replay
    """,
    "auditor admin": "get_operator_request_id list_audit_entries list_inputs start_replay",
}
EXPECTED_ROLES = {
    name: roles.split() for roles, names in ROUTE_NAMES_BY_ROLES.items() for name in names.split()
}
# Without a body, and with these parameters, an admitted request changes nothing that a later one reads.
PARAMETERS = {"digest": "0" * 64, "index": 0, "part": 0, "version": 1, "round": 99}
PARAMETERS |= dict.fromkeys(("member", "node", "operator", "webhook"), "absent")


def get_expected_error(route_name, role):
    if route_name in PUBLIC_ROUTES or role in EXPECTED_ROLES.get(route_name, ["admin"]):
        return None
    if route_name == "get_metrics" or role in ("metrics", "removed", "unknown"):
        return 401, "invalid_token"
    return (401, "token_expired") if role == "expired" else (403, "permission_denied")


@pytest.mark.parametrize("metadata", ["sqlite", "etcd"])
def test_every_route_admits_exactly_its_roles(start_cluster, tmp_path, metadata):
    federation = Federation(start_cluster(metadata=metadata), tmp_path)
    initial, receipts = federation.operator, federation.upload("abc")
    federation.members["a"].wait_for_version(receipts["a"], timeout=300)
    initial.replay_on_cluster(1)
    clients = {role: add_operator(initial, role, role, tmp_path) for role in ("admin", "auditor", "viewer")}
    clients["member"] = federation.members["a"]
    clients["read_only"] = Client(initial.add_read_only_token("a", tmp_path))
    clients["expired"] = add_operator(initial, "expired", "admin", tmp_path, lifetime_seconds=0.5)
    clients["removed"] = add_operator(initial, "removed", "admin", tmp_path)
    AccessClient(initial).remove_operator("removed")
    wait_until(lambda: get_states(initial)["expired"] == "expired", "the token to expire")
    tokens = [(role, client.credentials.token) for role, client in clients.items()]
    tokens += [("admin", initial.credentials.token), ("unknown", "0" * 64)]
    tokens += [("metrics", MonitoringClient(clients["admin"]).metrics_token)]
    parameters = PARAMETERS | {"upload_id": receipts["a"].upload_id}

    assert EXPECTED_ROLES.keys() <= ROUTES.keys()
    for index, route in enumerate(ROUTES.values()):
        admitted_statuses = set()
        for role, token in tokens:
            headers = {}
            if route.subjects:
                id_arguments = ("get_member_request_id", "a" if role == "member" else None)
                headers[REQUEST_ID_HEADER] = federation.send(*id_arguments).json()["request_id"]
            response = federation.send(
                route.name, token=token, parameters=parameters, headers=headers, node=index % 3
            )
            if expected_error := get_expected_error(route.name, role):
                assert get_error(response) == expected_error, (route.name, role)
            else:
                admitted_statuses.add(response.status)
        assert len(admitted_statuses) == 1, (route.name, admitted_statuses)
        assert admitted_statuses <= ({200, 404} if route.method == "GET" else {200, 204, 400, 404, 409})
