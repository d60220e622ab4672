"""Runs the merge's task graph across the nodes.

The coordinator of a job keeps one streaming request open to each worker, itself included. Tasks go down
that channel and completions come back. Small results travel with them; large ones stay on the worker
until a peer fetches them. Nothing here is durable: a lost result is computed again.
"""

from fedmerge.node.executor.coordinator import ClusterExecutor, MergeOutput
from fedmerge.node.executor.job import JobInput, MergeJob

__all__ = ["ClusterExecutor", "JobInput", "MergeJob", "MergeOutput"]
