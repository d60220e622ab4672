"""Which nodes and volumes have confirmed that they are free of a deletion's chunks."""

from typing import NamedTuple

from fedmerge.formats.schema import StoredRecord
from fedmerge.membership.view import Membership
from fedmerge.metadata.keys import Key
from fedmerge.rounds.repository import Repository
from fedmerge.storage.volume_registry import VOLUME_PREFIX, NodeVolumes, find_volumes


class ClearedVolumes(StoredRecord):
    """The volumes that have confirmed an incomplete deletion, which then does not wait for them again."""

    volume_ids: frozenset[str] = frozenset()


class Confirmations(NamedTuple):
    """``absent_volume_nodes`` are those ``pending_nodes`` with an earlier volume that has not confirmed."""

    pending_nodes: tuple[str, ...]
    absent_volume_nodes: tuple[str, ...]
    cleared: ClearedVolumes


def get_cleared_key(deletion_id: str) -> Key[ClearedVolumes]:
    return Key(f"cleared-volumes/{deletion_id}", ClearedVolumes)


async def read_confirmations(
    repository: Repository, membership: Membership, deletion_id: str, revision: int
) -> Confirmations:
    """All tombstones of the deletion have ``revision`` or a lower one."""
    nodes = [node for node in membership.list_nodes() if node.is_member]
    # Before the records, because a node registers its volume before it confirms.
    heartbeats = {node.name: membership.get_heartbeat(node.name) for node in nodes}
    records = await repository.list_records(VOLUME_PREFIX, NodeVolumes)
    stored = await repository.read_record(get_cleared_key(deletion_id)) or ClearedVolumes()
    cleared_ids, pending_names, absent_names = set(stored.volume_ids), set(), []
    for node in nodes:
        heartbeat, volumes = heartbeats[node.name], find_volumes(node, records)
        if heartbeat is None or not heartbeat.has_erased(revision):
            pending_names.add(node.name)
        elif volumes and volumes.process_id == heartbeat.process_id:
            cleared_ids.add(volumes.current_id)
        elif volumes:  # The heartbeat is that of the node's previous process.
            pending_names.add(node.name)
        if volumes and not cleared_ids.issuperset(volumes.absent_ids):
            absent_names.append(node.name)
    return Confirmations(
        tuple(sorted(pending_names.union(absent_names))),
        tuple(absent_names),
        ClearedVolumes(volume_ids=frozenset(cleared_ids)),
    )
