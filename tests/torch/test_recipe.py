import numpy as np
import pytest
import torch
from torch import nn

import fedmerge
import fedmerge.torch
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.tensor_file import read_tensor_file
from fedmerge.torch import recipe
from tests.support.federations import SMALL_SPEC
from tests.torch.test_member import Alliance


def create_batch_norm_model(seed):
    torch.manual_seed(seed)
    model = nn.Sequential(nn.Linear(3, 4), nn.BatchNorm1d(4), nn.Linear(4, 4), nn.Linear(4, 4))
    model[3].weight = model[2].weight
    model(torch.randn(8, 3))
    return model


def copy_arrays(model):
    return {name: tensor.numpy().copy() for name, tensor in model.state_dict().items()}


def test_log_prior_is_finite_for_an_absent_class():
    np.testing.assert_allclose(
        recipe.compute_log_prior([0, 1, 6]).exp(), np.array([0.1, 1.1, 6.1]) / 7.3, rtol=1e-6
    )


@pytest.mark.parametrize("label_smoothing", [0, 0.02, 0.5])
def test_loss_is_the_cross_entropy_against_labels_smoothed_toward_the_prior(label_smoothing):
    torch.manual_seed(0)
    logits, labels = torch.randn(5, 3), torch.tensor([2, 2, 1, 2, 1])
    log_prior = recipe.compute_log_prior(torch.tensor([0, 1, 6]))
    targets = (1 - label_smoothing) * nn.functional.one_hot(labels, 3) + label_smoothing * log_prior.exp()
    loss = recipe.compute_loss(logits, labels, log_prior, label_smoothing=label_smoothing)
    torch.testing.assert_close(loss, nn.functional.cross_entropy(logits + log_prior, targets))


def test_log_prior_of_another_class_count_is_refused():
    with pytest.raises(fedmerge.InvalidInputError, match="log_prior"):
        recipe.compute_loss(torch.zeros(2, 3), torch.tensor([0, 1]), recipe.compute_log_prior([5]))


def test_extrapolation_moves_trainable_parameters_once_and_nothing_else():
    model, previous = create_batch_norm_model(0), copy_arrays(create_batch_norm_model(1))
    model[0].bias.requires_grad_(False)
    current = copy_arrays(model)
    recipe.extrapolate_model(nn.DataParallel(model), previous)
    for name, array in copy_arrays(model).items():
        if name in ("0.bias", "1.running_mean", "1.running_var", "1.num_batches_tracked"):
            np.testing.assert_array_equal(array, current[name])
        else:
            np.testing.assert_allclose(array, 1.5 * current[name] - 0.5 * previous[name], atol=1e-6)


@pytest.mark.parametrize("row_names", ["abcd", "db", "cad"])
def test_extrapolation_keeps_the_rows_of_a_classifier_with_class_names(row_names):
    def create_version(seed, retired_name):
        torch.manual_seed(seed)
        return ModelArrays(copy_arrays(nn.Linear(3, 4)), tuple("abcd"), ("weight", "bias"), (retired_name,))

    model, previous = nn.Linear(3, 4), create_version(0, "b")
    fedmerge.torch.load_model(model, create_version(1, "c"), class_names=list(row_names))
    current = copy_arrays(model)
    recipe.extrapolate_model(model, previous)
    for name, array in copy_arrays(model).items():
        np.testing.assert_array_equal(array, current[name])


def test_previous_model_of_another_architecture_changes_nothing():
    model = create_batch_norm_model(0)
    current = copy_arrays(model)
    previous = copy_arrays(create_batch_norm_model(1)) | {"3.bias": np.zeros(5, np.float32)}
    with pytest.raises(fedmerge.InvalidInputError, match=r"3\.bias"):
        recipe.extrapolate_model(model, previous)
    np.testing.assert_equal(copy_arrays(model), current)


def test_momentum_starts_with_the_second_version_and_resets_after_a_rollback(create_federation):
    federation = create_federation(max_rounds_per_week=10)
    client = federation.clients["member-00"]
    shapes = [tensor.shape for tensor in SMALL_SPEC.tensors if tensor.role == "weight"]
    model = nn.ModuleDict({"layers": nn.ModuleList(nn.Linear(inputs, outputs) for outputs, inputs in shapes)})

    def load_weights(version):
        """Return the published weight, and the weight that training starts from."""
        path = recipe.load_start_model(model, client, version)
        return read_tensor_file(path)[1]["layers.0.weight"], copy_arrays(model)["layers.0.weight"]

    assert recipe.load_start_model(model, client, client.get_latest_version()) is None
    first, start = load_weights(federation.run_round())
    np.testing.assert_array_equal(start, first)
    second, start = load_weights(federation.run_round())
    np.testing.assert_allclose(start, second + 0.5 * (second - first), atol=1e-6)
    _, start = load_weights(federation.operator.roll_back(1, round_number=3))
    np.testing.assert_array_equal(start, first)
    fourth, start = load_weights(federation.run_round())
    np.testing.assert_allclose(start, fourth + 0.5 * (fourth - first), atol=1e-6)


@pytest.mark.parametrize(("importance", "momentum"), [("diagonal", 0.5), ("kronecker", 0)])
def test_without_a_mean_step_only_a_diagonal_merge_is_extrapolated(
    create_federation, tmp_path, importance, momentum
):
    alliance = Alliance(create_federation, tmp_path, importance=importance, quorum=3)
    version = alliance.run_round(range(3))
    assert version.manifest.mean_step_digest is None
    initial, merged = alliance.read_weight(0), alliance.read_weight(version)
    expected = merged + momentum * (merged - initial)
    member, model = alliance.create_member(0)
    member.start_round()
    np.testing.assert_allclose(copy_arrays(model)["0.weight"], expected, atol=1e-6)
    recipe.load_start_model(model, member.client, version)
    np.testing.assert_allclose(copy_arrays(model)["0.weight"], expected, atol=1e-6)
