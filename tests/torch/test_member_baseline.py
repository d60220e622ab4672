"""A member's reports and ``compare_versions`` compare the versions with its stand-alone model."""

import copy

import pytest
import torch
from torch import nn

import fedmerge
import fedmerge.torch
from tests.torch.stream_training import (
    CENTERS,
    CLASS_NAMES,
    CatalogFederation,
    TrainingProcess,
    create_model,
)

# The member numbers its labels in the reverse order of the catalog.
LABEL_NAMES, LABELS = CLASS_NAMES[::-1], torch.arange(200) % 4
BATCHES = [
    (CENTERS[3 - LABELS] + 0.1 * torch.randn(200, 6, generator=torch.Generator().manual_seed(0)), LABELS)
]


@pytest.fixture
def federation(create_federation, tmp_path):
    federation = CatalogFederation(create_federation, tmp_path)
    federation.run_round()
    return federation


def train_baseline():
    """Return a model that knows every class but "salt"."""
    torch.manual_seed(0)
    model, (inputs, labels) = create_model(), BATCHES[0]
    optimizer = torch.optim.Adam(model.parameters(), lr=0.05)
    for _ in range(50):
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(inputs), labels, ignore_index=0).backward()
        optimizer.step()
    return model


def start_process(federation, **options):
    return TrainingProcess(federation.paths[0], BATCHES, LABEL_NAMES, validation_loader=BATCHES, **options)


@pytest.mark.parametrize("kind", ["module", "file", "model", "three_classes"])
def test_report_and_comparison_have_the_score_of_the_baseline(federation, tmp_path, kind):
    model, path = train_baseline(), tmp_path / "baseline"
    fedmerge.torch.save_model(model, path)
    baseline = {"file": path, "model": model}.get(kind, copy.deepcopy(model))
    if kind == "three_classes":
        spec = fedmerge.torch.derive_spec(model, CENTERS, class_names=LABEL_NAMES)
        fedmerge.torch.load_model(baseline, path, class_names=CLASS_NAMES[:3], spec=spec)
    options = {"class_names": LABEL_NAMES, "validation_loader": BATCHES, "baseline_model": baseline}
    member = fedmerge.torch.Member(federation.paths[0], model, BATCHES, **options)
    federation.operator.add_classes(["tea"])
    member.start_round()
    report, comparison = member.client.list_evaluations()[-1].own, member.compare_versions()
    assert (report.own_score, report.adjusted_score) == (0.75, 1)
    assert (comparison.baseline.score, comparison.versions[1].score) == (0.75, 1)
    assert comparison.baseline.class_accuracies == {"apple": 1, "milk": 1, "rice": 1, "salt": 0}
    assert comparison.baseline.class_sample_counts == dict.fromkeys(CLASS_NAMES, 50)
    initial_accuracies = comparison.versions[0].class_accuracies
    worse_names = {name for name in CLASS_NAMES[:3] if initial_accuracies[name] < 1}
    assert set(comparison.list_worse_classes(0)) == worse_names != set()
    assert str(comparison).splitlines()[-1].split() == ["version", "1", "1.0000", "+0.2500"]


@pytest.mark.parametrize("kind", ["module", "file"])
def test_labels_that_are_newer_than_the_baseline_count_as_its_errors(federation, tmp_path, kind):
    baseline, path = train_baseline(), tmp_path / "baseline"
    fedmerge.torch.save_model(baseline, path)
    federation.operator.add_classes(["tea"])
    new_batch = (CENTERS[0].repeat(50, 1), torch.full((50,), 4))
    for held_out, expected in (([*BATCHES, new_batch], 0.6), ([new_batch], 0)):
        member = fedmerge.torch.Member(
            federation.paths[0],
            create_model(5),
            [*BATCHES, new_batch],
            class_names=[*LABEL_NAMES, "tea"],
            validation_loader=held_out,
            baseline_model=path if kind == "file" else baseline,
        )
        member.start_round()
        scores = member.compare_versions([]).baseline
        assert (scores.score, scores.class_accuracies["tea"]) == (expected, 0)
        member.load_version(1)


def test_update_from_a_merged_version_is_not_reported_as_the_own_model(federation):
    federation.run_round()
    client = start_process(federation).member.client
    summary = client.list_evaluations()[-1]
    assert (summary.version, summary.own.own_score) == (2, None)


def test_comparison_changes_neither_the_model_nor_the_round(federation):
    process = start_process(federation).train_batches(BATCHES)
    weights = copy.deepcopy(process.model.state_dict())
    federation.operator.add_classes(["tea"])
    comparison = process.member.compare_versions([1])
    assert (comparison.baseline, list(comparison.versions)) == (None, [1])
    torch.testing.assert_close(process.model.state_dict(), weights, rtol=0, atol=0)
    assert process.train_batches(BATCHES).finish_round().class_names == tuple(CLASS_NAMES)


def test_baseline_that_start_round_would_overwrite_is_refused(federation):
    model = create_model()
    with pytest.raises(fedmerge.InvalidInputError, match="shares parameters"):
        fedmerge.torch.Member(federation.paths[0], model, BATCHES, baseline_model=nn.Sequential(model))
