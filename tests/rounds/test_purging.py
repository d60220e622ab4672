import hashlib
import time

import pytest

from fedmerge.metadata.sqlite import SqliteStore, create_database
from fedmerge.metadata.store import Put
from fedmerge.rounds import lifecycle, purging
from fedmerge.rounds.keys import FederationKeys, get_deletion_key
from fedmerge.rounds.records import Deletion, Version
from fedmerge.rounds.repository import Repository
from tests.rounds.test_invariants import SEALED, START_TIME

pytestmark = pytest.mark.anyio


async def test_federation_with_many_versions_and_side_outputs_is_purged(tmp_path):
    keys, deletion_key = FederationKeys(SEALED.name), get_deletion_key(SEALED.id)
    manifest = lifecycle.create_manifest(SEALED, "0" * 64, START_TIME, version=0, round=0)
    records = {deletion_key: Deletion(federation=SEALED.name, requested_at=START_TIME)}
    for number in range(600):
        fields = ("object_id", "mean_step_object_id", "refitted_classifier_object_id")
        object_ids = {field: hashlib.sha256(f"{field}{number}".encode()).hexdigest() for field in fields}
        records[keys.get_version_key(number)] = Version(manifest=manifest, **object_ids)
    create_database(tmp_path / "metadata.sqlite")
    async with SqliteStore(tmp_path / "metadata.sqlite") as store:
        await store.commit([], [Put(key.path, key.encode_record(record)) for key, record in records.items()])

        await purging.advance_deletions(Repository(store, time.time), None)

        assert (await store.list_prefix(keys.data_prefix)).entries == ()
