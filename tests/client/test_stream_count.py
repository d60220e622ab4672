"""The choice of the stream count, on simulated links."""

import math

import pytest

from fedmerge.client.stream_count import StreamCountController

MIB = 2**20
PART_BYTES, PART_COUNT = 16 * MIB, 24
STEP_SECONDS = 0.1


def simulate_upload(link_rate, stream_rate=math.inf, reset_interval_seconds=math.inf):
    """Return the duration as a multiple of the least possible one, and the highest stream count."""
    controller, streams, remaining_count = StreamCountController(8, 0.0), [], PART_COUNT
    min_seconds = PART_COUNT * PART_BYTES / min(link_rate, 8 * stream_rate)
    now, reset_time, max_count = 0.0, reset_interval_seconds, 0
    while remaining_count and now < 20 * min_seconds:
        now += STEP_SECONDS
        streams += [[now, 0, now] for _ in range(min(controller.limit, remaining_count) - len(streams))]
        max_count = max(max_count, len(streams))
        step_bytes = min(stream_rate, link_rate / len(streams)) * STEP_SECONDS
        for stream in [*streams]:
            start_time, sent_bytes, slice_time = stream
            stream[1] += step_bytes
            if slice_count := stream[1] // MIB - sent_bytes // MIB:
                controller.record_slice(slice_count * MIB, slice_time, now, len(streams))
                stream[2] = now
            if stream[1] >= PART_BYTES:
                streams.remove(stream)
                remaining_count -= 1
                controller.record_completion(start_time, now)
        if now >= reset_time:
            for start_time, *_ in streams:
                controller.record_interruption(start_time, now)
            streams, reset_time = [], now + reset_interval_seconds
    return now / min_seconds, max_count


@pytest.mark.parametrize("stream_rate", [30e3, 170e3, 1e6])
def test_all_streams_run_if_each_adds_goodput(stream_rate):
    slowdown, max_count = simulate_upload(12.5e6, stream_rate)
    assert max_count == 8 and slowdown < 1.2


@pytest.mark.parametrize("link_rate", [125e3, 1.25e6])
def test_saturated_link_gets_few_streams(link_rate):
    assert simulate_upload(link_rate)[1] <= 4


@pytest.mark.parametrize(("link_rate", "max_slowdown"), [(350e3, 2.5), (1.25e6, 2), (6.25e6, 1.3)])
def test_upload_completes_on_a_saturated_link_that_resets_every_minute(link_rate, max_slowdown):
    assert simulate_upload(link_rate, reset_interval_seconds=60)[0] < max_slowdown


def test_streams_that_add_goodput_stay_after_resets():
    assert simulate_upload(12.5e6, 170e3, reset_interval_seconds=150)[0] < 2


def test_limit_rises_if_buffers_hide_the_goodput():
    controller = StreamCountController(8, 0.0)
    for _ in range(2):
        controller.record_slice(4 * MIB, 0.0, 0.01, 2)
        controller.record_completion(0.0, 25.0)
    assert controller.limit == 8


@pytest.mark.parametrize(("part_seconds", "expected_limit"), [(9.0, 32), (60.0, 4)])
def test_limit_for_small_parts_rises_only_while_they_are_quick(part_seconds, expected_limit):
    controller = StreamCountController(32, 0.0, has_small_parts=True)
    for _ in range(4):
        controller.record_completion(0.0, part_seconds)
    assert controller.limit == expected_limit


def test_small_parts_keep_eight_streams_through_outages_until_none_completes():
    controller = StreamCountController(32, 0.0, has_small_parts=True)
    for start_time in range(0, 600, 60):
        for _ in range(4):
            controller.record_completion(start_time, start_time + 9)
        controller.record_interruption(start_time + 10, start_time + 50)
        assert controller.limit == 8
    controller.record_interruption(600, 650)
    assert controller.limit == 1
