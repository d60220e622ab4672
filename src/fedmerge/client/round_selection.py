"""When a cancellation without a round number is ambiguous. See journal/named-rounds.md."""

from datetime import datetime, timedelta

from fedmerge.errors import ConflictError
from fedmerge.formats.manifest import Manifest
from fedmerge.protocol.messages import RoundStatus

_AMBIGUITY_WINDOW = timedelta(minutes=5)


def check_unambiguous_round(status: RoundStatus, latest: Manifest, now: datetime) -> None:
    """Refuse if the operator may mean the previous round, which has just published ``latest``.

    An upload shows that the new round is in use, unless its member missed the previous round: such an
    upload waits for the opening, and is accepted within a second of the publication.
    """
    age = now - latest.published_at
    if (
        latest.round == status.round - 1
        and age < _AMBIGUITY_WINDOW
        and set(status.accepted_members) <= set(latest.missing_members)
    ):
        raise ConflictError(
            "ambiguous_round",
            f"Round {latest.round} published version {latest.version} {max(age.total_seconds(), 0):.0f} s "
            f"ago, so nothing was cancelled. To cancel round {status.round}, pass --round {status.round} "
            f"(round_number={status.round} in the SDK). To undo version {latest.version}, roll back.",
        )
