"""An operator action applies to the round that the operator means, or to none."""

from datetime import timedelta

import pytest

from fedmerge.client.round_selection import check_unambiguous_round, check_unambiguous_uploads
from fedmerge.errors import ConflictError
from tests.support.commands import assert_command_fails, run_command, run_json_command
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS

COMMANDS = ["round cancel", "round change --deadline=1s", "round reject member-00", "rollback --version=1"]


def list_arguments(federation, command):
    return (*command.split(), "--config", federation.operator_config_path, "--federation", federation.name)


@pytest.mark.parametrize("round_options", [(), ("--round=2",)])
@pytest.mark.parametrize("command", COMMANDS)
def test_action_applies_only_to_the_current_round(create_federation, command, round_options):
    federation = create_federation(3)
    version = federation.run_round()
    federation.clients["member-00"].upload(federation.create_update(0, version))
    status = federation.operator.get_status()
    arguments = list_arguments(federation, command)

    assert_command_fails("round_not_current", "Round 1", *arguments, "--round=1")
    assert federation.operator.get_status() == status

    if not round_options and command.startswith(("round cancel", "round reject", "rollback")):
        assert_command_fails("ambiguous_round", "--round 2", *arguments)
        assert federation.operator.get_status() == status
        check_unambiguous_uploads(status, status.opened_at + timedelta(minutes=5))
        round_options = ("--round=2",)
    assert run_command(*arguments, *round_options).exit_code == 0
    assert federation.operator.get_status() != status


@pytest.mark.parametrize("max_rounds_per_week", [1, 4])
def test_cancellation_just_after_a_publication_needs_the_round_number(create_federation, max_rounds_per_week):
    federation = create_federation(3, max_rounds_per_week=max_rounds_per_week)
    version = federation.run_round()
    status = federation.operator.get_status()
    arguments = list_arguments(federation, "round cancel")

    assert_command_fails("ambiguous_round", "--round 2", *arguments)
    assert federation.operator.get_status() == status
    check_unambiguous_round(status, version.manifest, version.manifest.published_at + timedelta(minutes=5))
    assert run_json_command(*arguments, "--round=2")["round"] == 3


def test_upload_that_missed_the_previous_round_leaves_a_cancellation_ambiguous(create_federation):
    federation = create_federation(4, quorum=3)
    *clients, late_client = federation.clients.values()
    receipts = [client.upload(federation.create_update(seed)) for seed, client in enumerate(clients)]
    federation.operator.change_round(deadline_seconds=1)
    clients[0].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS)
    assert late_client.upload(federation.create_update(3)).round == 2

    assert_command_fails("ambiguous_round", "--round 2", *list_arguments(federation, "round cancel"))


def test_actions_without_an_ambiguity_need_no_round_number(create_federation):
    federation = create_federation(3, max_rounds_per_week=9)
    operator = federation.operator
    assert operator.cancel_round().round == 2
    federation.run_round()
    assert operator.change_round(deadline_seconds=60).round == 3
    assert operator.roll_back(1).manifest.round == 3
    assert operator.cancel_round(round_number=4).round == 5
    assert operator.cancel_round().round == 6


def test_publication_during_a_cancellation_does_not_move_it_to_the_next_round(create_federation, monkeypatch):
    federation = create_federation(3)
    first_status = federation.operator.get_status()
    federation.run_round()
    with monkeypatch.context() as patch, pytest.raises(ConflictError) as error:
        patch.setattr(federation.operator, "get_status", lambda: first_status)
        federation.operator.cancel_round()
    assert (error.value.code, federation.operator.get_status().round) == ("round_not_current", 2)
