"""The files with which ``cluster init`` lets its first voters create a cluster, once. See ``creation``."""

import os
from pathlib import Path

from fedmerge.formats.files import sync_directory, write_file_durably
from fedmerge.node.config import EtcdConfig, NodeConfig

_PERMIT_TEXT = b"This file lets the node create an empty cluster once. The node deletes it. Keep no copy.\n"


def write_permit(config: NodeConfig) -> None:
    write_file_durably(_get_permit_path(config), _PERMIT_TEXT)


def has_permit(config: NodeConfig) -> bool:
    """A permit that the node cannot delete does not count."""
    path = _get_permit_path(config)
    return os.path.exists(path) and os.access(path.parent, os.W_OK)


def delete_permit(config: NodeConfig) -> None:
    if isinstance(config.metadata, EtcdConfig) and has_permit(config):
        path = _get_permit_path(config)
        path.unlink(missing_ok=True)
        sync_directory(path.parent)


def mark_founder(config: NodeConfig) -> None:
    write_file_durably(_get_founder_path(config), b"")


def unmark_founder(config: NodeConfig) -> None:
    _get_founder_path(config).unlink(missing_ok=True)


def may_initialize_store(config: NodeConfig) -> bool:
    """Return False unless the node created etcd with its permit: any other empty store awaits a restore."""
    return not isinstance(config.metadata, EtcdConfig) or _get_founder_path(config).exists()


def _get_permit_path(config: NodeConfig) -> Path:
    assert isinstance(config.metadata, EtcdConfig)
    return config.metadata.permit_file


def _get_founder_path(config: NodeConfig) -> Path:
    return config.data_directory / "etcd-founder"
