"""Memory, metadata and files that no limit counts."""

import pytest

from fedmerge import UnavailableError, create_mlp_spec
from fedmerge.client import download
from fedmerge.node.capacity import compute_task_budget
from fedmerge.node.executor import inputs
from fedmerge.storage.settings import StorageSettings
from tests.archive.support import run_archive_command
from tests.end_to_end.test_deletion import list_keys, list_stored_ids
from tests.end_to_end.test_history_pages import ROUND_COUNT, run_reviewed_rounds, wait_for_page
from tests.end_to_end.test_model_change import publish_version
from tests.known_issues.support import PromiseViolationError, check_promise
from tests.support.catalogs import create_class_names, create_named_update
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until


def test_tasks_and_caches_of_a_node_of_4_gb_fit_its_memory():
    """The limits stand for a full-size round, in which such a node had 1 MB left."""
    memory_bytes = 4 * 10**9
    total_bytes = compute_task_budget(memory_bytes) + StorageSettings.cache_bytes + inputs._MAX_COPIED_BYTES
    check_promise(total_bytes <= memory_bytes, f"The limits add up to {total_bytes / 1e9:.1f} GB.")


def test_catalog_changes_between_uploads_add_no_whole_catalogs_to_the_merge(create_federation, tmp_path):
    """Each node parses every spec of the request, which takes 95 MB for 200,000 names."""
    names = create_class_names(1000)
    federation = create_federation(6, spec=create_mlp_spec((4, 4, len(names)), class_names=names))
    for index, client in enumerate(federation.clients.values()):
        federation.operator.add_classes([f"new-{index}"])
        receipt = client.upload(create_named_update(federation.spec, names[:10], index))
    version = client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)
    export = federation.operator.export_version(version.number, tmp_path / "export")
    spec_count = len(set(export.load_request(version.manifest).spec_digests))
    check_promise(spec_count <= 2, f"The merge of 6 uploads loads {spec_count} whole specs.")


@pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason="Offloaded files keep their records.")
def test_metadata_has_no_record_for_each_offloaded_input(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=100)
    run_archive_command(cluster, "configure", (tmp_path / "archive").as_uri())
    run_reviewed_rounds(federation, 1)
    first_ids = list_stored_ids(cluster)
    run_reviewed_rounds(federation, ROUND_COUNT - 1)
    federation.operator.change_retention(keep_inputs=1, keep_versions=5)
    wait_for_page(cluster)
    wait_until(lambda: first_ids.isdisjoint(list_stored_ids(cluster)), "the offloading of round 1")
    count = sum(bool(list_keys(cluster, f"objects/{object_id}")) for object_id in first_ids)
    check_promise(count == 0, f"The metadata still has {count} object records of round 1.")


def test_download_that_fails_at_the_header_leaves_no_change_file(shared_cluster, tmp_path, monkeypatch):
    def refuse_header(*_):
        raise UnavailableError("cluster_unreachable", "No node answered.")

    federation, version = publish_version(shared_cluster, tmp_path)
    client = federation.clients["member-02"]
    directory = client.download_model(0).parent
    monkeypatch.setattr(download, "_download_header", refuse_header)
    with pytest.raises(UnavailableError, match="No node answered"):
        client.download_model(version)
    names = [path.name for path in directory.rglob("*.change")]
    check_promise(not names, f"The state directory still has {names}.")
