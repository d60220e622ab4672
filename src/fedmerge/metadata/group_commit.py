"""Commits independent concurrent transactions as one. See journal/design/small-uploads.md.

A group has the guards and the writes of all its transactions. None of them guards on a key that an earlier
one writes, so the group's effect is that of committing them one after another.
"""

import asyncio
from collections.abc import Sequence
from dataclasses import dataclass, field

from fedmerge.metadata.store import (
    MAX_TRANSACTION_OPERATIONS,
    Guard,
    MetadataStore,
    PrefixUnchanged,
    Write,
    count_written_bytes,
)

_MAX_GROUP_BYTES = 2**20


@dataclass
class _Group:
    guards: set[Guard] = field(default_factory=set)
    writes: dict[str, Write] = field(default_factory=dict)
    byte_count: int = 0
    request: asyncio.Task[int | None] = field(init=False)

    def can_include(self, guards: Sequence[Guard], writes: Sequence[Write]) -> bool:
        return (
            max(len(self.guards) + len(guards), len(self.writes) + len(writes)) <= MAX_TRANSACTION_OPERATIONS
            and self.byte_count + count_written_bytes(writes) <= _MAX_GROUP_BYTES
            and not any(isinstance(guard, PrefixUnchanged) or guard.key in self.writes for guard in guards)
        )


class GroupCommitter:
    """Commits one group at a time. Transactions that arrive meanwhile form the next ones."""

    def __init__(self, store: MetadataStore) -> None:
        self._store = store
        self._lock = asyncio.Lock()
        self._open_group: _Group | None = None

    async def commit_in_group(self, guards: Sequence[Guard], writes: Sequence[Write]) -> int | None:
        """Like ``MetadataStore.commit``, but the guard that failed may be another transaction's."""
        group = self._open_group
        if group is None or not group.can_include(guards, writes):
            group = self._open_group = _Group()
            group.request = asyncio.create_task(self._commit_group(group))
        group.guards.update(guards)
        group.writes.update((write.key, write) for write in writes)
        group.byte_count += count_written_bytes(writes)
        return await asyncio.shield(group.request)

    async def _commit_group(self, group: _Group) -> int | None:
        async with self._lock:
            if self._open_group is group:
                self._open_group = None
            return await self._store.commit(list(group.guards), list(group.writes.values()))
