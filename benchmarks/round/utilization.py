"""Print this machine's resource counters as JSON lines until it is stopped. ``phases.py`` evaluates them.

python -m benchmarks.round.utilization [--node-pid PID] > MACHINE.utilization.jsonl
"""

import argparse
import json
import time
from contextlib import suppress

import psutil

SAMPLE_INTERVAL_SECONDS = 0.2


def read_counters(node: psutil.Process | None) -> dict[str, float]:
    """All but ``time`` and ``memory_bytes`` are cumulative. ``cpu_seconds`` is the mean of the cores."""
    cpu, memory = psutil.cpu_times(), psutil.virtual_memory()
    links = [link for name, link in psutil.net_io_counters(pernic=True).items() if name != "lo"]
    counters = {
        "time": time.time(),
        "cpu_seconds": (cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq) / psutil.cpu_count(),
        "stolen_seconds": cpu.steal / psutil.cpu_count(),
        # A tunnel's traffic also passes the physical interface, so a sum would count it twice.
        "sent_bytes": max(link.bytes_sent for link in links),
        "received_bytes": max(link.bytes_recv for link in links),
        "disk_seconds": max(disk.busy_time for disk in psutil.disk_io_counters(perdisk=True).values()) / 1000,
        "memory_bytes": memory.total - memory.available,
    }
    if node is not None:
        with suppress(psutil.NoSuchProcess):
            main_thread = node.threads()[0]
            counters["loop_seconds"] = main_thread.user_time + main_thread.system_time
    return counters


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.round.utilization", description=__doc__)
    parser.add_argument("--node-pid", type=int, help="also record the CPU time of this node's event loop")
    node_pid = parser.parse_args().node_pid
    node = psutil.Process(node_pid) if node_pid else None
    while True:
        print(json.dumps(read_counters(node)), flush=True)
        time.sleep(SAMPLE_INTERVAL_SECONDS)


if __name__ == "__main__":
    main()
