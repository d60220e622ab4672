"""The history of one federation: every call of its members and its operator, with the answer."""

import dataclasses
import gzip
import json
import time
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from pydantic import BaseModel

from fedmerge import Version
from fedmerge.errors import FedmergeError

OPERATOR = "operator"


@dataclass
class Event:
    """``start`` and ``end`` are readings of one monotonic clock, which no fault changes.

    ``status`` is the HTTP status of a single request, 0 if it got no answer, and None for an SDK call.
    ``error`` is the error code of either, and ``result`` the JSON form of the answer.
    """

    actor: str
    operation: str
    start: float
    end: float
    arguments: dict = field(default_factory=dict)
    status: int | None = None
    error: str | None = None
    result: Any = None


@dataclass
class History:
    """``settings`` is the JSON form of the load's ``FederationSettings``. Any thread may append an event."""

    settings: dict
    events: list[Event] = field(default_factory=list)

    def record_call(self, actor, operation, function, **arguments):
        """Record an SDK call. Return its result, or None if it raised."""
        with suppress(FedmergeError):
            return self.trace_call(actor, operation, function, **arguments)
        return None

    def trace_call(self, actor, operation, function, /, **arguments):
        """Record an SDK call, and return its result or raise its error."""
        event = Event(actor, operation, time.monotonic(), 0, arguments)
        try:
            event.result = _convert_to_json(value := function())
        except FedmergeError as error:
            event.error, event.result = error.code, error.message
            raise
        finally:
            event.end = time.monotonic()
            self.events.append(event)
        return value

    def record_fact(self, actor, operation, result=None, **arguments):
        now = time.monotonic()
        self.events.append(Event(actor, operation, now, now, arguments, result=result))

    def list_answers(self, *operations):
        """Return the successful events of ``operations``."""
        return [event for event in self.events if event.operation in operations and event.error is None]

    def save(self, path):
        document = {"settings": self.settings, "events": [vars(event) for event in self.events]}
        Path(path).write_bytes(gzip.compress(json.dumps(document).encode(), compresslevel=4))

    @classmethod
    def load(cls, path):
        document = json.loads(gzip.decompress(Path(path).read_bytes()))
        return cls(document["settings"], [Event(**event) for event in document["events"]])


def _convert_to_json(value):
    if isinstance(value, Version):
        return {"manifest": value.manifest.model_dump(mode="json"), "status": value.status}
    if isinstance(value, BaseModel):
        return value.model_dump(mode="json")
    if dataclasses.is_dataclass(value):
        return dataclasses.asdict(value)
    return str(value) if isinstance(value, Path) else value
