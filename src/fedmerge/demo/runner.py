"""Runs the demo: a local cluster, one process per member, and the baselines in this process."""

import os
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from pathlib import Path

from threadpoolctl import threadpool_limits

from fedmerge.client import OperatorClient, Version
from fedmerge.cluster.local import LocalCluster
from fedmerge.demo import baselines, network
from fedmerge.demo.data import Samples
from fedmerge.demo.scenario import Scenario
from fedmerge.errors import FedmergeError, UnavailableError
from fedmerge.formats.schema import Schema
from fedmerge.formats.spec import create_mlp_spec
from fedmerge.formats.tensor_file import read_tensor_file, write_tensor_file

# The quorum is every member, so a round seals with the last upload and never reaches its deadline.
_DEADLINE_SECONDS = 86_400
_PROCESS_CHECK_INTERVAL_SECONDS = 1.0
_LOG_TAIL_LINE_COUNT = 5


class RoundResult(Schema):
    version: int
    digest: str
    accuracy: float
    fedavg_accuracy: float


class DemoResult(Schema):
    """Accuracies are fractions of a class-balanced test set."""

    rounds: tuple[RoundResult, ...]
    best_member_accuracy: float
    pooled_accuracy: float


class _MemberProcess:
    def __init__(self, scenario: Scenario, index: int, credentials_path: Path, samples: Samples) -> None:
        samples_path = credentials_path.with_suffix(".safetensors")
        write_tensor_file(samples_path, samples._asdict())
        self._log_path = credentials_path.with_suffix(".log")
        arguments = [scenario.model_dump_json(), str(index), str(credentials_path), str(samples_path)]
        with self._log_path.open("wb") as log:
            # A separate process group keeps Ctrl-C away, so the interruption is not reported as a failure.
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", "fedmerge.demo.member", *arguments],
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                env={**os.environ, "OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"},
                process_group=0,
            )

    def raise_if_failed(self) -> None:
        if exit_code := self._process.poll():
            lines = self._log_path.read_text(errors="replace").splitlines()[-_LOG_TAIL_LINE_COUNT:]
            summary = f"The process of {self._log_path.stem} exited with status {exit_code}."
            raise FedmergeError("member_failed", "\n".join([summary, *lines]))

    def kill(self) -> None:
        self._process.kill()
        self._process.communicate()


@contextmanager
def _start_members(
    scenario: Scenario, credentials_paths: Mapping[str, Path], members: list[Samples]
) -> Iterator[list[_MemberProcess]]:
    with ExitStack() as stack:
        processes: list[_MemberProcess] = []
        for index, (path, samples) in enumerate(zip(credentials_paths.values(), members, strict=True)):
            processes.append(_MemberProcess(scenario, index, path, samples))
            stack.callback(processes[-1].kill)
        yield processes


def _create_federation(operator: OperatorClient, scenario: Scenario, directory: Path) -> dict[str, Path]:
    initial_model_path = None
    if initial_model := scenario.create_initial_model():
        initial_model_path = directory / "initial-model.safetensors"
        write_tensor_file(initial_model_path, initial_model)
    return operator.create_federation(
        "demo",
        create_mlp_spec(network.WIDTHS),
        [f"member-{index + 1:02}" for index in range(scenario.member_count)],
        quorum=scenario.member_count,
        deadline_seconds=_DEADLINE_SECONDS,
        output_directory=directory / "members",
        initial_model=initial_model_path,
        importance=scenario.importance,
        max_rounds_per_week=scenario.round_count,
        allow_small_quorum=True,  # The data is synthetic.
    )


def _wait_for_version(operator: OperatorClient, number: int, processes: list[_MemberProcess]) -> Version:
    while True:
        for process in processes:
            process.raise_if_failed()
        try:
            operator.wait_for_newer_version(number - 1, timeout=_PROCESS_CHECK_INTERVAL_SECONDS)
        except UnavailableError:
            continue
        return operator.get_version(number)


def run_demo(scenario: Scenario, node_count: int, on_progress: Callable[[int, int], None]) -> DemoResult:
    """Run all rounds in a temporary directory. Every process has exited when this returns or raises."""
    members, test_samples = scenario.create_data()
    step_count = scenario.round_count + 1
    on_progress(0, step_count)
    with ExitStack() as stack:
        stack.enter_context(threadpool_limits(1))  # The matrices are too small to gain from threads.
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fedmerge-demo-")))
        cluster = stack.enter_context(LocalCluster(directory / "cluster", node_count))
        operator = stack.enter_context(
            OperatorClient(cluster.operator_config_path, state_directory=directory / "state")
        )
        credentials_paths = _create_federation(operator, scenario, directory)
        processes = stack.enter_context(_start_members(scenario, credentials_paths, members))

        pooled_accuracy = network.compute_accuracy(baselines.train_pooled(scenario, members), test_samples)
        best_member_accuracy = max(
            network.compute_accuracy(baselines.train_alone(scenario, samples, index), test_samples)
            for index, samples in enumerate(members)
        )
        rounds = []
        for number, fedavg_model in enumerate(baselines.train_fedavg(scenario, members), start=1):
            on_progress(number, step_count)
            version = _wait_for_version(operator, number, processes)
            model = read_tensor_file(operator.download_model(version))[1]
            rounds.append(
                RoundResult(
                    version=version.number,
                    digest=version.model_digest,
                    accuracy=network.compute_accuracy(model, test_samples),
                    fedavg_accuracy=network.compute_accuracy(fedavg_model, test_samples),
                )
            )
    return DemoResult(
        rounds=tuple(rounds), best_member_accuracy=best_member_accuracy, pooled_accuracy=pooled_accuracy
    )
