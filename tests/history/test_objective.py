"""The checker computes the objective itself, so a manifest's own values cannot satisfy it."""

import copy

from tests.history import checker
from tests.history.test_checker import change_manifests
from tests.history.trained_federation import MEMBERS, TrainedFederation


def test_checker_computes_the_objective_of_a_trained_federation(injector, tmp_path):
    federation = TrainedFederation(injector.cluster, tmp_path)
    for members in (MEMBERS[:3], MEMBERS):
        federation.run_round(members)
    history = federation.history
    assert [len(event.result["terms"]) for event in history.list_answers("compute_objective")] == [2, 2]
    assert federation.check_history() == []

    change_manifests(falsified := copy.deepcopy(history), objective=0.0)
    assert "the uploads give" in next(checker.check_objective(falsified))
    terms = history.list_answers("compute_objective")[0].result["terms"][0]
    terms[0] = 1.01 * terms[1]
    assert "above the plain mean" in next(checker.check_objective(history))
