"""A deployed model's weights, preprocessing, status and scores belong together."""

import json
from dataclasses import replace
from pathlib import Path

import pytest
import torch
from torch.utils.data import DataLoader, IterableDataset, TensorDataset, WeightedRandomSampler

import fedmerge
import fedmerge.torch
from fedmerge.client.connection import Endpoint
from fedmerge.errors import RateLimitedError, UnavailableError
from fedmerge.torch import Member
from fedmerge.torch.personalization import classifier, fine_tuning
from fedmerge.torch.recipe import compute_log_prior, compute_loss
from tests.support.commands import assert_command_fails, run_json_command
from tests.support.waiting import wait_until
from tests.torch.test_member import CENTERS, CLASS_NAMES, Alliance, create_batches, create_model


@pytest.fixture
def alliance(create_federation, tmp_path):
    """Reports have approved version 1. Version 2 has another configuration, and no reports."""
    alliance = Alliance(create_federation, tmp_path, CLASS_NAMES, quorum=4, training_config={"mean": 1})
    run_round(alliance)
    for client in alliance.clients:
        client.report_evaluation(1, 0.6, sample_count=2000)
    alliance.operator.change_training_config({"mean": 2})
    run_round(alliance)
    return alliance


def run_round(alliance):
    return alliance.run_round(class_names=CLASS_NAMES)


def create_member(alliance, **options):
    return alliance.create_member(0, class_names=CLASS_NAMES, **options)


def report_on_second_version(alliance, score, refitted_score=None):
    refitted = replace(alliance.operator.get_version(1), is_refitted=True)
    alternatives = [] if refitted_score is None else [(refitted, refitted_score)]
    for client in alliance.clients:
        client.report_evaluation(2, score, alternatives=alternatives, sample_count=2000)


class InterruptedLoader:
    """Calls ``on_pass`` before the first pass during which ``is_due`` holds."""

    def __init__(self, on_pass, is_due=lambda: True):
        self.on_pass, self.is_due = on_pass, is_due

    def __iter__(self):
        if self.on_pass and self.is_due():
            on_pass, self.on_pass = self.on_pass, None
            on_pass()
        return iter(create_batches(5))


def test_classifier_is_not_approved_until_reports_have_scored_it(alliance, tmp_path):
    download = ("download", "--output", tmp_path / "model", "--config", alliance.paths[0])
    member = create_member(alliance)[0]
    for is_reviewed in (False, True):
        if is_reviewed:
            report_on_second_version(alliance, 0.57)
        assert "refitted_by" not in run_json_command(*download, "--approved")
        assert (tmp_path / "model").read_bytes() == member.client.download_model(1).read_bytes()
        assert member.export_model(tmp_path / "store").refitted_by is None
    assert_command_fails("no_refitted_classifier", "approved", *download, "--approved", "--refitted")
    assert run_json_command(*download, "--version", 1, "--refitted")["status"] == "unreviewed"
    assert member.client.verify_model(tmp_path / "model").status == "unreviewed"
    refitted = replace(member.client.get_version(1), is_refitted=True)
    assert member.export_model(tmp_path / "store", refitted).status == "unreviewed"


def test_refitted_model_is_one_unit_online_and_offline(alliance, tmp_path, monkeypatch):
    report_on_second_version(alliance, 0.7, 0.8)
    member, model = create_member(alliance)
    deployed, export = member.load_version(), member.export_model(tmp_path / "store")
    assert (deployed.number, deployed.refitted_by, deployed.is_refitted) == (1, 2, True)
    assert (export.status, export.training_config) == ("approved", {"mean": 2})
    assert member.training_config == {"mean": 2}
    assert member.client.verify_model(tmp_path / "store").status == "approved"
    published_weight = fedmerge.read_model(member.client.download_model(1))["2.weight"].tolist()
    refitted_weight = model[2].weight.tolist()

    def refuse_request(*_):
        raise UnavailableError("metadata_unavailable", "The metadata has no quorum.", 0)

    monkeypatch.setattr("fedmerge.member.offline._PROBE_TIMEOUT_SECONDS", 0.1)
    monkeypatch.setattr(Endpoint, "open_response", refuse_request)
    for requested, weight, mean in ((1, published_weight, 1), (None, refitted_weight, 2)):
        member.load_version(requested)
        assert (model[2].weight.tolist(), member.training_config) == (weight, {"mean": mean})


def test_withdrawn_classifier_is_not_replaced_by_a_later_one(alliance):
    client = alliance.clients[0]
    reviewed = replace(client.get_version(1), is_refitted=True)
    alliance.operator.roll_back(1)
    assert run_round(alliance).number == client.get_version(1).refitted_by
    with pytest.raises(fedmerge.NotFoundError, match="of version 2"):
        client.download_model(reviewed)


@pytest.mark.parametrize("code", ["rate_limited", "node_overloaded"])
def test_throttled_member_waits_instead_of_loading_a_withdrawn_version(alliance, monkeypatch, code):
    member = create_member(alliance)[0]
    assert member.load_version().number == 1
    rollback = alliance.operator.roll_back(0)
    open_response, refusals = Endpoint.open_response, iter(range(3))

    def throttle_request(endpoint, method, path, *arguments):
        if "/federations/" in path and next(refusals, None) is not None:
            raise (RateLimitedError if code == "rate_limited" else UnavailableError)(code, "Retry.", 0)
        return open_response(endpoint, method, path, *arguments)

    monkeypatch.setattr("fedmerge.member.offline._PROBE_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr("fedmerge.client.transport._MIN_FAILOVER_SECONDS", 0)
    monkeypatch.setattr(Endpoint, "open_response", throttle_request)
    assert member.load_version() == rollback


def test_version_that_is_withdrawn_during_the_selection_is_not_loaded(create_federation, tmp_path):
    alliance = Alliance(create_federation, tmp_path, CLASS_NAMES, quorum=4)
    run_round(alliance)
    loader = InterruptedLoader(
        lambda: alliance.operator.roll_back(0),
        lambda: any(item.own for item in alliance.clients[0].list_evaluations()),
    )
    version = create_member(alliance, validation_loader=loader)[0].load_version()
    assert (version.number, version.status, version.is_refitted) == (2, "approved", False)


def test_version_that_is_withdrawn_during_its_export_is_replaced(alliance, tmp_path):
    directory = tmp_path / "store"
    loader = InterruptedLoader(lambda: alliance.operator.roll_back(0), directory.exists)
    export = create_member(alliance, validation_loader=loader)[0].export_model(directory)
    assert (export.version, export.status) == (3, "approved")


def test_comparison_has_the_deployed_model_and_no_removed_version(alliance):
    report_on_second_version(alliance, 0.7, 0.8)
    held_out = [(x + 0.8 * x.roll(1, 0), labels) for x, labels in create_batches(9, sample_count=800)]
    member = create_member(alliance, validation_loader=held_out)[0]
    comparison, deployed = member.compare_versions(), member.client.get_best_version()
    assert comparison.versions[1] == member.compare_versions([deployed]).versions[1]
    assert comparison.versions[1] != member.compare_versions([1]).versions[1]
    assert str(comparison).startswith("Version 1 has its refitted classifier.")

    alliance.operator.change_retention(keep_inputs=1, keep_versions=5)
    for _ in range(4):
        alliance.operator.approve_version(run_round(alliance))
    alliance.operator.roll_back(4)
    wait_until(lambda: member.client.list_versions()[2].is_removed, "the removal of version 2")
    assert list(member.compare_versions().versions) == [3, 4, 7]


def test_scores_have_the_class_prior_of_the_data_set_and_not_of_the_sampler(alliance):
    generator, labels = torch.Generator().manual_seed(0), (torch.arange(400) % 20 - 16).clamp(min=0)
    inputs, counts = CENTERS[labels] + 3 * torch.randn(400, 6, generator=generator), labels.bincount()
    sampler = WeightedRandomSampler(1 / counts[labels], 400, generator=generator)
    loader, model = DataLoader(TensorDataset(inputs, labels), 16, sampler=sampler), create_model()
    member = Member(
        alliance.paths[0], model, loader, class_names=CLASS_NAMES, validation_loader=[(inputs, labels)]
    )
    member.load_version(1)
    expected = ((model(inputs) + compute_log_prior(counts)).argmax(dim=1) == labels).double().mean()
    assert member.compare_versions([1]).versions[1].score == expected


def test_personalized_model_has_the_class_prior_of_the_data_set_and_not_of_the_sampler(alliance, monkeypatch):
    def record_batch_prior(logits, labels, log_prior, **options):
        batch_priors.append(log_prior.softmax(dim=0))
        return compute_loss(logits, labels, log_prior, **options)

    batch_priors = []
    monkeypatch.setattr(fine_tuning, "compute_loss", record_batch_prior)
    monkeypatch.setattr(classifier, "_MAX_CORRECTION_SIZE", 0)  # As for a large data set.
    generator, labels = torch.Generator().manual_seed(0), (torch.arange(1000) % 20 - 16).clamp(min=0)
    inputs, counts = CENTERS[labels] + 6 * torch.randn(1000, 6, generator=generator), labels.bincount()
    sampler = WeightedRandomSampler(1 / counts[labels], 1000, generator=generator)
    loader, model = DataLoader(TensorDataset(inputs, labels), 50, sampler=sampler), create_model()
    member = Member(alliance.paths[0], model, loader, class_names=CLASS_NAMES)
    member.load_version(1, personalize=True)
    accuracy = (model(inputs).argmax(dim=1) == labels).double().mean()
    assert accuracy > 0.8  # The most frequent class has 85% of the samples.
    assert 0.15 < torch.stack(batch_priors).min() < torch.stack(batch_priors).max() < 0.35


class BatchStream(IterableDataset):
    def __init__(self, loader):
        self.loader = loader

    def __iter__(self):
        return iter(self.loader)


STREAM_FAILURE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="A stream has no indices.")


@pytest.mark.parametrize("is_stream", [False, pytest.param(True, marks=STREAM_FAILURE)])
def test_fine_tuning_has_the_prior_of_balanced_batches_despite_class_counts(alliance, monkeypatch, is_stream):
    def record_batch_prior(logits, labels, log_prior, **options):
        batch_priors.append(log_prior.softmax(dim=0))
        return compute_loss(logits, labels, log_prior, **options)

    batch_priors = []
    monkeypatch.setattr(fine_tuning, "compute_loss", record_batch_prior)
    generator, labels = torch.Generator().manual_seed(0), (torch.arange(1000) % 20 - 16).clamp(min=0)
    inputs, counts = CENTERS[labels] + 6 * torch.randn(1000, 6, generator=generator), labels.bincount()
    sampler = WeightedRandomSampler(1 / counts[labels], 1000, generator=generator)
    loader = DataLoader(TensorDataset(inputs, labels), 50, sampler=sampler)
    if is_stream:
        loader = DataLoader(BatchStream(loader), None)
    member = Member(alliance.paths[0], create_model(), loader, class_names=CLASS_NAMES, class_counts=counts)
    member.load_version(1, personalize=True)
    assert 0.15 < torch.stack(batch_priors).min() < torch.stack(batch_priors).max() < 0.35


def test_threshold_is_measured_on_prepared_inputs_and_stays_with_its_model(alliance, tmp_path):
    directory, unknown = tmp_path / "store", CENTERS[4] + 0.5 * torch.randn(100, 6)
    batches = [(100 * inputs + 500, labels) for inputs, labels in create_batches(5)]
    member = Member(
        alliance.paths[0],
        create_model(),
        batches,
        class_names=CLASS_NAMES,
        validation_loader=batches,
        unpack_batch=lambda batch: ((batch[0] - 500) / 100, batch[1]),
    )
    raw = 100 * unknown + 500
    expected, *thresholds = (
        member.export_model(directory, 1, unknown_loader=[item]).unknown_threshold
        for item in ((raw, torch.zeros(100)), raw, [raw])
    )
    assert thresholds == [expected] * 2
    with pytest.raises(fedmerge.InvalidInputError, match="input_scale_mismatch"):
        member.export_model(directory, 1, unknown_loader=[unknown])

    path = alliance.operator.add_read_only_token("member-00", tmp_path / "credentials")
    store = Member(path, create_model(), [], class_names=CLASS_NAMES)
    assert store.export_model(directory, 1).unknown_threshold == expected
    assert store.export_model(directory, 2).unknown_threshold is None


def test_bare_unknown_inputs_are_unpacked_beside_a_renumbered_validation_set(create_federation, tmp_path):
    alliance = Alliance(create_federation, tmp_path, CLASS_NAMES)
    inputs, labels = (torch.cat(items) for items in zip(*create_batches(5, (1, 2, 3)), strict=True))
    dataset = TensorDataset(100 * inputs + 500, labels)
    dataset.classes = CLASS_NAMES[1:]
    member = Member(
        alliance.paths[0],
        create_model(),
        [],
        class_names=CLASS_NAMES,
        validation_loader=DataLoader(dataset, 16),
        unpack_batch=lambda batch: ((batch[0] - 500) / 100, batch[1]),
    )
    raw = 100 * (CENTERS[4] + 0.5 * torch.randn(100, 6)) + 500
    expected, actual = (
        member.export_model(tmp_path / "store", 0, unknown_loader=[item]).unknown_threshold
        for item in ((raw, torch.zeros(100)), raw)
    )
    assert actual == expected and actual.unknown_sample_count == 100


def interrupt_exports(alliance, directory, monkeypatch):
    """Yield after each export of version 2 over version 1 that stops at another rename."""
    member, replace_path = create_member(alliance)[0], Path.replace
    for name in member.export_model(directory, 1).files.keys() | {"fedmerge.json"}:

        def interrupt_rename(source, target, name=name):
            if target == directory / name:
                raise KeyboardInterrupt
            return replace_path(source, target)

        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(Path, "replace", interrupt_rename)
            member.export_model(directory, 2)
        yield
        member.export_model(directory, 1)


def test_interrupted_export_leaves_no_weights_beside_another_description(alliance, tmp_path, monkeypatch):
    for _ in interrupt_exports(alliance, directory := tmp_path / "store", monkeypatch):
        if (path := directory / "model.safetensors").exists():
            number = json.loads((directory / "fedmerge.json").read_text())["version"]
            assert path.read_bytes() == alliance.operator.download_model(number).read_bytes()


def test_interrupted_export_leaves_a_complete_export(alliance, tmp_path, monkeypatch):
    for _ in interrupt_exports(alliance, tmp_path / "store", monkeypatch):
        alliance.operator.verify_model(tmp_path / "store")
