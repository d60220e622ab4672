"""Markdown tables and a plot of the stored results. A cell without all its seeds is shown as a dash."""

import math
from contextlib import suppress
from functools import partial

import numpy as np
from matplotlib.figure import Figure

from benchmarks.quality import suites, targets, tuning
from benchmarks.quality.accidents import ACCIDENTS
from benchmarks.quality.runs import METHODS


class Report:
    def __init__(self, cache):
        self.cache = cache
        self.results = {}
        for suite, (tasks, rows) in suites.SUITES.items():
            for label, task in ((label, task) for label in rows for task in tasks):
                runs, _ = suites.list_cell_runs(cache, task, rows[label])
                results = [cache.load_rounds(run) for run in runs]
                if results and all(results):
                    self.results[task, label, suite] = results

    def get_rounds(self, task, label, suite="shared"):
        """Return the metrics by seed and round. Raise ``LookupError`` if a seed is missing."""
        return self.results[task, label, suite]

    def get_values(self, task, label, suite="shared", metric="accuracy"):
        """Return a metric in percent, with the seeds and the rounds on the first two axes."""
        results = self.get_rounds(task, label, suite)
        return 100 * np.array([[metrics[metric] for metrics in rounds] for rounds in results], float)

    def get_curve(self, task, label, suite="shared"):
        return self.get_values(task, label, suite).mean(axis=0)

    def format_summary(self, suite, label, task, metric="accuracy"):
        values = self.get_values(task, label, suite, metric)
        earlier = [f"{values[:, index].mean():.1f} / " for index in (0, 3) if index < values.shape[1] - 1]
        return f"{''.join(earlier)}{values[:, -1].mean():.1f} ± {values[:, -1].std(ddof=1):.1f}"

    def format_settings(self, method, task):
        run, _ = tuning.tune_method(self.cache, task, method)
        if run is None:
            raise LookupError(task, method)
        values = [f"{getattr(run, name):g}" for name in tuning.TUNED_FIELDS if getattr(run, name)]
        flags = ["weights"] * (run.correction_target == "weights") + ["frozen"] * run.has_frozen_statistics
        flags += ["margin"] * (run.margin > 0) + ["momentum"] * (
            run.round_momentum == tuning.ALTERNATIVE_MOMENTUM
        )
        return " ".join([run.optimizer, *values, *flags])

    def format_accident(self, name, task):
        results = self.get_rounds(task, "fedmerge", "accidents")
        changes = 100 * np.array([rounds[-1]["accident_changes"][name] for rounds in results])
        return f"{changes.mean():+.1f} ({changes.min():+.1f})"

    def format_markdown(self):
        tables = [
            format_table(
                "Targets",
                targets.TARGETS,
                suites.MAIN_TASKS,
                lambda label, task: f"{targets.TARGETS[label](self, task):.3g}",
            )
        ]
        for suite, (tasks, rows) in suites.SUITES.items():
            title = f"Accuracy after round 1 / round 4 / the last round: {suite}"
            tables.append(format_table(title, rows, tasks, partial(self.format_summary, suite)))
        format_rare = partial(self.format_summary, "shared", metric="rare_accuracy")
        tables.append(
            format_table("The rarest quarter of the classes", METHODS, suites.MAIN_TASKS, format_rare)
        )
        title = "Change in accuracy by one member's accident (worst seed)"
        tables.append(format_table(title, ACCIDENTS, suites.MAIN_TASKS, self.format_accident))
        tables.append(format_table("Tuned settings", METHODS, suites.MAIN_TASKS, self.format_settings))
        for task in suites.MAIN_TASKS:
            tables.append(
                format_table(
                    f"Every round: {task}",
                    [method for method, fields in METHODS.items() if "round_count" not in fields],
                    range(1, 13),
                    lambda label, number, task=task: f"{self.get_curve(task, label)[number - 1]:.1f}",
                )
            )
        return "\n".join(tables)

    def save_plot(self, path):
        tasks = [task for task in suites.MAIN_TASKS if any(key[0] == task for key in self.results)]
        row_count = math.ceil((len(tasks) + 1) / 4)
        figure = Figure(figsize=(14, 3.2 * row_count), layout="constrained")
        lines = {}
        for index, task in enumerate(tasks, start=1):
            axes = figure.add_subplot(row_count, 4, index, title=task, xlabel="Round", ylim=(0, 100))
            axes.set(ylabel="Balanced accuracy (%)", xticks=range(1, 13))
            for color_index, label in enumerate(reversed(METHODS)):
                with suppress(LookupError):
                    curve = self.get_curve(task, label)
                    style = "--" if len(curve) == 1 else ".-"
                    curve = np.repeat(curve, 12) if len(curve) == 1 else curve
                    (lines[label],) = axes.plot(
                        range(1, len(curve) + 1), curve, style, color=f"C{color_index}"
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
