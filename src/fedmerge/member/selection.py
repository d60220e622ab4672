"""Keeps the selection of a version valid while reports, the operator and retention change the versions."""

import logging
from collections.abc import Callable
from typing import TypeVar

from fedmerge.client import Client, Version
from fedmerge.errors import ConflictError, FedmergeError

logger = logging.getLogger("fedmerge")

Result = TypeVar("Result")

_STALE_SELECTION_CODES = ("no_refitted_classifier", "version_removed", "version_withdrawn")
_MAX_SELECTION_COUNT = 5


def fetch_current_version(client: Client, version: Version | int) -> Version:
    """Return the model that ``version`` names, refitted or as published, with its current status."""
    is_refitted = isinstance(version, Version) and version.is_refitted
    return client.get_refitted_version(version) if is_refitted else client.get_version(version)


def fetch_deployable_version(client: Client, version: Version | int) -> Version:
    """Like ``fetch_current_version``, but refuse a withdrawn version."""
    if (current := fetch_current_version(client, version)).status == "withdrawn":
        raise ConflictError("version_withdrawn", f"Version {current.number} is withdrawn; deploy another.")
    return current


def repeat_stale_selection(select_and_use: Callable[[], Result]) -> Result:
    """Repeat ``select_and_use`` if a version that it selected is withdrawn or removed before it returns."""
    for _ in range(_MAX_SELECTION_COUNT - 1):
        try:
            return select_and_use()
        except FedmergeError as error:
            if error.code not in _STALE_SELECTION_CODES:
                raise
            logger.info("Selecting the version again: %s", error)
    return select_and_use()
