"""Collects the sources of a recovery, and fetches the state that ``sources.select_source`` selects."""

import asyncio
import time
from collections.abc import Mapping
from contextlib import aclosing
from dataclasses import dataclass, replace
from datetime import UTC, datetime

from fedmerge.archive.records import ARCHIVE_KEY
from fedmerge.cluster.recovery.collection import LogCollector
from fedmerge.cluster.recovery.later_archive import has_later_archive
from fedmerge.cluster.recovery.sources import Divergence, Selection, Source, SourceKind, select_source
from fedmerge.errors import ConflictError, InvalidInputError, NotFoundError, UnavailableError
from fedmerge.membership.records import NODE_PREFIX, NodeRecord
from fedmerge.metadata.keys import AUDIT_PREFIX
from fedmerge.metadata.snapshots import Ancestor, Epoch, Snapshot
from fedmerge.node.commit_log.peers import DiskReport, LogSummary
from fedmerge.node.commit_log.quorum import get_required_log_count
from fedmerge.node.config import NodeConfig
from fedmerge.rounds.recovery.ancestry import StateSummary, collect_version_numbers, compute_digest

_STARTUP_TIMEOUT_SECONDS = 5.0  # For nodes that were started just before the command.
_POLL_INTERVAL_SECONDS = 0.25


@dataclass(frozen=True)
class RecoveryRequest:
    """``base`` is the state of a source of the kind ``base_kind``, if the command has one beside the logs.

    ``selected_name`` is the operator's choice among the sources. ``ignores_logs`` is the decision to return
    to ``base``, with its tokens.
    """

    base_kind: SourceKind
    base: Snapshot | None
    selected_name: str | None = None
    ignores_logs: bool = False


@dataclass(frozen=True)
class RecoveryPlan:
    """``snapshot`` is the state of ``selection``, and ``parent`` describes it for the next epoch.

    ``reports`` and the ``logs`` of this cluster are by node name. ``has_later_archive`` means that the
    cluster's archive has changes that ``snapshot`` lacks. ``revocations`` has later records of the
    federations, their tokens and the operators, whose segment the archive has not received. ``lost_urls`` are
    those of ``--assume-lost``.
    """

    snapshot: Snapshot
    parent: Ancestor
    reports: Mapping[str, DiskReport]
    logs: Mapping[str, LogSummary]
    selection: Selection
    ignores_logs: bool
    has_later_archive: bool
    revocations: Snapshot | None = None
    lost_urls: frozenset[str] = frozenset()

    @property
    def is_complete(self) -> bool:
        """Whether ``snapshot`` has every confirmed commit."""
        return self.parent.is_complete

    @property
    def missing_logs(self) -> frozenset[str]:
        return self.selection.missing_logs

    @property
    def required_log_count(self) -> int:
        return self.selection.required_log_count

    @property
    def has_archive(self) -> bool:
        return ARCHIVE_KEY.path in self.snapshot.entries

    def list_unreached_names(self) -> tuple[str, ...]:
        """Return the other nodes that have run, if the recovery has reached only one node."""
        names = [node.name for node in self.list_nodes() if node.may_have_replicas]
        unreached_names = tuple(name for name in names if name not in self.reports)
        return unreached_names if len(names) - len(unreached_names) < 2 else ()

    def list_silent_nodes(self) -> list[NodeRecord]:
        """Return the members that have not answered, and that the operator does not assume lost."""
        return [
            node
            for node in self.list_nodes()
            if node.is_member
            and node.name not in self.reports
            and self.lost_urls.isdisjoint((node.etcd_url, node.candidate_url))
        ]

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


async def plan_recovery(config: NodeConfig, request: RecoveryRequest) -> RecoveryPlan:
    """Raise ``ConflictError("sources_diverged")`` if only the operator can select the source."""
    base_sources = [_describe_snapshot(config, request.base_kind, request.base)] if request.base else []
    selected_name = request.base_kind if request.ignores_logs else request.selected_name
    deadline = time.monotonic() + (_STARTUP_TIMEOUT_SECONDS if config.metadata.backend == "etcd" else 0)
    async with aclosing(LogCollector(config)) as collector:
        while True:
            await collector.collect_reports(node for source in base_sources for node in source.nodes)
            logs = _select_logs(collector.reports, request.base, request.ignores_logs)
            sources = [*base_sources, *(_describe_log(config, name, log) for name, log in logs.items())]
            is_available = any(selected_name in (None, source.name) for source in sources)
            result = select_source(sources, selected_name) if is_available else None
            is_proven = isinstance(result, Selection) and result.is_complete and not selected_name
            node_names = {node.name for source in sources for node in source.nodes if node.is_member}
            if is_proven or node_names <= collector.reports.keys() or time.monotonic() > deadline:
                break
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        selection = _require_selection(config, result, sources, selected_name)
        source = selection.source
        snapshot = await collector.fetch_snapshot(source.node_name) if source.kind == "log" else request.base
    assert snapshot is not None
    digest = source.state.digest or compute_digest(snapshot)
    is_outdated = request.base_kind != "archive" and await has_later_archive(snapshot, digest)
    marks = (report.mark for report in collector.reports.values() if report.mark)
    if selection.is_complete and (is_outdated or any(mark.is_later_than(snapshot) for mark in marks)):
        selection = selection.reject_proof()
    if request.ignores_logs:  # The logs that it discards still end the suspension of the operators.
        original_names = {name for name, log in logs.items() if log.is_original}
        is_superseded = any(log.superseding_epoch > snapshot.epoch.number for log in logs.values())
        selection = replace(
            selection,
            missing_logs=frozenset(node.name for node in source.nodes if node.is_member) - original_names,
            required_log_count=1 if is_superseded else source.required_log_count,
        )
    parent = Ancestor(
        number=snapshot.epoch.number,
        revision=snapshot.revision,
        digest=digest,
        is_complete=selection.is_complete and not request.ignores_logs,
    )
    return RecoveryPlan(
        snapshot, parent, collector.reports, logs, selection, request.ignores_logs, is_outdated
    )


def _describe_snapshot(config: NodeConfig, kind: SourceKind, snapshot: Snapshot) -> Source:
    nodes = snapshot.list_records(NODE_PREFIX, NodeRecord)
    return Source(kind, StateSummary.from_snapshot(snapshot), nodes, get_required_log_count(config, nodes))


def _describe_log(config: NodeConfig, node_name: str, log: LogSummary) -> Source:
    epoch = log.epoch or Epoch(cluster_id=log.cluster_id, number=log.position[0])
    version_numbers = collect_version_numbers(log.federations)
    return Source(
        kind="log",
        state=StateSummary(
            epoch, log.position[1], log.time, log.audit_keys, version_numbers, page_time=log.page_time
        ),
        nodes=log.nodes,
        required_log_count=get_required_log_count(config, log.nodes),
        node_name=node_name,
        is_original=log.is_original,
        superseding_epoch=log.superseding_epoch,
    )


def _require_selection(
    config: NodeConfig,
    result: Selection | Divergence | None,
    sources: list[Source],
    selected_name: str | None,
) -> Selection:
    if not sources:
        raise NotFoundError(
            "no_commit_log",
            f"Node {config.name} has no intact commit log. Use another node, or pass a backup file.",
        )
    if result is None:
        names = ", ".join(sorted(source.name for source in sources))
        message = f"--continue-from is {selected_name!r}; expected one of the sources {names}."
        raise InvalidInputError("invalid_arguments", message)
    if isinstance(result, Divergence):
        raise ConflictError(
            "sources_diverged",
            "These sources belong to different histories: "
            f"{'; '.join(map(_format_source, result.branches))}. Run the command again with "
            f"{' or '.join(f'`--continue-from {source.name}`' for source in result.branches)}. "
            "That discards the changes of the others, and suspends all tokens.",
        )
    return result


def _format_source(source: Source) -> str:
    def format_time(seconds: float) -> str:
        return f"{datetime.fromtimestamp(seconds, UTC):%F %T} UTC"

    state = source.state
    details = [f"as of {format_time(state.time)}" if state.time else "of an earlier release"]
    if state.epoch.number:
        details.append(f"continuing the recovery of {format_time(state.epoch.number / 1000)}")
    return f"{source.name} ({', '.join(details)})"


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
