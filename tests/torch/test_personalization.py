"""Personalisation of a version, without a cluster."""

import copy

import pytest
import torch
from torch import nn

import fedmerge
import fedmerge.torch
from fedmerge.torch import recipe
from fedmerge.torch.personalization import fine_tuning, personalize_model


def create_ring_samples(seed, count=256):
    """No linear function of the inputs separates the two classes. The third class does not occur."""
    inputs = torch.randn(count, 2, generator=torch.Generator().manual_seed(seed))
    return inputs, (inputs.norm(dim=1) > 1).long()


def create_model(has_bias=True):
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(2, 16), nn.BatchNorm1d(16), nn.ReLU(), nn.Linear(16, 3, has_bias)).eval()


def personalize(model, samples, validation_samples=None):
    spec, original = fedmerge.torch.derive_spec(model, samples[0]), copy.deepcopy(model)
    log_prior = recipe.compute_log_prior(samples[1].bincount(minlength=len([*model.parameters()][-1])))
    validation_loader = validation_samples and [validation_samples]
    arrays = personalize_model(model, spec, [samples], validation_loader, None, None, lambda *_: log_prior)
    torch.testing.assert_close(model.state_dict(), original.state_dict(), rtol=0, atol=0)
    fedmerge.torch.load_model(original, arrays)
    return original, (0.96 * log_prior.exp() + 0.04 / len(log_prior)).log()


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


def test_fit_that_is_worse_on_the_held_out_data_leaves_only_the_prior_and_a_scale():
    model, (inputs, labels) = create_model(), create_ring_samples(1)
    optimizer = torch.optim.Adam(model.eval().parameters(), lr=0.03)
    for _ in range(300):
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(inputs), labels).backward()
        optimizer.step()
    personalized, log_prior = personalize(model, (inputs, 1 - labels), create_ring_samples(2))
    scale = personalized[3].weight.norm() / model[3].weight.norm()
    torch.testing.assert_close(personalized(inputs), scale * (model(inputs) + log_prior))


@pytest.mark.parametrize("sample_count", [1, 3])
def test_too_few_samples_to_hold_out_leave_only_the_prior(sample_count):
    model, samples = create_model(), create_ring_samples(0, sample_count)
    personalized, log_prior = personalize(model, samples)
    torch.testing.assert_close(personalized(samples[0]), model(samples[0]) + log_prior)


@pytest.mark.parametrize("has_bias", [True, False])
@pytest.mark.parametrize("validation_samples", [None, create_ring_samples(1, 1)], ids=["alone", "validated"])
@pytest.mark.parametrize("copy_count", [1, 8])
def test_copies_of_one_sample_give_a_finite_model(has_bias, validation_samples, copy_count):
    inputs, labels = (tensor.repeat_interleave(copy_count, dim=0) for tensor in create_ring_samples(0, 1))
    personalized, _ = personalize(create_model(has_bias), (inputs, labels), validation_samples)
    assert personalized(inputs).isfinite().all()


@torch.no_grad()
def test_unknown_classes_are_not_more_confident_than_in_the_version():
    torch.manual_seed(0)
    centers, model = 0.8 * torch.randn(400, 16), nn.Linear(16, 200)  # Half are not in the catalog.
    model.weight.copy_(centers[:200]), model.bias.copy_(-centers[:200].square().sum(dim=1) / 2)

    def draw_samples(first_class, class_count):
        labels = first_class + torch.randint(class_count, (4000,))
        return centers[labels] + torch.randn(4000, 16), labels

    personalized, _ = personalize(model, draw_samples(0, 40))
    (inputs, labels), unknown_inputs = draw_samples(0, 40), draw_samples(200, 200)[0]
    accuracy, published_accuracy = (
        (m(inputs).argmax(1) == labels).float().mean() for m in (personalized, model)
    )
    assert accuracy > published_accuracy + 0.1

    def compute_confidences(samples):
        return [item(samples).softmax(dim=1).amax(dim=1) for item in (personalized, model)]

    actual, published = compute_confidences(inputs)
    assert abs(actual.mean() - published.mean()) < 0.03
    actual, published = compute_confidences(unknown_inputs)
    assert (actual > 0.8).sum() <= (published > 0.8).sum()


def test_class_that_was_retired_after_the_version_is_not_predicted():
    model, labels = nn.Linear(3, 3), torch.arange(300) % 3
    inputs = torch.eye(3)[labels] + 0.1 * torch.randn(300, 3, generator=torch.Generator().manual_seed(0))
    model.load_state_dict({"weight": 30 * torch.eye(3), "bias": torch.zeros(3)})
    spec = fedmerge.torch.derive_spec(model, inputs, class_names=["a", "b", "c"]).replace_retired_classes(
        ["c"]
    )
    loader = [(inputs[labels < 2], labels[labels < 2])]
    arrays = personalize_model(model, spec, loader, None, None, None, lambda *_: torch.zeros(3))
    fedmerge.torch.load_model(model, arrays)
    assert torch.equal(model(inputs).argmax(dim=1) == labels, labels != 2)


def test_retired_class_is_not_learned_again():
    model, labels = nn.Linear(3, 3), torch.arange(300) % 3
    inputs = torch.eye(3)[labels] + 0.1 * torch.randn(300, 3, generator=torch.Generator().manual_seed(0))
    model.load_state_dict({"weight": torch.zeros(3, 3), "bias": torch.tensor([0, 0, -16.0])})
    spec = fedmerge.torch.derive_spec(model, inputs, class_names=["a", "b", "c"]).replace_retired_classes(
        ["c"]
    )
    arrays = personalize_model(model, spec, [(inputs, labels)], None, None, None, lambda *_: torch.zeros(3))
    fedmerge.torch.load_model(model, arrays)
    predictions = model(inputs).argmax(dim=1)
    assert torch.equal(predictions == labels, labels != 2)


def test_model_without_a_classifier_is_refused():
    with pytest.raises(fedmerge.InvalidInputError, match="personalize needs a classifier"):
        personalize(nn.Sequential(nn.Linear(2, 3), nn.LayerNorm(3)), create_ring_samples(0))


def test_final_fine_tuning_that_adds_held_out_errors_is_discarded(monkeypatch):
    train_parameters = fine_tuning._train_parameters

    def diverge_in_final_run(*arguments, is_trial):
        parameters = train_parameters(*arguments, is_trial=is_trial)
        return {name: value + 100 * (not is_trial) for name, value in parameters.items()}

    monkeypatch.setattr(fine_tuning, "_train_parameters", diverge_in_final_run)
    inputs, labels = create_ring_samples(1)
    personalized, _ = personalize(create_model(), create_ring_samples(0), (inputs, labels))
    assert (personalized(inputs).argmax(dim=1) == labels).float().mean() > 0.9


class NoisyDataset(torch.utils.data.TensorDataset):
    def __getitem__(self, index):
        inputs, label = super().__getitem__(index)
        return inputs + 0.2 * torch.randn_like(inputs), label


class NoisyStream(torch.utils.data.IterableDataset):
    def __init__(self, dataset, epoch_count):
        self.dataset, self.epoch_count = dataset, epoch_count

    def __iter__(self):
        for _ in range(self.epoch_count):
            yield from map(self.dataset.__getitem__, torch.randperm(len(self.dataset)))


@pytest.mark.parametrize("epoch_count", [None, 1, 8], ids=["indexed", "stream", "repeating_stream"])
def test_augmented_copies_of_held_out_samples_are_not_fitted(epoch_count):
    def create_loader(inputs, labels):
        dataset = NoisyDataset(inputs, labels)
        return torch.utils.data.DataLoader(NoisyStream(dataset, epoch_count) if epoch_count else dataset, 32)

    assert_accuracy_is_preserved(create_loader, nn.Sequential)


@pytest.mark.parametrize("copy_count", [2, 8])
def test_stored_near_copies_of_held_out_samples_are_not_fitted(copy_count):
    def create_loader(inputs, labels):
        copies = torch.cat([inputs + 0.5 * torch.randn_like(inputs) for _ in range(copy_count)])
        dataset = torch.utils.data.TensorDataset(copies, labels.repeat(copy_count))
        return torch.utils.data.DataLoader(dataset, 32, shuffle=True)

    assert_accuracy_is_preserved(create_loader, nn.Sequential)


class UnpaddingModel(nn.Sequential):
    def forward(self, inputs):
        return super().forward(inputs[:, :32])


@pytest.mark.parametrize("is_grouped_by_length", [False, True])
def test_held_out_samples_with_another_padding_are_not_fitted(is_grouped_by_length):
    """If it is grouped by length, every batch in another order has the maximum length."""
    lengths = [min(index % 10, 8) if is_grouped_by_length else index for index in range(200)]

    def create_loader(inputs, labels):
        def pad_batch(indices):
            return nn.functional.pad(inputs[indices], (0, max(lengths[i] for i in indices))), labels[indices]

        sampler = sorted(range(200), key=lengths.__getitem__) if is_grouped_by_length else None
        return torch.utils.data.DataLoader(range(200), 20, sampler is None, sampler, collate_fn=pad_batch)

    assert_accuracy_is_preserved(create_loader, UnpaddingModel)


def assert_accuracy_is_preserved(create_loader, model_class):
    """The version is the Bayes classifier, so every fit to the few samples is worse."""
    torch.manual_seed(0)
    centers, labels, test_labels = (
        torch.randn(40, 32),
        torch.arange(40).repeat(5),
        torch.arange(40).repeat(200),
    )
    model = model_class(nn.Linear(32, 32), nn.Linear(32, 40))
    weights = (torch.eye(32), torch.zeros(32), centers / 4, -centers.square().sum(dim=1) / 8)
    model.load_state_dict(dict(zip(model.state_dict(), weights, strict=True)))
    inputs, test_inputs = (centers[item] + 2 * torch.randn(len(item), 32) for item in (labels, test_labels))
    loader = create_loader(inputs, labels)
    spec, log_prior = fedmerge.torch.derive_spec(model, inputs), recipe.compute_log_prior(labels.bincount())
    published_accuracy = (model(test_inputs).argmax(dim=1) == test_labels).float().mean()
    arrays = personalize_model(model, spec, loader, None, None, None, lambda *_: log_prior)
    fedmerge.torch.load_model(model, arrays)
    assert (model(test_inputs).argmax(dim=1) == test_labels).float().mean() > published_accuracy - 0.06
