"""Whether the machine has rebooted since the node last confirmed its clock."""

from contextlib import suppress
from pathlib import Path

BOOT_RECORD_NAME = "boot-id"
_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


class BootRecord:
    """A machine without a hardware clock boots with the time of its shutdown, as if no time had passed.

    Without a boot id or a readable record, ``has_rebooted`` is false.
    """

    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / BOOT_RECORD_NAME
        self.has_rebooted = False
        with suppress(OSError):
            if self._path.exists():
                self.has_rebooted = self._path.read_bytes() != _BOOT_ID_PATH.read_bytes()
            else:
                self._path.write_bytes(_BOOT_ID_PATH.read_bytes())

    def record_confirmation(self) -> None:
        if self.has_rebooted:
            self.has_rebooted = False
            with suppress(OSError):
                self._path.write_bytes(_BOOT_ID_PATH.read_bytes())
