"""Input that is misread, because other input has the same form."""

import pytest
import torch
from torch import nn

from fedmerge import Client, InvalidInputError
from fedmerge.formats.class_list import read_class_list
from fedmerge.torch import create_update
from tests.known_issues.support import PromiseViolationError, check_promise
from tests.torch.stream_training import CatalogFederation, TrainingProcess
from tests.torch.test_member_normalization import BATCHES, RAW_BATCHES, expect_mismatch
from tests.torch.test_personalization import assert_accuracy_is_preserved


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="It resembles an untrained classifier.")
def test_unnormalized_embedding_model_with_labels_below_its_width_is_refused():
    with pytest.raises(InvalidInputError, match=r"(?i)embedding"):
        create_update(nn.Sequential(nn.Linear(6, 8)), [(torch.randn(40, 6), torch.arange(40) % 4)])


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="It resembles a free-text class name.")
def test_title_without_a_known_word_is_refused(tmp_path):
    (tmp_path / "classes.txt").write_text("Northern assortment\nOat milk\nRye bread\nGreen tea\n")
    with pytest.raises(InvalidInputError):
        read_class_list(tmp_path / "classes.txt")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The copies resemble distinct samples.")
def test_strongly_augmented_copies_of_held_out_samples_are_not_fitted():
    def create_loader(inputs, labels):
        copies = torch.cat([inputs + 1.5 * torch.randn_like(inputs) for _ in range(8)])
        dataset = torch.utils.data.TensorDataset(copies, labels.repeat(8))
        return torch.utils.data.DataLoader(dataset, 32, shuffle=True)

    assert_accuracy_is_preserved(create_loader, nn.Sequential)


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="start_round reports before it sees the loop's inputs."
)
def test_program_that_is_refused_for_its_normalization_leaves_no_report(create_federation, tmp_path):
    federation = CatalogFederation(create_federation, tmp_path)
    federation.run_round()
    process = TrainingProcess(federation.paths[0], RAW_BATCHES, validation_loader=RAW_BATCHES)
    with expect_mismatch("training loop"):
        process.train_batches(BATCHES)
    reports = [item.own for item in Client(federation.paths[0]).list_evaluations() if item.own]
    check_promise(not reports, f"The scores of unnormalised inputs were reported: {reports}")
