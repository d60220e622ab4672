"""Establishes that a chunk is gone, which needs the answer of every node that could have it."""

from fedmerge.errors import FedmergeError
from fedmerge.membership.view import Membership
from fedmerge.storage.health import get_valid_holders, has_lost_chunk
from fedmerge.storage.records import ChunkHeader, StoredObject
from fedmerge.storage.replica_access import ReplicaAccess
from fedmerge.storage.replication import Replicator


class LossDetector:
    def __init__(self, membership: Membership, access: ReplicaAccess, replicator: Replicator) -> None:
        self._membership = membership
        self._access = access
        self._replicator = replicator

    async def confirm_loss(self, stored_object: StoredObject) -> bool:
        """Return whether a chunk is lost after all nodes have answered a search for unrecorded replicas."""
        nodes = self._membership.get_nodes_by_name()
        locations = await self._replicator.locate_chunks(stored_object.object_id, stored_object.chunks)
        if any(n.may_have_replicas and n.name not in locations.answered_names for n in nodes.values()):
            return False
        replicas = tuple(stored_object.replicas[index] for index in locations.list_missing_indices())
        return has_lost_chunk(stored_object.model_copy(update={"replicas": replicas}), nodes)

    async def confirm_absence(self, stored_object: StoredObject, index: int) -> bool:
        """Return whether no disk has an intact replica. Any member node can have an unrecorded one."""
        if index in stored_object.replaced_disk_indices:
            return False
        header = ChunkHeader(
            object_id=stored_object.object_id, index=index, chunk=stored_object.chunks[index]
        )
        nodes = self._membership.get_nodes_by_name()
        if not get_valid_holders(stored_object, nodes).keys() >= set(stored_object.replicas[index]):
            return False
        try:
            for node in nodes.values():
                if node.may_have_replicas:
                    await self._access.require_absence(node, header)
        except (FedmergeError, OSError):
            return False
        return True
