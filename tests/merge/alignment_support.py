"""Specs and updates for the alignment tests. Only uniform numbers are drawn, which need no libm call."""

from dataclasses import replace
from functools import partial

import numpy as np

from fedmerge import ModelSpec, Update
from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.update_schema import list_expected_tensors
from fedmerge.merge.algorithms import get_algorithm
from fedmerge.merge.alignment import build_alignment
from fedmerge.merge.api import prepare_merge
from fedmerge.merge.graph import TaskGraph
from fedmerge.merge.local_executor import run_task_graph
from fedmerge.merge.permutation import permute_tensor
from fedmerge.merge.rules import MergeRules
from fedmerge.merge.shares import compute_size_weights, normalize_weights


def create_general_spec():
    """Return a spec with every kind of attachment that real architectures have."""
    stream, inner, branch, recurrent = (
        [{"group": name}] for name in ("stream", "inner", "branch", "recurrent")
    )
    concatenated = [*stream, {"group": "branch", "offset": 14}]  # Channels 12 and 13 never move.
    flattened = [{"group": "stream", "block_size": 4}, {"group": "branch", "offset": 56, "block_size": 4}]
    heads = [{"group": "heads", "offset": offset, "block_size": 5} for offset in (0, 15, 30)]
    layers = {
        "stem": ("convolution", (12, 3, 3, 3), (stream, [], [], [])),
        "position": ("other", (1, 7, 12), ([], [], stream)),
        "block.first": ("convolution", (10, 12, 3, 3), (inner, stream, [], [])),
        "block.depthwise": ("grouped_convolution", (10, 1, 3, 3), (inner, [], [], [])),
        "block.second": ("convolution", (12, 10, 1, 1), (stream, inner, [], [])),
        "attention.qkv": ("linear", (45, 12), (heads, stream)),
        "attention.output": ("linear", (12, 15), (stream, heads[:1])),
        "branch": ("convolution", (6, 12, 1, 1), (branch, stream, [], [])),
        "norm": ("normalization", (20,), (concatenated,)),
        "flattened": ("linear", (11, 80), (recurrent, flattened)),
        "recurrent": ("linear", (11, 11), (recurrent, recurrent)),
        "head": ("linear", (4, 11), ([], recurrent)),
    }
    document = {"tensors": [], "layers": [], "classifier": "head"}
    for name, (kind, shape, axes) in layers.items():
        roles = {"weight": len(shape)} if kind == "other" else {"weight": len(shape), "bias": 1}
        document["layers"].append({"name": name, "kind": kind, **{role: f"{name}.{role}" for role in roles}})
        document["tensors"] += [
            {
                "name": f"{name}.{role}",
                "shape": shape[:rank],
                "dtype": "F32",
                "role": role,
                "axes": axes[:rank],
            }
            for role, rank in roles.items()
        ]
    sizes = {"stream": 12, "inner": 10, "heads": 3, "branch": 6, "recurrent": 11}
    return ModelSpec.model_validate(document | {"groups": [{"name": n, "size": s} for n, s in sizes.items()]})


def create_model(spec, generator):
    return {
        tensor.name: (4 * generator.random(tensor.shape) - 2).astype(NUMPY_DTYPES[tensor.dtype])
        for tensor in spec.tensors
    }


def create_permutations(spec, generator):
    return {group.name: generator.permutation(group.size) for group in spec.groups}


def create_update(spec, model, importance, sample_count, generator, noise=0.0):
    """Return an update of ``model`` plus uniform noise, with random and uneven importance."""
    arrays = {}
    for key, expected in list_expected_tensors(spec, importance).items():
        if importance == "diagonal" and not expected.is_required:
            continue
        values = generator.random(expected.resolve_shape(2))
        if key.startswith("weight/"):
            values = model[key.removeprefix("weight/")].astype(float) + noise * (2 * values - 1)
        elif key.endswith("class_counts"):
            values = np.floor(20 + 100 * values)
        else:
            values = values * values * values
        arrays[key] = values.astype(NUMPY_DTYPES[expected.dtypes[0]])
    return Update(arrays, sample_count)


def create_permuted_updates(spec, model, importance, count, generator, noise=0.1):
    """Return noisy permuted copies of ``model`` in canonical order, and their planted permutations."""
    planted = [create_permutations(spec, generator) for _ in range(count)]
    updates = []
    for index, permutations in enumerate(planted):
        tensors = {
            tensor.name: permute_tensor(model[tensor.name], tensor, permutations) for tensor in spec.tensors
        }
        updates.append(create_update(spec, tensors, importance, 100 - index, generator, noise))
    return updates, planted


def run_alignment(spec, updates, base_model=None, realignment_count=None, thread_count=1, **arguments):
    """Return the permutations as (inputs, units) by group, and the keys of the tasks that ran."""
    plan, read_tensor = prepare_merge(
        spec, updates, base_model, realignment_count=realignment_count, **arguments
    )
    rules = get_algorithm(plan.algorithm_version).rules
    if isinstance(rules, MergeRules):
        shares = normalize_weights(compute_size_weights(plan))
        alignment = build_alignment(plan, shares, rules.alignment_parameters)
    else:
        alignment = rules.build_alignment(plan)
    executed_keys = []

    def record_task(task, context):
        executed_keys.append(task.key)
        return task.function(context)

    tasks = {task.key: replace(task, function=partial(record_task, task)) for task in alignment.tasks}
    graph = TaskGraph(tasks, alignment.tasks[-1].key, alignment.result_keys)
    results = run_task_graph(graph, read_tensor, thread_count)
    return {group: results[key][group] for group, key in alignment.result_keys.items()}, executed_keys
