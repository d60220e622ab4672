"""The lease's timeouts grow with the holder's work, and with nothing else."""

import time
from types import SimpleNamespace

import pytest

from fedmerge.node.coordinator.lease_timeout import LoadMeter, is_zone_unreachable


@pytest.mark.parametrize(
    ("intervals", "expected_factor"),
    [
        ([(30, 0.1)] * 5, 1),
        ([(0.25, 2)], 1),
        ([(2.5, 2.5), (0.25, 0)], 3),
        ([(100, 100)], 16),
        ([(5, 5), (60, 0), (2, 2), (60, 0)], 2),
    ],
    ids=["pauses", "other_threads", "blocked_loop", "limit", "expiry"],
)
def test_factor_is_the_longest_recent_delay_by_work(intervals, expected_factor):
    now = runnable_seconds = 0
    meter = LoadMeter(lambda: now, lambda: runnable_seconds)
    for elapsed_seconds, busy_seconds in intervals:
        now, runnable_seconds = now + elapsed_seconds, runnable_seconds + busy_seconds
        meter.record_poll()
    assert meter.compute_timeout_factor() == expected_factor


def test_computation_of_this_process_raises_the_factor():
    meter, end_time = LoadMeter(), time.process_time() + 1.1
    while time.process_time() < end_time:
        pass
    meter.record_poll()
    assert meter.compute_timeout_factor() >= 2


@pytest.mark.parametrize(
    ("zones", "silent_indices", "expected"),
    [
        ("aabbcc", {0, 1}, True),
        ("aabbcc", {0}, False),
        ("aabbcc", {0, 1, 2}, False),
        ("abc", {0}, False),
        ([None] * 3, {0, 1}, False),
    ],
    ids=["zone", "holder", "other_zone_too", "only_host", "no_zones"],
)
def test_only_the_silence_of_exactly_its_zone_is_not_the_holders_load(zones, silent_indices, expected):
    nodes = [SimpleNamespace(name=i, host=i, zone=zone, is_member=True) for i, zone in enumerate(zones)]
    membership = SimpleNamespace(
        get_node=nodes.__getitem__, list_nodes=lambda: nodes, is_live=lambda name: name not in silent_indices
    )
    assert is_zone_unreachable(membership, 0) == expected
