"""Metadata of release 0.1.0 gains no approval and no access by its conversion."""

import asyncio
import shutil
import sys

import pytest

from fedmerge import Client, NotFoundError, OperatorClient
from fedmerge.cluster.storage_format import FORMAT_MARKER_NAME
from fedmerge.metadata.keys import FEATURE_2_MARKER
from fedmerge.metadata.store import Delete, Put
from fedmerge.rounds.keys import FederationKeys
from tests.end_to_end.test_deletion import list_stored_ids
from tests.stored_data.test_stored_data import resume_archive, update_stored_urls
from tests.stored_data.write_archive import ARCHIVE_DIRECTORY
from tests.support.restores import delete_metadata, restore_backup, run_cluster_command
from tests.support.training import TrainedFederation
from tests.support.waiting import wait_until

EARLIER_PROGRAM = """
import sys
from functools import partialmethod
from fedmerge import cli
from fedmerge.membership.view import Heartbeat
from fedmerge.node import context
context.NEWEST_ALGORITHM_VERSION = 2
Heartbeat.model_dump_json = partialmethod(Heartbeat.model_dump_json, exclude={"wall_time"})
cli.main(sys.argv[1:])
"""


def test_restored_backup_of_release_0_1_0_approves_no_version(tmp_path):
    archive_path = ARCHIVE_DIRECTORY / "sealed-storage-1-algorithm-1-sqlite.tar.xz"
    with resume_archive(archive_path, tmp_path) as (cluster, (stored,)):
        delete_metadata(cluster)
        for path in (tmp_path / "stored").glob("metadata.sqlite*"):
            shutil.copy(path, cluster.data_directory)
        asyncio.run(update_stored_urls({name: node.config for name, node in cluster.nodes.items()}))
        run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
        assert (
            restore_backup(cluster, tmp_path / "backup", "--undo-revocations")["federations_without_tokens"]
            == []
        )
        operator = OperatorClient(cluster.bundles.operator_config_path, stored["name"])
        assert operator.get_version().manifest.restores_version == 2
        assert {item.status for item in operator.list_versions()} == {"unreviewed"}


async def delete_name_reuses(config, keys):
    """Leave the records that release 0.1.0 wrote: no reuse, and each report under the bare name."""
    async with config.create_store() as store:
        federation = keys.federation.decode_record((await store.get(keys.federation.path)).value)
        changes = {"reused_names": {}, "migrated_spec_digest": federation.spec_digest}
        writes = [
            Put(keys.federation.path, keys.federation.encode_record(federation.model_copy(update=changes)))
        ]
        for entry in (await store.list_prefix(keys.evaluation_prefix)).entries:
            if "@" in entry.key:
                writes += [Delete(entry.key), Put(entry.key.partition("@")[0], entry.value)]
        await store.commit([], writes)


@pytest.mark.parametrize("is_restored", [False, True])
def test_holders_of_a_name_that_release_0_1_0_reused_are_separated(start_cluster, tmp_path, is_restored):
    cluster = start_cluster(node_count=2)
    trained = TrainedFederation(cluster, tmp_path, 4)
    operator = trained.operator
    trained.clients[3].report_evaluation(trained.run_round(range(4)), 0.25)
    earlier_id = trained.receipts[3].upload_id
    operator.remove_member("member-03")
    trained.clients[3] = successor = Client(operator.add_member("member-03", tmp_path / "new"))
    trained.run_round(range(3))
    successor.report_evaluation(trained.run_round(range(4)), 0.75)
    cluster.kill(*cluster.nodes)
    asyncio.run(delete_name_reuses(cluster.nodes["node-1"].config, FederationKeys(operator.federation)))
    if is_restored:
        run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
        restore_backup(cluster, tmp_path / "backup", "--undo-revocations")
    else:
        cluster.restart(*cluster.nodes)

    assert [item.own and item.own.published_score for item in successor.list_evaluations()] == [None, 0.75]
    with pytest.raises(NotFoundError):
        successor.transport.send_request(
            "get_signed_receipt", federation=operator.federation, upload_id=earlier_id
        )
    assert operator.erase_member("member-03", confirm="member-03").unreplayable_versions == (1,)
    later_id = trained.receipts[3].upload_id
    assert list_stored_ids(cluster) & {earlier_id, later_id} == {later_id}


@pytest.mark.parametrize("marker", [b"1", b"2"], ids=["0.1.0", "0.2.0"])
def test_upgraded_node_waits_for_older_nodes_and_a_conversion_resumes_after_a_crash(start_cluster, marker):
    cluster = start_cluster(node_count=2)
    earlier, upgraded = cluster.nodes.values()

    async def exchange_marker(marker=None):
        async with upgraded.config.create_store() as store:
            if marker:
                await store.commit([], [Put(FORMAT_MARKER_NAME, marker)])
            return (await store.get(FORMAT_MARKER_NAME)).value

    command = earlier.command
    earlier.command = [sys.executable, "-c", EARLIER_PROGRAM, *command[command.index("node") :]]
    cluster.restart("node-1")
    cluster.kill("node-2")
    asyncio.run(exchange_marker(marker))
    upgraded.start()
    wait_until(lambda: "before 0.3.0 runs on node-1" in upgraded.log_path.read_text(), "the log line")
    assert asyncio.run(exchange_marker()) == marker
    cluster.kill(*cluster.nodes)
    earlier.command = command
    asyncio.run(exchange_marker(b"1-to-2" if marker == b"1" else None))
    cluster.restart(*cluster.nodes)
    assert asyncio.run(exchange_marker()) in (b"2", FEATURE_2_MARKER)
