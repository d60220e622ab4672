"""The format version of everything that a cluster stores: records, chunk layout and replica files.

Readers preserve unknown fields, so an optional field is no change of the format. A release that makes any
other change increments ``STORAGE_FORMAT_VERSION`` and converts the older data. The metadata store and each
data directory carry their own marker, because they are restored separately.
"""

import asyncio
import json
import time
from pathlib import Path
from typing import get_args

from fedmerge.errors import ConflictError, FedmergeError, UnavailableError
from fedmerge.formats.files import write_file_durably
from fedmerge.membership.peers import PeerClient
from fedmerge.membership.records import NodeRecord, read_node_records
from fedmerge.membership.view import HEARTBEAT_PATH
from fedmerge.metadata.keys import LEASE_PATH, STORAGE_FORMAT_VERSION
from fedmerge.metadata.store import Delete, KeyUnchanged, MetadataStore, Put
from fedmerge.node.config import NodeConfig
from fedmerge.node.monitoring.webhooks import get_webhook_key, read_subscriptions
from fedmerge.protocol.monitoring_messages import WebhookEventKind
from fedmerge.rounds.keys import FEDERATION_PREFIX, FederationKeys
from fedmerge.rounds.records import Federation, Version
from fedmerge.rounds.recovery.name_reuse import record_reused_names
from fedmerge.rounds.repository import Repository
from fedmerge.rounds.review import version_status

FORMAT_MARKER_NAME = "format-version"
_MARKER = str(STORAGE_FORMAT_VERSION).encode()
_FIRST_MARKER = b"1"
_CONVERSION_MARKER = b"1-to-2"
_PROBE_TIMEOUT_SECONDS = 2.0


def check_directory_format(data_directory: Path) -> None:
    """Raise ``ConflictError`` if a later release wrote ``data_directory``."""
    path = data_directory / FORMAT_MARKER_NAME
    if path.exists():
        _check_marker(path.read_bytes(), f"The data directory {data_directory}")


async def ensure_formats(store: MetadataStore, config: NodeConfig) -> None:
    """Mark or convert ``store``, and then mark the node's data directory, whose content needs no conversion.

    Raise ``UnavailableError`` while a node of release 0.1.0 runs. Until then nothing is changed, so that
    release can still be started again. Any number of nodes may call this at once, and after a crash.
    """
    while (entry := await store.get(FORMAT_MARKER_NAME)) is None or entry.value != _MARKER:
        guard = KeyUnchanged(FORMAT_MARKER_NAME, entry.revision if entry else 0)
        if entry is not None:
            _check_marker(entry.value, "The metadata store")
            if entry.value == _FIRST_MARKER:
                await _check_nodes_stopped(store, config)
                await _start_conversion(store, guard)
                continue
            await _convert_federations(store)
            await _convert_webhooks(store)
        await store.commit([guard], [Put(FORMAT_MARKER_NAME, _MARKER)])
    await record_reused_names(Repository(store, time.time))
    path = config.data_directory / FORMAT_MARKER_NAME
    if not path.exists() or path.read_bytes() != _MARKER:
        write_file_durably(path, _MARKER)


def _check_marker(marker: bytes, source: str) -> None:
    if marker not in (_FIRST_MARKER, _CONVERSION_MARKER, _MARKER):
        raise ConflictError(
            "unsupported_storage_format",
            f"{source} has storage format version {marker.decode(errors='replace')!r:.40}; this release "
            f"reads versions 1 to {STORAGE_FORMAT_VERSION}. Run the release that wrote it, or a later one.",
        )


async def _check_nodes_stopped(store: MetadataStore, config: NodeConfig) -> None:
    """A node of this release answers no heartbeat before the conversion, so one that does is older."""

    async def is_running(node: NodeRecord) -> bool:
        try:
            await asyncio.wait_for(peers.request_bytes(node, "GET", HEARTBEAT_PATH), _PROBE_TIMEOUT_SECONDS)
        except (FedmergeError, OSError):
            return False
        return True

    nodes = [node for node in await read_node_records(store) if node.is_member]
    peers = PeerClient(config.tls.create_client_context())
    try:
        states = await asyncio.gather(*map(is_running, nodes))
    finally:
        await peers.close()
    if names := [node.name for node, state in zip(nodes, states, strict=True) if state]:
        raise UnavailableError(
            "upgrade_pending",
            f"Release 0.1.0 still runs on {', '.join(names)}. This node serves once it is stopped there.",
        )


async def _start_conversion(store: MetadataStore, guard: KeyUnchanged) -> None:
    """Exclude release 0.1.0, which may still run on a paused or isolated node.

    It does not start with the new marker, and exits when it reads a lease with an unknown field.
    """
    entry = await store.get(LEASE_PATH)
    lease_time = json.loads(entry.value)["time"] if entry else 0.0
    lease = json.dumps({"time": lease_time, "storage_format_version": STORAGE_FORMAT_VERSION}).encode()
    await store.commit([guard], [Put(FORMAT_MARKER_NAME, _CONVERSION_MARKER), Put(LEASE_PATH, lease)])


async def _convert_federations(store: MetadataStore) -> None:
    """Move each spec to the key of its digest, and give each federation's record its new fields.

    Every transaction on a federation reads that record and guards on it, so release 0.1.0 commits none.
    """
    for entry in (await store.list_prefix(FEDERATION_PREFIX)).entries:
        name = entry.key.removeprefix(FEDERATION_PREFIX)
        spec_path, keys = f"federation-data/{name}/spec", FederationKeys(name)
        while (spec := await store.get(spec_path)) and (record := await store.get(entry.key)):
            federation = Federation.decode_stored(record.value)
            converted = federation.model_copy(update={"migrated_spec_digest": federation.spec_digest})
            converted = await _convert_rollbacks(store, converted)
            await store.commit(
                [KeyUnchanged(entry.key, record.revision), KeyUnchanged(spec_path, spec.revision)],
                [
                    Put(keys.get_spec_key(federation.spec_digest).path, spec.value),
                    Delete(spec_path),
                    Put(entry.key, keys.federation.encode_record(converted)),
                ],
            )


async def _convert_rollbacks(store: MetadataStore, federation: Federation) -> Federation:
    """Give the versions the statuses that their rollbacks would set today."""
    listing = await store.list_prefix(FederationKeys(federation.name).version_prefix)
    manifests = [Version.decode_stored(entry.value).manifest for entry in listing.entries]
    for manifest in sorted(manifests, key=lambda manifest: manifest.version):
        if manifest.restores_version is not None:
            federation = version_status.apply_rollback(
                federation, manifest.version, manifest.restores_version
            )
            if manifest.first_lost_version is None:  # A recovery's rollback is no decision of the operator.
                federation = version_status.assign_status(federation, [manifest.version], "approved")
    return federation


async def _convert_webhooks(store: MetadataStore) -> None:
    """A webhook with all events of release 0.1.0, its default, gets all events of this release."""
    for subscription in await read_subscriptions(store):
        key, webhook = get_webhook_key(subscription.name), subscription.record.webhook
        if set(webhook.events) == {"round_delayed", "upload_rejected", "version_published"}:
            webhook = webhook.model_copy(update={"events": tuple(sorted(get_args(WebhookEventKind)))})
            record = subscription.record.model_copy(
                update={"webhook": webhook, "position": subscription.position}
            )
            await store.commit(
                [KeyUnchanged(key.path, subscription.revision)], [Put(key.path, key.encode_record(record))]
            )
