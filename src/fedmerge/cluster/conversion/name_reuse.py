"""Separates the members that shared a name under release 0.1.0, which recorded that only in the audit log.

A backup keeps the order of the revisions, so they tell which holder of the name caused a record.
"""

from functools import partial

from fedmerge.metadata.keys import AUDIT_PREFIX
from fedmerge.metadata.store import Delete, Put
from fedmerge.protocol.operator_messages import AuditEntry
from fedmerge.rounds import lifecycle
from fedmerge.rounds.keys import FEDERATION_PREFIX, FederationKeys
from fedmerge.rounds.member_roster import NameReuse
from fedmerge.rounds.records import Federation, Participation
from fedmerge.rounds.repository import Repository, Transaction

_GENERATION = 0  # ``lifecycle.reuse_name`` follows a removal, so its generations are positive.


async def record_reused_names(repository: Repository) -> None:
    """Any number of nodes may call this at once, and after a crash."""
    stored = await repository.list_records(FEDERATION_PREFIX, Federation)
    federations = {name: item for name, item in stored.items() if item.migrated_spec_digest}
    if not federations:
        return
    removed, addition_revisions = set(), {}
    for entry in sorted((await repository.store.list_prefix(AUDIT_PREFIX)).entries, key=lambda e: e.revision):
        audit_entry = AuditEntry.decode_stored(entry.value)
        key = (audit_entry.federation or "", str(audit_entry.details.get("member")))
        if audit_entry.action == "member_removed":
            removed.add(key)
        elif audit_entry.action == "member_added" and key in removed:
            addition_revisions[key] = entry.revision
    for (name, member), revision in addition_revisions.items():
        if name in federations and _is_unrecorded(federations[name], member):
            await _separate_holders(repository, federations[name], member, revision)


def _is_unrecorded(federation: Federation, member: str) -> bool:
    return member in federation.members and member not in federation.reused_names


async def _separate_holders(
    repository: Repository, federation: Federation, member: str, addition_revision: int
) -> None:
    name, keys = federation.name, FederationKeys(federation.name)
    first_round = await _find_first_round(repository, federation, member, addition_revision)

    async def move_report(transaction: Transaction, path: str) -> None:
        if await transaction.find_federation(name) and (report := await transaction.read_entry(path)):
            transaction.include_operations([], [Delete(path), Put(f"{path}@{_GENERATION}", report.value)])

    async def record_reuse(transaction: Transaction) -> None:
        current = await transaction.find_federation(name)
        if current is not None and _is_unrecorded(current, member):
            changed = (
                lifecycle.remove_member(current, member) if first_round > current.round.number else current
            )
            reuse = NameReuse(generation=_GENERATION, first_round=first_round)
            changes = {"members": current.members, "reused_names": current.reused_names | {member: reuse}}
            transaction.put_federation(current, changed.model_copy(update=changes))

    for entry in (await repository.store.list_prefix(keys.evaluation_prefix)).entries:
        if entry.key.endswith(f"/{member}") and entry.revision >= addition_revision:
            await repository.run_transaction(partial(move_report, path=entry.key))
    await repository.run_transaction(record_reuse)


async def _find_first_round(
    repository: Repository, federation: Federation, member: str, addition_revision: int
) -> int:
    """Return the round after the earlier holders' last. A round of both belongs to its accepted upload."""
    keys = FederationKeys(federation.name)
    for number in range(federation.round.number, 0, -1):
        entry = await repository.read_entry(keys.get_participation_key(number, member).path)
        if entry is not None and (accepted := Participation.decode_stored(entry.value).accepted):
            # The end of a round can rewrite its uploads, and a refusal the participation. The older counts.
            upload = await repository.read_entry(keys.get_upload_key(accepted.upload_id).path)
            entry = upload if upload is not None and upload.revision < entry.revision else entry
        if entry is not None and entry.revision < addition_revision:
            return number + 1
    return 1
