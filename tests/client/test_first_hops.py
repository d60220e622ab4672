"""The choice of the holder that receives a chunk."""

import json

import pytest

from fedmerge.client.first_hops import FirstHopSelector
from fedmerge.protocol.messages import BACKLOGS_HEADER, ChunkTarget

MIB = 2**20
CHUNK = ChunkTarget(index=0, size=MIB, urls=("a", "b", "c"), is_stored=False)


def record_backlogs(selector, **mebibytes):
    selector.record_response({BACKLOGS_HEADER: json.dumps({url: MIB * n for url, n in mebibytes.items()})})


@pytest.mark.parametrize(
    ("mebibytes", "expected_url"),
    [
        ({}, "a"),
        ({"a": 150, "b": 100, "c": 100}, "a"),
        ({"a": 300, "b": 150, "c": 100}, "c"),
        ({"a": 64}, "b"),
    ],
)
def test_first_holder_is_passed_only_for_a_much_smaller_backlog(mebibytes, expected_url):
    record_backlogs(selector := FirstHopSelector(), **mebibytes)

    assert selector.order_urls(CHUNK)[0] == expected_url
