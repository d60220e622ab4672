"""How many logs must have a commit before a node confirms it, and so how many a recovery may lack."""

from collections.abc import Iterable

from fedmerge.membership.records import NodeRecord
from fedmerge.node.config import NodeConfig, SqliteConfig


def get_required_log_count(config: NodeConfig, nodes: Iterable[NodeRecord]) -> int:
    """Return 2 where etcd's quorum implies two running nodes, so that the log costs no availability.

    One node can serve alone on SQLite, and after a forced quorum until a second one has started.
    """
    started_count = sum(node.may_have_replicas and not node.is_restored for node in nodes)
    return 1 if isinstance(config.metadata, SqliteConfig) or started_count < 2 else 2
