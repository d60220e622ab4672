"""Sums the members' changes of the classifier's rows. No other part of the classifier reads their weights."""

from functools import partial

import numpy as np

from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.update_schema import CLASS_COUNTS_KEY, CLASS_STATISTIC_KEYS, WEIGHT_PREFIX
from fedmerge.merge.averaging.class_statistics import list_classifier_reads, read_stocked_classes
from fedmerge.merge.averaging.components import Component, ComponentPart
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.averaging.rebasing import list_rebasing_reads
from fedmerge.merge.classifier.blocks import has_large_catalog, list_class_blocks
from fedmerge.merge.classifier.row_operations import map_class_blocks
from fedmerge.merge.graph import BASE_INDEX, Arrays, MergePlan, TensorReference
from fedmerge.merge.kernels.averaging import add_scaled_rows
from fedmerge.merge.parallel import list_row_blocks, map_in_parallel

CHANGE_PART_PREFIX = "rows-"
_PART_SIZE_MULTIPLE = 8  # About 16 MiB of each input. It does not affect the result.
_MAX_PART_COUNT = 16  # Each part reads and sorts every input's classes.


def list_part_rows(plan: MergePlan, component: Component) -> list[slice]:
    if plan.has_base and has_large_catalog(plan.spec):
        return list_class_blocks(plan.spec)
    row_count, column_count = plan.spec.tensors_by_name[str(component.layers[0].weight)].shape
    blocks = list_row_blocks(row_count, column_count, _PART_SIZE_MULTIPLE)
    step = max(1, -(-len(blocks) // _MAX_PART_COUNT))
    return [slice(blocks[i].start, blocks[i : i + step][-1].stop) for i in range(0, len(blocks), step)]


def list_row_parts(plan: MergePlan, component: Component) -> list[ComponentPart]:
    """Return one part per block of rows, for a classifier with a base."""
    count_keys = (CLASS_COUNTS_KEY, CLASS_STATISTIC_KEYS.counts)
    statistics = list_classifier_reads(plan, component.layers[0])
    reads = [
        TensorReference(index, WEIGHT_PREFIX + tensor_name)
        for index in (BASE_INDEX, *range(len(plan.inputs)))
        for tensor_name in component.tensor_names
    ]
    reads += [read for read in statistics if read.key in (*count_keys, CLASS_STATISTIC_KEYS.classes)]
    reads += list_rebasing_reads(plan, component.tensor_names)
    return [
        ComponentPart(
            f"{CHANGE_PART_PREFIX}{rows.start}",
            tuple(dict.fromkeys(reads)),
            partial(_sum_changes, component, rows),
        )
        for rows in list_part_rows(plan, component)
    ]


def _sum_changes(component: Component, rows: slice, inputs: AlignedInputs) -> Arrays:
    """Return ``rows`` of Σ n_k (w_k - base) over the members that stock each class.

    The sum is rounded to bfloat16, which halves what crosses the network.
    """
    layer, name = component.layers[0], str(component.layers[0].weight)
    indices = sorted({read.input_index for read in list_classifier_reads(inputs.plan, layer)})
    classes_by_input = {index: read_stocked_classes(inputs, index)[0] for index in indices}
    change = np.empty((rows.stop - rows.start, inputs.get_tensor_spec(name).shape[1]), NUMPY_DTYPES["BF16"])

    def sum_block(block: slice) -> Array:
        start, stop = rows.start + block.start, rows.start + block.stop
        base = inputs.read_stored_rows(BASE_INDEX, name, slice(start, stop)).astype(np.float32)
        total = np.zeros_like(base)
        for index, classes in classes_by_input.items():
            stocked = classes[slice(*classes.searchsorted([start, stop]))] - start
            shares = np.full(stocked.size, inputs.shares[index])
            if 2 * stocked.size > stop - start:  # A slice is read without a copy.
                trained = inputs.read_float32_matrix(index, name, slice(start, stop))
                add_scaled_rows(trained, shares, total, stocked, stocked)
            elif stocked.size:
                trained = inputs.read_aligned_rows(index, name, start + stocked)
                add_scaled_rows(trained.astype(np.float32, copy=False), shares, total, stocked)
            add_scaled_rows(base, -shares, total, stocked, stocked)
        return total

    map_class_blocks(sum_block, change.shape, change)
    return {"classes": np.arange(rows.start, rows.stop), "change": change}


def add_trained_changes(inputs: AlignedInputs, base_weight: Array) -> None:
    """Add the results of the parts to the float32 ``base_weight``."""

    def add_part(part: Arrays) -> None:
        add_scaled_rows(part["change"], np.ones(len(part["classes"])), base_weight, part["classes"])

    map_in_parallel(add_part, inputs.read_parts(CHANGE_PART_PREFIX), base_weight.size)
