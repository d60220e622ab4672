"""A member's own label order, and a model that follows a growing catalog."""

import copy

import numpy as np
import pytest
import torch
from torch import nn

from fedmerge import InvalidInputError, merge_updates, read_model
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.tensor_file import write_model_file
from fedmerge.torch import (
    create_update,
    derive_spec,
    load_model,
    map_classes,
    recipe,
    save_model,
    score_models,
)
from tests.support.catalogs import create_class_names

CATALOG = create_class_names(6)
GROWN_CATALOG = create_class_names(8)
SUBSET = (CATALOG[4], CATALOG[0], CATALOG[2])
PERMUTATION = CATALOG[1:] + CATALOG[:1]
CENTERS = 3 * torch.randn(len(GROWN_CATALOG), 10, generator=torch.Generator().manual_seed(0))


def create_model(class_count=None):
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(10, 16), nn.ReLU(), nn.Linear(16, class_count or len(CATALOG)))


def create_loader(class_names):
    labels = torch.arange(120) % len(class_names)
    classes = torch.tensor([GROWN_CATALOG.index(name) for name in class_names])[labels]
    inputs = CENTERS[classes] + torch.randn(len(labels), 10, generator=torch.Generator().manual_seed(1))
    return list(zip(inputs.split(40), labels.split(40), strict=True))


def train_model(model, loader, map_labels=lambda labels: labels):
    optimizer = torch.optim.Adam(model.parameters(), 0.02)
    for inputs, labels in loader * 15:
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(inputs), map_labels(labels)).backward()
        optimizer.step()
    return model


def assert_refused(code, text, function, *arguments, **options):
    with pytest.raises(InvalidInputError, match=text) as error:
        function(*arguments, **options)
    assert error.value.code == code


@pytest.fixture(scope="module")
def spec():
    return derive_spec(create_model(), CENTERS, class_names=CATALOG)


@pytest.fixture(scope="module")
def grown_spec(spec):
    return spec.resize_classifier(len(GROWN_CATALOG), GROWN_CATALOG)


@pytest.fixture
def base_path(spec, tmp_path):
    arrays = {name: tensor.numpy() for name, tensor in create_model().state_dict().items()}
    write_model_file(tmp_path / "base.safetensors", ModelArrays(arrays).apply_catalog(spec))
    return tmp_path / "base.safetensors"


def compute_merged_accuracy(spec, update, base_path, class_names):
    model = create_model()
    load_model(model, merge_updates(spec, [update], base_model=base_path).tensors, class_names=class_names)
    hits = [model(inputs).argmax(1) == labels for inputs, labels in create_loader(class_names)]
    return torch.cat(hits).float().mean()


@pytest.mark.parametrize("importance", ["diagonal", "kronecker"])
@pytest.mark.parametrize(
    "class_names", [SUBSET, PERMUTATION, GROWN_CATALOG[:3:-1]], ids=["subset", "all", "new"]
)
@pytest.mark.parametrize("order", ["label", "catalog"])
def test_member_labels_reach_their_catalog_rows(grown_spec, base_path, importance, class_names, order):
    model, loader = create_model(), create_loader(class_names)
    row_names = load_model(
        model, base_path, class_names=class_names if order == "label" else None, spec=grown_spec
    )
    assert row_names == (class_names if order == "label" else GROWN_CATALOG)
    train_model(model, loader, map_classes(model, class_names).map_labels)
    counts = [120 // len(class_names)] * len(class_names)
    options = {"class_names": class_names, "class_counts": counts}
    update = create_update(
        model, loader, base_version=0, base_model=base_path, importance=importance, **options
    )
    assert update.class_names == row_names
    assert compute_merged_accuracy(grown_spec, update, base_path, class_names) > 0.95
    merged = merge_updates(grown_spec, [update], base_model=base_path).tensors
    assert min(score_models(model, merged, loader, **options)) > 0.95


@pytest.mark.parametrize("class_names", [SUBSET, PERMUTATION], ids=["subset", "all"])
@pytest.mark.parametrize("is_loaded", [False, True])
@pytest.mark.parametrize("order", ["label", "catalog"])
def test_update_names_the_rows_as_they_were_trained(spec, base_path, class_names, is_loaded, order):
    model, loader = create_model(), create_loader(class_names)
    if is_loaded:
        load_model(model, base_path)
    rows = torch.tensor([CATALOG.index(name) for name in class_names])
    train_model(model, loader, lambda labels: labels if order == "label" else rows[labels])
    update = create_update(model, loader, base_model=base_path, class_names=class_names)
    assert compute_merged_accuracy(spec, update, base_path, class_names) > 0.95


def test_constant_prediction_does_not_change_the_loaded_order(base_path):
    model, class_names = create_model(), (CATALOG[5], CATALOG[3])
    load_model(model, base_path)
    model[2].bias.data[0] = 100
    assert create_update(model, create_loader(class_names), class_names=class_names).class_names == CATALOG


def test_without_a_catalog_only_label_order_is_accepted(spec):
    loader, rows = create_loader(SUBSET), torch.tensor([CATALOG.index(name) for name in SUBSET])
    model = train_model(create_model(), loader)
    assert create_update(model, loader, class_names=SUBSET).class_names == (*SUBSET, None, None, None)
    model = train_model(create_model(), loader, rows.__getitem__)
    assert_refused("invalid_class_names", "spec=", create_update, model, loader, class_names=SUBSET)
    assert create_update(model, loader, class_names=SUBSET, spec=spec).class_names == CATALOG


def test_catalog_order_gives_the_statistics_of_catalog_labels(spec, base_path):
    model, loader = create_model(), create_loader(SUBSET)
    load_model(model, base_path)
    mapping = map_classes(model, SUBSET)
    named = create_update(model, loader, base_model=base_path, class_names=mapping, class_counts=[50, 40, 30])
    mapped_loader = [(inputs, mapping.map_labels(labels)) for inputs, labels in loader]
    plain = create_update(model, mapped_loader, base_model=base_path, class_counts=[40, 0, 30, 0, 50, 0])
    assert all(np.array_equal(named.arrays[key], array) for key, array in plain.arrays.items())
    assert_refused("missing_class_names", "class_names", plain.validate, spec)


def test_soft_and_ignored_labels_are_mapped(spec):
    mapping = map_classes(create_model(), SUBSET, spec=spec)
    assert mapping.map_labels(torch.tensor([0, -100, 2])).tolist() == [4, -100, 2]
    assert mapping.map_labels(torch.tensor([[0.5, 0.25, 0.25]])).tolist() == [[0.25, 0, 0.25, 0, 0.5, 0]]
    assert_refused("invalid_labels", "3 names", mapping.map_labels, torch.tensor([3]))


def test_grown_model_keeps_its_predictions_and_trains(base_path, grown_spec):
    model = create_model()
    logits = model(CENTERS)
    logits.sum().backward()  # The graph stays alive during the growth.
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    load_model(model, base_path, spec=grown_spec)
    assert model[2].out_features == len(GROWN_CATALOG)
    assert torch.equal(model(CENTERS).argmax(1), logits.argmax(1))
    new_row = model[2].weight[7].clone()
    nn.functional.cross_entropy(model(CENTERS), torch.arange(8)).backward()
    optimizer.step()
    assert not torch.equal(model[2].weight[7], new_row)


def test_model_that_is_larger_than_its_version_gets_its_names_from_the_spec(base_path, grown_spec):
    model = create_model(len(GROWN_CATALOG))
    assert load_model(model, base_path) == (*CATALOG, None, None)
    assert map_classes(model, GROWN_CATALOG[::-1], spec=grown_spec).row_names == GROWN_CATALOG


def test_distributed_model_is_not_resized(base_path, grown_spec, process_group):
    model = nn.parallel.DistributedDataParallel(create_model())
    assert load_model(model, base_path) == CATALOG
    assert_refused("unsupported_model", "before wrapping", load_model, model, base_path, spec=grown_spec)
    assert len(model.module[2].weight) == len(CATALOG)


def test_copied_and_saved_models_keep_their_class_names(base_path, tmp_path):
    model = create_model()
    load_model(model, base_path, class_names=SUBSET)
    save_model(copy.deepcopy(model), tmp_path / "own.safetensors")
    assert read_model(tmp_path / "own.safetensors").class_names == SUBSET


def test_extrapolation_matches_rows_by_name(base_path, grown_spec):
    model = create_model()
    load_model(model, base_path, class_names=GROWN_CATALOG[::-1], spec=grown_spec)
    expected = model[2].weight.clone()
    recipe.extrapolate_model(model, base_path)
    assert torch.equal(model[2].weight, expected)


@pytest.mark.parametrize(
    ("class_names", "code", "text"),
    [
        ((CATALOG[0], "0042", "43"), "unknown_class", "'0042', '43'"),
        ((CATALOG[1], CATALOG[0], CATALOG[1]), "duplicate_class", CATALOG[1]),
        ((42, 43, 44), "invalid_class_names", "leading zeros"),
        ((CATALOG[0] + "\r", *CATALOG[1:3]), "invalid_class_names", "whitespace"),
        ({name: index for index, name in enumerate(SUBSET)}, "invalid_class_names", "dict"),
        (CATALOG[0], "invalid_class_names", "str"),
    ],
)
def test_bad_class_names_are_listed(spec, base_path, class_names, code, text):
    model, loader = create_model(3), create_loader(SUBSET)
    assert_refused(code, text, create_update, model, loader, class_names=class_names, spec=spec)
    assert_refused(code, text, load_model, model, base_path, class_names=class_names)
    assert len(model[2].weight) == 3


def test_unknown_name_is_listed_without_a_spec(base_path):
    model, class_names = create_model(), (CATALOG[5], CATALOG[3], "0042")
    load_model(model, base_path)
    model[2].bias.data[5] = 100
    options = {"base_model": base_path, "class_names": class_names}
    assert_refused("unknown_class", "'0042'", create_update, model, create_loader(SUBSET), **options)


def test_catalog_must_name_every_logit():
    assert_refused("invalid_class_names", "6 rows", derive_spec, create_model(), CENTERS, class_names=SUBSET)
    model = nn.Sequential(create_model(), nn.Tanh())
    assert_refused("no_classifier", "two or more logits", derive_spec, model, CENTERS, class_names=CATALOG)
