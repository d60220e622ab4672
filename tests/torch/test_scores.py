"""The scores that a ``Member`` reports by default."""

import math

import pytest
import torch
from torch import nn
from torch.nn import functional

from fedmerge.torch.evaluation import measure_accuracy
from fedmerge.torch.loss_scores import compute_average_precisions, measure_score


def create_scaling_model(width, scale=1.0, offset=0.0):
    model = nn.Linear(width, width)
    model.load_state_dict({"weight": scale * torch.eye(width), "bias": torch.zeros(width) + offset})
    return model


def test_accuracy_shows_a_lost_class_that_the_prior_and_the_class_mix_hide():
    labels = torch.tensor([0] * 90 + [1] * 9 + [2])
    batches, log_prior = [(torch.eye(3)[labels], labels)], torch.tensor([0.0, 0.0, -9.0])
    intact, damaged = (
        measure_accuracy(create_scaling_model(3, offset=offset), batches, None, None, lambda *_: log_prior)
        for offset in (0.0, torch.tensor([0.0, 0.0, -2.0]))
    )
    assert (intact.score, damaged.score) == (1, pytest.approx(2 / 3))
    assert intact.adjusted_score == damaged.adjusted_score == 0.99


@pytest.mark.parametrize("seed", range(5))
def test_average_precision_equals_its_definition_with_ties(seed):
    generator = torch.Generator().manual_seed(seed)
    scores = torch.randint(4, (6, 9), generator=generator).float()
    is_positive = (torch.rand(6, 9, generator=generator) < 0.3) | (torch.arange(9) == 0)
    expected = [
        torch.stack([positives[row >= value].float().mean() for value in row[positives]]).mean()
        for row, positives in zip(scores, is_positive, strict=True)
    ]
    torch.testing.assert_close(compute_average_precisions(scores, is_positive), torch.stack(expected))


@pytest.mark.parametrize(
    "criterion",
    [
        lambda logits, labels: nn.BCEWithLogitsLoss()(logits, torch.eye(5)[labels]),
        lambda logits, labels: functional.binary_cross_entropy_with_logits(
            logits[:, 0], (labels == 0).float()
        ),
        lambda logits, labels: functional.cross_entropy(logits, labels - 101 * (labels == 1)),
        lambda logits, labels: functional.cross_entropy(logits.T[None], torch.eye(5)[labels].T[None]),
    ],
)
def test_default_score_of_a_cross_entropy_follows_the_ranking_and_not_the_calibration(criterion):
    labels = torch.arange(200) % 5
    inputs = torch.eye(5)[labels] + 0.3 * torch.randn(200, 5, generator=torch.Generator().manual_seed(0))

    def measure(*arguments):
        model = create_scaling_model(5, *arguments)
        return measure_score(
            model, [(inputs, labels)], lambda net, batch: criterion(net(batch[0]), batch[1]), None
        ).score

    assert measure(3.0, 2.0) == pytest.approx(measure(0.1)) and measure(1.0) > 0.9
    assert max(measure(-1.0), measure(0.0)) < 0.3
    assert math.isnan(measure(math.nan))


def test_loss_with_a_regression_term_is_reported_as_a_loss():
    def compute_loss(model, batch):
        return functional.cross_entropy(model(batch), torch.arange(3)) + functional.l1_loss(
            model(batch), -batch
        )

    model, batch = create_scaling_model(3), torch.eye(3)
    expected = (pytest.approx(-compute_loss(model, batch).item()), 3, "negated_loss")
    assert measure_score(model, [batch], compute_loss, None)[:3] == expected
