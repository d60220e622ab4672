"""The metadata holds no large or earlier spec whole, and no merge request of a pruned version."""

import asyncio

from fedmerge import create_mlp_spec
from fedmerge.client import OperatorClient
from fedmerge.metadata.store import Delete, Put
from fedmerge.node.migrations import PROGRESS_KEY
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.specs import get_spec_record_key
from tests.end_to_end.test_catalog import assert_replays, get_options, run_round
from tests.end_to_end.test_deletion import list_keys, list_stored_ids
from tests.support.catalogs import create_class_names
from tests.support.commands import run_json_command
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

LARGE_CLASS_COUNT = 70_000  # The spec exceeds MAX_INLINE_SPEC_BYTES.


def change_catalog(operator):
    """Return every spec that the federation has had. The last change makes an earlier one current again."""
    specs = [operator.get_spec()]
    for change, names in (
        (operator.add_classes, ["new-1"]),
        (operator.retire_classes, specs[0].class_names[:1]),
        (operator.add_classes, ["new-2", "new-3"]),
        (operator.retire_classes, ["new-2"]),
        (operator.add_classes, ["new-2"]),
    ):
        specs.append(operator.get_spec(change(names).spec_digest))
    return specs


def assert_specs_are_served(cluster, federation, specs):
    cluster.restart(*cluster.nodes)  # Empties the caches.
    with OperatorClient(
        cluster.operator_config_path, federation.name, retry_timeout_seconds=DEFAULT_TIMEOUT_SECONDS
    ) as operator:
        assert [operator.get_spec(spec.digest).content for spec in specs] == [spec.content for spec in specs]


def count_metadata_bytes(cluster):
    async def read_size():
        async with cluster.nodes["node-1"].config.create_store() as store:
            return sum(len(entry.value) for entry in (await store.list_prefix("")).entries)

    return asyncio.run(read_size())


def test_only_the_current_spec_is_stored_whole(start_cluster, tmp_path):
    cluster, unnamed_spec = start_cluster(node_count=2), create_mlp_spec((6, 8, 2))
    federation = start_federation(cluster, tmp_path, spec=unnamed_spec)
    federation.operator.name_classes(["a", "b"])
    specs = change_catalog(federation.operator)
    assert list_keys(cluster, "/specs/") == [
        FederationKeys(federation.name).get_spec_key(specs[-1].digest).path
    ]
    assert_specs_are_served(cluster, federation, [unnamed_spec, *specs])


def test_large_spec_is_one_object_that_a_file_repairs_and_a_deletion_removes(start_cluster, tmp_path):
    cluster, names = start_cluster(node_count=2), create_class_names(LARGE_CLASS_COUNT)
    federation = start_federation(cluster, tmp_path, spec=create_mlp_spec((2, len(names)), class_names=names))
    specs = change_catalog(federation.operator)
    wait_until(lambda: len(list_stored_ids(cluster)) == 1, "the deletion of the earlier specs' objects")
    assert count_metadata_bytes(cluster) < 50_000
    cluster.kill(*cluster.nodes)
    for path in tmp_path.glob("cluster/nodes/*/data/chunks/chunks/*"):
        path.unlink()
    cluster.restart(*cluster.nodes)
    alerts = run_json_command("alerts", *get_options(federation)[:2])["alerts"]
    assert any(item["subject"] == federation.name and "spec" in item["message"] for item in alerts)
    specs[-1].save(path := tmp_path / "spec.json")
    repair = run_json_command("cluster", "repair", "--from-file", path, *get_options(federation)[:2])
    assert [(item["kind"], item["restored_chunk_count"]) for item in repair["objects"]] == [("spec", 1)]
    assert_specs_are_served(cluster, federation, specs)
    deletion = federation.operator.delete_federation(
        confirm=federation.name, wait_seconds=DEFAULT_TIMEOUT_SECONDS
    )
    assert (deletion.state, list_stored_ids(cluster)) == ("complete", set())


def test_whole_specs_of_an_earlier_release_are_reduced(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, spec=create_mlp_spec((6, 8, 2), class_names=["a", "b"]))
    version, keys = run_round(federation, ["ab", "ba"]), FederationKeys(federation.name)
    specs = change_catalog(federation.operator)

    async def store_whole_specs():
        async with cluster.nodes["node-1"].config.create_store() as store:
            await store.commit([], [Delete(PROGRESS_KEY.path)])
            for spec in specs:
                key, record_key = (
                    keys.get_spec_key(spec.digest),
                    get_spec_record_key(federation.name, spec.digest),
                )
                await store.commit([], [Put(key.path, key.encode_record(spec)), Delete(record_key.path)])

    cluster.kill(*cluster.nodes)
    asyncio.run(store_whole_specs())
    cluster.restart(*cluster.nodes)
    wait_until(lambda: len(list_keys(cluster, "/specs/")) == 1, "the conversion")
    assert_specs_are_served(cluster, federation, specs)
    assert_replays(federation, version, tmp_path)


def test_prune_deletes_merge_requests_and_participations_but_no_receipt(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path)
    updates = [federation.create_update(seed) for seed in range(2)]
    receipts = [
        client.upload(update) for client, update in zip(federation.clients.values(), updates, strict=True)
    ]
    federation.clients["member-00"].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS)
    for _ in range(2):
        federation.run_round()
    federation.operator.prune_inputs(3)
    wait_until(lambda: len(list_keys(cluster, "/merge-requests/")) == 1, "the deletion of the requests")
    assert {key.split("/")[3] for key in list_keys(cluster, "/participations/")} == {"3"}
    assert list_keys(cluster, "/merge-attempts/") == []
    assert federation.clients["member-00"].upload(updates[0]) == receipts[0]
    assert federation.clients["member-00"].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS).number == 1
    federation.operator.change_retention(keep_inputs=9, keep_versions=5)  # It reads the deleted requests.
    assert federation.run_round().number == 4
