"""Selects the state that a recovery continues from, and decides whether it has every confirmed commit.

A node confirms a commit only when ``get_required_log_count`` logs have it. So if fewer logs than that are
missing, one of the others has it, and so has the latest of them. That log also names every node that can have
confirmed anything, because the addition of a node is a confirmed commit too.

After a recovery, one node can confirm commits alone. The other logs do not show that, so the recovery marks
them as superseded. A later recovery that has no log of the marked epoch then needs every log. If no other
log can be marked, ``commit_log.unreached_nodes`` defers the commands.
"""

import asyncio
import time
from collections.abc import Mapping
from contextlib import aclosing
from dataclasses import dataclass

from fedmerge.archive.records import ARCHIVE_KEY
from fedmerge.cluster.recovery.collection import LogCollector
from fedmerge.errors import ConflictError, NotFoundError, UnavailableError
from fedmerge.membership.records import NODE_PREFIX, NodeRecord
from fedmerge.metadata.keys import AUDIT_PREFIX
from fedmerge.metadata.snapshots import Snapshot
from fedmerge.node.commit_log.peers import DiskReport, LogSummary
from fedmerge.node.commit_log.quorum import get_required_log_count
from fedmerge.node.config import NodeConfig

_STARTUP_TIMEOUT_SECONDS = 5.0  # For nodes that were started just before the command.
_POLL_INTERVAL_SECONDS = 0.25


@dataclass(frozen=True)
class RecoveryPlan:
    """``reports`` and the ``logs`` of this cluster are by node name.

    ``is_complete`` means that ``snapshot`` has every confirmed commit. ``ignores_logs`` is the operator's
    decision to return to an earlier state.
    """

    snapshot: Snapshot
    reports: Mapping[str, DiskReport]
    logs: Mapping[str, LogSummary]
    missing_logs: frozenset[str]
    required_log_count: int
    ignores_logs: bool

    @property
    def is_complete(self) -> bool:
        return not self.ignores_logs and bool(self.logs) and len(self.missing_logs) < self.required_log_count

    @property
    def has_archive(self) -> bool:
        return ARCHIVE_KEY.path in self.snapshot.entries

    def list_unreached_names(self) -> tuple[str, ...]:
        """Return the other nodes that have run, if the recovery has reached only one node."""
        names = [node.name for node in self.list_nodes() if node.may_have_replicas]
        unreached_names = tuple(name for name in names if name not in self.reports)
        return unreached_names if len(names) - len(unreached_names) < 2 else ()

    def list_nodes(self) -> list[NodeRecord]:
        """Return the records to restore. Even ``ignores_logs`` keeps the added nodes and certificates."""
        nodes = {node.name: node for node in self.snapshot.list_records(NODE_PREFIX, NodeRecord)}
        latest = _find_latest_log(self.logs)
        logged_nodes = self.logs[latest].nodes if latest else []
        for logged in logged_nodes if self.ignores_logs else ():
            stored = nodes.get(logged.name, logged)
            if stored.is_member and logged.generation == stored.generation:
                nodes[logged.name] = stored.add_serials(logged.known_serials)
            else:
                nodes[logged.name] = max(stored, logged, key=lambda node: node.membership_change_count)
        # A backup's algorithm version can precede an upgrade, and would hold back the newest algorithm.
        versions = {node.name: node.algorithm_version for node in logged_nodes}
        return [
            node.model_copy(update={"is_restored": True, "algorithm_version": versions.get(node.name)})
            for node in nodes.values()
        ]


async def plan_recovery(
    config: NodeConfig, base: Snapshot | None, ignores_logs: bool = False
) -> RecoveryPlan:
    """Plan to continue from the latest of ``base`` and the logs, or with ``ignores_logs`` from ``base``."""
    base_nodes = base.list_records(NODE_PREFIX, NodeRecord) if base else []
    deadline = time.monotonic() + (_STARTUP_TIMEOUT_SECONDS if config.metadata.backend == "etcd" else 0)
    async with aclosing(LogCollector(config)) as collector:
        while True:
            await collector.collect_reports(base_nodes)
            logs = _select_logs(collector.reports, base, ignores_logs)
            latest = _find_latest_log(logs)
            if latest and base and (ignores_logs or logs[latest].position <= base.position):
                latest = None
            nodes = logs[latest].nodes if latest else base_nodes
            original_names = {name for name, log in logs.items() if log.is_original}
            missing_logs = frozenset(node.name for node in nodes if node.is_member) - original_names
            epoch_number = logs[latest].position[0] if latest else base.epoch.number if base else 0
            is_superseded = any(log.superseding_epoch > epoch_number for log in logs.values())
            required_count = 1 if is_superseded else get_required_log_count(config, nodes)
            is_final = len(missing_logs) < required_count or missing_logs <= collector.reports.keys()
            if is_final or time.monotonic() > deadline:
                break
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        if (snapshot := await collector.fetch_snapshot(latest) if latest else base) is None:
            raise NotFoundError(
                "no_commit_log",
                f"Node {config.name} has no intact commit log. Use another node, or pass a backup file.",
            )
    return RecoveryPlan(snapshot, collector.reports, logs, missing_logs, required_count, ignores_logs)


async def supersede_logs(config: NodeConfig, plan: RecoveryPlan, epoch_number: int) -> None:
    """Mark the logs that ``plan`` has read. Call it before any node can serve in ``epoch_number``.

    Two marks suffice: a recovery that reads neither of them lacks two logs.
    """
    nodes = [node for node in plan.list_nodes() if node.is_member and node.name in plan.logs]
    async with aclosing(LogCollector(config)) as collector:
        results = await asyncio.gather(*(collector.mark_log_superseded(node, epoch_number) for node in nodes))
    if sum(results) < min(len(nodes), 2):
        names = ", ".join(node.name for node, is_marked in zip(nodes, results, strict=True) if not is_marked)
        raise UnavailableError(
            "commit_log_unavailable",
            f"The recovery could not write to the commit logs of {names}. Run the command again.",
        )


def _find_latest_log(logs: Mapping[str, LogSummary]) -> str | None:
    return max(logs, key=lambda name: logs[name].position, default=None)


def _select_logs(
    reports: Mapping[str, DiskReport], base: Snapshot | None, ignores_logs: bool
) -> dict[str, LogSummary]:
    """Return the logs of the cluster of ``base``. Raise rather than overwrite another cluster's data."""
    logs = {name: report.log for name, report in reports.items() if report.log}
    if base and base.epoch.cluster_id:
        cluster_id = base.epoch.cluster_id
    else:
        audit_keys = {key for key in (base.entries if base else ()) if key.startswith(AUDIT_PREFIX)}
        related = [log for log in logs.values() if not audit_keys or audit_keys & log.audit_keys]
        cluster_id = max(related, key=lambda log: len(log.audit_keys)).cluster_id if related else ""
    foreign_names = [name for name, log in logs.items() if log.cluster_id != cluster_id and log.federations]
    if foreign_names and not ignores_logs:
        raise ConflictError(
            "commit_log_differs",
            f"The commit logs of {', '.join(sorted(foreign_names))} hold the federations of another cluster, "
            "and the recovery would overwrite them. Check the backup, or delete commit-log/ on those nodes.",
        )
    return {name: log for name, log in logs.items() if log.cluster_id == cluster_id}
