"""Deletes the inputs of pruned versions, except those that a later merge used or can still carry."""

import asyncio
from functools import partial

from fedmerge.rounds import merge_requests, uploads
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import CleanupCursor, Federation, Version
from fedmerge.rounds.repository import Repository, Transaction


async def delete_pruned_inputs(
    repository: Repository, federation: Federation, cursor: CleanupCursor
) -> CleanupCursor:
    """Return the advanced ``cursor``, or ``cursor`` itself if nothing is due or the federation changed."""
    state, name = _describe_state(federation), federation.name
    if not federation.pruned_through_version or cursor.pruned_state == state:
        return cursor
    candidate_ids = set(cursor.spared_upload_ids)
    required_ids = {i.upload_id for i in await merge_requests.list_carriable_inputs(repository, federation)}
    listing = await repository.store.list_prefix(FederationKeys(name).version_prefix)
    versions = await asyncio.to_thread(lambda: [Version.decode_stored(e.value) for e in listing.entries])
    for manifest in (version.manifest for version in versions):
        is_pruned = manifest.version <= federation.pruned_through_version
        if manifest.version > cursor.pruned_version and (
            manifest.inputs if is_pruned else manifest.carried_inputs
        ):
            request = await merge_requests.read_version_request(repository, federation, manifest.version)
            upload_ids = {item.upload_id for item in request.inputs if item.upload_id}
            (candidate_ids if is_pruned else required_ids).update(upload_ids)

    async def delete_input(transaction: Transaction, upload_id: str) -> bool:
        # After a rollback, other updates can be carried.
        is_unchanged = _describe_state(await transaction.read_federation(name)) == state
        if is_unchanged:
            uploads.delete_upload_data(transaction, name, upload_id)
        return is_unchanged

    for upload_id in candidate_ids - required_ids:
        if not await repository.run_transaction(partial(delete_input, upload_id=upload_id)):
            return cursor
    changes = {
        "pruned_version": federation.pruned_through_version,
        "pruned_state": state,
        "spared_upload_ids": tuple(sorted(candidate_ids & required_ids)),
    }
    return cursor.model_copy(update=changes)


def _describe_state(federation: Federation) -> tuple[int, ...]:
    """Return what the set of required inputs depends on."""
    latest_number = federation.latest_version.number if federation.latest_version else 0
    return federation.pruned_through_version, latest_number, federation.token_generation
