"""The admission rule, for every combination of a few logs."""

import itertools
import json

import pytest

from fedmerge.cluster.etcd.admission import VoterReport, find_creation, may_resume_without_quorum
from fedmerge.node.config import VoterList

POSITIONS = (None, (2, 9), (2, 10), (3, 8))


def create_reports(positions, running=(), raft_index=1):
    urls = tuple("abcde"[: len(positions)])
    voter_list = VoterList(voters=urls, raft_index=raft_index)
    return {
        url: VoterReport(
            run_id=url, is_running=url in running, position=position, voter_list=voter_list, has_permit=True
        )
        for url, position in zip(urls, positions, strict=True)
    }


def list_admitted(reports):
    return [url for url in reports if find_creation(url, reports) or may_resume_without_quorum(url, reports)]


@pytest.mark.parametrize("voter_count", [1, 3, 5])
def test_exactly_a_quorum_runs_and_includes_the_most_recent_log(voter_count):
    quorum = voter_count // 2 + 1
    for positions in itertools.product(POSITIONS, repeat=voter_count):
        urls_with_log = [url for url, report in create_reports(positions).items() if report.position]
        for running_count in range(quorum):
            for running in itertools.combinations(urls_with_log, running_count):
                reports = create_reports(positions, running)
                voters = [*running, *list_admitted(reports)]
                assert len(set(voters)) == len(voters) == min(quorum, len(urls_with_log))
                if urls_with_log:
                    assert max(reports[url].position for url in voters) == max(filter(None, positions))


@pytest.mark.parametrize("position", POSITIONS)
def test_no_voter_starts_while_a_report_is_missing(position):
    reports = create_reports([position] * 5, raft_index=0)
    del reports["e"]
    assert list_admitted(reports) == []


def test_cluster_is_created_only_if_no_voter_has_seen_one():
    assert find_creation("a", create_reports([None] * 3, raft_index=0))
    assert not list_admitted(create_reports([None] * 3, raft_index=7))
    assert "a" not in list_admitted(create_reports([None, None, (1, 3)], raft_index=0))


@pytest.mark.parametrize("change", [{"has_permit": False}, {"voter_list": VoterList(voters=("a", "c"))}])
def test_cluster_is_created_only_if_every_voter_has_a_permit_and_the_same_list(change):
    reports = create_reports([None] * 3, raft_index=0)
    reports["c"] = reports["c"].model_copy(update=change)
    assert list_admitted(reports) == []


def test_voter_bootstraps_only_in_the_run_that_was_seen_empty():
    creation = find_creation("b", create_reports([None] * 3, raft_index=0))
    reports = create_reports([None] * 3, running="b", raft_index=0)
    reports["b"] = reports["b"].model_copy(update={"creation": creation})
    assert find_creation("a", reports) == creation
    reports["a"] = reports["a"].model_copy(update={"run_id": "later run"})
    assert "a" not in list_admitted(reports)


def test_most_recent_voter_list_decides_who_must_report():
    reports = create_reports([(2, 9)] * 3)
    reports["b"] = reports["b"].model_copy(
        update={"voter_list": VoterList(voters=("a", "b", "d"), raft_index=8)}
    )
    assert list_admitted(reports) == []


def test_report_has_the_json_keys_that_released_voters_require():
    required = {
        "run_id": "a",
        "is_running": False,
        "position": None,
        "roster": {"voters": ["a"], "raft_index": 3},
    }
    report = VoterReport.decode_stored(json.dumps(required | {"founder_run_ids": ["a"]}))
    assert json.loads(report.model_dump_json()).items() >= required.items()
