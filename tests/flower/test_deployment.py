"""The example app on a real SuperLink and SuperNodes, where each message runs in a new process."""

import re
import shutil
import sys
from contextlib import closing
from pathlib import Path

from benchmarks.flower.runtimes import FlowerProcesses, start_deployment

APP_DIRECTORY = Path(__file__).parents[2] / "examples/flower_app"
NODE_COUNT = 3  # The smallest quorum. Each message imports torch again, which takes most of the time.
ROUND_COUNT = 2
STRATEGY_NAMES = ("fedmerge", "fedavg")
CLIENT_SUFFIX = """
from fedmerge.importance.class_statistics import ClassStatistics
compute_arrays = ClassStatistics.compute_arrays
ClassStatistics.compute_arrays = lambda self, noise_seed, *arguments: compute_arrays(self, 0, *arguments)
"""
SERVER_SUFFIX = """
import logging, sys
sys.stdout = open({log_path!r}, "a", buffering=1)
logging.getLogger().addHandler(logging.StreamHandler(sys.stdout))
"""


def copy_app(directory):
    """Return a copy with a fixed noise seed, its own name and its own ``server.log``.

    Flower installs an app without a lock, and can end a log stream before its last lines arrive.
    """
    shutil.copytree(APP_DIRECTORY, directory)
    project_path = directory / "pyproject.toml"
    project_path.write_text(project_path.read_text().replace("merge-example", f"{directory.name}-example"))
    server_suffix = SERVER_SUFFIX.format(log_path=str(directory / "server.log"))
    for name, suffix in ("client_app.py", CLIENT_SUFFIX), ("server_app.py", server_suffix):
        with (directory / name).open("a") as file:
            file.write(suffix)
    return directory


def test_merge_is_more_accurate_than_fedavg(tmp_path):
    with closing(FlowerProcesses(Path(sys.prefix), tmp_path)) as processes:
        start_deployment(processes, [f"partition-id={index}" for index in range(NODE_COUNT)])
        runs = []
        for name in STRATEGY_NAMES:
            config = f'strategy="{name}" node-count={NODE_COUNT} round-count={ROUND_COUNT}'
            arguments = (copy_app(tmp_path / name), "loopback", "--stream", "--run-config", config)
            runs.append(processes.start_program("cli", "flwr", "run", *arguments))
        processes.wait_until(lambda: all(run.poll() == 0 for run in runs))
    log = "".join((tmp_path / name / "server.log").read_text() for name in STRATEGY_NAMES)
    accuracies = dict(re.findall(rf"Accuracy of (\w+) after round {ROUND_COUNT}: ([\d.]+)", log))
    assert accuracies.keys() == set(STRATEGY_NAMES), log
    assert set(re.findall(r"Received (\d+) results", log)) == {str(NODE_COUNT)}, log
    assert "is rejected" not in log
    assert float(accuracies["fedmerge"]) > float(accuracies["fedavg"]) + 0.05
