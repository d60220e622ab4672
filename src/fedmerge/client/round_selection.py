"""When an action without a round number is ambiguous. See journal/design/named-rounds.md."""

from datetime import datetime, timedelta

from fedmerge.errors import ConflictError
from fedmerge.formats.manifest import Manifest
from fedmerge.protocol.messages import RoundStatus

_AMBIGUITY_WINDOW = timedelta(minutes=5)


def check_unambiguous_round(status: RoundStatus, latest: Manifest, now: datetime) -> None:
    """Refuse a cancellation that may be meant for the previous round, which has just published ``latest``."""
    age = now - latest.published_at
    if latest.round == status.round - 1 and age < _AMBIGUITY_WINDOW:
        raise ConflictError(
            "ambiguous_round",
            f"Round {latest.round} published version {latest.version} {max(age.total_seconds(), 0):.0f} s "
            f"ago, so nothing was cancelled. To cancel round {status.round}, pass --round {status.round} "
            f"(round_number={status.round} in the SDK). To undo version {latest.version}, roll back.",
        )


def check_unambiguous_uploads(status: RoundStatus, now: datetime) -> None:
    """Refuse to reject the uploads of a round that has just replaced the one that the operator may mean."""
    if (
        status.round > 1
        and status.accepted_members
        and status.opened_at
        and now - status.opened_at < _AMBIGUITY_WINDOW
    ):
        raise ConflictError(
            "ambiguous_round",
            f"Round {status.round - 1} has ended, and round {status.round} has just opened and accepted "
            f"uploads, so nothing was changed. To act on round {status.round}, pass --round {status.round} "
            f"(round_number={status.round} in the SDK).",
        )
