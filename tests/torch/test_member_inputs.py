"""The models and loaders that members bring."""

import copy
import random
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint
from torch.utils.data import DataLoader, Dataset, DistributedSampler, TensorDataset

import fedmerge
from fedmerge.torch import create_update, derive_spec, load_model, save_model, score_models
from tests.torch.models import CLASS_COUNT, Composition, create_loader, create_model, create_samples

IMAGES, LABELS = create_samples(33)
LOADER = create_loader(33)  # Its last batch has size 1.

for_each_importance = pytest.mark.parametrize("importance", ["diagonal", "kronecker"])


def assert_refused(code, text, function, *args, **kwargs):
    with pytest.raises(fedmerge.InvalidInputError, match=text) as error:
        function(*args, **kwargs)
    assert error.value.code == code


def compile_submodule(model):
    model[3] = torch.compile(model[3])
    return model


def compile_in_place(model):
    model.compile()
    return model


@pytest.mark.parametrize(
    "wrap",
    [
        nn.DataParallel,
        nn.parallel.DistributedDataParallel,
        torch.compile,
        lambda model: torch.compile(nn.parallel.DistributedDataParallel(model)),
        compile_submodule,
        compile_in_place,
    ],
)
def test_wrapped_model_behaves_like_the_plain_one(wrap, process_group):
    plain, wrapped = create_model("resnet"), wrap(create_model("resnet", seed=1))
    keys = list(wrapped.state_dict())
    expected = create_update(plain, LOADER)
    load_model(wrapped, expected.tensors)
    assert derive_spec(wrapped, IMAGES) == derive_spec(plain, IMAGES)
    assert create_update(wrapped, LOADER).digest == expected.digest
    assert list(wrapped.state_dict()) == keys


@pytest.mark.filterwarnings("ignore:FSDP is switching")
def test_sharded_model_is_refused_with_advice(process_group):
    from torch.distributed import device_mesh, fsdp

    arrays = create_update(create_model("resnet"), LOADER).tensors
    for model in (
        fsdp.fully_shard(create_model("resnet"), mesh=device_mesh.init_device_mesh("cpu", (1,))),
        fsdp.FullyShardedDataParallel(create_model("resnet"), device_id=torch.device("cpu")),
    ):
        for function, argument in ((create_update, LOADER), (load_model, arrays), (derive_spec, IMAGES)):
            with pytest.raises(fedmerge.InvalidInputError, match="unsharded copy"):
                function(model, argument)


@for_each_importance
def test_model_mode_gradients_and_random_state_are_untouched(importance):
    class AugmentedDataset(TensorDataset):
        def __getitem__(self, index):
            image, label = super().__getitem__(index)
            return image + random.random() + np.random.rand() + torch.rand(()), label

    def get_random_states():
        return (
            torch.get_rng_state().tolist(),
            np.random.get_state()[1].tolist(),
            np.random.get_state()[2],
            random.getstate(),
        )

    model = create_model("mlp").train()
    model[4].eval()
    model[1].bias.requires_grad_(False)
    model(IMAGES).sum().backward()
    model[7].zero_grad()
    original, random_states = copy.deepcopy(model), get_random_states()
    gradients = copy.deepcopy([parameter.grad for parameter in model.parameters()])
    loader = DataLoader(AugmentedDataset(IMAGES, LABELS), batch_size=8, shuffle=True)

    derive_spec(model, IMAGES)
    base_model = {name: tensor.numpy() * 2 for name, tensor in model.state_dict().items()}
    create_update(model, loader, importance=importance, base_model=base_model)
    score_models(model, base_model, loader)
    assert_refused("invalid_class_counts", "2 entries", create_update, model, loader, class_counts=[1, 2])

    assert get_random_states() == random_states
    assert [module.training for module in model.modules()] == [
        module.training for module in original.modules()
    ]
    assert not model[1].bias.requires_grad
    torch.testing.assert_close(model.state_dict(), original.state_dict(), rtol=0, atol=0)
    torch.testing.assert_close(
        [parameter.grad for parameter in model.parameters()], gradients, rtol=0, atol=0
    )


def test_update_is_a_snapshot():
    model = create_model("mlp")
    update = create_update(model, LOADER)
    nn.init.zeros_(model[1].weight)
    assert update.tensors["1.weight"].any()


@for_each_importance
@pytest.mark.parametrize("name", ["resnet", "transformer", "recurrent"])
def test_frozen_parameters_and_ambient_modes_change_nothing(name, importance):
    model = create_model(name)
    expected = create_update(model, LOADER, importance=importance)
    for context in (torch.no_grad(), torch.inference_mode(), torch.autocast("cpu")):
        with context:
            assert create_update(model, LOADER, importance=importance).digest == expected.digest
    actual = create_update(model.requires_grad_(False), LOADER, importance=importance)
    for key in expected.arrays:
        if not key.endswith(("_basis", "_diagonal")):
            np.testing.assert_allclose(
                actual.arrays[key].astype(float), expected.arrays[key].astype(float), rtol=0.01, atol=1e-6
            )


@for_each_importance
@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16, torch.float64])
def test_any_precision_and_memory_format_is_accepted_and_kept(dtype, importance, tmp_path):
    reference = create_update(create_model("resnet"), LOADER, importance=importance)
    model = create_model("resnet").to(dtype, memory_format=torch.channels_last)
    update = create_update(model, LOADER, importance=importance, base_model=reference.tensors)
    update.validate(derive_spec(model, IMAGES), importance)
    assert f"torch.{update.tensors['0.weight'].dtype}" == str(dtype)
    actual, expected = (item.arrays["fisher/1.weight"].astype(float) for item in (update, reference))
    np.testing.assert_allclose(actual, expected, rtol=0.2)

    save_model(model, tmp_path / "model.safetensors")
    loaded = create_model("resnet", seed=1).to(dtype, memory_format=torch.channels_last)
    load_model(loaded, tmp_path / "model.safetensors")
    torch.testing.assert_close(loaded.state_dict(), model.state_dict(), rtol=0, atol=0, check_stride=True)


def test_integer_boolean_and_scalar_tensors_keep_their_dtype_and_shape():
    def forward(model, images):
        return model.body(images) * model.temperature

    model = Composition(forward, body=create_model("mlp"), temperature=nn.Parameter(torch.tensor(2.0)))
    model.register_buffer("mask", torch.tensor([True, False]))
    model.body[2].num_batches_tracked += 7
    update = create_update(model, LOADER)
    update.validate(derive_spec(model, IMAGES))
    np.testing.assert_array_equal(update.tensors["body.2.num_batches_tracked"], np.int64(7), strict=True)
    np.testing.assert_array_equal(update.tensors["mask"], np.array([True, False]), strict=True)
    assert update.arrays["fisher/temperature"].shape == ()
    assert update.arrays["fisher/temperature"] > 0


@pytest.mark.parametrize(
    "convert_output",
    [
        lambda logits: SimpleNamespace(logits=logits),
        lambda logits: {"logits": logits},
        lambda logits: (logits, None),
    ],
)
def test_logits_may_be_an_attribute_a_key_or_the_first_element(convert_output):
    model = create_model("mlp")
    expected = create_update(model, LOADER, importance="kronecker")
    model.register_forward_hook(lambda module, inputs, output: convert_output(output))
    assert create_update(model, LOADER, importance="kronecker").digest == expected.digest


@pytest.mark.parametrize(
    ("loader", "unpack_batch"),
    [
        (DataLoader(TensorDataset(IMAGES, LABELS), batch_size=5), None),
        (DataLoader(LOADER, batch_size=None), None),
        (create_loader(33, batch_size=1), None),
        ([(IMAGES[:0], LABELS[:0]), (IMAGES.double().numpy(), LABELS.tolist())], None),
        ([(IMAGES, nn.functional.one_hot(LABELS).float())], None),
        (
            [{"image": images, "label": labels, "path": ["a"] * len(labels)} for images, labels in LOADER],
            None,
        ),
        ([{"input": images, "labels": labels, "index": labels} for images, labels in LOADER], None),
        ([(labels, None, images) for images, labels in LOADER], lambda batch: (batch[2], batch[0])),
    ],
)
def test_every_batch_format_gives_the_same_update(loader, unpack_batch):
    model = create_model("resnet")
    actual = create_update(model, loader, importance="kronecker", unpack_batch=unpack_batch)
    assert actual.digest == create_update(model, LOADER, importance="kronecker").digest


def test_image_size_may_change_between_batches():
    loader = [*LOADER, (torch.randn(3, 3, 12, 10), LABELS[:3]), *LOADER]
    assert create_update(create_model("resnet"), loader).sample_count == 69


@for_each_importance
@pytest.mark.parametrize("sample_count", [1, 9])
def test_one_class_dead_units_and_batch_statistics_give_a_valid_update(sample_count, importance):
    model = create_model("mlp")
    model[2] = nn.BatchNorm1d(12, track_running_stats=False)
    nn.init.constant_(model[2].bias, -100)
    loader = [(IMAGES[:sample_count], torch.zeros(sample_count, dtype=torch.long))]
    update = create_update(model, loader, importance=importance)
    update.validate(derive_spec(model, IMAGES), importance)
    assert not update.arrays["fisher/2.bias"].any()


def test_binary_classifier_with_one_logit_has_a_fisher():
    model = nn.Sequential(nn.Flatten(), nn.Linear(192, 1), nn.Flatten(0))
    assert create_update(model, [(IMAGES, LABELS % 2)], importance="diagonal").arrays["fisher/1.weight"].all()


def test_large_data_set_is_sampled_throughout_without_being_read():
    class LargeDataset(Dataset):
        def __init__(self):
            self.read_indices = []

        def __len__(self):
            return 100_000

        def __getitem__(self, index):
            self.read_indices.append(index)
            return IMAGES[index % 33], index * CLASS_COUNT // len(self)

    dataset = LargeDataset()
    update = create_update(create_model("mlp"), DataLoader(dataset, batch_size=64), importance="kronecker")
    assert update.sample_count == 100_000
    assert len(set(dataset.read_indices)) == len(dataset.read_indices) == 2048
    np.testing.assert_allclose(update.arrays["class_statistics/counts"], 2048 / CLASS_COUNT, rtol=0.15)


def test_list_sorted_by_class_is_sampled_throughout():
    images, labels = create_samples(1000)
    loader = list(zip(images.split(7), labels.sort().values.split(7), strict=True))
    update = create_update(create_model("mlp"), loader, importance="kronecker", importance_sample_count=300)
    np.testing.assert_allclose(update.arrays["class_statistics/counts"], 60, rtol=0.3)


def test_distributed_sampler_counts_the_whole_data_set():
    dataset = TensorDataset(IMAGES, LABELS)
    loader = DataLoader(dataset, batch_size=4, sampler=DistributedSampler(dataset, num_replicas=4, rank=0))
    assert create_update(create_model("mlp"), loader).sample_count == 33


def test_explicit_sample_count_and_base_version_are_recorded():
    update = create_update(
        create_model("mlp"),
        LOADER,
        class_counts=[1] * 5,
        sample_count=70,
        base_version=SimpleNamespace(number=3),
        base_model=create_update(create_model("mlp"), LOADER).tensors,
    )
    assert (update.sample_count, update.base_version) == (70, 3)


@pytest.mark.parametrize(
    ("code", "text", "options"),
    [
        ("invalid_loader", "no samples", {"loader": []}),
        ("invalid_loader", "only once", {"loader": iter(LOADER)}),
        ("invalid_batch", "unpack_batch", {"loader": [IMAGES]}),
        ("invalid_batch", "keys", {"loader": [{"image": IMAGES}]}),
        ("invalid_batch", "not numeric", {"loader": [(IMAGES, ["pear"] * 33)]}),
        ("invalid_batch", "first axis", {"loader": [(IMAGES, LABELS[:3])]}),
        ("invalid_labels", "0 to 4", {"loader": [(IMAGES, LABELS + 1)], "importance": "kronecker"}),
        ("non_finite_value", "logits", {"loader": [(IMAGES * torch.nan, LABELS)]}),
        ("invalid_sample_count", "sample_count", {"sample_count": 0}),
        ("invalid_sample_count", "sample_count", {"sample_count": 2.5}),
        ("invalid_sample_count", "importance_sample_count", {"importance_sample_count": 0}),
        ("invalid_class_counts", "class_counts", {"class_counts": [5, -1, 0, 0, 0]}),
        ("invalid_class_counts", "class_counts", {"class_counts": {0: 5, 1: 7}}),
        ("wrong_importance", "'full'", {"importance": "full"}),
        ("missing_tensor", "1.weight", {"base_model": {}}),
    ],
)
def test_bad_argument_is_refused_by_name(code, text, options):
    assert_refused(code, text, create_update, create_model("mlp"), **{"loader": LOADER} | options)


def test_diverged_model_is_refused_with_the_tensor_name():
    model = create_model("mlp")
    nn.init.constant_(model[5].bias, torch.inf)
    assert_refused("non_finite_value", "5.bias", create_update, model, LOADER)


def test_dense_predictions_are_refused():
    assert_refused("unsupported_output", "shape", create_update, nn.Conv2d(3, 5, 1), LOADER)


def test_input_modified_after_its_use_is_refused_instead_of_misread():
    def forward(model, images):
        hidden = model.embed(images.flatten(1))
        hidden += model.residual(hidden)
        return hidden

    model = Composition(forward, embed=nn.Linear(192, 5), residual=nn.Linear(5, 5))
    assert_refused("unsupported_model", "residual.weight", create_update, model, LOADER)


def test_checkpointed_attention_is_refused_with_advice():
    def forward(model, images):
        return checkpoint(model.encoder, images.flatten(2), use_reentrant=False)[:, 0]

    model = Composition(forward, encoder=nn.TransformerEncoderLayer(64, 2, 4, batch_first=True))
    assert_refused("unsupported_model", "checkpointing", create_update, model, LOADER)


def test_loading_a_foreign_model_changes_nothing():
    model = create_model("mlp")
    original = copy.deepcopy(model.state_dict())
    arrays = create_update(create_model("mlp", seed=1), LOADER).tensors
    assert_refused("wrong_shape", "7.bias", load_model, model, arrays | {"7.bias": np.zeros(6, np.float32)})
    assert_refused("unexpected_tensor", "extra", load_model, model, arrays | {"extra": np.zeros(1)})
    assert_refused("missing_tensor", "1.bias", load_model, model, {"1.weight": arrays["1.weight"]})
    torch.testing.assert_close(model.state_dict(), original, rtol=0, atol=0)


def test_scores_are_the_accuracies_of_both_models():
    own_model = nn.Linear(2, 2, bias=False)
    load_model(own_model, {"weight": np.eye(2)})
    published_model = {"weight": np.eye(2)[::-1]}
    inputs = torch.tensor([[1.0, 0], [1, 0], [1, 0], [0, 9]])
    loader = [(inputs[:3], [1, 1, 1]), (inputs[3:], [1])]
    assert score_models(own_model, published_model, loader) == (0.75, 0.25)
    assert score_models(own_model, published_model, loader, class_counts=[0, 50]) == (0.75, 1.0)
    assert_refused("invalid_loader", "no samples", score_models, own_model, published_model, [])


def test_frozen_parameter_without_a_closed_form_takes_few_single_sample_passes():
    batch_sizes = []

    def forward(model, images):
        batch_sizes.append(len(images))
        return model.head(images.flatten(1) + model.table.cumsum(0))

    torch.manual_seed(0)
    model = Composition(forward, head=nn.Linear(192, 5), table=nn.Parameter(torch.zeros(192)))
    loader = [create_samples(512)]
    expected = create_update(model, loader).arrays["fisher/table"].astype(float).sum()
    batch_sizes.clear()
    model.table.requires_grad_(False)
    actual = create_update(model, loader).arrays["fisher/table"].astype(float).sum()
    assert actual == pytest.approx(expected, rel=0.25)
    assert batch_sizes.count(1) < 80


def test_published_model_is_not_loaded_as_a_legacy_checkpoint(tmp_path):
    class VersionedLinear(nn.Linear):
        _version = 2

        def _load_from_state_dict(self, state, prefix, metadata, *arguments):
            if metadata.get("version", 1) < 2:
                state[f"{prefix}weight"] = state[f"{prefix}weight"].T
            super()._load_from_state_dict(state, prefix, metadata, *arguments)

    published, model = (nn.Sequential(VersionedLinear(3, 3)) for _ in range(2))
    fedmerge.torch.save_model(published, tmp_path / "model")
    fedmerge.torch.load_model(model, tmp_path / "model")
    assert torch.equal(model[0].weight, published[0].weight)
