import asyncio

import pytest

from fedmerge import create_mlp_spec
from fedmerge.rounds.keys import FederationKeys


@pytest.mark.xfail(reason="Each catalog change stores a whole spec, which is never deleted.", strict=True)
def test_specs_that_no_upload_or_version_uses_are_not_kept(create_federation, shared_cluster):
    federation = create_federation(spec=create_mlp_spec((6, 8, 2), class_names=["a", "b"]))
    for index in range(5):
        federation.operator.add_classes([f"class-{index}"])

    async def count_specs():
        async with shared_cluster.nodes["node-1"].config.create_store() as store:
            return len(
                (await store.list_prefix(FederationKeys(federation.name).get_spec_key("").path)).entries
            )

    assert asyncio.run(count_specs()) <= 2
