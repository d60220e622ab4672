"""Presents the quantised changes of updates to the tasks as weights. No other task decodes one.

If an input's old base is lost, its change applies to the plan's base, as rebasing would do.
"""

from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from functools import cache, partial
from itertools import groupby

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.update_schema import CODES_PREFIX, SCALES_PREFIX, WEIGHT_PREFIX, find_quantized_names
from fedmerge.merge.change_decoding import decode_rows
from fedmerge.merge.graph import BASE_INDEX, MergePlan, Rows, TaskGraph, TensorReference, select_rows
from fedmerge.merge.reads import ReadBlock, ReadBlocks, get_read_keys, list_blocks
from fedmerge.merge.views import ContextView, apply_view

_MAX_CACHED_BASE_BYTES = 32 * 2**20
"""A task keeps a base's tensor up to this size, because it reads the same rows for each input."""


def decode_quantized_inputs(plan: MergePlan, graph: TaskGraph) -> TaskGraph:
    """Return ``graph`` for a plan that may have quantised inputs. Such a plan must have a base."""
    list_keys = cache(lambda keys: frozenset(WEIGHT_PREFIX + name for name in find_quantized_names(keys)))
    keys = {index: found for index, item in enumerate(plan.inputs) if (found := list_keys(item.keys))}
    if not keys:
        return graph
    changes = _Changes(plan, keys)
    quantized_keys, tasks = frozenset().union(*set(keys.values())), []
    for task in graph.tasks.values():
        if not quantized_keys.isdisjoint(get_read_keys(task.reads)):
            unlikely = {source for read in task.unlikely_reads for source in changes.list_sources(read)}
            if unlikely:
                likely_reads = (read for read in task.reads if read not in task.unlikely_reads)
                unlikely.difference_update(*map(changes.list_sources, likely_reads))
            reads = ReadBlocks(tuple(dict.fromkeys(changes.iterate_source_blocks(task.reads))))
            tasks.append(replace(task, reads=reads, unlikely_reads=frozenset(unlikely)))
    return apply_view(graph, tasks, partial(_DecodingContext, changes=changes))


@dataclass(frozen=True)
class _Changes:
    """``keys`` has, by input index, the keys of the weights that are stored as changes."""

    plan: MergePlan
    keys: Mapping[int, frozenset[str]]
    _source_blocks: dict[ReadBlock, list[ReadBlock]] = field(default_factory=dict)

    def iterate_source_blocks(self, reads: Iterable[TensorReference]) -> Iterator[ReadBlock]:
        """Yield the sources of ``reads``. Neighbouring inputs with the same keys and base share a block."""
        for block in list_blocks(reads):
            if (sources := self._source_blocks.get(block)) is None:
                sources = self._source_blocks[block] = list(self._translate_block(block))
            yield from sources

    def _translate_block(self, block: ReadBlock) -> Iterator[ReadBlock]:
        def get_encoding(index: int) -> object:
            return index in self.keys and (self.keys[index], self.plan.get_base_index(index))

        for _, group in groupby(block.input_indices, get_encoding):
            indices = tuple(group)
            sources = [s for key in block.keys for s in self.list_sources(TensorReference(indices[0], key))]
            yield from (ReadBlock((index,), (key,)) for index, key in sources if index != indices[0])
            yield ReadBlock(indices, tuple(key for index, key in sources if index == indices[0]))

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
    _bases: dict[int, tuple[str, Array]] = field(default_factory=dict)
    """The key and the content of the last small tensor of each base, by input index."""
    _last_keys: dict[int, str] = field(default_factory=dict)

    def _is_first_read(self, base: TensorReference) -> bool:
        last_key, self._last_keys[base.input_index] = self._last_keys.get(base.input_index), base.key
        return last_key != base.key

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        base, *stored = self.changes.list_sources(TensorReference(input_index, key))
        if not stored:
            return self.context.read_tensor(input_index, key, rows)
        codes, scales = (self.context.read_tensor(*source, rows) for source in stored)
        return decode_rows(self._read_base_rows(base, rows), codes, scales)

    def _read_base_rows(self, base: TensorReference, rows: Rows) -> Array:
        """``decode_rows`` pads a slice that exceeds the base's classes. ``rows`` has no negative index."""
        plan, name = self.changes.plan, base.key.removeprefix(WEIGHT_PREFIX)
        if name in plan.spec.class_tensor_names and isinstance(rows, np.ndarray):
            is_held = rows < plan.base_class_counts[base.input_index]
            held = self.context.read_tensor(*base, rows[is_held])
            values = np.zeros((len(rows), *held.shape[1:]), held.dtype)
            values[is_held] = held
            return values
        if 4 * plan.spec.tensors_by_name[name].element_count > _MAX_CACHED_BASE_BYTES:
            return self.context.read_tensor(*base, rows)
        cached = self._bases.get(base.input_index)
        if cached is None or cached[0] != base.key:
            if rows is not None and self._is_first_read(base):  # A single read may need only a few rows.
                return self.context.read_tensor(*base, rows)
            cached = self._bases[base.input_index] = base.key, self.context.read_tensor(*base)
        return select_rows(cached[1], rows)
