"""The comparison of etcd's member names with the voters' URLs."""

import asyncio
from types import SimpleNamespace

import pytest

from fedmerge.metadata.etcd_gateway import EtcdGateway, derive_member_name


@pytest.mark.parametrize("host", ["[fd09::1]", "[fd09:0:0::A]", "10.0.0.1", "node.example"])
def test_voter_is_not_listed_as_a_retired_member(host):
    voter_url, retired_url = f"https://{host}:8442", "https://[fd09::2]:8442"

    async def call(path, request):
        return {"members": [{}, *({"name": derive_member_name(url)} for url in (voter_url, retired_url))]}

    urls = asyncio.run(EtcdGateway.list_member_urls(SimpleNamespace(call=call), [voter_url]))
    assert urls == [retired_url]
