from dataclasses import make_dataclass
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn

import fedmerge
from fedmerge.merge.permutation import permute_tensor
from fedmerge.torch import create_update, derive_spec, load_model
from tests.torch.models import (
    CLASS_COUNT,
    MODEL_FACTORIES,
    Composition,
    compute_logits,
    create_loader,
    create_model,
    create_samples,
)

IMAGES = create_samples(4)[0]
EXPECTED_GROUP_SIZES = {
    "mlp": [12, 7],
    "lenet": [6, 4, 9],
    "resnet": [4, 4, 8, 8],
    "mobile": [6, 4],
    "grouped": [4],
    "group_norm": [6, 5, 5, 7],
    "dense": [4, 6],
    "transformer": [12, 3, 10],
    "sequence_first": [12, 3, 10],
    "cross_attention": [8, 2, 8],
    "fused_attention": [6, 4, 7],
    "tied": [6],
    "recurrent": [9],
    "transformers_resnet": [6, 4, 4, 16, 4, 4, 5, 5, 20],
    "transformers_convnext": [4, 16, 6, 24],
    "transformers_vit": [12, 3, 10, 3, 10],
    "transformers_vit_eager": [12, 3, 10, 3, 10],
}


def permute_model(model, spec, seed):
    """Reorder every group with the merge's own code, which shares nothing with the proof in derive_spec."""
    generator = np.random.default_rng(seed)
    permutations = {group.name: generator.permutation(group.size) for group in spec.groups}
    arrays = {
        name: permute_tensor(tensor.numpy(), spec.tensors_by_name[name], permutations)
        for name, tensor in model.state_dict().items()
    }
    load_model(model, arrays)


def create_two_layer_model(function, **members):
    """Apply ``function(model, hidden)`` between a layer of 8 units and a layer of 6."""

    def forward(model, images):
        return model.head(model.second(function(model, model.first(images.flatten(1)))).relu())

    layers = {"first": nn.Linear(192, 8), "second": nn.Linear(8, 6), "head": nn.Linear(6, CLASS_COUNT)}
    return Composition(forward, **layers, **members)


@pytest.mark.parametrize("name", MODEL_FACTORIES)
def test_every_group_is_found_and_preserves_the_function(name):
    model = create_model(name)
    spec = derive_spec(model, IMAGES[:1])
    assert [group.size for group in spec.groups] == EXPECTED_GROUP_SIZES[name]
    assert bool(spec.frozen_groups) == (name == "recurrent")
    assert spec.classifier is not None
    expected = compute_logits(model, IMAGES)
    permute_model(model, spec, seed=1)
    torch.testing.assert_close(compute_logits(model, IMAGES), expected)


@pytest.mark.parametrize("importance", ["diagonal", "kronecker"])
@pytest.mark.parametrize("name", ["lenet", "dense", "mobile", "tied", "transformers_vit"])
def test_updates_of_every_architecture_merge_and_load(name, importance):
    model = create_model(name)
    spec = derive_spec(model, IMAGES)
    updates = [
        create_update(create_model(name, seed), create_loader(30), importance=importance) for seed in (1, 2)
    ]
    load_model(model, fedmerge.merge_updates(spec, updates, thread_count=1).tensors)
    assert compute_logits(model, IMAGES).isfinite().all()


@pytest.mark.parametrize("name", ["resnet", "dense"])
def test_permuted_copies_merge_back_to_the_same_function(name):
    model = create_model(name)
    spec = derive_spec(model, IMAGES)
    expected = compute_logits(model, IMAGES)
    updates = []
    for seed in range(3):
        permute_model(model, spec, seed)
        updates.append(create_update(model, create_loader(30), importance="diagonal"))
    load_model(model, fedmerge.merge_updates(spec, updates, thread_count=1).tensors)
    torch.testing.assert_close(compute_logits(model, IMAGES), expected, atol=1e-4, rtol=1e-4)


@pytest.mark.parametrize("name", ["resnet", "transformer"])
def test_spec_depends_on_neither_weights_nor_example(name):
    model = create_model(name, seed=1)
    for parameter in model.parameters():
        nn.init.zeros_(parameter)
    assert derive_spec(model, torch.zeros(1, 3, 8, 8)) == derive_spec(create_model(name), IMAGES)


def test_segments_describe_flatten_concatenation_and_heads():
    def list_segments(name, tensor_name, axis):
        segments = derive_spec(create_model(name), IMAGES).tensors_by_name[tensor_name].axes[axis]
        return [(segment.offset, segment.group, segment.block_size) for segment in segments]

    assert list_segments("lenet", "6.weight", 1) == [(0, "3", 12)]
    assert list_segments("dense", "head.0.running_var", 0) == [(3, "first", 1), (7, "second.2", 1)]
    assert list_segments("fused_attention", "qkv.weight", 0) == [(0, "qkv", 2), (8, "qkv", 2), (16, "qkv", 2)]


def test_batch_norm_names_its_source_and_whether_it_is_the_only_consumer():
    def forward(model, images):
        hidden = model.second(model.first_norm(model.first(images)))
        return (model.second_norm(hidden) + model.third_norm(hidden.relu())).mean((2, 3))

    norms = {f"{name}_norm": nn.BatchNorm2d(4, eps=0.01) for name in ("first", "second", "third")}
    spec = derive_spec(
        Composition(forward, first=nn.Conv2d(3, 4, 1), second=nn.Conv2d(4, 4, 1), **norms), IMAGES
    )
    assert [(layer.name, layer.source_layer, layer.is_only_consumer) for layer in spec.layers] == [
        ("first", None, False),
        ("first_norm", "first", True),
        ("second", None, False),
        ("second_norm", "second", False),
        ("third_norm", None, False),
    ]
    assert spec.layers_by_name["first_norm"].epsilon == 0.01
    assert spec.classifier is None


def test_tied_tensors_are_aliases_with_the_same_axes():
    tensors = derive_spec(create_model("tied"), IMAGES).tensors_by_name
    assert tensors["second.weight"].tied_to == "first.weight"
    assert tensors["second.weight"].axes == tensors["first.weight"].axes != ()


@pytest.mark.parametrize(
    ("function", "reason"),
    [
        (lambda model, hidden: hidden.cumsum(1), "'cumsum' is not supported"),
        (lambda model, hidden: hidden.roll(1, 1), "'roll' shifts the units"),
        (lambda model, hidden: hidden[:, [1, 0, 2, 3, 4, 5, 6, 7]], "'getitem' is not supported"),
        (lambda model, hidden: hidden * model.constant, "outside the state dictionary"),
        (lambda model, hidden: hidden + hidden.max(1, keepdim=True).indices, "'max' is not supported"),
        # The trace cannot see a value that passes through a Python number; only the proof finds it.
        (lambda model, hidden: hidden * float(hidden.untyped_storage()[7]), "changed the model's output"),
    ],
)
def test_order_dependent_units_are_frozen_with_a_reason(function, reason):
    spec = derive_spec(create_two_layer_model(function, constant=torch.arange(8.0)), IMAGES)
    assert [group.name for group in spec.groups] == ["second"]
    (frozen,) = spec.frozen_groups
    assert (frozen.name, frozen.size) == ("first", 8)
    assert reason in frozen.reason
    assert spec.tensors_by_name["first.weight"].axes == ()


def test_units_that_a_training_only_branch_may_read_are_frozen():
    def add_auxiliary_output(model, hidden):
        return hidden + model.auxiliary(hidden) if model.training else hidden

    spec = derive_spec(create_two_layer_model(add_auxiliary_output, auxiliary=nn.Linear(8, 1)), IMAGES)
    assert spec.group_sizes == {"second": 6}
    assert "'auxiliary.weight'" in spec.frozen_groups[0].reason


class Prediction:
    def __init__(self, logits, other):
        self.logits, self.other = logits, other


class PredictionWithSlots:
    __slots__ = ("logits", "other")
    __init__ = Prediction.__init__


def create_model_with_outputs(create_output, **members):
    """Return ``create_output(model, logits, maps, hidden)``, with 5 maps of 2 x 2 and 7 hidden units."""

    def forward(model, images):
        maps = model.norm(model.convolution(images)).relu()
        hidden = nn.functional.dropout(model.hidden(maps.flatten(1)).relu(), 0.5, model.training)
        return create_output(model, model.head(hidden), maps, hidden)

    layers = {"convolution": nn.Conv2d(3, 5, 4, 4), "norm": nn.BatchNorm2d(5), "hidden": nn.Linear(20, 7)}
    return Composition(forward, **layers, head=nn.Linear(7, CLASS_COUNT), **members)


@pytest.mark.parametrize(
    "output_type",
    [
        lambda logits, other: (logits, other),
        lambda logits, other: [logits, {"nested": [other]}],
        lambda logits, other: (logits, other.max(dim=1).indices),
        dict,
        SimpleNamespace,
        Prediction,
        PredictionWithSlots,
        lambda logits, other: (logits, other, torch.eye(3).to_sparse()),
        lambda logits, other: (logits, other.masked_fill(torch.arange(9) == 0, -torch.inf)),
        lambda logits, other: (logits, other + torch.randn_like(other)),
        make_dataclass("Output", ["logits", "other"], slots=True),
    ],
)
def test_units_of_a_second_output_keep_their_order(output_type):
    def create_output(model, logits, _maps, hidden):
        return output_type(logits=logits, other=model.other_head(hidden))

    spec = derive_spec(create_model_with_outputs(create_output, other_head=nn.Linear(7, 9)), IMAGES)
    assert spec.group_sizes == {"convolution": 5, "hidden": 7}
    assert spec.classifier == "head"


def test_units_that_are_an_output_only_in_training_mode_keep_their_order():
    def create_output(model, logits, _maps, hidden):
        return (logits, hidden) if model.training else logits

    assert derive_spec(create_model_with_outputs(create_output), IMAGES[:1]).group_sizes == {"convolution": 5}


def test_training_mode_output_of_the_same_size_keeps_its_order():
    def create_output(model, logits, maps, hidden):
        other = model.other_head(maps.flatten(1))
        return logits, hidden if model.training else other

    model = create_model_with_outputs(create_output, other_head=nn.Linear(20, 7))
    assert derive_spec(model, IMAGES).group_sizes == {"convolution": 5}


def test_key_value_cache_freezes_no_units():
    import transformers

    sizes = {"vocab_size": 9, "hidden_size": 16, "intermediate_size": 24}
    config = transformers.LlamaConfig(**sizes, num_hidden_layers=1, num_attention_heads=2)
    model, inputs = transformers.LlamaForSequenceClassification(config), {"input_ids": torch.arange(5)[None]}
    assert derive_spec(model, inputs).groups == derive_spec(model, inputs | {"use_cache": False}).groups


def test_channels_that_a_training_only_head_flattens_keep_their_order():
    def create_output(model, logits, maps, _hidden):
        return logits + model.auxiliary(maps.mean(3).flatten(1)) if model.training else logits

    model = create_model_with_outputs(create_output, auxiliary=nn.Linear(10, 1))
    assert derive_spec(model, IMAGES).group_sizes == {"hidden": 7}


def test_noise_in_training_mode_freezes_no_units():
    def add_noise(model, hidden):
        return hidden + torch.randn(hidden.shape) if model.training else hidden

    assert derive_spec(create_two_layer_model(add_noise), IMAGES).group_sizes == {"first": 8, "second": 6}


def test_slices_of_one_layer_form_separate_groups():
    def apply_activations(model, hidden):
        return torch.cat([hidden[:, :5].relu(), hidden[:, 5:].tanh()], dim=1)

    spec = derive_spec(create_two_layer_model(apply_activations), IMAGES)
    assert spec.group_sizes == {"first": 5, "first:1": 3, "second": 6}


def test_unsupported_models_are_refused():
    for model, code in [
        (nn.Flatten(), "unsupported_model"),
        (nn.LazyLinear(3), "unsupported_model"),
        (Composition(lambda model, images: {"scores": images}, layer=nn.Linear(2, 2)), "unsupported_output"),
    ]:
        with pytest.raises(fedmerge.InvalidInputError) as error:
            derive_spec(model, IMAGES)
        assert error.value.code == code
