import importlib
import linecache
from dataclasses import replace
from functools import partial

import numpy as np
import pytest
import torch

from benchmarks.quality import (
    baselines,
    cameras,
    catalog,
    datasets,
    discriminant,
    fine_grained,
    models,
    settings,
    simulation,
    small_images,
    training,
)
from benchmarks.quality.cache import ResultCache, store_result
from benchmarks.quality.deployment import select_fedmerge_models
from benchmarks.quality.fingerprints import compute_fingerprint, describe_value, read_product_code
from benchmarks.quality.metrics import compute_calibration_error
from benchmarks.quality.report import Report
from benchmarks.quality.runs import ALGORITHMS, METHODS, Run
from benchmarks.quality.tasks import TASKS, Task
from fedmerge.torch import recipe

SMALL_TASK = Task(
    partial(datasets.create_synthetic_data, member_count=8, class_count=10), models.create_mlp, 64, 1
)


def execute_small_run(method, task=SMALL_TASK, **overrides):
    fields = {"optimizer": "sgd", "learning_rate": 0.05, "round_count": 3} | METHODS[method] | overrides
    run = Run("small", **fields)
    return list(ALGORITHMS[run.algorithm](run, task, task.create_data(0)))


def test_merge_of_residual_networks_beats_the_plain_mean_of_its_inputs(tmp_path):
    cache = ResultCache(tmp_path)
    run = Run(
        "shelf-resnet",
        optimizer="sgd",
        learning_rate=0.05,
        round_count=1,
        algorithm_version=3,
        **METHODS["fedmerge"],
    )
    assert cache.compute_missing([run]) == 0
    (metrics,) = cache.load_rounds(run)
    assert metrics["rejected_members"] == []
    assert metrics["accuracy"] > metrics["plain_mean"]["accuracy"] + 0.1


@pytest.mark.parametrize("method", METHODS)
def test_every_method_learns(method):
    assert execute_small_run(method)[-1]["accuracy"] > 0.3


@pytest.mark.parametrize(
    ("optimizer", "learning_rate", "target"),
    [("sgd", 0.05, "gradients"), ("adamw", 0.002, "weights")],
)
def test_control_variates_improve_on_fedavg(optimizer, learning_rate, target):
    fields = {"optimizer": optimizer, "learning_rate": learning_rate, "round_count": 5}
    task = replace(SMALL_TASK, epoch_count=3)
    scaffold = execute_small_run("scaffold", task, correction_target=target, **fields)
    fedavg = execute_small_run("fedavg", task, **fields)
    assert scaffold[0] == fedavg[0]
    assert scaffold[-1]["accuracy"] > fedavg[-1]["accuracy"]


@pytest.mark.parametrize("optimizer", ["sgd", "adamw"])
def test_control_variate_is_the_uncorrected_gradient(optimizer):
    run, model = Run("small", "scaffold", optimizer, 0.1), torch.nn.Linear(2, 1, bias=False)
    samples = datasets.Samples(torch.tensor([[0.5, -1.0]]), torch.tensor([0]))
    server_state = {"weight": torch.ones(1, 2)}, {0: {"weight": torch.zeros(1, 2)}}
    member = baselines.ScaffoldMember(run, 0, samples, 1)
    member.compute_loss = lambda logits, labels: logits.mean()
    member.start_round(model, {1: baselines.Version(training.copy_state(model), server_state)}, 1)
    training.train_model(run, replace(SMALL_TASK, use_bfloat16=False), model, member, samples, 1, seed=0)
    torch.testing.assert_close(member.create_update(model).statistics["weight"], samples.inputs)


def test_peer_has_the_loss_and_the_clipping_of_the_recipe():
    run = settings.create_tuned_run("catalog-hard", "scaffold")
    samples = SMALL_TASK.create_data(0).members[0]
    logits = torch.randn(len(samples), 10, generator=torch.Generator().manual_seed(0))
    log_prior = recipe.compute_log_prior(samples.labels.bincount(minlength=10))
    expected = recipe.compute_loss(logits, samples.labels, log_prior, margin=recipe.MARGIN)
    torch.testing.assert_close(
        baselines.RecipeMember(run, 0, samples, 10).compute_loss(logits, samples.labels), expected
    )
    assert Run.max_gradient_norm == recipe.MAX_GRADIENT_NORM


@pytest.mark.parametrize("method", ["scaffold", "fedmerge"])
def test_absent_and_late_members_are_recorded(method):
    absent_rounds = execute_small_run(method, replace(SMALL_TASK, absent_share=0.25))
    assert {len(metrics["absent_members"]) for metrics in absent_rounds} == {2}
    assert len({tuple(metrics["absent_members"]) for metrics in absent_rounds}) > 1
    *earlier, last = execute_small_run(method, replace(SMALL_TASK, late_member_count=2), round_count=4)
    assert len(last["late_members"]) == 2
    assert all(metrics["absent_members"] == last["late_members"] for metrics in earlier)
    is_late_input_used = last["accuracy"] != last["without_late_members"]["accuracy"]
    assert is_late_input_used


@pytest.mark.parametrize(("balance_power", "expected_counts"), [(0, [900, 100, 0]), (0.5, [750, 250, 0])])
def test_prior_follows_the_frequencies_with_which_classes_are_drawn(balance_power, expected_counts):
    run = Run("small", "scaffold", "sgd", 0.1, balance_power=balance_power)
    samples = datasets.Samples(torch.zeros(1000, 1), (torch.arange(1000) >= 900).long())
    assert training.count_drawn_labels(run, samples, 3).tolist() == pytest.approx(expected_counts)
    torch.manual_seed(0)
    labels = samples.labels[training.draw_training_batches(run, samples, step_count=100, batch_size=1000)]
    assert (labels.flatten().bincount(minlength=3) / 100).tolist() == pytest.approx(expected_counts, abs=10)


def test_late_members_train_from_three_versions_before_the_latest():
    task = replace(SMALL_TASK, late_member_count=1)
    base_numbers = simulation.list_participants(task, task.create_data(0), 0, round_index=7)
    assert sorted(base_numbers.values()) == [4] + [7] * 7


def test_fine_grained_data_is_seeded_and_gives_each_member_exclusive_classes():
    create_data = partial(fine_grained.create_fine_grained_data, 0, 20, 4, 200, 1, exclusive_count=2)
    data = create_data()
    assert torch.equal(data.pool_members().inputs, create_data().pool_members().inputs)
    assert ((data.class_counts == data.class_counts.sum(dim=0)).sum(dim=1) >= 2).all()
    assert fine_grained.augment_photographs(data.test.inputs).shape == (20, 3, 56, 56)


def test_members_stock_10_to_30_percent_of_the_large_catalog_and_together_all_of_it():
    is_stocked = datasets.create_catalog_data(0).class_counts > 0
    assert is_stocked.sum(dim=1)[[0, -1]].tolist() == [2000, 6000]
    assert is_stocked.any(dim=0).sum() == 20_000


def test_only_the_keys_of_fedmerge_runs_depend_on_the_product():
    for name, algorithm in ALGORITHMS.items():
        descriptions = list(describe_value((*TASKS.values(), algorithm), set()))
        assert (read_product_code() in descriptions) == (name == "fedmerge")


def test_fingerprint_follows_called_code_and_ignores_other_edits(tmp_path, monkeypatch):
    monkeypatch.setattr("benchmarks.__path__", [str(tmp_path)])
    monkeypatch.setattr("sys.dont_write_bytecode", True)
    source = (
        "RATE = 1\ndef scale(x):\n    return RATE * x\ndef train():\n    return scale(2)\ndef unused(): 7\n"
    )

    def compute_edited_fingerprint(name, old, new):
        (tmp_path / f"{name}.py").write_text(source.replace(old, new))
        importlib.invalidate_caches()
        linecache.clearcache()
        return compute_fingerprint(importlib.import_module(f"benchmarks.{name}").train)

    original = compute_edited_fingerprint("original", "", "")
    assert compute_edited_fingerprint("unrelated", "7", "8") == original
    assert (
        compute_edited_fingerprint("documented", "(x):\n", '(x):  # Comment.\n    """Text."""\n') == original
    )
    assert compute_edited_fingerprint("constant", "RATE = 1", "RATE = 2") != original
    assert compute_edited_fingerprint("function", "RATE * x", "RATE + x") != original


def test_catalog_members_stock_every_class_together_and_never_repeat_an_input():
    data = catalog.create_data(0, class_count=200, member_count=4)
    assert (data.class_counts > 0).any(dim=0).all()
    assert (data.class_counts == 0).any(dim=1).all()
    samples = data.members[0]
    assert not torch.equal(samples.inputs[:4], samples.inputs[:4])
    assert torch.equal(data.test.inputs, catalog.create_data(0, class_count=200, member_count=4).test.inputs)


def test_discriminant_ignores_a_noisy_feature():
    labels = torch.arange(20).repeat(50)
    noise = torch.randn(len(labels), 2, generator=torch.Generator().manual_seed(0))
    features = labels[:, None] + noise * torch.tensor([0.05, 3.0])
    statistics = discriminant.summarize_features(features, labels)
    weight, bias = discriminant.compute_discriminant([statistics], torch.zeros(20, 2))
    assert torch.equal((features @ weight.T + bias).argmax(dim=1), labels)


@pytest.mark.parametrize("is_stale", [False, True])
def test_pooled_means_exclude_the_offset_of_a_class_owner(is_stale):
    means = torch.randn(40, 3, generator=torch.Generator().manual_seed(0))
    counts, scatter = torch.full((35, 1), 64.0), torch.eye(3)
    members = [
        discriminant.MemberStatistics(torch.arange(35), counts, means[:35] + 0.3, scatter),
        discriminant.MemberStatistics(torch.arange(5, 40), counts, means[5:] - 0.3, scatter, is_stale),
    ]
    expected = means + 0.3 * is_stale
    torch.testing.assert_close(discriminant.pool_means(members, 40)[1], expected, atol=0.1, rtol=0)


def test_calibration_errors_of_different_bins_do_not_cancel():
    is_correct, confidences = torch.tensor([1.0, 0, 1, 0]), torch.tensor([0.9, 0.9, 0.1, 0.1])
    assert compute_calibration_error(is_correct, confidences) == pytest.approx(0.4)


def test_deployed_model_follows_the_members_scores_and_not_the_test_accuracy():
    def create_metrics(accuracy, member_score):
        return {"accuracy": accuracy, "stocked_accuracies": [member_score] * 3}

    rounds = [
        create_metrics(0.9, 0.5) | {"refitted": create_metrics(0.1, 0.6)},
        create_metrics(0.8, 0.3),
        create_metrics(0.2, 0.7) | {"refitted": create_metrics(0.7, 0.6)},
    ]
    assert [metrics["accuracy"] for metrics in select_fedmerge_models(rounds)] == [0.1, 0.1, 0.2]


def test_report_gives_the_peer_its_refitted_classifier_one_exchange_late(tmp_path, monkeypatch):
    results = {
        "pooled": [{"accuracy": 0.9}],
        "scaffold": [{"accuracy": 0.1, "exact": {"accuracy": value}} for value in (0.5, 0.6, 0.7, 0.8)],
        "fedmerge": [{"accuracy": 0.85, "stocked_accuracies": [0.85]}] * 4,
    }
    monkeypatch.setattr("benchmarks.quality.cache.execute_run", lambda run, device: results[run.algorithm])
    cache = ResultCache(tmp_path)
    assert Report(cache).format_markdown() == ""
    for method, rounds in results.items():
        run = settings.create_tuned_run(
            "catalog", method, settings.REPORTING_SEEDS[0], round_count=len(rounds)
        )
        store_result(run, cache.get_path(run), "cpu")
    report = Report(cache)
    assert "| scaffold | 1 | 10.0 | 50.0 | 60.0 | 70.0 |" in report.format_markdown()
    assert "| Gap ratio after exchange 4 (at most 0.5) | 0.25 |" in report.format_markdown()
    report.save_plot(tmp_path / "accuracy.png")
    assert (tmp_path / "accuracy.png").read_bytes().startswith(b"\x89PNG")


def test_members_own_test_images_show_their_classes_through_their_camera():
    create_data = partial(fine_grained.create_fine_grained_data, 0, 20, 4, 400, 1, image_size=16)
    data = create_data(has_cameras=True, member_test_count=50)
    assert torch.equal(data.class_counts, create_data().class_counts)
    for counts, samples in zip(data.class_counts, data.member_tests, strict=True):
        assert (counts[samples.labels] > 0).all()
    mean_images = [
        torch.stack([samples.inputs.mean(dim=0).flatten() for samples in sample_sets])
        for sample_sets in (data.members, data.member_tests)
    ]
    assert torch.cdist(*mean_images).argmin(dim=1).tolist() == [0, 1, 2, 3]


def test_cameras_blur_and_tilt_but_keep_the_brightness():
    camera = cameras.draw_camera(np.random.default_rng(0))
    images = torch.rand(8, 3, 32, 32)
    blurred = camera.apply_optics(images)
    assert blurred.std() < 0.7 * images.std()
    assert blurred.mean().item() == pytest.approx(images.mean().item(), abs=0.01)
    center, corner = camera.warp_grid(torch.tensor([[0.0, 0.0], [0.5, 0.5]]))
    assert center.tolist() == [0, 0] and 0.01 < torch.dist(corner, torch.tensor([0.5, 0.5])) < 0.5


def test_discriminant_replaces_a_cosine_head_only_inside_its_context():
    model, labels = small_images.CosineClassifier(8, 4, bias=False), torch.arange(4).repeat(20)
    samples = datasets.Samples(torch.eye(8)[labels] + 0.05 * torch.randn(80, 8), labels)
    logits = model(samples.inputs)
    with discriminant.use_refitted_classifier(model, datasets.FederatedData([samples], samples, 4), False):
        assert torch.equal(model(samples.inputs).argmax(dim=1), labels)
    assert torch.equal(model(samples.inputs), logits)
