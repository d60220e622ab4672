"""Holds the committed OpenAPI document to a running server."""

import json
from pathlib import Path

import jsonschema

from fedmerge.client.monitoring import MonitoringClient
from tests.api.federation import create_update

DOCUMENT = json.loads((Path(__file__).parents[2] / "docs/reference/openapi.json").read_text())
OPERATIONS = {
    operation["operationId"]: operation for path in DOCUMENT["paths"].values() for operation in path.values()
}


def test_committed_document_is_the_one_that_the_server_generates(create_federation):
    served = create_federation().send("get_openapi").json()
    assert served == DOCUMENT, "Run: python -m fedmerge.protocol.openapi > docs/reference/openapi.json"


def test_responses_match_their_documented_schemas(create_federation):
    federation = create_federation()
    federation.publish_round()
    federation.members["a"].report_evaluation(1, 0.9, 0.5)
    parameters = {
        "version": 1,
        "round": 2,
        "upload_id": federation.upload("a", 5, 1)["a"].upload_id,
        "member": "c",
        "digest": "0" * 64,
    }
    calls = [
        ("start_upload", "b", create_update(6, 1).describe().model_dump_json()),
        ("commit_upload", "a", None),
        ("start_replay", None, None),
        *((path["get"]["operationId"], None, None) for path in DOCUMENT["paths"].values() if "get" in path),
        ("change_round", None, {"quorum": 3}),
        ("remove_member", None, None),
        ("roll_back", None, {"version": 1, "round": 2}),
        ("prune_inputs", None, {"through_version": 1}),
        ("list_inputs", "a", None),
        ("erase_member", None, {"dry_run": False}),
        ("list_deletions", None, None),
    ]
    error_statuses = {
        ("list_inputs", "a"): 403,
        ("get_archive", None): 404,
        ("download_attachment", None): 404,
        ("download_mean_step", None): 404,
        ("download_reference_inputs", None): 404,
        ("download_refitted_classifier", None): 404,
        ("download_model_change", None): 404,
    }
    for name, caller, body in calls:
        token = MonitoringClient(federation.operator).metrics_token if name == "get_metrics" else None
        response = federation.send(name, caller, body, token=token, parameters=parameters)
        assert response.status == error_statuses.get((name, caller), 200), name
        content = OPERATIONS[name]["responses"]["200" if response.status == 200 else "default"]["content"]
        if schema := content[response.headers["Content-Type"].partition(";")[0]].get("schema"):
            jsonschema.validate(response.json(), schema | {"components": DOCUMENT["components"]})
