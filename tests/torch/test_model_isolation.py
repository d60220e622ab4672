"""No call changes the member's model, whatever the model's own code does."""

import copy
import random
import threading

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.nn.utils import parametrizations, prune
from torch.utils.data import DataLoader, TensorDataset, WeightedRandomSampler

from fedmerge import InvalidInputError, merge_updates
from fedmerge.torch import create_update, derive_spec, load_model, recipe, save_model, score_models
from fedmerge.torch.model.snapshots import list_reachable_objects

INPUTS = torch.randn(24, 6, generator=torch.Generator().manual_seed(0))
LABELS = torch.arange(24) % 3
LOADER = [(INPUTS, LABELS)]

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning", "ignore:Please use quant_min")


class Adapter(nn.Linear):
    def __init__(self):
        super().__init__(6, 6)
        self.up, self.down = nn.Parameter(torch.randn(6, 2)), nn.Parameter(torch.randn(2, 6))

    def forward(self, features):
        return functional.linear(features, self.weight + self.up @ self.down, self.bias)


class FoldingAdapter(Adapter):
    def train(self, mode=True):
        if mode != self.training:
            self.weight.data.addmm_(self.up.data, self.down.data, alpha=-1 if mode else 1)
        return super().train(mode)

    def forward(self, features):
        return super().forward(features) if self.training else nn.Linear.forward(self, features)


class PrecomputingAdapter(Adapter):
    def train(self, mode=True):
        self.folded = None if mode else (self.weight + self.up @ self.down).detach()
        return super().train(mode)

    def forward(self, features):
        return (
            super().forward(features)
            if self.training
            else functional.linear(features, self.folded, self.bias)
        )


class CachingAdapter(Adapter):
    def __init__(self):
        super().__init__()
        self.cache = {}

    def forward(self, features):
        if "weight" not in self.cache:
            self.cache["weight"] = self.weight + self.up @ self.down
        return functional.linear(features, self.cache["weight"], self.bias)


class RunningSum:
    def __init__(self):
        self.total, self.count = torch.zeros(()), 0

    def __repr__(self):
        return repr(vars(self))


class StatefulLayer(nn.Linear):
    """Changes every kind of state in each mode switch and forward pass."""

    def __init__(self):
        super().__init__(6, 6)
        self.register_buffer("call_count", torch.zeros((), dtype=torch.long))
        self.register_buffer("last_mean", torch.zeros(6))
        self.register_buffer("table", torch.full((2,), torch.nan), persistent=False)
        self.history, self.totals, self.lock = [], np.zeros(2), threading.Lock()
        self.generator, self.running_sum = torch.Generator(), RunningSum()

    def train(self, mode=True):
        self.bias.requires_grad_(mode)
        torch.rand(1), random.random()
        return super().train(mode)

    def forward(self, features):
        self.call_count += 1
        self.last_mean = features.detach().mean(0)
        self.table.resize_(1).uniform_(generator=self.generator)
        self.weight.data = self.weight.data.clamp(-0.2, 0.2)
        self.history.append(len(features))
        self.totals += 1
        self.running_sum.total += features.detach().sum()
        self.running_sum.count += 1
        self.register_forward_hook(lambda *_: None)
        return super().forward(features)


class NonRestoringLayer(nn.Linear):
    def train(self, mode=True):
        self.bias.data.mul_(0.5)
        return super().train(mode)


def create_classifier(*layers):
    return nn.Sequential(*layers, nn.Tanh(), nn.Linear(6, 3))


def create_shared_classifier():
    layer = nn.Sequential(nn.Linear(6, 6), nn.BatchNorm1d(6))
    return create_classifier(layer, nn.Tanh(), layer)


def create_quantized_classifier(is_calibrated=True):
    """Only the first layer is quantised, so the second has a permutation group."""
    model = create_classifier(nn.Linear(6, 6), nn.Linear(6, 6))
    model[0].qconfig = torch.ao.quantization.get_default_qat_qconfig("x86")
    model = torch.ao.quantization.prepare_qat(model)
    if is_calibrated:
        model(INPUTS / 2)
    return model


FACTORIES = {
    "shared_module": create_shared_classifier,
    "folding": lambda: create_classifier(FoldingAdapter()),
    "folded": lambda: create_classifier(FoldingAdapter()).eval(),
    "precomputing": lambda: create_classifier(PrecomputingAdapter()),
    "caching": lambda: create_classifier(CachingAdapter()),
    "stateful": lambda: create_classifier(StatefulLayer()),
    "non_restoring": lambda: create_classifier(NonRestoringLayer(6, 6)),
    "quantized": create_quantized_classifier,
    "spectral_norm": lambda: create_classifier(parametrizations.spectral_norm(nn.Linear(6, 6))),
    "spectral_norm_hook": lambda: create_classifier(nn.utils.spectral_norm(nn.Linear(6, 6))),
    "orthogonal": lambda: create_classifier(parametrizations.orthogonal(nn.Linear(6, 6))),
    "pruned": lambda: create_classifier(prune.l1_unstructured(nn.Linear(6, 6), "weight", 0.5)),
}


def describe_value(value):
    if isinstance(value, torch.Tensor):
        gradient = describe_value(value.grad) if value.is_leaf else None
        return id(value), value.data_ptr(), repr(value.tolist()), value.requires_grad, gradient
    if isinstance(value, nn.Module):
        return id(value), describe_value(vars(value))
    if isinstance(value, dict):
        return [(key, describe_value(item)) for key, item in value.items()]
    return value.get_state().tolist() if isinstance(value, torch.Generator) else repr(value)


def describe_state(model):
    return describe_value(model), torch.get_rng_state().tolist(), random.getstate()


def get_arrays(model):
    return {name: tensor.numpy().copy() for name, tensor in model.state_dict().items()}


@pytest.mark.parametrize("name", FACTORIES)
def test_no_call_changes_the_model_even_if_it_raises(name, tmp_path):
    torch.manual_seed(0)
    model, other_model = FACTORIES[name](), get_arrays(FACTORIES[name]())
    model[-1].weight.grad = torch.ones(3, 6)
    calls = [
        lambda loader: derive_spec(model, loader[-1][0]),
        lambda loader: create_update(model, loader, importance="kronecker", base_model=other_model),
        lambda loader: create_update(model, loader, importance="diagonal"),
        lambda loader: score_models(model, other_model, loader),
    ]
    expected = describe_state(model)
    for call in calls:
        call(LOADER)
        assert describe_state(model) == expected
        with pytest.raises((RuntimeError, InvalidInputError)):
            call([*LOADER, (INPUTS[:, :5], LABELS)])
        assert describe_state(model) == expected
    save_model(model, tmp_path / "model.safetensors")
    assert describe_state(model) == expected


@pytest.mark.parametrize("layer_type", [FoldingAdapter, PrecomputingAdapter, CachingAdapter])
@pytest.mark.parametrize("is_training", [True, False])
def test_folded_or_cached_weight_behaves_like_the_explicit_formula(layer_type, is_training, tmp_path):
    torch.manual_seed(0)
    reference, published = create_classifier(Adapter()), create_classifier(Adapter())
    model = create_classifier(layer_type()).train(is_training)
    load_model(model, get_arrays(reference))
    assert model[0].training == is_training
    assert derive_spec(model, INPUTS) == derive_spec(reference, INPUTS)
    actual, expected = (
        create_update(item, LOADER, importance="diagonal").arrays for item in (model, reference)
    )
    for key, array in expected.items():
        np.testing.assert_allclose(actual[key].astype(float), array.astype(float), rtol=0.01, atol=1e-6)
    loader = [(INPUTS, published(INPUTS).argmax(1))]
    assert score_models(model, get_arrays(published), loader) == score_models(
        reference, get_arrays(published), loader
    )
    save_model(model, tmp_path / "model.safetensors")
    load_model(published, tmp_path / "model.safetensors")
    torch.testing.assert_close(published(INPUTS), reference(INPUTS))
    torch.testing.assert_close(model(INPUTS), reference(INPUTS))


@pytest.mark.parametrize("name", ["folding", "stateful", "quantized"])
def test_update_holds_the_tensors_from_before_the_call(name):
    model = FACTORIES[name]()
    np.testing.assert_equal(create_update(model, LOADER).tensors, get_arrays(model))


def test_quantization_aware_models_merge_and_load():
    torch.manual_seed(0)
    model = create_quantized_classifier().apply(torch.ao.quantization.disable_observer)
    members = [copy.deepcopy(model) for _ in range(3)]
    for member in members:
        member[0].weight.data += 0.01 * torch.randn(6, 6)
    updates = [create_update(member, LOADER, importance="diagonal") for member in members]
    expected = model(INPUTS)
    load_model(model, merge_updates(derive_spec(model, INPUTS), updates).tensors)
    torch.testing.assert_close(model(INPUTS), expected, rtol=0, atol=0.05)


def test_observer_without_a_shape_is_refused():
    with pytest.raises(InvalidInputError, match="run one batch") as error:
        derive_spec(create_quantized_classifier(is_calibrated=False), INPUTS)
    assert error.value.code == "unsupported_model"


def test_module_that_only_configures_itself_in_train_runs_in_eval_mode():
    class NoisyIdentity(nn.Module):
        def train(self, mode=True):
            self.noise = torch.randn(24, 3) * (100 if mode else 0)
            return super().train(mode)

        def forward(self, features):
            return features + self.noise

    model = nn.Sequential(nn.Linear(6, 3), NoisyIdentity()).train()
    assert score_models(model, get_arrays(model), [(INPUTS, model[0](INPUTS).argmax(1))]) == (1, 1)


def test_hook_that_refers_to_the_original_module_sees_the_published_weights():
    model = nn.Sequential(nn.Linear(6, 3), nn.Identity())
    model[1].register_forward_hook(lambda module, inputs, output: output + 100 * model[0].bias)
    published = get_arrays(model) | {"0.bias": np.array([0, 1, 0], np.float32)}
    assert score_models(model, published, [(INPUTS, torch.ones(24))]).published_score == 1


def test_generators_of_the_loader_are_restored():
    generators = [torch.Generator(), torch.Generator()]
    sampler = WeightedRandomSampler([1.0] * 24, 24, generator=generators[0])
    loader = DataLoader(TensorDataset(INPUTS, LABELS), 8, sampler=sampler, generator=generators[1])
    model, expected = create_classifier(), [describe_value(generator) for generator in generators]
    create_update(model, loader)
    score_models(model, get_arrays(model), loader)
    assert [describe_value(generator) for generator in generators] == expected


@pytest.mark.parametrize("normalize", [parametrizations.spectral_norm, nn.utils.spectral_norm])
def test_merged_spectrally_normalized_layers_have_norm_1(normalize):
    def create_model(seed):
        torch.manual_seed(seed)
        layers = [nn.Unflatten(1, (2, 3)), normalize(nn.ConvTranspose1d(2, 4, 2)), nn.Flatten()]
        model = create_classifier(*layers, normalize(nn.Linear(16, 6)))
        for _ in range(20):
            model(INPUTS)
        return model

    model = create_model(0).eval()
    spec = derive_spec(model, INPUTS)
    assert [norm.axis for norm in spec.spectral_norms] == [1, 0]
    load_model(
        model, merge_updates(spec, [create_update(create_model(seed), LOADER) for seed in (1, 2, 3)]).tensors
    )
    model(INPUTS)
    for weight in (model[1].weight.transpose(0, 1).flatten(1), model[3].weight):
        assert torch.linalg.matrix_norm(weight.detach(), 2) == pytest.approx(1, abs=0.02)


def test_spectral_norm_of_another_parametrization_is_refused():
    layer = parametrizations.spectral_norm(parametrizations.weight_norm(nn.Linear(6, 6)))
    with pytest.raises(InvalidInputError, match="Register spectral_norm first"):
        derive_spec(create_classifier(layer), INPUTS)


def test_folding_adapter_has_the_same_spec_before_and_after_training():
    model = create_classifier(FoldingAdapter())
    trained_spec = derive_spec(model, INPUTS)
    nn.init.zeros_(model[0].up)
    assert derive_spec(model, INPUTS) == trained_spec


def test_round_momentum_keeps_the_frozen_weight_of_an_adapter_that_is_folded():
    model = create_classifier(FoldingAdapter())
    weight = model[0].weight.requires_grad_(False).clone()
    recipe.extrapolate_model(model.eval(), get_arrays(create_classifier(Adapter())))
    torch.testing.assert_close(model.train()[0].weight, weight)


def test_isolation_visits_no_class_name():
    model = create_classifier(Adapter())
    object_count = len(list_reachable_objects(model))
    model.names = [f"product-{index}" for index in range(1000)]
    model.id2label = dict(enumerate(model.names))
    assert len(list_reachable_objects(model)) == object_count


def test_update_shares_no_memory_with_the_model():
    model = nn.Sequential(nn.Linear(4, 8), nn.ReLU(), nn.Linear(8, 3))
    expected = model[0].weight.detach().clone()
    update = create_update(model, [(torch.randn(9, 4), torch.arange(9) % 3)])
    nn.init.zeros_(model[0].weight)
    assert update.tensors["0.weight"].tolist() == expected.tolist()
