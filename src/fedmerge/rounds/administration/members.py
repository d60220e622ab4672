"""Adds and removes members, and changes their tokens."""

from fedmerge.errors import ConflictError, InvalidInputError, NotFoundError
from fedmerge.protocol.operator_messages import (
    NewMember,
)
from fedmerge.rounds import lifecycle
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import (
    Federation,
    TokenTable,
)
from fedmerge.rounds.repository import Reader, Repository, Transaction

MAX_READ_ONLY_TOKEN_COUNT = 8


async def read_token_table(reader: Reader, federation_name: str) -> TokenTable:
    key = FederationKeys(federation_name).tokens
    return await reader.require_record(key, "federation_not_found", "The federation was deleted.")


async def add_member(transaction: Transaction, name: str, member: NewMember) -> Federation:
    federation, table = await transaction.read_federation(name), await read_token_table(transaction, name)
    if table.members_by_token_hash.get(member.token_hash) == member.name:
        return await transaction.read_federation(name)
    if member.name in federation.members:
        raise ConflictError("duplicate_member", f"Member {member.name!r} already exists.")
    members = tuple(sorted([*federation.members, member.name]))
    lifecycle.validate_membership(members, federation.quorum)
    transaction.add_audit_entry("member_added", name, member=member.name)
    changed = federation
    if member.name in table.removed_members:
        # A round that release 0.1.0 opened can still list the removed member.
        changed = lifecycle.reuse_name(lifecycle.remove_member(federation, member.name), member.name)
    changed = changed.model_copy(update={"members": members})
    return _write_membership(transaction, changed, table, member.name, member.token_hash)


async def remove_member(
    transaction: Transaction, name: str, member: str, repository: Repository
) -> Federation:
    federation, table = await transaction.read_federation(name), await read_token_table(transaction, name)
    if member in table.removed_members and member not in federation.members:
        return federation
    _check_member_exists(federation, member)
    changed = lifecycle.remove_member(federation, member)
    if len(changed.members) < federation.quorum:
        raise ConflictError(
            "invalid_quorum",
            f"Without {member!r}, {len(changed.members)} members cannot reach the quorum of "
            f"{federation.quorum}. Lower the federation's quorum first. To revoke access now, "
            "rotate the member's token.",
        )
    current = changed.round
    if current.is_open and member in federation.round.members and len(current.members) < current.quorum:
        # An acceptance changes ``last_acceptance``, and a rejection the federation, so they guard the list.
        await transaction.read_entry(FederationKeys(name).last_acceptance.path)
        participations = await repository.list_participations(name, current.number)
        uploaders = {participation.member for participation in participations if participation.accepted}
        removed_upload_count = len(uploaders.difference(current.members))
        if len(current.members) + removed_upload_count < current.quorum:
            changed = lifecycle.make_quorum_reachable(changed, removed_upload_count)
            added = sorted(set(changed.round.members) - set(current.members))
            transaction.add_audit_entry(
                "round_changed",
                name,
                round=current.number,
                quorum=changed.round.quorum,
                added_members=[*added],
            )
    transaction.add_audit_entry("member_removed", name, member=member)
    return _write_membership(transaction, changed, table, member, None)


async def replace_token(transaction: Transaction, name: str, member: str, token_hash: str) -> None:
    federation, table = await transaction.read_federation(name), await read_token_table(transaction, name)
    _check_member_exists(federation, member)
    if table.members_by_token_hash.get(token_hash) != member:
        transaction.add_audit_entry("token_rotated", name, member=member)
        _write_membership(transaction, federation, table, member, token_hash)


async def add_read_only_token(transaction: Transaction, name: str, member: str, token_hash: str) -> None:
    federation, table = await transaction.read_federation(name), await read_token_table(transaction, name)
    _check_member_exists(federation, member)
    if table.read_only_owners.get(token_hash) == member:
        return
    if table.find_owner(token_hash):
        raise InvalidInputError("duplicate_token", "token_hash is already registered.")
    if [*table.read_only_owners.values()].count(member) >= MAX_READ_ONLY_TOKEN_COUNT:
        message = f"Member {member!r} has {MAX_READ_ONLY_TOKEN_COUNT} read-only tokens; remove them first."
        raise ConflictError("too_many_tokens", message)
    transaction.add_audit_entry("read_only_token_added", name, member=member)
    _write_read_only_owners(transaction, federation, table, table.read_only_owners | {token_hash: member})


async def remove_read_only_tokens(transaction: Transaction, name: str, member: str) -> None:
    federation, table = await transaction.read_federation(name), await read_token_table(transaction, name)
    _check_member_exists(federation, member)
    if member in table.read_only_owners.values():
        transaction.add_audit_entry("read_only_tokens_removed", name, member=member)
        owners = {key: owner for key, owner in table.read_only_owners.items() if owner != member}
        _write_read_only_owners(transaction, federation, table, owners)


def _write_read_only_owners(
    transaction: Transaction, federation: Federation, table: TokenTable, owners: dict[str, str]
) -> None:
    generation = federation.token_generation + 1
    changed_table = table.model_copy(update={"generation": generation, "read_only_owners": owners})
    transaction.put_record(FederationKeys(federation.name).tokens, changed_table)
    transaction.put_federation(federation, federation.model_copy(update={"token_generation": generation}))


def _check_member_exists(federation: Federation, member: str) -> None:
    if member not in federation.members:
        raise NotFoundError(
            "member_not_found", f"Federation {federation.public_name!r} has no member {member!r}."
        )


def _write_membership(
    transaction: Transaction,
    federation: Federation,
    table: TokenTable,
    member: str,
    token_hash: str | None,
) -> Federation:
    """Write ``federation``, and replace the token of ``member`` or, without ``token_hash``, revoke it."""
    tokens = {key: owner for key, owner in table.members_by_token_hash.items() if owner != member}
    if token_hash in tokens or token_hash in table.read_only_owners:
        raise InvalidInputError("duplicate_token", "token_hash belongs to another member.")
    if token_hash is not None:
        tokens[token_hash] = member
    generation = federation.token_generation + 1
    removed_members = tuple(sorted({*table.removed_members, member} - set(federation.members)))
    # This ends the member's suspension, and a recovery may have lost the revocation of a read-only token.
    kept_owners = {*federation.members} - ({member} & {*federation.suspended_members})
    read_only_owners = {key: owner for key, owner in table.read_only_owners.items() if owner in kept_owners}
    transaction.put_record(
        FederationKeys(federation.name).tokens,
        TokenTable(
            generation=generation,
            members_by_token_hash=tokens,
            removed_members=removed_members,
            read_only_owners=read_only_owners,
        ),
    )
    suspended_members = tuple(name for name in federation.suspended_members if name != member)
    changed = federation.model_copy(
        update={"token_generation": generation, "suspended_members": suspended_members}
    )
    transaction.put_federation(federation, changed)
    return changed
