"""A voter whose database differs from the others' replaces it."""

import base64
import re

import pytest

from fedmerge.cluster.etcd.consistency import fetch_hash
from fedmerge.cluster.etcd.members import MemberClient
from fedmerge.cluster.etcd.process import get_member_directory
from fedmerge.cluster.etcd.voter_api import create_session
from fedmerge.metadata.store import Put
from tests.cluster import test_safe_return
from tests.support.etcd import connect_gateway, find_leader, wait_for_voters
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until_async

pytestmark = pytest.mark.anyio
cluster = test_safe_return.cluster

KEY = "damaged-record"
ENCODED_KEY = base64.b64encode(KEY.encode()).decode()
VALUE = b"no checksum"
# In etcd's protobuf, the key is followed by create_revision, mod_revision, version and the value.
FIELD_PATTERNS = {
    "mod_revision": rb"%b\x10.\x18(.)" % KEY.encode(),
    "value": rb"%b\x10.{7}(n)o checksum" % KEY.encode(),
}


def flip_bit(path, pattern):
    with path.open("r+b") as file:
        (match,) = re.finditer(pattern, file.read(), re.DOTALL)
        file.seek(match.start(1))
        file.write(bytes([match[1][0] ^ 0x40]))


@pytest.mark.parametrize(("field", "is_leader"), [("value", False), ("mod_revision", True)])
async def test_only_the_damaged_voter_rejoins(cluster, field, is_leader):
    leader = await find_leader(cluster)
    node = cluster.nodes[leader if is_leader else min(cluster.nodes.keys() - {leader})]
    url = node.config.etcd_url
    async with node.config.create_store() as store:
        revision = await store.commit([], [Put(KEY, VALUE)])
    await wait_for_voters(cluster)
    async with connect_gateway(cluster) as gateway, create_session(node.config, 60) as session:
        members = await MemberClient(gateway).list_members(url)
        await gateway.call_member(url, "/v3/maintenance/defragment", {}, DEFAULT_TIMEOUT_SECONDS)
        cluster.pause(node.name)
        flip_bit(get_member_directory(node.config) / "member/snap/db", FIELD_PATTERNS[field])
        cluster.resume(node.name)
        await gateway.call("/v3/kv/put", {"key": "AQ=="})  # An idle etcd 3.5 can keep serving a cached copy.
        # With a damaged mod_revision, only that member applies this, and its revision stays ahead.
        comparison = {"key": ENCODED_KEY, "target": "MOD", "result": "GREATER", "mod_revision": revision}
        await gateway.call(
            "/v3/kv/txn", {"compare": [comparison], "success": [{"request_put": {"key": "Ag=="}}]}
        )

        await wait_until_async(lambda: "rejoining" in node.log_path.read_text(), "the detection")
        await wait_for_voters(cluster)
        (stored,) = (await gateway.call_member(url, "/v3/kv/range", {"key": ENCODED_KEY}))["kvs"]
        assert (base64.b64decode(stored["value"]), int(stored["mod_revision"])) == (VALUE, revision)
        hashes = {await fetch_hash(session, member.url) for member in members}
        assert len(hashes) == 1 and None not in hashes
        replaced = set(members) - set(await MemberClient(gateway).list_members(url))
        assert [member.url for member in replaced] == [url]
