"""The messages between a job's coordinator and its workers. A reader ignores fields that it does not know."""

from dataclasses import dataclass
from typing import Annotated, Literal

from pydantic import Field

from fedmerge.membership.records import NodeRecord
from fedmerge.node.executor.job import ChunkReference
from fedmerge.storage.records import ChunkDescriptor, ChunkHeader

ArrayTable = tuple[tuple[str, str, tuple[int, ...]], ...]
"""The name, the dtype and the shape of each array."""


@dataclass(frozen=True)
class StartJob:
    """The first command. ``document`` is a ``JobDocument`` as JSON, which the worker parses on a thread.

    With ``may_resume``, a worker that already has a run with the channel's id continues that one.
    ``attempt`` is the coordinator's term and its count of runs. A lower one never replaces a higher one.
    """

    document: str
    may_resume: bool = False
    attempt: tuple[int, int] = (0, 0)
    type: Literal["job"] = "job"


@dataclass(frozen=True)
class RunTask:
    """``holders`` names the node of each dependency whose result was not sent as a ``TaskResult``."""

    key: str
    holders: dict[str, str]
    type: Literal["task"] = "task"


@dataclass(frozen=True)
class TaskResult:
    """Its arrays are the result of task ``key``."""

    key: str
    type: Literal["result"] = "result"


@dataclass(frozen=True)
class PrefetchBase:
    """Fetch the chunks of base models that task ``key`` will read."""

    key: str
    type: Literal["prefetch"] = "prefetch"


@dataclass(frozen=True)
class ReleaseResult:
    key: str
    type: Literal["release"] = "release"


@dataclass(frozen=True)
class Keepalive:
    type: Literal["keepalive"] = "keepalive"


@dataclass(frozen=True)
class WorkerReady:
    """``task_keys`` are the running tasks and the results of a resumed run. Their reports precede it."""

    thread_count: int
    task_keys: tuple[str, ...] = ()
    type: Literal["ready"] = "ready"


@dataclass(frozen=True)
class ChunksArrived:
    """The worker's node has these chunks of pending uploads."""

    chunks: tuple[ChunkReference, ...]
    type: Literal["arrived"] = "arrived"


@dataclass(frozen=True)
class TaskCompleted:
    """Its arrays are the result, if that is small. ``size`` is in bytes, and None for an empty result.

    ``table`` describes a large result, and ``copied_keys`` are the large dependencies that the worker has.
    A worker of an earlier release sends neither.
    """

    key: str
    size: int | None
    seconds: float
    table: ArrayTable = ()
    copied_keys: tuple[str, ...] = ()
    type: Literal["completed"] = "completed"


@dataclass(frozen=True)
class TaskFailed:
    """``holder`` is the node that did not return a dependency, if that was the cause."""

    key: str
    holder: str | None
    message: str
    code: str | None = None
    type: Literal["failed"] = "failed"


@dataclass(frozen=True)
class JobRefused:
    """A task failed in a way that every other node would repeat."""

    code: str
    message: str
    type: Literal["refused"] = "refused"


@dataclass(frozen=True)
class ChannelClosed:
    """The last report of a worker that ends the channel itself."""

    reason: str
    type: Literal["closed"] = "closed"


@dataclass(frozen=True)
class ResultRange:
    """The bytes [start, stop) of array ``name`` in the result of task ``key``, which ``holder`` has."""

    key: str
    holder: str
    name: str
    start: int
    stop: int


@dataclass(frozen=True)
class ReadRanges:
    """The reply has the concatenated ``ranges``."""

    ranges: tuple[ResultRange, ...]
    type: Literal["read"] = "read"


@dataclass(frozen=True)
class AssembleChunk:
    """Keep the concatenated ``ranges`` as the result ``key``. An integer takes bytes from its own array."""

    key: str
    ranges: tuple[ResultRange | int, ...]
    type: Literal["assemble"] = "assemble"


@dataclass(frozen=True)
class ChunkAssembled:
    chunk: ChunkDescriptor
    type: Literal["assembled"] = "assembled"


@dataclass(frozen=True)
class HashChunk:
    """Continue a file's digest with the assembled chunk ``key``. See ``hash_segment`` for the rest."""

    key: str
    state: str | None
    offset: int
    is_last: bool
    type: Literal["hash"] = "hash"


@dataclass(frozen=True)
class ChunkHashed:
    state: str
    type: Literal["hashed"] = "hashed"


@dataclass(frozen=True)
class StoreChunk:
    """Write the replicas of the assembled chunk ``key``."""

    key: str
    header: ChunkHeader
    position: float
    type: Literal["store"] = "store"


@dataclass(frozen=True)
class ChunkStored:
    holders: list[NodeRecord]
    type: Literal["stored"] = "stored"


OutputCommand = ReadRanges | AssembleChunk | HashChunk | StoreChunk
"""Each is a request of its own, outside the channel."""
OutputReply = ChunkAssembled | ChunkHashed | ChunkStored
Command = StartJob | RunTask | TaskResult | PrefetchBase | ReleaseResult | Keepalive
Report = WorkerReady | ChunksArrived | TaskCompleted | TaskFailed | JobRefused | ChannelClosed | Keepalive
Message = Annotated[Command | Report | OutputCommand | OutputReply, Field(discriminator="type")]
