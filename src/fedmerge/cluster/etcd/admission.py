"""Which voters may start while etcd has no quorum. Pure functions of the voters' reports.

Raft assumes that a voter never loses what it acknowledged. A voter cannot tell whether its own disk is an
older copy, and an old log can form a majority with a lagging one and erase committed writes. So without a
quorum, a voter starts only after *all* nodes that may be voters have reported, and only as many start as a
quorum needs, those with the most recent logs first. No older log can win an election among them, so the
winner has every committed write. The others start once that quorum works.

Each member counts votes by the voters in its own log, so quorums are computed from the logs.

An old disk also lacks votes. So before a member resumes, it gives up its vote in every term in which a lost
vote can still count: up to ``find_latest_term``, or up to the term of a barrier write. A lost vote in a later
term went to a candidate without the barrier, which the barrier's quorum refuses.
"""

from collections import Counter
from collections.abc import Collection, Mapping

from pydantic import ConfigDict, Field

from fedmerge.cluster.etcd.known_voters import merge_change_counts, select_member_urls
from fedmerge.cluster.etcd.log_membership import LogMembership, VoterSet
from fedmerge.cluster.etcd.wal import LogPosition
from fedmerge.formats.schema import Schema
from fedmerge.node.config import VoterList
from fedmerge.protocol.node_messages import Serial


class ClusterCreation(Schema):
    """``run_ids`` has each voter of a new cluster, by URL, with the run in which it was seen empty.

    Only that run may take part: a voter that is empty in a later one may have voted in between.
    """

    run_ids: dict[str, str] = Field(min_length=1)
    revoked_serials: frozenset[Serial] = frozenset()
    is_restore: bool = False


class VoterReport(Schema):
    """``run_id`` is unique to one run of a node, and ``position`` is ``None`` without a usable log.

    ``known_voters`` is the result of ``KnownVoters.get_change_counts``. A voter with ``has_leader`` does not
    read its log. ``creation`` is set once this run takes part in one. ``lost_urls`` are those of the node's
    ``--assume-lost``, and ``serial`` is that of its certificate.
    """

    model_config = ConfigDict(validate_by_name=True, serialize_by_alias=True)

    run_id: str
    is_running: bool
    position: LogPosition | None
    voter_list: VoterList = Field(validation_alias="roster", serialization_alias="roster")
    membership: LogMembership | None = None
    known_voters: dict[str, int] = Field(default_factory=dict)
    has_leader: bool = False
    has_permit: bool = False
    creation: ClusterCreation | None = None
    is_spare: bool = False
    lost_urls: frozenset[str] = frozenset()
    serial: str | None = None

    @property
    def is_empty(self) -> bool:
        return self.position is None and not self.is_running


def select_voters(reports: Mapping[str, VoterReport]) -> tuple[str, ...]:
    """Return the most recent list of voters that any report holds."""
    return max(
        (report.voter_list for report in reports.values()), key=lambda voter_list: voter_list.raft_index
    ).voters


def list_required_urls(reports: Mapping[str, VoterReport]) -> set[str]:
    """Return every node that, according to ``reports``, may hold the only copy of a write."""
    change_counts = merge_change_counts(
        dict.fromkeys(select_voters(reports), 0), *(report.known_voters for report in reports.values())
    )
    latest_voter_sets = _get_latest_voter_sets(_select_logs(reports), select_voters(reports))
    return select_member_urls(change_counts).union(*latest_voter_sets)


def plan_creation(reports: Mapping[str, VoterReport]) -> ClusterCreation | None:
    """Return the first cluster's creation, if all its voters are empty and have the permit of one list."""
    urls = list_required_urls(reports)
    is_permitted = urls == reports.keys() and all(
        report.has_permit
        and report.is_empty
        and (report.voter_list.raft_index, {*report.voter_list.voters}) == (0, urls)
        for report in reports.values()
    )
    return ClusterCreation(run_ids={url: reports[url].run_id for url in urls}) if is_permitted else None


def find_creation(own_url: str, reports: Mapping[str, VoterReport]) -> ClusterCreation | None:
    """Return the creation in which this run of the voter at ``own_url`` takes part."""
    for creation in filter(None, (report.creation for report in reports.values())):
        if creation.run_ids.get(own_url) == reports[own_url].run_id:
            return creation
    return plan_creation(reports)


def may_resume_without_quorum(own_url: str, reports: Mapping[str, VoterReport]) -> bool:
    """``reports`` holds the voters that answered, by client URL, and ``own_url`` itself."""
    if any(report.has_leader for report in reports.values()) or list_required_urls(reports) - reports.keys():
        return False
    is_selected = own_url in _select_quorum(_select_logs(reports), select_voters(reports))
    return is_selected and not reports[own_url].is_running


def find_latest_term(reports: Mapping[str, VoterReport]) -> int:
    """No lost vote has a later term, because a candidate stores its term before it asks for votes."""
    terms = (report.membership.term for report in reports.values() if report.membership)
    return max(0, *terms, *(_get_position(report)[0] for report in reports.values()))


def can_resume(membership: LogMembership, voters: VoterSet) -> bool:
    """Return whether a log may start after a barrier write through the others of the current ``voters``.

    It must belong to one of them, and those of its own voters that can lack the barrier must be no quorum.
    """
    log_voters = membership.voter_sets[0]
    lagging_count = min(len(voters) - _get_quorum_size(voters), len(log_voters.items() & voters.items()))
    former_count = len(log_voters.keys() - voters.keys())
    is_voter = membership.member_id in voters.values()
    return is_voter and lagging_count + former_count < _get_quorum_size(log_voters)


def _get_quorum_size(voters: Collection[str]) -> int:
    return len(voters) // 2 + 1


def _get_position(report: VoterReport) -> LogPosition:
    return report.position or (0, 0)


def _select_logs(reports: Mapping[str, VoterReport]) -> dict[str, VoterReport]:
    """Return the reports whose positions are comparable, most recent first.

    A restore creates another cluster, and a forced quorum removes the members whose logs diverge.
    """
    memberships = [report.membership for report in reports.values() if report.membership]
    removed_ids = {member_id for membership in memberships for member_id in membership.removed_ids}
    log_counts = Counter(membership.cluster_id for membership in memberships)

    def is_comparable(membership: LogMembership | None) -> bool:
        return membership is None or (
            membership.member_id not in removed_ids
            and 2 * log_counts[membership.cluster_id] > len(memberships)
        )

    urls = [
        url for url, report in reports.items() if not report.is_empty and is_comparable(report.membership)
    ]
    urls.sort(key=lambda url: (_get_position(reports[url]), url), reverse=True)
    return {url: reports[url] for url in urls}


def _find_latest_log(logs: Mapping[str, VoterReport]) -> VoterReport | None:
    """A learner's log cannot win an election, and has counted for no commit."""
    return next(
        (log for log in logs.values() if log.membership is None or log.membership.may_hold_only_copy), None
    )


def _get_voter_sets(report: VoterReport, listed_voters: Collection[str]) -> tuple[VoterSet, ...]:
    """A member that has just been created has no log yet, and only the stored list, without member ids."""
    return report.membership.voter_sets if report.membership else (dict.fromkeys(listed_voters, 0),)


def _get_latest_voter_sets(
    logs: Mapping[str, VoterReport], listed_voters: Collection[str]
) -> tuple[VoterSet, ...]:
    return _get_voter_sets(latest, listed_voters) if (latest := _find_latest_log(logs)) else ()


def _select_quorum(logs: Mapping[str, VoterReport], listed_voters: Collection[str]) -> set[str]:
    """Extend the running members until the latest log has a quorum, without giving one to an older log."""
    if (latest := _find_latest_log(logs)) is None:
        return set()

    def list_votes(candidate: VoterReport, voters: VoterSet) -> list[str]:
        return [
            url
            for url, log in logs.items()
            if url in voters
            and (log.membership is None or voters[url] in (0, log.membership.member_id))
            and _get_position(log) <= _get_position(candidate)
        ]

    def can_win(candidate: VoterReport, voters: VoterSet, urls: set[str]) -> bool:
        return len(urls.intersection(list_votes(candidate, voters))) >= _get_quorum_size(voters)

    def can_older_log_win(urls: set[str]) -> bool:
        older_logs = (logs[url] for url in urls if _get_position(logs[url]) < _get_position(latest))
        return any(
            can_win(log, _get_voter_sets(log, listed_voters)[0], urls)
            for log in older_logs
            if log.membership is None or log.membership.is_voter
        )

    selected_urls = {url for url, log in logs.items() if log.is_running}
    for voters in _get_voter_sets(latest, listed_voters):
        for url in list_votes(latest, voters):
            if not can_win(latest, voters, selected_urls) and not can_older_log_win(selected_urls | {url}):
                selected_urls.add(url)
    return selected_urls
