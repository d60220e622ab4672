"""The minimum accuracy of a deployed version."""

import pytest

from tests.history.record import OPERATOR, History
from tests.scenario.model_checks import check_deployment


def create_history(accuracies, input_mean_accuracy, later_accuracies=(0.77,), tuning_method="adapters"):
    """Record a chain of versions, starting at version 0, and deploy the last one of ``accuracies``."""
    history = History({"tuning_method": tuning_method})
    for number, accuracy in enumerate([*accuracies, *later_accuracies]):
        manifest = {
            "version": number,
            "model_digest": f"model-{number}",
            "base_version": number - 1 if number else None,
            "base_digest": f"model-{number - 1}" if number else None,
            "restores_version": None,
            "inputs": [{"member": "member"}] if number else [],
        }
        scores = {"accuracies": {"a": accuracy}, "weight_digest": manifest["model_digest"]}
        history.record_fact(OPERATOR, "get_version", {"manifest": manifest}, version=number)
        history.record_fact(OPERATOR, "evaluate_version", scores, version=number)
    number = len(accuracies) - 1
    scores = {"accuracies": {"a": accuracies[number]}, "weight_digest": f"model-{number}"}
    mean_scores = {"accuracies": {"a": input_mean_accuracy}}
    history.record_fact(OPERATOR, "evaluate_input_mean", mean_scores, version=number)
    history.record_fact(OPERATOR, "list_versions", {"versions": []})
    loaded = {"version": number, "status": "approved", "is_refitted": False, **scores}
    history.record_fact("member", "load_version", loaded, personalize=False, own_classes=["a"])
    for index, event in enumerate(history.events):
        event.start = event.end = index
    return history


@pytest.mark.parametrize(
    ("accuracies", "input_mean_accuracy", "violation_count"),
    [
        pytest.param([0.07, 0.28, 0.43], 0.4, 0, id="second_merge_above_its_inputs"),
        pytest.param([0.07, 0.28, 0.5], 0.6, 0, id="second_merge_at_the_minimum"),
        pytest.param([0.07, 0.28, 0.43], 0.44, 1, id="second_merge_below_its_inputs"),
        pytest.param([0.07, 0.28, 0.49], 0.9, 1, id="accurate_inputs"),
        pytest.param([0.07, 0.4, 0.43], 0.4, 1, id="inputs_without_progress"),
        pytest.param([0.07, 0.1, 0.19], 0.15, 1, id="second_merge_below_the_first_minimum"),
        pytest.param([0.07, 0.28, 0.29], 0.281, 1, id="gain_of_one_point"),
        pytest.param([0.07, 0.2, 0.21], 0.205, 1, id="gain_of_one_point_over_the_first_minimum"),
        pytest.param([0.07, 0.28, 0.37], 0.3, 1, id="gain_of_nine_points"),
        pytest.param([0.07, 0.45, 0.5], 0.46, 0, id="small_gain_to_the_minimum"),
        pytest.param([0.07, 0.2, 0.28, 0.43], 0.4, 1, id="third_merge"),
        pytest.param([0.07, 0.19], 0.1, 1, id="first_merge"),
        pytest.param([0.07], 0.07, 1, id="initial_model"),
    ],
)
def test_minimum_accuracy_of_a_deployed_version(accuracies, input_mean_accuracy, violation_count):
    assert len(list(check_deployment(create_history(accuracies, input_mean_accuracy)))) == violation_count


@pytest.mark.parametrize(
    "options",
    [
        {"tuning_method": "full"},
        {"tuning_method": "frozen_stem"},
        {"later_accuracies": ()},
        {"later_accuracies": (0.45, 0.49)},
    ],
    ids=str,
)
def test_slow_second_merge_requires_adapters_and_an_accurate_later_merge(options):
    assert len(list(check_deployment(create_history([0.07, 0.28, 0.43], 0.4, **options)))) == 1
