"""etcd's member list, and changes to it."""

import asyncio
import base64
from collections.abc import Sequence
from dataclasses import dataclass

from fedmerge.cluster.etcd.process import derive_client_url, derive_peer_url
from fedmerge.concurrency import cancel_tasks
from fedmerge.errors import FedmergeError
from fedmerge.metadata.etcd import INTERNAL_PREFIX
from fedmerge.metadata.etcd_gateway import EtcdGateway

_POLL_INTERVAL_SECONDS = 0.1
_BARRIER_KEY = base64.b64encode(f"{INTERNAL_PREFIX}barrier".encode()).decode()


@dataclass(frozen=True)
class EtcdMember:
    member_id: str
    url: str
    is_learner: bool


class MemberClient:
    """Each method sends its requests to the one member at ``url``."""

    def __init__(self, gateway: EtcdGateway) -> None:
        self.gateway = gateway

    async def write_barrier(self, url: str) -> int:
        """Commit an entry, and return its term. A quorum then holds every earlier write.

        The entry is a deletion, because etcd refuses a put once its database has exceeded the quota.
        """
        response = await self.gateway.call_member(url, "/v3/kv/deleterange", {"key": _BARRIER_KEY})
        return int(response["header"]["raft_term"])

    async def get_status(self, url: str) -> tuple[str, int]:
        """Return the member's id and the index of the last entry that it applied."""
        status = await self.gateway.call_member(url, "/v3/maintenance/status", {})
        return status["header"]["member_id"], int(status.get("raftAppliedIndex", 0))

    async def wait_for_quorum(self, url: str, process: asyncio.subprocess.Process) -> None:
        """Raise ``etcd_failed`` if ``process``, the member at ``url``, exits before it commits a write."""
        while not await self.find_quorum([url]):
            if process.returncode is not None:
                raise FedmergeError("etcd_failed", f"etcd exited with status {process.returncode}.")
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    async def list_members(self, url: str) -> list[EtcdMember]:
        """etcd 3.4 answers from local state, so the list is current only after a barrier or a read."""
        response = await self.gateway.call_member(url, "/v3/cluster/member/list", {})
        return [
            EtcdMember(member["ID"], derive_client_url(member["peerURLs"][0]), member.get("isLearner", False))
            for member in response["members"]
        ]

    async def add_learner(self, url: str, learner_url: str) -> str:
        request = {"peerURLs": [derive_peer_url(learner_url)], "isLearner": True}
        response = await self.gateway.call_member(url, "/v3/cluster/member/add", request)
        return str(response["member"]["ID"])

    async def promote_learner(self, url: str, member_id: str) -> None:
        await self.gateway.call_member(url, "/v3/cluster/member/promote", {"ID": member_id})

    async def remove_member(self, url: str, member_id: str) -> None:
        await self.gateway.call_member(url, "/v3/cluster/member/remove", {"ID": member_id})

    async def find_quorum(self, urls: Sequence[str]) -> str | None:
        """Write a barrier through one of ``urls`` and return it, or ``None`` if none has a quorum."""
        attempts = {asyncio.create_task(self.write_barrier(url)): url for url in urls}
        try:
            pending = set(attempts)
            while pending:
                finished, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                for attempt in finished:
                    if attempt.exception() is None:
                        return attempts[attempt]
            return None
        finally:
            await cancel_tasks(attempts)
