"""Nodes on one machine share the kernel cache, but never wait for each other."""

import subprocess
import sys

from tests.support.federations import start_federation

STALLED_FORK_SERVER = """
import sys
from fedmerge.node.executor import task_process

def stall_compilation():
    print("compiling", flush=True)
    sys.exit(len(sys.stdin.read()))

task_process.compilation.compile_kernels = stall_compilation
task_process.run_fork_server()
"""


def test_round_publishes_while_another_node_is_paused_in_its_compilation(start_cluster, tmp_path):
    command = [sys.executable, "-c", STALLED_FORK_SERVER]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"compiling\n"
        assert start_federation(start_cluster(), tmp_path).run_round().number == 1
