"""The figures that have targets. Each function takes (report, task), and may raise ``LookupError``."""

from functools import partial

import numpy as np


def compute_gap_ratio(report, task):
    fedmerge, peer, pooled = report.get_paired_curves(task, ("fedmerge", "scaffold", "pooled"))
    if peer[3] >= pooled[0]:
        raise LookupError(f"The peer has no gap to pooled training on {task}.")
    return (pooled[0] - fedmerge[3]) / (pooled[0] - peer[3])


def compute_smallest_lead(report, task, suffix=""):
    curves = report.get_paired_curves(task, ("fedmerge" + suffix, "scaffold" + suffix))
    return min(fedmerge - peer for fedmerge, peer in zip(*curves, strict=False))


def compute_pooled_share(report, task):
    fedmerge, pooled = report.get_paired_curves(task, ("fedmerge", "pooled"))
    return 100 * fedmerge[11] / pooled[0]


def compute_largest_fall(report, task, suffix=""):
    curves = report.get_values(task, "fedmerge" + suffix).values()
    return max((np.maximum.accumulate(curve) - curve).max() for curve in curves)


def compute_exclusive_gap(report, task):
    fedmerge, pooled = report.get_paired_curves(task, ("fedmerge", "pooled"), "exclusive_accuracy")
    return pooled[0] - fedmerge[3]


def compute_gaining_member_share(report, task):
    """Return the percentage of members for which version 4 beats their own model on their own data."""
    return compute_mean_percent(
        [
            merged > alone
            for seed, (metrics,) in report.results[task, "alone"].items()
            for merged, alone in zip(
                report.results[task, "fedmerge"][seed][3]["own_accuracies"],
                metrics["own_accuracies"],
                strict=True,
            )
        ]
    )


def compute_largest_calibration_error(report, task):
    return (
        max(
            curve[1:].max(initial=curve[1])
            for curve in report.get_values(task, "fedmerge", "calibration_error").values()
        )
        / 100
    )


def list_fedmerge_rounds(report, task):
    return [metrics for rounds in report.results[task, "fedmerge"].values() for metrics in rounds]


def compute_lead_over_mean(report, task):
    return 100 * min(m["accuracy"] - m["plain_mean"]["accuracy"] for m in list_fedmerge_rounds(report, task))


def compute_backbone_lead_over_mean(report, task):
    rounds = list_fedmerge_rounds(report, task)
    return 100 * min(m["exact"]["accuracy"] - m["plain_mean_exact"]["accuracy"] for m in rounds)


def compute_lead_over_base(report, task):
    curves = ([0, *(m["accuracy"] for m in rounds)] for rounds in report.results[task, "fedmerge"].values())
    return 100 * min(np.diff(curve).min() for curve in curves)


def compute_mean_percent(values):
    if not values:
        raise LookupError("The task has no round with such a member.")
    return 100 * np.mean(values)


def compute_absence_change(report, task, absence_length):
    """Return the deployed model's mean change on a member's exclusive classes, over consecutive absences."""
    changes = []
    for seed, rounds in report.results[task, "fedmerge"].items():
        accuracies = [metrics["exclusive_accuracies"] for metrics in report.deployed[task, "fedmerge"][seed]]
        for start in range(len(rounds) - absence_length):
            before, *later = (
                metrics["absent_members"] for metrics in rounds[start : start + 1 + absence_length]
            )
            changes += [
                accuracies[start + absence_length][index] - accuracy
                for index, accuracy in enumerate(accuracies[start])
                if accuracy is not None and index not in before and all(index in absent for absent in later)
            ]
    return compute_mean_percent(changes)


def compute_late_change(report, task, is_own):
    """Return what late inputs add to their own exclusive classes, or to those of the other members."""
    changes = [
        accuracy - metrics["without_late_members"]["exclusive_accuracies"][index]
        for metrics in list_fedmerge_rounds(report, task)
        if "late_members" in metrics
        for index, accuracy in enumerate(metrics["exclusive_accuracies"])
        if accuracy is not None and (index in metrics["late_members"]) == is_own
    ]
    return compute_mean_percent(changes)


def count_rejections(report, task):
    return sum(len(metrics["rejected_members"]) for metrics in list_fedmerge_rounds(report, task))


def compute_update_size_ratio(report, task):
    return max(metrics["update_size_ratio"] for metrics in list_fedmerge_rounds(report, task))


TARGETS = {
    "Gap ratio after exchange 4 (at most 0.5)": compute_gap_ratio,
    "Smallest lead over the peer (at least -0.5)": compute_smallest_lead,
    "The same at three times the rate": partial(compute_smallest_lead, suffix=" x3"),
    "Percent of pooled after exchange 12 (at least 98)": compute_pooled_share,
    "Largest fall on any seed (at most 1)": compute_largest_fall,
    "That fall at three times the rate": partial(compute_largest_fall, suffix=" x3"),
    "Exclusive classes behind pooled after exchange 4 (at most 5)": compute_exclusive_gap,
    "Percent of members that beat their stand-alone model (at least 95)": compute_gaining_member_share,
    "Largest calibration error from exchange 2 on (at most 0.05)": compute_largest_calibration_error,
    "A version's smallest lead over its base (at least -1)": compute_lead_over_base,
    "Its smallest lead over the plain mean of its inputs (at least -1)": compute_lead_over_mean,
    "The same with an exact classifier on both (at least -1)": compute_backbone_lead_over_mean,
    "Absent for one round: change on exclusive classes (at least -5)": partial(
        compute_absence_change, absence_length=1
    ),
    "Absent for two rounds (at least -10)": partial(compute_absence_change, absence_length=2),
    "Late input: change on its exclusive classes (above 0)": partial(compute_late_change, is_own=True),
    "Late input: change on the others' (at least -0.5)": partial(compute_late_change, is_own=False),
    "Honest updates rejected (0)": count_rejections,
    "Size of an update over that of the model": compute_update_size_ratio,
}
