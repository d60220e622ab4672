"""A cluster merges a large catalog in blocks of classes, and stores the files from those blocks."""

from benchmarks.merge.updates import create_base_model, create_member_update
from fedmerge import Update, create_mlp_spec, merge_updates
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.tensor_file import write_model_file
from fedmerge.formats.update import encode_row_names
from fedmerge.formats.update_schema import CLASS_NAMES_KEY
from fedmerge.merge.classifier.blocks import MAX_UNSHARDED_CLASS_COUNT
from tests.support.catalogs import create_class_names
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS


def test_round_with_a_sharded_classifier_publishes_the_offline_files(start_cluster, tmp_path):
    """The head has 34 MB, so that workers store chunks that span two blocks."""
    names = create_class_names(MAX_UNSHARDED_CLASS_COUNT + 1)
    spec = create_mlp_spec((8, 256, len(names)), class_names=names)
    base = ModelArrays(create_base_model(spec), names, spec.class_tensor_names)
    write_model_file(base_path := tmp_path / "base.safetensors", base)
    federation = start_federation(
        start_cluster(node_count=3), tmp_path, 3, spec=spec, importance="kronecker", initial_model=base_path
    )
    assert federation.operator.retire_classes([names[5]]).first_round == 1
    updates, receipts = [], []
    for index, client in enumerate(federation.clients.values()):
        arrays = create_member_update(spec, index, "kronecker", "shared", base_model=base).arrays
        updates.append(Update(arrays | {CLASS_NAMES_KEY: encode_row_names(names)}, 10**6))
        receipts.append(client.upload(updates[-1]))
    expected = merge_updates(client.get_spec(), updates, base_model=base, thread_count=2)
    version = client.wait_for_version(receipts[-1], 6 * DEFAULT_TIMEOUT_SECONDS)
    assert expected.tensors.retired_class_names == (names[5],)
    assert expected.refitted_classifier is not None
    assert expected.verify_replay(version.manifest) == version.model_digest
    client.download_model(version)  # It verifies the stored bytes.
