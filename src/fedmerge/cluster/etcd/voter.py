"""Runs a voter's etcd member, which starts only when its vote cannot erase an acknowledged write.

* If the other voters have a quorum, a barrier write through them makes this disk's content irrelevant. The
  member resumes; or, if its log is absent or unusable, is removed and rejoins as an empty learner.
* Otherwise ``admission.decide_admission`` compares the logs of all voters. A voter that cannot read its log
  gives no report, so none starts: that log may hold the only copy of a write.

A *spare* runs no member until its record makes it a voter. It reports too, because with an empty disk it
cannot know whether it is one.
"""

import asyncio
import logging
import uuid
from collections.abc import Collection
from contextlib import suppress
from typing import NoReturn

import aiohttp
from aiohttp import web

from fedmerge.cluster.etcd import crl, forced_start, permit
from fedmerge.cluster.etcd.admission import (
    ClusterCreation,
    VoterReport,
    can_resume,
    find_creation,
    find_latest_term,
    list_required_urls,
    may_resume_without_quorum,
)
from fedmerge.cluster.etcd.announcements import record_caller
from fedmerge.cluster.etcd.consistency import wait_for_damage
from fedmerge.cluster.etcd.joining import Joiner
from fedmerge.cluster.etcd.known_voters import select_member_urls
from fedmerge.cluster.etcd.leader_watchdog import CHECK_INTERVAL_SECONDS, LeaderWatchdog
from fedmerge.cluster.etcd.log_membership import LogReader
from fedmerge.cluster.etcd.members import EtcdMember, MemberClient
from fedmerge.cluster.etcd.process import (
    build_command,
    build_resume_command,
    get_member_directory,
    run_member,
)
from fedmerge.cluster.etcd.voter_api import CREATION_PATH, REPORT_PATH, create_session, fetch_report
from fedmerge.cluster.etcd.voter_list import VoterListUpdater
from fedmerge.cluster.etcd.wal import spend_votes
from fedmerge.concurrency import cancel_tasks, repeat_step
from fedmerge.errors import ConflictError, FedmergeError, IntegrityError
from fedmerge.membership.records import NodeRetiredError, check_not_retired
from fedmerge.metadata.store import MetadataStore
from fedmerge.node.config import NodeConfig, VoterList

logger = logging.getLogger(__name__)

_LEADER_CHECK_TIMEOUT_SECONDS = 1.0
_LOG_READ_TIMEOUT_SECONDS = 60.0
_RETRY_DELAY_SECONDS = 0.2
_RESTART_DELAY_SECONDS = 0.5
_SPARE_INTERVAL_SECONDS = 1.0
_BOOTSTRAP_TERM = 1  # The term of the entries that list the first voters. Every write has a higher one.


class ForeignClusterError(ConflictError):
    def __init__(self, config: NodeConfig, quorum_url: str) -> None:
        super().__init__(
            "etcd_cluster_differs",
            f"The voter {quorum_url} has another etcd history than {get_member_directory(config)}, "
            "which may hold the only copy of the metadata. To keep it, stop all nodes and run "
            "`fedmerge cluster force-quorum` here. To join the other cluster, move that directory away.",
        )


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
        assert config.candidate_url is not None
        self._config = config
        self._url = config.candidate_url
        self._client = client
        self._store = store
        self._voter_list_updater = voter_list_updater
        self._known_voters = voter_list_updater.known_voters
        self._lost_urls = lost_urls
        self._joiner = Joiner(config, client)
        self._log_reader = LogReader(get_member_directory(config))
        self._report = VoterReport(
            run_id="",
            is_running=False,
            position=None,
            voter_list=config.load_voter_list(),
            lost_urls=frozenset(lost_urls),
            serial=config.tls.read_serial(),
        )
        self._is_reporting = False
        self._was_current = False  # The running member has served a linearizable read.
        self._is_known_to_voters = self._joiner.is_joining
        self._has_start_failed = False
        self._is_damaged = False  # The last run ended because its database differed from the others'.
        self._has_passed_trial = False  # Between two failed starts, etcd ran with an empty directory.
        self._last_wait_reason = ""

    @property
    def _is_spare(self) -> bool:
        return not self._voter_list_updater.is_voter and self._is_reporting and self._report.is_empty

    def create_routes(self) -> list[web.RouteDef]:
        return [
            web.get(REPORT_PATH, self._handle_report),
            web.post(CREATION_PATH, self._handle_creation),
        ]

    async def supervise_member(self) -> NoReturn:
        while True:
            await self._run_member(await self._wait_for_admission())
            await asyncio.sleep(_RESTART_DELAY_SECONDS)

    async def _handle_creation(self, request: web.Request) -> web.Response:
        creation = ClusterCreation.parse_document(await request.read(), "invalid_request", "The creation")
        if not self._is_reporting or not self._report.is_empty:
            raise web.HTTPConflict
        self._adopt_creation(creation)
        return web.Response(status=204)

    def _adopt_creation(self, creation: ClusterCreation) -> None:
        if creation == self._report.creation:
            return
        if creation.is_restore:
            serials = crl.read_revoked_serials(self._config) | creation.revoked_serials
            crl.update_revoked_serials(self._config, serials)
            self._known_voters.replace_urls(creation.run_ids, self._lost_urls)
            self._config.save_voter_list(VoterList(voters=tuple(sorted(creation.run_ids))))
            permit.unmark_founder(self._config)
        else:
            permit.mark_founder(self._config)
        self._report = self._get_report(creation=creation)

    async def _handle_report(self, request: web.Request) -> web.Response:
        record_caller(self._voter_list_updater, request)
        reads_log = "reads_log" in request.query
        report = await self._describe_member(reads_log) if self._report.is_running else self._get_report()
        if not self._is_reporting or report.run_id != self._report.run_id:
            raise web.HTTPServiceUnavailable
        return web.json_response(text=report.model_dump_json())

    async def _describe_member(self, reads_log: bool) -> VoterReport:
        """Read the running member's log only if it has no leader, or with ``reads_log``."""
        if self._was_current and not reads_log:
            with suppress(FedmergeError):
                with suppress(TimeoutError):  # A member without a leader refuses at once.
                    async with asyncio.timeout(_LEADER_CHECK_TIMEOUT_SECONDS):
                        await self._client.gateway.confirm_current(self._url)
                return self._get_report(has_leader=True)
        position, membership = await self._log_reader.read_state() or (None, None)
        is_running = position is not None or not self._joiner.is_joining
        return self._get_report(position=position, membership=membership, is_running=is_running)

    def _get_report(self, **changes: object) -> VoterReport:
        state = {
            "voter_list": self._config.load_voter_list(),
            "known_voters": self._known_voters.get_change_counts(),
            "has_permit": permit.has_permit(self._config),
            "is_spare": self._is_spare,
        }
        return self._report.model_copy(update=state | changes)

    async def _wait_for_admission(self) -> list[str]:
        """Return the command that starts the member, once that is safe."""
        try:
            position, membership = await self._log_reader.read_state(uses_cache=False) or (None, None)
            self._is_reporting = True
        except IntegrityError as error:
            logger.error("%s This voter waits for a quorum of the others. [%s]", error, error.code)
            position, membership = None, None
        self._report = self._get_report(
            run_id=uuid.uuid4().hex, is_running=False, position=position, membership=membership, creation=None
        )
        async with create_session(self._config) as session:
            while True:
                if self._is_spare:
                    await asyncio.sleep(_SPARE_INTERVAL_SECONDS)
                    if self._voter_list_updater.is_connected and self._is_spare:
                        continue
                try:
                    if command := await self._try_admission(await self._collect_reports(session)):
                        return command
                except (NodeRetiredError, ForeignClusterError):
                    raise
                except (FedmergeError, OSError, aiohttp.ClientError) as error:
                    self._log_wait(str(error))
                await asyncio.sleep(_RETRY_DELAY_SECONDS)

    async def _collect_reports(self, session: aiohttp.ClientSession) -> dict[str, VoterReport]:
        own_report = self._get_report()
        reports = {self._url: own_report}

        async def add_report(url: str) -> None:
            try:
                reports[url] = await self._fetch_report(session, url)
            except (aiohttp.ClientError, OSError):
                if self._is_assumed_lost(url):
                    reports[url] = VoterReport(
                        run_id="", is_running=False, position=None, voter_list=own_report.voter_list
                    )

        asked_urls = {self._url}
        while new_urls := list_required_urls(reports) - asked_urls:
            asked_urls |= new_urls
            await asyncio.gather(*map(add_report, new_urls))
        return reports

    async def _fetch_report(self, session: aiohttp.ClientSession, url: str, **parameters: str) -> VoterReport:
        return await fetch_report(
            session, url, **parameters, **({"url": self._url} if self._voter_list_updater.is_voter else {})
        )

    def _is_assumed_lost(self, url: str) -> bool:
        membership = self._report.membership
        is_only_voter = membership is not None and membership.voter_sets[-1].keys() == {self._url}
        return url in self._lost_urls or (is_only_voter and forced_start.may_start_alone(self._config))

    async def _try_admission(self, reports: dict[str, VoterReport]) -> list[str] | None:
        if self._is_reporting and (creation := find_creation(self._url, reports)):
            return self._create_member(creation)
        if self._is_reporting and may_resume_without_quorum(self._url, reports):
            logger.info("Resuming the etcd member after comparing the logs of all %d voters", len(reports))
            self._has_passed_trial = False
            return await self._prepare_resumption(find_latest_term(reports))
        running_urls = [url for url, report in reports.items() if report.is_running]
        if quorum_url := await self._client.find_quorum(running_urls):
            return await self._join_quorum(quorum_url, reports)
        if self._is_spare or self._report.creation:
            return None
        missing_urls = list_required_urls(reports) - reports.keys()
        self._log_wait(_describe_missing_quorum(reports, missing_urls))
        with suppress(OSError):  # --assume-lost accepts only known voters.
            self._known_voters.add_urls(missing_urls.difference(self._config.load_voter_list().voters))
        return None

    async def _prepare_resumption(self, term: int) -> list[str]:
        assert self._report.membership is not None
        directory, member_id = get_member_directory(self._config), self._report.membership.member_id
        await asyncio.to_thread(spend_votes, directory, member_id, term)
        return build_resume_command(self._config)

    def _create_member(self, creation: ClusterCreation) -> list[str]:
        logger.info("All %d voters are empty; creating the etcd cluster", len(creation.run_ids))
        self._adopt_creation(creation)
        self._joiner.reset_member_directory(keeps_copy=True)
        self._joiner.unmark_joining()
        # etcd derives the cluster id from the token, so no two clusters at these addresses share one.
        overrides = {"initial-cluster-token": "".join(sorted(creation.run_ids.values()))}
        return build_command(self._config, sorted(creation.run_ids), True, overrides)

    async def _join_quorum(self, quorum_url: str, reports: dict[str, VoterReport]) -> list[str] | None:
        members = await self._voter_list_updater.refresh(quorum_url)
        await check_not_retired(self._store, self._config.name, self._config.tls.read_serial())
        if nodes := await self._voter_list_updater.read_confirmed_nodes():
            self._voter_list_updater.revoke_certificates(members, nodes)  # Before etcd opens its ports.
        voters = {member.url: int(member.member_id) for member in members if not member.is_learner}
        membership = self._report.membership
        is_usable = membership and can_resume(membership, voters) and not self._is_damaged
        if is_usable and not await self._is_log_refused():
            logger.info("Resuming the etcd member after a barrier write through the other voters")
            return await self._prepare_resumption(await self._client.write_barrier(quorum_url))
        if self._url in voters:
            self._is_known_to_voters = True
        else:
            await self._check_same_history(quorum_url)
        if not self._voter_list_updater.is_voter:
            if not self._is_spare:
                logger.info("This node is no longer a voter; deleting its etcd log")
                await self._discard_member(quorum_url, members, keeps_copy=False)
            self._joiner.unmark_joining()
            self._is_reporting, self._is_known_to_voters = True, False
            return None
        # Voters that have not stored this URL could later form a quorum of old logs without asking here.
        informed_urls = {url for url in reports if self._url in select_member_urls(reports[url].known_voters)}
        if not self._is_known_to_voters and 2 * len(voters.keys() & informed_urls) <= len(voters):
            missing_text = ", ".join(sorted(voters.keys() - informed_urls))
            self._log_wait(f"most voters must record a new one, and no confirmation came from {missing_text}")
            return None
        self._has_passed_trial = False  # If the next trial fails, the last failed start proves nothing.
        await self._joiner.run_trial_member()
        logger.warning("The etcd log is absent, damaged or outdated; rejoining as a new member")
        await self._discard_member(quorum_url, members, keeps_copy=membership is None or membership.is_voter)
        return await self._joiner.add_learner(quorum_url)

    async def _discard_member(self, quorum_url: str, members: list[EtcdMember], keeps_copy: bool) -> None:
        # The removal commits first, so a quorum of the others holds every write.
        for member in members:
            if member.url == self._url:
                await self._client.remove_member(quorum_url, member.member_id)
        self._joiner.mark_joining()
        self._joiner.reset_member_directory(keeps_copy)
        self._report = self._get_report(position=None, membership=None)
        self._has_start_failed = False

    async def _check_same_history(self, quorum_url: str) -> None:
        """A quorum that has never had this log's member is another cluster, or has lost committed entries."""
        position, membership = self._report.position, self._report.membership
        if not (position and position[0] > _BOOTSTRAP_TERM and membership and membership.may_hold_only_copy):
            return
        async with create_session(self._config, _LOG_READ_TIMEOUT_SECONDS) as session:
            current = (await self._fetch_report(session, quorum_url, reads_log="true")).membership
        if current and not current.has_seen_member(membership.member_id):
            raise ForeignClusterError(self._config, quorum_url)

    async def _is_log_refused(self) -> bool:
        """Return whether etcd failed with this log both before and after it ran with an empty directory.

        etcd panics if the leader knows of entries that the log lacks, or if its database is damaged. But it
        also exits for a busy port or a full disk, and the trial then fails too.
        """
        if not self._has_start_failed or self._has_passed_trial:
            return self._has_start_failed
        with suppress(FedmergeError, OSError):
            await self._joiner.run_trial_member()
            self._has_passed_trial = True
        return False

    async def _run_member(self, command: list[str]) -> None:
        self._report = self._get_report(is_running=True)
        self._is_reporting = True
        self._last_wait_reason = ""
        async with run_member(command) as process:
            startup_task = asyncio.create_task(self._wait_until_current())
            watchdog = LeaderWatchdog(self._client, self._url, process.send_signal)
            watchdog_task = asyncio.create_task(repeat_step(watchdog.check_progress, CHECK_INTERVAL_SECONDS))
            exit_task, damage_task = (
                asyncio.create_task(process.wait()),
                asyncio.create_task(wait_for_damage(self._config)),
            )
            try:
                await asyncio.wait([exit_task, damage_task], return_when=asyncio.FIRST_COMPLETED)
                self._is_damaged = damage_task.done()
                if self._is_damaged:
                    damage_task.result()
                    logger.error("Stopping the etcd member, whose database is damaged")
                else:
                    self._has_start_failed = not self._was_current and exit_task.result() >= 0
                    self._has_passed_trial &= self._has_start_failed
                    logger.warning("The etcd member exited with status %d", exit_task.result())
            finally:
                self._is_reporting = self._was_current = False
                startup_task.cancel()
                # The watchdog resumes a paused member before its termination.
                await cancel_tasks([watchdog_task, exit_task, damage_task])

    async def _wait_until_current(self) -> None:
        while True:
            with suppress(FedmergeError, OSError):
                if self._joiner.is_joining:
                    await self._joiner.request_promotion()
                await self._voter_list_updater.refresh(self._url)
                self._joiner.unmark_joining()
                self._was_current = True
                logger.info("The etcd member is a current voter")
                return
            await asyncio.sleep(_RETRY_DELAY_SECONDS)

    def _log_wait(self, reason: str) -> None:
        if reason != self._last_wait_reason:
            logger.warning("The etcd member is not admitted yet: %s", reason)
            self._last_wait_reason = reason


def _describe_missing_quorum(reports: dict[str, VoterReport], missing_urls: Collection[str]) -> str:
    if missing_urls:
        return f"no quorum, and no report from {', '.join(sorted(missing_urls))}"
    if not all(report.is_empty for report in reports.values()):
        return "no quorum yet"
    if urls := sorted(url for url, report in reports.items() if not report.has_permit):
        return (
            f"all voters are empty, and these have no writable creation-permit: {', '.join(urls)}. "
            "Run `fedmerge cluster restore`, or create another cluster with `fedmerge cluster init`"
        )
    return "all voters are empty, but their metadata.voters differ, or a data directory is not new"
