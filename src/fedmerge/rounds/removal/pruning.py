"""Deletes the inputs of pruned versions, except those that an unpruned version lists as carried.

The records that only led to those inputs follow them. Manifests and receipts stay.
"""

import asyncio
from functools import partial

from fedmerge.metadata.store import MAX_TRANSACTION_OPERATIONS, Delete
from fedmerge.rounds import merge_requests, uploads
from fedmerge.rounds.history.reader import PageLostError
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import CleanupCursor, Federation, Upload, Version
from fedmerge.rounds.repository import Repository, Transaction
from fedmerge.rounds.versions import read_version


async def delete_pruned_inputs(
    repository: Repository, federation: Federation, cursor: CleanupCursor
) -> CleanupCursor:
    """Return the advanced ``cursor``, or ``cursor`` itself if nothing is due."""
    name = federation.name
    if not federation.pruned_through_version or cursor.pruned_state == (federation.pruned_through_version,):
        return cursor
    candidate_ids = set(cursor.spared_upload_ids)
    listing = await repository.store.list_prefix(FederationKeys(name).version_prefix)
    versions = await asyncio.to_thread(lambda: [Version.decode_stored(e.value) for e in listing.entries])
    required_ids: set[str] = set()
    uploads_by_input: dict[tuple[str, str], list[Upload]] = {}
    for manifest in (version.manifest for version in versions):
        is_pruned = manifest.version <= federation.pruned_through_version
        if manifest.version > cursor.pruned_version and (
            manifest.inputs if is_pruned else manifest.carried_inputs
        ):
            try:
                request = await merge_requests.read_version_request(repository, federation, manifest.version)
                upload_ids = {item.upload_id for item in request.inputs if item.upload_id}
            except PageLostError:
                uploads_by_input = uploads_by_input or await _group_uploads(repository, name)
                upload_ids = {
                    upload.upload_id
                    for item in (*manifest.inputs, *manifest.carried_inputs)
                    for upload in uploads_by_input.get((item.member, item.digest), ())
                    if upload.round <= manifest.round
                }
            (candidate_ids if is_pruned else required_ids).update(upload_ids)

    async def delete_input(transaction: Transaction, upload_id: str) -> None:
        await transaction.read_federation(name)  # No write may follow its deletion.
        uploads.delete_upload_data(transaction, name, upload_id)

    for upload_id in candidate_ids - required_ids:
        await repository.run_transaction(partial(delete_input, upload_id=upload_id))
    changes = {
        "pruned_version": federation.pruned_through_version,
        "pruned_state": (federation.pruned_through_version,),
        "spared_upload_ids": tuple(sorted(candidate_ids & required_ids)),
    }
    return cursor.model_copy(update=changes)


async def _group_uploads(repository: Repository, name: str) -> dict[tuple[str, str], list[Upload]]:
    """Return the uploads by member and digest, which identify a manifest's inputs without its request."""
    listing = await repository.store.list_prefix(FederationKeys(name).upload_prefix)
    groups: dict[tuple[str, str], list[Upload]] = {}
    for upload in await asyncio.to_thread(lambda: [Upload.decode_stored(e.value) for e in listing.entries]):
        groups.setdefault((upload.member, upload.digest), []).append(upload)
    return groups


async def delete_pruned_records(
    repository: Repository, federation: Federation, cursor: CleanupCursor
) -> CleanupCursor:
    """Delete the merge requests and participations of the merges up to the stored ``cursor.pruned_version``.

    Those of the last merge stay, because the status reports its rejections and retention keeps its bases.
    """
    keys = FederationKeys(federation.name)
    for number in federation.list_version_numbers():
        if not cursor.compacted_version < number <= cursor.pruned_version:
            continue
        version = await read_version(repository, federation.name, number)
        if version.manifest.round >= federation.last_published_round:
            break
        if version.manifest.inputs:
            listing = await repository.store.list_prefix(
                keys.get_participation_prefix(version.manifest.round)
            )
            writes = [Delete(entry.key) for entry in listing.entries]
            if version.request_digest is not None:
                writes.append(Delete(keys.get_request_key(version.request_digest).path))
            for start in range(0, len(writes), MAX_TRANSACTION_OPERATIONS):
                await repository.store.commit([], writes[start : start + MAX_TRANSACTION_OPERATIONS])
        cursor = cursor.model_copy(update={"compacted_version": number})
    return cursor
