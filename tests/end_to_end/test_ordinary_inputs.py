"""Inputs that differ from a clean one only in form give the same published model."""

import copy

import numpy as np
import pytest
import safetensors.numpy
import safetensors.torch
import torch
from torch import nn

import fedmerge.torch
from fedmerge import Client, FedmergeError, ModelSpec, Update, merge_updates
from fedmerge.formats.tensor_file import read_tensor_file
from fedmerge.torch.spec.proof import permute_tensor
from tests.support.federations import IMPORTANCE_KINDS, SMALL_SPEC
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS
from tests.torch.models import CLASS_COUNT, compute_logits, create_loader, create_model, create_samples

pytestmark = pytest.mark.parametrize("importance", IMPORTANCE_KINDS)


@pytest.fixture
def publish_updates(create_federation, importance):
    """Run one round of a new federation and return the path of its model."""

    def publish(spec, updates):
        federation = create_federation(len(updates), spec=spec, importance=importance)
        return federation.operator.download_model(federation.run_round(updates))

    return publish


def derive_spec(model, dtype=torch.float32):
    return fedmerge.torch.derive_spec(model, create_samples(2)[0].to(dtype))


def create_updates(models, importance, loader=None):
    loader = loader or create_loader(17)  # The last batch has one sample.
    return [fedmerge.torch.create_update(model, loader, importance=importance) for model in models]


def test_tensor_order_and_file_writer_do_not_matter(create_federation, importance, tmp_path):
    federation = create_federation(3, importance=importance)
    updates = [federation.create_update(seed) for seed in range(3)]
    metadata = {"sample_count": str(updates[0].sample_count), "base_version": "0", "format_version": "1"}
    safetensors.numpy.save_file(updates[0].arrays, tmp_path / "update", metadata)
    reordered = Update(dict(reversed(updates[1].arrays.items())), updates[1].sample_count)

    version = federation.run_round([updates[2], reordered, tmp_path / "update"])
    assert version.model_digest == merge_updates(federation.spec, updates).model_digest


def test_credentials_and_spec_saved_on_windows_give_the_same_model(create_federation, importance, tmp_path):
    def convert_to_windows(path):
        text = path.read_text().replace(",", ",  ").replace("\n", "\r\n")
        path.write_bytes(f"{text}\r\n\r\n".encode("utf-8-sig"))
        return path

    SMALL_SPEC.save(tmp_path / "spec.json")
    spec = ModelSpec.load(convert_to_windows(tmp_path / "spec.json"))
    federation = create_federation(spec=spec, importance=importance)
    federation.clients["member-00"] = Client(convert_to_windows(federation.config_paths["member-00"]))
    updates = [federation.create_update(seed) for seed in range(2)]

    assert federation.run_round(updates).model_digest == merge_updates(SMALL_SPEC, updates).model_digest


def test_arrival_order_does_not_matter(create_federation, importance):
    digests = set()
    for order in ((0, 1, 2), (2, 0, 1), (1, 2, 0)):
        federation = create_federation(3, importance=importance)
        clients = list(federation.clients.values())
        receipts = [clients[index].upload(federation.create_update(index)) for index in order]
        digests.add(clients[order[0]].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS).model_digest)
    assert len(digests) == 1


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_wrapped_models_give_the_same_model(publish_updates, importance, process_group):
    models = [create_model("resnet", seed) for seed in range(4)]
    spec = derive_spec(nn.DataParallel(models[0]))
    expected = merge_updates(spec, create_updates(models, importance))
    wrapped = [
        nn.DataParallel(models[0]),
        torch.compile(models[1]),
        torch.compile(nn.DataParallel(models[2])),
        nn.parallel.DistributedDataParallel(models[3]),
    ]

    path = publish_updates(spec, create_updates(wrapped, importance))
    assert path.stem == expected.model_digest
    fedmerge.torch.load_model(wrapped[2], path)
    for name, tensor in models[2].state_dict().items():
        np.testing.assert_array_equal(tensor.numpy(), expected.tensors[name])


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float16], ids=str)
def test_channels_last_models_and_their_buffers_keep_dtypes_and_shapes(publish_updates, importance, dtype):
    models = [create_model("resnet", seed).to(dtype, memory_format=torch.channels_last) for seed in range(3)]
    for model in models:
        model.register_buffer("mask", torch.tensor([True, False]))
        model.register_buffer("temperature", torch.tensor(0.5, dtype=dtype))
        for name, tensor in model.state_dict().items():
            if name.endswith("num_batches_tracked"):
                tensor.fill_(1)
    loader = [(images.to(dtype), labels) for images, labels in create_loader(17)]

    path = publish_updates(derive_spec(models[0], dtype), create_updates(models, importance, loader))
    published = safetensors.torch.load_file(path)
    for name, tensor in models[0].state_dict().items():
        assert (published[name].dtype, published[name].shape) == (tensor.dtype, tensor.shape)
        assert published[name].isfinite().all()
        if name.endswith(("num_batches_tracked", "mask", "temperature")):
            assert torch.equal(published[name], tensor)
        if name.endswith("running_var"):
            assert (published[name] > 0).all()


def test_tied_weights_stay_tied_and_frozen_ones_are_published_bit_for_bit(publish_updates, importance):
    base = create_model("tied")
    base.embed.requires_grad_(False)
    models = [copy.deepcopy(base) for _ in range(3)]
    for model in models:
        for parameter in (*model.first.parameters(), *model.head.parameters()):
            parameter.data += 0.01 * torch.randn_like(parameter)

    published = read_tensor_file(publish_updates(derive_spec(base), create_updates(models, importance)))[1]
    np.testing.assert_array_equal(published["first.weight"], published["second.weight"])
    assert not np.array_equal(published["first.weight"], base.first.weight.detach())
    for name in ("embed.weight", "embed.bias", "unused.weight", "repeated.weight"):
        np.testing.assert_array_equal(published[name], base.state_dict()[name])


def test_dead_units_and_missing_classes_give_a_finite_model(publish_updates, importance):
    updates = []
    for seed in range(3):
        torch.manual_seed(seed)
        layers = [nn.Linear(192, 8), nn.ReLU(), nn.Linear(8, 8), nn.ReLU(), nn.Linear(8, CLASS_COUNT)]
        model = nn.Sequential(nn.Flatten(), *layers)
        layers[0].bias.data.fill_(-100)  # No unit fires, so the first two weights have no importance.
        loader = [(create_samples(40, seed)[0], torch.full((40,), seed % 2))]
        class_counts = np.eye(CLASS_COUNT, dtype=int)[seed % 2] * 40
        updates.append(
            fedmerge.torch.create_update(model, loader, importance=importance, class_counts=class_counts)
        )
    spec = derive_spec(model)

    path = publish_updates(spec, updates)
    assert all(np.isfinite(tensor).all() for tensor in read_tensor_file(path)[1].values())
    assert path.stem == merge_updates(spec, updates[::-1]).model_digest


def test_scale_of_a_members_importance_does_not_matter(create_federation, importance):
    federation = create_federation(3, importance=importance)
    updates = [federation.create_update(seed) for seed in range(3)]

    def scale_importance(update, factor):
        arrays = dict(update.arrays)
        for key, array in arrays.items():
            if key.startswith("fisher/") or key.endswith("output_diagonal"):
                arrays[key] = array.astype(np.float32) * np.float32(factor)
            elif key.endswith("output_basis"):
                arrays[key] = array * np.float32(factor**0.5)
        return Update(arrays, update.sample_count)

    version = federation.run_round(list(map(scale_importance, updates, (1e6, 1e-12, 130))))
    published = read_tensor_file(federation.operator.download_model(version))[1]
    for name, expected in merge_updates(federation.spec, updates).tensors.items():
        np.testing.assert_allclose(published[name], expected, atol=1e-4)


def test_models_with_logits_and_loaders_of_dictionaries_are_accepted(publish_updates, importance):
    models = [create_model("transformers_resnet", seed) for seed in range(2)]
    spec = derive_spec(models[0])
    loader = [{"pixel_values": images, "labels": labels} for images, labels in create_loader(17)]

    path = publish_updates(spec, create_updates(models, importance, loader))
    assert path.stem == merge_updates(spec, create_updates(models, importance)).model_digest


def test_reordered_hidden_units_give_the_same_predictions(publish_updates, importance):
    base = create_model("resnet")
    spec = derive_spec(base)
    models = [copy.deepcopy(base) for _ in range(3)]
    for parameter in (parameter for model in models for parameter in model.parameters()):
        parameter.data += 0.01 * torch.randn_like(parameter)
    images, loader = create_samples(200, seed=5)[0], create_loader(512, 128)
    fedmerge.torch.load_model(base, merge_updates(spec, create_updates(models, importance, loader)).tensors)
    expected = compute_logits(base, images).detach()
    permutations = {group.name: torch.randperm(group.size) for group in spec.groups}
    state = models[1].state_dict()
    models[1].load_state_dict(
        {tensor.name: permute_tensor(tensor, state[tensor.name], permutations) for tensor in spec.tensors}
    )

    fedmerge.torch.load_model(base, publish_updates(spec, create_updates(models, importance, loader)))
    torch.testing.assert_close(compute_logits(base, images), expected, atol=1e-3, rtol=1e-3)


def test_negative_running_variance_is_rejected(create_federation, importance):
    model = create_model("resnet")
    federation = create_federation(spec=derive_spec(model), importance=importance)
    update = create_updates([model], importance)[0]
    key = next(key for key in update.arrays if key.endswith("running_var"))

    with pytest.raises(FedmergeError, match=key) as error:
        federation.clients["member-00"].upload(Update(update.arrays | {key: -update.arrays[key]}, 17))
    assert error.value.code == "negative_value"
