"""The transactions that repeat the revocations and decisions of a snapshot in metadata that is older.

Each transaction can be repeated. They precede the rollback of ``recovery.py``, which ends the current round.
"""

from collections import Counter
from functools import partial

from fedmerge.protocol.operator_messages import Review
from fedmerge.rounds import catalog, lifecycle
from fedmerge.rounds.administration.members import read_token_table
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation
from fedmerge.rounds.removal import deletion
from fedmerge.rounds.repository import Repository, Transaction
from fedmerge.rounds.review import version_status
from fedmerge.rounds.snapshots import FederationSnapshot, get_membership_position, get_position

RECOVERED_STATUS_REASON = "It had this status before the loss of metadata."


async def apply_snapshot(repository: Repository, snapshot: FederationSnapshot) -> None:
    """``snapshot`` must know every change of the members and tokens that the store knows."""
    later = snapshot.federation
    stored = await repository.read_federation(later.name)
    for origin in sorted(snapshot.reviews.keys() & stored.list_version_numbers()):
        await repository.run_transaction(
            partial(_adopt_review, name=later.name, origin=origin, review=snapshot.reviews[origin])
        )
    await repository.run_transaction(partial(_adopt_state, snapshot=snapshot))
    for member, stop_round in (await repository.read_federation(later.name)).erasure_stop_rounds.items():
        await repository.run_transaction(
            partial(deletion.erase_member, name=later.name, member=member, max_stop_round=stop_round)
        )


def _adopt_erasures(stored: Federation, changed: Federation, later: Federation) -> Federation:
    """Mark the erasures in ``changed``, whose holders are those of ``later``.

    Only ``stored`` has the rounds of its own holders, so this cannot follow in another transaction.
    """
    for member in later.erasure_stop_rounds:
        stop_round = min(
            _translate_erasure(stored, later, member), deletion.get_erasure_bound(changed, member)
        )
        if stop_round > stored.erasure_stop_rounds.get(member, 0):
            changed = changed.mark_erased(member, stop_round)
    original_rounds = stored.original_erasure_stop_rounds | _get_original_stop_rounds(later)
    return changed.model_copy(update={"original_erasure_stop_rounds": original_rounds})


def _get_original_stop_rounds(federation: Federation) -> dict[str, int]:
    """Return the stop rounds of the erasures by earlier releases, which recorded no stop generation."""
    return {
        member: max(stop_round, federation.original_erasure_stop_rounds.get(member, 0))
        for member, stop_round in federation.erasure_stop_rounds.items()
        if member not in federation.erasure_stop_generations
    }


def _translate_erasure(stored: Federation, later: Federation, member: str) -> int:
    """Return the round of ``stored`` before which ``later`` has erased the updates of ``member``."""
    stop_round, holder = later.erasure_stop_rounds[member], stored.get_holder(member)
    if later.get_epoch() == stored.get_epoch():
        return stop_round
    if (stop_generation := later.erasure_stop_generations.get(member)) is None:
        # After the recovery that repeated this erasure, the same round numbers can belong to a new holder.
        original_round = _get_original_stop_rounds(later)[member]
        is_repeated = stored.original_erasure_stop_rounds.get(member) == original_round
        return stored.erasure_stop_rounds.get(member, 0) if is_repeated else original_round
    # The round numbers of different epochs are not comparable, but the generations of holders are.
    if holder.generation > stop_generation or stored.is_erased(member, holder.first_round):
        # The store has this erasure, unless an earlier recovery branched the history before it.
        return stored.erasure_stop_rounds.get(member, min(stop_round, holder.first_round))
    return holder.first_round if holder.generation == stop_generation else stored.round.number + 1


async def revoke_tokens_and_approvals(transaction: Transaction, name: str) -> None:
    """Without a snapshot, any token can have been revoked, and any approved version withdrawn."""
    federation = await transaction.read_federation(name)
    table = await read_token_table(transaction, name)
    origins = sorted(n for n, status in federation.version_statuses.items() if status == "approved")
    if table.members_by_token_hash or origins:
        table = table.model_copy(update={"generation": table.generation + 1, "members_by_token_hash": {}})
        transaction.put_record(FederationKeys(name).tokens, table)
        changed = version_status.assign_status(federation, origins, "unreviewed")
        transaction.put_federation(
            federation, changed.model_copy(update={"token_generation": table.generation})
        )
        transaction.add_audit_entry("tokens_revoked", name, unapproved_versions=[*origins])


async def revoke_missed_tokens(transaction: Transaction, snapshot: FederationSnapshot) -> None:
    """Revoke the tokens that the last recovery kept only because it lacked ``snapshot``, which precedes it.

    Unlike the other transactions, this runs while nodes serve, so it changes only those tokens.
    """
    name, keys = snapshot.federation.name, FederationKeys(snapshot.federation.name)
    federation = await transaction.find_federation(name)
    progress = await transaction.read_record(keys.recovery_progress)
    if federation is None or progress is None:
        return
    if get_membership_position(snapshot.federation) <= progress.known_position:
        return
    table = await read_token_table(transaction, name)
    owners = dict(table.members_by_token_hash)
    revoked_hashes = (owners.keys() & progress.token_hashes) - snapshot.tokens.members_by_token_hash.keys()
    if members := sorted(owners.pop(token_hash) for token_hash in revoked_hashes):
        table = table.model_copy(update={"generation": table.generation + 1, "members_by_token_hash": owners})
        transaction.put_record(keys.tokens, table)
        transaction.put_federation(
            federation, federation.model_copy(update={"token_generation": table.generation})
        )
        transaction.add_audit_entry("tokens_revoked", name, members=[*members])


async def _adopt_review(transaction: Transaction, name: str, origin: int, review: Review) -> None:
    key = FederationKeys(name).get_review_key(origin)
    if (stored := await transaction.read_record(key)) is None or stored.time < review.time:
        transaction.put_record(key, review)


async def _adopt_state(transaction: Transaction, snapshot: FederationSnapshot) -> None:
    """This is one transaction, because each write can advance the store's position beyond the snapshot's."""
    stored = await transaction.read_federation(snapshot.federation.name)
    changed = _adopt_erasures(stored, _adopt_membership(transaction, stored, snapshot), snapshot.federation)
    if get_position(snapshot.federation) >= get_position(stored):
        changed = _adopt_limits(transaction, changed, snapshot.federation)
        changed = _adopt_version_decisions(transaction, changed, snapshot)
        changed = await catalog.adopt_catalog(transaction, changed, snapshot.catalog)
    transaction.put_federation(stored, changed)


def _adopt_limits(transaction: Transaction, stored: Federation, later: Federation) -> Federation:
    limits = {"quorum": later.quorum, "deadline_seconds": later.deadline_seconds}
    if (changed := stored.model_copy(update=limits)) != stored:
        transaction.add_audit_entry("federation_changed", stored.name, **limits)
    return changed


def _adopt_version_decisions(
    transaction: Transaction, stored: Federation, snapshot: FederationSnapshot
) -> Federation:
    """Adopt the statuses, the best version and the prune, as far as the store has their versions."""
    numbers = stored.list_version_numbers()
    statuses = stored.version_statuses | {n: snapshot.statuses[n] for n in numbers if n in snapshot.statuses}
    # The latest model cannot be withdrawn. The rollback that follows withdraws it if another one survives.
    if numbers and statuses.get(latest_origin := stored.get_origin(numbers[-1])) == "withdrawn":
        statuses[latest_origin] = "unreviewed"
    pruned_number = max(
        [stored.pruned_through_version, *(n for n in numbers if n <= snapshot.pruned_through_version)]
    )
    if pruned_number > stored.pruned_through_version:
        transaction.add_audit_entry("inputs_pruned", stored.name, through_version=pruned_number)
    later, kept_numbers = snapshot.federation, set(numbers)
    kept_origins = {None, *(n for n in numbers if later.get_required_version(n) in kept_numbers)}
    best_origins = tuple(n for n in snapshot.best_origins if n in kept_origins) or stored.list_best_origins()
    changes = {
        "version_statuses": statuses,
        "initial_refit_version": _select_initial_refit_version(stored, snapshot),
        "best_origin": best_origins[-1],
        "former_best_origins": best_origins[:-1],
        "best_refit_versions": later.best_refit_versions,
        "pruned_through_version": pruned_number,
    }
    changed = stored.model_copy(update=changes)
    version_status.add_status_events(transaction, stored, changed, RECOVERED_STATUS_REASON)
    return changed


def _select_initial_refit_version(stored: Federation, snapshot: FederationSnapshot) -> int | None:
    """An approval by a version that the store lacks does not replace the store's own."""
    number = snapshot.federation.initial_refit_version
    is_lost = number is not None and number not in stored.list_version_numbers()
    if 0 not in snapshot.statuses or (is_lost and stored.get_version_status(0) == "approved"):
        return stored.initial_refit_version
    return number


def _count_open_times(federation: Federation, other: Federation) -> Counter[float]:
    """Omit the time of the current round if that round has ended in ``other``, which has its final time."""
    is_replaced = not federation.round.is_scheduled and federation.round.number < other.round.number
    return Counter(federation.open_times[:-1] if is_replaced else federation.open_times)


def _adopt_membership(
    transaction: Transaction, stored: Federation, snapshot: FederationSnapshot
) -> Federation:
    later, name, changed = snapshot.federation, stored.name, stored
    removed = sorted(set(stored.members) - set(later.members))
    added = sorted(set(later.members) - set(stored.members))
    for member in removed:
        changed = lifecycle.remove_member(changed, member)
    if added or removed:  # An entry for each member could exceed the transaction's limit.
        transaction.add_audit_entry("members_recovered", name, added=[*added], removed=[*removed])
    # No stored round belongs to a member that got its name after the store's last write.
    reused_names = stored.reused_names | {
        member: reuse.model_copy(update={"first_round": stored.round.number + 1})
        for member, reuse in later.reused_names.items()
        if later.get_member_id(member) != stored.get_member_id(member)
    }
    generation = max(stored.token_generation, later.token_generation)
    changes: dict[str, object] = {
        "members": later.members,
        "quorum": min(stored.quorum, len(later.members)),
        "reused_names": reused_names,
        "erasure_stop_generations": stored.erasure_stop_generations | later.erasure_stop_generations,
        "token_generation": generation,
    }
    open_times = _count_open_times(stored, later) | _count_open_times(later, stored)
    publication_times = Counter(stored.publication_times) | Counter(later.publication_times)
    for field, event_times in (("open_times", open_times), ("publication_times", publication_times)):
        changes[field] = tuple(sorted(event_times.elements()))
    if stored.round.is_scheduled and get_position(later) >= get_position(stored):
        # If a round has opened since, the recovery must end it, so that its lost uploads count.
        opening = later.round.model_dump(include={"members", "quorum", "opened_at", "deadline"})
        changes["round"] = stored.round.model_copy(update=opening)
    changed = changed.model_copy(update=changes)
    transaction.put_record(
        FederationKeys(name).tokens, snapshot.tokens.model_copy(update={"generation": generation})
    )
    return changed
