"""One member's request rate is limited on each node, and the SDK waits instead of failing."""

from fedmerge import Client
from tests.api.federation import create_update, get_error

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
