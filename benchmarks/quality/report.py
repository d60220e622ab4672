"""Markdown tables and a plot of the stored results, including those of runs that were stopped early."""

import itertools
import math
from collections import defaultdict
from contextlib import suppress
from functools import partial

import numpy as np
from matplotlib.figure import Figure

from benchmarks.quality import deployment, settings
from benchmarks.quality.targets import TARGETS
from benchmarks.quality.tasks import TASKS

EXCHANGES = range(1, 13)
# A label's method, its factor on the tuned learning rate, and the selection of its deployed models.
ROWS = {
    "fedmerge": ("fedmerge", 1, deployment.select_fedmerge_models),
    "scaffold": ("scaffold", 1, deployment.select_peer_models),
    "pooled": ("pooled", 1, deployment.select_pooled_model),
    "fedmerge x3": ("fedmerge", settings.HIGH_RATE_FACTOR, deployment.select_fedmerge_models),
    "scaffold x3": ("scaffold", settings.HIGH_RATE_FACTOR, deployment.select_peer_models),
    "fedavg": ("fedavg", 1, list),
    "alone": ("alone", 1, list),
    "fedmerge-cross-entropy": ("fedmerge-cross-entropy", 1, deployment.select_fedmerge_models),
}


class Report:
    """``results`` and ``deployed`` hold a list of metrics by (task, label) and seed."""

    def __init__(self, cache, seeds=settings.REPORTING_SEEDS):
        results, deployed = defaultdict(dict), defaultdict(dict)
        for task, label, seed in itertools.product(TASKS, ROWS, seeds):
            method, rate_factor, select_models = ROWS[label]
            if rounds := cache.load_rounds(settings.create_tuned_run(task, method, seed, rate_factor)):
                results[task, label][seed], deployed[task, label][seed] = rounds, select_models(rounds)
        self.results, self.deployed = dict(results), dict(deployed)

    def get_values(self, task, label, metric="accuracy"):
        """Return the deployed model's metric in percent after each exchange, by seed."""
        return {
            seed: 100 * np.array([metrics[metric] for metrics in models[: len(EXCHANGES)]], float)
            for seed, models in self.deployed[task, label].items()
        }

    def get_paired_curves(self, task, labels, metric="accuracy"):
        """Return each label's mean over the labels' common seeds, for the exchanges that all seeds have."""
        values = [self.get_values(task, label, metric) for label in labels]
        if not (seeds := set.intersection(*map(set, values))):
            raise LookupError(f"{labels} have no common seed on {task}.")
        return [np.mean(list(zip(*map(curves.get, seeds), strict=False)), axis=1) for curves in values]

    def format_accuracy(self, task, label, column):
        if column == "Seeds":
            return str(len(self.results[task, label]))
        return f"{self.get_paired_curves(task, [label])[0][column - 1]:.1f}"

    def format_target(self, label, task):
        value = TARGETS[label](self, task)
        return f"{round(value, 3):.3g}" if math.isfinite(value) else "-"

    def format_markdown(self):
        tables = [
            format_table(task, ROWS, ["Seeds", *EXCHANGES], partial(self.format_accuracy, task))
            for task in TASKS
        ]
        return "\n".join(filter(None, [format_table("Targets", TARGETS, TASKS, self.format_target), *tables]))

    def save_plot(self, path):
        tasks = list(dict.fromkeys(task for task, _ in self.results))
        row_count = math.ceil((len(tasks) + 1) / 4)
        figure = Figure(figsize=(14, 3.2 * row_count), layout="constrained")
        lines = {}
        for index, task in enumerate(tasks, start=1):
            axes = figure.add_subplot(row_count, 4, index, title=task, xlabel="Exchange")
            axes.set(ylabel="Balanced accuracy (%)", xticks=EXCHANGES)
            for color_index, label in enumerate(("fedmerge", "scaffold", "pooled")):
                with suppress(LookupError):
                    (curve,) = self.get_paired_curves(task, [label])
                    curve, style = (
                        (curve.repeat(len(EXCHANGES)), "--") if label == "pooled" else (curve, ".-")
                    )
                    (lines[label],) = axes.plot(
                        EXCHANGES[: len(curve)], curve, style, color=f"C{color_index}"
                    )
        figure.legend(lines.values(), lines, loc="lower right", frameon=False)
        figure.savefig(path, dpi=80)


def format_table(title, labels, columns, format_cell):
    """Return a table without the rows and columns for which ``format_cell`` only raises ``LookupError``."""
    cells = {}
    for label, column in ((label, column) for label in labels for column in columns):
        with suppress(LookupError):
            cells[label, column] = format_cell(label, column)
    columns = [column for column in columns if any((label, column) in cells for label in labels)]
    lines = [f"### {title}\n", f"| | {' | '.join(map(str, columns))} |", "| --- " * (len(columns) + 1) + "|"]
    for label in dict.fromkeys(label for label, _ in cells):
        lines.append(f"| {label} | {' | '.join(cells.get((label, column), '-') for column in columns)} |")
    return "\n".join(lines) + "\n" if cells else ""
