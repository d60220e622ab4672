"""Run benchmarks.round with the given arguments, and print the cores in use by role, every 2 s of the round.

See journal/design/transfer-limits.md.
"""

import json
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress

import psutil

INTERVAL_SECONDS = 2
MAX_ROW_COUNT = 26


def find_role(process, roles):
    command = " ".join(process.cmdline())
    if "etcd" in process.name():
        return "etcd"
    if roles.get(process.ppid()) in ("node", "task"):
        return "task"
    return "member" if "forkserver" in command else "node" if "node.toml" in command else None


def read_cpu_seconds(process, role):
    """Return the seconds by column. A node's main thread is its event loop."""
    seconds = sum(process.cpu_times()[:2])
    if role != "node":
        return {role: seconds}
    loop_seconds = next(sum(thread[1:]) for thread in process.threads() if thread.id == process.pid)
    return {f"loop{process.pid}": loop_seconds, "thread": seconds - loop_seconds}


def main():
    command = [sys.executable, "-m", "benchmarks.round", "--json", *sys.argv[1:]]
    benchmark = psutil.Popen(command, stdout=subprocess.PIPE)
    roles, previous_seconds, rows, loop_names = {}, Counter(), [], set()
    previous_time, previous_bytes = time.monotonic(), psutil.disk_io_counters().write_bytes
    while benchmark.poll() is None:
        time.sleep(INTERVAL_SECONDS)
        row = Counter()
        with suppress(psutil.Error):
            for process in benchmark.children(recursive=True):
                with suppress(psutil.Error):
                    role = roles[process.pid] = roles.get(process.pid) or find_role(process, roles)
                    for name, seconds in read_cpu_seconds(process, role).items():
                        row[name] += seconds - previous_seconds[process.pid, name]
                        previous_seconds[process.pid, name] = seconds
        now, written_bytes, cpu = (
            time.monotonic(),
            psutil.disk_io_counters().write_bytes,
            psutil.cpu_times_percent(),
        )
        loop_names |= {name for name in row if str(name).startswith("loop")}
        cores = [
            row[name] / (now - previous_time)
            for name in (*sorted(loop_names), "thread", "task", "member", "etcd")
        ]
        disk_rate = (written_bytes - previous_bytes) / (now - previous_time) / 1e6
        if any(row[name] for name in loop_names):
            rows.append(" ".join([*(f"{value:.1f}" for value in cores), f"{disk_rate:.0f} {cpu.system:.0f}"]))
        previous_time, previous_bytes = now, written_bytes
    print("loops, threads, tasks, members, etcd, disk MB/s, system %", *rows[-MAX_ROW_COUNT:], sep="\n")
    figures = json.loads(benchmark.stdout.readlines()[-1])
    print(
        *(f"{name.replace('_seconds', '')}={value}" for name, value in figures.items() if "seconds" in name)
    )


if __name__ == "__main__":
    main()
