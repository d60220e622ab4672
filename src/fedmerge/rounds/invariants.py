"""The conditions that every ``Federation`` record, and every change of one, must meet.

``Transaction.put_federation`` checks them, so a faulty transition aborts instead of being committed.
"""

from fedmerge.errors import FedmergeError
from fedmerge.rounds.records import Federation


def check_transition(previous: Federation | None, federation: Federation) -> None:
    """A condition that ``previous`` already violates is ignored, so that stored data stays writable."""
    conditions = _evaluate_state(federation)
    if previous is not None:
        previous_conditions = _evaluate_state(previous)
        conditions = {name: holds or not previous_conditions[name] for name, holds in conditions.items()}
        conditions |= _evaluate_change(previous, federation)
    if violations := [name for name, holds in conditions.items() if not holds]:
        raise FedmergeError(
            "internal_error",
            f"A change of federation {federation.public_name!r} was aborted, because it violates these "
            f"invariants: {'; '.join(violations)}.",
        )


def _get_latest_number(federation: Federation) -> int:
    return federation.latest_version.number if federation.latest_version else 0


def _evaluate_state(federation: Federation) -> dict[str, bool]:
    current, latest, origins = federation.round, _get_latest_number(federation), federation.rollback_origins
    is_sealed = current.seal_id is not None
    numbers = (
        federation.oldest_base_version,
        federation.pruned_through_version,
        federation.best_origin or 0,
        *federation.version_statuses,
        *origins,
    )
    return {
        "members are unique": len(set(federation.members)) == len(federation.members),
        "members can reach the quorum": 1 <= federation.quorum <= len(federation.members),
        "a round has a deadline once it opens": current.is_scheduled == (current.deadline is None),
        "a scheduled round has no seal": not (current.is_scheduled and is_sealed),
        "a sealed round has its quorum": not is_sealed or current.sealed_input_count >= current.quorum,
        "only a sealed round has inputs and a merge request": is_sealed
        or not (current.sealed_input_count or current.request_digest or current.excluded_digests),
        "the current round is unpublished": federation.last_published_round < current.number,
        "no field names a future version": max(numbers) <= latest,
        "an origin is an earlier merge or the initial model": all(
            origin < number and origin not in origins for number, origin in origins.items()
        ),
        "only origins have a status": origins.keys().isdisjoint(federation.version_statuses),
        "the latest version is not withdrawn": federation.get_version_status(latest) != "withdrawn",
        "event times ascend": all(
            list(times) == sorted(times) for times in (federation.open_times, federation.publication_times)
        ),
    }


def _evaluate_change(previous: Federation, federation: Federation) -> dict[str, bool]:
    old, new = previous.round, federation.round
    has_same_seal = old.seal_id is not None and old.seal_id == new.seal_id
    is_publication = federation.last_published_round != previous.last_published_round
    counters = (
        "oldest_base_version",
        "pruned_through_version",
        "last_published_round",
        "token_generation",
        "rejection_count",
    )
    return {
        "the id is constant": federation.id == previous.id,
        "the round number never decreases": new.number >= old.number,
        "a new latest version has a higher number": previous.latest_version
        in (None, federation.latest_version)
        or _get_latest_number(federation) > _get_latest_number(previous),
        "a seal fixes its round, its inputs and its merge request": not has_same_seal
        or (
            (new.number, new.sealed_input_count) == (old.number, old.sealed_input_count)
            and old.request_digest in (None, new.request_digest)
        ),
        "a publication ends a sealed round": not is_publication
        or (old.seal_id is not None and federation.last_published_round == old.number < new.number),
    } | {f"{name} never decreases": getattr(federation, name) >= getattr(previous, name) for name in counters}
