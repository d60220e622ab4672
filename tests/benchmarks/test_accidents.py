from benchmarks.accidents import SCENARIOS, AccidentFederation, score_round
from benchmarks.quality.runs import METHODS, Run
from tests.benchmarks.test_quality import SMALL_TASK


def test_scenarios_are_scored_without_changing_the_honest_run():
    run = Run("small", optimizer="sgd", learning_rate=0.05, **METHODS["fedmerge"])
    federation = AccidentFederation(run, SMALL_TASK)
    ((_, base_model, updates, scenarios),) = federation.iterate_rounds([2], SCENARIOS)
    ((_, _, honest_updates, _),) = AccidentFederation(run, SMALL_TASK).iterate_rounds([2], [])
    assert [update.digest for update in updates] == [update.digest for update in honest_updates]
    assert [name for name in scenarios if not scenarios[name]] == ["Running means x 900"]

    selected = {name: scenarios[name] for name in ("Random weights", "Honest: smallest")}
    results = score_round(federation, base_model, updates, selected)
    assert [own_factor for _, _, (_, _, own_factor, _) in results] == [0, 0, 1, 1]
