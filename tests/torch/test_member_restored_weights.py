"""The update and the drift correction count only the steps that the uploaded weights include."""

import copy

import pytest
from torch.distributed.checkpoint import state_dict as checkpoint

from fedmerge.formats.update_schema import STEP_COUNT_KEY
from fedmerge.member.drift import DriftState
from tests.torch.stream_training import CatalogFederation, Stream, TrainingProcess


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("step_count", [2, 4])
def test_steps_after_the_restored_weights_do_not_count(create_federation, tmp_path, is_restarted, step_count):
    paths, batches = CatalogFederation(create_federation, tmp_path).paths, list(Stream([[0, 1, 2, 3]] * 5))
    process = TrainingProcess(paths[0], batches).train_batches(batches[:2])
    best_weights = copy.deepcopy(process.model.state_dict())
    process.train_batches(batches[2:])
    if is_restarted:
        optimizer_state, process = process.optimizer.state_dict(), TrainingProcess(paths[0], batches)
        process.optimizer.load_state_dict(optimizer_state)
    process.model.load_state_dict(best_weights)
    process.train_batches(batches[2:step_count])
    reference = TrainingProcess(paths[1], batches).train_batches(batches[:step_count])
    assert [item.finish_round().arrays[STEP_COUNT_KEY] for item in (process, reference)] == [step_count] * 2
    actual, expected = (
        DriftState.load(item.member.client.get_state_path("drift.safetensors"))
        for item in (process, reference)
    )
    assert actual.rate_sums == expected.rate_sums


def test_step_that_initializes_the_optimizer_does_not_reset_the_progress(create_federation, tmp_path):
    path, batches = CatalogFederation(create_federation, tmp_path).paths[0], list(Stream([[0, 1, 2, 3]] * 5))
    process = TrainingProcess(path, batches).train_batches(batches)
    model_state, optimizer_state = checkpoint.get_state_dict(process.model, process.optimizer)
    restarted = TrainingProcess(path, batches)
    checkpoint.set_model_state_dict(restarted.model, model_state)
    checkpoint.set_optimizer_state_dict(restarted.model, restarted.optimizer, optimizer_state)
    assert restarted.finish_round().arrays[STEP_COUNT_KEY] == 5
