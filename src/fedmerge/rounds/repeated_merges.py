"""A merge that replaces an undone one takes a member's update only after that member has blinded it."""

from collections import defaultdict

from fedmerge.errors import ConflictError
from fedmerge.protocol.messages import BLINDED_HEADER, REPEATED_MERGE_CODE
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation
from fedmerge.rounds.repository import Reader


def list_replaced_merges(federation: Federation) -> list[int | None]:
    """Return the undone versions that the next merge replaces, with None for those that a restore lost.

    A version's depth counts the merges in its ancestry. After a rollback over n merges, the next n reach
    depths that were published before. A range of lost versions counts as one merge, unless it was unused.
    """
    depths, depth = {0: 0}, 0
    numbers_by_depth: dict[int, list[int | None]] = defaultdict(list)
    lost_starts = dict(set(federation.lost_version_ranges).difference(federation.unused_version_ranges))
    for number in federation.list_version_numbers():
        origin = federation.get_origin(number)
        depth = depths[number] = depths.get(origin, depth + 1)
        if origin == number:
            numbers_by_depth[depth].append(number)
        if number + 1 in lost_starts:
            numbers_by_depth[depth + 1].append(None)
    return numbers_by_depth[depth + 1]


async def check_unblinded_upload(reader: Reader, federation: Federation, member: str) -> None:
    """Raise if a merge that the current round replaces has, or may have had, an input of ``member``."""
    keys = FederationKeys(federation.name)
    for number in list_replaced_merges(federation):
        version = None if number is None else await reader.read_record(keys.get_version_key(number))
        if version is None or any(item.member == member for item in version.manifest.inputs):
            raise ConflictError(
                REPEATED_MERGE_CODE,
                f"Round {federation.round.number} replaces an undone merge, so the update must be checked "
                "for repeated changes. Upgrade fedmerge, and upload it again, or skip this round. Other "
                f"clients must blind it, and send {BLINDED_HEADER}.",
            )
