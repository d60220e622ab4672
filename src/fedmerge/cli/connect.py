"""Clients for commands. The SDK is imported on first use, so that ``--help`` does not load it."""

from pathlib import Path
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from fedmerge.client import Client, OperatorClient

# A person is waiting, so a command reports an unreachable cluster sooner than the SDK does.
_RETRY_TIMEOUT_SECONDS = 20.0


def create_client(config: Path, federation: str | None = None) -> "Client":
    from fedmerge.client import Client

    return Client(config, federation, retry_timeout_seconds=_RETRY_TIMEOUT_SECONDS)


def create_operator_client(config: Path, federation: str | None = None) -> "OperatorClient":
    from fedmerge.client import OperatorClient

    return OperatorClient(config, federation, retry_timeout_seconds=_RETRY_TIMEOUT_SECONDS)


def delete_permits(config_path: Path) -> None:
    """The cluster has answered, so the bundles beside ``operator.toml`` must not create another."""
    from fedmerge.cluster.provisioning import ClusterDirectory

    ClusterDirectory(config_path.resolve().parent).delete_permits()
