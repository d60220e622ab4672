"""Checks a federation after an upgrade, and returns its counts."""

from collections import Counter

import fedmerge
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION
from tests.support.commands import run_json_command

_MAX_ACCURACY_LOSS = 0.05
_FIRST_TRAINED_VERSION = 3


def audit_federation(federation, first_upgraded_version):
    """Rounds before ``first_upgraded_version`` were sealed while a node ran the earlier release."""
    operator = federation.operator
    manifests = [operator.get_version(item.version).manifest for item in operator.list_versions()]
    merges = [manifest for manifest in manifests if manifest.inputs]
    algorithm_versions = [manifest.algorithm_version for manifest in merges]
    assert algorithm_versions == sorted(algorithm_versions), algorithm_versions
    assert algorithm_versions[-1] == NEWEST_ALGORITHM_VERSION, algorithm_versions
    assert algorithm_versions[first_upgraded_version - 2] == algorithm_versions[0], algorithm_versions
    counts = Counter(f"algorithm_{number}_merges" for number in algorithm_versions)
    for manifest in merges:
        assert len(manifest.inputs) == len(federation.members), manifest
        assert operator.replay_on_cluster(manifest.version) == manifest.model_digest
        counts["model_changes"] += manifest.model_change_digest is not None
    for manifest in {item.algorithm_version: item for item in merges}.values():
        export = operator.export_version(
            manifest.version, federation.directory / f"export-{manifest.version}"
        )
        assert run_json_command("replay", "--from-export", export.path)["matches"]
    for member in federation.members:
        counts += _audit_member(member, manifests)
    paths = list(federation.directory.glob("*/.fedmerge/**/evidence"))
    report = fedmerge.verify_evidence(paths, [operator.credentials.ca_certificate])
    assert len(paths) >= len(federation.members) and not report.violations, (paths, report.violations)
    return counts


def _audit_member(member, manifests):
    inputs = {(item.round, entry.digest) for item in manifests for entry in item.inputs}
    merged_rounds = {number for number, _ in inputs}
    receipts = {(event["round"], event["digest"]) for event in member.list_events("receipt")}
    assert {item for item in receipts if item[0] in merged_rounds} <= inputs, member.name
    starts = member.list_events("start")
    assert len({event["source"] for event in starts}) == 2, f"{member.name} ran only one release"
    numbers = [event["version"] for event in starts]
    assert numbers == sorted(numbers), (member.name, numbers)
    accuracies = [event["accuracy"] for event in starts if event["version"] >= _FIRST_TRAINED_VERSION]
    assert min(accuracies) >= accuracies[0] - _MAX_ACCURACY_LOSS, (member.name, accuracies)
    return Counter(receipts=len(receipts), resumed_rounds=sum(event["is_resumed"] for event in starts))
