"""The figures that the accuracy targets judge. Each takes (report, task), and may raise ``LookupError``."""

from functools import partial

import numpy as np

from benchmarks.quality.suites import PEERS


def compute_peer_curve(report, task):
    """Return, for each round, the mean accuracy of the peer that is best in that round."""
    peers = [peer for peer in PEERS[1:] if (task, peer, "shared") in report.results]
    return np.max([report.get_curve(task, peer) for peer in (PEERS[0], *peers)], axis=0)


def compute_gap_ratio(report, task):
    (pooled,) = report.get_curve(task, "pooled")
    return (pooled - report.get_curve(task, "fedmerge")[3]) / (pooled - compute_peer_curve(report, task)[3])


def compute_smallest_lead(report, task):
    return (report.get_curve(task, "fedmerge") - compute_peer_curve(report, task)).min()


def compute_pooled_share(report, task):
    return 100 * report.get_curve(task, "fedmerge")[-1] / report.get_curve(task, "pooled")[0]


def compute_largest_drop(report, task):
    curves = report.get_values(task, "fedmerge")
    return (np.maximum.accumulate(curves, axis=1) - curves).max()


def compute_lead_over_mean(report, task):
    results = report.get_rounds(task, "fedmerge")
    return 100 * min(m["accuracy"] - m["plain_mean"]["accuracy"] for rounds in results for m in rounds)


def compute_high_rate_lead(report, task):
    return (report.get_curve(task, "fedmerge", "high-rate") - report.get_curve(task, "fedavg")).min()


def compute_beaten_share(report, task):
    first_rounds = [rounds[0] for rounds in report.get_rounds(task, "fedmerge", "independent")]
    return 100 * np.mean([m["accuracy"] > np.array(m["member_accuracies"]) for m in first_rounds])


def compute_gaining_share(report, task, round_number):
    shared, alone = (
        report.get_values(task, label, metric="own_accuracies") for label in ("fedmerge", "alone")
    )
    return 100 * (shared[:, round_number - 1] > alone[:, 0]).mean()


def compute_mean_percent(values):
    if not values:
        raise LookupError("The task has no round with such a member.")
    return 100 * np.mean(values)


def compute_absence_change(report, task, absence_length, label="fedmerge"):
    """Return the mean change on a member's exclusive classes, over that many consecutive absences."""
    changes = [
        rounds[start + absence_length]["exclusive_accuracies"][index] - accuracy
        for rounds in report.get_rounds(task, label)
        for start, before in enumerate(rounds[:-absence_length])
        for index, accuracy in enumerate(before["exclusive_accuracies"])
        if accuracy is not None
        and index not in before["absent_members"]
        and all(index in later["absent_members"] for later in rounds[start + 1 : start + 1 + absence_length])
    ]
    return compute_mean_percent(changes)


def compute_late_change(report, task, is_own, label="fedmerge"):
    """Return what late inputs add to their own exclusive classes, or to those of the other members."""
    changes = [
        accuracy - metrics["without_late_members"]["exclusive_accuracies"][index]
        for rounds in report.get_rounds(task, label)
        for metrics in rounds
        if "late_members" in metrics
        for index, accuracy in enumerate(metrics["exclusive_accuracies"])
        if accuracy is not None and (index in metrics["late_members"]) == is_own
    ]
    return compute_mean_percent(changes)


def count_rejections(report, task):
    return sum(len(m["rejected_members"]) for rounds in report.get_rounds(task, "fedmerge") for m in rounds)


def compute_update_size_ratio(report, task):
    return report.get_values(task, "fedmerge", metric="update_size_ratio").max() / 100


TARGETS = {
    "Gap ratio in round 4 (at most 0.5)": compute_gap_ratio,
    "Smallest lead over the best peer in any round (at least -0.5)": compute_smallest_lead,
    "Percent of pooled in round 12 (at least 97)": compute_pooled_share,
    "Largest drop from an earlier round, on any seed (at most 1)": compute_largest_drop,
    "Smallest lead over the plain mean of the inputs, on any seed (at least -1)": compute_lead_over_mean,
    "Smallest lead over FedAvg at 4 times the learning rate (above 0)": compute_high_rate_lead,
    "Percent of members' models beaten in round 1, independent starts (75)": compute_beaten_share,
    "Percent of members that gain after round 1 (80)": partial(compute_gaining_share, round_number=1),
    "Percent of members that gain after round 4 (95)": partial(compute_gaining_share, round_number=4),
    "Absent for one round: change on exclusive classes (at least -5)": partial(
        compute_absence_change, absence_length=1
    ),
    "The same with SCAFFOLD": partial(compute_absence_change, absence_length=1, label="scaffold"),
    "Absent for two rounds (at least -10)": partial(compute_absence_change, absence_length=2),
    "Late input: change on its exclusive classes (above 0)": partial(compute_late_change, is_own=True),
    "Late input: change on the others' (at least -0.5)": partial(compute_late_change, is_own=False),
    "Honest updates rejected (0)": count_rejections,
    "Size of an update over that of the model": compute_update_size_ratio,
}
