"""The steps by which a node becomes a new etcd member: first a learner, and then a voter."""

import logging
import shutil
import time
from contextlib import suppress
from datetime import UTC, datetime

import aiohttp

from fedmerge.cluster.etcd.members import MemberClient
from fedmerge.cluster.etcd.process import (
    build_command,
    build_private_command,
    derive_peer_url,
    get_member_directory,
    run_member,
)
from fedmerge.cluster.etcd.voter_api import create_session
from fedmerge.errors import FedmergeError
from fedmerge.formats.files import sync_directory, write_file_durably
from fedmerge.node.config import NodeConfig

logger = logging.getLogger(__name__)

_LEARNER_START_TIMEOUT_SECONDS = 10.0


class Joiner:
    def __init__(self, config: NodeConfig, client: MemberClient) -> None:
        assert config.candidate_url is not None
        self._config = config
        self._url = config.candidate_url
        self._client = client
        # Exists from before the log is replaced until the promotion.
        self._marker_path = config.data_directory / "etcd-joining"
        self._learner_deadlines: dict[str, float] = {}

    @property
    def is_joining(self) -> bool:
        return self._marker_path.exists()

    def mark_joining(self) -> None:
        write_file_durably(self._marker_path, b"")

    def unmark_joining(self) -> None:
        self._marker_path.unlink(missing_ok=True)
        sync_directory(self._marker_path.parent)

    async def run_trial_member(self) -> None:
        """Raise unless etcd commits a write with this node's ports and an empty directory on its disk."""
        directory = self._config.data_directory / "etcd-trial"
        command, url = build_private_command(self._config, directory)
        shutil.rmtree(directory, ignore_errors=True)
        try:
            async with run_member(command) as process:
                await self._client.wait_for_quorum(url, process)
                process.kill()
        finally:
            shutil.rmtree(directory, ignore_errors=True)

    def reset_member_directory(self, keeps_copy: bool) -> None:
        """Leave the directory empty. With ``keeps_copy``, its content stays until the operator deletes it."""
        directory = get_member_directory(self._config)
        if keeps_copy and any(directory.glob("*")):
            copy_path = directory.with_name(f"etcd-replaced-{datetime.now(UTC):%Y%m%dT%H%M%S.%f}")
            directory.rename(copy_path)
            logger.warning("Moved the previous etcd log to %s", copy_path)
        elif directory.exists():
            shutil.rmtree(directory)
        directory.mkdir(mode=0o700)
        sync_directory(directory.parent)

    async def add_learner(self, quorum_url: str) -> list[str]:
        """Return the command that starts the learner."""
        await self._remove_abandoned_learners(quorum_url)
        await self._client.add_learner(quorum_url, self._url)
        urls = tuple(member.url for member in await self._client.list_members(quorum_url))
        return build_command(self._config, urls, is_new_cluster=False)

    async def request_promotion(self) -> None:
        member_id, _ = await self._client.get_status(self._url)
        other_urls = [url for url in self._config.load_voter_list().voters if url != self._url]
        if quorum_url := await self._client.find_quorum(other_urls):
            # The leader refuses while the learner lags, and after an earlier attempt has succeeded.
            with suppress(FedmergeError):
                await self._client.promote_learner(quorum_url, member_id)

    async def _remove_abandoned_learners(self, quorum_url: str) -> None:
        """etcd allows one learner at a time, so one whose process does not run would block all others."""
        for member in await self._client.list_members(quorum_url):
            if member.is_learner:
                now = time.monotonic()
                self._learner_deadlines.setdefault(member.member_id, now + _LEARNER_START_TIMEOUT_SECONDS)
                if now > self._learner_deadlines[member.member_id] and not await self._is_running(member.url):
                    await self._client.remove_member(quorum_url, member.member_id)

    async def _is_running(self, url: str) -> bool:
        """Ask the peer port, because etcd serves its client port only after it has caught up."""
        with suppress(aiohttp.ClientError, OSError):
            async with (
                create_session(self._config) as session,
                session.get(derive_peer_url(url) + "/version") as response,
            ):
                return response.ok
        return False
