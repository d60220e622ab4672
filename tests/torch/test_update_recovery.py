"""An update is created wherever training works: with little memory, and despite a few bad samples."""

import subprocess
import sys

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils import data

import fedmerge
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS
from fedmerge.torch import create_update
from fedmerge.torch.data.slicing import slice_item
from fedmerge.torch.personalization import personalize_model
from tests.torch import stream_training
from tests.torch.stream_training import CENTERS, CatalogFederation, TrainingProcess


def create_samples(sample_count=200):
    labels = torch.arange(sample_count) % 4
    return CENTERS[labels] + torch.randn(sample_count, 6, generator=torch.Generator().manual_seed(0)), labels


def create_loader(inputs, labels):
    return data.DataLoader(data.TensorDataset(inputs, labels), 20)


def create_model(*layers):
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(6, 8, bias=False), *layers, nn.Linear(8, 4))


def compute_loss(model, batch):
    return nn.functional.cross_entropy(model(batch[0]), batch[1])


def read_class_means(update):
    return update.arrays[CLASS_STATISTIC_KEYS.means].astype(np.float32)


class SquareRoot(nn.Module):
    def forward(self, features):
        return features.abs().sqrt()


@pytest.mark.parametrize(
    ("layer", "sample"),
    [
        (nn.ReLU(), [torch.nan] * 6),
        (nn.Tanh(), [torch.inf, 0, 0, 0, 0, 0]),
        (nn.Tanh(), [1e30] * 6),
        (SquareRoot(), [0] * 6),
        (nn.BatchNorm1d(8, track_running_stats=False), [torch.nan] * 6),
    ],
    ids=["logits", "input", "square", "gradient", "batch_statistics"],
)
def test_non_finite_samples_are_skipped_and_reported(layer, sample, caplog):
    model, (inputs, labels) = create_model(layer), create_samples()
    is_usable = ~torch.isin(torch.arange(200), torch.tensor([0, 77]))
    expected = create_update(model, create_loader(inputs[is_usable], labels[is_usable]))
    inputs[~is_usable] = torch.tensor(sample, dtype=torch.float32)
    update = create_update(model, create_loader(inputs, labels))
    np.testing.assert_array_equal(read_class_means(update), read_class_means(expected))
    assert "Skipped 2 of 200 samples" in caplog.text


@pytest.mark.parametrize("has_base", [False, True])
@pytest.mark.parametrize("value", [1e6, 1e19, 1e20])
def test_sample_with_huge_values_is_skipped_and_reported(value, has_base, caplog):
    model, (inputs, labels) = create_model(nn.ReLU()), create_samples()
    base_model = {name: 2 * tensor.numpy() for name, tensor in model.state_dict().items()}
    options = {"base_model": base_model} if has_base else {}
    is_usable = torch.arange(200) != 77
    expected = create_update(model, create_loader(inputs[is_usable], labels[is_usable]), **options)
    inputs[77] = value
    update = create_update(model, create_loader(inputs, labels), **options)
    np.testing.assert_array_equal(read_class_means(update), read_class_means(expected))
    assert "Skipped 1 of 200 samples" in caplog.text


class MaskedInputs(nn.Module):
    def forward(self, inputs):
        return inputs.where(inputs > -1e8, 0)


@pytest.mark.parametrize("value", [-1e9, -torch.inf, torch.nan])
def test_extreme_inputs_that_the_model_masks_are_not_skipped(value, caplog):
    inputs, labels = create_samples()
    inputs[::4, 0] = value
    create_update(nn.Sequential(MaskedInputs(), create_model(nn.ReLU())), create_loader(inputs, labels))
    assert "Skipped" not in caplog.text


def test_non_finite_sample_of_a_rare_class_outside_the_uniform_sample_is_skipped(caplog):
    inputs, labels = create_samples(2000)
    labels = labels % 3
    labels[-6:], inputs[-1] = 3, torch.nan
    update = create_update(create_model(), create_loader(inputs, labels), importance_sample_count=100)
    assert len(read_class_means(update)) == 4
    assert "Skipped 1 of" in caplog.text


def test_batch_with_a_non_finite_loss_is_skipped(caplog):
    inputs, labels = create_samples()
    inputs[0] = torch.nan
    create_update(create_model(), create_loader(inputs, labels), loss_function=compute_loss)
    assert "Skipped 1 of 10 batches" in caplog.text


def test_many_non_finite_samples_are_refused():
    inputs, labels = create_samples()
    inputs[::4] = torch.nan
    with pytest.raises(fedmerge.InvalidInputError, match="50 of 200 samples") as error:
        create_update(create_model(), create_loader(inputs, labels))
    assert error.value.code == "non_finite_value"


@pytest.mark.parametrize("value", [torch.nan, 1e30])
def test_running_statistics_that_a_skipped_batch_made_non_finite_are_measured_again(
    create_federation, tmp_path, value, caplog
):
    model, (inputs, labels) = create_model(nn.BatchNorm1d(8)), create_samples()
    config = CatalogFederation(create_federation, tmp_path, model).paths[0]
    clean_inputs, inputs[77] = inputs.clone(), value
    loader = data.DataLoader(data.TensorDataset(inputs, labels), 20)
    member = fedmerge.torch.Member(config, model, loader, class_names=stream_training.CLASS_NAMES)
    member.start_round()
    member.attach_optimizer(optimizer := torch.optim.SGD(model.parameters(), 0.1))
    for batch_inputs, batch_labels in loader:
        optimizer.zero_grad()
        loss = member.compute_loss(model(batch_inputs), batch_labels)
        if (batch_inputs.abs() < 100).all():
            loss.backward()
            optimizer.step()
    assert not model[1].running_var.isfinite().all()
    assert member.finish_round().round == 1
    variances = stream_training.read_update(member).tensors["1.running_var"]
    np.testing.assert_allclose(variances, model[0](clean_inputs).var(dim=0).detach(), rtol=0.1)
    assert "measured again" in caplog.text


def test_round_completes_if_the_loop_skipped_a_non_finite_sample(create_federation, tmp_path):
    inputs, labels = create_samples()
    inputs[77] = torch.nan
    loader = create_loader(inputs, labels)
    process = TrainingProcess(CatalogFederation(create_federation, tmp_path).paths[0], loader)
    process.train_batches([batch for batch in loader if batch[0].isfinite().all()])
    assert process.finish_round().sample_count == 200


class DamagedDataset(data.TensorDataset):
    def __init__(self, damaged_indices):
        super().__init__(*create_samples())
        self._damaged_indices = damaged_indices

    def __getitem__(self, index):
        if index in self._damaged_indices:
            raise OSError(f"{index}.jpg is truncated")
        return super().__getitem__(index)


@pytest.mark.parametrize("worker_count", [0, 1])
@pytest.mark.parametrize("options", [{}, {"loss_function": compute_loss}])
def test_only_a_few_unreadable_samples_are_skipped(options, worker_count, caplog):
    few, many = (
        data.DataLoader(DamagedDataset(indices), 20, num_workers=worker_count)
        for indices in ([0, 1, 77], range(0, 200, 4))
    )
    create_update(create_model(), few, **options)
    assert "Skipped 3 of 200 samples that loader cannot read" in caplog.text
    assert "77.jpg is truncated" in caplog.text
    with pytest.raises(OSError, match="is truncated"):
        create_update(create_model(), many, **options)


@pytest.mark.parametrize(("options", "has_targets"), [({}, False), ({"num_workers": 1}, True)], ids=str)
def test_round_starts_despite_an_unreadable_sample(create_federation, tmp_path, options, has_targets, caplog):
    dataset = DamagedDataset([0])
    if has_targets:
        dataset.targets = dataset.tensors[1]
    config = CatalogFederation(create_federation, tmp_path).paths[0]
    process = TrainingProcess(config, data.DataLoader(dataset, 150, **options))
    assert "0.jpg is truncated" in caplog.text
    assert process.train_batches([create_samples()]).finish_round().sample_count == 200


def test_start_of_a_round_raises_the_error_of_many_unreadable_samples(create_federation, tmp_path):
    config = CatalogFederation(create_federation, tmp_path).paths[0]
    with pytest.raises(OSError, match="is truncated"):
        TrainingProcess(config, data.DataLoader(DamagedDataset(range(0, 200, 4)), 20))


@pytest.mark.parametrize("value", [None, 1e20, 1e30, torch.nan])
@pytest.mark.parametrize("layer", [nn.ReLU(), nn.LayerNorm(8)], ids=["relu", "layer_norm"])
def test_personalization_skips_and_reports_a_bad_sample(layer, value, caplog):
    """Without a ``value``, the sample is unreadable."""
    model, dataset = create_model(layer), DamagedDataset([77] if value is None else [])
    dataset.tensors[0][77] = value or 0
    spec, loader = fedmerge.torch.derive_spec(model, CENTERS), data.DataLoader(dataset, 20)
    arrays = personalize_model(model, spec, loader, None, None, None, lambda *_: torch.zeros(4))
    fedmerge.torch.load_model(model, arrays)
    inputs, labels = create_samples()
    assert (model(inputs).argmax(dim=1) == labels).float().mean() > 0.9
    assert "Skipped" in caplog.text


class SampleStream(data.IterableDataset):
    def __iter__(self):
        return zip(*create_samples(), strict=True)


@pytest.mark.parametrize("dataset", [SampleStream(), list(SampleStream())], ids=["stream", "indexed"])
def test_collate_fn_that_requires_full_batches_does_not_change_the_update(dataset):
    def collate_full_batch(samples):
        assert len(samples) == 32
        return data.default_collate(samples)

    expected, actual = (
        create_update(create_model(), data.DataLoader(dataset, 32, drop_last=True, collate_fn=collate_fn))
        for collate_fn in (None, collate_full_batch)
    )
    assert actual.digest == expected.digest


def limit_batch_size(model, max_size, error):
    def raise_error(_, args):
        if len(args[0]) > max_size:
            raise error

    model[-1].register_forward_pre_hook(raise_error)


@pytest.mark.parametrize("options", [{}, {"loss_function": compute_loss}])
@pytest.mark.parametrize("error", [torch.OutOfMemoryError(), RuntimeError("CUBLAS_STATUS_ALLOC_FAILED")])
def test_batches_are_halved_until_they_fit(error, options):
    model, loader = stream_training.create_model(), create_loader(*create_samples())
    expected = create_update(model, loader, **options)
    limit_batch_size(model, 7, error)
    update = create_update(model, loader, **options)
    assert (update.sample_count, update.arrays.keys()) == (200, expected.arrays.keys())
    if not options:
        np.testing.assert_allclose(read_class_means(update), read_class_means(expected), atol=0.01)


def test_error_is_raised_if_no_batch_size_fits():
    model = create_model()
    limit_batch_size(model, 0, torch.OutOfMemoryError())
    with pytest.raises(torch.OutOfMemoryError):
        create_update(model, create_loader(*create_samples()), loss_function=compute_loss)


ADDRESS_SPACE_PROGRAM = """
import resource, psutil, torch, fedmerge.torch
from torch import nn

torch.set_num_threads(1)
layers = [nn.Conv1d(1, 4, 1), nn.Upsample(2**19), *(nn.Tanh() for _ in range(4)), nn.AdaptiveAvgPool1d(1)]
model = nn.Sequential(*layers, nn.Flatten(), nn.Linear(4, 2))
inputs, labels = torch.randn(32, 1, 8), torch.arange(32) % 2
fedmerge.torch.create_update(model, [(inputs[:2], labels[:2])])
limit = psutil.Process().memory_info().vms + 700 * 2**20
resource.setrlimit(resource.RLIMIT_AS, (limit, limit))
print(fedmerge.torch.create_update(model, [(inputs, labels)]).sample_count)
"""


def test_failed_cpu_allocation_halves_the_batch():
    result = subprocess.run([sys.executable, "-c", ADDRESS_SPACE_PROGRAM], capture_output=True, text=True)
    assert result.stdout == "32\n", result.stderr
    assert "Batches of 32 samples exceed the memory" in result.stderr


def test_only_items_with_one_row_per_sample_are_sliced():
    boxes = [{"boxes": torch.zeros(count, 4)} for count in (1, 2, 3)]
    images, fields = slice_item((torch.arange(3), {"targets": boxes, "mode": "train"}), 3, slice(1, 3))
    assert (images.tolist(), fields["mode"], len(fields["targets"][0]["boxes"])) == ([1, 2], "train", 2)
    assert slice_item((torch.arange(3), torch.zeros(6, 5)), 3, slice(1)) is None
