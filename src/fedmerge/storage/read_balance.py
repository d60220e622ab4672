"""Chooses the replica from which a downloader reads each chunk of a file. A pure function."""

import hashlib
from collections import Counter
from collections.abc import Callable, Sequence


def rank_holders(
    holders: Sequence[Sequence[str]], sizes: Sequence[int], is_slow: Callable[[str], bool], seed: str
) -> list[list[str]]:
    """Sort each chunk's ``holders``, so that all nodes are first for about the same number of bytes.

    A record lists them by name, and a downloader asks the first. Nodes for which ``is_slow`` holds come last.
    ``seed`` breaks ties, so that downloaders with different seeds also spread a file of one chunk.
    """
    tie_breakers = {
        name: hashlib.sha256(f"{seed}/{name}".encode()).digest() for name in set().union(*holders)
    }
    assigned_bytes: Counter[str] = Counter()
    rankings = []
    for names, size in zip(holders, sizes, strict=True):
        ranking = sorted(names, key=lambda name: (is_slow(name), assigned_bytes[name], tie_breakers[name]))
        if ranking:
            assigned_bytes[ranking[0]] += size
        rankings.append(ranking)
    return rankings
