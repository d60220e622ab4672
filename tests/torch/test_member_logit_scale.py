"""An update tells the merge whether the member's loss applies the mean step's logit scale."""

from torch.nn import functional

from fedmerge.formats.update_schema import SCALES_LOGITS_KEY
from tests.torch.stream_training import CatalogFederation, Stream, TrainingProcess


def test_update_scales_logits_only_if_the_training_used_compute_loss(create_federation, tmp_path):
    federation, batches = CatalogFederation(create_federation, tmp_path), list(Stream([[0, 1, 2, 3]] * 2))
    update = TrainingProcess(federation.paths[0], batches).train_batches(batches).finish_round()
    assert SCALES_LOGITS_KEY in update.arrays

    process = TrainingProcess(federation.paths[1], batches)
    for inputs, labels in batches:
        functional.cross_entropy(process.model(inputs), labels).backward()
        process.optimizer.step()
    assert SCALES_LOGITS_KEY not in process.finish_round().arrays
