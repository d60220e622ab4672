"""Error rates of the test that approves and withdraws versions, on simulated reports.

    python -m benchmarks.version_status

Each member has its own difficulty, and each version changes each member's true accuracy by 2 points at
random. Every score is drawn from new samples, which is noisier than one fixed held-out set.
"""

import argparse
from collections import Counter

import numpy as np

from fedmerge.rounds.review.score_comparison import Comparison, compare_scores

# The report count, each member's sample count, and whether the reports state it.
POPULATIONS = ((3, 200, True), (5, 50, True), (5, 50, False), (5, 1000, True), (20, 200, True))


def simulate_history(generator, accuracies, population, false_scores=()):
    """Return the statuses of ``accuracies[1:]``, up to a withdrawal. ``accuracies[0]`` is approved."""
    member_count, sample_count, is_count_reported = population
    offsets = generator.normal(0, 0.1, member_count)
    reference, reference_change, statuses = None, 0.0, []
    for accuracy in accuracies:
        true_scores = np.clip(accuracy + offsets + generator.normal(0, 0.02, member_count), 0.01, 0.99)
        scores = generator.binomial(sample_count, true_scores) / sample_count
        if reference is None:
            reference = scores
            continue
        pairs = [*false_scores, *list(zip(scores, reference, strict=True))[len(false_scores) :]]
        reported_count = sample_count if is_count_reported else None
        result = compare_scores([Comparison(*pair, reported_count) for pair in pairs], reference_change)
        statuses.append(result.status)
        if result.status == "approved":
            reference, reference_change = scores, result.total_change
        elif result.status == "withdrawn":
            break
    return statuses


def measure_population(generator, population, trial_count):
    def format_rate(status, accuracies, false_scores=()):
        histories = (
            simulate_history(generator, accuracies, population, false_scores) for _ in range(trial_count)
        )
        counts = Counter(item for history in histories for item in history)
        return f"{counts[status] / counts.total():.2%}"

    false_count = min(2, (population[0] - 1) // 2)
    decline = np.linspace(0.65, 0.05, 61)
    declines = [simulate_history(generator, decline, population) for _ in range(trial_count)]
    approved_losses = [
        max((index + 1 for index, status in enumerate(history) if status == "approved"), default=0)
        for history in declines
    ]
    return [
        format_rate("withdrawn", [0.65] * 21),
        format_rate("approved", [0.65] * 21),
        format_rate("approved", [0.65, 0.68]),
        format_rate("withdrawn", [0.65, 0.65], [(0.0, 0.9)] * false_count),
        format_rate("withdrawn", [0.65, 0.29]),
        format_rate("withdrawn", [0.65, 0.29], [(0.9, 0.1)] * false_count),
        format_rate("approved", [0.65, 0.29], [(0.9, 0.1)] * false_count),
        format_rate("withdrawn", [0.926, 0.725]),
        f"{np.median(approved_losses):.0f} / {np.median([len(history) for history in declines]):.0f}",
    ]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    generator = np.random.default_rng(arguments.seed)
    print(
        "reports, samples, stated | constant: withdrawn | constant: approved | +3 points: approved | "
        "constant, liars: withdrawn | 65 to 29: withdrawn | with liars: withdrawn | with liars: approved | "
        "93 to 73: withdrawn | -1 point per version: points lost at the last approval / at the withdrawal"
    )
    for population in POPULATIONS:
        print(population, *measure_population(generator, population, arguments.trials), sep=" | ")


if __name__ == "__main__":
    main()
