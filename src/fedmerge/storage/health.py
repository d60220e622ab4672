"""What the records and the nodes' disk checks say about redundancy. Pure functions."""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Set

from fedmerge.formats.schema import Schema
from fedmerge.membership.records import NodeRecord
from fedmerge.membership.topology import Coverage, compute_configured_redundancy, compute_coverage
from fedmerge.storage.records import StoredObject


class StorageHealth(Schema):
    """A chunk is unavailable if neither a reachable node nor the archive can have it, else under-replicated
    below the configured redundancy. ``unavailable_chunk_count`` omits those that a recovery declared lost.

    The two minima are over the available chunks, and None if there is none.
    """

    object_count: int
    stored_bytes: int
    under_replicated_chunk_count: int
    unavailable_chunk_count: int
    archived_chunk_count: int  # Of the chunks that belong on the nodes, those that only the archive has.
    replica_count_by_node: dict[str, int]
    min_host_count: int | None
    min_zone_count: int | None
    unavailable_chunks: dict[str, set[int]]  # Indices, by object id.


def get_valid_holders(stored_object: StoredObject, nodes: Mapping[str, NodeRecord]) -> dict[str, NodeRecord]:
    """Return the object's recorded nodes that are still members and still have the recorded disk."""
    return {
        name: node
        for name, disk_id in stored_object.disk_ids.items()
        if (node := nodes.get(name)) and node.is_member and node.disk_id == disk_id
    }


def compute_name_coverage(names: Iterable[str], nodes: Mapping[str, NodeRecord]) -> Coverage:
    return compute_coverage(nodes[name] for name in names if name in nodes)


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


def list_indices_without_holder(stored_object: StoredObject, nodes: Mapping[str, NodeRecord]) -> set[int]:
    """Return the chunks that are recorded on no present disk."""
    valid_names = get_valid_holders(stored_object, nodes).keys()
    indices = {index for index, names in enumerate(stored_object.replicas) if valid_names.isdisjoint(names)}
    return indices.union(stored_object.missing_indices)


def compute_health(
    stored_objects: Collection[StoredObject],
    nodes: Mapping[str, NodeRecord],
    live_names: Collection[str],
    missing_replicas: Mapping[str, Mapping[str, Set[int]]],
    unconfirmed_names: Set[str],
    archive_id: str | None,
    unused_chunks: Set[tuple[str, int]],
) -> StorageHealth:
    """``missing_replicas`` has the chunk indices by node and object id. ``archive_id`` is readable.

    ``unused_chunks`` are (object id, index) pairs that no file needs.
    A replica on one of ``unconfirmed_names`` keeps its chunk available, but adds no redundancy.
    """
    replica_counts: Counter[str] = Counter()
    chunk_counts: Counter[frozenset[str]] = Counter()  # Of the available chunks, by their reachable holders.
    unavailable_chunks: dict[str, set[int]] = {}
    unavailable_count = 0
    for stored_object in stored_objects:
        valid = get_valid_holders(stored_object, nodes)
        missing = {
            name: missing_replicas.get(name, {}).get(stored_object.object_id, ())
            for name in valid
            if name in live_names
        }
        for index, names in enumerate(stored_object.replicas):
            if (stored_object.object_id, index) in unused_chunks:
                continue
            possible = frozenset(name for name in names if name in missing and index not in missing[name])
            is_available = possible or stored_object.is_archived(archive_id, index)
            if is_available and index not in stored_object.missing_indices:
                chunk_counts[possible] += 1
            else:
                unavailable_chunks.setdefault(stored_object.object_id, set()).add(index)
                if stored_object.is_declared_lost:
                    continue
                unavailable_count += 1
            replica_counts.update(name for name in names if name in valid)
    redundancy = compute_configured_redundancy(nodes.values())
    coverages = {names: compute_name_coverage(names - unconfirmed_names, nodes) for names in chunk_counts}
    return StorageHealth(
        object_count=len(stored_objects),
        stored_bytes=sum(stored_object.size for stored_object in stored_objects),
        under_replicated_chunk_count=sum(
            count for names, count in chunk_counts.items() if not redundancy.is_met_by(coverages[names])
        ),
        unavailable_chunk_count=unavailable_count,
        archived_chunk_count=chunk_counts[frozenset()],
        replica_count_by_node={name: replica_counts[name] for name in nodes},
        min_host_count=min((len(coverage.hosts) for coverage in coverages.values()), default=None),
        min_zone_count=min((len(coverage.zones) for coverage in coverages.values()), default=None),
        unavailable_chunks=unavailable_chunks,
    )
