"""Which voters may start while etcd has no quorum. Pure functions of the voters' reports.

Raft assumes that a voter never loses what it acknowledged. A voter cannot tell whether its own disk is an
older copy, and an old log can form a majority with a lagging one and erase committed writes. So without a
quorum, a voter starts only after *all* voters have reported, and only as many start as a quorum needs,
those with the most recent logs first. The most recent log is then among the running voters, every election
needs its vote, and the winner has every committed write. The others start once that quorum works.
"""

from collections.abc import Mapping
from enum import Enum, auto

from pydantic import ConfigDict, Field

from fedmerge.cluster.etcd.wal import LogPosition
from fedmerge.formats.schema import Schema
from fedmerge.node.config import VoterList


class VoterReport(Schema):
    """``run_id`` is unique to one run of a node, and ``position`` is ``None`` without a usable log.

    ``bootstrap_run_ids`` are the runs that were all empty when this run created the cluster. The aliases are
    the JSON keys that voters of all releases exchange.
    """

    model_config = ConfigDict(validate_by_name=True, serialize_by_alias=True)

    run_id: str
    is_running: bool
    position: LogPosition | None
    voter_list: VoterList = Field(validation_alias="roster", serialization_alias="roster")
    bootstrap_run_ids: frozenset[str] = Field(
        default=frozenset(), validation_alias="founder_run_ids", serialization_alias="founder_run_ids"
    )

    @property
    def is_empty(self) -> bool:
        return self.position is None and not self.is_running


class Decision(Enum):
    WAIT = auto()
    RESUME = auto()
    BOOTSTRAP = auto()


def select_voters(reports: Mapping[str, VoterReport]) -> tuple[str, ...]:
    """Return the most recent list of voters that any report holds."""
    return max(
        (report.voter_list for report in reports.values()), key=lambda voter_list: voter_list.raft_index
    ).voters


def decide_admission(own_url: str, reports: Mapping[str, VoterReport]) -> Decision:
    """``reports`` holds the voters that answered, by client URL, and ``own_url`` itself."""
    own_report, voters = reports[own_url], select_voters(reports)
    if any(own_report.run_id in report.bootstrap_run_ids for report in reports.values()):
        return Decision.BOOTSTRAP
    if own_url not in voters or not reports.keys() >= set(voters):
        return Decision.WAIT
    if all(reports[url].is_empty and reports[url].voter_list.raft_index == 0 for url in voters):
        return Decision.BOOTSTRAP
    missing_vote_count = len(voters) // 2 + 1 - sum(reports[url].is_running for url in voters)
    candidates = sorted(
        (
            (position, url)
            for url in voters
            if (position := reports[url].position) and not reports[url].is_running
        ),
        reverse=True,
    )
    is_chosen = own_url in [url for _, url in candidates[: max(missing_vote_count, 0)]]
    return Decision.RESUME if is_chosen else Decision.WAIT
