"""The properties that every round of a federation of honest members must have."""

from tests.properties.federation import Federation
from tests.properties.plan import ROUND_COUNT, draw_plan

MAX_ACCURACY_DEFICIT = 0.1
MAX_CHANGED_PREDICTION_FRACTION = 0.05


def check_seed(seed, exempts_rare_changes=False):
    """Return the weight factors of all updates, and a message for each violation, by property name."""
    federation, factors = Federation(draw_plan(seed)), []
    violations = {"rejection": [], "accuracy": [], "permutation": []}
    for number in range(1, ROUND_COUNT + 1):
        prefix, updates = f"seed {seed}, round {number}:", federation.train_members()
        merged = federation.merge_updates(updates)
        factors += [report.weight_factor for report in merged.reports.values()]
        if codes := {
            i: report.rejection_code for i, report in merged.reports.items() if report.rejection_code
        }:
            violations["rejection"].append(f"{prefix} the rejection codes by member are {codes}")
        if merged.result is None:
            break
        accuracy = federation.compute_accuracy(merged.result.tensors)
        mean_accuracy = federation.compute_mean_accuracy(updates, exempts_rare_changes)
        if accuracy < mean_accuracy - MAX_ACCURACY_DEFICIT:
            violations["accuracy"].append(f"{prefix} accuracy {accuracy:.3f}, plain mean {mean_accuracy:.3f}")
        index = list(updates)[(seed + number - 1) % len(updates)]
        if (fraction := measure_permutation(federation, updates, index)) > MAX_CHANGED_PREDICTION_FRACTION:
            violations["permutation"].append(f"{prefix} member {index} changed {fraction:.1%} of predictions")
        federation.publish_round(merged)
    return factors, violations


def measure_permutation(federation, updates, index):
    """Return the fraction of the merged model's predictions that permuting ``updates[index]`` changes."""
    permuted = updates | {index: federation.members[index].permute_update(updates[index])}
    first, second = (federation.merge_updates(inputs).result.tensors for inputs in (updates, permuted))
    return (federation.predict_labels(first) != federation.predict_labels(second)).float().mean().item()
