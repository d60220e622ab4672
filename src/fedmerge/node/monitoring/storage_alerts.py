"""The alerts on fault tolerance and on unavailable versions."""

from collections.abc import Iterator

from fedmerge.protocol.monitoring_messages import Alert
from fedmerge.protocol.operator_messages import ClusterStatus, FederationOverview

_LISTED_VERSION_COUNT = 10
_CAUSES = {
    "replicas": "some chunks have too few reachable replicas",
    "voters": "too few voters would remain",
    "writable_nodes": "too few nodes would accept replicas",
    "commit_logs": "too few working commit logs would remain",
}


def check_fault_tolerance(cluster: ClusterStatus) -> Iterator[Alert]:
    for item in cluster.fault_tolerance:
        if item.limited_by:
            message = (
                f"Failures of {item.failure}s that the cluster survives: {item.survivable_count}; "
                f"expected {item.configured_count}. Cause: {'; '.join(_CAUSES[n] for n in item.limited_by)}."
            )
            yield Alert(
                name="fault_tolerance_reduced",
                severity="warning",
                subject=f"{item.failure}s",
                message=message,
            )


def check_versions(federation: FederationOverview, unavailable_chunk_count: int) -> Iterator[Alert]:
    """Losses that a recovery or the operator has accepted are not in that count, and only a warning."""
    versions = federation.versions[::-1]
    numbers = {
        "model or side output": [item.version for item in versions if item.unavailable_files],
        "input": [item.version for item in versions if item.unavailable_inputs],
    }
    sentences = [
        f"Versions with an unavailable {label}: {_list_numbers(items)}."
        for label, items in numbers.items()
        if items
    ]
    if federation.is_spec_unavailable:
        sentences.append("The spec is unavailable, so no round runs.")
    if sentences:
        message = " ".join([*sentences, "Start their nodes, or run `fedmerge cluster repair --from-file`."])
        yield Alert(
            name="data_unavailable",
            severity="critical" if unavailable_chunk_count else "warning",
            subject=federation.federation.name,
            message=message,
        )


def _list_numbers(numbers: list[int]) -> str:
    listed, omitted_count = (
        ", ".join(map(str, numbers[:_LISTED_VERSION_COUNT])),
        len(numbers) - _LISTED_VERSION_COUNT,
    )
    return f"{listed} and {omitted_count:,} more" if omitted_count > 0 else listed
