"""Run rounds through a real cluster, check each result, and print the time of each phase and the peak memory.

Without --config, it starts a cluster on this machine. With --config, run the same command on each of
--machine-count member machines, with its own --machine-index and a --federation that does not exist yet.
"""

import argparse
import json
import signal
import sys
import tempfile
import threading
from contextlib import ExitStack
from dataclasses import replace
from itertools import compress
from pathlib import Path
from typing import get_args

from benchmarks.merge.models import add_model_arguments, create_spec
from benchmarks.round.catalog import CatalogSchedule
from benchmarks.round.driver import Barrier, create_federation, prepare_updates, run_round, start_members
from benchmarks.round.reference import ReferenceDecision
from benchmarks.round.report import (
    append_timeline,
    check_manifest,
    compute_offline_digest,
    require_equal,
    summarize_round,
)
from benchmarks.round.traffic import create_profiles
from benchmarks.round.workload import Workload
from fedmerge.client import OperatorClient
from fedmerge.cluster.local import LocalCluster
from fedmerge.formats.reference import has_large_backbone
from fedmerge.formats.settings import DEFAULT_IMPORTANCE
from fedmerge.system import raise_open_file_limit


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.round", description=__doc__)
    add_model_arguments(parser)
    add = parser.add_argument_group("workload").add_argument
    add("--members", type=int, default=8)
    add("--absent-members", type=int, default=0, help="these upload only in round 1")
    add("--importance", choices=["diagonal", "kronecker"], default=DEFAULT_IMPORTANCE)
    add("--start", choices=["shared", "independent"], default="shared")
    add("--realignment-count", type=int)
    add("--whole-weights", action="store_true", help="upload exact weights instead of 8-bit changes")
    add(
        "--reference",
        nargs="?",
        const="reliable",
        choices=get_args(ReferenceDecision),
        help="upload reference features that give this decision, so that the nodes run the merged backbone",
    )
    add("--rounds", type=int, default=1)
    add("--seed", type=int, default=0)
    add("--traffic", choices=["burst", "uneven"], default="burst", help="see traffic.py")
    add("--window-seconds", type=float, default=20, help="uneven traffic: the time in which uploads start")
    add("--slow-link-mbit-s", type=float, default=200, help="uneven traffic: the rate of the slow links")
    add("--late-seconds", type=float, default=0, help="the last member starts its upload after this time")
    add = parser.add_argument_group("catalog").add_argument
    add("--named-classes", type=int, help="resize the classifier to this many classes, and name them")
    add("--stocked-fraction", type=float, default=0.15, help="of the classes, for each member")
    add("--changed-fraction", type=float, default=0.005, help="of the classes, added and retired per round")
    add("--own-rows", action="store_true", help="a member's classifier has only its stocked classes")
    add = parser.add_argument_group("cluster on this machine").add_argument
    add("--nodes", type=int, default=3)
    add("--metadata", choices=["sqlite", "etcd"], default="sqlite")
    add("--threads", type=int, help="merge threads per node")
    add("--fault", choices=["SIGKILL", "SIGSTOP"], help="the signal that the last node gets in round 1")
    add("--fault-after-seconds", type=float, default=2)
    add = parser.add_argument_group("existing cluster").add_argument
    add("--config", type=Path, help="the operator's credentials file")
    add("--federation", default="benchmark")
    add("--machine-index", type=int, default=0)
    add("--machine-count", type=int, default=1)
    add = parser.add_argument
    add(
        "--check",
        choices=["offline", "replay", "manifest"],
        default="offline",
        help="compare the digest with a merge on machine 0, which holds all updates in memory (offline), or "
        "with a replay on the cluster; or check only the manifest and the downloads",
    )
    add("--directory", type=Path, help="the parent of the temporary directory")
    add("--timeline", type=Path, help="append each member's times to this file, for phases.py")
    add("--json", action="store_true", help="print one JSON document per round")
    options = parser.parse_args()
    if options.absent_members and options.check == "offline":
        parser.error("--absent-members needs --check replay or --check manifest")
    if options.reference and (options.start, options.importance) != ("shared", "kronecker"):
        parser.error("--reference needs --start shared and --importance kronecker")
    return options


def main() -> None:
    options = parse_arguments()
    raise_open_file_limit()
    spec, catalog = create_spec(options), None
    if options.reference and not has_large_backbone(spec):
        raise SystemExit("--reference needs a spec with a large backbone, such as that of --model vit-b-16.")
    if not options.reference and has_large_backbone(spec):  # The nodes would run every input instead.
        spec = spec.model_copy(update={"backbone": None})
    if class_count := options.named_classes:
        spec = spec.resize_classifier(class_count)
        changed_count = round(options.changed_fraction * class_count)
        catalog = CatalogSchedule(class_count, changed_count, options.stocked_fraction, options.own_rows)
    workload = Workload(
        spec,
        options.importance,
        options.start,
        options.realignment_count,
        options.seed,
        not options.whole_weights,
        catalog,
        options.reference,
    )
    profiles = create_profiles(
        options.members, options.traffic, options.window_seconds, options.slow_link_mbit_s, options.seed
    )
    if options.late_seconds:
        profiles[-1] = replace(profiles[-1], start_delay_seconds=options.late_seconds)
    local_profiles = profiles[options.machine_index :: options.machine_count]
    is_first_machine = options.machine_index == 0
    with ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory(dir=options.directory)))
        config_path, node_pids, fault_timer = options.config, [], None
        if config_path is None:
            from fedmerge.merge.compilation import compile_kernels  # Keeps Numba out of the member processes.

            compile_kernels()  # The nodes then load them from the cache, as after their first start.
            cluster = LocalCluster(directory / "cluster", options.nodes, options.metadata, options.threads)
            config_path = resources.enter_context(cluster).operator_config_path
            node_pids = [node.pid for node in cluster.nodes.values()]
            if options.fault:
                send_signal = [*cluster.nodes.values()][-1].send_signal
                fault_timer = threading.Timer(
                    options.fault_after_seconds, send_signal, [signal.Signals[options.fault]]
                )
                resources.callback(fault_timer.cancel)
        operator = OperatorClient(config_path, options.federation, state_directory=directory)
        if is_first_machine:
            create_federation(operator, workload, profiles, directory)
        barrier = Barrier(
            config_path, options.federation, options.machine_index, options.machine_count, directory
        )
        barrier.wait_for_all("created")
        if not is_first_machine:  # Only machine 0 has the tokens from the creation.
            for profile in local_profiles:
                operator.rotate_token(profile.name, directory)
        members = resources.enter_context(start_members(local_profiles, workload, options.rounds, directory))
        for round_number in range(1, options.rounds + 1):
            if round_number == 2 and options.absent_members:
                is_present = (profile.index >= options.absent_members for profile in local_profiles)
                members = dict(compress(members.items(), is_present))
            present_profiles = profiles[options.absent_members if round_number > 1 else 0 :]
            if is_first_machine and present_profiles != profiles:  # The last upload then seals the round.
                operator.change_round(len(present_profiles), 0.001, allow_small_quorum=True)
            if is_first_machine and catalog:
                catalog.change_catalog(operator, round_number)
            prepare_updates(list(members.values()), round_number)
            barrier.wait_for_all(f"ready{round_number}")
            if fault_timer is not None and round_number == 1:
                fault_timer.start()
            result = run_round(operator, members, node_pids, round_number, options.machine_count)
            barrier.wait_for_all(f"done{round_number}")
            check_manifest(result, present_profiles)
            if options.timeline:
                append_timeline(options.timeline, options.federation, result)
            figures = summarize_round(result)
            table = "\n".join(f"{name:<45}{value}" for name, value in figures.items() if value is not None)
            print(json.dumps(figures) if options.json else table, flush=True)
            if not is_first_machine:
                continue
            if options.check != "manifest":
                expected_digest = (
                    compute_offline_digest(operator, result, workload, profiles)
                    if options.check == "offline"
                    else operator.replay_on_cluster(round_number)
                )
                require_equal("model_digest", result.version.model_digest, expected_digest)
            print(f"Round {round_number} passed the {options.check} check.", file=sys.stderr)
            operator.prune_inputs(round_number)  # A cluster's disks may hold only one round of this size.


if __name__ == "__main__":
    main()
