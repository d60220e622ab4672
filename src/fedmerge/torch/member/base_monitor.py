"""Tells a member during training that its update can no longer be merged."""

import logging
import threading
import time

from fedmerge.client import Client, Version
from fedmerge.client.versions import is_base_undone, resolve_base_number
from fedmerge.errors import FedmergeError, UploadRejectedError

logger = logging.getLogger("fedmerge")

POLL_INTERVAL_SECONDS = 15.0


class BaseMonitor:
    """Polls the status of ``base`` only while ``check_base`` is being called, so it needs no shutdown.

    ``has_newer_version`` is the result of the last poll. Without ``ends_training``, no call raises.
    """

    def __init__(self, client: Client, base: Version, ends_training: bool = True) -> None:
        self._ends_training = ends_training
        self.has_newer_version = False
        self._client, self._number, self._digest = client, base.number, base.model_digest
        self._next_poll_time = time.monotonic() + POLL_INTERVAL_SECONDS
        self._thread: threading.Thread | None = None
        self._is_undone = False

    def check_base(self) -> None:
        """Raise ``UploadRejectedError`` if an earlier poll found the base undone. It never blocks."""
        if self._is_undone and self._ends_training:
            raise UploadRejectedError(
                "base_version_too_old",
                f"Version {self._number}, the base of this training, was withdrawn or lost, so the update "
                "cannot be merged. Call start_round to train from the latest version.",
            )
        if time.monotonic() >= self._next_poll_time and not (self._thread and self._thread.is_alive()):
            self._next_poll_time = time.monotonic() + POLL_INTERVAL_SECONDS
            self._thread = threading.Thread(target=self._poll_status, name="fedmerge-base", daemon=True)
            self._thread.start()

    def _poll_status(self) -> None:
        try:
            versions = self._client.list_versions()
            number = resolve_base_number(versions, self._number, self._digest)
            self._is_undone = is_base_undone(versions, number)
            self.has_newer_version = not self._is_undone and any(item.version > number for item in versions)
        except FedmergeError as error:  # Training needs no connection.
            logger.debug("The status of version %d is unknown: %s", self._number, error)
