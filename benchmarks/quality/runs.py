"""The description of one run, the methods as named sets of its fields, and its execution."""

from dataclasses import dataclass
from functools import lru_cache, partial

from benchmarks.quality import accidents, baselines, merging, simulation
from benchmarks.quality.tasks import TASKS


@dataclass(frozen=True)
class Run:
    """``algorithm`` is a key of ``ALGORITHMS``. The defaults are the recipe; fedmerge uses the product's.

    ``has_mean_comparison`` also scores the plain mean of each round's inputs. ``recipe`` overrides fields
    of the product's ``Recipe``, as in ``margin:2,prior_offset:0.1``.
    """

    task: str
    algorithm: str
    optimizer: str
    learning_rate: float
    seed: int = 0
    start: str = "shared"
    round_count: int = 12
    is_logit_adjusted: bool = True
    prior_offset: float = 1.0
    margin: float = 0.0
    label_smoothing: float = 0.02
    max_gradient_norm: float = 2.0
    round_momentum: float = 0.5
    has_frozen_statistics: bool = False
    proximal_weight: float = 0.0
    correction_target: str = "gradients"
    first_corrected_round: int = 2
    server_momentum: float = 0.0
    server_learning_rate: float = 0.0
    has_mean_comparison: bool = False
    importance: str | None = None
    is_aligned: bool = True
    algorithm_version: int | None = None
    recipe: str = ""


STRATEGIES = {
    "fedavg": baselines.FedAvg,
    "fedavgm": baselines.FedAvgM,
    "fedadam": baselines.FedAdam,
    "scaffold": baselines.Scaffold,
    "fisher": baselines.FisherAveraging,
    "fedmerge": merging.MergeStrategy,
}
# Each takes (run, task, data), and returns an iterable of metrics with one item per round.
ALGORITHMS = {
    "pooled": simulation.train_pooled,
    "alone": simulation.train_alone,
    "accidents": accidents.AccidentFederation,
    **{name: partial(simulation.Federation, strategy_type=value) for name, value in STRATEGIES.items()},
}

FEDMERGE = {"algorithm": "fedmerge", "has_mean_comparison": True}
METHODS = {
    "pooled": {"algorithm": "pooled", "round_count": 1},
    "scaffold": {"algorithm": "scaffold"},
    "fedavg": {"algorithm": "fedavg"},
    "alone": {"algorithm": "alone", "round_count": 1},
    "fisher": {"algorithm": "fisher"},
    "fedavgm": {"algorithm": "fedavgm", "round_momentum": 0.0, "server_momentum": 0.7},
    "fedprox": {"algorithm": "fedavg", "proximal_weight": 0.01},
    "fedadam": {
        "algorithm": "fedadam",
        "round_momentum": 0.0,
        "server_momentum": 0.5,
        "server_learning_rate": 0.02,
    },
    "fedmerge": FEDMERGE,
    "fedmerge-algorithm-1": FEDMERGE | {"algorithm_version": 1},
    "fedmerge-cross-entropy": FEDMERGE | {"is_logit_adjusted": False},
}


@lru_cache(maxsize=1)
def load_data(create_data, seed, device):
    return create_data(seed).move_to_device(device)


def execute_run(run, device="cpu"):
    """Return an iterable that executes the run, and yields the metrics after each round."""
    task = TASKS[run.task]
    return ALGORITHMS[run.algorithm](run, task, load_data(task.create_data, run.seed, device))
