"""Named operators: their commands, their traces in the audit log, and the second admin."""

import asyncio
import json
import stat
from concurrent.futures import ThreadPoolExecutor

import pytest
from safetensors.numpy import save_file

from fedmerge import AuthenticationError, Client, ConflictError, PermissionDeniedError
from fedmerge.client import OperatorClient
from fedmerge.client.archive import ArchiveClient
from fedmerge.client.operator_access import AccessClient
from fedmerge.cluster.local import LocalCluster
from fedmerge.membership.records import build_record_writes, read_node_records
from fedmerge.protocol.access_messages import NewOperator
from fedmerge.protocol.archive_messages import ArchiveSettings
from fedmerge.protocol.routes import ROUTES
from tests.api.federation import SPEC, Federation, create_tensors, get_error
from tests.support.cluster import FaultCluster
from tests.support.commands import assert_command_fails, run_command, run_json_command
from tests.support.operators import add_operator, get_states
from tests.support.restores import run_cluster_command
from tests.support.waiting import wait_until


@pytest.fixture(params=["sqlite", "etcd"])
def cluster(request, tmp_path):
    with FaultCluster(tmp_path / "cluster", metadata=request.param) as started:
        yield started


def assert_awaits_second_admin(action, *arguments, **options):
    with pytest.raises(ConflictError) as error:
        action(*arguments, **options)
    assert error.value.code == "second_admin_required"


def test_commands_add_list_and_remove_an_operator_on_every_node(cluster, tmp_path):
    federation, config = Federation(cluster, tmp_path), ("--config", cluster.operator_config_path)
    add = ("operator", "add", *config, "--role", "auditor", "--output-dir")
    path = tmp_path / "ana.toml"
    assert run_json_command(*add, tmp_path, "ana", "--expires", "30d")["path"] == str(path)
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    initial, ana = run_json_command("operator", "list", "--config", path)["operators"]
    assert (initial["name"], initial["role"], initial["expires_at"]) == ("operator", "admin", None)
    assert (ana["name"], ana["role"], ana["added_by"]) == ("ana", "auditor", "operator")
    added = federation.operator.list_audit_entries()[-1]
    lifetime = AccessClient(federation.operator).list_operators().operators[1].expires_at - added.time
    assert lifetime.total_seconds() == pytest.approx(30 * 86400, abs=1)

    assert_command_fails("output_exists", "ana.toml", *add, tmp_path, "ana")
    assert_command_fails("invalid_name", "../ana", *add, tmp_path, "../ana")
    assert_command_fails("invalid_duration", "--expires", *add, tmp_path, "bo", "--expires", "soon")
    for name in ("ana", "operator"):
        assert_command_fails("operator_exists", name, *add, tmp_path / "other", name)
    assert list((tmp_path / "other").iterdir()) == []
    assert_command_fails("permission_denied", "role auditor", "operator", "remove", "ana", "--config", path)
    assert_command_fails("operator_not_found", "bo", "operator", "remove", "bo", *config)
    assert_command_fails("initial_operator", "named admin", "operator", "remove", "operator", *config)

    token = OperatorClient(path).credentials.token
    with ThreadPoolExecutor(1) as pool:
        long_poll = pool.submit(federation.send, "get_latest_version", token=token, query="?wait=60")
        assert run_command("operator", "remove", "ana", *config).exit_code == 0
        for node in range(3):
            assert get_error(federation.send("get_overview", token=token, node=node)) == (
                401,
                "invalid_token",
            )
        federation.publish_round()
        assert long_poll.result().status == 401


def test_expired_operator_is_refused_and_logged_until_an_admin_adds_it_again(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    initial = OperatorClient(cluster.operator_config_path)
    expired = add_operator(initial, "ana", "admin", tmp_path / "old", lifetime_seconds=0.5)
    wait_until(lambda: get_states(initial)["ana"] == "expired", "the token to expire")
    with pytest.raises(AuthenticationError, match="'ana' expired"):
        expired.get_cluster_status()

    viewer = add_operator(initial, "ana", "viewer", tmp_path / "new", lifetime_seconds=None)
    assert get_states(viewer) == {"operator": "active", "ana": "active"}
    with pytest.raises(AuthenticationError, match="revoked"):
        expired.get_cluster_status()
    with pytest.raises(PermissionDeniedError):
        viewer.list_audit_entries()

    def list_logged_events():
        lines = [line for node in cluster.nodes.values() for line in node.log_path.read_text().splitlines()]
        return sorted(
            json.loads(line)["event"] for line in lines if "failed for 127.0.0.1" in line and "ana" in line
        )

    wait_until(lambda: list_logged_events() == ["authentication_failed", "authorization_failed"], "the log")


def test_no_new_feature_is_used_while_a_node_has_an_earlier_release(start_cluster, tmp_path):
    cluster = start_cluster()
    operator = Federation(cluster, tmp_path).operator
    cluster.kill("node-3")

    async def downgrade_record():
        async with cluster.nodes["node-1"].config.create_store() as store:
            record = (await read_node_records(store))[-1].model_copy(update={"feature_version": 0})
            await store.commit([], build_record_writes(record))

    asyncio.run(downgrade_record())
    for options in ({"training_config": {"epochs": 2}}, {"keep_inputs": 2}):  # Before a periodic refresh.
        with pytest.raises(ConflictError, match=r"(?s)node-3.*upgrade_incomplete"):
            operator.change_federation(**options)
    with pytest.raises(ConflictError, match="upgrade_incomplete"):
        operator.add_read_only_token("a", tmp_path / "stores")
    command = ("operator", "add", "ana", "--role", "viewer", "--output-dir", tmp_path, "--config")
    assert_command_fails("upgrade_incomplete", "node-3", *command, cluster.operator_config_path)
    archive_command = ("cluster", "archive", "configure", (tmp_path / "archive").as_uri(), "--config")
    assert_command_fails("upgrade_incomplete", "node-3", *archive_command, cluster.operator_config_path)
    cluster.restart("node-3")
    assert run_json_command(*command, cluster.operator_config_path)["operator"] == "ana"


def test_every_audit_entry_names_its_actor_and_address(cluster, tmp_path):
    federation = Federation(cluster, tmp_path)
    admin, auditor = (
        add_operator(federation.operator, name, role, tmp_path)
        for name, role in (("ana", "admin"), ("bo", "auditor"))
    )
    federation.publish_round()
    member_path = admin.add_member("d", tmp_path)
    assert Client(member_path).get_status().latest_version == 1
    for index, reader in enumerate((auditor, admin)):
        reader.export_version(1, tmp_path / f"export-{index}")
    receipt = federation.upload("a", 5, 1)["a"]
    assert federation.send("download_update", "a", upload_id=receipt.upload_id).status == 200
    assert admin.delete_federation(confirm=federation.name, wait_seconds=300).state == "complete"

    entries = auditor.list_audit_entries()
    assert {entry.address for entry in entries} == {"127.0.0.1"}
    assert entries[-1].action == "deletion_completed" and entries[-1].actor.startswith("node:node-")
    assert {(entry.action, entry.actor) for entry in entries[:-1]} == {
        ("federation_created", "operator"),
        ("operator_added", "operator"),
        ("member_added", "ana"),
        ("update_read", "ana"),
        ("update_read", "bo"),
        ("update_read", "member:a"),
        ("federation_deleted", "ana"),
    }


def test_each_deletion_takes_effect_only_when_a_second_admin_repeats_it(cluster, tmp_path):
    federation = Federation(cluster, tmp_path)
    second = federation.operator
    first = add_operator(second, "ana", "admin", tmp_path, federation.name)
    federation.publish_round()
    federation.publish_round(5)
    second.remove_member("c")
    settings = ArchiveSettings(url=(tmp_path / "archive").as_uri(), key="ab" * 32)
    ArchiveClient(second).configure_archive(settings)
    run_json_command("operator", "second-admin", "required", "--config", tmp_path / "ana.toml")
    actions = {
        "add_operator": ("operator_added", lambda admin: add_operator(admin, "bo", "auditor", tmp_path)),
        "configure_archive": (
            "archive_configured",
            lambda admin: ArchiveClient(admin).configure_archive(settings, abandons_data=True),
        ),
        "disable_archive": ("archive_disabled", lambda admin: ArchiveClient(admin).disable_archive()),
        "prune_inputs": ("inputs_pruned", lambda admin: admin.prune_inputs(1)),
        "change_federation": ("retention_changed", lambda admin: admin.change_retention(keep_inputs=5)),
        "erase_member": ("member_erased", lambda admin: admin.erase_member("c", confirm="c", wait_seconds=0)),
        "delete_federation": (
            "federation_deleted",
            lambda admin: admin.delete_federation(confirm=federation.name, wait_seconds=0),
        ),
        "change_access_policy": (
            "access_policy_changed",
            lambda admin: AccessClient(admin).change_policy(requires_second_admin=False),
        ),
    }
    assert {*actions, "create_federation"} == {
        route.name for route in ROUTES.values() if route.approval_action
    }
    assert first.erase_member("c", dry_run=True).unreplayable_versions == (1, 2)

    for audit_action, run_action in actions.values():
        sequence = second.list_audit_entries()[-1].sequence
        for _ in range(2):
            assert_awaits_second_admin(run_action, first)
        assert [item.requested_by for item in AccessClient(second).list_operators().pending_actions] == [
            "ana"
        ]
        run_action(second)
        assert AccessClient(second).list_operators().pending_actions == ()
        entries = [
            (entry.action, entry.actor)
            for entry in second.list_audit_entries()
            if entry.sequence > sequence and not entry.actor.startswith("node:")
        ]
        assert entries[:2] == [("action_requested", "ana")] * 2
        assert sorted(entries[2:]) == sorted([("action_approved", "operator"), (audit_action, "operator")])


def test_replacement_of_the_archive_takes_effect_only_when_a_second_admin_repeats_it(start_cluster, tmp_path):
    initial = OperatorClient(start_cluster(node_count=2).operator_config_path)
    first, second = ArchiveClient(add_operator(initial, "ana", "admin", tmp_path)), ArchiveClient(initial)
    AccessClient(initial).change_policy(requires_second_admin=True)
    current, new, other = (
        ArchiveSettings(url=(tmp_path / name).as_uri(), key="ab" * 32) for name in ("current", "new", "other")
    )
    for _ in range(2):  # Neither starting nor resuming ends an archive.
        first.configure_archive(current)

    assert_awaits_second_admin(first.configure_archive, new)
    assert_awaits_second_admin(second.configure_archive, other)
    assert first.get_status().url == current.url
    second.configure_archive(new)
    assert first.get_status().url == new.url


def test_command_with_a_retention_policy_changes_nothing_before_the_second_admin(start_cluster, tmp_path):
    federation = Federation(start_cluster(node_count=2), tmp_path)
    second = federation.operator
    first = add_operator(second, "ana", "admin", tmp_path, federation.name)
    AccessClient(second).change_policy(requires_second_admin=True)

    change = {"deadline_seconds": 60, "training_config": {"rate": 1}, "keep_inputs": 1}
    info = second.get_federation()
    assert_awaits_second_admin(first.change_federation, **change)
    for difference in ({"deadline_seconds": 61}, {"training_config": {"rate": 2}}, {"quorum": 3}):
        assert_awaits_second_admin(second.change_federation, **change | difference)
    assert second.get_federation() == info
    assert "deadline_seconds=60" in AccessClient(second).list_operators().pending_actions[0].action
    info = second.change_federation(**change)
    assert (info.deadline_seconds, info.training_config_revision) == (60, 1)

    creation = ("other", SPEC, list("abc"), 3, 3600, tmp_path / "other")
    paths = [tmp_path / f"{seed}.safetensors" for seed in range(2)]
    for seed, path in enumerate(paths):
        save_file(create_tensors(seed), path)
    assert_awaits_second_admin(first.create_federation, *creation, paths[0], keep_versions=2)
    assert_awaits_second_admin(second.create_federation, *creation, paths[1], keep_versions=2)
    other_members = ("other", SPEC, list("abd"), *creation[3:])
    assert_awaits_second_admin(second.create_federation, *other_members, paths[0], keep_versions=2)
    assert list(second.list_federations()) == [federation.name]
    second.create_federation(*creation, paths[0], keep_versions=2)
    assert second.get_retention().keep_versions == 2


def test_request_beyond_the_limit_is_refused_and_evicts_no_other(start_cluster, tmp_path):
    federation = Federation(start_cluster(node_count=2), tmp_path)
    second = federation.operator
    first = add_operator(second, "ana", "admin", tmp_path, federation.name)
    AccessClient(second).change_policy(requires_second_admin=True)
    for count in range(1, 257):
        assert_awaits_second_admin(first.change_retention, keep_inputs=count)
    with pytest.raises(ConflictError, match="too_many_pending_actions"):
        first.change_retention(keep_inputs=257)
    assert_awaits_second_admin(second.change_retention, keep_inputs=300)
    assert second.change_retention(keep_inputs=1).keep_inputs == 1


def test_repeated_registration_of_a_token_sets_its_lifetime(start_cluster):
    operator = OperatorClient(start_cluster(node_count=2).operator_config_path)

    def register_token(lifetime_seconds):
        listing = AccessClient(operator).register_token("ana", "admin", "1" * 64, lifetime_seconds)
        return listing.operators[-1].expires_at

    assert register_token(None) is None
    expiry = register_token(3600)
    lifetime = expiry - operator.list_audit_entries()[-1].time
    assert lifetime.total_seconds() == pytest.approx(3600, abs=1)
    entry_count = len(operator.list_audit_entries())
    assert (register_token(3600), len(operator.list_audit_entries())) == (expiry, entry_count)


def test_one_admin_keeps_an_upload_out_of_a_round_and_its_member_sends_it_again(start_cluster, tmp_path):
    federation = Federation(start_cluster(node_count=2), tmp_path)
    admin = add_operator(federation.operator, "ana", "admin", tmp_path, federation.name)
    AccessClient(admin).change_policy(requires_second_admin=True)
    receipts = federation.upload("ab")

    admin.reject_input("a", round_number=1)
    admin.cancel_round(round_number=1)

    codes = [federation.members[name].get_upload(receipt).reason.code for name, receipt in receipts.items()]
    assert codes == ["rejected_by_operator", "round_cancelled"]
    assert [receipt.round for receipt in federation.upload("ab").values()] == [2, 2]


def test_request_approves_no_other_action_and_lapses_with_its_admin(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = Federation(cluster, tmp_path)
    initial, name = federation.operator, federation.name
    config = ("--config", cluster.operator_config_path)
    assert_command_fails("too_few_admins", "one admin", "operator", "second-admin", "required", *config)
    ana, bo = (add_operator(initial, admin, "admin", tmp_path, name) for admin in ("ana", "bo"))
    AccessClient(initial).change_policy(requires_second_admin=True)

    assert_awaits_second_admin(ana.change_retention, keep_inputs=100)
    assert_awaits_second_admin(bo.change_retention, keep_inputs=1)
    assert_awaits_second_admin(ana.delete_federation, confirm=name)
    bo.delete_federation(confirm=name)
    initial.create_federation(name, SPEC, list("abc"), 3, 3600, tmp_path / "successor")
    assert_awaits_second_admin(initial.change_retention, keep_inputs=1)

    assert_awaits_second_admin(ana.change_retention, keep_inputs=2)
    AccessClient(initial).remove_operator("ana")
    assert_awaits_second_admin(bo.change_retention, keep_inputs=2)
    assert initial.get_retention().keep_inputs == "all"


def test_admin_that_removed_the_others_needs_a_node_to_end_the_rule(cluster, tmp_path):
    initial = OperatorClient(cluster.operator_config_path)
    access = AccessClient(initial)
    access.add_operator("ana", "admin", tmp_path)
    access.change_policy(requires_second_admin=True)
    access.remove_operator("ana")
    assert_awaits_second_admin(access.register_token, "cy", "admin", "1" * 64)
    assert_awaits_second_admin(access.change_policy, requires_second_admin=False)
    assert get_states(initial) == {"operator": "active"}

    run_cluster_command(cluster, "reset-second-admin")
    entry = initial.list_audit_entries()[-1]
    assert (entry.action, entry.actor) == ("access_policy_changed", "recovery:node-1")
    assert get_states(add_operator(initial, "cy", "admin", tmp_path))["cy"] == "active"


def test_second_admin_cannot_choose_the_token_of_a_new_admin(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    initial, ana_path = OperatorClient(cluster.operator_config_path), tmp_path / "ana.toml"
    ana = add_operator(initial, "ana", "admin", tmp_path)
    viewer = add_operator(initial, "cy", "viewer", tmp_path)
    AccessClient(initial).change_policy(requires_second_admin=True)
    add = ("operator", "add", "cy", "--role", "admin", "--output-dir", tmp_path / "unused")
    assert_command_fails("token_hash_required", "create-token", *add, "--config", ana_path)
    for admin, token_hash in ((initial, "1" * 64), (ana, "2" * 64)):
        request = NewOperator(name="dee", role="admin", token_hash=token_hash, lifetime_seconds=None)
        assert_awaits_second_admin(admin.transport.send_request, "add_operator", request)

    path = tmp_path / "new" / "cy.toml"
    create = ("operator", "create-token", "--config", tmp_path / "cy.toml", "--output", path)
    add += ("--token-hash", token_hash := run_json_command(*create)["token_hash"])
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    assert_command_fails("output_exists", "cy.toml", *create)
    assert_command_fails("second_admin_required", token_hash, *add, "--config", ana_path)
    assert get_states(viewer) == dict.fromkeys(("operator", "ana", "cy"), "active")
    run_json_command(*add, "--config", cluster.operator_config_path)
    assert AccessClient(OperatorClient(path)).list_operators().operators[-1].role == "admin"
    with pytest.raises(AuthenticationError, match="revoked"):
        viewer.get_cluster_status()


def test_initial_operator_stays_removed_until_its_token_is_rotated(tmp_path):
    with LocalCluster(tmp_path / "cluster", node_count=2) as cluster:
        initial = OperatorClient(cluster.operator_config_path)
        ana = add_operator(initial, "ana", "admin", tmp_path)
        run_json_command("operator", "remove", "operator", "--config", tmp_path / "ana.toml")
        assert get_states(ana) == {"ana": "active"}
        with pytest.raises(ConflictError, match="only one admin"):
            AccessClient(ana).change_policy(requires_second_admin=True)
    with LocalCluster(tmp_path / "cluster") as cluster:
        with pytest.raises(AuthenticationError, match="revoked"):
            initial.get_cluster_status()
        run_json_command("cluster", "rotate-operator-token", "--cluster-dir", cluster.bundles.path)
    with LocalCluster(tmp_path / "cluster") as cluster:
        states = get_states(OperatorClient(cluster.operator_config_path))
        assert states == {"operator": "active", "ana": "active"}


def test_named_admin_adds_a_node_after_the_removal_of_the_initial_operator(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd")
    ana = add_operator(OperatorClient(cluster.operator_config_path), "ana", "admin", tmp_path)
    AccessClient(ana).remove_operator("operator")
    add = ("cluster", "add-node", "127.0.0.4", "--cluster-dir", cluster.bundles.path)
    assert_command_fails("invalid_token", "revoked", *add)
    name = run_json_command(*add, "--config", tmp_path / "ana.toml")["name"]
    assert name in [node.name for node in ana.get_cluster_status().nodes]
