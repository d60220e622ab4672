"""Reads that combine several records, shared by the API's handlers and by monitoring."""

import asyncio
from collections.abc import Mapping
from datetime import UTC, datetime

from fedmerge.errors import NotFoundError, UnavailableError
from fedmerge.membership.fault_tolerance import assess_fault_tolerance
from fedmerge.membership.topology import compute_configured_redundancy
from fedmerge.node.commit_log.quorum import get_required_log_count
from fedmerge.node.context import NodeContext
from fedmerge.node.coordinator.election import read_lease
from fedmerge.protocol.messages import RoundStatus
from fedmerge.protocol.node_messages import FaultTolerance
from fedmerge.protocol.operator_messages import (
    CancelledRound,
    CatalogOverview,
    ClusterStatus,
    EarlierRejection,
    FederationOverview,
    NodeStatus,
    Overview,
    Review,
    StorageSummary,
    VersionOverview,
)
from fedmerge.rounds import status
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation, RoundOutcome
from fedmerge.rounds.retention import read_retention
from fedmerge.rounds.review import evaluations
from fedmerge.rounds.review.refits import find_deployed_refit
from fedmerge.storage.health import StorageHealth

_LISTED_CLASS_COUNT = 12
_LISTED_CANCELLATION_COUNT = 5
_MAX_LEASE_AGE_SECONDS = 10.0


async def read_round_status(node: NodeContext, federation: Federation, viewer: str | None) -> RoundStatus:
    participations = await node.repository.list_participations(federation.name, federation.round.number)
    activity = None
    if federation.round.seal_id is not None:
        activity = (await read_lease(node.repository)).activities.get(federation.round.seal_id)
    now = node.clock.get_time() if node.clock.is_confirmed else (await read_lease(node.repository)).time
    return status.describe_round(federation, participations, activity, now, viewer)


async def read_versions(
    node: NodeContext, federation: Federation, viewer: str | None
) -> tuple[VersionOverview, ...]:
    """The operator needs this list during an outage too, so it omits the reviews of an unreadable page."""
    history, prefix = node.repository.history, FederationKeys(federation.name).review_prefix
    reviews = (
        {} if viewer else await history.list_records(federation.name, prefix, Review, is_best_effort=True)
    )
    versions, retention = [], await read_retention(node.repository, federation.name)
    for number in federation.list_version_numbers():
        overview = await node.get_version_overview(federation.name, number)
        changes = {"status": federation.get_version_status(number), "review": reviews.get(str(number))}
        versions.append(overview.model_copy(update={**changes, "is_removed": retention.is_removed(number)}))
    return status.add_status_reasons(versions) if viewer is None else tuple(versions)


async def is_best_refitted(node: NodeContext, federation: Federation) -> bool:
    number = federation.get_best_number()
    return await find_deployed_refit(node.repository, node.get_version, federation, number) is not None


async def read_cluster_status(node: NodeContext, health: StorageHealth | None = None) -> ClusterStatus:
    membership = node.membership
    lease, _ = await asyncio.gather(read_lease(node.repository), membership.refresh())
    nodes = []
    for record in membership.list_nodes():
        heartbeat = membership.get_heartbeat(record.name)
        state = "unreachable" if record.is_member and heartbeat is None else record.state.value
        reported = heartbeat.model_dump(include=set(NodeStatus.model_fields)) if heartbeat else {"pid": None}
        nodes.append(
            NodeStatus(
                name=record.name,
                url=record.url,
                state=state,
                release=record.release,
                zone=record.zone,
                **reported,
            )
        )
    # A live node does not renew its lease while it is not eligible, nor that of its previous process.
    is_renewed = node.clock.get_time() - lease.time <= _MAX_LEASE_AGE_SECONDS
    coordinator = lease.node if is_renewed and lease.node and membership.is_live(lease.node) else None
    return ClusterStatus(
        coordinator=coordinator,
        public_address=node.config.public_address,
        nodes=tuple(nodes),
        replicas=compute_configured_redundancy(membership.list_nodes()).host_count,
        fault_tolerance=_assess_cluster(node, health or await node.storage.get_recorded_health()),
    )


def _assess_cluster(node: NodeContext, health: StorageHealth) -> tuple[FaultTolerance, ...]:
    heartbeats = {name: node.membership.get_heartbeat(name) for name in node.membership.get_nodes_by_name()}
    return assess_fault_tolerance(
        node.membership.list_nodes(),
        writable_names=[record.name for record in node.storage.list_accepting_nodes()],
        voting_names=[name for name, item in heartbeats.items() if item and not item.is_voter_failing],
        logging_names=[name for name, item in heartbeats.items() if item and not item.commit_log_error],
        required_log_count=get_required_log_count(node.config, node.membership.list_nodes()),
        min_host_count=health.min_host_count,
        min_zone_count=health.min_zone_count,
    )


async def read_overview(node: NodeContext) -> Overview:
    """Return everything that the operator monitors."""
    names, health = await asyncio.gather(
        node.repository.list_federation_names(),
        node.storage.get_health(max_check_age_seconds=10),
    )
    cluster = await read_cluster_status(node, health)
    health = await node.storage.add_offloaded_chunks(health)
    overviews = await asyncio.gather(*(_find_federation_overview(node, name, health) for name in names))
    return Overview(
        time=datetime.fromtimestamp(node.clock.get_time(), UTC),
        cluster=cluster,
        storage=StorageSummary(**health.model_dump(include=set(StorageSummary.model_fields))),
        federations=tuple(filter(None, overviews)),
    )


async def _find_federation_overview(
    node: NodeContext, name: str, health: StorageHealth
) -> FederationOverview | None:
    try:
        overview = await _read_federation_overview(node, name)
        versions = await node.availability.mark_versions(name, overview.versions, health)
        return overview.model_copy(update={"versions": versions})
    except NotFoundError:
        if await node.repository.find_federation(name) is not None:
            raise
        return None  # It was deleted during the reads.


async def _read_federation_overview(node: NodeContext, name: str) -> FederationOverview:
    federation = await node.repository.read_federation(name)
    versions = await read_versions(node, federation, None)
    merged_numbers = [version.version for version in versions if version.input_count]
    merge = (await node.get_version(name, merged_numbers[-1])).manifest if merged_numbers else None
    outcomes = await node.repository.list_records(FederationKeys(name).outcome_prefix, RoundOutcome)
    outcome = outcomes.get(str(federation.last_published_round), RoundOutcome())
    try:
        catalog, is_spec_unavailable = await _read_catalog_overview(node, federation), False
    except UnavailableError as error:
        if error.code != "chunk_unavailable":
            raise
        catalog, is_spec_unavailable = None, True
    return FederationOverview(
        federation=status.describe_federation(federation),
        status=await read_round_status(node, federation, None),
        pruned_through_version=federation.pruned_through_version,
        versions=versions,
        evaluations=await evaluations.summarize_for_operator(node.repository, name, is_best_effort=True),
        earlier_rejections=await _read_earlier_rejections(node, federation),
        missing_members=merge.missing_members if merge else (),
        carried_members=tuple(item.member for item in merge.carried_inputs) if merge else (),
        discounts=outcome.discounts,
        withheld_changes=outcome.withheld_changes,
        cancelled_rounds=await _read_cancelled_rounds(node, name, outcomes),
        catalog=catalog,
        is_spec_unavailable=is_spec_unavailable,
        best_version=federation.get_best_number(),
        is_best_refitted=await is_best_refitted(node, federation),
    )


async def _read_cancelled_rounds(
    node: NodeContext, name: str, outcomes: Mapping[str, RoundOutcome]
) -> tuple[CancelledRound, ...]:
    reasons = {int(number): outcome.reason.message for number, outcome in outcomes.items() if outcome.reason}
    rounds = []
    for number in sorted(reasons, reverse=True)[:_LISTED_CANCELLATION_COUNT]:
        participations = await node.repository.list_participations(name, number)
        members = tuple(entry.member for entry in participations if entry.accepted)
        rounds.append(CancelledRound(round=number, reason=reasons[number], accepted_members=members))
    return tuple(rounds)


async def _read_earlier_rejections(node: NodeContext, federation: Federation) -> tuple[EarlierRejection, ...]:
    """The merge rejects uploads just before a round ends, so polls of the status miss those."""
    numbers = {federation.round.number - 1, federation.last_published_round} - {0}
    rejections = [
        EarlierRejection(
            round=number,
            member=entry.member,
            code=rejection.code,
            message=rejection.message,
            has_accepted_upload=bool(entry.accepted),
        )
        for number in sorted(numbers, reverse=True)
        for entry in await node.repository.list_participations(federation.name, number)
        for rejection in entry.rejections
    ]
    return tuple(rejections)


async def _read_catalog_overview(node: NodeContext, federation: Federation) -> CatalogOverview | None:
    name, latest, published_count = federation.name, federation.latest_version, None
    spec = await node.get_spec(name, federation.spec_digest)
    if spec.classifier is None:
        return None
    candidates = spec.class_names or ()
    if latest is not None:
        manifest = (await node.get_version(name, latest.number)).manifest
        published = await node.get_spec(name, manifest.spec_digest)
        published_count = published.class_count
        candidates = (*published.retired_class_names, *candidates[published_count:])
    retired_names = set(spec.retired_class_names)
    unpublished_names = tuple(item for item in candidates if item not in retired_names)
    return CatalogOverview(
        class_count=spec.class_count,
        published_class_count=published_count,
        last_class_names=(spec.class_names or ())[-_LISTED_CLASS_COUNT:],
        retired_class_count=len(spec.retired_class_names),
        first_retired_class_names=spec.retired_class_names[:_LISTED_CLASS_COUNT],
        unpublished_class_count=len(unpublished_names) if latest or spec.class_names else spec.class_count,
        first_unpublished_class_names=unpublished_names[:_LISTED_CLASS_COUNT],
    )
