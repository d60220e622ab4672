"""The classifier of a large catalog is merged in blocks of classes. These tests lower the limits for that."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.merge.updates import create_base_model, create_member_update
from fedmerge import ConflictError, Update, create_mlp_spec, merge_updates
from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.head import HeadSpec
from fedmerge.formats.head_rows import encode_rows
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.spec import LayerSpec, ModelSpec
from fedmerge.formats.update import encode_row_names
from fedmerge.formats.update_schema import CLASS_NAMES_KEY, FEATURE_MAP_KEYS
from fedmerge.merge import algorithms, fusion
from fedmerge.merge.api import OldBase, prepare_merge
from fedmerge.merge.classifier import blocks
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.local_executor import run_task_graph
from fedmerge.merge.retirement import ROW_SCALE
from fedmerge.merge.rules import MergeRules
from fedmerge.merge.sharding import fitting
from fedmerge.node import capacity
from tests.merge.averaging.support import create_tensor_spec
from tests.merge.classifier.support import GaussianFederation, change_arrays
from tests.support.catalogs import create_class_names

CLASS_COUNT, BLOCK_CLASS_COUNT = 1200, 300


@pytest.fixture
def enable_sharding(monkeypatch):
    def lower_limits(block_class_count=BLOCK_CLASS_COUNT, **parameters):
        monkeypatch.setattr(blocks, "MAX_UNSHARDED_CLASS_COUNT", 0)
        monkeypatch.setattr(blocks, "MAX_BLOCK_CLASS_COUNT", block_class_count)
        rules = MergeRules(classifier_parameters=ClassifierParameters(**parameters))
        monkeypatch.setitem(algorithms.ALGORITHMS, 5, replace(algorithms.ALGORITHMS[5], rules=rules))

    return lower_limits


def create_trained_federation(head=None, **options):
    """Look-alike classes lie in different blocks."""
    federation = GaussianFederation(CLASS_COUNT, **options)
    federation.centers = federation.generator.permutation(federation.centers)
    if head:
        document = federation.spec.model_dump() | {"head": {"weight": "weight", **head}}
        federation.spec = ModelSpec.model_validate(document)
    federation.run_round()
    return federation


def assert_similar_tensors(tensors, expected, tolerance):
    assert tensors.keys() == expected.keys()
    for name, array in expected.items():
        assert tensors[name].shape == array.shape
        assert np.linalg.norm(tensors[name] - array) <= tolerance * np.linalg.norm(array), name


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"has_bias": False},
        {"scales_logits": False},
        {"has_bias": False, "head": {"normalizes_rows": True}},
    ],
    ids=["linear", "no-bias", "unscaled", "cosine"],
)
def test_a_sample_of_all_classes_gives_the_unsharded_result_up_to_rounding(enable_sharding, options):
    federation = create_trained_federation(**options)
    updates = federation.create_updates(backbone=federation.draw_backbone(0.2))
    expected = federation.merge_updates(updates, scored_models=[federation.base])
    enable_sharding(anchor_count=CLASS_COUNT)
    result = federation.merge_updates(updates, scored_models=[federation.base])
    assert result.model_digest != expected.model_digest
    assert result.files.keys() == expected.files.keys() >= {"mean_step", "refitted_classifier"}
    for kind, tensors in expected.files.items():
        assert_similar_tensors(result.files[kind], tensors, 0.01)
    assert [result.objective, result.mean_objective, *result.model_objectives] == pytest.approx(
        [expected.objective, expected.mean_objective, *expected.model_objectives], rel=0.02
    )


@pytest.mark.parametrize("absent", ["scattered", "whole-block"])
def test_absent_classes_follow_their_neighbors_in_other_blocks(enable_sharding, absent):
    federation = create_trained_federation()
    classes, backbone = federation.classes, federation.draw_backbone(0.2)
    is_absent = classes % 5 == 0 if absent == "scattered" else classes < BLOCK_CLASS_COUNT
    updates = federation.create_updates(classes[~is_absent], backbone=backbone)
    expected = federation.merge_updates(updates).tensors
    enable_sharding(anchor_count=CLASS_COUNT)
    tensors = federation.merge_updates(updates).tensors
    assert_similar_tensors(
        *({name: array[is_absent] for name, array in item.items()} for item in (tensors, expected)), 0.03
    )


@pytest.mark.parametrize("has_late_input", [False, True])
def test_a_small_sample_keeps_the_accuracy_and_the_confidence(enable_sharding, has_late_input):
    federation = create_trained_federation()
    late, old_bases = federation.create_update(federation.classes[::3]), {1: OldBase(1, federation.base)}
    federation.run_round(change=0.1)
    stocked, backbone = federation.classes[federation.classes % 7 > 0], federation.draw_backbone(0.2)
    updates = federation.create_updates(stocked, backbone=backbone, base_version=2) + [late] * has_late_input
    federation.backbone = backbone

    def evaluate_merge():
        tensors = federation.merge_updates(updates, old_bases=old_bases).tensors
        federation.generator = np.random.default_rng(1)
        return federation.evaluate_classifier(tensors)

    accuracy, confidence = evaluate_merge()
    enable_sharding(large_sample_size=400, anchor_count=64)
    assert evaluate_merge() == (pytest.approx(accuracy, abs=0.01), pytest.approx(confidence, abs=0.03))


def test_the_thread_count_and_fused_tasks_change_no_bit(enable_sharding, monkeypatch):
    enable_sharding(large_sample_size=400, anchor_count=64)
    federation = create_trained_federation()
    updates = federation.create_updates(federation.classes[100:], backbone=federation.draw_backbone(0.2))
    expected = federation.merge_updates(updates, thread_count=1)
    monkeypatch.setattr(fusion, "MIN_TINY_TASK_COUNT", 0)
    np.testing.assert_equal(federation.merge_updates(updates, thread_count=3).files, expected.files)


def test_no_result_has_the_rows_of_all_classes(enable_sharding):
    enable_sharding(100, large_sample_size=100, anchor_count=8, sketch_size=16)
    federation = create_trained_federation()
    updates = federation.create_updates(federation.classes[federation.classes % 5 > 0])
    plan, read_tensor = prepare_merge(federation.spec, updates, federation.base)
    graph = algorithms.build_task_graph(plan)
    results = run_task_graph(replace(graph, refit_keys=tuple(graph.tasks)), read_tensor, 1)
    arrays = [array for result in results.values() for array in result.values()]
    matrices = [array for array in arrays if array.shape[1:] == (federation.feature_count,)]
    assert 100 < max(len(matrix) for matrix in matrices if matrix.dtype != np.int8) < CLASS_COUNT / 3


def test_the_guard_replaces_every_block_if_one_is_faulty(enable_sharding, monkeypatch):
    enable_sharding()
    federation, fit_block = create_trained_federation(), fitting.fit_block

    def negate_first_block(layer, parameters, rows, *arguments):
        discriminant, *others = fit_block(layer, parameters, rows, *arguments)
        return {name: array if rows.start else -array for name, array in discriminant.items()}, *others

    monkeypatch.setattr(fitting, "fit_block", negate_first_block)
    result = federation.merge_updates(updates := federation.create_updates())
    assert result.objective == result.mean_objective
    for name, array in result.tensors.items():
        inputs = np.array([update.tensors[name] for update in updates])
        assert ((inputs.min(axis=0) <= array) & (array <= inputs.max(axis=0))).all()


def test_a_frozen_weight_stays_unchanged(enable_sharding):
    enable_sharding()
    federation = create_trained_federation()
    weight = federation.base["weight"]
    updates = [
        change_arrays(update, lambda key, array: weight if key == "weight/weight" else array)
        for update in federation.create_updates()
    ]
    result = federation.merge_updates(updates)
    assert result.refitted_classifier is None
    np.testing.assert_array_equal(result.tensors["weight"], weight)
    np.testing.assert_allclose(result.tensors["bias"], federation.base["bias"], rtol=0.05)


def test_retired_and_new_classes_get_the_unsharded_rows(enable_sharding):
    federation, names = create_trained_federation(), tuple(create_class_names(CLASS_COUNT))
    spec = federation.spec.name_classes(names)
    spec = ModelSpec.model_validate(spec.model_dump() | {"retired_class_names": names[290:310]})
    old_rows = {name: array[:-5].copy() for name, array in federation.base.items()}
    mean_row = np.delete(old_rows["weight"], slice(295, 315), 0).mean(axis=0)
    old_rows["weight"][295:315] = mean_row + ROW_SCALE * (old_rows["weight"][295:315] - mean_row)
    base = ModelArrays(old_rows, names[:-5], spec.class_tensor_names, names[295:315])
    updates = [
        Update(update.arrays | {CLASS_NAMES_KEY: encode_row_names(names)}, update.sample_count, 1)
        for update in federation.create_updates(np.delete(federation.classes, slice(290, 312)))
    ]
    expected = merge_updates(spec, updates, base_model=base)
    enable_sharding(anchor_count=CLASS_COUNT)
    result = merge_updates(spec, updates, base_model=base)
    for kind in ("model", "refitted_classifier"):
        assert_similar_tensors(result.files[kind], expected.files[kind], 0.01)
        bias = result.files[kind]["bias"]
        np.testing.assert_allclose(bias[290:310], np.delete(bias, slice(290, 310)).mean() - 16, atol=1e-4)


def convert_head(federation, head, dtype):
    """Return the spec, the base and the updates of a round, in the layout of ``head``."""

    def encode_head(rows):
        return {name: array.astype(NUMPY_DTYPES[dtype]) for name, array in encode_rows(head, rows).items()}

    def convert_update(update):
        tensors = encode_head(update.tensors["weight"])
        arrays = {key: array for key, array in update.arrays.items() if not key.startswith("kronecker/")}
        arrays |= {f"weight/{name}": array for name, array in tensors.items()}
        arrays |= {f"fisher/{name}": np.ones(array.shape, np.float32) for name, array in tensors.items()}
        return Update(arrays, update.sample_count, update.base_version)

    base, updates = (
        encode_head(federation.base["weight"]),
        list(map(convert_update, federation.create_updates())),
    )
    spec = ModelSpec(
        tensors=tuple(
            create_tensor_spec(name, array.shape).model_copy(update={"dtype": dtype})
            for name, array in base.items()
        ),
        layers=tuple(LayerSpec(name=name, kind="other", weight=name) for name in base),
        classifier="weight",
        head=head,
    )
    return spec, base, updates


@pytest.mark.parametrize("layout", ["transposed", "magnitude"])
def test_a_head_is_published_in_its_own_layout(enable_sharding, layout):
    federation, is_transposed = create_trained_federation(has_bias=False), layout == "transposed"
    magnitude = None if is_transposed else "magnitude"
    head = HeadSpec(
        weight="weight", magnitude=magnitude, normalizes_rows=bool(magnitude), class_axis=int(is_transposed)
    )
    spec, base, updates = convert_head(federation, head, "F32")
    expected = merge_updates(spec, updates, base_model=base)
    enable_sharding(anchor_count=CLASS_COUNT)
    result = merge_updates(spec, updates, base_model=base)
    assert result.model_digest != expected.model_digest
    for kind in ("model", "refitted_classifier"):
        assert_similar_tensors(result.files[kind], expected.files[kind], 0.01)


def test_the_unit_order_of_an_input_does_not_change_the_result(enable_sharding):
    enable_sharding()
    width, spec = 20, create_mlp_spec((12, 20, CLASS_COUNT))
    base = create_base_model(spec)
    updates = [
        create_member_update(spec, index, "kronecker", "shared", base_model=base) for index in range(3)
    ]
    order = np.random.default_rng(0).permutation(width)

    def permute_units(key, array):
        """The class statistics and the input basis of the feature map stay in the base's order."""
        is_permuted = width in array.shape and not key.startswith(
            ("class_statistics/", FEATURE_MAP_KEYS.input_basis)
        )
        is_codes = key == FEATURE_MAP_KEYS.residual_codes
        return (
            array.take(order, -1 if array.shape[-1] == width else 0)
            if is_permuted and not is_codes
            else array
        )

    updates[1] = change_arrays(
        updates[1], lambda key, array: 0 * array if key == FEATURE_MAP_KEYS.residual_scales else array
    )
    expected = merge_updates(spec, updates, base_model=base)
    updates[1] = change_arrays(updates[1], permute_units)
    result = merge_updates(spec, updates, base_model=base)
    assert result.aligned
    assert result.objective < result.unaligned_objective
    assert result.objective == pytest.approx(expected.objective, rel=1e-4)
    assert_similar_tensors(result.tensors, expected.tensors, 1e-4)


def test_200_000_classes_and_300_million_parameters_are_admitted_with_8_gb_per_node(monkeypatch):
    spec = create_mlp_spec((1024, 4096) * 36 + (1024, 200_000))
    assert sum(tensor.element_count for tensor in spec.tensors[:-2]) > 3 * 10**8
    monkeypatch.setattr(capacity, "list_memory_limits", lambda memory_bytes: [(memory_bytes, "node-1")])
    capacity.check_merge_fits(8 * 10**9, spec, "kronecker", 60)
    with pytest.raises(ConflictError, match="GB on each node"):
        capacity.check_merge_fits(8 * 10**9, spec, "kronecker", 60, has_base=False)


@pytest.mark.parametrize("is_sharded", [False, True])
def test_a_published_weight_norm_head_has_the_recorded_objective(enable_sharding, is_sharded):
    federation = create_trained_federation(has_bias=False)
    head = HeadSpec(weight="weight", magnitude="magnitude", normalizes_rows=True)
    spec, base, updates = convert_head(federation, head, "BF16")
    if is_sharded:
        enable_sharding()
    result = merge_updates(spec, updates, base_model=base)
    scored = merge_updates(spec, updates, base_model=base, scored_models=[result.tensors])
    assert scored.model_objectives == (result.objective,)


@pytest.mark.parametrize("is_trained", [False, True])
def test_an_unfitted_weight_norm_head_has_the_recorded_objective(enable_sharding, is_trained):
    """Class statistics of one class determine no discriminant."""
    federation = create_trained_federation(has_bias=False)
    federation.create_updates = lambda: [federation.create_update(federation.classes[:1]) for _ in range(4)]
    spec, base, updates = convert_head(federation, HeadSpec(weight="weight", magnitude="magnitude"), "BF16")
    for index, update in enumerate(updates):
        factors = 1 + is_trained * federation.generator.normal(0, 0.3, base["weight"].shape)
        tensors = {"weight/weight": (base["weight"] * factors).astype(base["weight"].dtype)}
        updates[index] = change_arrays(update, (tensors | {"weight/magnitude": base["magnitude"]}).get)
    enable_sharding()
    result = merge_updates(spec, updates, base_model=base)
    assert result.refitted_classifier is None
    assert np.array_equal(result.tensors["weight"], base["weight"]) != is_trained
    scored = merge_updates(spec, updates, base_model=base, scored_models=[result.tensors])
    assert scored.model_objectives == (result.objective,)
