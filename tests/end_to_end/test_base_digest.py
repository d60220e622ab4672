"""An update is bound to the model digest of its base, not only to a version number."""

import pytest

from fedmerge import Update
from fedmerge.errors import InvalidInputError, UploadRejectedError
from tests.support.federations import create_random_update


def test_update_from_another_model_with_the_same_version_number_is_refused(create_federation, tmp_path):
    federation, other = create_federation(3), create_federation(3)
    first = federation.run_round()
    foreign = other.run_round([other.create_update(seed) for seed in range(3)])
    assert foreign.number == first.number
    client = federation.clients["member-00"]
    federation.create_update(5, foreign).save(tmp_path / "update")
    for _ in range(2):  # The base is the latest version, then the one before it.
        with pytest.raises(UploadRejectedError, match=foreign.model_digest) as refusal:
            client.upload(tmp_path / "update")
        assert refusal.value.code == "wrong_base_digest"
        round_number = client.get_status().round
        updates = [federation.create_update(10 * round_number + seed, first) for seed in range(3)]
        version = federation.run_round(updates)
    export = federation.operator.export_version(version.number, tmp_path / "export")
    exported = Update.load(export.get_input_path("member-00"))
    assert (exported.base_digest, exported.digest) == (first.model_digest, updates[0].digest)


def test_base_digest_is_hashed_only_if_present():
    update = create_random_update()
    assert "base_digest" not in update.describe().model_dump_json()
    assert Update(update.arrays, update.sample_count, 0, "a" * 64).digest != update.digest
    with pytest.raises(InvalidInputError, match="base_digest"):
        Update(update.arrays, update.sample_count, 0, "abc")
