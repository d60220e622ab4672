"""Writes this release's archives for test_stored_data.py: ``python -m tests.stored_data.write_archive``.

Run it once for each release that changes ``STORAGE_FORMAT_VERSION`` or adds an algorithm. It never replaces
an archive, because every later release must read the existing ones.
"""

import itertools
import json
import shutil
import tarfile
import tempfile
from pathlib import Path

import numpy as np

from fedmerge import OperatorClient, Update
from fedmerge.client.archive import ArchiveClient
from fedmerge.cluster.storage_format import STORAGE_FORMAT_VERSION
from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.tensor_file import write_model_file
from fedmerge.formats.update_schema import list_expected_tensors
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION
from tests.archive.support import run_archive_command, wait_until_archived
from tests.stored_data.feature_federation import fill_feature_federation
from tests.stored_data.member_federation import fill_member_federation
from tests.support.cluster import FaultCluster
from tests.support.federations import IMPORTANCE_KINDS, SMALL_SPEC, create_random_update, start_federation
from tests.support.waiting import wait_until

ARCHIVE_DIRECTORY = Path(__file__).with_name("archives")
NODE_COUNT = 2  # etcd then has one voter, which can move to other ports without a quorum of others.
# No private key or token is stored. node.toml holds only the hash of a discarded operator token.
_STORED_PATTERNS = (
    *("expected.json", "metadata.sqlite*", "members", "off-site"),
    *("nodes/*/node.toml", "nodes/*/data", "nodes/*/commit-log"),
)
OFF_SITE_KEY = "00" * 32
_RANK = 2


def create_update(importance, seed, base_version):
    """Return a random update that also has the optional Kronecker tensors."""
    generator = np.random.default_rng(seed)
    update = create_random_update(SMALL_SPEC, seed, importance)
    for key, expected in list_expected_tensors(SMALL_SPEC, importance).items():
        if key not in update.arrays:
            scale = 50 if key.endswith("class_counts") else 0.1
            values = scale * (0.5 + generator.random(expected.resolve_shape(_RANK)))
            update.arrays[key] = values.astype(NUMPY_DTYPES[expected.dtypes[0]])
    return Update(update.arrays, update.sample_count, base_version)


def fill_federation(cluster, directory, importance, initial_model):
    """Publish two merges and a rollback, and leave one accepted upload in the open round."""
    federation = start_federation(
        cluster, directory, 3, importance=importance, initial_model=initial_model, max_rounds_per_week=100
    )
    for base_version in (0, 1):
        seeds = range(10 * base_version, 10 * base_version + 3)
        version = federation.run_round([create_update(importance, seed, base_version) for seed in seeds])
    client = federation.clients["member-00"]
    client.report_evaluation(version, published_score=0.25, own_score=0.5)
    latest = federation.operator.roll_back(1, "Version 2 scored worse.", round_number=3)
    receipt = client.upload(create_update(importance, 20, latest.number))
    return describe_federation(federation, 0 if initial_model else 1) | {
        "open_round_receipt": receipt.model_dump()
    }


def seal_federation(cluster, directory):
    """Publish two merges, the second with a member absent. Stop the cluster while round 3 is sealed."""
    federation = start_federation(cluster, directory, 4, quorum=3, max_rounds_per_week=100)
    federation.run_round([create_update("diagonal", seed, 0) for seed in range(4)])
    clients, operator = list(federation.clients.values()), federation.operator

    def upload_updates(base_version):
        seeds = range(10 * base_version, 10 * base_version + 3)
        return [clients[seed % 10].upload(create_update("diagonal", seed, base_version)) for seed in seeds]

    upload_updates(1)
    operator.change_round(deadline_seconds=0.001, round_number=2)
    operator.wait_for_newer_version(1)
    receipts = upload_updates(2)
    # Without the replicas of one input, the merge fails and the round stays sealed.
    paths = list(cluster.data_directory.rglob(f"chunks/{receipts[0].upload_id}*"))
    hidden_paths = [path.rename(directory / f"hidden-{index}") for index, path in enumerate(paths)]
    cluster.restart(*cluster.nodes)
    operator.change_round(deadline_seconds=0.001, round_number=3)
    wait_until(lambda: operator.get_status().state == "sealed", "the seal")
    stored = describe_federation(federation, 1) | {"sealed_digests": [receipt.digest for receipt in receipts]}
    cluster.kill(*cluster.nodes)
    for hidden_path, path in zip(hidden_paths, paths, strict=True):
        hidden_path.rename(path)
    return stored


def train_federation(cluster, directory, importance):
    """Store the state directory and the evidence of three members, and an exported version."""
    federation, stored = fill_member_federation(cluster, directory, importance)
    output_directory = cluster.data_directory / "members" / federation.name
    for member in ("member-00", "member-01", "member-05"):
        client = federation.clients[member]
        shutil.copytree(client.evidence_directory.parent, output_directory / member)
        client.export_evidence(output_directory / f"{member}.json")
    federation.operator.export_version(4, output_directory / "export")
    return describe_federation(federation, 0) | stored


def train_feature_federation(cluster, directory):
    """Store the state directory of the member that has uploaded to the open round."""
    federation, stored = fill_feature_federation(cluster, directory)
    state_directory = federation.clients["member-00"].evidence_directory.parent
    shutil.copytree(state_directory, cluster.data_directory / "members" / federation.name / "member-00")
    return describe_federation(federation, 0) | stored


def offload_federation(cluster, directory, initial_model):
    """Leave the inputs of version 1 only in the off-site archive."""
    (key_path := directory / "archive.key").write_text(OFF_SITE_KEY)
    run_archive_command(
        cluster, "configure", (cluster.data_directory / "off-site").as_uri(), "--key-file", key_path
    )
    stored = fill_federation(cluster, directory, "diagonal", initial_model)
    with OperatorClient(cluster.operator_config_path) as operator:
        operator.change_retention(keep_inputs=1, keep_versions=5)
        wait_until(lambda: ArchiveClient(operator).get_status().offloaded_object_count == 3, "the offloading")
    wait_until_archived(cluster)
    return stored


def describe_federation(federation, first_number):
    operator = federation.operator
    versions = map(operator.get_version, range(first_number, operator.get_version().number + 1))
    return {
        "name": federation.name,
        "importance": federation.importance,
        "versions": [
            {
                "number": item.number,
                "model_digest": item.model_digest,
                "manifest_digest": item.manifest.digest,
            }
            for item in versions
        ],
    }


def remove_owner(member):
    member.uid = member.gid = 0
    member.uname = member.gname = ""
    return member


def write_archive(backend, directory, prefix):
    name = f"{prefix}storage-{STORAGE_FORMAT_VERSION}-algorithm-{NEWEST_ALGORITHM_VERSION}-{backend}.tar.xz"
    if (ARCHIVE_DIRECTORY / name).exists():
        return
    initial_model = directory / "initial.safetensors"
    write_model_file(initial_model, create_random_update(seed=99).tensors)
    zones = ("north", "south") if prefix == "features-" else ()
    with FaultCluster(directory / "cluster", NODE_COUNT, backend, zones=zones) as cluster:
        if prefix == "features-":
            federations = [train_feature_federation(cluster, directory)]
        elif prefix == "off-site-":
            federations = [offload_federation(cluster, directory, initial_model)]
        elif prefix == "sealed-":
            federations = [seal_federation(cluster, directory)]
        elif prefix == "members-":
            federations = [train_federation(cluster, directory, kind) for kind in IMPORTANCE_KINDS]
        else:
            federations = [
                fill_federation(cluster, directory, "diagonal", initial_model),
                fill_federation(cluster, directory, "kronecker", None),
            ]
    root = cluster.data_directory
    (root / "expected.json").write_text(json.dumps({"backend": backend, "federations": federations}))
    with tarfile.open(ARCHIVE_DIRECTORY / name, "x:xz") as archive:
        for pattern in _STORED_PATTERNS:
            for path in sorted(root.glob(pattern)):
                archive.add(path, path.relative_to(root), filter=remove_owner)


if __name__ == "__main__":
    variants = [("sqlite", prefix) for prefix in ("members-", "features-", "off-site-")]
    for backend, prefix in [*variants, *itertools.product(("sqlite", "etcd"), ("sealed-", ""))]:
        with tempfile.TemporaryDirectory() as directory:
            write_archive(backend, Path(directory), prefix)
