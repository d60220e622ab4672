import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from fedmerge import Client
from fedmerge.protocol.routes import ROUTES
from tests.api.federation import create_update, get_error

PARAMETERS = {
    "upload_id": "0",
    "digest": "0" * 64,
    "index": 0,
    "part": 0,
    "version": 1,
    "round": 1,
    "member": "b",
    "node": "node-9",
    "operator": "ana",
    "webhook": "chat",
}
PROTECTED_ROUTES = [route for route in ROUTES.values() if route.access != "public"]


def test_every_protected_route_refuses_unknown_tokens_and_those_of_another_federation(create_federation):
    federation, other = create_federation(), create_federation()
    for route in PROTECTED_ROUTES:
        foreign_tokens = [other.members["a"].credentials.token] if "{federation}" in route.path else []
        for token in ("wrong", "\xe9", *foreign_tokens):
            response = federation.send(route.name, token=token, parameters=PARAMETERS)
            assert get_error(response) == (401, "invalid_token"), route.name
    assert get_error(federation.pool.request("GET", federation.urls[0] + "/v1/cluster")) == (
        401,
        "invalid_token",
    )
    unknown = federation.send("get_status", "a", parameters={"federation": "unknown"})
    assert get_error(unknown) == (401, "invalid_token")


def test_upload_of_another_member_is_indistinguishable_from_an_unknown_one(create_federation):
    federation = create_federation()
    for upload_id in (federation.upload("a")["a"].upload_id, federation.send_chunks("c", create_update(2))):
        for route in ROUTES.values():
            if "{upload_id}" in route.path:
                response = federation.send(route.name, "b", upload_id=upload_id, index=0, part=0)
                assert get_error(response) == (404, "upload_not_found")


def test_digests_of_another_member_give_no_access_to_its_chunks(create_federation):
    federation = create_federation()
    federation.upload("a")
    started = federation.start_upload("b", create_update(0)).json()

    assert (started["state"], started["chunks"][0]["is_stored"]) == ("pending", False)
    assert get_error(federation.send("commit_upload", "b", upload_id=started["upload_id"])) == (
        409,
        "chunks_missing",
    )
    assert federation.send("download_update", "b", upload_id=started["upload_id"]).status == 409


def test_no_document_that_a_member_can_read_holds_a_sample_count(create_federation):
    federation = create_federation()
    federation.publish_round()
    for route in ROUTES.values():
        if route.method == "GET" and "member" in route.roles and route.response is not bytes:
            numbers = []
            json.loads(federation.send(route.name, "a", parameters=PARAMETERS).data, parse_int=numbers.append)
            assert not {"7001", "7002", "21003"} & set(numbers), route.name


@pytest.mark.parametrize("action", ["rotate", "remove"])
def test_revoked_token_fails_at_once_on_every_node_and_ends_a_long_poll(create_federation, action):
    federation = create_federation()
    upload_id = federation.send_chunks("a", create_update(0))
    assert [federation.send("get_status", "a", node=node).status for node in range(3)] == [200] * 3

    with ThreadPoolExecutor(1) as pool:
        long_poll = pool.submit(federation.send, "get_latest_version", "a", query="?wait=60")
        if action == "rotate":
            assert Client(federation.operator.rotate_token("a", federation.directory)).get_status().round == 1
        else:
            federation.operator.remove_member("a")
        assert [federation.send("get_status", "a", node=node).status for node in range(3)] == [401] * 3
        assert federation.send("commit_upload", "a", upload_id=upload_id).status == 401
        assert long_poll.result().status == 401
