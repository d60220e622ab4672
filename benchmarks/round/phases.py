"""Print where the rounds of a cluster spent their time. The machines' clocks must agree.

DIRECTORY has a subdirectory per machine, with utilization.jsonl from ``benchmarks.round.utilization``, and
either the node's node.log or the timeline.jsonl of ``benchmarks.round --timeline``.
"""

import argparse
import json
from collections import defaultdict
from datetime import datetime
from pathlib import Path
from typing import Any

import numpy as np

Record = dict[str, Any]

IDLE_FRACTION = 0.1
IDLE_BYTES_PER_SECOND = 5e6
RATES = {
    "cpu_seconds": ("CPU %", 100),
    "stolen_seconds": ("stolen %", 100),
    "loop_seconds": ("event loop %", 100),
    "sent_bytes": ("sent MB/s", 1e-6),
    "received_bytes": ("received MB/s", 1e-6),
    "disk_seconds": ("disk %", 100),
}


def read_records(path: Path) -> list[Record]:
    lines = path.read_text().splitlines() if path.exists() else []
    return [json.loads(line) for line in lines if line.startswith("{") and line.endswith("}")]


def measure_usage(samples: list[Record], start: float, end: float) -> dict[str, float]:
    """Return one machine's mean rates, and the share of the time in which it used no resource."""
    times = np.linspace(start, end, max(2, round((end - start) / 0.2)))
    sample_times, rates = [sample["time"] for sample in samples], {}
    for name in RATES:
        values = np.maximum.accumulate([sample.get(name, 0) for sample in samples])
        rates[name] = np.diff(np.interp(times, sample_times, values)) / np.diff(times)
    is_idle = (np.maximum(rates["cpu_seconds"], rates["disk_seconds"]) < IDLE_FRACTION) & (
        rates["sent_bytes"] + rates["received_bytes"] < IDLE_BYTES_PER_SECOND
    )
    usage = {label: scale * rates[name].mean() for name, (label, scale) in RATES.items()}
    memory = np.interp(times, sample_times, [sample["memory_bytes"] for sample in samples])
    return usage | {"waiting %": 100 * is_idle.mean(), "peak GB": memory.max() / 1e9}


def print_usage(label: str, machines: dict[str, list[Record]], start: float, end: float) -> None:
    usages = {name: measure_usage(samples, start, end) for name, samples in machines.items()}
    cells = []
    for column in next(iter(usages.values())):
        values = {name: usage[column] for name, usage in usages.items()}
        busiest = max(values, key=values.__getitem__)
        cells.append(f"{column} {np.mean([*values.values()]):.1f} ({busiest}: {values[busiest]:.1f})")
    print(f"  {label}, mean (highest): {', '.join(cells)}")


def print_phase(
    name: str, start: float, ends: dict[str, float], groups: dict[str, dict[str, list[Record]]]
) -> None:
    half, most, last = np.quantile([*ends.values()], [0.5, 0.9, 1], method="inverted_cdf")
    last_names = ", ".join(sorted(ends, key=ends.__getitem__)[-4:])
    print(
        f"{name}: half {half - start:.1f}, 90% {most - start:.1f}, last {last - start:.1f} s ({last_names})"
    )
    for label, machines in groups.items():
        if most > start:
            print_usage(f"{label} until 90%", machines, start, most)
        if last - max(most, start) > 1:
            print_usage(f"{label} in the tail", machines, max(most, start), last)


def print_round(
    timelines: dict[str, Record], logs: list[Record], groups: dict[str, dict[str, list[Record]]]
) -> None:
    def collect_times(field: str) -> dict[str, float]:
        return {
            f"{member['name']} on {machine}": timeline["start_time"] + member[field]
            for machine, timeline in timelines.items()
            for member in timeline["members"]
        }

    starts, receipts = collect_times("upload_started_at"), collect_times("acknowledged_at")
    notices, downloads = collect_times("published_at"), collect_times("downloaded_at")
    start, sealed, published = min(starts.values()), max(receipts.values()), min(notices.values())
    print(
        f"all {max(downloads.values()) - start:.1f} s: uploads {sealed - start:.1f}, to publication "
        f"{published - sealed:.1f}, downloads {max(downloads.values()) - published:.1f}"
    )
    median, slowest = np.quantile([receipts[name] - starts[name] for name in starts], [0.5, 0.99])
    print(f"One upload: median {median:.1f} s, 99th percentile {slowest:.1f} s")
    print_phase("Uploads", start, receipts, groups)
    entries = [entry for entry in logs if start <= entry["time"] <= published + 1]
    for entry in entries:
        if "task_end_times" in entry:
            print_phase("Tasks, from the last receipt", sealed, entry["task_end_times"], groups)
    print_usage("nodes from the last receipt to publication", groups["nodes"], sealed, published)
    print_phase("Downloads", published, downloads, groups)
    for entry in [entry for entry in entries if not entry.get("event", "").startswith(("upload", "alert"))]:
        print(f"  {entry['time'] - sealed:+.1f} s {entry['node']}: {entry['message']}")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.round.phases", description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--federation", help="default: all")
    options = parser.parse_args()
    groups: dict[str, dict[str, list[Record]]] = {"nodes": {}, "member machines": {}}
    rounds: defaultdict[tuple[str, int], dict[str, Record]] = defaultdict(dict)
    logs = []
    for machine in sorted(path for path in options.directory.iterdir() if path.is_dir()):
        group = groups["nodes" if (machine / "node.log").exists() else "member machines"]
        group[machine.name] = read_records(machine / "utilization.jsonl")
        for entry in read_records(machine / "node.log"):
            if "node" in entry:  # etcd writes its own JSON lines to the same file.
                logs.append(entry | {"time": datetime.fromisoformat(entry["time"]).timestamp()})
        for timeline in read_records(machine / "timeline.jsonl"):
            rounds[timeline["federation"], timeline["round"]][machine.name] = timeline
    logs.sort(key=lambda entry: entry["time"])
    for (federation, round_number), timelines in rounds.items():
        if options.federation in (None, federation):
            print(f"\n{federation}, round {round_number}: ", end="")
            print_round(timelines, logs, groups)


if __name__ == "__main__":
    main()
