"""Reads the report that the dashboard, ``fedmerge alerts`` and the metrics show."""

import asyncio
import math

from fedmerge.archive.records import ARCHIVE_KEY, read_archive_status
from fedmerge.errors import NotFoundError, UnavailableError
from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.update_schema import MAX_RANK, list_expected_tensors
from fedmerge.membership.topology import compute_configured_redundancy
from fedmerge.node.context import NodeContext
from fedmerge.node.monitoring.alerts import evaluate_alerts
from fedmerge.node.monitoring.webhooks import read_webhook_statuses
from fedmerge.node.queries import read_overview
from fedmerge.protocol.monitoring_messages import MetadataUsage, MonitoringReport
from fedmerge.protocol.operator_messages import FederationOverview
from fedmerge.rounds.records import qualify_name


async def read_report(node: NodeContext) -> MonitoringReport:
    overview, webhooks, metadata_usage = await asyncio.gather(
        read_overview(node), read_webhook_statuses(node.repository.store), _read_metadata_usage(node)
    )
    round_bytes = sum([await _estimate_round_bytes(node, federation) for federation in overview.federations])
    active_count = sum(status.state == "active" for status in overview.cluster.nodes)
    replica_count = compute_configured_redundancy(node.membership.list_nodes()).host_count
    archive = await node.repository.read_record(ARCHIVE_KEY)
    report = MonitoringReport(
        **dict(overview),
        node=node.config.name,
        round_bytes_per_node=round_bytes * replica_count // max(active_count, replica_count),
        webhooks=webhooks,
        archive=await read_archive_status(node.repository, archive, node.clock.get_time())
        if archive
        else None,
        metadata_usage=metadata_usage,
    )
    voter_count = sum(1 for record in node.membership.list_nodes() if record.is_member and record.etcd_url)
    alerts = evaluate_alerts(report, voter_count)
    return report.model_copy(update={"alerts": alerts})


async def _read_metadata_usage(node: NodeContext) -> MetadataUsage | None:
    size_bytes = await node.repository.store.read_size_bytes()
    if size_bytes is None:
        return None
    return MetadataUsage(size_bytes=size_bytes, quota_bytes=node.config.etcd_quota_bytes)


async def _estimate_round_bytes(node: NodeContext, overview: FederationOverview) -> int:
    """Count the published model as one more update, and Kronecker factors at their largest useful rank."""
    federation = overview.federation
    try:
        spec = await node.get_spec(
            qualify_name(federation.name, federation.generation), federation.spec_digest
        )
    except (NotFoundError, UnavailableError):  # The federation was deleted, or its spec is unavailable.
        return 0
    update_bytes = 0
    for tensor in list_expected_tensors(spec, federation.settings.importance).values():
        shape = tensor.resolve_shape(min((MAX_RANK, *tensor.shape[-1:])))
        update_bytes += math.prod(shape) * NUMPY_DTYPES[tensor.dtypes[0]].itemsize
    return update_bytes * (len(federation.members) + 1)
