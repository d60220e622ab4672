"""Differences that neither the objective nor the cluster notices."""

import numpy as np
import pytest

from fedmerge import UploadRejectedError
from tests.known_issues.support import PromiseViolationError, check_promise
from tests.merge.classifier.support import GaussianFederation
from tests.torch.test_member import Alliance, create_batches, train_model


@pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason="The term has a tolerance of 10 points.")
def test_classifier_that_loses_five_points_has_a_higher_objective():
    federation = GaussianFederation()
    federation.run_round()
    base = federation.base
    noise = np.random.default_rng(0).normal(0, base["weight"].std(), base["weight"].shape).astype(np.float32)
    models = ({**base, "weight": base["weight"] + np.float32(step / 100) * noise} for step in range(100))
    max_accuracy = federation.compute_accuracy(base) - 0.05
    model = next(model for model in models if federation.compute_accuracy(model) <= max_accuracy)
    result = federation.merge_updates(federation.create_updates(), scored_models=[base, model])
    base_objective, objective = result.model_objectives
    check_promise(objective > base_objective, f"The model has {objective=}, and {base_objective=}.")


@pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason="An upload names no revision.")
def test_round_accepts_no_update_that_was_trained_with_another_revision(create_federation, tmp_path):
    alliance = Alliance(create_federation, tmp_path, training_config={"image_size": 224})
    member, model = alliance.create_member(0)
    member.start_round()
    train_model(member, model, create_batches(0))
    alliance.operator.change_training_config({"image_size": 256})
    assert member.training_config == {"image_size": 224}
    try:
        receipt = member.finish_round()
    except UploadRejectedError:
        return
    config = alliance.clients[0].get_training_config(round_number=receipt.round).config
    check_promise(config == {"image_size": 224}, f"Round {receipt.round} has the {config=}.")
