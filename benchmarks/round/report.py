"""The checks of a round's result, and its figures."""

import json
import statistics
import tempfile
from collections.abc import Sequence
from dataclasses import asdict
from pathlib import Path

from benchmarks.round.driver import RoundResult
from benchmarks.round.traffic import MemberProfile
from benchmarks.round.workload import Workload
from fedmerge.client import OperatorClient


def require_equal(subject: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise SystemExit(f"Wrong result: {subject} is {actual}, expected {expected}.")


def check_manifest(result: RoundResult, profiles: Sequence[MemberProfile]) -> None:
    """The SDK has already checked each member's download against ``model_digest``."""
    manifest = result.version.manifest
    require_equal(
        "the list of inputs", sorted(item.member for item in manifest.inputs), [p.name for p in profiles]
    )
    require_equal(
        "objective <= unaligned_objective", manifest.objective <= manifest.unaligned_objective, True
    )
    digests = {item.member: item.digest for item in manifest.inputs}
    for member in result.members:
        actual = (member.round, member.update_digest, member.model_digest)
        expected = (manifest.round, digests[member.name], manifest.model_digest)
        require_equal(f"(round, update digest, model digest) of {member.name}", actual, expected)


def compute_offline_digest(
    operator: OperatorClient, result: RoundResult, workload: Workload, profiles: Sequence[MemberProfile]
) -> str:
    """Generate every update again and merge them in memory, without the cluster's copies."""
    from fedmerge.merge.api import merge_updates  # Keeps Numba out of the member processes.

    manifest = result.version.manifest
    updates = [workload.create_update(profile, manifest.round, operator) for profile in profiles]
    with tempfile.TemporaryDirectory() as directory:
        base_path = None
        if manifest.base_version is not None:
            base_path = operator.download_model(manifest.base_version, Path(directory, "base"))
        return merge_updates(
            operator.get_spec(manifest.spec_digest), updates, base_model=base_path, settings=manifest.settings
        ).model_digest


def append_timeline(path: Path, federation: str, result: RoundResult) -> None:
    timeline = {
        "federation": federation,
        "round": result.version.manifest.round,
        "start_time": result.start_time,
        "members": [asdict(member) for member in result.members],
    }
    with path.open("a") as file:
        print(json.dumps(timeline), file=file)


def summarize_round(result: RoundResult) -> dict[str, float | int | str | bool | None]:
    """The figures of members cover those on this machine."""
    members, manifest = result.members, result.version.manifest
    upload_seconds = sorted(member.acknowledged_at - member.upload_started_at for member in members)
    download_seconds = [member.downloaded_at - member.published_at for member in members]
    figures = {
        "round": manifest.round,
        "member_count": len(manifest.inputs),
        "update_mb": members[0].update_bytes / 1e6,
        "hash_seconds_median": statistics.median(member.hash_seconds for member in members),
        "upload_seconds_median": statistics.median(upload_seconds),
        "upload_seconds_p99": upload_seconds[int(0.99 * len(members))],
        "upload_seconds_max": upload_seconds[-1],
        "start_to_last_acknowledgement_seconds": result.all_accepted_at,
        "ingest_mb_per_second": len(manifest.inputs) * members[0].update_bytes / 1e6 / result.all_accepted_at,
        "last_acknowledgement_to_seal_seconds": result.sealed_at - result.all_accepted_at,
        "seal_to_publication_seconds": result.published_at - result.sealed_at,
        "last_acknowledgement_to_publication_seconds": result.published_at - result.all_accepted_at,
        "start_to_publication_seconds": result.published_at,
        "download_seconds_median": statistics.median(download_seconds),
        "download_seconds_max": max(download_seconds),
        "start_to_last_download_seconds": max(member.downloaded_at for member in members),
        "merge_loopback_mb": result.merge_loopback_bytes and result.merge_loopback_bytes / 1e6,
        "node_cpu_seconds": result.node_cpu_seconds,
        "task_cpu_seconds": result.task_cpu_seconds,
        "member_cpu_seconds": result.member_cpu_seconds,
        "node_peak_mb": result.node_peak_bytes and result.node_peak_bytes / 1e6,
        "member_peak_beyond_update_mb": result.member_growth_bytes / 1e6,
        "aligned": manifest.aligned,
        "has_model_change": manifest.model_change_digest is not None,
        "model_digest": manifest.model_digest,
    }
    return {name: round(value, 2) if isinstance(value, float) else value for name, value in figures.items()}
