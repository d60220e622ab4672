"""Records read the same from the metadata store and from history pages."""

import time
from datetime import UTC, datetime

import pytest

from fedmerge.errors import UnavailableError
from fedmerge.metadata.keys import get_audit_key
from fedmerge.metadata.sqlite import SqliteStore, create_database
from fedmerge.metadata.store import Delete, Entry, Put
from fedmerge.protocol.operator_messages import AuditEntry, Review
from fedmerge.rounds.history import pages
from fedmerge.rounds.history.audit_log import order_entries, read_audit_log
from fedmerge.rounds.history.reader import PageLostError
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.repository import Repository
from fedmerge.rounds.review.refits import read_review
from fedmerge.storage.object_index import (
    OBJECT_PREFIX,
    TOMBSTONE_REMOVAL_MARKER,
    ObjectIndex,
    build_deletion,
    build_object_writes,
)
from fedmerge.storage.records import StoredObject

pytestmark = pytest.mark.anyio

KEYS = FederationKeys("alliance")


class PagedStore:
    """``objects`` has each page's bytes, or the error of its read."""

    def __init__(self, store):
        self.store, self.objects = store, {}
        self.repository = Repository(store, time.time)
        self.repository.history.read_object = self.read_object

    async def read_object(self, object_id):
        if isinstance(content := self.objects[object_id], Exception):
            raise content
        return content

    async def put_record(self, key, record):
        await self.store.commit([], [Put(key.path, key.encode_record(record))])

    async def move_entry(self, key, page_key, page):
        self.objects[page.object_id] = pages.encode_page([await self.store.get(key.path)])
        await self.put_record(page_key, page)
        await self.store.commit([], [Delete(key.path)])

    async def move_review(self, number, review_time):
        index, key = len(self.objects), KEYS.get_review_key(number)
        await self.put_record(key, Review(time=review_time))
        page = pages.VersionPage(object_id=f"page-{index}", stop_version=number + 1, versions=(number,))
        await self.move_entry(key, pages.get_version_page_key("alliance", index), page)

    async def list_review_times(self, *arguments):
        reviews = await self.repository.history.list_records(
            "alliance", KEYS.review_prefix, Review, *arguments
        )
        return {key: review.time for key, review in reviews.items()}


@pytest.fixture
async def paged(tmp_path):
    create_database(tmp_path / "metadata.sqlite")
    async with SqliteStore(tmp_path / "metadata.sqlite") as store:
        yield PagedStore(store)


def create_audit_entry(seconds):
    return AuditEntry(time=datetime.fromtimestamp(seconds, UTC), action=f"action-{seconds}")


def test_page_keeps_the_bytes_and_revisions_of_text_and_binary_values():
    values = [b"", b"deleted", '{"name": "\u00e9\\n"}'.encode(), bytes(range(256))]
    entries = {f"key/{index}": Entry(f"key/{index}", value, index + 1) for index, value in enumerate(values)}
    assert pages.decode_page(pages.encode_page(entries.values())) == entries


async def test_latest_value_wins_although_an_earlier_listing_is_cached(paged):
    await paged.put_record(KEYS.get_review_key(1), Review(time=1))
    assert await paged.list_review_times() == {"1": 1}
    for review_time in (2, 3):
        await paged.move_review(1, review_time)
        assert await paged.list_review_times() == {"1": review_time}
        assert (await read_review(paged.repository, "alliance", 1)).time == review_time
    await paged.put_record(KEYS.get_review_key(1), Review(time=4))
    assert await paged.list_review_times() == {"1": 4}
    assert (await read_review(paged.repository, "alliance", 1)).time == 4


async def test_transaction_starts_again_if_an_absent_record_is_written_and_moved(paged):
    reviews = []

    async def write_first_review(transaction):
        reviews.append(await read_review(transaction, "alliance", 1))
        if reviews == [None]:
            await paged.move_review(1, 5)
            transaction.put_record(KEYS.get_review_key(1), Review(time=6))

    await paged.repository.run_transaction(write_first_review)
    assert reviews == [None, Review(time=5)]


async def test_unreadable_page_fails_only_the_reads_of_its_versions(paged):
    for number in (1, 2):
        await paged.move_review(number, number)
    paged.objects["page-0"] = UnavailableError("chunk_unavailable", "No holder answers.")
    for read in (paged.list_review_times(), read_review(paged.repository, "alliance", 1)):
        with pytest.raises(UnavailableError, match="No holder"):
            await read
    assert await read_review(paged.repository, "alliance", 3) is None
    assert await paged.list_review_times(2) == await paged.list_review_times(0, True) == {"2": 2}

    paged.objects["page-0"] = PageLostError("page-0")
    assert await paged.list_review_times() == {"2": 2}
    assert await read_review(paged.repository, "alliance", 1) is None


async def test_audit_log_keeps_its_sequence_and_reports_a_lost_page(paged):
    for seconds in (3, 1, 2):  # The clocks of two nodes can disagree.
        await paged.put_record(get_audit_key(str(seconds)), create_audit_entry(seconds))
    expected = await read_audit_log(paged.repository)
    assert [entry.action for entry in expected] == ["action-3", "action-1", "action-2"]
    page = pages.AuditPage(object_id="page", epoch_number=0, entry_count=1, time=9)
    await paged.move_entry(get_audit_key("1"), pages.get_audit_page_key(0), page)
    assert await read_audit_log(paged.repository) == expected

    paged.objects["page"] = PageLostError("page")
    paged.repository.history.get_entries.cache_clear()
    *_, last = await read_audit_log(paged.repository)
    assert (last.action, last.details) == ("audit_entries_lost", {"entry_count": 1})


def test_audit_sequence_ascends_after_a_recovery_has_lowered_the_revisions():
    positions = {1: (1, 2), 2: (0, 900), 3: (0, 950), 4: (1, 3), 5: (0, 990), 6: (1, 4)}
    entries = order_entries([(item, create_audit_entry(seconds)) for seconds, item in positions.items()], 1)
    assert [entry.time.timestamp() for entry in entries] == list(positions)
    assert [entry.sequence for entry in entries] == sorted({entry.sequence for entry in entries})


async def test_object_index_forgets_an_object_whose_tombstone_moved_between_two_refreshes(paged):
    store, index = paged.store, ObjectIndex(paged.store)
    for object_id in ("kept", "moved"):
        record = StoredObject(object_id=object_id, chunks=(), replicas=(), disk_ids={})
        await store.commit([], build_object_writes(record))
    await index.refresh()
    await store.commit(*build_deletion("moved"))
    await store.commit([], [Delete(OBJECT_PREFIX + "moved"), TOMBSTONE_REMOVAL_MARKER])
    await index.refresh()
    assert index.select_unrecorded_ids({"kept", "moved"}) == {"moved"}
