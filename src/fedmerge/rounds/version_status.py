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


def assign_status(federation: Federation, numbers: Collection[int], status: VersionStatus) -> Federation:
    statuses = federation.version_statuses | dict.fromkeys(map(federation.get_origin, numbers), status)
    return federation.model_copy(update={"version_statuses": statuses})


def apply_rollback(federation: Federation, number: int, restored_number: int) -> Federation:
    """Record that version ``number`` restores ``restored_number``, and withdraw the merges between them."""
    origins = federation.rollback_origins | {number: federation.get_origin(restored_number)}
    undone = [
        n for n in federation.list_version_numbers() if restored_number < n < number and n not in origins
    ]
    return assign_status(federation.model_copy(update={"rollback_origins": origins}), undone, "withdrawn")


def add_status_events(
    transaction: Transaction, previous: Federation, changed: Federation, reason: str
) -> None:
    """Add one event per new status, which bounds the transaction's size whatever a rollback undoes."""
    for status in ("withdrawn", "approved"):
        numbers = sorted(
            number
            for number, new_status in changed.version_statuses.items()
            if new_status == status != previous.get_version_status(number)
        )
        if numbers:
            transaction.add_audit_entry(
                f"version_{status}", changed.name, version=numbers[-1], versions=[*numbers], reason=reason
            )


async def change_status(
    transaction: Transaction, name: str, number: int, request: ChangeVersionStatus
) -> None:
    """The operator's decision. Reports never change it."""
    federation = await transaction.read_federation(name)
    origin = federation.get_origin(number)
    if federation.get_version_status(number) == request.status:
        return
    assert federation.latest_version is not None
    if request.status == "withdrawn" and origin == federation.get_origin(federation.latest_version.number):
        raise ConflictError(
            "version_in_use",
            f"Members train from the model of version {number}. To withdraw it, restore an earlier version "
            f"with `fedmerge rollback --version V --round {federation.round.number}`.",
        )
    key = FederationKeys(name).get_review_key(origin)
    review = await transaction.read_record(key) or Review(time=transaction.now)
    transaction.put_record(
        key, review.model_copy(update={"time": transaction.now, "operator_reason": request.reason})
    )
    changed = assign_status(federation, [number], request.status)
    add_status_events(transaction, federation, changed, f"The operator decided it. {request.reason}".strip())
    transaction.put_federation(federation, changed)
