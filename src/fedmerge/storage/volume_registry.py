"""Records each volume on which a node has stored replicas.

An empty directory can be a new disk, or the mount point of a volume that still has the weights. So a deletion
waits for a node's earlier volumes until they return, or the operator confirms that they are erased.
"""

import asyncio
import uuid
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from fedmerge.formats.files import write_file_durably
from fedmerge.formats.schema import StoredRecord
from fedmerge.membership.records import NodeRecord
from fedmerge.membership.view import Membership
from fedmerge.metadata.keys import Key
from fedmerge.metadata.store import KeyUnchanged, MetadataStore, Put
from fedmerge.storage.directories import StorageDirectories

VOLUME_PREFIX = "node-volumes/"


class NodeVolumes(StoredRecord):
    """The process ``process_id`` of the node's ``generation`` uses the volume ``current_id``."""

    generation: int
    process_id: str
    current_id: str
    absent_ids: tuple[str, ...] = ()


def get_volumes_key(node_name: str) -> Key[NodeVolumes]:
    return Key(VOLUME_PREFIX + node_name, NodeVolumes)


def find_volumes(node: NodeRecord, records: Mapping[str, NodeVolumes]) -> NodeVolumes | None:
    """The volumes of a retired node with the same name do not count."""
    record = records.get(node.name)
    return record if record and record.generation == node.generation else None


class VolumeRegistrar:
    def __init__(self, store: MetadataStore, membership: Membership, directories: StorageDirectories) -> None:
        self._store = store
        self._membership = membership
        self._directories = directories
        self._registered_id = ""

    async def register_volume(self) -> None:
        """Record the volume that is mounted now. Call this before the node confirms a deletion."""
        volume_id = await asyncio.to_thread(
            self._load_volume_id, self._directories.chunks.with_name("volume-id")
        )
        while volume_id != self._registered_id:
            self._membership.collected_revision = 0  # It was that of the previous volume.
            node = self._membership.local_node
            key = get_volumes_key(node.name)
            entry = await self._store.get(key.path)
            earlier = find_volumes(node, {node.name: key.decode_record(entry.value)} if entry else {})
            # A disk that was replaced before the first record is known only by its disk id.
            known_ids = {*earlier.absent_ids, earlier.current_id} if earlier else set(node.replaced_disk_ids)
            record = NodeVolumes(
                generation=node.generation,
                process_id=self._membership.process_id,
                current_id=volume_id,
                absent_ids=tuple(sorted(known_ids - {volume_id, node.disk_id})),
            )
            guard = KeyUnchanged(key.path, entry.revision if entry else 0)
            if await self._store.commit([guard], [Put(key.path, record.model_dump_json().encode())]):
                self._registered_id = volume_id

    def _load_volume_id(self, path: Path) -> str:
        self._directories.require_volume()
        with suppress(FileNotFoundError):
            return path.read_bytes().hex()
        try:
            write_file_durably(path, uuid.uuid4().bytes)
        except OSError:  # A full or read-only disk must not block a deletion.
            return self._membership.local_node.disk_id
        return path.read_bytes().hex()
