"""An upload without a request id can be a delayed copy of any age. See journal/bugs/k53-late-requests.md."""

from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.repository import Reader
from fedmerge.rounds.uploads import read_participation


async def describe_delay_conflict(
    reader: Reader, federation_name: str, member: str, digest: str
) -> str | None:
    """Return what a new upload of the update ``digest`` could undo, or None."""
    federation = await reader.read_federation(federation_name)
    if await reader.read_record(FederationKeys(federation_name).get_receipt_key(member, digest)):
        return "This update was accepted and then rejected, and a delayed copy must not undo that."
    participation = await read_participation(reader, federation_name, federation.round.number, member)
    if participation.pending:
        return "The member has started to upload another update, which a delayed copy must not displace."
    return None
