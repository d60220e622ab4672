"""Bounds the size of one read. etcd limits only the number of keys, so a key's kind stands for its size."""

import re
from collections.abc import Iterable, Iterator

MAX_PAGE_KEY_COUNT = 1000

# The number of small records for which one record counts. A spec can fill a whole transaction.
_WEIGHTS = {
    "specs": 500,
    "added-names": 50,
    "spec-records": 50,
    "descriptors": 50,
    "merge-requests": 50,
    "versions": 50,
}
_DATA_PREFIX = "federation-data/"
_KIND_PATTERN = re.compile(_DATA_PREFIX + "[^/]+/([^/]+)/")


def may_hold_large_records(prefix: str) -> bool:
    if _KIND_PATTERN.match(prefix):
        return _get_weight(prefix) > 1
    return prefix.startswith(_DATA_PREFIX) or _DATA_PREFIX.startswith(prefix)


def split_into_pages(keys: Iterable[str]) -> Iterator[list[str]]:
    page: list[str] = []
    total_weight = 0
    for key in keys:
        weight = _get_weight(key)
        if total_weight + weight > MAX_PAGE_KEY_COUNT:
            yield page
            page, total_weight = [], 0
        page.append(key)
        total_weight += weight
    if page:
        yield page


def _get_weight(key: str) -> int:
    match = _KIND_PATTERN.match(key)
    return _WEIGHTS.get(match[1], 1) if match else 1
