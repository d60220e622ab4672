import asyncio
import hmac
import time
from functools import partial
from unittest import mock

import pytest

from fedmerge.client import OperatorClient
from fedmerge.client.monitoring import MonitoringClient
from fedmerge.cluster import backup
from fedmerge.cluster.recovery.restore import restore_metadata
from fedmerge.errors import LimitExceededError
from fedmerge.metadata.sqlite import SqliteStore, create_database
from fedmerge.metadata.store import Put
from fedmerge.node.monitoring import delivery, webhooks
from fedmerge.protocol.monitoring_messages import Webhook
from fedmerge.rounds.repository import Repository
from tests.api.federation import Federation, create_update
from tests.monitoring.receiver import Receiver
from tests.support.commands import assert_command_fails, run_command, run_json_command
from tests.support.restores import delete_commit_logs, delete_metadata
from tests.support.waiting import wait_until, wait_until_async


@pytest.fixture
def receiver():
    with Receiver() as server:
        yield server


def test_events_arrive_signed_in_order_and_filtered_while_another_receiver_hangs(
    start_cluster, tmp_path, receiver
):
    cluster = start_cluster()
    config = ("--config", cluster.operator_config_path)
    with Receiver() as filtered, Receiver() as hanging:
        hanging.may_respond.clear()
        run_json_command("webhook", "add", "hanging", hanging.origin, *config)
        secret = run_json_command("webhook", "add", "all", receiver.origin + "/path-secret", *config)[
            "secret"
        ]
        run_json_command(
            "webhook", "add", "models", filtered.origin, "--events", "version_published", *config
        )
        federation = Federation(cluster, tmp_path, deadline_seconds=3600)
        federation.upload("a")
        federation.operator.change_round(deadline_seconds=0.001, round_number=1)
        receiver.wait_for_event("round_delayed")
        federation.operator.reject_input("a", round_number=1)
        federation.upload("bc", seed=1)

        events = receiver.wait_for_event("version_published")
        assert [event["event"] for event in filtered.wait_for_event("version_published")] == [
            "webhook_added",
            "version_published",
        ]
        assert {entry.event["event"] for entry in hanging.deliveries} == {"webhook_added"}

    digest = federation.operator.get_latest_version().model_digest
    assert [(event["event"], event["details"]) for event in events] == [
        ("webhook_added", {"name": "all", "origin": receiver.origin}),
        ("round_delayed", {"round": 1, "quorum": 2, "missing_members": ["b", "c"]}),
        ("upload_rejected", {"round": 1, "member": "a", "code": "rejected_by_operator"}),
        ("version_published", {"round": 1, "version": 1, "model_digest": digest, "missing_members": ["a"]}),
    ]
    for entry in receiver.deliveries:
        assert entry.signature == "sha256=" + hmac.digest(secret.encode(), entry.body, "sha256").hex()
    shown = [
        run_command(*command, *config).stdout for command in (["webhook", "list"], ["audit"], ["alerts"])
    ]
    shown += [
        federation.send("get_overview").data.decode(),
        *(n.log_path.read_text() for n in cluster.nodes.values()),
    ]
    assert not any(secret in text or "path-secret" in text for text in shown)


@pytest.mark.parametrize("metadata", ["sqlite", "etcd"])
def test_refused_events_survive_the_coordinator_and_raise_an_alert(
    start_cluster, tmp_path, receiver, metadata
):
    cluster = start_cluster(metadata=metadata)
    federation = Federation(cluster, tmp_path)
    monitoring = MonitoringClient(federation.operator)
    receiver.status = 307
    monitoring.add_webhook("chat", receiver.origin + "/hook")
    federation.publish_round()
    federation.operator.change_round(deadline_seconds=0.001, round_number=2)

    def list_alert_names():
        return [alert.name for alert in monitoring.get_report().alerts]

    wait_until(
        lambda: "webhook_failing" in list_alert_names() and monitoring.list_webhooks()[0].pending_count == 3
    )
    assert monitoring.list_webhooks()[0].last_error == "HTTP status 307"
    cluster.kill(wait_until(lambda: federation.operator.get_cluster_status().coordinator))
    receiver.status = 204
    receiver.wait_for_event("round_delayed")
    federation.upload("ab", seed=5, base_version=1)
    federation.operator.wait_for_newer_version(1)

    wait_until(lambda: monitoring.list_webhooks()[0].pending_count == 0)
    assert [(event["event"], event["details"].get("round")) for event in receiver.list_accepted_events()] == [
        ("webhook_added", None),
        ("version_published", 1),
        ("round_delayed", 2),
        ("version_published", 2),
    ]
    assert {entry.path for entry in receiver.deliveries} == {"/hook"}
    assert "webhook_failing" not in list_alert_names()


def test_bad_webhook_commands_change_nothing(start_cluster, receiver):
    cluster = start_cluster()
    config = ("--config", cluster.operator_config_path)
    for url in ("", "not a url", "ftp://127.0.0.1/", "http://"):
        assert_command_fails("invalid_request", "url", "webhook", "add", "chat", url, *config)
    add_command = ("webhook", "add", "chat", receiver.origin, *config)
    assert_command_fails("invalid_request", "events", *add_command, "--events", "round_opened")
    assert_command_fails("invalid_name", "a/b", "webhook", "add", "a/b", receiver.origin, *config)
    assert_command_fails("webhook_not_found", "chat", "webhook", "remove", "chat", *config)
    run_json_command(*add_command)
    assert_command_fails("webhook_exists", "chat", *add_command)
    run_json_command("webhook", "remove", "chat", *config)
    assert run_json_command("webhook", "list", *config) == {"webhooks": []}
    actions = [entry.action for entry in OperatorClient(cluster.operator_config_path).list_audit_entries()]
    assert actions == ["webhook_added", "webhook_removed"]


@pytest.mark.anyio
async def test_outbox_is_bounded_by_coalescing_and_by_retention(tmp_path, receiver):
    async def reject_upload(transaction):
        transaction.add_event("upload_rejected", "f", round=1, member="a", code="invalid_value")

    async def add_webhook(name):
        webhook = Webhook(url=receiver.origin, secret="s", events=["upload_rejected"])
        await repository.run_transaction(
            lambda transaction: webhooks.add_webhook(transaction, store, name, webhook)
        )

    async def is_outbox_empty():
        return not await webhooks.read_outbox(store)

    create_database(tmp_path / "metadata.sqlite")
    async with SqliteStore(tmp_path / "metadata.sqlite") as store:
        repository = Repository(store, time.time)
        await add_webhook("first")
        for _ in range(20):
            await repository.run_transaction(reject_upload)
        for index in range(webhooks.MAX_WEBHOOK_COUNT - 1):
            await add_webhook(f"later-{index}")
        with pytest.raises(LimitExceededError):
            await add_webhook("excess")
        statuses = await webhooks.read_webhook_statuses(store)
        assert [status.pending_count for status in statuses] == [2] + [1] * (webhooks.MAX_WEBHOOK_COUNT - 1)

        later = Repository(store, lambda: time.time() + delivery.RETENTION_SECONDS + 1)
        task = asyncio.create_task(delivery.deliver_webhooks(later, mock.AsyncMock()))
        await wait_until_async(is_outbox_empty)
        task.cancel()
        await asyncio.wait([task])
    assert receiver.deliveries == []


@pytest.mark.anyio
async def test_webhook_from_a_backup_with_higher_revisions_receives_new_events(tmp_path, receiver):
    async def publish_version(transaction):
        transaction.add_event("version_published", "f", version=1)

    webhook = Webhook(url=receiver.origin, secret="s", events=["version_published"])
    key, record = (
        webhooks.get_webhook_key("chat"),
        webhooks.WebhookRecord(webhook=webhook, position=(10**6, "")),
    )
    create_database(tmp_path / "metadata.sqlite")
    async with SqliteStore(tmp_path / "metadata.sqlite") as store:
        await store.commit([], [Put(key.path, key.encode_record(record))])
        repository = Repository(store, time.time)
        await repository.run_transaction(publish_version)
        task = asyncio.create_task(delivery.deliver_webhooks(repository, mock.AsyncMock()))
        events = await wait_until_async(receiver.list_accepted_events)
        task.cancel()
        await asyncio.wait([task])
    assert [event["details"] for event in events] == [{"version": 1}]


def test_each_refusal_is_posted_to_the_unchanged_url(start_cluster, tmp_path, receiver):
    federation, target = Federation(start_cluster(), tmp_path), "/a%3Ab?scope=%2Frun&signature=a%2Fb%3Ac"
    MonitoringClient(federation.operator).add_webhook("chat", receiver.origin + target)
    descriptor = create_update(0).describe().model_dump(mode="json")
    del descriptor["tensors"][0]
    assert federation.send("start_upload", "a", descriptor).status == 400
    receiver.wait_for_event("upload_rejected")
    assert federation.send("start_upload", "a", descriptor).status == 400
    wait_until(lambda: len(receiver.list_accepted_events()) == 3)
    assert len(federation.operator.get_status().rejected_uploads) == 1
    assert {entry.path for entry in receiver.deliveries} == {target}


@pytest.mark.anyio
async def test_restore_keeps_pending_events_and_their_order(start_cluster, tmp_path, receiver):
    cluster = start_cluster(node_count=2)
    delete_commit_logs(cluster)
    delete_metadata(cluster)
    webhook = Webhook(url=receiver.origin, secret="s", events=["version_published"])
    create_database(tmp_path / "source")
    async with SqliteStore(tmp_path / "source") as store:
        for _ in range(6):  # The restored store gives this revision to a pending event.
            revision = await store.commit([], [Put("unrelated", b"")])
        for version in range(12):

            async def publish_version(transaction, version=version):
                transaction.add_event("version_published", "f", version=version)

            await Repository(store, time.time).run_transaction(publish_version)
        key = webhooks.get_webhook_key("chat")
        record = webhooks.WebhookRecord(webhook=webhook, position=(revision, ""), failure_count=1)
        await store.commit([], [Put(key.path, key.encode_record(record))])
        event_ids = [entry.event.id for entry in await webhooks.read_outbox(store)]
        await backup.back_up_metadata(store, tmp_path / "backup")
    await restore_metadata(config := cluster.nodes["node-1"].config, tmp_path / "backup")
    async with config.create_store() as store:
        (subscription,) = await webhooks.read_subscriptions(store)
        pending = filter(subscription.is_pending, await webhooks.read_outbox(store))
        assert [entry.event.id for entry in await webhooks.read_outbox(store)] == event_ids
    assert [entry.event.details["version"] for entry in pending] == list(range(12))


@pytest.mark.anyio
@pytest.mark.parametrize("has_delivery_attempt", [False, True])
async def test_restore_sends_no_event_from_before_the_webhook(start_cluster, tmp_path, has_delivery_attempt):
    cluster = start_cluster(node_count=2)
    delete_commit_logs(cluster)
    delete_metadata(cluster)
    webhook = Webhook(url="http://127.0.0.1:1", secret="s", events=["version_published"])
    create_database(tmp_path / "source")

    async def publish_version(transaction, version):
        transaction.add_event("version_published", "f", version=version)

    async def list_pending_ids(store):
        outbox, subscriptions = await webhooks.read_outbox(store), await webhooks.read_subscriptions(store)
        return {item.name: [e.event.id for e in outbox if item.is_pending(e)] for item in subscriptions}

    async with SqliteStore(tmp_path / "source") as store:
        run_transaction = Repository(store, time.time).run_transaction
        for version, name in enumerate(("deploy", "chat", "deploy")):
            await run_transaction(partial(webhooks.remove_webhook, name=name))
            await run_transaction(partial(webhooks.add_webhook, store=store, name=name, webhook=webhook))
            await run_transaction(partial(publish_version, version=version))
        for item in await webhooks.read_subscriptions(store) if has_delivery_attempt else ():
            key = webhooks.get_webhook_key(item.name)
            record = item.record.model_copy(update={"position": item.position, "failure_count": 1})
            await store.commit([], [Put(key.path, key.encode_record(record))])
        expected_ids = await list_pending_ids(store)
        await backup.back_up_metadata(store, tmp_path / "backup")
    assert {name: len(ids) for name, ids in expected_ids.items()} == {"chat": 3, "deploy": 2}
    await restore_metadata(config := cluster.nodes["node-1"].config, tmp_path / "backup")
    async with config.create_store() as store:
        assert await list_pending_ids(store) == expected_ids


def test_events_of_one_transaction_arrive_in_order(start_cluster, tmp_path, receiver):
    federation = Federation(start_cluster(), tmp_path)
    operator = federation.operator
    for seed in (0, 10):
        federation.publish_round(seed)
    MonitoringClient(operator).add_webhook("chat", receiver.origin)
    for version in (1, 2) * 6:
        operator.roll_back(version, round_number=operator.get_status().round)
    expected = ["webhook_added", "version_published", "version_withdrawn", "version_approved"]
    for status in ["approved", "withdrawn"] * 5 + ["approved"]:
        expected += ["version_published", f"version_{status}"]
    wait_until(lambda: len(receiver.list_accepted_events()) >= len(expected))
    assert [event["event"] for event in receiver.list_accepted_events()] == expected
