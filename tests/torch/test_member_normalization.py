"""Training loops that transform the loader's inputs: normalisation is refused, and augmentation is not."""

import itertools

import pytest
import torch

import fedmerge.torch
from benchmarks.input_check import AUGMENTATIONS, NORMALIZATIONS, count_refusals, create_images
from tests.torch.stream_training import CatalogFederation, Stream, TrainingProcess, create_model

BATCHES = list(Stream([[0, 1, 2, 3]] * 2))
RAW_BATCHES = [(40 * inputs + 128, labels) for inputs, labels in BATCHES]


class EndlessLoader:
    def __init__(self, batches):
        self.batches = batches

    def __iter__(self):
        return itertools.cycle(self.batches)


def normalize_batch(batch):
    return (batch[0] - 128) / 40, batch[1]


def expect_mismatch(text):
    return pytest.raises(
        fedmerge.InvalidInputError, match=text, check=lambda error: error.code == "input_scale_mismatch"
    )


@pytest.fixture
def federation(create_federation, tmp_path):
    return CatalogFederation(create_federation, tmp_path)


@pytest.mark.parametrize("loader", [RAW_BATCHES, EndlessLoader(RAW_BATCHES)], ids=["list", "stream"])
def test_normalizing_loop_is_refused_before_its_first_step(federation, loader):
    inputs, labels = BATCHES[0]
    for mixing_weight, uses_own_loss in ((0.0, False), (0.4, False), (0.0, True)):
        process = TrainingProcess(federation.paths[0], loader)
        compute_loss = torch.nn.functional.cross_entropy if uses_own_loss else process.member.compute_loss
        with expect_mismatch("training loop gives the model inputs with mean .* unpack_batch"):
            compute_loss(process.model(inputs.lerp(inputs.roll(1, 0), mixing_weight)), labels).backward()
            process.optimizer.step()
        assert not process.optimizer.state
        with expect_mismatch("training loop"):
            process.finish_round()


def test_unpack_batch_corrects_the_report_the_update_and_the_personalized_model(federation):
    def run_member(path, batches, **options):
        reports, client = [], fedmerge.Client(path)
        client.review_version = lambda version, score_model, **_: (
            reports.append(score_model(client.download_model(version))) or version
        )
        process = TrainingProcess(client, batches, validation_loader=batches, **options)
        input_mean = process.train_batches(BATCHES).finish_round().arrays["kronecker/0/input_mean"]
        process.member.load_version(1, personalize=True)
        return (
            [report.score for report in reports],
            input_mean.copy(),
            process.model(BATCHES[0][0]).softmax(dim=1),
        )

    federation.run_round()
    with expect_mismatch("training loop"):
        TrainingProcess(federation.paths[0], RAW_BATCHES).train_batches(BATCHES)
    actual = run_member(federation.paths[0], RAW_BATCHES, unpack_batch=normalize_batch)
    assert len(actual[0]) == 1
    expected = run_member(federation.paths[1], [*map(normalize_batch, RAW_BATCHES)])
    torch.testing.assert_close(actual, expected)


def test_validation_loader_without_the_normalization_is_refused_before_any_report(federation):
    with expect_mismatch("validation_loader gives the model"):
        TrainingProcess(federation.paths[0], BATCHES, validation_loader=RAW_BATCHES)
    process = TrainingProcess(federation.paths[0], BATCHES, validation_loader=RAW_BATCHES, check_inputs=False)
    assert process.train_batches(RAW_BATCHES).optimizer.state


def test_normalization_must_be_inside_a_loss_function(create_federation):
    def compute_loss(model, batch):
        return model(batch[0]).square().mean()

    def take_step(loss_function):
        process = TrainingProcess(path, RAW_BATCHES, None, loss_function=loss_function)
        compute_loss(process.model, BATCHES[0]).backward()
        process.optimizer.step()

    spec = fedmerge.torch.derive_spec(create_model(), BATCHES[0], loss_function=compute_loss)
    path = create_federation(1, spec=spec).config_paths["member-00"]
    with expect_mismatch("the model or loss_function"):
        take_step(compute_loss)
    take_step(lambda model, batch: compute_loss(model, normalize_batch(batch)))


def test_atypical_class_and_warm_up_pass_are_accepted(federation):
    rare_batch = (RAW_BATCHES[0][0][:20], torch.full((20,), 3))
    common_batches = list(Stream([[0, 1, 2]] * 20))
    for loader in ([rare_batch, *common_batches], EndlessLoader([*common_batches, rare_batch])):
        process = TrainingProcess(federation.paths[0], loader)
        assert process.train_batches([rare_batch, common_batches[0]]).optimizer.state
    process = TrainingProcess(federation.paths[0], BATCHES)
    process.model(torch.zeros_like(BATCHES[0][0]))
    assert process.train_batches(BATCHES).optimizer.state


def test_each_normalization_of_images_is_refused_and_no_augmentation_is():
    samples = create_images(seed=0, class_count=20, member_count=1, sample_count=300)[0]
    torch.manual_seed(0)
    for name, transform in (NORMALIZATIONS | AUGMENTATIONS).items():
        assert count_refusals(samples, transform, 64, trial_count=5)[1] == 5 * (name in NORMALIZATIONS), name
