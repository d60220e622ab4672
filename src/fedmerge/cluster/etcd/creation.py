"""The two ways in which an etcd cluster is created. Empty voters never create one by themselves.

* ``cluster init`` puts a *permit* into the bundle of each first voter. They create the cluster when all have
  one, and each deletes its own once the cluster works.
* A restore calls ``create_cluster``, which names the voters. Nodes serve only after it has filled the store.
"""

import asyncio
import time
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress

import aiohttp

from fedmerge.cluster.etcd import crl
from fedmerge.cluster.etcd.admission import ClusterCreation, VoterReport, list_required_urls, plan_creation
from fedmerge.cluster.etcd.known_voters import KnownVoters
from fedmerge.cluster.etcd.members import MemberClient
from fedmerge.cluster.etcd.process import derive_admission_url
from fedmerge.cluster.etcd.voter_api import CREATION_PATH, create_session, fetch_report
from fedmerge.errors import ConflictError, UnavailableError
from fedmerge.membership.records import NodeRecord
from fedmerge.membership.transitions import MIN_VOTER_COUNT
from fedmerge.node.config import EtcdConfig, NodeConfig, VoterList

_REPORT_TIMEOUT_SECONDS = 15.0  # A node that starts later joins the new cluster.
_CREATION_TIMEOUT_SECONDS = 90.0
_POLL_INTERVAL_SECONDS = 0.2


async def create_cluster(config: NodeConfig, nodes: Collection[NodeRecord]) -> set[str]:
    """Return once etcd has a quorum. If all voters that answer are empty, create a cluster of them.

    ``nodes`` are the records that will be restored. They provide further addresses, and revoked serials.
    The result has the URLs that the voters were given with ``--assume-lost``.
    """
    if not isinstance(config.metadata, EtcdConfig):
        return set()
    known_urls = set(KnownVoters(config).list_urls())
    node_urls = [node.etcd_url or node.candidate_url for node in nodes if node.is_member]
    urls = known_urls.union(filter(None, [config.candidate_url, *node_urls]))
    revoked_serials = crl.read_revoked_serials(config) | crl.select_revoked_serials(nodes)
    reports: dict[str, VoterReport] = {}  # A log that was reported once must not count as absent later.
    start_time, creation = time.monotonic(), None
    async with create_session(config) as session, config.create_etcd_gateway() as gateway:
        client = MemberClient(gateway)
        while (elapsed_seconds := time.monotonic() - start_time) < _CREATION_TIMEOUT_SECONDS:
            reports |= await _collect_reports(session, urls, revoked_serials)
            if url := await client.find_quorum([url for url, report in reports.items() if report.is_running]):
                voters = [member.url for member in await client.list_members(url) if not member.is_learner]
                config.save_voter_list(VoterList(voters=tuple(sorted(voters))))
                return {url for report in reports.values() for url in report.lost_urls}
            if creation is None:
                has_timed_out = elapsed_seconds > _REPORT_TIMEOUT_SECONDS
                creation = _plan_restore(reports, known_urls, revoked_serials, has_timed_out)
            if creation is not None:
                await asyncio.gather(*(_send_creation(session, url, creation) for url in reports))
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
    message = f"The etcd voters formed no quorum within {_CREATION_TIMEOUT_SECONDS:g} s. Read their logs."
    raise UnavailableError("metadata_unavailable", message)


def _plan_restore(
    reports: Mapping[str, VoterReport], known_urls: set[str], revoked_serials: set[str], has_timed_out: bool
) -> ClusterCreation | None:
    """Return None while voters may still start, or form a quorum by themselves."""
    required_urls = list_required_urls(reports) if reports else known_urls
    missing_urls = required_urls.difference(reports, *(report.lost_urls for report in reports.values()))
    log_urls = [url for url, report in reports.items() if not report.is_empty]
    if ((missing_urls or log_urls) and not has_timed_out) or (reports and plan_creation(reports)):
        return None
    if log_urls:
        raise ConflictError(
            "store_not_empty",
            f"etcd has no quorum, but these voters have a log: {', '.join(sorted(log_urls))}. To keep it, "
            "start the other voters or force a quorum. To give it up, stop them and move data/etcd away.",
        )
    if not reports or 2 * len(missing_urls) > len(required_urls):
        raise UnavailableError(
            "metadata_unavailable",
            f"These voters do not answer, and may have a quorum: {', '.join(sorted(missing_urls))}. "
            "Start them. If their disks are gone for good, start this node with --assume-lost for each.",
        )
    voters = [url for url, report in reports.items() if not report.is_spare]
    return ClusterCreation(
        run_ids={url: reports[url].run_id for url in voters or sorted(reports)[:MIN_VOTER_COUNT]},
        revoked_serials=frozenset(revoked_serials),
        is_restore=True,
    )


async def _collect_reports(
    session: aiohttp.ClientSession, urls: Iterable[str], revoked_serials: Collection[str]
) -> dict[str, VoterReport]:
    reports: dict[str, VoterReport] = {}

    async def add_report(url: str) -> None:
        with suppress(aiohttp.ClientError, OSError):
            if (report := await fetch_report(session, url)).serial not in revoked_serials:
                reports[url] = report

    asked_urls: set[str] = set()
    while new_urls := {*urls, *(list_required_urls(reports) if reports else ())} - asked_urls:
        asked_urls |= new_urls
        await asyncio.gather(*map(add_report, new_urls))
    return reports


async def _send_creation(session: aiohttp.ClientSession, url: str, creation: ClusterCreation) -> None:
    with suppress(aiohttp.ClientError, OSError):
        endpoint = derive_admission_url(url) + CREATION_PATH
        (await session.post(endpoint, data=creation.model_dump_json())).release()
