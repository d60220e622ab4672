"""The admission rule after changes of the voters, with lagging, old and empty disks and any start order."""

import itertools
import random

import pytest

from fedmerge.cluster.etcd.admission import VoterReport, can_resume, find_creation, may_resume_without_quorum
from fedmerge.cluster.etcd.log_membership import LogMembership
from fedmerge.node.config import VoterList

# The voters after each change. A capital letter is a new member at the URL of the small one.
HISTORIES = [
    "abc abcd",
    "abcd abc",
    "abc abcd abcde",
    "abc ab abd",
    "abc abcd abd",
    "abc ab abC",
    "abcde abcd abcdE",
    "abcde abcd abc",
]


def create_voter_set(members):
    return {member.lower(): ord(member) for member in members}


def create_membership(member, *voter_sets, cluster_id=1, removed=""):
    return LogMembership(
        cluster_id=cluster_id,
        member_id=ord(member),
        voter_sets=tuple(map(create_voter_set, voter_sets)),
        removed_ids=frozenset(map(ord, removed)),
        ends_with_change=len(voter_sets) > 1,
    )


def create_report(position, membership, known_voters=(), listed_voters="abc"):
    return VoterReport(
        run_id="run",
        is_running=False,
        has_permit=True,
        position=position,
        membership=membership,
        known_voters=dict(known_voters),
        voter_list=VoterList(voters=tuple(listed_voters), raft_index=int(position is not None)),
    )


def describe_disk(history, member, index, known_index):
    """Entry ``2 * n - 1`` is change n, and entry ``2 * n`` a write after it. The stored list is stale."""
    known_urls = "".join(history[: (known_index + 3) // 2]).lower()
    later_urls = "".join(history[(known_index + 1) // 2 :]).lower()
    known_voters = {url: int(url not in later_urls) for url in known_urls}
    if index is None:
        return create_report(None, None, known_voters, history[0])
    removed = set("".join(history[: index // 2])) - set(history[index // 2])
    membership = create_membership(member, *history[index // 2 : (index + 3) // 2], removed=removed)
    return create_report((2, index + 1), membership, known_voters, history[0])


def start_nodes(disks, order):
    """Return the reports of the members that run after the nodes have started in ``order``."""
    reports = {}
    for new_url in order:
        reports[new_url] = disks[new_url]
        for url in reports:
            assert find_creation(url, reports) is None
            if may_resume_without_quorum(url, reports):
                reports[url] = reports[url].model_copy(update={"is_running": True})
    return [report for report in reports.values() if report.is_running]


def list_winning_positions(running):
    def can_win(candidate):
        ids = set(candidate.membership.voter_sets[0].values())
        votes = {other.membership.member_id for other in running if other.position <= candidate.position}
        return candidate.membership.member_id in ids and 2 * len(votes & ids) > len(ids)

    return {candidate.position for candidate in running if can_win(candidate)}


def list_minorities(members):
    return list(itertools.combinations(members, (len(members) - 1) // 2))


@pytest.mark.parametrize("history", list(map(str.split, HISTORIES)), ids=HISTORIES)
def test_only_a_log_with_the_last_write_can_win_an_election(history):
    members, last_index, generator = history[-1], 2 * len(history) - 2, random.Random(0)
    minorities, indexes = list_minorities(members), range(last_index + 1)
    cases = itertools.product(minorities, indexes, minorities, [None, *indexes])
    for lagging, lag_index, faulty, old_index in cases:
        # Either the faulty nodes keep their revocation records, or the lagging ones ran during the changes.
        has_records = generator.random() < 0.5
        states = dict.fromkeys(members, (last_index, last_index))
        states |= dict.fromkeys(lagging, (lag_index, lag_index if has_records else last_index))
        states |= dict.fromkeys(faulty, (old_index, last_index if has_records else old_index or 0))
        disks = {member.lower(): describe_disk(history, member, *states[member]) for member in members}
        positions = list_winning_positions(start_nodes(disks, generator.sample(sorted(disks), len(disks))))
        assert positions <= {(2, last_index + 1)}, disks
        if last_index in (lag_index, old_index):
            assert positions, disks


@pytest.mark.parametrize("history", list(map(str.split, HISTORIES)), ids=HISTORIES)
def test_intact_voters_elect_a_leader_after_an_outage_during_a_change(history):
    change_index = 2 * len(history) - 3
    members = sorted({*history[-2], *history[-1]})
    for indexes in itertools.product([change_index - 1, change_index], repeat=len(members)):
        disks = {
            member.lower(): describe_disk(history, member, index, change_index)
            for member, index in zip(members, indexes, strict=True)
        }
        assert list_winning_positions(start_nodes(disks, disks)), indexes


@pytest.mark.parametrize("order", ["abcde", "deabc"])
def test_empty_founders_create_no_cluster_beside_a_known_voter(order):
    disks = dict.fromkeys("abc", create_report(None, None, {"d": 0}))
    disks |= {url: create_report((2, 9), create_membership(url, "abcde")) for url in "de"}
    assert not list_winning_positions(start_nodes(disks, order))


@pytest.mark.parametrize(
    "old_membership", [create_membership("c", "abc"), create_membership("c", "ABc", cluster_id=2)]
)
def test_longer_log_from_before_a_recovery_is_not_compared(old_membership):
    removed = "c" if old_membership.cluster_id == 1 else ""
    disks = {url: create_report((2, 9), create_membership(url, "abC", removed=removed)) for url in "ab"}
    disks["c"] = create_report((7, 99), old_membership)
    assert list_winning_positions(start_nodes(disks, "cab")) == {(2, 9)}


@pytest.mark.parametrize(
    ("log_voters", "voters", "expected"),
    [
        ("abc", "abc", True),
        ("abcd", "abc", True),
        ("abc", "abcd", True),
        ("abcde", "abcDE", True),
        ("abc", "Abc", False),
        ("a", "abc", False),
        ("abc", "abcde", False),
    ],
)
def test_log_resumes_only_if_its_voters_cannot_outvote_the_barrier(log_voters, voters, expected):
    assert can_resume(create_membership("a", log_voters), create_voter_set(voters)) == expected


def test_two_intact_voters_start_without_the_third_only_after_its_demotion():
    """Before that, they look like an old disk and a lagging one."""
    disks = {url: create_report((2, 9), create_membership(url, "abc")) for url in "ab"}
    assert not start_nodes(disks, "ab")
    disks = {url: create_report((2, 9), create_membership(url, "ab", removed="c"), {"c": 3}) for url in "ab"}
    assert list_winning_positions(start_nodes(disks, "ab"))


def test_founders_that_lost_every_file_wait_for_added_voters():
    report = create_report(None, None).model_copy(update={"has_permit": False})
    assert not start_nodes(dict.fromkeys("abc", report), "abc")
