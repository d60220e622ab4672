"""Federations on a real local cluster, with random updates for their members."""

import itertools
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest

from fedmerge import Client, ModelSpec, Update, create_mlp_spec
from fedmerge.client import OperatorClient
from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.update_schema import WEIGHT_PREFIX, list_expected_tensors
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS

SMALL_SPEC = create_mlp_spec((6, 12, 10, 4))
IMPORTANCE_KINDS = ("diagonal", "kronecker")
_RANK = 3
_federation_numbers = itertools.count(1)


def create_random_update(spec=SMALL_SPEC, seed=0, importance="diagonal", base_version=None):
    generator = np.random.default_rng(seed)
    arrays = {}
    for key, expected in list_expected_tensors(spec, importance).items():
        if expected.is_required:
            values = generator.random(expected.resolve_shape(_RANK), np.float32)
            is_signed = key.startswith(WEIGHT_PREFIX) or key.endswith(("_basis", "_mean"))
            arrays[key] = (values - 0.5 if is_signed else values).astype(NUMPY_DTYPES[expected.dtypes[0]])
    return Update(arrays, 100 + seed % 7 * 30, base_version)


@dataclass
class Federation:
    name: str
    spec: ModelSpec
    importance: str
    operator: OperatorClient
    operator_config_path: Path
    config_paths: dict[str, Path]
    clients: dict[str, Client]

    def create_update(self, seed, base_version=None):
        return create_random_update(self.spec, seed, self.importance, base_version)

    def run_round(self, updates=None):
        """Upload one update per member, by default random ones, and return the published version."""
        if updates is None:
            status = self.operator.get_status()
            seeds = range(status.round * 1000, status.round * 1000 + len(self.clients))
            updates = [self.create_update(seed, status.latest_version) for seed in seeds]
        clients = list(self.clients.values())
        receipts = [client.upload(update) for client, update in zip(clients, updates, strict=True)]
        return clients[0].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS)


def start_federation(
    cluster,
    directory,
    member_count=2,
    *,
    spec=SMALL_SPEC,
    importance="diagonal",
    quorum=None,
    deadline_seconds=3600,
    **options,
):
    """Create a federation with a unique name and the members ``member-00``, ``member-01``, ..."""
    name = f"federation-{next(_federation_numbers)}"
    operator = OperatorClient(cluster.operator_config_path, retry_timeout_seconds=DEFAULT_TIMEOUT_SECONDS)
    members = [f"member-{index:02}" for index in range(member_count)]
    paths = operator.create_federation(
        name,
        spec,
        members,
        quorum or member_count,
        deadline_seconds,
        directory / name,
        importance=importance,
        **{"allow_small_quorum": True} | options,
    )
    clients = {
        member: Client(paths[member], retry_timeout_seconds=DEFAULT_TIMEOUT_SECONDS) for member in members
    }
    return Federation(name, spec, importance, operator, cluster.operator_config_path, paths, clients)


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory):
    """Three nodes on SQLite, for tests that inject no node fault."""
    from fedmerge.cluster.local import LocalCluster

    with LocalCluster(tmp_path_factory.mktemp("cluster"), 3, thread_count=2) as cluster:
        yield cluster


@pytest.fixture
def create_federation(shared_cluster, tmp_path):
    """``start_federation`` on the shared cluster."""
    return lambda *arguments, **options: start_federation(shared_cluster, tmp_path, *arguments, **options)
