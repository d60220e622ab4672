"""An error in the coordinator's cleanup of one federation does not affect the other federations."""

import asyncio
import time

from fedmerge.metadata.store import Put
from fedmerge.node.coordinator.service import run_for_each_federation
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.repository import Repository
from tests.end_to_end.test_deletion import list_stored_ids
from tests.support.federations import start_federation
from tests.support.waiting import wait_until


def test_persistent_error_of_one_federation_stops_no_other_cleanup(start_cluster, tmp_path):
    async def damage_cursor():
        async with cluster.nodes["node-1"].config.create_store() as store:
            await store.commit([], [Put(FederationKeys(damaged.name).cleanup_cursor.path, b"damaged")])

    def is_error_logged():
        return any("clean_up_storage failed" in node.log_path.read_text() for node in cluster.nodes.values())

    cluster = start_cluster(node_count=2)
    damaged, federation = (start_federation(cluster, tmp_path) for _ in range(2))
    asyncio.run(damage_cursor())
    wait_until(is_error_logged, "the error in the log")
    for _ in range(2):
        federation.run_round()
    federation.operator.change_retention(keep_inputs=1)
    wait_until(lambda: len(list_stored_ids(cluster)) == 4, "the deletion of the first round's inputs")


def test_cleanup_that_races_the_deletion_of_its_federation_raises_no_error(start_cluster, tmp_path):
    async def run_step():
        async def delete_and_read(name):
            await asyncio.to_thread(federation.operator.delete_federation, confirm=name, wait_seconds=0)
            started_names.append(name)
            await repository.read_federation(name)

        async with cluster.nodes["node-1"].config.create_store() as store:
            repository = Repository(store, time.time)
            await run_for_each_federation(repository, delete_and_read)

    cluster, started_names = start_cluster(node_count=2), []
    federation = start_federation(cluster, tmp_path)
    asyncio.run(run_step())
    assert started_names == [federation.name]
