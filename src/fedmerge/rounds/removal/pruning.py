"""Deletes the inputs of pruned versions, except those that an unpruned version lists as carried."""

import asyncio
from functools import partial

from fedmerge.rounds import merge_requests, uploads
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import CleanupCursor, Federation, Version
from fedmerge.rounds.repository import Repository, Transaction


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
    for manifest in (version.manifest for version in versions):
        is_pruned = manifest.version <= federation.pruned_through_version
        if manifest.version > cursor.pruned_version and (
            manifest.inputs if is_pruned else manifest.carried_inputs
        ):
            request = await merge_requests.read_version_request(repository, federation, manifest.version)
            upload_ids = {item.upload_id for item in request.inputs if item.upload_id}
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
