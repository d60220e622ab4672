"""The archived metadata names no spec that a later change deleted before its copy."""

import pytest

from fedmerge.archive.files import Identity
from fedmerge.errors import UnavailableError
from fedmerge.metadata.snapshots import Epoch
from fedmerge.metadata.sqlite import SqliteStore, create_database
from fedmerge.metadata.store import Delete, Put
from fedmerge.node.archive.object_sync import ObjectSynchronizer
from fedmerge.rounds.specs import SpecRecord, get_spec_record_key
from fedmerge.storage.object_index import build_deletion

pytestmark = pytest.mark.anyio


async def test_changes_are_read_again_if_their_spec_was_replaced(tmp_path):
    key = get_spec_record_key("alliance", "0" * 64)
    create_database(tmp_path / "metadata.sqlite")
    async with SqliteStore(tmp_path / "metadata.sqlite") as store:
        identity = Identity(archive_id="archive", epoch=Epoch())
        synchronizer = ObjectSynchronizer(None, store, None, identity, None, 0, 0)
        await store.commit([], [Put(key.path, key.encode_record(SpecRecord(object_id="spec")))])
        entry = await store.get(key.path)
        await synchronizer.copy_referenced_objects([entry])  # A lost spec must not stop the archiving.

        await store.commit([], [Delete(key.path), *build_deletion("spec").writes])
        with pytest.raises(UnavailableError, match="replaced"):
            await synchronizer.copy_referenced_objects([entry])
