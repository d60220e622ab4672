"""The optimizer hooks, the loss and the state of ``RoundTrainer``, without a cluster."""

import copy

import numpy as np
import pytest
import torch
from torch import nn

import fedmerge
import fedmerge.torch
from fedmerge.formats.mean_step import MeanStep, quantize_change
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.update_schema import DRIFT_CORRECTED_KEY
from fedmerge.member.drift import DriftState
from fedmerge.torch import recipe
from fedmerge.torch.member.trainer import RoundTrainer, StartingPoint
from fedmerge.torch.model.state import convert_to_numpy

INPUTS, LABELS = torch.randn(24, 5, generator=torch.Generator().manual_seed(0)), torch.arange(24) % 3
STEP_COUNT = 40


def read_arrays(model):
    return {name: convert_to_numpy(tensor) for name, tensor in model.state_dict().items()}


def create_trainer(dtype=torch.float32, wrap=lambda model: model, class_names=None):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(5, 8), nn.ReLU(), nn.Linear(8, 3)).to(dtype)
    spec = fedmerge.torch.derive_spec(model, INPUTS, class_names=class_names)
    trainer = RoundTrainer(wrap(model), [(INPUTS, LABELS)], LABELS.bincount().numpy, class_names)
    return model, trainer, StartingPoint(spec, 1, read_arrays(model))


def create_state(model, correction, rate_sum):
    arrays = {
        name: np.full(array.shape, correction, np.float32) for name, array in read_arrays(model).items()
    }
    return DriftState(ModelArrays(arrays), dict.fromkeys(arrays, rate_sum))


def create_mean_step(arrays, value):
    steps = (quantize_change(name, np.full(array.shape, value, np.float32)) for name, array in arrays.items())
    return MeanStep({key: array for step in steps for key, array in step.items()}, {})


def assert_moved(model, start, expected, tolerance=1e-5):
    for name, array in read_arrays(model).items():
        change = array.astype(np.float32) - start.model[name].astype(np.float32)
        np.testing.assert_allclose(change, expected, atol=tolerance)


@pytest.mark.parametrize("optimizer_type", [torch.optim.SGD, torch.optim.AdamW])
@pytest.mark.parametrize(("dtype", "tolerance"), [(torch.float32, 1e-5), (torch.bfloat16, 1e-3)])
def test_correction_follows_the_learning_rate_and_totals_once(optimizer_type, dtype, tolerance):
    model, trainer, start = create_trainer(dtype)
    rates = 0.1 * (1 - np.arange(STEP_COUNT) / STEP_COUNT)
    trainer.state = create_state(model, 0.01, rates.sum())
    trainer.start_round(start)
    optimizer = optimizer_type(model.parameters(), lr=0.1)
    scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: abs(1 - step / STEP_COUNT))
    trainer.attach_optimizer(optimizer)
    trainer.attach_optimizer(optimizer)
    for step in range(2 * STEP_COUNT):
        optimizer.step()
        scheduler.step()
        assert_moved(model, start, 0.01 * rates[: step + 1].sum() / rates.sum(), tolerance)


def test_member_with_a_loss_function_requests_the_mean_step_but_keeps_no_correction():
    def compute_loss(model, batch):
        return torch.nn.functional.cross_entropy(model(batch[0]), batch[1])

    model, _, start = create_trainer()
    trainer = RoundTrainer(model, [(INPUTS, LABELS)], None, loss_function=compute_loss)
    trainer.start_round(start)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    trainer.attach_optimizer(optimizer)
    compute_loss(model, (INPUTS, LABELS)).backward()
    optimizer.step()
    assert DRIFT_CORRECTED_KEY in trainer.finish_round().arrays
    assert not trainer.state.add_mean_step(create_mean_step(start.model, 0.06)).corrections


def test_next_correction_is_the_decayed_applied_part_plus_the_mean_step_less_the_own_change(tmp_path):
    model, trainer, start = create_trainer()
    model[0].bias.requires_grad_(False)
    trainer.state = create_state(model, 0.2, 0.4)
    trainer.start_round(StartingPoint(start.spec, 1, start.model, create_mean_step(start.model, 0.06)))
    np.testing.assert_allclose(model[0].weight.detach(), start.model["0.weight"] + 0.03, atol=1e-6)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    trainer.attach_optimizer(optimizer)
    trainer.compute_loss(model(INPUTS), LABELS).backward()
    optimizer.step()
    update = trainer.finish_round()
    assert DRIFT_CORRECTED_KEY in update.arrays
    assert update.omitted_names == {"0.bias"}

    trainer.state.save(tmp_path / "state")
    state = DriftState.load(tmp_path / "state")
    assert state.pending_digest == update.digest
    completed = state.add_mean_step(create_mean_step(start.model, 0.5))
    assert set(completed.corrections) == {"0.weight", "2.weight", "2.bias"}
    for name, correction in completed.corrections.items():
        expected = 0.9 * 0.05 + 0.5 - (update.tensors[name] - start.model[name])
        np.testing.assert_allclose(correction, expected, atol=1e-6)
    assert not state.add_mean_step(None).corrections


def test_named_state_without_a_step_of_the_classifier_loads_again(tmp_path):
    arrays = {"0.bias": np.ones(3, np.float32), "2.bias": np.ones(2, np.float32)}
    state = DriftState(ModelArrays(arrays, ("a", "b"), ("2.bias",)), dict.fromkeys(arrays, 1.0), "0" * 64)
    state.add_mean_step(create_mean_step({"0.bias": arrays["0.bias"]}, 0.5)).save(tmp_path / "state")
    assert list(DriftState.load(tmp_path / "state").corrections) == ["0.bias"]


def test_update_without_an_attached_optimizer_is_not_flagged():
    _, trainer, start = create_trainer()
    trainer.start_round(start)
    assert DRIFT_CORRECTED_KEY not in trainer.finish_round().arrays
    with pytest.raises(fedmerge.InvalidInputError, match="Call start_round before compute_loss"):
        trainer.compute_loss(torch.zeros(24, 3), LABELS)
    with pytest.raises(fedmerge.InvalidInputError, match="no parameter of the member's model"):
        trainer.attach_optimizer(torch.optim.SGD(nn.Linear(2, 2).parameters()))


@pytest.mark.parametrize("is_fused", [False, True])
@pytest.mark.parametrize("mode", ["plain", "closure", "scaled", "unscaled"])
def test_accumulated_gradient_is_clipped_at_its_true_norm(is_fused, mode):
    model, trainer, start = create_trainer()
    trainer.start_round(start)
    optimizer = torch.optim.SGD(model.parameters(), lr=1.0, fused=is_fused)
    trainer.attach_optimizer(optimizer)
    scaler = torch.amp.GradScaler("cpu", enabled="scaled" in mode)

    def accumulate_gradients():
        for _ in range(2):
            scaler.scale(100 * trainer.compute_loss(model(INPUTS), LABELS)).backward()

    if mode == "closure":
        optimizer.step(accumulate_gradients)
    else:
        accumulate_gradients()
        if mode == "unscaled":
            scaler.unscale_(optimizer)
        scaler.step(optimizer)
    changes = [array - start.model[name] for name, array in read_arrays(model).items()]
    assert np.linalg.norm(np.concatenate(changes, None)) == pytest.approx(recipe.MAX_GRADIENT_NORM, rel=1e-4)


@pytest.mark.parametrize("is_fused", [False, True])
def test_step_that_the_scaler_skips_leaves_the_weights_finite(is_fused):
    model, trainer, start = create_trainer()
    trainer.start_round(start)
    optimizer, scaler = torch.optim.AdamW(model.parameters(), fused=is_fused), torch.amp.GradScaler("cpu")
    trainer.attach_optimizer(optimizer)
    scaler.scale(torch.inf * trainer.compute_loss(model(INPUTS), LABELS)).backward()
    scaler.step(optimizer)
    assert_moved(model, start, 0)


def test_sparse_gradient_is_clipped():
    embedding = nn.Embedding(4, 2, sparse=True)
    optimizer, initial = torch.optim.SGD(embedding.parameters(), lr=1.0), copy.deepcopy(embedding)
    RoundTrainer(embedding, [], LABELS.bincount().numpy).attach_optimizer(optimizer)
    (100 * embedding(torch.tensor([1, 1, 2])).sum()).backward()
    optimizer.step()
    assert torch.dist(embedding.weight, initial.weight).item() == pytest.approx(recipe.MAX_GRADIENT_NORM)


def test_wrapped_model_is_corrected(process_group):
    model, trainer, start = create_trainer(
        wrap=lambda model: torch.compile(nn.parallel.DistributedDataParallel(model), backend="eager")
    )
    trainer.state = create_state(model, 0.01, 0.1)
    trainer.start_round(start)
    optimizer = torch.optim.SGD(trainer.model.parameters(), lr=0.1)
    trainer.attach_optimizer(optimizer)
    optimizer.step()
    assert_moved(model, start, 0.01)
    assert set(trainer.finish_round().tensors) == set(trainer.state.corrections) == set(start.model)


def test_correction_follows_its_classes_into_another_order_and_a_larger_catalog():
    model, trainer, start = create_trainer(class_names=["a", "b", "c"])
    spec = start.spec.resize_classifier(4, ("a", "b", "c", "d"))
    corrections = ModelArrays({"2.bias": np.array([1, 2], np.float32)}, ("c", "a"), ("2.bias",))
    trainer = RoundTrainer(model, [], LABELS.bincount().numpy, ["d", "a"])
    trainer.state = DriftState(corrections, {"2.bias": 1.0})
    trainer.start_round(StartingPoint(spec, 1, start.model))
    initial_bias, optimizer = model[2].bias.detach().clone(), torch.optim.SGD(model.parameters(), lr=1.0)
    trainer.attach_optimizer(optimizer)
    optimizer.step()
    np.testing.assert_allclose(model[2].bias.detach() - initial_bias, [2, 0, 1, 0], atol=1e-6)


@pytest.mark.parametrize("margin", [0.0, 2.0])
def test_loss_ignores_negative_labels_and_accepts_probabilities(margin):
    logits, log_prior = torch.randn(6, 3), recipe.compute_log_prior([0, 1, 6])
    labels = torch.tensor([0, -100, 2, 1, -1, 2])
    targets = nn.functional.one_hot(labels[labels >= 0]).float()
    expected = nn.functional.cross_entropy(
        logits[labels >= 0] + log_prior - margin * targets,
        targets.lerp(log_prior.exp(), recipe.LABEL_SMOOTHING),
    )
    torch.testing.assert_close(recipe.compute_loss(logits, labels, log_prior, margin=margin), expected)
    torch.testing.assert_close(
        recipe.compute_loss(logits[labels >= 0], targets, log_prior, margin=margin), expected
    )
    assert recipe.compute_loss(logits, torch.full((6,), -100), log_prior) == 0


def test_loss_of_one_logit_accepts_soft_binary_labels():
    model, labels = nn.Linear(5, 1), torch.tensor([0.1, 0.9, 1.0, -100.0])
    trainer = RoundTrainer(
        model, [], lambda: np.array([2, 2]), recipe=recipe.Recipe(label_smoothing=0, margin=0)
    )
    trainer.start_round(StartingPoint(fedmerge.torch.derive_spec(model, INPUTS)))
    expected = nn.functional.binary_cross_entropy_with_logits(model(INPUTS[:3])[:, 0], labels[:3])
    torch.testing.assert_close(trainer.compute_loss(model(INPUTS[:4]), labels), expected)


def test_restart_changes_the_correction_of_bfloat16_parameters_only_by_rounding():
    def apply_correction(restart_step, dtype=torch.bfloat16):
        model, trainer, start = create_trainer(dtype)
        trainer.state = create_state(model, 0.01, 0.1 * STEP_COUNT)
        trainer.start_round(start)
        optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
        trainer.attach_optimizer(optimizer)
        for step in range(STEP_COUNT):
            if step == restart_step:
                weights, rate_sums = copy.deepcopy(model.state_dict()), trainer.hooks.schedule.rate_sums
                trainer.start_round(start)
                model.load_state_dict(weights)
                trainer.hooks.schedule.rate_sums = rate_sums
            optimizer.step()
        return model.state_dict()

    restarted, uninterrupted = apply_correction(13), apply_correction(None)
    for name, initial in create_trainer(torch.bfloat16)[0].state_dict().items():
        spacing = torch.finfo(torch.bfloat16).eps * 2 ** (initial.float().abs() + 0.01).log2().floor()
        assert ((restarted[name].float() - uninterrupted[name].float()).abs() <= spacing).all()
        assert (restarted[name].float() - initial.float()).mean() == pytest.approx(0.01, abs=0.001)
        # The last step rounds once, and a restart loses one more rounding error.
        for result, rounding_count in ((uninterrupted, 1), (restarted, 2)):
            error = (result[name].double() - initial.double() - 0.01).abs()
            assert (error <= rounding_count * spacing / 2 + 1e-6).all()
    torch.testing.assert_close(apply_correction(13), restarted, rtol=0, atol=0)
    torch.testing.assert_close(
        *(apply_correction(step, torch.float32) for step in (13, None)), rtol=0, atol=0
    )
