"""The cluster's feature version: behaviour that nodes of an earlier release would break waits for it."""

from collections.abc import Iterable

from fedmerge.errors import ConflictError
from fedmerge.membership.records import NodeRecord

# A release increments it for such behaviour. Nodes without the field, up to commit 0314fa8, have version 0.
FEATURE_VERSION = 1


def is_upgraded(nodes: Iterable[NodeRecord], feature_version: int = 1) -> bool:
    """Return whether each node has ``feature_version`` or a later one, unless it is retired or never ran."""
    return all(node.feature_version >= feature_version for node in nodes if node.may_have_replicas)


def require_upgraded(nodes: Iterable[NodeRecord], feature: str, feature_version: int = 1) -> None:
    """Refuse a request that needs ``feature``, and name the nodes that lack it."""
    if names := [node.name for node in nodes if not is_upgraded([node], feature_version)]:
        message = f"The release on {', '.join(names)} does not support {feature}. Upgrade all nodes first."
        raise ConflictError("upgrade_incomplete", message)
