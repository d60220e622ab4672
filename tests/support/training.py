"""A federation whose members move a little from a published model, as training does."""

import numpy as np

from fedmerge import Update
from fedmerge.formats.tensor_file import read_tensor_file, write_model_file
from tests.support.federations import create_random_update, start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS


class TrainedFederation:
    """Members are given by index. ``updates`` and ``receipts`` hold each member's last upload."""

    def __init__(self, cluster, directory, member_count=5, quorum=3, max_rounds_per_week=100):
        write_model_file(directory / "initial", create_random_update(seed=99).tensors)
        self.federation = start_federation(
            cluster,
            directory,
            member_count,
            quorum=quorum,
            initial_model=directory / "initial",
            max_rounds_per_week=max_rounds_per_week,
        )
        self.operator, self.clients = self.federation.operator, list(self.federation.clients.values())
        self.options = ("--config", cluster.operator_config_path, "--federation", self.federation.name)
        self.updates, self.receipts = {}, {}
        self._generator = np.random.default_rng(0)

    def read_model(self, version):
        return read_tensor_file(self.operator.download_model(version))[1]

    def upload(self, index, base_version=None, step_size=0.02):
        base = self.operator.get_version(base_version)
        tensors = {
            name: array + step_size * self._generator.standard_normal(array.shape, np.float32)
            for name, array in self.read_model(base).items()
        }
        fisher = {name: np.ones_like(array) for name, array in tensors.items()}
        self.updates[index] = Update.from_arrays(tensors, fisher, 7000 + index, base_version=base)
        self.receipts[index] = self.clients[index].upload(self.updates[index])

    def end_deadline(self):
        self.operator.change_round(deadline_seconds=0.001, round_number=self.operator.get_status().round)

    def run_round(self, indices):
        """Upload for ``indices``, and end the round without the other members."""
        for index in indices:
            self.upload(index)
        status = self.operator.get_status()
        # A member whose input the merge has rejected is missing from a sealed round, which ends by itself.
        is_open = status.round == self.receipts[indices[0]].round and status.state != "sealed"
        if is_open and status.missing_members:
            self.end_deadline()
        return self.wait_for_version(indices[0])

    def wait_for_version(self, index):
        return self.clients[index].wait_for_version(self.receipts[index], DEFAULT_TIMEOUT_SECONDS)
