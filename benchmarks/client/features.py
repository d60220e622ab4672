"""Time each feature through the SDK, the command line and curl, on a small and a large model.

python -m benchmarks.client.features

Every result is checked. The limit of a row is the time of its slowest resource alone, on the large model,
plus an interpreter start for the command line. The limit of a replay is the merge of files in one process.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from benchmarks.client.limits import Limits, measure_limits
from benchmarks.merge.updates import create_base_model, create_benchmark_spec, create_member_update
from benchmarks.round.report import require_equal
from fedmerge import Client, ModelSpec, Update, merge_updates
from fedmerge.client import OperatorClient
from fedmerge.cluster.local import LocalCluster
from fedmerge.formats.credentials import Credentials
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.export import ExportDirectory
from fedmerge.formats.settings import DEFAULT_IMPORTANCE
from fedmerge.formats.tensor_file import write_model_file
from fedmerge.merge.compilation import compile_kernels

INTERFACES = ("SDK", "CLI", "curl")  # Also the members' names: each member uses one interface.
MANY_MEMBERS = [f"member-{index}" for index in range(1000)]
STATUS_CALL_COUNT = 3


def run_program(*arguments: object) -> bytes:
    return subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.PIPE).stdout


def run_command(config_path: Path, *arguments: object) -> Any:
    command = (sys.executable, "-m", "fedmerge", *arguments, "--config", config_path, "--json")
    return json.loads(run_program(*command))


class Scenario:
    """One federation, from its creation to the audit of its first round."""

    def __init__(self, operator_path: Path, spec: ModelSpec, directory: Path, limits: Limits) -> None:
        self.durations: dict[tuple[str, str], list[float]] = defaultdict(list)
        self.limit_seconds: dict[str, float] = {}
        self._operator_path, self._spec, self._directory, self._limits = (
            operator_path,
            spec,
            directory,
            limits,
        )
        self._name = directory.name
        self._operator = OperatorClient(operator_path, self._name)
        self._spec_path, self._initial_path = directory / "spec.json", directory / "initial"
        spec.save(self._spec_path)
        base_model = create_base_model(spec)
        write_model_file(self._initial_path, base_model)
        self._updates = {}
        for index, member in enumerate(INTERFACES):
            update = create_member_update(spec, index, DEFAULT_IMPORTANCE, "shared", base_model=base_model)
            update.save(directory / member)
            self._updates[member] = update.digest
        self._model_bytes = self._initial_path.stat().st_size
        self._update_bytes = (directory / "SDK").stat().st_size

    def run_features(self) -> None:
        self._time_creation()
        self._time_round()
        self._time_audit()
        self._operator.prune_inputs(1)

    def _time_call(self, feature: str, interface: str, function: Callable[[], Any]) -> Any:
        os.sync()  # The writeback of an earlier step would otherwise delay this one.
        start_time = time.perf_counter()
        result = function()
        self.durations[feature, interface].append(time.perf_counter() - start_time)
        return result

    def _time_feature(
        self, feature: str, limit_seconds: float, expected: object, **functions: Callable[[], object]
    ) -> None:
        self.limit_seconds[feature] = limit_seconds
        for interface, function in functions.items():
            require_equal(f"{feature} ({interface})", self._time_call(feature, interface, function), expected)

    def _run_member_command(self, *arguments: object) -> Any:
        return run_command(self._directory / self._name / "CLI.toml", *arguments)

    def _run_operator_command(self, *arguments: object) -> Any:
        return run_command(self._operator_path, *arguments, "--federation", self._name)

    def _time_creation(self) -> None:
        def create_with_sdk(name: str, members: list[str], initial_path: Path | None) -> int:
            arguments = (name, self._spec, members, 1, 3600, self._directory / name, initial_path)
            OperatorClient(self._operator_path).create_federation(*arguments, allow_small_quorum=True)
            return len(list((self._directory / name).glob("*.toml")))

        def create_with_cli(name: str, members: list[str], *options: object) -> int:
            options += ("--spec", self._spec_path, "--members", ",".join(members), "--quorum=1")
            options += ("--allow-small-quorum", "--deadline=1h", "--output-dir", self._directory / name)
            run_command(self._operator_path, "federation", "create", name, *options)
            return len(list((self._directory / name).glob("*.toml")))

        self._time_feature(
            "create, 1,000 members",
            len(MANY_MEMBERS) * self._limits.small_file_seconds,
            len(MANY_MEMBERS),
            SDK=partial(create_with_sdk, f"{self._name}-a", MANY_MEMBERS, None),
            CLI=partial(create_with_cli, f"{self._name}-b", MANY_MEMBERS),
        )
        members = list(INTERFACES)
        self._time_feature(
            "create, initial model",
            self._model_bytes * max(self._limits.tls, self._limits.sha256, 2 * self._limits.disk),
            len(members),
            SDK=partial(create_with_sdk, f"{self._name}-c", members, self._initial_path),
            CLI=partial(create_with_cli, self._name, members, "--initial-model", self._initial_path),
        )

    def _run_curl(self, path: str, *options: object) -> bytes:
        credentials = Credentials.load(self._directory / self._name / "curl.toml")
        ca_path, headers_path = self._directory / "ca.pem", self._directory / "headers"
        ca_path.write_text(credentials.ca_certificate)
        headers_path.write_text(f"Authorization: Bearer {credentials.token}")
        url = f"{credentials.endpoints[0]}/v1/federations/{self._name}/{path}"
        return run_program("curl", "-sSf", "--cacert", ca_path, "-H", f"@{headers_path}", *options, url)

    def _time_round(self) -> None:
        directory, limits, digests = self._directory, self._limits, self._updates
        client, run_cli = Client(directory / self._name / "SDK.toml"), self._run_member_command

        def inspect_update() -> str:
            update = Update.load(directory / "CLI")
            update.validate(client.get_spec())
            return update.digest

        for _ in range(STATUS_CALL_COUNT):
            self._time_feature(
                "--help",
                0,
                True,
                CLI=lambda: b"upload" in run_program(sys.executable, "-m", "fedmerge", "--help"),
            )
            self._time_feature(
                "status",
                0,
                "open",
                SDK=lambda: client.get_status().state,
                CLI=lambda: run_cli("status")["state"],
                curl=lambda: json.loads(self._run_curl("status"))["state"],
            )
        self._time_feature(
            "inspect",
            self._update_bytes * limits.sha256,
            digests["CLI"],
            SDK=inspect_update,
            CLI=lambda: run_cli("inspect", directory / "CLI")["digest"],
        )
        send_file = partial(self._run_curl, "updates", "-X", "POST", "-T", directory / "curl")
        self._time_feature(
            "upload",
            self._update_bytes * max(limits.tls, limits.sha256, 2 * limits.disk),
            True,
            SDK=lambda: client.upload(directory / "SDK").digest == digests["SDK"],
            CLI=lambda: run_cli("upload", directory / "CLI")["digest"] == digests["CLI"],
            curl=lambda: json.loads(send_file())["digest"] == digests["curl"],
        )
        model_digest = client.wait_for_newer_version(0).model_digest
        self.limit_seconds["download"] = self._model_bytes * max(limits.tls, limits.sha256)
        for interface, download in {
            "SDK": partial(client.download_model, 1),
            "CLI": partial(run_cli, "download", "--output"),
            "curl": partial(self._run_curl, "versions/1/model", "--output"),
        }.items():
            path = directory / f"model-{interface}"
            self._time_call("download", interface, partial(download, path))
            require_equal(f"download ({interface})", compute_file_digest(path), model_digest)
        self._time_feature(
            "verify",
            self._model_bytes * limits.sha256,
            1,
            SDK=lambda: client.verify_model(path).number,
            CLI=lambda: run_cli("verify", path)["version"],
        )

    def _time_audit(self) -> None:
        operator, run_cli = self._operator, self._run_operator_command
        manifest, export = operator.get_version(1).manifest, ExportDirectory(self._directory / "export")
        export_limit = (2 * self._model_bytes + len(INTERFACES) * self._update_bytes) * self._limits.tls
        self._time_feature(
            "export",
            export_limit,
            manifest.digest,
            SDK=lambda: operator.export_version(1, self._directory / "sdk-export").load_manifest().digest,
            CLI=lambda: run_cli("export", "--output-dir", export.path)["manifest_digest"],
        )
        shutil.rmtree(self._directory / "sdk-export")
        paths = [export.get_input_path(member) for member in INTERFACES]
        self._time_feature(
            "merge of files",
            0,
            manifest.model_digest,
            SDK=lambda: merge_updates(self._spec, paths, base_model=export.base_path).model_digest,
        )
        merge_seconds = self.durations["merge of files", "SDK"][0]
        self._time_feature(
            "replay --from-export",
            merge_seconds,
            manifest.model_digest,
            CLI=lambda: run_cli("replay", "--from-export", export.path)["model_digest"],
        )
        shutil.rmtree(export.path)
        self._time_feature(
            "replay",
            export_limit + merge_seconds,
            manifest.model_digest,
            CLI=lambda: run_cli("replay")["model_digest"],
        )
        self._time_feature(
            "replay --on-cluster",
            merge_seconds,
            manifest.model_digest,
            SDK=lambda: operator.replay_on_cluster(1),
            CLI=lambda: run_cli("replay", "--on-cluster")["model_digest"],
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--layers", type=int, default=24, help="of the large model")
    parser.add_argument("--width", type=int, default=2048, help="of the large model")
    options = parser.parse_args()
    compile_kernels()
    limits, scenarios = measure_limits(), []
    with tempfile.TemporaryDirectory() as root, LocalCluster(Path(root, "cluster"), 3) as cluster:
        for spec in (create_benchmark_spec(64, 3), create_benchmark_spec(options.width, options.layers)):
            directory = Path(root, f"scenario-{len(scenarios)}")
            directory.mkdir()
            scenarios.append(Scenario(cluster.operator_config_path, spec, directory, limits))
            scenarios[-1].run_features()
            shutil.rmtree(directory)
    print(limits)
    print(f"{'Seconds':<26}{'small':>7}{'large':>7}{'limit':>6}{'ratio':>6}")
    for feature, interface in scenarios[-1].durations:
        small, large = (statistics.median(scenario.durations[feature, interface]) for scenario in scenarios)
        limit = scenarios[-1].limit_seconds[feature] + (
            limits.interpreter_seconds if interface == "CLI" else 0
        )
        comparison = f"{limit:6.2f}{large / limit:6.1f}" if limit else ""
        print(f"{feature:<22}{interface:<4}{small:7.3f}{large:7.3f}{comparison}")


if __name__ == "__main__":
    main()
