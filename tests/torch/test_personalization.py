"""Personalisation of a version, without a cluster."""

import copy

import pytest
import torch
from torch import nn

import fedmerge
import fedmerge.torch
from fedmerge.torch import recipe
from fedmerge.torch.personalization import personalize_model


def create_ring_samples(seed, count=256):
    """No linear function of the inputs separates the two classes. The third class does not occur."""
    inputs = torch.randn(count, 2, generator=torch.Generator().manual_seed(seed))
    return inputs, (inputs.norm(dim=1) > 1).long()


def create_model(has_bias=True):
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(2, 16), nn.BatchNorm1d(16), nn.ReLU(), nn.Linear(16, 3, has_bias)).eval()


def personalize(model, samples, validation_samples=None):
    log_prior = recipe.compute_log_prior(samples[1].bincount(minlength=3))
    spec, original = fedmerge.torch.derive_spec(model, samples[0]), copy.deepcopy(model)
    validation_loader = validation_samples and [validation_samples]
    arrays = personalize_model(model, spec, [samples], validation_loader, None, None, lambda *_: log_prior)
    torch.testing.assert_close(model.state_dict(), original.state_dict(), rtol=0, atol=0)
    fedmerge.torch.load_model(original, arrays)
    return original, log_prior


@pytest.mark.parametrize(
    ("has_bias", "dtype", "is_frozen"),
    [
        (True, torch.float32, False),
        (False, torch.float32, False),
        (True, torch.bfloat16, False),
        (True, torch.float32, True),
    ],
)
def test_untrained_version_learns_the_members_classes(has_bias, dtype, is_frozen):
    model = create_model(has_bias).to(dtype).requires_grad_(not is_frozen)
    personalized, _ = personalize(model, create_ring_samples(0))
    inputs, labels = create_ring_samples(1)
    assert (personalized(inputs.to(dtype)).argmax(dim=1) == labels).float().mean() > 0.9
    assert torch.equal(personalized[0].weight, model[0].weight) == is_frozen


def test_fit_that_is_worse_on_the_held_out_data_leaves_only_the_prior():
    model, (inputs, labels) = personalize(create_model(), create_ring_samples(0))[0], create_ring_samples(1)
    personalized, log_prior = personalize(model, (inputs, 1 - labels), create_ring_samples(2))
    torch.testing.assert_close(personalized(inputs), model(inputs) + log_prior)


def test_too_few_samples_to_hold_out_leave_only_the_prior():
    model, samples = create_model(), create_ring_samples(0, 3)
    personalized, log_prior = personalize(model, samples)
    torch.testing.assert_close(personalized(samples[0]), model(samples[0]) + log_prior)


def test_model_without_a_classifier_is_refused():
    with pytest.raises(fedmerge.InvalidInputError, match="personalize needs a linear layer"):
        personalize(nn.Sequential(nn.Linear(2, 3), nn.LayerNorm(3)), create_ring_samples(0))
