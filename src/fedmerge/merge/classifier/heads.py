"""Presents every head to the merge as one layer with a weight (C, D) and a bias, and stores the result back.

No other module of the merge knows how a head stores its rows.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.head import HeadSpec
from fedmerge.formats.head_rows import decode_rows, encode_rows
from fedmerge.formats.mean_step import SCALES_PREFIX, VALUES_PREFIX
from fedmerge.formats.model_file import build_model_metadata
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update_schema import (
    CLASS_COUNTS_KEY,
    CLASS_STATISTIC_KEYS,
    FEATURE_MAP_KEYS,
    FISHER_PREFIX,
    WEIGHT_PREFIX,
)
from fedmerge.merge.averaging.inputs import round_to_dtype
from fedmerge.merge.classifier.blocks import list_class_blocks
from fedmerge.merge.graph import (
    BASE_INDEX,
    Arrays,
    MergePlan,
    Rows,
    Task,
    TaskContext,
    TaskGraph,
    TensorReference,
    join_parts,
    select_rows,
)
from fedmerge.merge.parallel import list_row_blocks
from fedmerge.merge.reads import get_read_keys
from fedmerge.merge.views import ContextView, apply_view


def drop_unused_statistics(plan: MergePlan) -> MergePlan:
    """Return ``plan`` without the class statistics of a head that its spec lacks."""
    if plan.spec.classifier is not None:
        return plan
    keys = {CLASS_COUNTS_KEY, *CLASS_STATISTIC_KEYS, *FEATURE_MAP_KEYS}
    return replace(plan, inputs=tuple(replace(item, keys=item.keys - keys) for item in plan.inputs))


def linearize_spec(spec: ModelSpec) -> ModelSpec:
    """Return the spec that tasks see. Its head tells only whether the rows are normalised."""
    if (head := spec.head) is None:
        return spec
    weight = spec.tensors_by_name[head.weight]
    axes = weight.axes and (weight.axes[head.class_axis], weight.axes[1 - head.class_axis])
    matrix = weight.model_copy(update={"shape": (spec.class_count, spec.feature_count), "axes": axes})
    layers = tuple(
        layer.model_copy(update={"bias": head.bias}) if layer.name == spec.classifier else layer
        for layer in spec.layers
        if layer.name == spec.classifier or set(head.tensor_names).isdisjoint(layer.tensor_names)
    )
    tensors = tuple(
        matrix if item is weight else item for item in spec.tensors if item.name != head.magnitude
    )
    linear_head = HeadSpec(weight=head.weight, bias=head.bias, normalizes_rows=head.has_unit_rows)
    return spec.model_copy(update={"tensors": tensors, "layers": layers, "head": linear_head})


def build_with_linear_head(plan: MergePlan, build_graph: Callable[[MergePlan], TaskGraph]) -> TaskGraph:
    """Return the graph of ``plan``. ``build_graph`` needs to support only a plain linear classifier."""
    spec = plan.spec
    if (head := spec.head) is None:
        return build_graph(plan)
    # Tasks cannot rely on reading only some classes of a base whose classes are its columns.
    class_counts = {} if head.class_axis else plan.base_class_counts
    graph = build_graph(
        replace(plan, spec=linearize_spec(spec), base_class_counts=class_counts, stored_spec=spec)
    )
    keys = (WEIGHT_PREFIX + head.weight, FISHER_PREFIX + head.weight)
    readers = [task for task in graph.tasks.values() if get_read_keys(task.reads).intersection(keys)]
    graph = apply_view(graph, readers, partial(_RowReader, spec=spec), partial(_list_sources, head))
    tasks, part_keys = dict(graph.tasks), dict(graph.part_keys)
    base_reads = tuple(_list_sources(head, TensorReference(BASE_INDEX, keys[0])))
    base_reads = base_reads if plan.has_base and head.magnitude else ()

    def add_task(key: str, source_key: str) -> str:
        """Blocks of columns are no ranges of the model's file, so one task joins them."""
        sources = graph.list_parts(source_key)
        if len(sources) == 1 or head.class_axis:
            tasks[key] = Task(key, partial(_store_rows, plan, sources, None), base_reads, sources)
            return key
        blocks = list_class_blocks(spec)
        part_keys[key] = tuple(f"{key}/{rows.start}" for rows in blocks)
        for part_key, source, rows in zip(part_keys[key], sources, blocks, strict=True):
            function = partial(_store_rows, plan, [source], rows)
            tasks[part_key] = Task(
                part_key, function, base_reads, (source,), unlikely_reads=frozenset(base_reads)
            )
        return key

    output_keys = dict(graph.output_keys)
    if head.weight in output_keys:
        model_key = add_task("head/model", output_keys[head.weight])
        output_keys |= dict.fromkeys(_list_row_tensors(head), model_key)
    step_key = f"mean_step/layer/{spec.classifier}"
    return replace(
        graph,
        output_keys={item.name: output_keys[item.name] for item in spec.tensors if item.name in output_keys},
        metadata=build_model_metadata(spec),
        refit_keys=tuple(add_task("head/refit", key) for key in graph.refit_keys),
        mean_step_keys=tuple(
            add_task("head/mean_step", key) if key == step_key else key for key in graph.mean_step_keys
        ),
        tasks=tasks,
        part_keys=part_keys,
    )


def _list_row_tensors(head: HeadSpec) -> list[str]:
    return [name for name in (head.weight, head.magnitude) if name]


def _list_sources(head: HeadSpec, reference: TensorReference) -> list[TensorReference]:
    if reference.key != WEIGHT_PREFIX + head.weight:
        return [reference]
    return [reference._replace(key=WEIGHT_PREFIX + name) for name in _list_row_tensors(head)]


@dataclass(frozen=True)
class _RowReader(ContextView):
    spec: ModelSpec

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        head, read = self.spec.classifier_head, partial(self.context.read_tensor, input_index)
        if key not in (WEIGHT_PREFIX + head.weight, FISHER_PREFIX + head.weight):
            return read(key, rows)
        if head.class_axis:  # A whole tensor that spans chunks would be copied for each block of classes.
            blocks = list_row_blocks(self.spec.feature_count, self.spec.class_count)
            parts = [select_rows(read(key, block).swapaxes(0, 1), rows).swapaxes(0, 1) for block in blocks]
            tensors = {head.weight: np.concatenate(parts)}
        else:
            tensors = {head.weight: read(key, rows)}
        if head.magnitude and key.startswith(WEIGHT_PREFIX):
            return decode_rows(head, tensors | {head.magnitude: read(WEIGHT_PREFIX + head.magnitude, rows)})
        return decode_rows(HeadSpec(weight=head.weight, class_axis=head.class_axis), tensors)


def _store_rows(
    plan: MergePlan, source_keys: Sequence[str], rows: slice | None, context: TaskContext
) -> Arrays:
    """Convert ``rows`` of the head, from the parts ``source_keys``. Unchanged ones keep the base's values."""
    head, specs = plan.spec.classifier_head, plan.spec.tensors_by_name
    tensors = dict(join_parts(list(map(context.get_result, source_keys))))
    if SCALES_PREFIX + head.weight in tensors:  # A step of the rows is none of the stored tensors.
        tensors[SCALES_PREFIX + head.weight] = np.zeros(specs[head.weight].shape[:1], np.float32)
        tensors.pop(VALUES_PREFIX + head.weight, None)
    if head.weight not in tensors:
        return tensors
    if plan.has_base and head.magnitude:
        base = {
            name: context.read_tensor(BASE_INDEX, WEIGHT_PREFIX + name, rows)
            for name in _list_row_tensors(head)
        }
        if len(base[head.weight]) and np.array_equal(decode_rows(head, base), tensors[head.weight]):
            return tensors | {name: np.array(array) for name, array in base.items()}
    return tensors | _encode_tensors(plan.spec, tensors[head.weight])


def _encode_tensors(spec: ModelSpec, rows: Array) -> Arrays:
    specs = spec.tensors_by_name
    return {
        name: round_to_dtype(array, specs[name]).reshape(-1, *specs[name].shape[1:])
        for name, array in encode_rows(spec.classifier_head, rows).items()
    }


def round_as_stored(plan: MergePlan, tensors: Arrays) -> Arrays:
    """Return ``tensors`` with the head's rows as a reader decodes them from a rounded magnitude."""
    spec = plan.stored_spec
    if spec is None or not (head := spec.classifier_head).magnitude or head.weight not in tensors:
        return tensors
    return tensors | {head.weight: decode_rows(head, _encode_tensors(spec, tensors[head.weight]))}
