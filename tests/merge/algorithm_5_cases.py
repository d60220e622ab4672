"""Synthetic rounds that reach the rules of algorithm 5. Their digests are committed, so never edit a case.

Like those of ``released.cases``, the inputs need only uniform variates and elementwise arithmetic.
"""

import tarfile
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from pathlib import Path
from unittest.mock import patch

import numpy as np

from fedmerge import ModelSpec, Update, create_mlp_spec
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS
from fedmerge.merge.algorithms import ALGORITHMS
from fedmerge.merge.api import run_merge_request
from tests.merge import test_algorithm_4_digests
from tests.merge.released import cases
from tests.merge.released.cases import Case, Input, create_bases, create_class_statistics, create_inputs
from tests.merge.released.test_algorithm_3_digests import create_update_with_feature_map

_FIRST_SAMPLE_COUNT = 3000
_ENCODED_ZERO = "eNpjYGBgAAAABAAB"


def create_token_spec(widths):
    """Return an MLP whose backbone runs on three tokens per sample, and returns the first one's features."""
    spec = create_mlp_spec(widths)
    names = [name for layer in spec.layers[:-1] for name in (layer.weight, layer.bias)]
    operations = [("input", [], [0]), ("constant", [], [0])]
    operations += [("tensor", [], [index]) for index in range(len(names))]

    def add_operation(operator, *operands, attributes=()):
        operations.append((operator, operands, attributes))
        return len(operations) - 1

    value = first_operand = add_operation("reshape", 0, attributes=(12, widths[0]))
    for weight_index in range(2, 2 + len(names), 2):
        product = add_operation("matmul", value, add_operation("permute", weight_index, attributes=(1, 0)))
        value = add_operation("maximum", add_operation("add", product, weight_index + 1), 1)
    tokens = add_operation("reshape", value, attributes=(4, 3, widths[-2]))
    first_token = add_operation("slice", tokens, attributes=(1, 0, 1, 1))
    add_operation("reshape", first_token, attributes=(4, widths[-2]))
    backbone = {
        "input_shape": (4, 3, widths[0]),
        "tensor_names": names,
        "constants": [{"shape": (), "values": _ENCODED_ZERO}],
        "operations": operations,
        "first_layer": {"name": spec.layers[0].name, "operand": first_operand},
    }
    return ModelSpec.model_validate(spec.model_dump() | {"backbone": backbone})


def read_attention_spec():
    """Return the stored spec of a backbone with a convolution, a BatchNorm and a transformer block."""
    with tarfile.open(
        Path(__file__).parents[1] / "stored_data/archives/merges-algorithm-4.tar.xz"
    ) as archive:
        return ModelSpec.decode_stored(archive.extractfile("./attention/spec.json").read())


def apply_rounded_decay(rows):
    for _ in range(200):
        rows = rows * np.float32(1 - 2e-7)
    return rows


def apply_16_bit_decay(rows):
    """A step is near one ulp, so it changes only the elements with a large mantissa."""
    factor = 1 - 0.3 * float(np.spacing(np.ones((), rows.dtype)))
    for _ in range(60):
        rows = (rows.astype(np.float64) * factor).astype(rows.dtype)
    return rows


def create_decayed_update(decay_rows, spec, base, base_version, item, *arguments):
    """The quarters of the first weight's rows are trained by 0, 1, 2 and 4 inputs. The others decay them."""
    update = create_update_with_feature_map(spec, base, base_version, item, *arguments)
    name = spec.layers[0].weight
    weight = update.tensors[name].copy()
    row_count = (item.sample_count - _FIRST_SAMPLE_COUNT + 1) * len(weight) // 4
    weight[:row_count] = decay_rows(base[name][:row_count])
    return Update(update.arrays | {f"weight/{name}": weight}, update.sample_count, base_version)


def create_decay_case(decay_rows, dtype="F32", column_count=32):
    inputs = tuple(Input(sample_count=_FIRST_SAMPLE_COUNT + index) for index in (0, 1, 2, 2))
    case = Case(create_mlp_spec((column_count, 16, 24, 6), dtype), inputs)
    return case, {"create_update": partial(create_decayed_update, decay_rows)}


def merge_without_old_bases(request, *arguments):
    return run_merge_request(request.model_copy(update={"old_bases": ()}), *arguments)


def create_merged_bases(case, generator):
    """Return version 1 as the base. It has placeholders for the classes that no input described."""
    first_case = Case(case.spec, create_inputs(3, class_fraction=0.3), has_base=False)
    with patch.multiple(cases, create_bases=create_bases, create_class_statistics=create_class_statistics):
        return {0: (case.spec, dict(cases.merge_case(first_case, 5)[0].tensors))}


def create_new_class_statistics(base_rows, item, generator):
    """Keep only the classes whose row is a placeholder."""
    arrays, keys = create_class_statistics(base_rows, item, generator), CLASS_STATISTIC_KEYS
    is_new = ~base_rows[arrays[keys.classes]].any(axis=1)
    return arrays | {key: arrays[key][is_new] for key in (keys.classes, keys.counts, keys.means)}


def create_convolution_statistics(base_rows, *arguments):
    return create_class_statistics(base_rows.reshape(len(base_rows), -1), *arguments)


def create_non_negative_statistics(*arguments):
    return {key: abs(array) for key, array in create_class_statistics(*arguments).items()}


_TOKEN_SPEC, _WIDE_TOKEN_SPEC = (
    create_token_spec((6, 16, 16, 12, 10)),
    create_token_spec((6, 256, 256, 12, 10)),
)
_RETIRED_CASE = test_algorithm_4_digests.CASES["cosine-retired"]
_MISSING_BASE = {"run_merge_request": merge_without_old_bases}
_NO_FEATURE_MAP = {"create_update": cases.create_update}
_MERGED_BASE = {"create_bases": create_merged_bases}

# By name: the case, and the attributes of ``released.cases`` that it replaces.
CASES = {
    "linear-decay": create_decay_case(lambda rows: rows * np.float32(0.999)),
    "halving-decay": create_decay_case(lambda rows: rows * np.float32(0.45)),
    "l2-decay": create_decay_case(lambda rows: rows - np.clip(rows, -0.01, 0.01)),
    "narrow-l2-decay": create_decay_case(lambda rows: rows - np.clip(rows, -0.01, 0.01), column_count=12),
    "rounded-decay": create_decay_case(apply_rounded_decay),
    "bfloat16-decay": create_decay_case(apply_16_bit_decay, "BF16"),
    "float16-decay": create_decay_case(apply_16_bit_decay, "F16"),
    "missing-base": (Case(cases.NETWORK_SPEC, create_inputs(3, Input(age=1))), _MISSING_BASE),
    "mostly-missing-bases": (Case(cases.NETWORK_SPEC, create_inputs(2, Input(), age=1)), _MISSING_BASE),
    "only-missing-bases": (Case(cases.NETWORK_SPEC, create_inputs(3, age=1)), _MISSING_BASE),
    "placeholders": (Case(cases.MLP_SPEC, create_inputs(3, class_fraction=0.3), seed=1), _MERGED_BASE),
    "only-new-classes": (
        Case(cases.MLP_SPEC, create_inputs(3, class_fraction=1, class_mean_noise=2)),
        _MERGED_BASE | {"create_class_statistics": create_new_class_statistics},
    ),
    "frozen-cosine-retired": (
        replace(_RETIRED_CASE, frozen_prefixes=("layers.1",)),
        {"create_class_statistics": create_non_negative_statistics},
    ),
    "frozen-cosine-retired-signed": (replace(_RETIRED_CASE, frozen_prefixes=("layers.1",)), {}),
    "backbone": (Case(_TOKEN_SPEC, create_inputs(4)), {}),
    "backbone-far-from-base": (Case(_TOKEN_SPEC, create_inputs(4, step=0.8)), {}),
    "backbone-fine-tuned": (Case(_TOKEN_SPEC, create_inputs(4), has_base=False), _NO_FEATURE_MAP),
    "backbone-independent": (
        Case(_TOKEN_SPEC, create_inputs(5, base_fraction=0), has_base=False),
        _NO_FEATURE_MAP,
    ),
    "attention-independent": (
        Case(read_attention_spec(), create_inputs(4, base_fraction=0), has_base=False),
        _NO_FEATURE_MAP | {"create_class_statistics": create_convolution_statistics},
    ),
    "backbone-many-classes": (Case(create_token_spec((6, 16, 12, 9000)), create_inputs(3)), {}),
    "backbone-packed": (Case(_WIDE_TOKEN_SPEC, create_inputs(3)), {}),
}
CASE_NAMES = [*test_algorithm_4_digests.CASES, *CASES]


def merge_case(name, thread_count):
    if name not in CASES:
        return test_algorithm_4_digests.merge_case(name, 5, thread_count)
    case, attributes = CASES[name]
    with ExitStack() as stack:
        stack.enter_context(
            patch.multiple(cases, **{"create_update": create_update_with_feature_map} | attributes)
        )
        if name == "backbone-packed":  # A backbone above the default min_packed_cost would take minutes.
            rules = ALGORITHMS[5].rules
            rules = replace(
                rules, reference_parameters=replace(rules.reference_parameters, min_packed_cost=0)
            )
            stack.enter_context(patch.dict(ALGORITHMS, {5: replace(ALGORITHMS[5], rules=rules)}))
        return cases.merge_case(case, 5, thread_count)[0]
