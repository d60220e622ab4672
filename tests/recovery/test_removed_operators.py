"""No restore makes the token of a removed operator valid again."""

from contextlib import suppress

import pytest

from fedmerge import AuthenticationError
from fedmerge.client import OperatorClient
from fedmerge.client.operator_access import AccessClient
from fedmerge.protocol.tokens import hash_token
from tests.support.commands import run_json_command
from tests.support.operators import add_operator, get_states
from tests.support.restores import (
    delete_commit_logs,
    delete_etcd_data,
    restore_backup,
    revert_to_backup,
    run_cluster_command,
    wait_until_logged,
)
from tests.support.waiting import wait_until


class Removal:
    """The admin ``removed`` is in the backup, and is removed after it."""

    def __init__(self, cluster, directory, stopped_names=()):
        self.cluster, self.backup_path = cluster, directory / "backup"
        self.initial = OperatorClient(cluster.operator_config_path)
        self.kept = add_operator(self.initial, "kept", "admin", directory)
        self.removed = add_operator(self.initial, "removed", "admin", directory)
        run_cluster_command(cluster, "backup", "--output", self.backup_path)
        wait_until_logged(cluster, '"removed"')
        cluster.kill(*stopped_names)
        AccessClient(self.kept).change_policy(requires_second_admin=True)
        AccessClient(self.kept).remove_operator("removed")
        wait_until_logged(cluster, "operator_removed", *cluster.nodes.keys() - set(stopped_names))

    def assert_is_in_effect(self):
        expected = {"operator": "active", "kept": "active"}
        wait_until(lambda: get_states(self.initial) == expected, "the suspension to end")
        assert get_error_code(self.removed) == "invalid_token"
        assert self.kept.list_federations() == ()


def get_error_code(client):
    with pytest.raises(AuthenticationError) as error:
        client.get_cluster_status()
    return error.value.code


@pytest.fixture(params=["sqlite", "etcd"])
def removal(request, start_cluster, tmp_path):
    return Removal(start_cluster(metadata=request.param), tmp_path)


def test_restore_with_the_logs_keeps_the_removal_even_if_it_undoes_revocations(removal):
    assert restore_backup(removal.cluster, removal.backup_path)["suspended_operators"] == []
    removal.assert_is_in_effect()
    assert removal.kept.list_audit_entries()[-1].actor == "recovery:node-1"

    revert_to_backup(removal.cluster, removal.backup_path)
    removal.assert_is_in_effect()
    assert AccessClient(removal.kept).list_operators().requires_second_admin


def test_restore_of_an_earlier_backup_keeps_the_removal_of_the_initial_operator(start_cluster, tmp_path):
    removal = Removal(start_cluster(), tmp_path)
    AccessClient(removal.kept).remove_operator("operator")
    revert_to_backup(removal.cluster, removal.backup_path)

    def find_states():
        with suppress(AuthenticationError):  # The suspension has not ended yet.
            return get_states(removal.kept)

    assert wait_until(find_states, "the suspension to end") == {"kept": "active"}
    assert get_error_code(removal.initial) == "invalid_token"


def test_restore_without_logs_suspends_the_operators_until_the_initial_one_confirms_them(removal):
    delete_commit_logs(removal.cluster)
    assert restore_backup(removal.cluster, removal.backup_path)["suspended_operators"] == ["kept", "removed"]
    assert [get_error_code(client) for client in (removal.kept, removal.removed)] == ["token_suspended"] * 2

    AccessClient(removal.initial).remove_operator("removed")
    run_json_command("operator", "confirm", "--config", removal.cluster.operator_config_path)
    removal.assert_is_in_effect()


def test_log_that_arrives_after_a_forced_quorum_repeats_the_removal(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd")
    removal = Removal(cluster, tmp_path, stopped_names=["node-1"])
    delete_etcd_data(cluster, "node-2", "node-3")
    delete_commit_logs(cluster, "node-2")

    assert run_cluster_command(cluster, "force-quorum")["suspended_operators"] == ["kept", "removed"]
    cluster.restart("node-1", "node-2")
    assert get_error_code(removal.removed) == "token_suspended"
    cluster.restart("node-3")
    removal.assert_is_in_effect()


def test_late_log_repeats_a_shortened_lifetime(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    initial = OperatorClient(cluster.operator_config_path)
    expired = add_operator(initial, "expired", "admin", tmp_path)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    AccessClient(initial).register_token("expired", "admin", hash_token(expired.credentials.token), 0.5)
    wait_until(lambda: get_states(initial)["expired"] == "expired", "the token to expire")

    revert_to_backup(cluster, tmp_path / "backup")
    wait_until(lambda: get_states(initial)["expired"] != "suspended", "the suspension to end")
    assert get_states(initial)["expired"] == "expired"
    assert get_error_code(expired) == "token_expired"
