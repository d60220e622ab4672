"""A voter whose disk lacks a vote cannot vote again in that term."""

import pytest

from fedmerge.cluster.etcd.process import get_member_directory
from fedmerge.cluster.etcd.wal import read_log, spend_votes
from tests.cluster import test_safe_return
from tests.cluster.test_safe_return import A, B, C, find_log_file
from tests.support.etcd import find_leader, wait_for_log, wait_for_voters
from tests.support.wal import ENTRY, METADATA, STATE, decode_log, encode_log

cluster = test_safe_return.cluster

TERM, VOTE, COMMIT_INDEX = 1, 2, 3


def read_states(path):
    return [fields for kind, fields in decode_log(path.read_bytes()) if kind == STATE]


def change_states(path, changes):
    """Return the number of state records in the log."""
    records = decode_log(path.read_bytes())
    path.write_bytes(
        encode_log([(kind, item | changes if kind == STATE else item) for kind, item in records])
    )
    return len(read_states(path))


@pytest.mark.anyio
async def test_voter_that_forgot_its_vote_cannot_vote_in_the_current_term(cluster):
    name = min(cluster.nodes.keys() - {await find_leader(cluster)})
    await wait_for_log(cluster, name)
    cluster.kill(name)
    path = find_log_file(cluster, name)
    state_count = change_states(path, {VOTE: 0})
    cluster.start(name)
    await wait_for_voters(cluster, name)
    cluster.nodes[name].stop()
    lost, first = read_states(path)[state_count - 1 : state_count + 1]
    assert first[TERM] >= lost[TERM]
    assert first[VOTE] == read_log(get_member_directory(cluster.nodes[name].config)).member_id


@pytest.mark.anyio
async def test_voters_without_a_quorum_skip_a_term_that_only_a_stopped_candidate_has(cluster):
    """C has the oldest log, so A and B elect the leader without it."""
    await wait_for_log(cluster, C)
    cluster.kill(C)
    await wait_for_voters(cluster, A, B)
    await test_safe_return.write_keys(cluster)
    cluster.kill(A, B)
    change_states(find_log_file(cluster, C), {TERM: 1000})
    state_counts = {name: len(read_states(find_log_file(cluster, name))) for name in (A, B)}
    cluster.start(A, B, C)
    await wait_for_voters(cluster)
    cluster.kill(A, B, C)
    for name, state_count in state_counts.items():
        first = read_states(find_log_file(cluster, name))[state_count]
        assert first[TERM] >= 1000
        assert first[VOTE] == read_log(get_member_directory(cluster.nodes[name].config)).member_id


@pytest.mark.parametrize(
    ("stored", "expected"), [((4, 9), (5, 7)), ((5, 0), (5, 7)), ((5, 9), (5, 9)), ((6, 0), (6, 0))]
)
def test_spending_a_vote_keeps_later_votes_and_replaces_a_torn_write(tmp_path, stored, expected):
    state = {TERM: stored[0], VOTE: stored[1], COMMIT_INDEX: 3}
    records = [(METADATA, {1: 7, 2: 8}), (ENTRY, {2: 4, 3: 3}), (STATE, state)]
    content = encode_log([*records, (ENTRY, {2: 4, 3: 4, 4: b"x" * 2000})])
    path = tmp_path / "member/wal/0000000000000000-0000000000000000.wal"
    path.parent.mkdir(parents=True)
    path.write_bytes(content[:512] + bytes(512) + content[1024:] + bytes(4096))
    spend_votes(tmp_path, member_id=7, term=5)
    log = read_log(tmp_path)
    assert (log.position, log.term, log.commit_index) == ((4, 3), expected[0], 3)
    appended = [(STATE, state | {TERM: expected[0], VOTE: expected[1]})] if stored != expected else []
    assert path.read_bytes().startswith(encode_log([*records, *appended]))
