"""``python -m tests.history``: runs the load under faults and checks it.

docs/reference/guarantees.md has examples.
"""

import argparse
import json
import logging
import os
import random
import sys
import time
from collections import Counter
from contextlib import suppress
from functools import partial
from pathlib import Path

from fedmerge.client import OperatorClient
from fedmerge.errors import FedmergeError
from fedmerge.node.config import NodeConfig
from tests.history import trials
from tests.history.access_trial import run_access_trial
from tests.history.checker import check_history, list_manifests, list_receipts
from tests.history.confirmed_changes import LARGE_CLASS_COUNT, ConfirmedChanges
from tests.history.faults import DURATION_SECONDS, FAULTS, Injector
from tests.history.holds import PAGE_PHASES, PHASES
from tests.history.local_cluster import InstrumentedCluster
from tests.history.member import run_concurrently
from tests.history.operator_actions import assign_roles, drain_node, reopen_rounds
from tests.history.page_trial import run_page_trial
from tests.history.record import History
from tests.history.trials import sleep_until
from tests.history.zone_trials import (
    LargeModel,
    choose_two_machines,
    run_absence_trial,
    run_destruction_trial,
)
from tests.history.zoned_cluster import ZonedCluster

_UNDO_SECONDS = 8  # From a scheduled fault to the start of the next trial.
# A scheduler injects a fault up to this much later than planned.
_RELEASE_DELAY_SECONDS = 2.5


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    modes = ("matrix", "random", "zones", "changes", "pages", "check")
    add("mode", choices=modes, help="check: only read the saved histories")
    add("--output-directory", type=Path, required=True, help="for the histories, and a local cluster")
    add("--seed", type=int, default=1)
    add(
        "--width",
        type=int,
        default=24,
        help="of the model; from 128, it has 8-bit changes, and from 600, several chunks and an early merge",
    )
    add("--result-files", action="store_true", help="local nodes keep results in files; not for zones")
    add(
        "--faults",
        type=lambda text: text.split(","),
        default=list(FAULTS),
        help="matrix, changes, pages: default all",
    )
    add("--rounds", type=int, default=200, help="random: the least number of rounds")
    add("--nodes", type=int, default=5, help="the size of a local cluster")
    add("--zones", help="of the local nodes in turn, such as abc; not for the mode zones")
    add("--round-trip", type=float, default=30, help="zones: milliseconds between two zones")
    add("--absent-rounds", type=int, default=100, help="zones: the rounds that one zone misses")
    add("--config", type=Path, help="operator.toml of an existing cluster, into which you inject the faults")
    add("--seconds", type=float, default=0, help="random with --config: the least duration")
    add("--first-fault-time", type=float, help="matrix with --config: a Unix time")
    add("--period", type=float, default=30, help="matrix with --config: seconds between faults")
    add("--roles", nargs=3, type=Path, metavar="NODE_TOML", help="coordinator, etcd leader, node to drain")
    return parser.parse_args()


def run_scheduled_trial(campaign, arguments, fault, fault_time, loads):
    """The caller's own scheduler injects the fault at ``fault_time``; this adds the operator's part."""
    coordinator, etcd_leader, storage_node = map(NodeConfig.load, arguments.roles)
    start_time = fault_time - arguments.period + _UNDO_SECONDS
    sleep_until(start_time)
    with trials.run_loads(loads):
        sleep_until(start_time + 1)
        with suppress(FedmergeError, KeyError):
            assign_roles(coordinator, etcd_leader)
        sleep_until(fault_time - 0.5)
        with OperatorClient(arguments.config) as operator:
            actual = operator.get_cluster_status().coordinator
            print(f"{fault} at {fault_time:.1f}: coordinator {actual}", flush=True)
            if fault == "pause_and_reopen":
                sleep_until(fault_time + _RELEASE_DELAY_SECONDS / 2)
                reopen_rounds(loads, coordinator.url)
            elif fault == "drain":
                with drain_node(operator, storage_node.name):
                    time.sleep(DURATION_SECONDS)


def run_on_existing_cluster(arguments):
    campaign = trials.Campaign(arguments.config, arguments.output_directory, arguments.seed, arguments.width)
    if arguments.mode == "random":
        end_time = time.monotonic() + arguments.seconds
        with trials.run_continuous_load(campaign) as count_rounds:
            while count_rounds() < arguments.rounds or time.monotonic() < end_time:
                time.sleep(1)
    else:
        functions = []
        for index, fault in enumerate(arguments.faults):
            fault_time = arguments.first_fault_time + index * arguments.period
            loads = campaign.create_trial(fault, fault_time + _RELEASE_DELAY_SECONDS, campaign.directory)
            functions.append(partial(run_scheduled_trial, campaign, arguments, fault, fault_time, loads))
        run_concurrently(*functions)
    print(f"The load ended at {time.time():.1f}", flush=True)
    return campaign.check_histories(process_count=os.cpu_count())


def create_local_cluster(arguments, directory):
    options = {"zones": arguments.zones} if arguments.zones else {}
    return InstrumentedCluster(
        directory / "cluster", arguments.nodes, uses_result_files=arguments.result_files, **options
    )


def run_on_local_cluster(arguments):
    with create_local_cluster(arguments, directory := arguments.output_directory) as cluster:
        campaign = trials.Campaign(cluster.operator_config_path, directory, arguments.seed, arguments.width)
        injector = Injector(cluster, random.Random(arguments.seed))
        if arguments.mode == "random":
            print(
                "Faults:", dict(Counter(trials.run_local_random_faults(campaign, injector, arguments.rounds)))
            )
        for fault in arguments.faults if arguments.mode == "matrix" else ():
            start_time = time.monotonic()
            trials.run_local_trial(campaign, injector, fault)
            print(f"{fault} in four phases: {time.monotonic() - start_time:.1f} s", flush=True)
        path_logs = cluster.control_directory.glob("*.paths")
        print("Paths:", dict(Counter(label for path in path_logs for label in path.read_text().split())))
        return campaign.check_histories()


def run_on_zoned_cluster(arguments):
    """One zone misses many rounds. Then each zone is destroyed, and two pairs of machines."""
    directory, zones = arguments.output_directory, "abc"
    with ZonedCluster(directory / "cluster", arguments.nodes, zones, arguments.round_trip) as cluster:
        campaign = trials.Campaign(cluster.operator_config_path, directory, arguments.seed, arguments.width)
        injector, model = Injector(cluster, random.Random(arguments.seed)), LargeModel(cluster, directory)
        create_changes = partial(ConfirmedChanges, cluster, directory, LARGE_CLASS_COUNT)
        changes = create_changes()
        with trials.run_continuous_load(campaign) as count_rounds:
            seconds = run_absence_trial(injector, changes, zones[0], count_rounds, arguments.absent_rounds)
        print(
            f"zone {zones[0]} answered {seconds[0]} s after its return, repaired after {seconds[1]} s",
            flush=True,
        )
        choices = {f"zone {zone}": partial(cluster.list_zone_nodes, zone) for zone in zones}
        choices["coordinator and voter"] = partial(choose_two_machines, injector)
        choices["random pair"] = partial(injector.generator.sample, sorted(cluster.nodes), 2)
        for label, choose_names in choices.items():
            outage = run_destruction_trial(
                campaign, injector, model, create_changes(), choose_names, checks_placement=True
            )
            print(f"{label}: {outage}, load average {os.getloadavg()[0]:.0f}", flush=True)
        return campaign.check_histories(process_count=8)  # An audit mostly waits for round trips.


def run_change_trial(injector, directory, phase, fault, archive_url):
    from tests.history.change_trial import run_pinned_base_trial  # It imports torch.

    violations = run_pinned_base_trial(injector, directory, phase, fault, archive_url)
    run_access_trial(injector, directory, [fault])
    return violations


def run_on_new_clusters(arguments, run_trial, phases):
    """Successive faults, and seeds, take turns in ``phases``. Every second trial has an archive."""
    violations = []
    for index, fault in enumerate(arguments.faults, arguments.seed):
        directory, phase = arguments.output_directory.resolve() / fault, phases[index // 2 % len(phases)]
        url = (directory / "archive").as_uri() if index % 2 else None
        with create_local_cluster(arguments, directory) as cluster:
            violations += (
                run_trial(Injector(cluster, random.Random(index)), directory, phase, fault, url) or ()
            )
        print(f"{fault} in the phase {phase}, {'with' if url else 'without'} an archive", flush=True)
    return violations


def report_violations(violations, summary):
    for violation in violations:
        print("VIOLATION", *violation)
    print(json.dumps({**summary, "violations": len(violations)}))
    sys.exit(1 if violations or not summary["federations"] else 0)


def summarize_histories(histories):
    events = [event for history in histories for event in history.events]
    rounds = Counter()
    for history in histories:
        rounds[history.settings["importance"]] += len(list_manifests(history))
    return {
        "federations": len(histories),
        "rounds": rounds,
        "events": len(events),
        "receipts": sum(len({r["upload_id"] for _, r in list_receipts(history)}) for history in histories),
        "sdk_uploads": Counter(
            "chunked" if event.arguments["is_chunked"] else "single_request"
            for event in events
            if event.operation == "sdk_upload"
        ),
        "reduced_updates": sum(event.arguments.get("is_reduced", False) for event in events),
        "quantized_updates": sum(event.arguments.get("is_quantized", False) for event in events),
        "model_changes": sum(
            bool(manifest.get("model_change_digest"))
            for history in histories
            for manifest in list_manifests(history).values()
        ),
        "probes": Counter(event.arguments["probe"] for event in events if "probe" in event.arguments),
        "errors": Counter(event.error for event in events if event.error),
    }


def main():
    logging.getLogger("fedmerge").setLevel(logging.ERROR)  # The SDK warns of every missed round.
    arguments = parse_arguments()
    aimed_trials = {"changes": (run_change_trial, PHASES[1:]), "pages": (run_page_trial, PAGE_PHASES)}
    if trial := aimed_trials.get(arguments.mode):
        report_violations(run_on_new_clusters(arguments, *trial), {"federations": len(arguments.faults)})
    if arguments.mode == "zones":
        run_on_zoned_cluster(arguments)
    elif arguments.mode != "check":
        (run_on_existing_cluster if arguments.config else run_on_local_cluster)(arguments)
    histories = [History.load(path) for path in sorted(arguments.output_directory.glob("*.json.gz"))]
    violations = [violation for history in histories for violation in check_history(history)]
    report_violations(violations, summarize_histories(histories))


if __name__ == "__main__":
    main()
