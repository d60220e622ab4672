"""Removes the etcd members whose nodes are no longer voters: retired, demoted or without a record."""

import logging
import time
from collections.abc import Sequence

from fedmerge.cluster.etcd.members import EtcdMember, MemberClient
from fedmerge.membership.records import NodeRecord
from fedmerge.membership.transitions import MIN_VOTER_COUNT

logger = logging.getLogger(__name__)


class MemberRemover:
    """Every node runs one. A member without a record gets ``timeout_seconds`` to register."""

    def __init__(self, client: MemberClient, timeout_seconds: float) -> None:
        self._client = client
        self._timeout_seconds = timeout_seconds
        self._deadlines: dict[str, float] = {}

    async def remove_surplus_member(self, members: Sequence[EtcdMember], nodes: Sequence[NodeRecord]) -> None:
        """Remove at most one of ``members``. A working one stays until its replacement votes."""
        voters = [node for node in nodes if node.is_voter]
        spare_urls = {node.candidate_url for node in nodes if node.is_member}
        recorded_urls = {node.etcd_url or node.candidate_url for node in nodes}
        for member in members:
            if any(voter.etcd_url == member.url for voter in voters):
                continue
            if member.url not in recorded_urls and not self._has_timed_out(member):
                continue
            remaining = [other.url for other in members if other != member and not other.is_learner]
            current_urls = await self._client.gateway.find_current_members(remaining)
            if 2 * len(current_urls) <= len(remaining):
                continue  # The member may still be running, and be needed for the quorum.
            is_retired = member.url in recorded_urls - spare_urls
            is_replaced = (
                member.url in spare_urls
                and len(remaining) >= MIN_VOTER_COUNT
                and all(voter.etcd_url in current_urls for voter in voters if voter.disk_id)
            )
            if is_retired or is_replaced or not await self._client.gateway.find_current_members([member.url]):
                logger.info("Removing the etcd member %s, whose node is no longer a voter", member.url)
                successor = next(other for other in members if other.url == current_urls[0])
                await self._client.gateway.transfer_leadership(member.url, successor.url)
                await self._client.remove_member(successor.url, member.member_id)
                return

    def _has_timed_out(self, member: EtcdMember) -> bool:
        now = time.monotonic()
        return now > self._deadlines.setdefault(member.member_id, now + self._timeout_seconds)
