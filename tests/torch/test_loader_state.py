"""``Member`` reads whole passes of a resumable loader, and leaves it at its restored position."""

from itertools import islice

import pytest
from torch.utils import data

from tests.torch.stream_training import CatalogFederation, TrainingProcess, create_batch

SAMPLES = list(zip(*create_batch([0, 1, 2, 3], 0), strict=True))


class ResumableStream(data.IterableDataset):
    """It changes its position in place."""

    def __init__(self, start_index):
        self._position = {"index": start_index}

    def state_dict(self):
        return self._position

    def load_state_dict(self, state):
        self._position.update(state)

    def __iter__(self):
        start_index, self._position["index"] = self._position["index"], 0
        return iter(SAMPLES[start_index:])


class ResumableLoader(data.DataLoader):
    """``state_dict`` has the position of the last pass, and only ``load_state_dict`` resumes from one."""

    _start_index = _batch_index = 0

    def state_dict(self):
        return {"batch_index": self._batch_index}

    def load_state_dict(self, state):
        self._start_index = state["batch_index"]
        return self

    def __iter__(self):
        self._batch_index, self._start_index = self._start_index, 0
        for batch in islice(super().__iter__(), self._batch_index, None):
            self._batch_index += 1
            yield batch


class ResumableSampler:
    def __init__(self, start_index):
        self._start_index = start_index

    def __iter__(self):
        start_index, self._start_index = self._start_index, 0
        return iter(range(start_index, len(SAMPLES)))


@pytest.mark.parametrize(
    "create_loader",
    [
        lambda: data.DataLoader(ResumableStream(230), 10),
        lambda: ResumableLoader(SAMPLES, 10).load_state_dict({"batch_index": 23}),
        lambda: data.DataLoader(SAMPLES, 10, sampler=ResumableSampler(230)),
    ],
    ids=["dataset", "loader", "sampler"],
)
def test_round_keeps_the_restored_position(create_federation, tmp_path, create_loader):
    loader = create_loader()
    process = TrainingProcess(CatalogFederation(create_federation, tmp_path).paths[0], loader)
    batches = [*iter(loader)]
    assert len(batches) == 2
    assert process.train_batches(batches).finish_round().sample_count == 250
    assert len([*iter(loader)]) == 25
