"""A checkpoint holds the round's progress until the update is saved."""

import errno

import pytest

from fedmerge.formats.update_schema import STEP_COUNT_KEY
from tests.torch.stream_training import CatalogFederation, Stream, TrainingProcess


def test_checkpoint_after_a_failed_save_holds_the_progress(create_federation, tmp_path, monkeypatch):
    def raise_disk_full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    path, batches = CatalogFederation(create_federation, tmp_path).paths[0], list(Stream([[0, 1, 2, 3]] * 3))
    process = TrainingProcess(path, batches).train_batches(batches)
    monkeypatch.setattr(process.member._state, "save_update", raise_disk_full)
    with pytest.raises(OSError, match="No space"):
        process.finish_round()
    restarted = TrainingProcess(path, batches)
    restarted.model.load_state_dict(process.model.state_dict())
    restarted.optimizer.load_state_dict(process.optimizer.state_dict())
    assert restarted.finish_round().arrays[STEP_COUNT_KEY] == 3
