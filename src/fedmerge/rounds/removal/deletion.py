"""The transactions that delete a federation, or erase the updates of a removed member.

Each takes effect at once, and writes a ``Deletion`` record from which any coordinator purges the data.
"""

import asyncio
import hashlib

from fedmerge.errors import ConflictError, NotFoundError
from fedmerge.protocol.messages import ErrorDetail
from fedmerge.rounds import uploads
from fedmerge.rounds.administration.members import read_token_table
from fedmerge.rounds.keys import FederationKeys, get_deletion_key
from fedmerge.rounds.records import Deletion, Federation, Round, Version
from fedmerge.rounds.repository import Reader, Repository, Transaction


async def delete_federation(transaction: Transaction, name: str, federation_id: str) -> str:
    """Replace the federation's record by a tombstone, and return the id of the deletion."""
    key = get_deletion_key(federation_id)
    if await transaction.read_record(key):
        return federation_id
    federation = await transaction.read_federation(name)
    if federation.id != federation_id:
        raise ConflictError(
            "deletion_not_confirmed",
            f"id is {federation_id}, but federation {federation.public_name!r} has the id {federation.id}.",
        )
    kept_fields = ("name", "creation_digest", "spec_digest", "settings", "max_rounds_per_week")
    tombstone = Federation(
        **{field: getattr(federation, field) for field in kept_fields},
        members=(),
        quorum=0,
        deadline_seconds=0,
        round=Round(number=0),
        is_deleted=True,
    )
    transaction.put_record(FederationKeys(name).federation, tombstone)
    transaction.put_record(key, Deletion(federation=name, requested_at=transaction.now))
    transaction.add_audit_entry("federation_deleted", name, deletion_id=federation_id)
    return federation_id


async def find_erasure_bound(reader: Reader, federation: Federation, member: str) -> int:
    """Return the first round in which no removed holder of the name ``member`` has an upload."""
    if member in federation.members:
        if member not in federation.reused_names:
            message = f"Member {member!r} is still in the federation. Run `fedmerge member remove` first."
            raise ConflictError("member_not_removed", message)
    elif member not in (await read_token_table(reader, federation.name)).removed_members:
        raise NotFoundError("member_not_found", f"The federation never had a member {member!r}.")
    return get_erasure_bound(federation, member)


def get_erasure_bound(federation: Federation, member: str) -> int:
    """Like ``find_erasure_bound``, for a name that is known to have a removed holder."""
    if member in federation.members:
        return federation.get_holder(member).first_round
    return federation.round.number + (not federation.round.is_scheduled)


async def erase_member(
    transaction: Transaction, name: str, member: str, max_stop_round: int | None = None
) -> str:
    """Exclude the member's updates from every later merge and read, and return the id of the deletion."""
    federation = await transaction.read_federation(name)
    stop_round = await find_erasure_bound(transaction, federation, member)
    holder, stop_generations = federation.get_holder(member), federation.erasure_stop_generations
    if max_stop_round is None:
        stop_generations = stop_generations | {member: holder.generation + (member not in federation.members)}
        if federation.is_erased(member, holder.first_round):
            max_stop_round = federation.erasure_stop_rounds[member]
    stop_round = min(stop_round, max_stop_round or stop_round)
    deletion_id = hashlib.sha256(f"{federation.id}/{member}/{stop_round}".encode()).hexdigest()
    if await transaction.read_record(get_deletion_key(deletion_id)):
        return deletion_id
    changed, current = federation.mark_erased(member, stop_round), federation.round
    changed = changed.model_copy(update={"erasure_stop_generations": stop_generations})
    if current.number < stop_round:  # A round that release 0.1.0 opened can still list the removed member.
        members = tuple(other for other in current.members if other != member)
        changed = changed.model_copy(update={"round": current.model_copy(update={"members": members})})
    transaction.put_federation(federation, changed)
    accepted = (await uploads.read_participation(transaction, name, current.number, member)).accepted
    if accepted is not None and changed.is_erased(member, current.number):
        reason = ErrorDetail(code="member_erased", message="The operator erased the member's updates.")
        await uploads.reject_accepted_upload(transaction, changed, accepted.upload_id, reason)
    deletion = Deletion(federation=name, requested_at=transaction.now, member=member, stop_round=stop_round)
    transaction.put_record(get_deletion_key(deletion_id), deletion)
    transaction.add_audit_entry("member_erased", name, member=member, deletion_id=deletion_id)
    return deletion_id


async def list_dependent_versions(
    repository: Repository, name: str, member: str, stop_round: int
) -> list[int]:
    """Return the versions whose replay needs an update of ``member`` from before ``stop_round``."""
    listing = await repository.store.list_prefix(FederationKeys(name).version_prefix)
    manifests = await asyncio.to_thread(
        lambda: [Version.decode_stored(e.value).manifest for e in listing.entries]
    )
    numbers: set[int] = set()
    for manifest in sorted(manifests, key=lambda manifest: manifest.version):
        is_input = any(item.member == member for item in (*manifest.inputs, *manifest.carried_inputs))
        if (is_input and manifest.round < stop_round) or manifest.restores_version in numbers:
            numbers.add(manifest.version)
    return sorted(numbers)
