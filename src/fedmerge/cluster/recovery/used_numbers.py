"""Records a restore's version numbers at its source, which is all that a later restore is certain to have.

Without a commit log, a later restore with a clock that is behind could otherwise choose the same numbers.
"""

import logging
from abc import ABC, abstractmethod
from pathlib import Path

from fedmerge.archive.files import Archive
from fedmerge.errors import FedmergeError
from fedmerge.formats.files import write_file_durably
from fedmerge.formats.schema import StoredRecord
from fedmerge.rounds.recovery.continuation import UsedNumber

logger = logging.getLogger(__name__)

_ARCHIVE_FILE_NAME = "restores"


class _UsedNumbers(StoredRecord):
    by_federation_id: dict[str, UsedNumber]


class UsedNumberFile(ABC):
    """A source can be read-only, and a restore must work without this file, so no method raises."""

    async def read_numbers(self) -> dict[str, UsedNumber]:
        try:
            content = await self._read_content()
            document = _UsedNumbers.parse_document(content, "invalid_backup", "The file", is_stored=True)
        except (FedmergeError, OSError):
            return {}
        return document.by_federation_id

    async def add_numbers(self, numbers: dict[str, UsedNumber]) -> None:
        document = _UsedNumbers(by_federation_id=await self.read_numbers() | numbers)
        try:
            await self._write_content(document.model_dump_json().encode())
        except (FedmergeError, OSError) as error:
            logger.warning("The restore cannot record its version numbers at its source: %s", error)

    @abstractmethod
    async def _read_content(self) -> bytes: ...

    @abstractmethod
    async def _write_content(self, content: bytes) -> None: ...


class BackupNumberFile(UsedNumberFile):
    def __init__(self, backup_path: Path) -> None:
        self._path = Path(f"{backup_path}.restores")

    async def _read_content(self) -> bytes:
        return self._path.read_bytes()

    async def _write_content(self, content: bytes) -> None:
        write_file_durably(self._path, content)


class ArchiveNumberFile(UsedNumberFile):
    def __init__(self, archive: Archive) -> None:
        self._archive = archive

    async def _read_content(self) -> bytes:
        return await self._archive.read_file(_ARCHIVE_FILE_NAME)

    async def _write_content(self, content: bytes) -> None:
        await self._archive.write_file(_ARCHIVE_FILE_NAME, content)
