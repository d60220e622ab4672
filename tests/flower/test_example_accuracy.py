"""The example's ClientApp, with its nodes in this process."""

import runpy
import sys
from pathlib import Path

from flwr.app import Context, RecordDict

from examples.flower_app import task
from tests.flower import test_strategy

task_identity = test_strategy.task_identity
seed_noise_generator = test_strategy.seed_noise_generator


def test_high_learning_rate_is_as_accurate_as_with_algorithm_2(monkeypatch):
    monkeypatch.setitem(sys.modules, "task", task)
    config = {"seed": 0, "learning-rate": 0.1, "strategy": "fedmerge"}
    grid = test_strategy.LocalGrid()
    grid.contexts = {
        index: Context(1, index, {"partition-id": index}, RecordDict(), config) for index in range(4)
    }
    train_round = runpy.run_path(str(Path(task.__file__).with_name("client_app.py")))["train_round"]
    grid.train_node = lambda message: train_round(message, grid.contexts[message.metadata.dst_node_id])
    grid.run_rounds(4)
    assert task.measure_accuracy(grid.model) > 0.82  # Algorithm 2 reached 0.829 to 0.840 in six runs.
