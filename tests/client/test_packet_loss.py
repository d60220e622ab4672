"""The detection of loss-limited connections, from simulated counters of the kernel."""

import pytest

from fedmerge.client import packet_loss
from fedmerge.client.packet_loss import LossMonitor, register_connection
from fedmerge.client.tcp_state import TcpState


def list_detections(monkeypatch, round_trip_seconds, segment_bytes, intervals):
    """``intervals`` has the bytes and the loss rate of one connection, for each sample."""
    states = {"connection": TcpState(0.2, 0, round_trip_seconds, segment_bytes, 10**9, 10**5)}
    monkeypatch.setattr(packet_loss, "read_tcp_state", states.get)
    monitor, detections = LossMonitor(), []
    with monitor.observe_connections():
        register_connection("connection")
    for byte_count, loss_rate in intervals:
        state = states["connection"]
        states["connection"] = state._replace(
            byte_count=state.byte_count + byte_count,
            lost_segment_count=state.lost_segment_count + loss_rate * byte_count / segment_bytes,
        )
        monitor.record_sample(1)
        detections.append(monitor.is_loss_limited())
    return detections


@pytest.mark.parametrize(
    ("round_trip_seconds", "segment_bytes", "bytes_per_second", "loss_rate", "is_limited"),
    [
        pytest.param(0.15, 1448, 120_000, 0.01, True, id="lossy"),
        pytest.param(0.03, 1448, 1_300_000, 0.002, True, id="nearer"),
        pytest.param(0.15, 1448, 120_000, 0, False, id="busy-node"),
        pytest.param(0.03, 1448, 1_300_000, 0.0005, False, id="busy-node-with-little-loss"),
        pytest.param(0.03, 60_000, 600_000, 0.1, False, id="large-segments"),
        pytest.param(0.15, 1448, 5_000_000, 0.01, False, id="loss-tolerant-congestion-control"),
    ],
)
def test_connection_is_limited_only_if_loss_explains_a_low_rate(
    monkeypatch, round_trip_seconds, segment_bytes, bytes_per_second, loss_rate, is_limited
):
    intervals = [(bytes_per_second, loss_rate)] * 10
    assert any(list_detections(monkeypatch, round_trip_seconds, segment_bytes, intervals)) == is_limited


def test_loss_that_begins_during_a_transfer_is_detected(monkeypatch):
    detections = list_detections(monkeypatch, 0.15, 1448, [(10**8, 0)] * 20 + [(120_000, 0.01)] * 10)
    assert not any(detections[:20]) and detections[-1]
