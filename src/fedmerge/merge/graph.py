"""The contract between the merge and its executors: a graph of pure tasks.

The graph depends only on a ``MergePlan``, so every node builds the same graph and refers to tasks by key.
A task returns the same bits wherever and however often it runs.
"""

from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, NamedTuple, Protocol

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.reference import ReferenceInputs
from fedmerge.formats.settings import MergeSettings
from fedmerge.formats.side_outputs import SideOutputKind
from fedmerge.formats.spec import ModelSpec

Arrays = dict[str, Array]

Rows = slice | Array | None
"""Indices into a tensor's first axis: a slice with the step 1, an integer vector, or None for the tensor."""

BASE_INDEX = -1
"""The input index of the base model, whose tensor keys are ``weight/<name>`` as in an update.

Older base models have the indices -2, -3 and so on. Their numbering does not affect the result.
"""

REFERENCE_INDEX = -(1 << 20)
"""The input index of the operator's reference inputs, below that of any model."""


@dataclass(frozen=True)
class InputSummary:
    """What the graph's shape may depend on. ``keys`` are the tensor keys that the update holds.

    ``is_carried`` marks an absent member's update from an earlier round. ``age`` counts the merged versions
    between the update's base and the plan's base. ``base_index`` is the input index of the model that the
    update was trained from, or None if there is none; read it through ``MergePlan.get_base_index``.
    ``order_digest`` is the result of ``compute_order_digest``. ``has_published_base`` is true if the update's
    base version is known to have a model, even if the plan lacks it.
    """

    digest: str
    sample_count: int
    keys: frozenset[str]
    is_carried: bool = False
    age: int = 0
    base_index: int | None = BASE_INDEX
    order_digest: str = ""
    has_published_base: bool = False


@dataclass(frozen=True)
class InputReport:
    """What the merge did with one input. Only that input's member and the operator may read it.

    ``weight_factor``, in [0, 1], multiplied the input's share; a value below 1 means that the input looked
    faulty. A rejected input has the factor 0, a ``rejection_code`` and a ``message``. ``withheld_names`` are
    the tensors with rows whose change was left out, because fewer than three inputs changed them.
    """

    weight_factor: float = 1.0
    rejection_code: str | None = None
    message: str | None = None
    withheld_names: tuple[str, ...] = ()


@dataclass(frozen=True)
class MergePlan:
    """``inputs`` is in canonical order: by sample count, descending, then by digest.

    ``retirement_masks`` marks the retired rows of each base model that has any, by input index.
    ``base_class_counts`` has the classifier's row count of each base model, by input index.
    ``noise_variance`` is that of the merge request, for algorithm 3. ``scored_indices`` are negative
    input indices of further models, whose objectives the summary reports. They affect no other result.
    ``stored_spec`` is the federation's spec, if ``spec`` presents its head as a linear layer.
    """

    spec: ModelSpec
    settings: MergeSettings
    inputs: tuple[InputSummary, ...]
    has_base: bool
    algorithm_version: int
    retirement_masks: Mapping[int, Array] = field(default_factory=dict, compare=False)
    noise_variance: float = 0.0
    scored_indices: tuple[int, ...] = ()
    reference_inputs: ReferenceInputs | None = None
    base_version: int = 0
    base_class_counts: Mapping[int, int] = field(default_factory=dict, compare=False)
    stored_spec: ModelSpec | None = field(default=None, compare=False)

    @cached_property
    def old_base_indices(self) -> Mapping[int, int]:
        """The index of the old base of each input that has one."""
        base_indices = enumerate(summary.base_index for summary in self.inputs if self.has_base)
        return {index: base for index, base in base_indices if base is not None and base != BASE_INDEX}

    def get_base_index(self, input_index: int) -> int | None:
        """Return the index of the model that an input was trained from, or None if the plan lacks it."""
        base_index = self.inputs[input_index].base_index
        return None if base_index == BASE_INDEX and not self.has_base else base_index


def get_canonical_sort_key(summary: InputSummary) -> tuple[int, str, str]:
    return -summary.sample_count, summary.order_digest, summary.digest


def select_rows(array: Array, rows: Rows) -> Array:
    return array if rows is None else array[rows]


class TensorReference(NamedTuple):
    input_index: int
    key: str


class TaskContext(Protocol):
    """A task's only access to data. Both calls may block, and return arrays that must not be modified."""

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        """Return ``rows`` of a tensor listed in ``Task.reads``, in its stored dtype, usually memory-mapped.

        A tensor that spans chunks, is reordered or is rebased is copied, so read a large one in row blocks.
        """

    def get_result(self, task_key: str) -> Arrays:
        """Return the result of a task listed in ``Task.dependencies``."""


@dataclass(frozen=True)
class Task:
    """A pure function that releases the GIL for its heavy work, and runs in a ``parallel.TaskPool``.

    ``reads`` and ``dependencies`` are upper bounds; a task need not request all of them. ``cost_seconds``
    (on one core) and ``memory_bytes`` are estimates that guide scheduling and never affect the result.

    ``condition_key`` names a dependency. If that task's result is empty, ``function`` returns an empty result
    too, so an executor may record that without running it or waiting for the other dependencies.
    ``has_sparse_reads`` tells the scheduler that the task usually requests few of its ``reads``. An
    executor may start long dependents with ``likely_result``, which has every array that those read.
    ``unlikely_reads`` are entries of ``reads`` that are neither prefetched nor decide where the task runs.
    ``shares_dependencies`` tells an executor that many other tasks read the same large results.
    With ``prefetches_results``, it transfers the dependencies' results while the task does its first steps.
    """

    key: str
    function: Callable[[TaskContext], Arrays]
    reads: Collection[TensorReference] = ()
    dependencies: tuple[str, ...] = ()
    cost_seconds: float = 0.0
    condition_key: str | None = None
    memory_bytes: int = 0
    has_sparse_reads: bool = False
    likely_result: Arrays | None = None
    prefetches_results: bool = False
    unlikely_reads: frozenset[TensorReference] = frozenset()
    shares_dependencies: bool = False

    def replace_fields(self, **changes: Any) -> "Task":
        """Like ``dataclasses.replace``, which takes too long for each view of thousands of tasks."""
        task = object.__new__(Task)
        task.__dict__.update(self.__dict__, **changes)
        return task


@dataclass(frozen=True)
class TaskGraph:
    """``tasks`` is in topological order.

    The result of ``summary_key`` has the 0-dimensional arrays ``objective``, ``unaligned_objective`` and
    ``aligned``. The published tensor ``name`` is entry ``name`` of the result of ``output_keys[name]``.
    ``read_reports`` turns the result of ``summary_key`` into a report for each input digest.
    ``metadata`` is that of the model's safetensors file. The results of ``mean_step_keys`` together are the
    tensors of the mean step's file, and those of ``refit_keys`` the tensors of the refitted classifier. A
    side output whose results are all empty is not published.

    Any of these keys may instead be in ``part_keys``. Its result is then the concatenation of the equally
    named arrays of those tasks, which each have one of ``list_class_blocks``.
    """

    tasks: Mapping[str, Task]
    summary_key: str
    output_keys: Mapping[str, str]
    read_reports: Callable[[Arrays], dict[str, InputReport]] = lambda summary: {}
    metadata: Mapping[str, str] = field(default_factory=dict)
    mean_step_keys: tuple[str, ...] = ()
    refit_keys: tuple[str, ...] = ()
    change_keys: tuple[str, ...] = ()
    """Their results are the tensors of the model change, if any of them is quantised."""
    part_keys: Mapping[str, tuple[str, ...]] = field(default_factory=dict)

    def list_parts(self, key: str) -> tuple[str, ...]:
        return self.part_keys.get(key, (key,))

    @property
    def side_output_keys(self) -> dict[SideOutputKind, tuple[str, ...]]:
        return {
            "mean_step": self.mean_step_keys,
            "refitted_classifier": self.refit_keys,
            "model_change": self.change_keys,
        }

    @property
    def result_keys(self) -> tuple[str, ...]:
        """The tasks whose results an executor returns."""
        side_keys = (key for keys in self.side_output_keys.values() for key in keys)
        keys = [self.summary_key, *self.output_keys.values(), *side_keys]
        return tuple(dict.fromkeys(part for key in keys for part in self.list_parts(key)))

    def list_split_results(self, results: Mapping[str, Arrays]) -> dict[str, list[Arrays]]:
        """Return the parts of each key in ``part_keys`` whose concatenation ``results`` still lacks."""
        keys = (key for key, parts in self.part_keys.items() if key not in results and parts[0] in results)
        return {key: [results[part] for part in self.part_keys[key]] for key in keys}


def join_parts(parts: Sequence[Arrays]) -> Arrays:
    return (
        parts[0] if len(parts) == 1 else {name: np.concatenate([p[name] for p in parts]) for name in parts[0]}
    )
