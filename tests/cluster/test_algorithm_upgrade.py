"""A release that differs only by an entry in the registry of merge algorithms is a working upgrade."""

from pathlib import Path

import fedmerge
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION
from tests.support.commands import assert_command_fails, run_json_command
from tests.support.training import TrainedFederation

NEXT_VERSION = NEWEST_ALGORITHM_VERSION + 1
NEW_ENTRY = f"""
import dataclasses
ALGORITHMS[{NEXT_VERSION}] = dataclasses.replace(ALGORITHMS[1], version={NEXT_VERSION})
"""


def create_next_release(directory):
    """Return a directory for PYTHONPATH, in which only merge/algorithms.py differs from this release."""
    source = Path(fedmerge.__file__).parent
    for package in (source, source / "merge"):
        destination = directory / package.relative_to(source.parent)
        destination.mkdir(parents=True)
        for path in package.iterdir():
            if path.name not in ("merge", "algorithms.py", "__pycache__"):
                (destination / path.name).symlink_to(path)
    marker, registry = "\nNEWEST_ALGORITHM_VERSION =", (source / "merge/algorithms.py").read_text()
    (directory / "fedmerge/merge/algorithms.py").write_text(registry.replace(marker, NEW_ENTRY + marker))
    return directory


def test_federation_moves_to_a_new_algorithm_once_all_nodes_have_it(start_cluster, tmp_path):
    cluster, release = start_cluster(node_count=3), create_next_release(tmp_path / "release")
    trained, versions = TrainedFederation(cluster, tmp_path, member_count=3), []
    for name, node in cluster.nodes.items():
        trained.upload(0)  # Each node is upgraded during an open round.
        node.environment["PYTHONPATH"] = str(release)
        cluster.restart(name)
        versions.append(trained.run_round([1, 2]))

    algorithm_versions = [version.manifest.algorithm_version for version in versions]
    assert algorithm_versions == [NEWEST_ALGORITHM_VERSION, NEWEST_ALGORITHM_VERSION, NEXT_VERSION]
    for version in versions:  # The clients still run this release.
        assert trained.operator.replay_on_cluster(version.number) == version.model_digest
        assert trained.clients[0].verify_model(trained.clients[0].download_model(version)) == version
    assert run_json_command("replay", *trained.options, "--version", 2)["matches"]
    assert_command_fails("unsupported_algorithm_version", "Upgrade fedmerge", "replay", *trained.options)
