"""The format version of everything that a cluster stores: records, chunk layout and replica files.

Readers preserve unknown fields, so an optional field is no change of the format. A release that makes any
other change increments ``STORAGE_FORMAT_VERSION`` and converts the older data. The metadata store and each
data directory carry their own marker, because they are restored separately.
"""

import asyncio
import json
import time
from pathlib import Path

from fedmerge.cluster.conversion.name_reuse import record_reused_names
from fedmerge.cluster.conversion.records import convert_records
from fedmerge.errors import ConflictError, FedmergeError, UnavailableError
from fedmerge.formats.files import write_file_durably
from fedmerge.membership.peers import PeerClient
from fedmerge.membership.records import NodeRecord, read_node_records
from fedmerge.membership.view import HEARTBEAT_PATH
from fedmerge.metadata.keys import FEATURE_2_MARKER, FORMAT_MARKER_NAME, LEASE_PATH, STORAGE_FORMAT_VERSION
from fedmerge.metadata.store import KeyUnchanged, MetadataStore, Put
from fedmerge.node.config import NodeConfig
from fedmerge.rounds.repository import Repository

_MARKER = str(STORAGE_FORMAT_VERSION).encode()
_FIRST_MARKER = b"1"
_CONVERSION_MARKER = b"1-to-2"
_CURRENT_MARKERS = (_MARKER, FEATURE_2_MARKER)
_PROBE_TIMEOUT_SECONDS = 2.0
# That commit is the oldest release beside which this one serves.
_ALGORITHM_OF_COMMIT_0314FA8 = 3
_FIELD_OF_COMMIT_0314FA8 = "wall_time"


def check_directory_format(data_directory: Path) -> None:
    """Raise ``ConflictError`` if a later release wrote ``data_directory``."""
    path = data_directory / FORMAT_MARKER_NAME
    if path.exists():
        _check_marker(path.read_bytes(), f"The data directory {data_directory}")


async def ensure_formats(store: MetadataStore, config: NodeConfig) -> None:
    """Mark or convert ``store``, and then mark the node's data directory, whose content needs no conversion.

    Raise ``UnavailableError`` while a node from before release 0.3.0 runs. Until then nothing is changed, so
    its release can still be started again. Any number of nodes may call this at once, and after a crash.
    """
    if entry := await store.get(FORMAT_MARKER_NAME):
        _check_marker(entry.value, "The metadata store")
        await _check_nodes_stopped(store, config)
    while (entry := await store.get(FORMAT_MARKER_NAME)) is None or entry.value not in _CURRENT_MARKERS:
        guard = KeyUnchanged(FORMAT_MARKER_NAME, entry.revision if entry else 0)
        if entry is not None:
            _check_marker(entry.value, "The metadata store")
            if entry.value == _FIRST_MARKER:
                await _start_conversion(store, guard)
                continue
            await convert_records(store)
        await store.commit([guard], [Put(FORMAT_MARKER_NAME, _MARKER)])
    await record_reused_names(Repository(store, time.time))
    path = config.data_directory / FORMAT_MARKER_NAME
    if not path.exists() or path.read_bytes() != _MARKER:
        write_file_durably(path, _MARKER)


def _check_marker(marker: bytes, source: str) -> None:
    if marker not in (_FIRST_MARKER, _CONVERSION_MARKER, *_CURRENT_MARKERS):
        raise ConflictError(
            "unsupported_storage_format",
            f"{source} has storage format version {marker.decode(errors='replace')!r:.40}; this release "
            f"reads versions 1 to {STORAGE_FORMAT_VERSION}. Run the release that wrote it, or a later one.",
        )


async def _check_nodes_stopped(store: MetadataStore, config: NodeConfig) -> None:
    """A node's record can be older than its release, as after a restore, so its heartbeat decides."""

    async def is_running(node: NodeRecord) -> bool:
        try:
            heartbeat = await asyncio.wait_for(
                peers.request_bytes(node, "GET", HEARTBEAT_PATH), _PROBE_TIMEOUT_SECONDS
            )
        except (FedmergeError, OSError):
            return False
        return _FIELD_OF_COMMIT_0314FA8 not in json.loads(heartbeat)

    nodes = [
        node
        for node in await read_node_records(store)
        if node.may_have_replicas and (node.algorithm_version or 0) < _ALGORITHM_OF_COMMIT_0314FA8
    ]
    peers = PeerClient(config.tls.create_client_context())
    try:
        states = await asyncio.gather(*map(is_running, nodes))
    finally:
        await peers.close()
    if names := [node.name for node, state in zip(nodes, states, strict=True) if state]:
        raise UnavailableError(
            "upgrade_pending",
            f"A release before 0.3.0 runs on {', '.join(names)}. This node serves once it has stopped.",
        )


async def _start_conversion(store: MetadataStore, guard: KeyUnchanged) -> None:
    """Exclude release 0.1.0, which may still run on a paused or isolated node.

    It does not start with the new marker, and exits when it reads a lease with an unknown field.
    """
    entry = await store.get(LEASE_PATH)
    lease_time = json.loads(entry.value)["time"] if entry else 0.0
    lease = json.dumps({"time": lease_time, "storage_format_version": STORAGE_FORMAT_VERSION}).encode()
    await store.commit([guard], [Put(FORMAT_MARKER_NAME, _CONVERSION_MARKER), Put(LEASE_PATH, lease)])
