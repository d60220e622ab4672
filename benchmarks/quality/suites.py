"""Which runs the benchmark consists of. A suite is a table with a row per label and a column per task."""

from dataclasses import dataclass, field, replace

from benchmarks.quality import tuning
from benchmarks.quality.datasets import FIRST_REPORTING_SEED
from benchmarks.quality.runs import METHODS, Run
from benchmarks.quality.tasks import FEDFISHER_TASKS, TASKS

REPORTING_SEEDS = tuple(range(FIRST_REPORTING_SEED, FIRST_REPORTING_SEED + 3))
MAIN_TASKS = tuple(task for task in TASKS if task not in FEDFISHER_TASKS)
UNTRAINED_TASKS = ("shelf-resnet", "synthetic-mlp", "fashion-cnn", "shelf-vit")
PEERS = ("scaffold", "fedavg", "fisher", "fedavgm", "fedprox", "fedadam")


@dataclass(frozen=True)
class Row:
    """The tuned run of ``method`` with ``overrides``, at ``rate_factor`` times its learning rate."""

    method: str
    overrides: dict = field(default_factory=dict)
    rate_factor: int = 1


INDEPENDENT = {"start": "independent", "round_count": 4}
# The paper fixes the training procedure, so nothing is tuned.
FEDFISHER = {"round_count": 1, "is_logit_adjusted": False, "max_gradient_norm": 0.0}
SUITES = {
    "shared": (MAIN_TASKS, {method: Row(method) for method in METHODS}),
    "high-rate": (MAIN_TASKS, {"fedmerge": Row("fedmerge", rate_factor=4)}),
    "independent": (
        UNTRAINED_TASKS,
        {method: Row(method, INDEPENDENT) for method in ("scaffold", "fedavg", "fisher", "fedmerge")},
    ),
    "ablation": (
        UNTRAINED_TASKS,
        {
            "diagonal importance": Row("fedmerge", {"importance": "diagonal", "round_count": 4}),
            "independent, no alignment": Row("fedmerge", INDEPENDENT | {"is_aligned": False}),
        },
    ),
    "accidents": (
        UNTRAINED_TASKS,
        {"fedmerge": Row("fedmerge", {"algorithm": "accidents", "round_count": 5})},
    ),
    "fedfisher": (
        tuple(FEDFISHER_TASKS),
        {
            "fedavg": Row("fedavg", FEDFISHER),
            "diagonal importance": Row("fedmerge", FEDFISHER | {"importance": "diagonal"}),
            "fedmerge": Row("fedmerge", FEDFISHER),
        },
    ),
}


def list_cell_runs(cache, task, row):
    """Return the cell's run for each reporting seed, and the tuning runs that must come first, if any."""
    if task in FEDFISHER_TASKS:
        run, tuning_runs = Run(task, optimizer="sgd", learning_rate=0.01, **METHODS[row.method]), []
    else:
        run, tuning_runs = tuning.tune_method(cache, task, row.method)
    if run is None:
        return [], tuning_runs
    run = replace(run, learning_rate=run.learning_rate * row.rate_factor, **row.overrides)
    return [replace(run, seed=seed) for seed in REPORTING_SEEDS], []


def list_runs(cache, suites, tasks, methods):
    """Yield the runs that can execute now, in the order of ``suites``, then ``tasks``, then ``methods``."""
    for suite_tasks, rows in map(SUITES.get, suites):
        cells = [
            (task, row)
            for task in tasks
            for method in methods
            for row in rows.values()
            if task in suite_tasks and row.method == method
        ]
        for task, row in cells:
            for runs in list_cell_runs(cache, task, row):
                yield from runs
