"""The cluster's feature version: behaviour that nodes of an earlier release would break waits for it.

It is the lowest feature version of the nodes. ``node.migrations`` converts stored data after it has risen.
"""

from collections.abc import Iterable

from fedmerge.errors import ConflictError
from fedmerge.membership.records import NodeRecord

# A release increments it for such behaviour. Nodes without the field, up to release 0.3.0, have version 0.
# Release 0.4.0 has version 1.
FEATURE_VERSION = 2

_ALGORITHMS_OF_FEATURE_VERSION_0 = (1, 2, 3)


def get_feature_version(nodes: Iterable[NodeRecord]) -> int:
    """Return the version that each node has, unless it is retired or never ran."""
    return min([FEATURE_VERSION, *(_get_node_version(node) for node in nodes if node.may_have_replicas)])


def is_upgraded(nodes: Iterable[NodeRecord], feature_version: int = 1) -> bool:
    return get_feature_version(nodes) >= feature_version


def require_upgraded(nodes: Iterable[NodeRecord], feature: str, feature_version: int = 1) -> None:
    """Refuse a request that needs ``feature``, and name the nodes that lack it."""
    if names := [node.name for node in nodes if not is_upgraded([node], feature_version)]:
        message = f"The release on {', '.join(names)} does not support {feature}. Upgrade all nodes first."
        raise ConflictError("upgrade_incomplete", message)


def _get_node_version(node: NodeRecord) -> int:
    """A node that returns to feature version 0 keeps the unknown field, but overwrites its algorithm."""
    return 0 if node.algorithm_version in _ALGORITHMS_OF_FEATURE_VERSION_0 else node.feature_version
