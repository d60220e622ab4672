"""The outcome of a member's upload in a round that ended without a merge. No manifest lists it."""

from fedmerge.protocol.messages import ErrorDetail
from fedmerge.protocol.operator_messages import VersionOverview
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation
from fedmerge.rounds.repository import Reader
from fedmerge.rounds.uploads import read_participation


async def read_previous_rejection(
    reader: Reader, federation: Federation, latest: VersionOverview | None, member: str
) -> ErrorDetail | None:
    """Return the reason for the member's last accepted upload in an ended round since version ``latest``."""
    first_round = 1 if latest is None else latest.round + (latest.restores_version is None)
    for number in reversed(range(first_round, federation.round.number)):
        if not federation.is_own_round(member, number):
            break
        participation = await read_participation(reader, federation.name, number, member)
        if participation.accepted:
            outcome = await reader.read_record(FederationKeys(federation.name).get_outcome_key(number))
            return outcome.reason if outcome else None
        for rejection in reversed(participation.rejections):
            if rejection.digests:
                return ErrorDetail(code=rejection.code, message=rejection.message)
    return None
