"""A recovery refuses no update whose base it has kept. A rollback does, even one that the recovery lost."""

import pytest

from fedmerge.errors import UploadRejectedError
from fedmerge.formats.merge_request import MergeRequest
from tests.support.commands import run_json_command
from tests.support.federations import start_federation
from tests.support.restores import revert_to_backup, run_cluster_command


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=2)


@pytest.fixture
def federation(cluster, tmp_path):
    """Has versions 1 and 2, and a backup of them."""
    federation = start_federation(cluster, tmp_path, 4, max_rounds_per_week=20)
    federation.run_round()
    federation.run_round()
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    return federation


def test_updates_from_before_recoveries_are_merged_with_their_age_in_merges(cluster, federation, tmp_path):
    operator = federation.operator
    bases = [operator.get_version(1), operator.get_version(2)]
    for _ in range(2):  # The second restore loses the number of the first one's version, but not its model.
        revert_to_backup(cluster, tmp_path / "backup")
        bases.append(operator.get_latest_version())

    for first_seed, expected_ages in ((10, [1, 0, 0, 0]), (20, [2, 1, 1, 1])):
        version = federation.run_round(
            [federation.create_update(*item) for item in enumerate(bases, first_seed)]
        )

        directory = tmp_path / f"export-{version.number}"
        arguments = ("--version", version.number, "--config", cluster.operator_config_path)
        run_json_command("export", "--output-dir", directory, *arguments)
        request = MergeRequest.decode_stored((directory / "request.json").read_bytes())
        assert [item.age for item in request.inputs] == expected_ages
        assert run_json_command("replay", "--from-export", directory)["matches"]


@pytest.mark.parametrize("is_rollback_lost", [False, True])
def test_rollback_invalidates_earlier_updates_across_a_recovery(
    cluster, federation, tmp_path, is_rollback_lost
):
    base, client = federation.operator.get_version(2), federation.clients["member-00"]
    restored = federation.operator.roll_back(2, round_number=3)
    if not is_rollback_lost:
        (tmp_path / "backup").unlink()
        run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    revert_to_backup(cluster, tmp_path / "backup")

    with pytest.raises(UploadRejectedError) as error:
        client.upload(federation.create_update(0, base))
    assert error.value.code == "base_version_too_old"
    assert client.upload(federation.create_update(0, restored)).round == client.get_status().round
