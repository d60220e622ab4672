"""The interface of the metadata store.

Commits and confirmed reads are linearizable. Other reads rely on etcd for that, and some of its releases fail
after a process pause. But no read is older than an earlier result of the same store object, so one confirmed
read makes the following reads current too.

The store has one revision counter, which increases with every write. A lost race is a
return value (``commit`` returns ``None``); an unreachable store is an ``UnavailableError``.
"""

import asyncio
import sys
from abc import ABC, abstractmethod
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

from fedmerge.errors import LimitExceededError, UnavailableError

MAX_TRANSACTION_OPERATIONS = 1024
MAX_TRANSACTION_BYTES = 4 * 2**20
CRITICAL_USAGE_FRACTION = 0.95  # Above this fraction of its quota, a store that has stopped stays stopped.


class OutcomeUnknownError(UnavailableError):
    """A transaction may have been applied, may never be, or may still be applied later.

    Read the state again and retry with guards: they let at most one of the attempts take effect.
    """

    def __init__(self, message: str) -> None:
        super().__init__("outcome_unknown", message)


@dataclass(frozen=True, slots=True)
class Entry:
    """A key and its value. ``revision`` is that of the transaction that last wrote the key."""

    key: str
    value: bytes
    revision: int


@dataclass(frozen=True, slots=True)
class Listing:
    """Entries sorted by key, as they all were at the store's ``revision``."""

    entries: tuple[Entry, ...]
    revision: int


@dataclass(frozen=True, slots=True)
class Changes:
    """The keys that changed up to ``revision``, each with its last entry, or ``None`` if it was deleted."""

    entries: dict[str, Entry | None]
    revision: int


@dataclass(frozen=True, slots=True)
class KeyUnchanged:
    """Holds if ``key`` was last written at ``revision``. Revision 0 means that the key is absent."""

    key: str
    revision: int


@dataclass(frozen=True, slots=True)
class ValueEquals:
    """Holds if ``key`` exists and has ``value``, which must be a marker: a record may have a checksum."""

    key: str
    value: bytes


@dataclass(frozen=True, slots=True)
class PrefixUnchanged:
    """Holds if no existing key under ``prefix`` was created or overwritten after ``revision``.

    etcd cannot compare deleted keys, so a deletion does not break this guard. Where a removal must be
    detected, overwrite the key instead.
    """

    prefix: str
    revision: int


@dataclass(frozen=True, slots=True)
class Put:
    key: str
    value: bytes


@dataclass(frozen=True, slots=True)
class Delete:
    key: str


Guard = KeyUnchanged | ValueEquals | PrefixUnchanged
Write = Put | Delete


class MetadataStore(ABC):
    async def get(self, key: str) -> Entry | None:
        return (await self.get_many([key]))[0]

    @abstractmethod
    async def get_many(self, keys: Sequence[str]) -> list[Entry | None]:
        """Read up to ``MAX_TRANSACTION_OPERATIONS`` keys at one revision, in the order of ``keys``."""

    async def get_confirmed(self, key: str) -> Entry | None:
        return (await self.get_many_confirmed([key]))[0]

    async def get_many_confirmed(self, keys: Sequence[str]) -> list[Entry | None]:
        """Like ``get_many``, but ordered by the mechanism that orders commits. It can cost as much as one."""
        return await self.get_many(keys)

    @abstractmethod
    async def list_prefix(self, prefix: str, *, after_revision: int = 0) -> Listing:
        """Read, at one revision, every key under ``prefix`` that was written after ``after_revision``."""

    @abstractmethod
    async def read_changes(self, after_revision: int, min_revision: int = 0) -> Changes | None:
        """Return the changes after ``after_revision``, or ``None`` if the store no longer has them all.

        They reach ``min_revision``, which must exist, and every earlier result of this object.
        Calls must not overlap.
        """

    @abstractmethod
    async def list_all(self, after_revision: int) -> Listing:
        """Read every key at one revision. Entries not written after ``after_revision`` have empty values."""

    async def read_size_bytes(self) -> int | None:
        """Return the size to which the store's quota applies, or ``None`` if it has no quota."""
        return None

    async def bind_to_history(self) -> None:
        """Make every later call fail once the store has lost commits, in a restore or a forced quorum.

        Call it before caching anything. Only a replicated store can be replaced under a running client.
        """
        return

    def get_history_id(self) -> str:
        """Return the hexadecimal id of the history to which this object is bound."""
        return "0"

    async def wait_for_new_history(self) -> None:
        """Return once another history has replaced the bound one, and nodes may serve from it."""
        await asyncio.Event().wait()

    async def commit(self, guards: Sequence[Guard], writes: Sequence[Write]) -> int | None:
        """Apply ``writes`` atomically and durably if all ``guards`` hold.

        Returns the revision of the written keys, or ``None`` if a guard failed. Raises
        ``OutcomeUnknownError``, or a plain ``UnavailableError`` if the transaction was certainly not applied.
        """
        _check_transaction(guards, writes)
        return await self._commit(guards, writes)

    @abstractmethod
    async def _commit(self, guards: Sequence[Guard], writes: Sequence[Write]) -> int | None: ...

    @abstractmethod
    async def close(self) -> None: ...

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()


def compute_prefix_end(prefix: str) -> str:
    """Return the smallest string that sorts after every key under ``prefix``."""
    return prefix[:-1] + chr(ord(prefix[-1]) + 1) if prefix else chr(sys.maxunicode)


def count_written_bytes(writes: Sequence[Write]) -> int:
    return sum(len(write.key) + len(write.value) for write in writes if isinstance(write, Put))


def _check_transaction(guards: Sequence[Guard], writes: Sequence[Write]) -> None:
    if len({write.key for write in writes}) != len(writes):
        raise ValueError("writes contains the same key twice")
    operation_count = max(len(guards), len(writes))
    byte_count = count_written_bytes(writes)
    if operation_count > MAX_TRANSACTION_OPERATIONS or byte_count > MAX_TRANSACTION_BYTES:
        raise LimitExceededError(
            "transaction_too_large",
            f"The metadata transaction has {operation_count} operations and {byte_count} bytes; "
            f"the limits are {MAX_TRANSACTION_OPERATIONS} and {MAX_TRANSACTION_BYTES}.",
        )
