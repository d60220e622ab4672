"""An operator action applies to the round that it names, or to none."""

import pytest

from tests.support.commands import assert_command_fails, run_command


@pytest.mark.parametrize(
    "command",
    ["round cancel", "round change --deadline=1s", "round reject member-00", "rollback --version=1"],
)
def test_action_for_a_round_that_was_published_meanwhile_changes_nothing(create_federation, command):
    federation = create_federation(3)
    version = federation.run_round()
    federation.clients["member-00"].upload(federation.create_update(0, version))
    status = federation.operator.get_status()
    arguments = (
        *command.split(),
        "--config",
        federation.operator_config_path,
        "--federation",
        federation.name,
    )

    unnamed = run_command(*arguments)
    assert (unnamed.exit_code, "--round" in unnamed.stderr) == (2, True)
    assert_command_fails("round_not_current", "Round 1", *arguments, "--round=1")
    assert federation.operator.get_status() == status

    assert run_command(*arguments, "--round=2").exit_code == 0
    assert federation.operator.get_status() != status
