"""The example app on a real SuperLink and SuperNodes, where each message runs in a new process."""

import re
import sys
from contextlib import closing
from pathlib import Path

from benchmarks.flower.runtimes import FlowerProcesses, start_deployment

APP_DIRECTORY = Path(__file__).parents[2] / "examples/flower_app"
NODE_COUNT = 3  # The smallest quorum. Each message imports torch again, which takes most of the time.
ROUND_COUNT = 2


def test_merge_is_more_accurate_than_fedavg(tmp_path):
    with closing(FlowerProcesses(Path(sys.prefix), tmp_path)) as processes:
        start_deployment(processes, [f"partition-id={index}" for index in range(NODE_COUNT)])
        command = ("cli", "flwr", "run", APP_DIRECTORY, "loopback", "--stream", "--run-config")
        counts = f"node-count={NODE_COUNT} round-count={ROUND_COUNT}"
        runs = [
            processes.start_program(*command, f'strategy="{name}" {counts}')
            for name in ("fedmerge", "fedavg")
        ]
        processes.wait_until(lambda: all(run.poll() == 0 for run in runs))
    log = (tmp_path / "flower.log").read_text()
    accuracies = dict(re.findall(rf"Accuracy of (\w+) after round {ROUND_COUNT}: ([\d.]+)", log))
    assert accuracies.keys() == {"fedmerge", "fedavg"}, log
    assert set(re.findall(r"Received (\d+) results", log)) == {str(NODE_COUNT)}, log
    assert "is rejected" not in log
    assert float(accuracies["fedmerge"]) > float(accuracies["fedavg"]) + 0.05
