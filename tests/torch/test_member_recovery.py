"""No training is lost when the cluster recovers its metadata."""

from functools import partial

from tests.support.federations import start_federation
from tests.support.restores import revert_to_backup, run_cluster_command
from tests.torch.test_member import Alliance, create_batches, train_model


def test_round_continues_across_recoveries_from_every_stage(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    alliance = Alliance(partial(start_federation, cluster, tmp_path), tmp_path)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")

    def start_training(index):
        member, model = alliance.create_member(index)
        member.start_round()
        train_model(member, model, create_batches(index))
        return member

    members = [start_training(0), start_training(1)]
    revert_to_backup(cluster, tmp_path / "backup")
    members += [start_training(2), start_training(3)]
    run_cluster_command(cluster, "backup", "--output", tmp_path / "later-backup")
    lost_receipt = members[3].finish_round()
    revert_to_backup(cluster, tmp_path / "later-backup")
    receipts = [member.finish_round() for member in members[:3]]

    version = members[3].start_round()

    resent_digest = members[3].client.get_uploaded_digest(lost_receipt.digest)
    assert [item.digest for item in version.manifest.inputs] == [*(r.digest for r in receipts), resent_digest]


def test_unfinished_round_continues_if_only_the_number_of_its_base_was_lost(start_cluster, tmp_path, caplog):
    cluster = start_cluster(node_count=2)
    alliance = Alliance(partial(start_federation, cluster, tmp_path), tmp_path)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    revert_to_backup(cluster, tmp_path / "backup")
    lost = alliance.create_member(0)[0].start_round()
    revert_to_backup(cluster, tmp_path / "backup")

    base = alliance.create_member(0)[0].start_round()

    assert base.number > lost.number and base.model_digest == lost.model_digest
    assert "can no longer be merged" not in caplog.text
