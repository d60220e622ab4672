"""Compares where the extrapolation goes, on algorithm 3. See journal/design/auditable-objective.md.

    python experiments/extrapolation/compare_placements.py TASK SEED PLACEMENT...

``solution`` continues the solver's change, ``targets`` the inputs' mean change, and ``none`` nothing. With
``start``, the published model has no extrapolation, and the members add it to their next starting point.
"""

import sys
from unittest.mock import patch

import numpy as np
import torch

from benchmarks.quality import deployment, merging, runs, settings, simulation
from benchmarks.quality.tasks import TASKS
from fedmerge.merge.released.averaging.extrapolation import ExtrapolatedLayer
from fedmerge.merge.released.averaging.folding import FoldedLayer
from fedmerge.torch.recipe import ROUND_MOMENTUM

extrapolate_matrix, read_base_rows = ExtrapolatedLayer._compute_extrapolation, FoldedLayer._read_base_rows
EXTRAPOLATIONS = {
    "solution": extrapolate_matrix,
    "targets": lambda layer, matrix: extrapolate_matrix(layer, layer._elementwise_mean),
    **dict.fromkeys(("none", "start"), lambda layer, matrix: np.zeros_like(matrix)),
}


class StartingPointStrategy(merging.MergeStrategy):
    """Members start where they would with ``solution``. ``offsets`` is that point less the version."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.offsets, self.previous_offsets = {}, {}

    def create_member(self, index):
        member = super().create_member(index)
        load_version = member.start_round

        def start_round(model, *arguments):
            load_version(model, *arguments)
            for name, offset in self.offsets.items():  # The mean step includes the previous offset.
                model.get_parameter(name).data += offset - ROUND_MOMENTUM * self.previous_offsets.get(name, 0)

        member.start_round = start_round
        return member

    def aggregate_updates(self, updates, versions):
        def read_start_rows(folded, rows):
            offset = self.offsets.get(folded._weight_name)
            return read_base_rows(folded, rows) + (0 if offset is None else offset.flatten(1)[rows].numpy())

        version = super().aggregate_updates(updates, versions)
        with (
            patch.object(ExtrapolatedLayer, "_compute_extrapolation", extrapolate_matrix),
            patch.object(FoldedLayer, "_read_base_rows", read_start_rows),
        ):
            state = super().aggregate_updates(updates, versions).state
        self.previous_offsets = self.offsets
        self.offsets = {name: state[name] - version.state[name] for name, _ in self.model.named_parameters()}
        return version


def measure_placement(task_name, seed, placement):
    """Return the accuracy that members deploy after each of four exchanges."""
    options = {"round_count": 4, "algorithm_version": 3, "has_mean_comparison": False}
    run, task = settings.create_tuned_run(task_name, "fedmerge", seed, **options), TASKS[task_name]
    strategy_type = StartingPointStrategy if placement == "start" else merging.MergeStrategy
    federation = simulation.Federation(
        run, task, runs.load_data(task.create_data, seed, "cpu"), strategy_type
    )
    federation.compute_exact_metrics = lambda *_: None
    with patch.object(ExtrapolatedLayer, "_compute_extrapolation", EXTRAPOLATIONS[placement]):
        return [round(100 * item["accuracy"], 1) for item in deployment.select_fedmerge_models(federation)]


if __name__ == "__main__":
    torch.set_flush_denormal(True)
    task_name, seed, *placements = sys.argv[1:]
    for placement in placements:
        print(task_name, seed, placement, measure_placement(task_name, int(seed), placement), flush=True)
