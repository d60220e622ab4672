"""The encrypted files of an archive: ``identity``, ``log/SEGMENT`` and ``objects/OBJECT_ID/CHUNK_INDEX``.

A chunk of an offloaded model or side output has a second file, ``CHUNK_INDEX.copy``.

A file is a format byte, a random nonce and its AES-GCM ciphertext. Its name is authenticated too, so no file
can stand in for another.
"""

import asyncio
import errno
import os
import re
import threading
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator
from itertools import islice
from pathlib import Path
from typing import NamedTuple, TypeVar
from urllib.parse import unquote

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from fedmerge.archive.backend import THREAD_COUNT, Backend, DirectoryBackend
from fedmerge.concurrency import BoundedThreadPool
from fedmerge.errors import FedmergeError, IntegrityError, NotFoundError, UnavailableError
from fedmerge.formats.schema import StoredRecord
from fedmerge.metadata.batching import ReadBatcher
from fedmerge.metadata.snapshots import Epoch
from fedmerge.protocol.archive_messages import ArchiveSettings

_Result = TypeVar("_Result")

OBJECT_DIRECTORY = "objects"
_OBJECT_ID_PATTERN = re.compile(r"[0-9a-f]{32}")  # A file server can add entries of its own.
_COPY_SUFFIX = ".copy"
_IDENTITY_NAME = "identity"
_FORMAT_BYTE = b"\x01"
_HEADER_BYTES = 13
_READ_ATTEMPT_COUNT = 2  # The first error can belong to an outage that has just ended.
_FILE_ERROR_NUMBERS = frozenset(
    number
    for number, name in errno.errorcode.items()  # Not every platform defines each name.
    if name in ("EIO", "EBADMSG", "EUCLEAN", "ELOOP", "EISDIR")
)
"""These can describe one file's stored state. Any other error describes a server, a link or this process."""
_TIMEOUT_SECONDS = 300.0  # For a mount that hangs. The S3 client has shorter timeouts.


class Identity(StoredRecord):
    """``epoch`` is that of the cluster that was last configured to write. Earlier ones stop writing."""

    archive_id: str
    epoch: Epoch


def is_object_id(name: str) -> bool:
    return _OBJECT_ID_PATTERN.fullmatch(name) is not None


def format_chunk_name(object_id: str, index: int, is_copy: bool = False) -> str:
    return f"{OBJECT_DIRECTORY}/{object_id}/{index}{_COPY_SUFFIX if is_copy else ''}"


async def read_any_copy(read_file: Callable[[str], Awaitable[_Result]], names: Iterable[str]) -> _Result:
    """Return the result for the first of ``names`` that ``read_file`` can read.

    If all fail, an ``UnavailableError`` takes precedence, because that copy can be intact.
    """
    errors: list[FedmergeError] = []
    for name in names:
        try:
            return await read_file(name)
        except (IntegrityError, NotFoundError, UnavailableError) as error:
            if isinstance(error.__cause__, TimeoutError):  # Each further read would block another thread.
                raise
            errors.append(error)
    raise next((error for error in errors if isinstance(error, UnavailableError)), errors[0])


class ChunkListing(NamedTuple):
    paths: frozenset[str]

    def list_absent_indices(self, object_id: str, chunk_count: int) -> tuple[int, ...]:
        """Return the chunks that have neither file."""
        paths = ((index, f"{object_id}/{index}") for index in range(chunk_count))
        return tuple(index for index, path in paths if self.paths.isdisjoint((path, path + _COPY_SUFFIX)))


class Archive:
    """Has its own threads, so that a server or a mount that hangs blocks nothing else."""

    def __init__(self, settings: ArchiveSettings) -> None:
        self.settings = settings
        self._cipher = AESGCM(bytes.fromhex(settings.key))
        self._created_backend: Backend | None = None
        self._backend_lock = threading.Lock()
        self._threads = BoundedThreadPool(THREAD_COUNT, "archive")
        self._identity_batcher = ReadBatcher[None, Identity](lambda _: self.read_identity())

    def close(self) -> None:
        self._threads.close()

    async def prepare_location(self) -> None:
        await self._run_call(lambda: self._backend.prepare_location())

    async def read_identity(self) -> Identity:
        return Identity.decode_stored(await self.read_file(_IDENTITY_NAME))

    async def write_identity(self, identity: Identity) -> None:
        await self.write_file(_IDENTITY_NAME, identity.model_dump_json().encode())

    async def check_identity(self, expected: Identity) -> None:
        """Raise if the directory is not mounted, or if another cluster has taken over the archive."""
        if await self._identity_batcher.submit_request(None) != expected:
            message = f"Another cluster now writes to the archive {self.settings.url}."
            raise UnavailableError("archive_unavailable", message)

    async def write_file(self, name: str, content: bytes | memoryview) -> None:
        """A chunk below an empty mount point would count as archived, and no erasure would reach it."""

        def check_volume() -> None:
            if name.startswith(f"{OBJECT_DIRECTORY}/") and not self._backend.is_mounted(_IDENTITY_NAME):
                raise OSError(f"it has no file {_IDENTITY_NAME}")

        def encrypt_and_write() -> None:
            nonce = os.urandom(_HEADER_BYTES - 1)
            ciphertext = self._cipher.encrypt(nonce, content, _FORMAT_BYTE + name.encode())
            check_volume()
            # Unlike ``+``, ``join`` releases the GIL for the copy.
            self._backend.write_file(name, b"".join((_FORMAT_BYTE, nonce, ciphertext)))
            check_volume()

        await self._run_call(encrypt_and_write)

    async def read_file(self, name: str) -> bytes:
        def read_and_decrypt() -> bytes:
            try:
                content = memoryview(self._backend.read_file(name))
                associated_data = bytes(content[:1]) + name.encode()
                return self._cipher.decrypt(
                    content[1:_HEADER_BYTES], content[_HEADER_BYTES:], associated_data
                )
            except FileNotFoundError:
                message = f"The archive {self.settings.url} has no file {name}."
                raise NotFoundError("archive_file_missing", message) from None
            except (InvalidTag, ValueError):
                message = (
                    f"The file {name} of the archive {self.settings.url} is damaged, or has another key."
                )
                raise IntegrityError("archive_corrupt", message) from None

        return await self._run_call(read_and_decrypt, f"The file {name} of the archive")

    async def read_file_or_detect_damage(self, name: str) -> bytes:
        """Like ``read_file``, but raise ``IntegrityError`` for a repeated file error outside an outage.

        A checksumming file system or a bad sector reports damage as an ``OSError``. Of the S3 errors, only a
        truncated body has an ``errno``: a server that throttles or fails some requests can have intact files.
        The errors must be equal, because an unreliable link truncates each response at another offset.
        An unreachable storage node of the server also truncates at a constant offset, so no S3 error counts
        for a metadata file: a restore would omit all later changes.
        """
        if self.settings.s3 and not name.startswith(f"{OBJECT_DIRECTORY}/"):
            return await self.read_file(name)
        messages: set[str] = set()
        for _ in range(_READ_ATTEMPT_COUNT):
            try:
                return await self.read_file(name)
            except UnavailableError as error:
                cause = error.__cause__
                is_file_error = isinstance(cause, OSError) and cause.errno in _FILE_ERROR_NUMBERS
                messages.add(error.message)
                if not is_file_error or len(messages) > 1 or not await self._is_identity_readable():
                    raise
        message = f"The file {name} of the archive {self.settings.url} is unreadable: {cause}"
        raise IntegrityError("archive_corrupt", message) from cause

    async def _is_identity_readable(self) -> bool:
        try:
            await self.read_identity()
        except FedmergeError:
            return False
        return True

    async def list_directory(self, name: str) -> list[str]:
        return await self._run_call(lambda: self._backend.list_directory(name))

    async def list_chunks(self) -> ChunkListing:
        """It takes one request per 1,000 chunks."""
        pages = self._run_steps(lambda: self._backend.list_tree(OBJECT_DIRECTORY, is_object_id))
        return ChunkListing(frozenset([path async for page in pages for path in page]))

    async def list_object_chunks(self, object_id: str) -> ChunkListing:
        names = await self.list_directory(f"{OBJECT_DIRECTORY}/{object_id}")
        return ChunkListing(frozenset(f"{object_id}/{name}" for name in names))

    async def list_object_ids(self) -> set[str]:
        return set(filter(is_object_id, await self.list_directory(OBJECT_DIRECTORY)))

    async def erase_old_versions(self, name: str, is_selected: Callable[[str], object]) -> None:
        """A bucket that has or had versioning keeps deleted files. ``is_selected`` gets names in ``name``."""
        async for _ in self._run_steps(lambda: self._backend.erase_old_versions(name, is_selected)):
            pass

    async def delete_file(self, name: str) -> None:
        await self._run_call(lambda: self._backend.delete_file(name))

    async def delete_object(self, object_id: str) -> None:
        await self._run_call(lambda: self._backend.delete_directory(f"{OBJECT_DIRECTORY}/{object_id}"))

    @property
    def _backend(self) -> Backend:
        with self._backend_lock:  # Otherwise each thread of a first burst would create an S3 client.
            self._created_backend = self._created_backend or self._create_backend()
            return self._created_backend

    def _create_backend(self) -> Backend:
        if self.settings.s3 is None:
            return DirectoryBackend(Path(unquote(self.settings.url.removeprefix("file://"))))
        from fedmerge.archive.s3 import S3Backend  # Only a node with such an archive loads boto3.

        return S3Backend(self.settings.url, self.settings.s3)

    async def _run_steps(self, create_iterator: Callable[[], Iterator[_Result]]) -> AsyncIterator[_Result]:
        """Apply the timeout to each item."""
        iterator = await self._run_call(create_iterator)
        while items := await self._run_call(lambda: list(islice(iterator, 1))):
            yield items[0]

    async def _run_call(self, function: Callable[[], _Result], subject: str = "The archive") -> _Result:
        try:
            return await asyncio.wait_for(self._threads.run_function(function), _TIMEOUT_SECONDS)
        except OSError as error:
            message = f"{subject} {self.settings.url} is not accessible: {str(error) or 'timeout'}"
            raise UnavailableError("archive_unavailable", message) from error
