import shutil
from contextlib import AsyncExitStack

import pytest

from tests.storage.storage_cluster import StorageCluster


@pytest.fixture
async def start_cluster(tmp_path):
    """Start ``node_count`` nodes, or one per ``HOST[@ZONE]`` of ``hosts``.

    Other arguments are ``replicas`` and storage settings.
    """
    async with AsyncExitStack() as resources:

        async def start(node_count=3, hosts=None, **settings):
            directory = tmp_path / "cluster"
            directory.mkdir()
            resources.callback(shutil.rmtree, directory, ignore_errors=True)
            cluster = StorageCluster(directory, hosts or [f"host{i}" for i in range(node_count)], settings)
            resources.push_async_callback(cluster.close)
            await cluster.start()
            return cluster

        yield start
