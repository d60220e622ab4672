"""Seeded, generated bad requests: each gets a JSON 4xx error, and the node's state and memory stay intact."""

import copy
import json
import pickle
import random
from concurrent.futures import ThreadPoolExecutor, as_completed

import psutil
import pytest

from fedmerge.node.api.throttling import MAX_MEMBER_REQUEST_COUNT
from fedmerge.protocol.routes import ROUTES
from fedmerge.protocol.tokens import hash_token
from tests.api.federation import SPEC, create_update, get_error

BAD_VALUES = [
    None,
    True,
    -1,
    0,
    1.5,
    2**64,
    10**400,
    float("nan"),
    "",
    "../x",
    "\ud800",
    "\0",
    "x" * 9000,
    [],
    {},
    [[1]],
]


def list_paths(document, path=()):
    children = (
        enumerate(document)
        if isinstance(document, list)
        else document.items()
        if isinstance(document, dict)
        else ()
    )
    return [
        child_path
        for key, child in children
        for child_path in [(*path, key), *list_paths(child, (*path, key))]
    ]


def mutate_document(document, generator):
    document = parent = copy.deepcopy(document)
    *parents, key = generator.choice(list_paths(document))
    for parent_key in parents:
        parent = parent[parent_key]
    if generator.random() < 0.15:
        del parent[key]
    else:
        parent[key] = generator.choice(BAD_VALUES)
    return json.dumps(document).encode()


def check_response(response):
    """A mutation can leave a request valid."""
    assert response.status < 500, response.data
    if response.status >= 400:
        assert set(response.json()["error"]) == {"code", "message"} and len(response.data) < 10_000


def create_federation_request(**changes):
    members = [{"name": name, "token_hash": hash_token(name)} for name in "ab"]
    request = {
        "name": "x",
        "spec": SPEC.model_dump(mode="json"),
        "members": members,
        "quorum": 1,
        "allow_small_quorum": True,
        "deadline_seconds": 9,
    }
    return request | changes


def test_mutated_descriptors_and_file_headers_are_refused_and_harm_nothing(create_federation, tmp_path):
    federation, generator, update = create_federation(), random.Random(0), create_update(0)
    update.save(tmp_path / "update")
    content = (tmp_path / "update").read_bytes()
    data_offset = 8 + int.from_bytes(content[:8], "little")
    for _ in range(150):
        check_response(
            federation.send(
                "start_upload", "a", mutate_document(update.describe().model_dump(mode="json"), generator)
            )
        )
        header = mutate_document(json.loads(content[8:data_offset]), generator)
        check_response(
            federation.send(
                "upload_file", "b", len(header).to_bytes(8, "little") + header + content[data_offset:]
            )
        )
    for size in (0, 5, 9, data_offset - 1, len(content) - 1):
        assert get_error(federation.send("upload_file", "c", content[:size])) == (400, "invalid_file")
    assert get_error(federation.send("upload_file", "c", pickle.dumps({"weight": 1}))) == (
        400,
        "not_an_update",
    )
    assert federation.send("upload_file", "c", content).status == 200


def test_every_route_refuses_malformed_bodies_parameters_and_queries(create_federation):
    federation, generator = create_federation(), random.Random(1)
    federation.publish_round()
    bodies = [b"", b"null", b"[]", b"{", b"\xff\xfe", b"[" * 5000, b'{"quorum": NaN}', b'{"unknown": 1}']
    for route in ROUTES.values():
        caller = "a" if route.access == "member" else None
        valid = {
            "upload_id": "0",
            "digest": "0" * 64,
            "index": 0,
            "part": 0,
            "version": 1,
            "round": 2,
            "member": "z",
            "node": "z",
            "operator": "z",
            "webhook": "z",
        }
        for body in bodies if route.request else []:
            response = federation.send(route.name, caller, body, parameters=valid)
            check_response(response)
            assert response.status >= 400, (route.name, body)
        for name in valid:
            for value in (
                ["-1", "9" * 10, "9" * 30, "a/b", "\0", "é", "٣"] if f"{{{name}}}" in route.path else []
            ):
                check_response(federation.send(route.name, caller, b"{}", parameters=valid | {name: value}))
        for query in (
            ["wait=-1", "wait=nan", "wait=61", "wait=%ff", "other=1"] if route.query.model_fields else []
        ):
            assert federation.send(route.name, caller, query="?" + query, parameters=valid).status == 400
    for _ in range(100):
        request = create_federation_request(name=federation.name)
        check_response(federation.send("create_federation", body=mutate_document(request, generator)))


@pytest.mark.parametrize(
    ("changes", "code", "subject"),
    [
        ({"quorum": 3}, "invalid_quorum", "quorum"),
        (
            {"members": [{"name": "a", "token_hash": hash_token(token)} for token in "12"]},
            "duplicate_member",
            "'a'",
        ),
        ({"members": [{"name": "../a", "token_hash": hash_token("1")}]}, "invalid_request", "members.0.name"),
        ({"name": "a b"}, "invalid_request", "name"),
    ],
)
def test_invalid_federation_is_refused(create_federation, changes, code, subject):
    federation = create_federation()
    error = federation.send("create_federation", body=create_federation_request(**changes)).json()["error"]
    assert error["code"] == code and subject in error["message"]


def test_repeated_creation_succeeds_and_a_different_one_conflicts(create_federation):
    federation = create_federation()
    request = create_federation_request(name=federation.name + "-2")
    assert [federation.send("create_federation", body=request, node=node).status for node in range(2)] == [
        200,
        200,
    ]
    assert get_error(federation.send("create_federation", body=request | {"quorum": 2})) == (
        409,
        "federation_exists",
    )


def test_oversized_body_or_header_is_refused_before_it_is_sent(create_federation):
    federation = create_federation()
    for route_name, body, size, code in [
        ("start_upload", b"{", 2**40, "body_too_large"),
        ("upload_file", b"{", 2**40, "body_too_large"),
        ("upload_file", (2**40).to_bytes(8, "little") + b"{", 2**20, "header_too_large"),
    ]:
        response = federation.send(route_name, "a", body, headers={"Content-Length": str(size)})
        assert get_error(response) == (413, code)
        federation.pool.clear()
    chunked_body = iter([b" " * 2**16] * 8)
    assert get_error(federation.send("start_upload", "a", chunked_body)) == (413, "body_too_large")


def test_body_with_very_many_errors_takes_bounded_memory(create_federation, shared_cluster):
    federation, process = create_federation(), psutil.Process(next(iter(shared_cluster.nodes.values())).pid)
    federation.publish_round()  # The kernels are loaded, so nothing else allocates.
    tensor = {"key": "k", "dtype": "F32", "shape": [], "block_digests": [1] * 130_000}
    body = json.dumps({"sample_count": 1, "base_version": 0, "tensors": [tensor]}, separators=(",", ":"))
    initial_bytes = process.memory_info().rss
    for _ in range(10):
        assert get_error(federation.send("start_upload", "a", body)) == (400, "invalid_request")
    assert process.memory_info().rss - initial_bytes < 200 * 2**20


def test_member_with_too_many_requests_is_slowed_and_others_are_not(create_federation):
    federation = create_federation()
    with ThreadPoolExecutor(MAX_MEMBER_REQUEST_COUNT + 1) as pool:
        polls = [
            pool.submit(federation.send, "get_latest_version", "c", query="?wait=60")
            for _ in range(MAX_MEMBER_REQUEST_COUNT + 1)
        ]
        refused = next(as_completed(polls)).result()
        assert get_error(refused) == (503, "too_many_requests") and "Retry-After" in refused.headers
        assert federation.send("get_status", "a").status == 200
        federation.upload("ab")
        federation.operator.change_round(deadline_seconds=0.1, round_number=1)
        assert sum(poll.result().status == 200 for poll in polls) == MAX_MEMBER_REQUEST_COUNT


def test_malformed_node_url_is_refused(create_federation):
    federation = create_federation()
    authorities = ["a..invalid:1", f"{'a' * 64}.invalid:1", "[::1:1", "127.0.0.1:x", "127.0.0.1:65536", ":1"]
    cases = [(field, authority) for field in ("url", "peer_url", "etcd_url") for authority in authorities]
    for field, authority in [*cases, ("etcd_url", "127.0.0.1"), ("etcd_url", "127.0.0.1:65535")]:
        body = {"url": federation.urls[0], "peer_url": federation.urls[0], field: f"https://{authority}"}
        response = federation.send("add_node", None, body, parameters={"node": "node-1"})
        assert get_error(response) == (400, "invalid_request"), body
