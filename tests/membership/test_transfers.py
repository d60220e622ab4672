"""A slow transfer is no stall."""

import itertools
from types import SimpleNamespace

import pytest

from fedmerge.membership import transfers

pytestmark = pytest.mark.anyio

ACTIVE_SAMPLE_COUNT = 40


@pytest.mark.parametrize("activity", ["bytes", "completion", "task"])
async def test_stall_is_reported_only_after_the_last_progress(monkeypatch, activity):
    async def skip_sleep(_):
        pass

    def get_progress():
        index = next(sample_indices)
        if index <= ACTIVE_SAMPLE_COUNT and activity == "bytes":
            transfer.request_body = SimpleNamespace(sent_byte_count=index + 1)
        if index <= ACTIVE_SAMPLE_COUNT and activity == "completion":
            with tracker.track_transfer("node-3"):
                pass
        return min(index, ACTIVE_SAMPLE_COUNT) if activity == "task" else None

    tracker, sample_indices = transfers.TransferTracker(), itertools.count()
    with monkeypatch.context() as patches, tracker.track_transfer("node-2") as transfer:
        patches.setattr(transfers.asyncio, "sleep", skip_sleep)
        assert await tracker.wait_for_stall(get_progress) == ["node-2"]
    assert 0 < next(sample_indices) - ACTIVE_SAMPLE_COUNT - transfers.STALL_TIMEOUT_SECONDS <= 2
