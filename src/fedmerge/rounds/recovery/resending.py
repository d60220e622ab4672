"""Lets the members send their updates again after a recovery has undone merges whose models are gone.

A commit log can have a publication whose model the archive lacks, and so can the archive, if that model was
uncopyable. A loss of all chunks then keeps the version's manifest, which members may have seen, and rolls
back. Unlike an operator's rollback, it finds no fault with the updates.
"""

from functools import partial

from fedmerge.protocol.messages import ErrorDetail
from fedmerge.rounds import uploads
from fedmerge.rounds.bases import RepublishedBases, get_republished_key
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation, Upload
from fedmerge.rounds.repository import Repository, Transaction
from fedmerge.rounds.versions import read_version

_REASON = ErrorDetail(
    code="input_lost", message="A restore lost the model that included the upload. Send the update again."
)


async def allow_resending(repository: Repository, previous: Federation, restored_number: int) -> None:
    """``previous`` is the record from before the recovery's rollback to version ``restored_number``."""
    name, keys = previous.name, FederationKeys(previous.name)
    last_kept_round = (await read_version(repository, name, restored_number)).manifest.round

    async def record_bases(transaction: Transaction) -> None:
        latest = (await transaction.read_federation(name)).latest_version
        assert latest is not None
        numbers = {
            number
            for number in previous.list_version_numbers()
            if number >= previous.oldest_base_version
            and previous.get_origin(number) == previous.get_origin(restored_number)
        }
        earlier = await transaction.read_record(get_republished_key(name))
        if earlier and earlier.version in numbers:
            numbers |= earlier.base_versions
        record = RepublishedBases(version=latest.number, base_versions=frozenset(numbers))
        transaction.put_record(get_republished_key(name), record)

    async def reject_if_published(transaction: Transaction, upload: Upload) -> None:
        """Its data stays, like that of any withdrawn version's inputs."""
        if (await uploads.resolve_upload(transaction, previous, upload)).state == "published":
            rejected = upload.model_copy(update={"state": "rejected", "reason": _REASON})
            transaction.put_record(keys.get_upload_key(upload.upload_id), rejected)

    await repository.run_transaction(record_bases)
    for upload in (await repository.list_records(keys.upload_prefix, Upload)).values():
        if upload.round > last_kept_round:
            await repository.run_transaction(partial(reject_if_published, upload=upload))
