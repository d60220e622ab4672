"""The objects that replace records of the metadata, and that a backup therefore embeds.

They are the history pages and the large specs.
"""

import logging
from contextlib import suppress

from fedmerge.cluster.recovery.collection import list_sibling_configs
from fedmerge.errors import FedmergeError
from fedmerge.membership.features import is_upgraded
from fedmerge.membership.peers import PeerClient
from fedmerge.membership.records import NODE_PREFIX, NodeRecord
from fedmerge.metadata.snapshots import Snapshot
from fedmerge.node.config import NodeConfig
from fedmerge.rounds.configuration_files import find_metadata_object_id
from fedmerge.storage.chunk_store import ChunkStore
from fedmerge.storage.object_index import OBJECT_PREFIX, is_tombstone
from fedmerge.storage.records import ChunkHeader, StoredObject
from fedmerge.storage.replica_access import READ_PATH
from fedmerge.storage.replica_file import Replica, format_replica_name, verify_payload

logger = logging.getLogger(__name__)

_READ_TIMEOUT_SECONDS = 30.0


async def collect_chunks(config: NodeConfig, snapshot: Snapshot) -> dict[str, bytes]:
    """Return the verified chunks by replica name. Warn about those that no node provides."""
    nodes = [node for node in snapshot.list_records(NODE_PREFIX, NodeRecord) if node.is_member]
    if not is_upgraded(nodes, 2):  # A node can still return to a release that refuses such a backup.
        return {}
    local_configs = {item.name: item for item in (*list_sibling_configs(config), config)}
    nodes.sort(key=lambda node: node.name not in local_configs)
    peers, chunks = PeerClient(config.tls.create_client_context()), {}

    async def fetch_payload(node: NodeRecord, header: ChunkHeader) -> bytes:
        if local_config := local_configs.get(node.name):
            name = format_replica_name(header.object_id, header.index)
            return (local_config.data_directory / "chunks/chunks" / name).read_bytes()[: header.chunk.size]
        parameters = {"object_id": header.object_id, "index": header.index}
        return await peers.request_bytes(
            node, "GET", READ_PATH, params=parameters, read_timeout_seconds=_READ_TIMEOUT_SECONDS
        )

    try:
        for name, header in _list_headers(snapshot).items():
            for node in [*nodes]:
                with suppress(FedmergeError, OSError):
                    payload = await fetch_payload(node, header)
                    verify_payload(memoryview(payload), header.chunk, name)
                    chunks[name] = payload
                    break
                nodes.remove(node)  # It is asked last from now on, so that its timeout does not recur.
                nodes.append(node)
            else:
                logger.warning(
                    "The backup lacks the chunk %s of a history page or a spec: no node sent it", name
                )
    finally:
        await peers.close()
    return chunks


def write_replicas(config: NodeConfig, snapshot: Snapshot, chunks: dict[str, bytes]) -> set[str]:
    """Store the ``chunks`` that ``snapshot`` names on this node, and return their names."""
    headers = [(name, header) for name, header in _list_headers(snapshot).items() if name in chunks]
    if headers:
        chunk_store = ChunkStore(config.data_directory / "chunks", reserved_bytes=0)
        for name, header in headers:
            if not chunk_store.scrub_replica(header.object_id, header.index):
                verify_payload(memoryview(chunks[name]), header.chunk, f"The backup's chunk {name}")
                chunk_store.write_replica(Replica(header, memoryview(chunks[name])))
    return {name for name, _ in headers}


def _list_headers(snapshot: Snapshot) -> dict[str, ChunkHeader]:
    headers = {}
    for object_id in filter(None, map(find_metadata_object_id, snapshot.entries.values())):
        if (entry := snapshot.entries.get(OBJECT_PREFIX + object_id)) and not is_tombstone(entry):
            for index, chunk in enumerate(StoredObject.decode_stored(entry.value).chunks):
                header = ChunkHeader(object_id=object_id, index=index, chunk=chunk)
                headers[format_replica_name(object_id, index)] = header
    return headers
