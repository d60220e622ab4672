"""A member's state after ``cluster replace-authority``."""

from fedmerge import Client, Update, read_model
from fedmerge.client import OperatorClient
from tests.support.commands import run_json_command
from tests.support.federations import start_federation


def test_independent_update_gets_no_noise_after_a_new_authority_and_a_rollback(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=10)
    federation.run_round()
    federation.run_round()
    cluster.kill(*cluster.nodes)
    run_json_command("cluster", "replace-authority", "--cluster-dir", cluster.bundles.path)
    cluster.restart(*cluster.nodes)
    operator = OperatorClient(cluster.bundles.operator_config_path, federation.name)
    path = operator.rotate_token("member-00", federation.config_paths["member-00"].parent)
    rollback = operator.roll_back(1)

    base = read_model(operator.download_model(rollback, tmp_path / "base.safetensors"))
    update = create_orthogonal_update(federation, base, rollback.number)
    assert Client(path).upload(update).digest == update.digest


def create_orthogonal_update(federation, base, base_version):
    """Two random updates would share the change -base, so this one adds to the base."""
    update = federation.create_update(77, base_version)
    weights = {f"weight/{name}": base[name] + array for name, array in update.tensors.items()}
    return Update(update.arrays | weights, update.sample_count, base_version)
