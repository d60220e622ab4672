"""A store's token downloads what is published, and ends with its revocation or its member."""

import pytest

from fedmerge import Client, ConflictError, PermissionDeniedError
from fedmerge.torch import Member
from tests.support.commands import assert_command_fails, run_json_command
from tests.support.federations import start_federation
from tests.support.restores import assert_refused, delete_commit_logs, restore_backup, run_cluster_command
from tests.torch.test_member import Alliance, create_batches, create_model


def test_store_downloads_exports_and_verifies_but_sees_nothing_private(create_federation, tmp_path):
    alliance = Alliance(create_federation, tmp_path, training_config={"size": 6})
    operator = (
        "--config",
        alliance.federation.operator_config_path,
        "--federation",
        alliance.federation.name,
    )
    add = ("member", "add-token", "member-00", "--output-dir", tmp_path / "store", *operator)
    assert_command_fails("invalid_arguments", "--read-only", *add)
    path = run_json_command(*add, "--read-only")["path"]
    alliance.run_round()
    alliance.operator.approve_version(1)
    alliance.upload(0)
    alliance.operator.reject_input("member-00", "private reason", round_number=2)

    assert "private reason" in str(run_json_command("status", "--config", alliance.paths[0]))
    assert "private reason" not in str(run_json_command("status", "--config", path))
    for option in ("--approved", "--wait"):
        assert (
            run_json_command("download", option, "--output", tmp_path / "model", "--config", path)["version"]
            == 1
        )
    member = Member(path, create_model(), [], validation_loader=create_batches(5))
    assert (member.load_version().number, member.training_config) == (1, {"size": 6})
    assert member.export_model(tmp_path / "export").unknown_threshold.known_sample_count == 96
    assert run_json_command("verify", tmp_path / "export", "--config", path)["verified"]
    for refused_call in (member.start_round, member.client.list_evaluations):
        with pytest.raises(PermissionDeniedError):
            refused_call()
    run_json_command("member", "remove-tokens", "member-00", "--read-only", *operator)
    assert_refused(member.client)
    assert alliance.clients[0].get_status().round == 2


def test_tokens_outlast_a_rotation_but_not_their_member(create_federation, tmp_path):
    operator = create_federation(3, quorum=2).operator
    stores = [Client(operator.add_read_only_token("member-00", tmp_path)) for _ in range(8)]
    other = Client(operator.add_read_only_token("member-01", tmp_path))
    with pytest.raises(ConflictError, match="too_many_tokens"):
        operator.add_read_only_token("member-00", tmp_path)
    operator.rotate_token("member-00", tmp_path)
    assert all(store.get_status() for store in stores)
    operator.remove_member("member-00")
    operator.add_member("member-00", tmp_path)
    assert_refused(*stores)
    assert other.get_status()


def test_restore_revives_no_revoked_token(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    operator = start_federation(cluster, tmp_path).operator
    revoked, kept = (Client(operator.add_read_only_token(f"member-0{i}", tmp_path)) for i in range(2))
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    operator.remove_read_only_tokens("member-00")
    delete_commit_logs(cluster)
    restore_backup(cluster, tmp_path / "backup")
    assert_refused(revoked, kept, code="token_suspended")
    operator.rotate_token("member-00", tmp_path)
    operator.confirm_members()
    assert_refused(revoked)
    assert kept.get_status()
