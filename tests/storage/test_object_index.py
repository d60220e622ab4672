import pytest

from fedmerge.metadata.sqlite import SqliteStore, create_database
from fedmerge.storage.object_index import OBJECT_PREFIX, ObjectIndex, build_commit, build_deletion
from fedmerge.storage.records import StoredObject


class RecordingStore(SqliteStore):
    def __init__(self, path):
        super().__init__(path)
        self.listed_prefixes = []

    async def list_prefix(self, prefix, **options):
        self.listed_prefixes.append(prefix)
        return await super().list_prefix(prefix, **options)


@pytest.mark.anyio
async def test_mirror_follows_changes_without_listing_unchanged_shards(tmp_path):
    create_database(tmp_path / "metadata")
    kept, deleted, added = (
        StoredObject(object_id=digit * 32, chunks=(), replicas=(), disk_ids={}) for digit in "abc"
    )
    async with RecordingStore(tmp_path / "metadata") as store:
        await store.commit(*build_commit(kept))
        await store.commit(*build_commit(deleted))
        object_index = ObjectIndex(store)
        await object_index.refresh()
        store.listed_prefixes.clear()
        await store.commit(*build_deletion(deleted.object_id))
        await store.commit(*build_commit(added))
        await object_index.refresh()
        await object_index.refresh()

    assert (set(object_index.entries), set(object_index.tombstone_revisions)) == (
        {"a" * 32, "c" * 32},
        {"b" * 32},
    )
    object_prefixes = [prefix for prefix in store.listed_prefixes if prefix.startswith(OBJECT_PREFIX)]
    assert object_prefixes == ["objects/bb", "objects/cc"]


@pytest.mark.anyio
async def test_mirror_lists_many_changed_shards_together(tmp_path):
    create_database(tmp_path / "metadata")
    object_ids = {"b0-id", *(f"a{digit}-id" for digit in range(10))}
    async with RecordingStore(tmp_path / "metadata") as store:
        await store.commit(*build_deletion("a0-id"))
        object_index = ObjectIndex(store)
        await object_index.refresh()
        for object_id in object_ids:
            await store.commit(*build_deletion(object_id))
        store.listed_prefixes.clear()
        await object_index.refresh()

    assert set(object_index.tombstone_revisions) == object_ids
    assert sorted(store.listed_prefixes[1:]) == ["objects/a", "objects/b0"]
