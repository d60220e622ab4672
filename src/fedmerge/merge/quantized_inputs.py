"""Presents the quantised changes of updates to the tasks as weights. No other task decodes one.

If an input's old base is lost, its change applies to the plan's base, as rebasing would do.
"""

from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from functools import cache, partial
from itertools import groupby

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.update_schema import CODES_PREFIX, SCALES_PREFIX, WEIGHT_PREFIX, find_quantized_names
from fedmerge.merge.change_decoding import decode_rows
from fedmerge.merge.graph import BASE_INDEX, MergePlan, Rows, TaskGraph, TensorReference, select_rows
from fedmerge.merge.reads import DeferredReads, ReadBlock, ReadBlocks, get_read_keys, list_blocks
from fedmerge.merge.row_cache import RowCache
from fedmerge.merge.views import ContextView, apply_view

_MAX_WHOLE_BASE_BYTES = 32 * 2**20
"""From its second read on, a task reads all of a base's tensor up to this size."""


def decode_quantized_inputs(plan: MergePlan, graph: TaskGraph) -> TaskGraph:
    """Return ``graph`` for a plan that may have quantised inputs. Such a plan must have a base."""
    list_keys = cache(lambda keys: frozenset(WEIGHT_PREFIX + name for name in find_quantized_names(keys)))
    keys = {index: found for index, item in enumerate(plan.inputs) if (found := list_keys(item.keys))}
    if not keys:
        return graph
    quantized_keys, tasks = frozenset().union(*set(keys.values())), []
    changes = _Changes(plan, keys, quantized_keys)
    for task in graph.tasks.values():
        if isinstance(task.reads, DeferredReads) or not quantized_keys.isdisjoint(get_read_keys(task.reads)):
            unlikely = {source for read in task.unlikely_reads for source in changes.list_sources(read)}
            if unlikely:
                likely_reads = (read for read in task.reads if read not in task.unlikely_reads)
                unlikely.difference_update(*map(changes.list_sources, likely_reads))
            list_reads = partial(changes.translate_reads, task.reads)
            reads = DeferredReads(list_reads) if task.condition_key else list_reads()
            tasks.append(task.replace_fields(reads=reads, unlikely_reads=frozenset(unlikely)))
    return apply_view(graph, tasks, partial(_DecodingContext, changes=changes))


@dataclass(frozen=True)
class _Changes:
    """``keys`` has, by input index, the keys of the weights that are stored as changes.

    ``quantized_keys`` is their union.
    """

    plan: MergePlan
    keys: Mapping[int, frozenset[str]]
    quantized_keys: frozenset[str]
    _source_blocks: dict[ReadBlock, list[ReadBlock]] = field(default_factory=dict)
    _source_keys: dict[object, tuple[list[ReadBlock], tuple[str, ...]]] = field(default_factory=dict)
    """The reads of the base and an input's own keys, by its encoding and the keys of a block."""

    def translate_reads(self, reads: Iterable[TensorReference]) -> ReadBlocks:
        return ReadBlocks(tuple(dict.fromkeys(self.iterate_source_blocks(reads))))

    def iterate_source_blocks(self, reads: Iterable[TensorReference]) -> Iterator[ReadBlock]:
        """Yield the sources of ``reads``. Neighbouring inputs with the same keys and base share a block."""
        for block in list_blocks(reads):
            if (sources := self._source_blocks.get(block)) is None:
                sources = self._source_blocks[block] = list(self._translate_block(block))
            yield from sources

    def _translate_block(self, block: ReadBlock) -> Iterator[ReadBlock]:
        def get_encoding(index: int) -> object:
            return index in self.keys and (self.keys[index], self.plan.get_base_index(index))

        for encoding, group in groupby(block.input_indices, get_encoding):
            indices = tuple(group)
            if (encoding, block.keys) not in self._source_keys:
                sources = [
                    s for key in block.keys for s in self.list_sources(TensorReference(indices[0], key))
                ]
                self._source_keys[encoding, block.keys] = (
                    [ReadBlock((index,), (key,)) for index, key in sources if index != indices[0]],
                    tuple(key for index, key in sources if index == indices[0]),
                )
            base_blocks, keys = self._source_keys[encoding, block.keys]
            yield from base_blocks
            yield ReadBlock(indices, keys)

    def count_rows(self, base: TensorReference) -> int:
        name = base.key.removeprefix(WEIGHT_PREFIX)
        row_count = self.plan.spec.tensors_by_name[name].shape[0]
        is_class_tensor = name in self.plan.spec.class_tensor_names
        return self.plan.base_class_counts.get(base.input_index, row_count) if is_class_tensor else row_count

    def list_sources(self, reference: TensorReference) -> list[TensorReference]:
        """Return the base's tensor, the codes and the scales, or else only ``reference``."""
        if reference.key not in self.keys.get(reference.input_index, ()):
            return [reference]
        (index, key), base_index = reference, self.plan.get_base_index(reference.input_index)
        name = key.removeprefix(WEIGHT_PREFIX)
        return [
            TensorReference(BASE_INDEX if base_index is None else base_index, key),
            TensorReference(index, CODES_PREFIX + name),
            TensorReference(index, SCALES_PREFIX + name),
        ]


@dataclass(frozen=True)
class _DecodingContext(ContextView):
    changes: _Changes
    _base_rows: RowCache = field(default_factory=RowCache)
    """A task reads the same rows of the base for each input."""
    _last_keys: dict[int, str] = field(default_factory=dict)

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        base, *stored = self.changes.list_sources(TensorReference(input_index, key))
        if stored:
            codes, scales = (self.context.read_tensor(*source, rows) for source in stored)
            return decode_rows(self._read_base_rows(base, rows), codes, scales)
        if input_index < 0 and key in self.changes.quantized_keys:
            return self._read_cached_rows(base, rows, must_cache=True)
        return self.context.read_tensor(input_index, key, rows)

    def _read_base_rows(self, base: TensorReference, rows: Rows) -> Array:
        """``decode_rows`` pads a slice that exceeds the base's classes. ``rows`` has no negative index."""
        if not isinstance(rows, np.ndarray):
            return self._read_cached_rows(base, rows, must_cache=True)
        is_held = rows < self.changes.count_rows(base)
        held = self._read_cached_rows(base, rows[is_held], must_cache=False)  # Other inputs need other rows.
        if is_held.all():
            return held
        values = np.zeros((len(rows), *held.shape[1:]), held.dtype)
        values[is_held] = held
        return values

    def _read_cached_rows(self, base: TensorReference, rows: Rows, must_cache: bool) -> Array:
        all_rows = np.arange(self.changes.count_rows(base))
        if (cached := self._base_rows.find_rows(base, select_rows(all_rows, rows))) is not None:
            return cached
        last_key, self._last_keys[base.input_index] = self._last_keys.get(base.input_index), base.key
        tensor = self.changes.plan.spec.tensors_by_name[base.key.removeprefix(WEIGHT_PREFIX)]
        # A single read may need only a few rows.
        if last_key == base.key and 4 * tensor.element_count <= _MAX_WHOLE_BASE_BYTES:
            self._base_rows.add_rows(base, all_rows, whole := self.context.read_tensor(*base))
            return select_rows(whole, rows)
        values = self.context.read_tensor(*base, rows)
        if must_cache:
            self._base_rows.add_rows(base, select_rows(all_rows, rows), values)
        return values
