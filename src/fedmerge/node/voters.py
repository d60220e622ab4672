"""The coordinator replaces failed voters and spreads them over the zones.

It only changes node records. The nodes' etcd supervisors then add and remove the members.
"""

import asyncio
import time
from collections.abc import Collection, Sequence
from contextlib import suppress

from yarl import URL

from fedmerge.concurrency import repeat_step
from fedmerge.membership.features import is_upgraded
from fedmerge.membership.records import NODE_PREFIX, NodeRecord, build_record_writes, decode_records
from fedmerge.membership.transitions import MIN_VOTER_COUNT
from fedmerge.membership.voters import VoterChange, plan_voter_change
from fedmerge.metadata.store import PrefixUnchanged
from fedmerge.metadata.transactions import StoreTransaction
from fedmerge.node.config import ADMISSION_PORT_OFFSET, EtcdConfig
from fedmerge.node.context import NodeContext

_CHECK_INTERVAL_SECONDS = 1.0
_CONNECT_TIMEOUT_SECONDS = 2.0
# The longer timeout applies to a node that answers, since it may be copying etcd's database, and to a
# demotion that leaves two voters, since the loss of either disk then needs a forced quorum.
_LONG_TIMEOUT_FACTOR = 5


async def maintain_voters(node: NodeContext) -> None:
    if isinstance(node.config.metadata, EtcdConfig):
        planner = _VoterPlanner(node, node.config.metadata.voter_timeout_seconds)
        await repeat_step(planner.change_voters, _CHECK_INTERVAL_SECONDS)


async def is_change_pending(node: NodeContext, nodes: Sequence[NodeRecord]) -> bool:
    """Return whether the coordinator will change the voters once all of them vote."""
    names = _select_available_names(node) | {record.name for record in nodes if record.is_voter}
    return _may_change_voters(node, nodes) and await _plan_change(nodes, names, set()) is not None


class _VoterPlanner:
    def __init__(self, node: NodeContext, timeout_seconds: float) -> None:
        self._node = node
        self._timeout_seconds = timeout_seconds
        self._long_timeout_seconds = _LONG_TIMEOUT_FACTOR * timeout_seconds
        self._failure_times: dict[str, float] = {}
        self._retry_times: dict[str, float] = {}  # By process id, for a running node whose member failed.

    async def change_voters(self) -> None:
        membership, now = self._node.membership, time.monotonic()
        self._retry_times = {
            key: retry_time for key, retry_time in self._retry_times.items() if retry_time > now
        }
        nodes, available_names = (
            membership.list_nodes(),
            _select_available_names(self._node, self._retry_times),
        )
        self._failure_times = {
            record.name: self._failure_times.get(record.name, now)
            for record in nodes
            if record.is_voter and record.disk_id and record.name not in available_names
        }
        durations = {name: now - failure_time for name, failure_time in self._failure_times.items()}
        failed_names = {
            name
            for name, seconds in durations.items()
            if seconds > (self._long_timeout_seconds if membership.is_live(name) else self._timeout_seconds)
        }
        min_count = MIN_VOTER_COUNT - (max(durations.values(), default=0) > self._long_timeout_seconds)
        if not _may_change_voters(self._node, nodes):
            return
        if await _plan_change(nodes, available_names, failed_names, min_count) is None:
            return
        # Heartbeats are only a hint: a member can vote while its node is silent, or not yet although it runs.
        voters = {record.etcd_url: record.name for record in nodes if record.is_voter and record.etcd_url}
        async with self._node.config.create_etcd_gateway() as gateway:
            voting_names = {voters[url] for url in await gateway.find_current_members(list(voters))}
        available_names = available_names.difference(voters.values()) | voting_names
        failed_names -= voting_names
        if change := await _plan_change(nodes, available_names, failed_names, min_count):
            await self._commit_change(nodes, change, failed_names)

    async def _commit_change(
        self, nodes: Sequence[NodeRecord], change: VoterChange, failed_names: set[str]
    ) -> None:
        has_failed = change.demoted is not None and change.demoted.name in failed_names

        async def prepare(transaction: StoreTransaction) -> None:
            listing = await self._node.repository.store.list_prefix(NODE_PREFIX)
            if decode_records(listing) != nodes:
                return
            transaction.include_operations([PrefixUnchanged(NODE_PREFIX, listing.revision)], [])
            for action, record in (("voter_promoted", change.promoted), ("voter_demoted", change.demoted)):
                if record is not None:
                    transaction.include_operations([], build_record_writes(record.toggle_vote()))
                    reason = "voter_failed" if has_failed else "distribution"
                    transaction.add_audit_entry(action, None, node=record.name, reason=reason)

        await self._node.repository.run_transaction(prepare)
        heartbeat = self._node.membership.get_heartbeat(change.demoted.name) if change.demoted else None
        if heartbeat and has_failed:
            self._retry_times[heartbeat.process_id] = time.monotonic() + self._long_timeout_seconds
        await self._node.membership.refresh()


def _select_available_names(node: NodeContext, excluded_process_ids: Collection[str] = ()) -> set[str]:
    return {
        record.name
        for record in node.membership.list_nodes()
        if (heartbeat := node.membership.get_heartbeat(record.name))
        and not (heartbeat.is_voter_failing if record.is_voter else heartbeat.is_disk_failing)
        and heartbeat.process_id not in excluded_process_ids
    }


def _may_change_voters(node: NodeContext, nodes: Sequence[NodeRecord]) -> bool:
    """At the first start, the voters register one after the other."""
    if not isinstance(node.config.metadata, EtcdConfig) or not is_upgraded(nodes):
        return False
    with suppress(OSError):
        recorded_urls = {record.etcd_url or record.candidate_url for record in nodes}
        return recorded_urls >= set(node.config.load_voter_list().voters)
    return False


async def _plan_change(
    nodes: Sequence[NodeRecord],
    available_names: set[str],
    failed_names: set[str],
    min_voter_count: int = MIN_VOTER_COUNT,
) -> VoterChange | None:
    """Skip each spare whose admission port is closed, as without etcd or behind a firewall."""
    while (change := plan_voter_change(nodes, available_names, failed_names, min_voter_count)) is not None:
        if change.promoted is None or await _is_admission_port_open(change.promoted):
            return change
        available_names = available_names - {change.promoted.name}
    return None


async def _is_admission_port_open(spare: NodeRecord) -> bool:
    url = URL(str(spare.candidate_url))
    with suppress(OSError):
        async with asyncio.timeout(_CONNECT_TIMEOUT_SECONDS):
            _, writer = await asyncio.open_connection(url.host, (url.port or 0) + ADMISSION_PORT_OFFSET)
        writer.close()
        return True
    return False
