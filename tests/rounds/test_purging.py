import hashlib
import time

import pytest

from fedmerge.metadata.sqlite import SqliteStore, create_database
from fedmerge.metadata.store import Put
from fedmerge.rounds import lifecycle
from fedmerge.rounds.keys import FederationKeys, get_deletion_key
from fedmerge.rounds.records import Deletion, Version
from fedmerge.rounds.removal import purging
from fedmerge.rounds.repository import Repository
from tests.rounds.test_invariants import SEALED, START_TIME

pytestmark = pytest.mark.anyio


async def test_federation_with_many_versions_and_side_outputs_is_purged(tmp_path):
    keys, deletion_key = FederationKeys(SEALED.name), get_deletion_key(SEALED.id)
    manifest = lifecycle.create_manifest(SEALED, "0" * 64, START_TIME, version=0, round=0)
    records = {deletion_key: Deletion(federation=SEALED.name, requested_at=START_TIME)}
    for number in range(600):
        fields = (
            "object_id",
            "mean_step_object_id",
            "refitted_classifier_object_id",
            "model_change_object_id",
        )
        object_ids = {field: hashlib.sha256(f"{field}{number}".encode()).hexdigest() for field in fields}
        records[keys.get_version_key(number)] = Version(manifest=manifest, **object_ids)
    create_database(tmp_path / "metadata.sqlite")
    async with SqliteStore(tmp_path / "metadata.sqlite") as store:
        await store.commit([], [Put(key.path, key.encode_record(record)) for key, record in records.items()])

        await purging.advance_deletions(Repository(store, time.time), None)

        assert (await store.list_prefix(keys.data_prefix)).entries == ()


async def test_failing_deletion_does_not_block_a_later_one(tmp_path):
    first_key, second_key = get_deletion_key("a" * 64), get_deletion_key("b" * 64)
    records = {
        first_key: Deletion(federation="damaged", member="a", requested_at=START_TIME),
        second_key: Deletion(federation="intact", requested_at=START_TIME),
    }
    create_database(tmp_path / "metadata.sqlite")
    async with SqliteStore(tmp_path / "metadata.sqlite") as store:
        await store.commit([], [Put(key.path, key.encode_record(record)) for key, record in records.items()])
        await store.commit([], [Put(FederationKeys("damaged").upload_prefix + "0", b"{}")])
        repository = Repository(store, time.time)

        with pytest.raises(ValueError, match="Upload"):
            await purging.advance_deletions(repository, None)

        assert [(await repository.read_record(key)).state for key in records] == ["purging", "collecting"]
