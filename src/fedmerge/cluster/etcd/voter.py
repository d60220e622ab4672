"""Runs a voter's etcd member, which starts only when its vote cannot erase an acknowledged write.

* If the other voters have a quorum, a barrier write through them makes this disk's content irrelevant. The
  member resumes; or, if its disk is empty or etcd refuses it, is removed and rejoins as an empty learner.
* Otherwise ``admission.decide_admission`` compares the logs of all voters. A voter that cannot read its log
  gives no report, so none starts: that log may hold the only copy of a write.
"""

import asyncio
import logging
import shutil
import uuid
from collections.abc import Collection
from contextlib import suppress
from typing import NoReturn

import aiohttp
from aiohttp import web
from yarl import URL

from fedmerge.cluster.etcd.admission import Decision, VoterReport, decide_admission, select_voters
from fedmerge.cluster.etcd.members import MemberClient
from fedmerge.cluster.etcd.process import (
    build_command,
    build_resume_command,
    derive_admission_url,
    get_member_directory,
    run_member,
)
from fedmerge.cluster.etcd.voter_api import REQUEST_TIMEOUT_SECONDS, create_session
from fedmerge.cluster.etcd.voter_list import VoterListUpdater
from fedmerge.cluster.etcd.wal import read_log_position
from fedmerge.errors import FedmergeError, IntegrityError
from fedmerge.formats.files import sync_directory, write_file_durably
from fedmerge.membership.records import NodeRetiredError, check_not_retired
from fedmerge.metadata.store import MetadataStore
from fedmerge.node.config import NodeConfig

logger = logging.getLogger(__name__)

_REPORT_PATH = "/report"
_RETRY_DELAY_SECONDS = 0.2
_RESTART_DELAY_SECONDS = 0.5


class Voter:
    """``lost_urls`` are voters that the operator asserts to have lost their disks; they count as empty."""

    def __init__(
        self,
        config: NodeConfig,
        client: MemberClient,
        store: MetadataStore,
        voter_list_updater: VoterListUpdater,
        lost_urls: Collection[str],
    ) -> None:
        assert config.etcd_url is not None
        self._config = config
        self._url = config.etcd_url
        self._client = client
        self._store = store
        self._voter_list_updater = voter_list_updater
        self._lost_urls = lost_urls
        self._directory = get_member_directory(config)
        # Exists from before a rejoin deletes the log until the promotion. That log cannot win an election.
        self._joining_marker = config.data_directory / "etcd-joining"
        self._report = VoterReport(
            run_id="", is_running=False, position=None, voter_list=config.load_voter_list()
        )
        self._is_reporting = False
        self._is_log_refused = False
        self._last_wait_reason = ""

    def create_route(self) -> web.RouteDef:
        return web.get(_REPORT_PATH, self._handle_report)

    async def supervise_member(self) -> NoReturn:
        while True:
            await self._run_member(await self._wait_for_admission())
            await asyncio.sleep(_RESTART_DELAY_SECONDS)

    async def _handle_report(self, request: web.Request) -> web.Response:
        if not self._is_reporting:
            raise web.HTTPServiceUnavailable
        return web.json_response(text=self._get_report().model_dump_json())

    def _get_report(self) -> VoterReport:
        is_running = self._report.is_running and not self._joining_marker.exists()
        return self._report.model_copy(
            update={"voter_list": self._config.load_voter_list(), "is_running": is_running}
        )

    async def _wait_for_admission(self) -> list[str]:
        """Return the command that starts the member, once that is safe."""
        try:
            position = None if self._joining_marker.exists() else read_log_position(self._directory)
            self._is_reporting = True
        except IntegrityError as error:
            logger.error("%s This voter waits for a quorum of the others. [%s]", error, error.code)
            position = None
        self._report = self._report.model_copy(
            update={"run_id": uuid.uuid4().hex, "is_running": False, "position": position}
        )
        async with create_session(self._config) as session:
            while True:
                try:
                    if command := await self._try_admission(await self._collect_reports(session)):
                        return command
                except NodeRetiredError:
                    raise
                except (FedmergeError, OSError) as error:
                    self._log_wait(str(error))
                await asyncio.sleep(_RETRY_DELAY_SECONDS)

    async def _collect_reports(self, session: aiohttp.ClientSession) -> dict[str, VoterReport]:
        reports = {self._url: self._get_report()}

        async def fetch_report(url: str) -> None:
            try:
                async with session.get(
                    derive_admission_url(url) + _REPORT_PATH, raise_for_status=True
                ) as answer:
                    reports[url] = VoterReport.model_validate_json(await answer.read())
            except (aiohttp.ClientError, OSError):
                if url in self._lost_urls:
                    voter_list = reports[self._url].voter_list
                    reports[url] = VoterReport(
                        run_id="", is_running=False, position=None, voter_list=voter_list
                    )

        asked_urls = {self._url}
        while new_urls := set(select_voters(reports)) - asked_urls:
            asked_urls |= new_urls
            await asyncio.gather(*map(fetch_report, new_urls))
        return reports

    async def _try_admission(self, reports: dict[str, VoterReport]) -> list[str] | None:
        voters = select_voters(reports)
        decision = decide_admission(self._url, reports) if self._is_reporting else Decision.WAIT
        if decision is Decision.BOOTSTRAP:
            logger.info("All %d voters are empty; creating the etcd cluster", len(voters))
            # Only a run that saw every voter empty lists the runs: one that is empty later may have voted.
            if all(report.is_empty for report in reports.values()):
                run_ids = frozenset(report.run_id for report in reports.values())
                self._report = self._report.model_copy(update={"bootstrap_run_ids": run_ids})
            self._clear_member_directory()
            self._unmark_joining()
            return build_command(self._config, voters, is_new_cluster=True)
        if decision is Decision.RESUME:
            logger.info("Resuming the etcd member after comparing the logs of all %d voters", len(voters))
            return build_resume_command(self._config)
        running_urls = [url for url, report in reports.items() if report.is_running]
        if quorum_url := await self._client.find_quorum(running_urls):
            return await self._join_quorum(quorum_url)
        missing_urls = ", ".join(sorted(set(voters) - reports.keys()))
        self._log_wait(f"no quorum, and no report from {missing_urls}" if missing_urls else "no quorum yet")
        return None

    async def _join_quorum(self, quorum_url: str) -> list[str]:
        members = await self._voter_list_updater.refresh(quorum_url)
        await check_not_retired(self._store, self._config.name, self._config.tls.read_serial())
        own_member = next((member for member in members if member.url == self._url), None)
        if own_member and not own_member.is_learner and self._report.position and not self._is_log_refused:
            logger.info("Resuming the etcd member after a barrier write through the other voters")
            return build_resume_command(self._config)
        logger.warning("The etcd log is absent, unreadable or outdated; rejoining as a new member")
        # The removal commits first, so a quorum of the others holds everything that is deleted.
        if own_member:
            await self._client.remove_member(quorum_url, own_member.member_id)
        self._report = self._report.model_copy(update={"position": None})
        write_file_durably(self._joining_marker, b"")
        self._clear_member_directory()
        await self._remove_abandoned_learners(quorum_url)
        await self._client.add_learner(quorum_url, self._url)
        urls = tuple(member.url for member in await self._client.list_members(quorum_url))
        return build_command(self._config, urls, is_new_cluster=False)

    async def _remove_abandoned_learners(self, quorum_url: str) -> None:
        """etcd allows one learner at a time, so one whose node died while joining would block all others."""
        for member in await self._client.list_members(quorum_url):
            if member.is_learner and not await _is_listening(derive_admission_url(member.url)):
                await self._client.remove_member(quorum_url, member.member_id)

    async def _run_member(self, command: list[str]) -> None:
        self._report = self._report.model_copy(update={"is_running": True})
        self._is_reporting = True
        self._last_wait_reason = ""
        async with run_member(command) as process:
            startup_task = asyncio.create_task(self._wait_until_current())
            try:
                exit_code = await process.wait()
                # etcd panics if the leader knows of entries that the log lacks, and exits if it was removed.
                self._is_log_refused = not startup_task.done() and exit_code >= 0
                logger.warning("The etcd member exited with status %d", exit_code)
            finally:
                self._is_reporting = False
                startup_task.cancel()

    async def _wait_until_current(self) -> None:
        while True:
            with suppress(FedmergeError, OSError):
                if self._joining_marker.exists():
                    await self._request_promotion()
                await self._voter_list_updater.refresh(self._url)
                self._unmark_joining()
                logger.info("The etcd member is a current voter")
                return
            await asyncio.sleep(_RETRY_DELAY_SECONDS)

    async def _request_promotion(self) -> None:
        member_id, _ = await self._client.get_status(self._url)
        other_urls = [url for url in self._config.load_voter_list().voters if url != self._url]
        if quorum_url := await self._client.find_quorum(other_urls):
            # The leader refuses while the learner lags, and after an earlier attempt has succeeded.
            with suppress(FedmergeError):
                await self._client.promote_learner(quorum_url, member_id)

    def _clear_member_directory(self) -> None:
        if self._directory.exists():
            shutil.rmtree(self._directory)
        self._directory.mkdir(mode=0o700)
        sync_directory(self._directory.parent)

    def _unmark_joining(self) -> None:
        self._joining_marker.unlink(missing_ok=True)
        sync_directory(self._joining_marker.parent)

    def _log_wait(self, reason: str) -> None:
        if reason != self._last_wait_reason:
            logger.warning("The etcd member is not admitted yet: %s", reason)
            self._last_wait_reason = reason


async def _is_listening(url: str) -> bool:
    try:
        async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
            _, writer = await asyncio.open_connection(URL(url).host, URL(url).port)
    except OSError:
        return False
    writer.close()
    return True
