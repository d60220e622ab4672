"""Merges inputs whose classifiers hold different classes, by presenting each in the order of the catalog.

An update names its rows, and may hold any subset of the catalog in any order. A base model, or an update
from before the classes had names, holds a prefix of it. Tasks read every such tensor with one row per class
of the spec. A row that an input lacks is the unchanged row of its base, with zero importance.
"""

import threading
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property, partial
from itertools import product, repeat
from typing import NamedTuple

import numpy as np

from fedmerge.formats.catalog import RowNames, find_rows, is_prefix
from fedmerge.formats.dtypes import Array
from fedmerge.formats.model_file import build_model_metadata
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update import decode_row_names
from fedmerge.formats.update_schema import (
    CLASS_COUNTS_KEY,
    CLASS_MEANS_KEY,
    CLASS_NAMES_KEY,
    CLASS_STATISTIC_KEYS,
    FISHER_PREFIX,
    WEIGHT_PREFIX,
    get_kronecker_keys,
)
from fedmerge.merge.classifier.blocks import has_large_catalog
from fedmerge.merge.graph import (
    BASE_INDEX,
    Arrays,
    MergePlan,
    Rows,
    Task,
    TaskContext,
    TaskGraph,
    TensorReference,
    select_rows,
)
from fedmerge.merge.kernels.floats import sum_rows
from fedmerge.merge.parallel import list_row_blocks
from fedmerge.merge.reads import ReadBlocks, get_read_keys, list_blocks
from fedmerge.merge.views import ContextView, apply_view, is_alignment_task

ABSENT_ROW_WEIGHT = 2.0**-60
"""It vanishes in rounding beside any held row, and keeps the mean of a row that no input holds defined."""

_ROWS_KEY = "catalog/rows"  # Not stored: for each class, the input's row, or -1.
_DECODING_KEY = "catalog/decode"


def is_class_tensor(plan: MergePlan, name: str | None) -> bool:
    """Return whether reading tensor ``name`` may reorder, and therefore copy, an input's rows."""
    return plan.spec.class_names is not None and name in plan.spec.class_tensor_names


def read_row_weights(context: TaskContext, plan: MergePlan, index: int, name: str | None) -> Array | None:
    """Return the float64 factor (C,) of an input's weight in each row of tensor ``name``, or None for 1."""
    if not is_class_tensor(plan, name):
        return None
    is_held = context.read_tensor(index, _ROWS_KEY) >= 0
    return None if is_held.all() else np.where(is_held, 1.0, ABSENT_ROW_WEIGHT)


def list_class_axes(spec: ModelSpec) -> dict[str, int]:
    """Return the axis that indexes the classes, for each tensor key that has one."""
    factors = get_kronecker_keys(str(spec.classifier))
    keys = [prefix + name for prefix in (WEIGHT_PREFIX, FISHER_PREFIX) for name in spec.class_tensor_names]
    keys += [factors.output_diagonal, CLASS_COUNTS_KEY, CLASS_MEANS_KEY]
    return dict.fromkeys(keys, 0) | {factors.output_basis: 1}


def find_held_rows(context: TaskContext, plan: MergePlan, index: int, name: str, rows: Rows) -> Array | None:
    """Return a mask of the ``rows`` of tensor ``name`` that an input holds; None without a catalog."""
    return context.read_tensor(index, _ROWS_KEY, rows) >= 0 if is_class_tensor(plan, name) else None


def find_first_held_row(context: TaskContext, plan: MergePlan, index: int, name: str) -> int:
    """Return the first active row of tensor ``name`` that an input holds; 0 without a catalog.

    A row that the input's base has retired reads alike in all inputs, so it tells none of them apart.
    """
    if index < 0 or (is_held := find_held_rows(context, plan, index, name, None)) is None:
        return 0
    is_held[list(plan.spec.retired_rows)] = False
    for mask in plan.retirement_masks.values():
        is_held[: mask.size] &= ~mask
    return int(is_held.argmax())


def convert_to_slice(rows: Array) -> slice | Array:
    """Return consecutive ``rows`` as a slice, which is read without a copy, and other ones unchanged."""
    return slice(int(rows[0]), int(rows[-1]) + 1) if rows.size and (np.diff(rows) == 1).all() else rows


def _compute_mean_row(array: Array) -> Array:
    matrix = array.reshape(len(array), -1)
    mean: Array = (sum_rows(matrix) / len(matrix)).reshape(array.shape[1:]).astype(array.dtype)
    return mean


def _translate_rows(own_rows: Array, rows: Array) -> Array:
    """Return the class of each of an input's ``own_rows``, or -1 for a row that the input does not have."""
    classes = np.full(rows.size, -1, np.int32)
    classes[rows[rows >= 0]] = np.flatnonzero(rows >= 0)
    return classes[own_rows]


class _InputRows(NamedTuple):
    """``rows`` has, for each class, its index among the input's ``stored_count`` rows, or -1."""

    rows: Array
    stored_count: int
    is_in_catalog_order: bool


class _Catalog:
    """The rows of a plan's inputs. They are a function of the inputs, so all tasks share one cache."""

    def __init__(self, plan: MergePlan) -> None:
        self.plan, self.class_names = plan, plan.spec.class_names or ()
        self.axes = list_class_axes(plan.spec)
        self.classes = np.arange(len(self.class_names))
        self._encoded_names = plan.spec.encoded_class_names  # Forked task processes share it.
        self._rows: dict[bytes | int, _InputRows] = {}
        self._mean_rows: dict[TensorReference, Array] = {}
        self._lock = threading.Lock()

    def get_row_source(self, index: int) -> TensorReference:
        """Return the tensor that tells which classes an input holds."""
        is_named = index >= 0 and CLASS_NAMES_KEY in self.plan.inputs[index].keys
        weight_key = WEIGHT_PREFIX + self.plan.spec.class_tensor_names[0]
        return TensorReference(index, CLASS_NAMES_KEY if is_named else weight_key)

    def get_fill_index(self, index: int) -> int | None:
        """Return the base model whose rows stand in for those that input ``index`` lacks."""
        base_index = self.plan.get_base_index(index)
        return BASE_INDEX if base_index is None and self.plan.has_base else base_index

    def has_classes(self, key: str) -> bool:
        return key in self.axes or key == CLASS_STATISTIC_KEYS.classes

    def list_sources(self, reference: TensorReference, is_decoded: bool = False) -> list[TensorReference]:
        """Return the stored tensors from which ``_CatalogReader`` builds ``reference``."""
        index, key = reference
        if not self.has_classes(key):
            return [reference]
        base_index = self.get_fill_index(index) if index >= 0 and key.startswith(WEIGHT_PREFIX) else None
        base_sources = [] if base_index is None else self.list_sources(TensorReference(base_index, key))
        row_source = self.get_row_source(index)
        row_sources = [] if is_decoded and row_source.key == CLASS_NAMES_KEY else [row_source]
        return [reference, *row_sources, *base_sources]

    def decode_names(self, indices: Sequence[int], context: TaskContext) -> Arrays:
        """Return the class of each stored row, or -1, by input. It is empty for an input in catalog order."""
        result = {}
        for index in indices:
            rows, stored_count, is_in_catalog_order = self.read_rows(context, index)
            classes = np.full(stored_count, -1, np.int32)
            classes[rows[rows >= 0]] = np.flatnonzero(rows >= 0)
            result[str(index)] = classes[:0] if is_in_catalog_order else classes
        return result

    def read_decoded_rows(self, context: TaskContext, index: int) -> _InputRows:
        """Like ``read_rows``, in a task that depends on ``_DECODING_KEY``."""
        if self.get_row_source(index).key != CLASS_NAMES_KEY:
            return self.read_rows(context, index)
        if not (classes := context.get_result(_DECODING_KEY)[str(index)]).size:
            return _InputRows(self.classes, self.classes.size, True)
        rows = np.full(self.classes.size, -1)
        rows[classes[classes >= 0]] = np.flatnonzero(classes >= 0)
        return _InputRows(rows, classes.size, False)

    def read_rows(self, context: TaskContext, index: int) -> _InputRows:
        """The cache key is the bytes of the names, because each task verifies only its own reads.

        Inputs with the same names thus share one result.
        """
        source = self.get_row_source(index)
        key = context.read_tensor(*source).tobytes() if source.key == CLASS_NAMES_KEY else index
        if key not in self._rows:
            names: RowNames
            if not isinstance(key, bytes):
                names = self.class_names[
                    : self.plan.base_class_counts.get(index) or len(context.read_tensor(*source))
                ]
            elif key == self._encoded_names:
                names = self.class_names
            else:
                names = decode_row_names(np.frombuffer(key, np.uint8))
            rows = self._find_rows(names)
            self._rows[key] = _InputRows(rows, len(names), np.array_equal(rows, np.arange(len(names))))
        return self._rows[key]

    def read_mean_row(self, context: TaskContext, base: TensorReference) -> Array:
        """Return the float64 mean row of a base's tensor, with which its new classes start."""
        with self._lock:
            if base not in self._mean_rows:
                count = self.read_rows(context, base.input_index).stored_count
                blocks = list_row_blocks(count, self.plan.spec.feature_count, size_multiple=4)
                sums = [sum_rows(context.read_tensor(*base, rows)) for rows in blocks]
                self._mean_rows[base] = sum_rows(np.array(sums)) / count
            return self._mean_rows[base]

    @cached_property
    def _classes_by_name(self) -> dict[str | None, int]:
        return dict(zip(self.class_names, range(len(self.class_names)), strict=True))

    def _find_rows(self, names: RowNames) -> Array:
        """Only a name that the catalog lacks in this Unicode form needs a pass over the whole catalog."""
        rows = np.full(len(self.class_names), -1)
        if is_prefix(names, self.class_names):
            rows[: len(names)] = np.arange(len(names))
            return rows
        classes = np.fromiter(map(self._classes_by_name.get, names, repeat(-1)), np.int64, len(names))
        own_rows = np.flatnonzero(classes >= 0)
        if own_rows.size + names.count(None) < len(names):
            return np.array(find_rows(self.class_names, names))
        rows[classes[own_rows]] = own_rows
        return rows


@dataclass(frozen=True)
class _CatalogReader(ContextView):
    """A task's context in catalog order.

    An absent weight row is that of the input's base, so that the input's norm and its distance from the base
    are those of a member that left the row unchanged. For alignment it is 0, which favours no permutation.
    """

    catalog: _Catalog
    is_alignment: bool
    is_decoded: bool
    _input_rows: dict[int, _InputRows] = field(default_factory=dict)

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        if key != _ROWS_KEY and not self.catalog.has_classes(key):
            return self.context.read_tensor(input_index, key, rows)
        if input_index not in self._input_rows:
            read_rows = self.catalog.read_decoded_rows if self.is_decoded else self.catalog.read_rows
            self._input_rows[input_index] = read_rows(self.context, input_index)
        own_rows, stored_count, is_in_catalog_order = self._input_rows[input_index]
        if key == _ROWS_KEY:
            return select_rows(own_rows, rows)
        if key == CLASS_STATISTIC_KEYS.classes:
            return _translate_rows(self.context.read_tensor(input_index, key, rows), own_rows)
        axis = self.catalog.axes[key]
        if is_in_catalog_order:
            return self.context.read_tensor(input_index, key, rows)
        classes = select_rows(self.catalog.classes, None if axis else rows)
        is_absent = own_rows[classes] < 0
        if not (axis or is_absent.any()):
            return self.context.read_tensor(input_index, key, convert_to_slice(own_rows[classes]))
        is_filled = input_index >= 0 and not self.is_alignment and key.startswith(WEIGHT_PREFIX)
        base_index = self.catalog.get_fill_index(input_index) if is_filled else None
        if axis or (is_filled and base_index is None):
            # Without a base, the input's own rows stand in, which keeps its mean squared row norm.
            sources = np.where(is_absent, classes % stored_count, own_rows[classes])
            if not axis:
                return self.context.read_tensor(input_index, key, sources)
            ordered = self.context.read_tensor(input_index, key, rows).take(sources, axis)
            np.moveaxis(ordered, axis, 0)[is_absent] = 0
            return ordered
        if base_index is not None and is_absent.all():  # The task then fetches none of the input's chunks.
            return self.read_tensor(base_index, key, rows)
        held_rows = self.context.read_tensor(
            input_index, key, convert_to_slice(own_rows[classes[~is_absent]])
        )
        if base_index is not None:
            ordered = np.array(self.read_tensor(base_index, key, rows), held_rows.dtype)
        else:
            ordered = np.zeros((classes.size, *held_rows.shape[1:]), held_rows.dtype)
        if input_index < 0:
            ordered[is_absent] = self.catalog.read_mean_row(self.context, TensorReference(input_index, key))
        ordered[~is_absent] = held_rows
        return ordered


def _fill_absent_rows(catalog: _Catalog, task_keys: Mapping[str, str], context: TaskContext) -> Arrays:
    """A class that no input holds keeps the base's row, or else starts as the mean of the merged rows."""
    plan = catalog.plan
    input_rows = [catalog.read_rows(context, index).rows for index in range(len(plan.inputs))]
    is_held = np.any([rows >= 0 for rows in input_rows], axis=0)
    tensors = {name: context.get_result(key)[name] for name, key in task_keys.items()}
    if is_held.all():
        return tensors
    for name, merged in tensors.items():
        tensors[name] = filled = merged.copy()
        filled[~is_held] = _compute_mean_row(merged[is_held])
        if plan.has_base:
            base = context.read_tensor(BASE_INDEX, WEIGHT_PREFIX + name)
            kept_rows = np.flatnonzero(~is_held[: len(base)])
            filled[kept_rows] = base[kept_rows]
            restored_rows = np.flatnonzero(plan.retirement_masks.get(BASE_INDEX, ()))
            filled[restored_rows] = merged[restored_rows]  # The base has them in their retired form.
    return tensors


def _reads_several_inputs(task: Task) -> bool:
    return (
        len({index for block in list_blocks(task.reads) for index in block.input_indices if index >= 0}) > 1
    )


def apply_catalog(plan: MergePlan, graph: TaskGraph, fill_absent_rows: bool) -> TaskGraph:
    """Return ``graph`` for inputs in their own class orders. A spec without class names changes nothing."""
    spec = plan.spec
    if spec.class_names is None:
        return graph
    catalog = _Catalog(plan)
    tasks = [
        task for task in graph.tasks.values() if any(map(catalog.has_classes, get_read_keys(task.reads)))
    ]
    decoded_keys = set[str]()
    if has_large_catalog(spec):  # Each task process would spend seconds on the names.
        indices = [index for index, item in enumerate(plan.inputs) if CLASS_NAMES_KEY in item.keys]
        names = ReadBlocks.from_product(indices, [CLASS_NAMES_KEY])
        decoding = Task(_DECODING_KEY, partial(catalog.decode_names, indices), names)
        graph = replace(graph, tasks={decoding.key: decoding, **graph.tasks})
        decoded_keys = {task.key for task in tasks if indices and _reads_several_inputs(task)}
    for is_alignment, is_decoded in product((False, True), repeat=2):
        selected_tasks = (
            replace(task, dependencies=(*task.dependencies, _DECODING_KEY)) if is_decoded else task
            for task in tasks
            if (is_alignment_task(task), task.key in decoded_keys) == (is_alignment, is_decoded)
        )
        create_view = partial(
            _CatalogReader, catalog=catalog, is_alignment=is_alignment, is_decoded=is_decoded
        )
        graph = apply_view(
            graph, selected_tasks, create_view, partial(catalog.list_sources, is_decoded=is_decoded)
        )
    graph = replace(graph, metadata=build_model_metadata(spec))
    if not fill_absent_rows:
        return graph
    task_keys = {name: graph.output_keys[name] for name in spec.class_tensor_names}
    reads = [catalog.get_row_source(index) for index in range(len(plan.inputs))]
    reads += [TensorReference(BASE_INDEX, WEIGHT_PREFIX + name) for name in task_keys if plan.has_base]
    fill = Task(
        "catalog/fill",
        partial(_fill_absent_rows, catalog, task_keys),
        tuple(reads),
        tuple(dict.fromkeys(task_keys.values())),
    )
    output_keys = {**graph.output_keys, **dict.fromkeys(task_keys, fill.key)}
    return replace(graph, tasks={**graph.tasks, fill.key: fill}, output_keys=output_keys)
