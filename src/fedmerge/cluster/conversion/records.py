"""Rewrites the records of storage format 1. Any number of nodes may do so at once, and after a crash."""

from typing import get_args

from fedmerge.metadata.store import Delete, KeyUnchanged, MetadataStore, Put
from fedmerge.node.monitoring.webhooks import get_webhook_key, read_subscriptions
from fedmerge.protocol.monitoring_messages import WebhookEventKind
from fedmerge.rounds.keys import FEDERATION_PREFIX, FederationKeys
from fedmerge.rounds.records import Federation, Version
from fedmerge.rounds.review import version_status


async def convert_records(store: MetadataStore) -> None:
    await _convert_federations(store)
    await _convert_webhooks(store)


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
