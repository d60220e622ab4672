"""A cluster that merges with algorithm 2."""

import sys

from tests.support.cluster import FaultCluster

_PROGRAM = """
import sys
from fedmerge import cli
from fedmerge.node import context
context.NEWEST_ALGORITHM_VERSION = 2
cli.main(sys.argv[1:])
"""


class Algorithm2Cluster(FaultCluster):
    """Its nodes report algorithm 2 as their newest, as one node does until an upgrade is complete."""

    program = _PROGRAM

    def add_node(self, config_path):
        node = super().add_node(config_path)
        node.command[: node.command.index("node")] = [sys.executable, "-c", self.program]
        return node
