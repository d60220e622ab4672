"""Descriptors and specs that the schema permits, but that the SDK's constructors do not produce."""

import unicodedata
from unittest.mock import patch

import numpy as np
import pytest

from fedmerge import InvalidInputError, ModelSpec, Update, create_mlp_spec
from fedmerge.formats.class_list import read_class_list
from tests.support.commands import run_json_command
from tests.support.federations import create_random_update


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


@pytest.mark.xfail(reason="A stored catalog is not converted to NFC.", raises=InvalidInputError, strict=True)
def test_update_can_name_the_classes_of_a_catalog_that_an_earlier_release_stored_in_nfd():
    names = [unicodedata.normalize("NFD", name) for name in ("Müsli", "salt", "tea")]
    spec = ModelSpec(**create_mlp_spec((4, 4, 3)).model_dump(), class_names=names)
    arrays = {tensor.name: np.ones(tensor.shape, np.float32) for tensor in spec.tensors}
    Update.from_arrays(arrays, arrays, 10, class_names=names).validate(spec, "diagonal")


@pytest.mark.xfail(reason="A title has the same form as a free-text class name.", strict=True)
def test_title_of_a_class_file_is_refused(tmp_path):
    (tmp_path / "classes.txt").write_text("New products this week\nOat milk\nRye bread\nGreen tea\n")
    with pytest.raises(InvalidInputError):
        read_class_list(tmp_path / "classes.txt")
