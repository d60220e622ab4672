"""How many bytes of each task's chunks a node would have to fetch.

Tasks with equal chunks share one sum, which follows each change. So a scheduling decision takes no longer
with 1,000 inputs than with ten.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple

REQUEST_OVERHEAD_BYTES = 300_000  # A fetch occupies two event loops for about as long as this many bytes.
_VERIFICATION_DIVISOR = 100  # Verifying a local chunk is this many times as fast as fetching it.


class Chunk(NamedTuple):
    identity: Hashable
    size: int


@dataclass
class ChunkGroup:
    """The chunks of one or more tasks. ``openers`` are the nodes on which such a task has started."""

    chunks: tuple[Chunk, ...]
    total_bytes: int
    local_bytes: defaultdict[str, int] = field(default_factory=lambda: defaultdict(int))
    openers: set[str] = field(default_factory=set)


class ChunkLocations:
    def __init__(self, holders: Mapping[Any, Iterable[str]]) -> None:
        # Per chunk and holder, whether a task has opened it there.
        self._holders = {identity: dict.fromkeys(names, False) for identity, names in holders.items()}
        self._groups: dict[tuple[Chunk, ...], ChunkGroup] = {}
        self._groups_by_task: dict[str, ChunkGroup] = {}
        self._memberships: defaultdict[Hashable, list[tuple[ChunkGroup, int]]] = defaultdict(list)

    def get_group(self, task_key: str, chunks: Iterable[Chunk]) -> ChunkGroup:
        """Only the first call for ``task_key`` iterates over ``chunks``."""
        if task_key not in self._groups_by_task:
            chunks = tuple(chunks)
            self._groups_by_task[task_key] = self._groups.get(chunks) or self._add_group(chunks)
        return self._groups_by_task[task_key]

    def replace_holders(self, holders: Mapping[Any, Iterable[str]]) -> None:
        for identity, names in holders.items():
            previous = self._holders.get(identity, {})
            self._set_holders(identity, {name: previous.get(name, False) for name in names})

    def open_group(self, group: ChunkGroup, name: str) -> None:
        """Record that node ``name`` reads the chunks. It caches those that it fetches."""
        if name not in group.openers:
            group.openers.add(name)
            for identity, _ in group.chunks:
                if not self._holders[identity].get(name):
                    self._set_holders(identity, self._holders[identity] | {name: True})

    def _add_group(self, chunks: tuple[Chunk, ...]) -> ChunkGroup:
        group = ChunkGroup(chunks, sum(chunk.size + REQUEST_OVERHEAD_BYTES for chunk in chunks))
        for identity, size in chunks:
            self._memberships[identity].append((group, size))
            for name, is_open in self._holders[identity].items():
                group.local_bytes[name] += _compute_saved_bytes(size, is_open)
        self._groups[chunks] = group
        return group

    def _set_holders(self, identity: Hashable, holders: dict[str, bool]) -> None:
        previous, self._holders[identity] = self._holders.get(identity, {}), holders
        removed, added = previous.items() - holders.items(), holders.items() - previous.items()
        for sign, changes in ((-1, removed), (1, added)):
            for name, is_open in changes:
                for group, size in self._memberships[identity]:
                    group.local_bytes[name] += sign * _compute_saved_bytes(size, is_open)


def _compute_saved_bytes(size: int, is_open: bool) -> int:
    return size - (0 if is_open else size // _VERIFICATION_DIVISOR) + REQUEST_OVERHEAD_BYTES
