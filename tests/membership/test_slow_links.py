import asyncio
import time
from types import SimpleNamespace

import pytest

from fedmerge.membership.peers import PeerUnreachableError
from fedmerge.membership.slow_links import (
    LinkMeasurement,
    LinkMonitor,
    _measure_responsive_seconds,
    find_slow_nodes,
)


def create_measurement(probe_rate, **waiting_rates):
    return LinkMeasurement(
        probe_rate=probe_rate, transfer_rates=waiting_rates, waiting_names=frozenset(waiting_rates)
    )


def find_among(*measurements):
    return find_slow_nodes(dict(zip("abcd", measurements, strict=False)))


FAST = create_measurement(200e6)


def test_slow_transfer_is_attributed_to_the_end_whose_probes_are_slow():
    assert find_among(create_measurement(200e6, b=2e6), create_measurement(1e6), FAST) == {"b"}
    assert find_among(create_measurement(1e6, b=2e6), FAST, FAST) == {"a"}


def test_node_whose_probes_time_out_is_slow_without_any_transfer():
    assert find_among(FAST, FAST, create_measurement(0.0)) == {"c"}


def test_full_link_is_not_slow():
    readers = [create_measurement(200e6, c=10e6)] * 2
    assert find_among(*readers, create_measurement(0.0)) == set()


def test_distant_node_that_delays_no_transfer_is_not_slow():
    assert find_among(FAST, FAST, create_measurement(2e6)) == set()


def test_no_node_is_slow_if_most_links_are():
    assert find_among(FAST, create_measurement(0.0, a=1e4), create_measurement(0.0, a=1e5)) == set()


@pytest.mark.parametrize(("responsive_seconds", "expected"), [(1.0, {"c"}), (0.025, set()), (0.0, set())])
def test_late_event_loop_excuses_only_the_time_that_it_cost(responsive_seconds, expected):
    late = create_measurement(0.0).model_copy(update={"responsive_seconds": responsive_seconds})
    assert find_among(FAST, FAST, late) == expected


@pytest.mark.anyio
async def test_blocked_event_loop_is_not_responsive():
    async def block_loop():
        for _ in range(5):
            await asyncio.sleep(0)
            time.sleep(0.1)

    assert await _measure_responsive_seconds(asyncio.create_task(block_loop())) == 0


async def detect_on_first_node(windows, overloaded_names=""):
    """Return the nodes that node a marks. Each window has the measurements that arrive, by node."""
    marked_names, answers = set(), {name: [window.get(name) for window in windows] for name in "abcde"}

    async def request_bytes(node, *arguments, **options):
        if (measurement := answers[node.name].pop(0)) is None:
            raise PeerUnreachableError(node.name, TimeoutError())
        return measurement.model_copy(update={"answering_names": frozenset("abcde")}).model_dump_json()

    async def measure_link():
        return answers["a"].pop(0)

    nodes = [SimpleNamespace(name=name) for name in answers]
    membership = SimpleNamespace(
        local_node=nodes[0],
        list_measurable_nodes=lambda: nodes,
        is_overloaded=overloaded_names.__contains__,
        report_slow_nodes=marked_names.update,
    )
    monitor = LinkMonitor(membership, SimpleNamespace(request_bytes=request_bytes))
    monitor._measure_link = measure_link
    await monitor.detect_slow_nodes()
    return marked_names


@pytest.mark.anyio
async def test_slow_node_marks_itself_although_it_misses_most_answers_and_was_overloaded():
    timeout = create_measurement(0.0)
    assert await detect_on_first_node([{"a": timeout, "b": FAST}, {"a": timeout}], "a") == {"a"}
    assert await detect_on_first_node([{"a": timeout, "b": FAST}, {"a": FAST}]) == set()
    assert await detect_on_first_node([{"a": timeout}, {"a": timeout}]) == set()


@pytest.mark.anyio
async def test_busy_observers_mark_a_silent_node_unless_it_has_reported_an_overload():
    windows = [dict.fromkeys("abcd", FAST), dict.fromkeys("abcd", create_measurement(3e6))]
    assert await detect_on_first_node(windows) == {"e"}
    assert await detect_on_first_node(windows, "e") == set()
