"""One member's request rate is limited on each node, and the SDK waits instead of failing."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
import urllib3

from fedmerge import Client
from fedmerge.errors import AuthenticationError, RateLimitedError
from fedmerge.node.api import throttling
from fedmerge.protocol.routes import ROUTES
from tests.api.federation import create_update, get_error
from tests.api.test_connection_limits import open_tls
from tests.support.waiting import wait_until

BURST_COUNT = 200
MAX_REQUEST_COUNT = 5000


def poll_until_refused(federation, caller, **options):
    """Return the number of answered requests, and the refusal."""
    for index in range(MAX_REQUEST_COUNT):
        response = federation.send("get_federation", caller, **options)
        if response.status == 429:
            return index, response
    raise AssertionError(f"None of {MAX_REQUEST_COUNT} requests was refused")


def test_polling_member_is_refused_and_others_are_not(create_federation):
    federation = create_federation()
    answered_count, refusal = poll_until_refused(federation, "a")
    assert answered_count >= BURST_COUNT
    assert get_error(refusal) == (429, "rate_limited") and refusal.headers["Retry-After"] == "1"
    assert federation.send("get_federation", "b").status == 200
    assert all(federation.send("get_federation").status == 200 for _ in range(2 * BURST_COUNT))


def test_revoked_token_is_limited_before_it_is_checked(create_federation, tmp_path):
    federation = create_federation()
    federation.operator.rotate_token("a", tmp_path / "rotated")
    assert federation.send("get_federation", "a").status == 401
    poll_until_refused(federation, "a")


def test_sdk_with_one_endpoint_completes_an_upload_above_the_limit(create_federation, tmp_path):
    federation = create_federation()
    credentials = federation.members["a"].credentials
    credentials.model_copy(update={"endpoints": (federation.urls[0],)}).save(tmp_path / "member.toml")
    client = Client(tmp_path / "member.toml")
    poll_until_refused(federation, "a")
    assert all(client.get_status().round == 1 for _ in range(40))
    assert client.upload(create_update(1)).round == 1


def test_changing_invalid_tokens_are_limited_and_valid_ones_of_that_address_are_not(create_federation):
    federation = create_federation()
    default_pool = federation.pool
    federation.pool = urllib3.PoolManager(**default_pool.connection_pool_kw, source_address=("127.0.0.7", 0))

    def send_token(index):
        return get_error(federation.send("get_federation", token=f"invalid-{index}"))

    errors = []
    with ThreadPoolExecutor(20) as pool:
        while (429, "rate_limited") not in errors:
            assert len(errors) < MAX_REQUEST_COUNT
            errors += pool.map(send_token, range(len(errors), len(errors) + 100))
    assert set(errors[:400]) == {(401, "invalid_token")}
    assert [federation.send("get_federation", caller).status for caller in ("a", None)] == [200, 200]
    federation.pool = default_pool
    assert send_token(0) == (401, "invalid_token")


def test_abandoned_long_polls_do_not_count_as_in_progress(shared_cluster, create_federation):
    federation = create_federation()
    path = ROUTES["get_latest_version"].format_path(federation=federation.name)
    token = federation.members["a"].credentials.token
    request = f"GET {path}?wait=60 HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n\r\n".encode()
    with ExitStack() as connections:
        while federation.send("get_federation", "a").status != 503:
            connections.enter_context(open_tls(shared_cluster.nodes["node-1"].config)).sendall(request)
    wait_until(lambda: federation.send("get_federation", "a").status == 200, timeout_seconds=30)


@pytest.mark.anyio
async def test_valid_token_is_admitted_while_the_bucket_of_its_address_is_empty(monkeypatch):
    monkeypatch.setattr(throttling, "INVALID_TOKEN_LIMIT", throttling.RateLimit("requests", 0, 0))
    throttle = throttling.AuthenticationThrottle()
    async with throttle.admit_attempt("127.0.0.1", "token hash"):
        pass
    with pytest.raises(RateLimitedError, match="revoked"):
        async with throttle.admit_attempt("127.0.0.1", "token hash"):
            raise AuthenticationError("invalid_token", "The token is revoked.")
