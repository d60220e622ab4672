"""What the records and the nodes' disk checks say about redundancy. Pure functions."""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Set

from fedmerge.formats.schema import Schema
from fedmerge.membership.records import NodeRecord
from fedmerge.storage.records import MIN_REPLICA_COUNT, StoredObject


class StorageHealth(Schema):
    """A chunk is unavailable if no reachable node can have it, else under-replicated unless two hosts do."""

    object_count: int
    stored_bytes: int
    under_replicated_chunk_count: int
    unavailable_chunk_count: int
    replica_count_by_node: dict[str, int]


def get_valid_holders(stored_object: StoredObject, nodes: Mapping[str, NodeRecord]) -> dict[str, NodeRecord]:
    """Return the object's recorded nodes that are still members and still have the recorded disk."""
    return {
        name: node
        for name, disk_id in stored_object.disk_ids.items()
        if (node := nodes.get(name)) and node.is_member and node.disk_id == disk_id
    }


def count_hosts(names: Iterable[str], nodes: Mapping[str, NodeRecord]) -> int:
    return len({nodes[name].host for name in names if name in nodes})


def is_holder_retired(stored_object: StoredObject, name: str, nodes: Mapping[str, NodeRecord]) -> bool:
    """Whether the recorded node ``name`` has left the cluster, also if a later node has its name."""
    if (node := nodes.get(name)) is None:
        return False
    is_successor = node.generation > stored_object.generations.get(name, 0)
    # During a rolling upgrade, a node of an earlier release records no generation.
    is_own_disk = stored_object.disk_ids[name] in (node.disk_id, *node.replaced_disk_ids)
    return not node.is_member or (is_successor and not is_own_disk)


def has_lost_chunk(stored_object: StoredObject, nodes: Mapping[str, NodeRecord]) -> bool:
    """Whether all nodes of some chunk were declared lost. A node with another disk may get its own back."""
    return any(
        all(is_holder_retired(stored_object, name, nodes) for name in names)
        for names in stored_object.replicas
    )


def compute_health(
    stored_objects: Collection[StoredObject],
    nodes: Mapping[str, NodeRecord],
    live_names: Collection[str],
    missing_replicas: Mapping[str, Mapping[str, Set[int]]],
) -> StorageHealth:
    """``missing_replicas`` has the chunk indices by object id, for each node that has checked its disk."""
    replica_counts: Counter[str] = Counter()
    chunk_counts: Counter[int] = Counter()  # By the number of reachable hosts.
    for stored_object in stored_objects:
        valid = get_valid_holders(stored_object, nodes)
        reachable = {name: node for name, node in valid.items() if name in live_names}
        checked = {name: node for name, node in reachable.items() if name in missing_replicas}
        missing = {name: missing_replicas[name].get(stored_object.object_id, ()) for name in checked}
        for index, names in enumerate(stored_object.replicas):
            replica_counts.update(name for name in names if name in valid)
            possible = [name for name in names if name in reachable and index not in missing.get(name, ())]
            is_unavailable = not possible or index in stored_object.missing_indices
            chunk_counts[0 if is_unavailable else max(count_hosts(possible, checked), 1)] += 1
    return StorageHealth(
        object_count=len(stored_objects),
        stored_bytes=sum(stored_object.size for stored_object in stored_objects),
        under_replicated_chunk_count=sum(chunk_counts[count] for count in range(1, MIN_REPLICA_COUNT)),
        unavailable_chunk_count=chunk_counts[0],
        replica_count_by_node={name: replica_counts[name] for name in nodes},
    )
