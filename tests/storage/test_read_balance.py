"""The order in which a downloader asks the holders of a file's chunks."""

from collections import Counter
from itertools import combinations

from fedmerge.storage.read_balance import rank_holders

NAMES = ["node-1", "node-2", "node-3", "node-4"]
HOLDERS = list(combinations(NAMES, 3)) * 10


def count_first_holders(rankings):
    return Counter(ranking[0] for ranking in rankings)


def test_every_node_is_first_for_an_equal_share_and_no_holder_is_lost():
    rankings = rank_holders(HOLDERS, [16] * len(HOLDERS), lambda name: False, "member")

    assert [tuple(sorted(ranking)) for ranking in rankings] == HOLDERS
    assert all(9 <= count_first_holders(rankings)[name] <= 11 for name in NAMES)


def test_slow_node_is_last_and_a_chunk_without_holders_stays_empty():
    rankings = rank_holders([*HOLDERS, ["node-1"], []], [16] * 42, "node-1".__eq__, "member")

    assert all(ranking[-1] == "node-1" for ranking in rankings if "node-1" in ranking)
    assert rankings[-2:] == [["node-1"], []]


def test_seeds_spread_a_file_of_one_chunk():
    rankings = [rank_holders([NAMES], [16], lambda name: False, f"member-{index}")[0] for index in range(400)]

    assert all(count_first_holders(rankings)[name] >= 70 for name in NAMES)
