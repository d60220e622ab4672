"""Bugs that prove that the checker can fail. Each changes a real node while ``is_active(name)`` is true."""

import asyncio
import os
import time
from contextvars import ContextVar

from fedmerge.node.api import versions
from fedmerge.node.coordinator import merging
from fedmerge.rounds import lifecycle, progression, repeated_trainings, uploads
from fedmerge.rounds.keys import FederationKeys
from fedmerge.storage.replica_access import ReplicaAccess

_STALE_SECONDS = 10


def install_planted_bugs(is_active):
    _plant_early_receipt(lambda: is_active("early_receipt"))
    _plant_double_count(lambda: is_active("double_count"))
    _plant_stale_read(lambda: is_active("stale_read"))
    _plant_below_quorum(lambda: is_active("below_quorum"))
    _plant_unguarded_publication(lambda: is_active("unguarded_publication"))
    _plant_equal_shares(lambda: is_active("equal_shares"))
    _plant_no_weekly_limit(lambda: is_active("no_weekly_limit"))
    _plant_skipped_erasure(lambda: is_active("skipped_erasure"))


def _plant_early_receipt(is_active):
    """A node confirms the replica that another node sent while it is still in the page cache."""
    handle_write, write_replica = ReplicaAccess._handle_write, ReplicaAccess._write_local_replica
    sync_file, skips_sync = os.fsync, ContextVar("skips_sync", default=False)

    async def handle_write_without_sync(self, request):
        skips_sync.set(is_active())
        return await handle_write(self, request)

    async def write_in_context(self, replica):
        if skips_sync.get():
            await asyncio.to_thread(self._chunk_store.write_replica, replica)
        else:
            await write_replica(self, replica)

    ReplicaAccess._handle_write, ReplicaAccess._write_local_replica = (
        handle_write_without_sync,
        write_in_context,
    )
    os.fsync = lambda descriptor: None if skips_sync.get() else sync_file(descriptor)


def _plant_double_count(is_active):
    """A node finds no earlier receipt or input, so an update that is sent again enters the next round."""
    list_digests = repeated_trainings._list_merged_digests

    async def list_no_digests(*arguments):
        return set() if is_active() else await list_digests(*arguments)

    repeated_trainings._list_merged_digests = list_no_digests
    get_key = FederationKeys.get_receipt_key
    FederationKeys.get_receipt_key = lambda self, member, digest: get_key(
        self, member, os.urandom(32).hex() if is_active() else digest
    )


def _plant_stale_read(is_active):
    """Each node caches the latest version."""
    get_latest_version, cache = versions.get_latest_version, {}

    async def get_cached_version(call):
        expiry_time, latest = cache.get(call.federation.name, (0, None))
        if time.monotonic() >= expiry_time or not is_active():
            latest = await get_latest_version(call)
            cache[call.federation.name] = (time.monotonic() + _STALE_SECONDS, latest)
        return latest

    versions.get_latest_version = get_cached_version


def _plant_below_quorum(is_active):
    """A round opens with a quorum of one, whatever the federation's quorum is."""
    open_round = lifecycle.open_round_if_allowed

    def open_without_quorum(federation, now):
        opened = open_round(federation, now)
        if opened is federation or not is_active():
            return opened
        return opened.model_copy(update={"round": opened.round.model_copy(update={"quorum": 1})})

    lifecycle.open_round_if_allowed = open_without_quorum


def _plant_unguarded_publication(is_active):
    """A publication commits even if its seal has been voided."""
    publish_version = progression.publish_version

    async def publish_without_guards(transaction, **arguments):
        await publish_version(transaction, **arguments)
        if is_active():
            transaction.guards.clear()

    progression.publish_version = publish_without_guards


def _plant_equal_shares(is_active):
    """The cluster's merge ignores the sample counts. Its own replays still give the published digests."""
    create_input = merging.JobInput

    def create_input_without_count(sample_count, *arguments, **options):
        return create_input(1 if is_active() else sample_count, *arguments, **options)

    merging.JobInput = create_input_without_count


def _plant_no_weekly_limit(is_active):
    """Rounds open and publish however many the last week had."""
    get_earliest_time = lifecycle.get_earliest_time
    lifecycle.get_earliest_time = lambda *arguments: 0.0 if is_active() else get_earliest_time(*arguments)


def _plant_skipped_erasure(is_active):
    """The chunks of a deleted upload stay on the disks."""
    delete_data = uploads.delete_upload_data
    uploads.delete_upload_data = lambda *arguments: None if is_active() else delete_data(*arguments)
