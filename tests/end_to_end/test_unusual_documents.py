"""Descriptors and specs that the schema permits, but that the SDK's constructors do not produce."""

import unicodedata
from unittest.mock import patch

import numpy as np
import pytest

from fedmerge import InvalidInputError, ModelSpec, Update, create_mlp_spec, merge_updates, read_model
from fedmerge.formats.catalog import find_rows
from fedmerge.formats.class_list import read_class_list
from fedmerge.formats.tensor_file import write_model_file
from tests.support.commands import run_json_command
from tests.support.federations import SMALL_SPEC, create_random_update


def test_update_with_a_base_version_and_is_base_omitted_replays_offline(create_federation):
    federation = create_federation(1)
    client = federation.clients["member-00"]
    client._max_single_request_bytes = 0
    update = federation.create_update(1, federation.run_round())
    descriptor = update.describe().model_copy(update={"is_base_omitted": True})
    with patch.object(update, "describe", return_value=descriptor):
        federation.run_round([update])
    options = ("--config", federation.operator_config_path, "--federation", federation.name)
    assert run_json_command("replay", "--version=2", *options)["matches"]


def test_assigned_attributes_reach_the_digest_and_the_file_of_an_update(tmp_path):
    update = create_random_update()
    original_digest = update.digest
    update.base_version, update.sample_count = 3, 7
    update.save(tmp_path / "update")
    loaded = Update.load(tmp_path / "update")
    assert (loaded.base_version, loaded.sample_count) == (3, 7)
    assert loaded.digest == update.digest != original_digest


def test_class_names_of_a_spec_file_are_normalized(create_federation):
    names = ("Müsli", "salt", "tea")
    document = create_mlp_spec((4, 4, 3)).model_dump()
    spec = ModelSpec(**document, class_names=[unicodedata.normalize("NFD", name) for name in names])
    client = create_federation(2, spec=spec).clients["member-00"]
    assert client.get_catalog().class_names == names
    arrays = {tensor.name: np.ones(tensor.shape, np.float32) for tensor in spec.tensors}
    assert client.upload(Update.from_arrays(arrays, arrays, 10, class_names=spec.class_names)).round == 1
    with (
        patch.object(
            ModelSpec, "normalize_class_names", lambda spec: spec
        ),  # As another client would send it.
        pytest.raises(InvalidInputError, match="NFC"),
    ):
        create_federation(2, spec=spec)


def test_update_can_name_the_classes_of_a_catalog_that_an_earlier_release_stored_in_nfd():
    names = [unicodedata.normalize("NFD", name) for name in ("Müsli", "salt", "tea")]
    spec = ModelSpec(**create_mlp_spec((4, 4, 3)).model_dump(), class_names=names)
    arrays = {tensor.name: np.ones(tensor.shape, np.float32) for tensor in spec.tensors}
    Update.from_arrays(arrays, arrays, 10, class_names=names).validate(spec, "diagonal")


def test_merge_and_read_model_find_the_rows_of_a_catalog_in_nfd(tmp_path):
    def merge_reversed_rows(form):
        names = [unicodedata.normalize(form, name) for name in ("Müsli", "salt", "Café", "tea")]
        spec = ModelSpec(**SMALL_SPEC.model_dump(), class_names=names)
        tensors = [create_random_update(seed=seed).tensors for seed in range(3)]
        updates = [
            Update.from_arrays(
                item,
                {name: np.ones_like(array) for name, array in item.items()},
                10 + index,
                class_names=names[::-1],
            )
            for index, item in enumerate(tensors)
        ]
        merged = merge_updates(spec, updates).tensors
        write_model_file(tmp_path / form, merged)
        return dict(merged), dict(read_model(tmp_path / form, ["Café", "Müsli"], spec=spec))

    np.testing.assert_equal(merge_reversed_rows("NFD"), merge_reversed_rows("NFC"))


def test_catalog_with_both_normalization_forms_of_a_name_keeps_two_classes():
    composed, decomposed = "Müsli", unicodedata.normalize("NFD", "Müsli")
    assert find_rows([decomposed, "salt", composed], [decomposed, "salt"]) == [0, 1, -1]
    assert find_rows([decomposed, "salt", composed], [composed]) == [-1, -1, 0]
    assert find_rows([composed], [decomposed, "salt", composed]) == [2]


def test_title_of_a_class_file_is_refused(tmp_path):
    (tmp_path / "classes.txt").write_text("New products this week\nOat milk\nRye bread\nGreen tea\n")
    with pytest.raises(InvalidInputError):
        read_class_list(tmp_path / "classes.txt")
