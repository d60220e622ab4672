"""The lease's timeouts grow with the holder's work, and with nothing else."""

import time

import pytest

from fedmerge.node.coordinator.lease_timeout import LoadMeter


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
