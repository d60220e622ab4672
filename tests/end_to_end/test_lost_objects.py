"""Commands complete after the loss of a history page or a side output that they do not need."""

import asyncio
import shutil
import time

from fedmerge.rounds.repository import Repository
from tests.archive.support import run_archive_command, wait_until_archived
from tests.end_to_end.test_deletion import list_keys, list_stored_ids
from tests.end_to_end.test_history_pages import ROUND_COUNT
from tests.end_to_end.test_mean_step import publish_mean_step
from tests.recovery.test_lost_files import delete_replicas, read_object_ids
from tests.support.commands import run_json_command
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until


def list_page_ids(cluster, federation):
    async def read_ids():
        async with cluster.nodes["node-1"].config.create_store() as store:
            pages = await Repository(store, time.time).history.list_pages(federation.name)
            return [page.object_id for page in pages]

    return asyncio.run(read_ids())


def test_prune_deletes_exactly_the_pruned_inputs_after_the_loss_of_a_page(start_cluster, tmp_path):
    cluster, directory = start_cluster(node_count=2), tmp_path / "archive"
    federation = start_federation(cluster, tmp_path, 1, max_rounds_per_week=100)
    client, upload_ids, version_number = federation.clients["member-00"], [], None
    run_archive_command(cluster, "configure", directory.as_uri())
    for seed in range(ROUND_COUNT):
        receipt = client.upload(federation.create_update(seed, version_number))
        version_number = client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS).number
        upload_ids.append(receipt.upload_id)
    federation.operator.change_retention(keep_inputs=1, keep_versions=5)
    wait_until(lambda: len(list_keys(cluster, "/merge-requests/")) < ROUND_COUNT, "the first history page")
    wait_until_archived(cluster)
    (page_id,) = list_page_ids(cluster, federation)
    cluster.kill(*cluster.nodes)
    shutil.rmtree(directory / "objects" / page_id)
    delete_replicas(cluster, page_id)

    def list_remaining_ids():
        object_ids = list_stored_ids(cluster) | {path.name for path in directory.glob("objects/*")}
        return [upload_id for upload_id in upload_ids if upload_id in object_ids]

    def check_prune(number):
        federation.operator.prune_inputs(number)
        wait_until(lambda: set(upload_ids[:number]).isdisjoint(list_remaining_ids()), "the prune")
        wait_until_archived(cluster)
        assert list_remaining_ids() == upload_ids[number:]

    check_prune(3)  # The lost page has the requests of this version and the next ones.
    check_prune(ROUND_COUNT - 1)


def test_export_and_local_replay_do_not_need_a_lost_mean_step(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation, _, _ = publish_mean_step(cluster, tmp_path)
    delete_replicas(cluster, read_object_ids(cluster, federation, 1)["mean_step"])
    wait_until(lambda: federation.operator.list_versions()[1].unavailable_files, "the report of the loss")
    export = federation.operator.export_version(1, tmp_path / "export")
    assert not export.get_file_path("mean_step").exists()
    assert run_json_command("replay", "--from-export", export.path)["matches"]
    options = ("--version", 1, "--federation", federation.name, "--config", cluster.operator_config_path)
    assert run_json_command("replay", *options)["matches"]
