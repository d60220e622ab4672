"""The status of versions. It is in the federation's record, so it changes atomically with a rollback.

A status belongs to a model: a rollback has the status of the version that first published its bytes, its
origin. The model of the latest version, from which members train, is never withdrawn.
"""

from collections.abc import Collection

from fedmerge.errors import ConflictError
from fedmerge.protocol.messages import VersionStatus
from fedmerge.protocol.operator_messages import ChangeVersionStatus, Review
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation
from fedmerge.rounds.repository import Transaction
from fedmerge.rounds.retention import read_retention
from fedmerge.rounds.review.refits import ReadVersion, find_deployed_refit, read_review

_TIME_INCREMENT_SECONDS = 0.001  # Above the resolution of ``published_at``.


def assign_status(federation: Federation, numbers: Collection[int], status: VersionStatus) -> Federation:
    assigned = dict.fromkeys(map(federation.get_origin, numbers), status)
    source = None if 0 in assigned else federation.initial_refit_version
    changes = {"version_statuses": federation.version_statuses | assigned, "initial_refit_version": source}
    return federation.model_copy(update=changes)


def assign_best_version(federation: Federation, number: int) -> Federation:
    """Approve version ``number``, and make it the one that members deploy."""
    approved = assign_status(federation, [number], "approved")
    return assign_best_origin(approved, federation.get_origin(number))


def assign_best_origin(federation: Federation, origin: int, refit_version: int | None = None) -> Federation:
    """With ``refit_version``, ``origin`` is the best model only until that version is withdrawn or lost."""
    sources = {key: value for key, value in federation.best_refit_versions.items() if key != origin}
    if refit_version is not None:
        sources[origin] = refit_version
    return federation.replace_best_origin(origin).model_copy(update={"best_refit_versions": sources})


def revert_withdrawn_best_refit(federation: Federation) -> Federation:
    """Return to the last stored best model that did not win with the classifier of a withdrawn version."""
    sources = federation.best_refit_versions
    excluded = {key for key, value in sources.items() if federation.get_version_status(value) == "withdrawn"}
    origins = (
        origin
        for origin in reversed(federation.list_best_origins())
        if origin is None or not (origin in excluded or federation.is_model_removed(origin))
    )
    return federation.replace_best_origin(next(origins, None))


def apply_rollback(federation: Federation, number: int, restored_number: int) -> Federation:
    """Record that version ``number`` restores ``restored_number``, and withdraw the newer models between."""
    origin = federation.get_origin(restored_number)
    origins = federation.rollback_origins | {number: origin}
    undone = [
        n
        for n in federation.list_version_numbers()
        if restored_number < n < number and federation.get_origin(n) > origin
    ]
    return assign_status(federation.model_copy(update={"rollback_origins": origins}), undone, "withdrawn")


def add_status_events(
    transaction: Transaction, previous: Federation, changed: Federation, reason: str
) -> None:
    """Add one event per new status, which bounds the transaction's size whatever a rollback undoes."""
    for status in ("withdrawn", "approved"):
        numbers = sorted(
            number
            for number in changed.version_statuses
            if changed.get_version_status(number) == status != previous.get_version_status(number)
        )
        if numbers:
            _add_status_event(transaction, changed.name, status, numbers, reason)


def _add_status_event(
    transaction: Transaction, name: str, status: str, numbers: list[int], reason: str
) -> None:
    transaction.add_audit_entry(
        f"version_{status}", name, version=numbers[-1], versions=[*numbers], reason=reason
    )


async def _record_decision(
    transaction: Transaction, name: str, origin: int, status: VersionStatus, reason: str, time: float
) -> None:
    if status == "approved":  # The limit on withdrawals counts from this time. A withdrawal must not wait.
        transaction.require_confirmed_clock()
    key = FederationKeys(name).get_review_key(origin)
    review = await read_review(transaction, name, origin) or Review(time=time)
    transaction.put_record(
        key, review.model_copy(update={"time": time, "operator_status": status, "operator_reason": reason})
    )


async def approve_restored_version(
    transaction: Transaction, federation: Federation, number: int, reason: str
) -> Federation:
    """The operator's rollback makes version ``number`` the best one. The caller writes the result."""
    origin = federation.get_origin(number)
    await _record_decision(transaction, federation.name, origin, "approved", reason, transaction.now)
    return assign_best_version(federation, number)


async def change_status(
    transaction: Transaction,
    read_version: ReadVersion,
    name: str,
    number: int,
    request: ChangeVersionStatus,
    lease_time: float,
) -> None:
    """The operator's decision. An approved version becomes the best one, unless that one is newer.

    With an unconfirmed clock, a withdrawal gets ``lease_time``, but follows the latest version's publication.
    """
    federation = await transaction.read_federation(name)
    origin, retention = federation.get_origin(number), await read_retention(transaction, name)
    if request.status == "approved":
        retention.check_not_removed(number)
    best_number = federation.get_best_number()
    becomes_best = request.status == "approved" and (best_number is None or number > best_number)
    is_conditional = origin == 0 and federation.initial_refit_version is not None
    if federation.get_version_status(number) == request.status and not (becomes_best or is_conditional):
        return
    assert federation.latest_version is not None
    if request.status == "withdrawn" and origin == federation.get_origin(federation.latest_version.number):
        raise ConflictError(
            "version_in_use",
            f"Members train from the model of version {number}. To withdraw it, restore an earlier version "
            f"with `fedmerge rollback --version V --round {federation.round.number}`.",
        )
    decision_time = transaction.now
    if not transaction.is_clock_confirmed:
        manifest = (await read_version(name, federation.latest_version.number)).manifest
        decision_time = max(lease_time, manifest.published_at.timestamp() + _TIME_INCREMENT_SECONDS)
    await _record_decision(transaction, name, origin, request.status, request.reason, decision_time)
    changed = assign_status(federation, [number], request.status)
    if becomes_best:
        changed = assign_best_version(changed, number)
    elif request.status == "withdrawn" and origin in (
        federation.best_origin,
        await find_deployed_refit(transaction, read_version, federation, federation.best_origin),
    ):
        # Unlike None, an origin is dropped by a restore that loses its version.
        if (successor := changed.get_approved_number()) is None:
            changed = changed.replace_best_origin(None)
        else:
            changed = assign_best_origin(changed, changed.get_origin(successor))
    # A coordinator of an earlier release does not update ``removed_versions``.
    retention.check_not_removed(changed.get_best_number())
    _add_status_event(
        transaction, name, request.status, [origin], f"The operator decided it. {request.reason}".strip()
    )
    transaction.put_federation(federation, changed)
