"""The node records in the metadata store."""

from enum import StrEnum

from fedmerge.errors import ConflictError
from fedmerge.formats.schema import StoredRecord
from fedmerge.metadata.store import Delete, Guard, Listing, MetadataStore, Put, ValueEquals, Write

NODE_PREFIX = "nodes/"
# Holds a node's disk id exactly while the node is active, so that one comparison checks both.
_ACTIVE_DISK_PREFIX = "active-disks/"


class NodeState(StrEnum):
    ACTIVE = "active"  # Accepts new replicas.
    DRAINING = "draining"  # Serves its replicas while they are copied elsewhere, and accepts no new ones.
    LOST = "lost"  # The operator declared its data gone.
    REMOVED = "removed"  # Left the cluster after a drain.


class NodeRetiredError(ConflictError):
    """A lost or removed node tried to start."""

    def __init__(self, name: str, state: NodeState) -> None:
        super().__init__(
            "node_retired", f"Node {name} is {state}. To use it again, run `fedmerge cluster add-node`."
        )


class NodeRecord(StoredRecord):
    """``host`` is the failure domain: the replicas of a chunk belong on different hosts.

    ``url`` is the public API and ``peer_url`` the internal one. ``disk_id`` changes when the node starts
    with an empty data directory, which invalidates every replica recorded with the previous id.
    ``etcd_url`` is the client URL of the node's etcd member, if it is a voter. ``algorithm_version`` is the
    newest that the node's release implements, as of its last start.
    """

    name: str
    host: str
    url: str
    peer_url: str
    disk_id: str
    state: NodeState = NodeState.ACTIVE
    etcd_url: str | None = None
    algorithm_version: int | None = None

    @property
    def is_member(self) -> bool:
        """Whether the node still belongs to the cluster, so that its replicas count."""
        return self.state in (NodeState.ACTIVE, NodeState.DRAINING)


def require_active_node(name: str, disk_id: str) -> Guard:
    """Build the guard "node ``name`` is active and has the disk ``disk_id``"."""
    return ValueEquals(_ACTIVE_DISK_PREFIX + name, disk_id.encode())


def build_record_writes(record: NodeRecord) -> list[Write]:
    disk_key = _ACTIVE_DISK_PREFIX + record.name
    return [
        Put(NODE_PREFIX + record.name, record.model_dump_json().encode()),
        Put(disk_key, record.disk_id.encode()) if record.state is NodeState.ACTIVE else Delete(disk_key),
    ]


def decode_records(listing: Listing) -> list[NodeRecord]:
    return [NodeRecord.decode_stored(entry.value) for entry in listing.entries]


async def read_node_records(store: MetadataStore) -> list[NodeRecord]:
    return decode_records(await store.list_prefix(NODE_PREFIX))


async def check_not_retired(store: MetadataStore, name: str) -> None:
    for node in await read_node_records(store):
        if node.name == name and not node.is_member:
            raise NodeRetiredError(name, node.state)
