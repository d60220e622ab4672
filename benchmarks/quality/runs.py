"""The description of one run, the methods as named sets of its fields, and its execution."""

from dataclasses import dataclass
from functools import lru_cache, partial

import torch

from benchmarks.quality import baselines, merging, simulation
from benchmarks.quality.tasks import TASKS


@dataclass(frozen=True)
class Run:
    """``algorithm`` is a key of ``ALGORITHMS``. fedmerge ignores the baselines' loss and momentum fields.

    A sample is drawn with a probability proportional to its class's count to the power -``balance_power``.
    ``has_mean_comparison`` also scores the plain mean of each round's inputs. ``recipe`` overrides fields
    of the product's ``Recipe``, as in ``margin:2,prior_offset:0.1``.
    """

    task: str
    algorithm: str
    optimizer: str
    learning_rate: float
    seed: int = 0
    round_count: int = 12
    is_logit_adjusted: bool = True
    balance_power: float = 0.0
    prior_offset: float = 1.0
    margin: float = 0.0
    label_smoothing: float = 0.02
    max_gradient_norm: float = 2.0
    round_momentum: float = 0.5
    correction_target: str = "gradients"
    first_corrected_round: int = 2
    has_mean_comparison: bool = False
    importance: str | None = None
    algorithm_version: int | None = None
    recipe: str = ""


STRATEGIES = {
    "fedavg": baselines.FedAvg,
    "scaffold": baselines.Scaffold,
    "fedmerge": merging.MergeStrategy,
}
# Each takes (run, task, data), and returns an iterable of metrics with one item per round.
ALGORITHMS = {
    "pooled": simulation.train_pooled,
    "alone": simulation.train_alone,
    **{name: partial(simulation.Federation, strategy_type=value) for name, value in STRATEGIES.items()},
}

FEDMERGE = {"algorithm": "fedmerge", "has_mean_comparison": True}
METHODS = {
    "pooled": {"algorithm": "pooled", "round_count": 1},
    "scaffold": {"algorithm": "scaffold"},
    "fedavg": {"algorithm": "fedavg"},
    "alone": {"algorithm": "alone", "round_count": 1},
    "fedmerge": FEDMERGE,
    "fedmerge-cross-entropy": FEDMERGE | {"is_logit_adjusted": False},
}


@lru_cache(maxsize=1)
def load_data(create_data, seed, device):
    return create_data(seed).move_to_device(device)


def execute_run(run, device="cpu"):
    """Return an iterable that executes the run, and yields the metrics after each round."""
    task = TASKS[run.task]
    torch.set_flush_denormal(True)
    torch.compiler.reset()
    return ALGORITHMS[run.algorithm](run, task, load_data(task.create_data, run.seed, device))
