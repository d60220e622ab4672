"""``python -m tests.history.peak_load``: times rounds in which all members upload at once.

Round i starts at ``--first-round-time`` + i x ``--period``, so that the caller's own scheduler can remove a
node during chosen rounds. Each round prints one JSON line, and is compared with the offline merge.
"""

import argparse
import json
import secrets
import time
from functools import partial
from itertools import pairwise
from pathlib import Path

import fedmerge
from benchmarks.merge.updates import create_base_model, create_benchmark_spec, create_member_update
from fedmerge.client import OperatorClient
from tests.history.member import run_concurrently
from tests.history.trials import sleep_until


def run_member(config_path, update, start_time):
    """Return the time of the receipt, the times at which bytes were sent, and the version with its time."""
    progress_times = [start_time]
    with fedmerge.Client(config_path) as client:
        client.get_spec()
        sleep_until(start_time)
        receipt = client.upload(update, on_progress=lambda *_: progress_times.append(time.time()))
        progress_times.append(time.time())
        return progress_times, client.wait_for_version(receipt, 600), time.time()


def find_longest_gap(times):
    return max(later - earlier for earlier, later in pairwise(sorted(times)))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", type=Path, required=True)
    parser.add_argument("--output-directory", type=Path, required=True, help="for the members' credentials")
    parser.add_argument("--first-round-time", type=float, required=True, help="a Unix time")
    parser.add_argument("--period", type=float, default=45)
    parser.add_argument("--rounds", type=int, default=6)
    parser.add_argument("--members", type=int, default=20)
    parser.add_argument("--layers", type=int, default=24)
    parser.add_argument("--width", type=int, default=1024)
    parser.add_argument("--importance", default="kronecker")
    arguments = parser.parse_args()

    spec = create_benchmark_spec(arguments.width, arguments.layers)
    create_update = partial(create_member_update, spec, base_model=create_base_model(spec), start="shared")
    members = [f"member-{index:02}" for index in range(arguments.members)]
    updates = run_concurrently(
        *(partial(create_update, i, arguments.importance) for i in range(len(members)))
    )
    run_concurrently(*(update.describe for update in updates))
    expected_digest = fedmerge.merge_updates(spec, updates, realignment_count=0).model_digest
    operator = OperatorClient(arguments.config)
    for index in range(arguments.rounds):
        start_time = arguments.first_round_time + index * arguments.period
        name = f"peak-{secrets.token_hex(3)}"
        paths = operator.create_federation(
            name,
            spec,
            members,
            len(members),
            3600,
            arguments.output_directory / name,
            importance=arguments.importance,
            realignment_count=0,
            allow_small_quorum=True,
        )
        lateness_seconds = max(time.time() - start_time, 0)
        start_time += lateness_seconds
        # An SDK call that fails ends the run with its traceback.
        results = run_concurrently(
            *(partial(run_member, paths[m], u, start_time) for m, u in zip(members, updates, strict=True))
        )
        progress_times, versions, publication_times = zip(*results, strict=True)
        assert {version.model_digest for version in versions} == {expected_digest}
        seconds = {
            "late_start": lateness_seconds,
            "last_receipt": max(map(max, progress_times)) - start_time,
            "round": max(publication_times) - start_time,
            "longest_pause_of_all": find_longest_gap([t for times in progress_times for t in times]),
            "longest_pause_of_one": max(map(find_longest_gap, progress_times)),
        }
        print(json.dumps({"index": index, **{key: round(s, 2) for key, s in seconds.items()}}), flush=True)
        operator.prune_inputs(1)


if __name__ == "__main__":
    main()
