"""A cluster merges a large catalog in blocks of classes, and stores the files from those blocks."""

from benchmarks.merge.updates import create_base_model, create_member_update
from fedmerge import create_mlp_spec, merge_updates
from fedmerge.formats.tensor_file import write_model_file
from fedmerge.merge.classifier.blocks import MAX_UNSHARDED_CLASS_COUNT
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS


def test_round_with_a_sharded_classifier_publishes_the_offline_files(start_cluster, tmp_path):
    """The head has 34 MB, so that workers store chunks that span two blocks."""
    spec = create_mlp_spec((8, 256, MAX_UNSHARDED_CLASS_COUNT + 1))
    base = create_base_model(spec)
    updates = [
        create_member_update(spec, index, "kronecker", "shared", base_model=base) for index in range(3)
    ]
    write_model_file(base_path := tmp_path / "base.safetensors", base)
    cluster = start_cluster(node_count=3)
    federation = start_federation(
        cluster, tmp_path, 3, spec=spec, importance="kronecker", initial_model=base_path
    )
    receipts = [
        client.upload(update) for client, update in zip(federation.clients.values(), updates, strict=True)
    ]
    client, expected = (
        federation.clients["member-00"],
        merge_updates(spec, updates, base_model=base, thread_count=2),
    )
    version = client.wait_for_version(receipts[0], 6 * DEFAULT_TIMEOUT_SECONDS)
    assert expected.refitted_classifier is not None
    assert expected.verify_replay(version.manifest) == version.model_digest
    client.download_model(version)  # It verifies the stored bytes.
