"""Orders a node's replica writes against the deletion of objects and the release of surplus replicas."""

import threading
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Set
from contextlib import contextmanager


class WriteRegistry:
    """Every method is safe to call from several threads. Names are those of replica files."""

    def __init__(self) -> None:
        self._condition = threading.Condition()
        self._write_counts: Counter[str] = Counter()  # The writes in progress, by object id.
        self._deleted_ids: set[str] = set()
        self._releasing_names: set[str] = set()

    @contextmanager
    def register_write(self, object_id: str, name: str) -> Iterator[bool]:
        """Delay the object's deletion, and cancel the release of ``name``. Yield false if it is deleted."""
        with self._condition:
            is_allowed = object_id not in self._deleted_ids
            self._write_counts[object_id] += 1
        try:
            yield is_allowed
        finally:
            with self._condition:
                self._releasing_names.discard(name)
                self._write_counts -= Counter([object_id])
                self._condition.notify_all()

    def mark_deleted(self, object_ids: Set[str]) -> None:
        """Refuse later writes of ``object_ids``, and wait for those in progress."""
        with self._condition:
            self._deleted_ids.update(object_ids)
            self._condition.wait_for(lambda: object_ids.isdisjoint(self._write_counts))

    def is_deleted(self, object_id: str) -> bool:
        return object_id in self._deleted_ids

    def start_release(self, names: Iterable[str]) -> None:
        self._releasing_names.update(names)

    def cancel_release(self, names: Iterable[str]) -> None:
        self._releasing_names.difference_update(names)

    def is_releasing(self, name: str) -> bool:
        return name in self._releasing_names

    def finish_release(self, object_id: str, name: str, unlink_file: Callable[[], None]) -> None:
        """Call ``unlink_file``, unless a write may have confirmed the replica since ``start_release``."""
        with self._condition:
            if name in self._releasing_names and object_id not in self._write_counts:
                unlink_file()
            self._releasing_names.discard(name)
