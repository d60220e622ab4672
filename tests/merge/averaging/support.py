"""Small specs and seeded updates for the averaging tests."""

from dataclasses import replace

import numpy as np

from fedmerge import Update
from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.spec import LayerSpec, ModelSpec, TensorSpec
from fedmerge.formats.update_schema import list_expected_tensors
from fedmerge.merge.algorithms import build_task_graph, get_algorithm
from fedmerge.merge.api import create_merge_result, prepare_merge
from fedmerge.merge.local_executor import run_task_graph

SAMPLE_COUNTS = (500, 300, 200)
SHARES = np.array(SAMPLE_COUNTS) / sum(SAMPLE_COUNTS)


def create_tensor_spec(name, shape, role="weight", dtype="F32", **fields):
    return TensorSpec(name=name, shape=shape, dtype=dtype, role=role, **fields)


def create_linear_spec(shape=(5, 7), has_bias=True, dtype="F32", is_classifier=False, extra_tensors=()):
    tensors = [create_tensor_spec("weight", shape, dtype=dtype)]
    if has_bias:
        tensors.append(create_tensor_spec("bias", shape[:1], "bias", dtype))
    layer = LayerSpec(name="layer", kind="linear", weight="weight", bias="bias" if has_bias else None)
    return ModelSpec(
        tensors=(*tensors, *extra_tensors), layers=(layer,), classifier="layer" if is_classifier else None
    )


def create_batch_norm_spec(is_affine=True, source_layer="layer"):
    """A 3 x 3 convolution from 4 to 6 channels, with a bias, and a BatchNorm."""
    vectors = {"bias": "bias", "mean": "running_mean", "variance": "running_var"}
    affine = {"weight": "gain", "bias": "shift"} if is_affine else {}
    vectors |= {name: role for role, name in affine.items()}
    batch_norm = LayerSpec(
        name="norm",
        kind="batch_norm",
        running_mean="mean",
        running_var="variance",
        source_layer=source_layer,
        is_only_consumer=source_layer is not None,
        **affine,
    )
    return ModelSpec(
        tensors=(
            create_tensor_spec("weight", (6, 4, 3, 3)),
            *(create_tensor_spec(name, (6,), role) for name, role in vectors.items()),
        ),
        layers=(LayerSpec(name="layer", kind="convolution", weight="weight", bias="bias"), batch_norm),
    )


def create_arrays(spec, importance, generator, rank=3):
    """Uses only uniform variates, whose bits do not depend on the platform's mathematical library."""
    arrays = {}
    for key, expected in list_expected_tensors(spec, importance).items():
        values = np.asarray(generator.random(expected.resolve_shape(rank)))
        is_positive = key.startswith("fisher/") or key.endswith(("diagonal", "variance", "gain", "counts"))
        values = values + 0.1 if is_positive else 2 * values - 1
        # Golden digests depend on these arrays, so output factors keep the only dtype of release 0.1.0.
        dtype = "F32" if key.endswith(("output_basis", "output_diagonal")) else expected.dtypes[-1]
        arrays[key] = np.asarray(values).astype(NUMPY_DTYPES[dtype])
    return arrays


def create_members(spec, importance, seed=0, member_count=3, rank=3):
    generator = np.random.default_rng(seed)
    return [create_arrays(spec, importance, generator, rank) for _ in range(member_count)]


def stack_arrays(members, key):
    return np.array([member[key] for member in members], np.float64)


def merge_members(
    spec, members, sample_counts=SAMPLE_COUNTS, base_model=None, algorithm_version=1, **parameters
):
    updates = [Update(arrays, count) for arrays, count in zip(members, sample_counts, strict=True)]
    plan, read_tensor = prepare_merge(spec, updates, base_model, algorithm_version=algorithm_version)
    graph = build_task_graph(plan, replace(get_algorithm(algorithm_version).parameters, **parameters))
    return create_merge_result(graph, run_task_graph(graph, read_tensor, 1))
