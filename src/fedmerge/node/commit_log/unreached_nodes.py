"""Defers commands after a recovery that reached no other node. See journal/design/commit-log.md.

The other nodes' logs then lack only the survivor's, exactly as if that node had failed. A recovery from them
would count as complete, and lose whatever the survivor had confirmed. That ends when one of them starts in
the new epoch, or when the operator declares one lost.
"""

from fedmerge.errors import ConflictError
from fedmerge.formats.schema import StoredRecord
from fedmerge.membership.view import Membership
from fedmerge.metadata.keys import Key
from fedmerge.metadata.transactions import StoreReader


class UnreachedNodes(StoredRecord):
    """``names`` is empty if the last recovery has reached at least two nodes."""

    names: tuple[str, ...] = ()


UNREACHED_NODES_KEY = Key("unreached-nodes", UnreachedNodes)


async def check_earlier_logs_outdated(reader: StoreReader, membership: Membership) -> None:
    """Raise while a recovery from the logs of the unreached nodes would count as complete."""

    def list_unstarted_names() -> set[str]:
        return {node.name for node in membership.list_nodes() if node.is_member and node.is_restored}

    if not list_unstarted_names():
        return
    record = await reader.read_record(UNREACHED_NODES_KEY)
    if record is None or not record.names:
        return
    await membership.refresh()
    if list_unstarted_names().issuperset(record.names):
        raise ConflictError(
            "nodes_unreached",
            f"The recovery did not reach {', '.join(record.names)}, whose commit logs would not show this "
            "command. First start one of these nodes, or give it up with `fedmerge cluster declare-lost`.",
        )
