"""Pruning and fusion keep the bits of one NumPy call per operation."""

import hashlib
import math

import numpy as np
import pytest

from fedmerge.formats.backbone import Backbone, infer_shape
from fedmerge.merge.reference import interpreter
from fedmerge.merge.reference.fusion import FusedOperations
from fedmerge.merge.reference.interpreter import Interpreter
from tests.support.cpu_targets import run_on_other_target

INPUT_SHAPE = (2, 6, 70)
UNARY_OPERATORS = ("sqrt", "exp", "erf", "floor")
BINARY_OPERATORS = ("add", "subtract", "multiply", "divide", "maximum", "minimum")


class BackboneBuilder:
    def __init__(self, input_shape, seed=0):
        self.operations, self.shapes, self.tensors = [("input", (), (0,))], [input_shape], {}
        self.generator = np.random.default_rng(seed)

    def add_tensor(self, *shape):
        self.operations.append(("tensor", (), (len(self.tensors),)))
        self.tensors[str(len(self.tensors))] = self.generator.standard_normal(shape).astype(np.float32) / 4
        self.shapes.append(shape)
        return len(self.shapes) - 1

    def add_operation(self, operator, *operands, attributes=()):
        self.shapes.append(infer_shape(operator, [self.shapes[item] for item in operands], attributes))
        self.operations.append((operator, operands, tuple(map(int, attributes))))
        return len(self.shapes) - 1

    def create_backbone(self):
        return Backbone(
            input_shape=self.shapes[0], tensor_names=tuple(self.tensors), operations=self.operations
        )

    def compute_features(self, batch):
        with np.errstate(all="ignore"):
            return Interpreter(self.create_backbone(), self.tensors.__getitem__).compute_features(batch)

    def compute_expected_features(self, batch):
        values = [batch]
        for operator, operands, attributes in self.operations[1:]:
            if operator == "tensor":
                values.append(self.tensors[str(attributes[0])])
                continue
            with np.errstate(all="ignore"):
                values.append(interpreter.apply_operator(operator, [values[i] for i in operands], attributes))
        return values[-1] + np.float32(0)


def add_random_operation(builder, value):
    generator, shape, add = builder.generator, builder.shapes[value], builder.add_operation
    axis = int(generator.choice([len(shape) - 1, generator.integers(len(shape))]))
    peers = [index for index, item in enumerate(builder.shapes) if item == shape]
    match generator.integers(12):
        case 0:
            return add(str(generator.choice(UNARY_OPERATORS)), value)
        case 1 | 2:
            other = int(generator.choice(peers[-4:]))
        case 3 | 4 | 5:
            lengths = shape[generator.integers(len(shape) + 1) :]
            other = builder.add_tensor(*(length if generator.random() < 0.7 else 1 for length in lengths))
        case 6 | 7:
            other = add(str(generator.choice(["sum", "max"])), value, attributes=[axis])
        case 8:
            rows = (math.prod(shape[:-1]), shape[-1])
            halves = (2, rows[0] // 2, rows[1]) if rows[0] % 2 == 0 else (1, *rows)
            return add("reshape", value, attributes=[rows, halves][generator.integers(2)])
        case 9:
            axes = [*generator.permutation(len(shape) - 1), len(shape) - 1]
            return add("permute", value, attributes=axes[::-1] if generator.random() < 0.2 else axes)
        case 10:
            return add(
                "matmul", value, builder.add_tensor(*shape[:-2], shape[-1], int(generator.integers(60, 99)))
            )
        case _:
            return add_random_slice(builder, value) if generator.random() < 0.3 else value
    return add(str(generator.choice(BINARY_OPERATORS)), *map(int, generator.permutation([value, other])))


def add_random_slice(builder, value):
    shape, generator = builder.shapes[value], builder.generator
    axis = generator.integers(len(shape))
    start, stop = sorted(generator.choice(shape[axis] + 1, 2, replace=False))
    return builder.add_operation("slice", value, attributes=(int(axis), int(start), int(stop), 1))


def check_random_backbones(first_seed):
    """Return the digest of the features, in which every NaN has the same bits."""
    digest = hashlib.sha256()
    for seed in range(first_seed, first_seed + 150):
        builder, value = BackboneBuilder(INPUT_SHAPE, seed), 0
        for _ in range(builder.generator.integers(1, 16)):
            value = add_random_operation(builder, value)
        add_random_slice(builder, value)
        batch = builder.generator.standard_normal(INPUT_SHAPE, np.float32)
        batch[0, 0, :4] = [0.0, -0.0, np.inf, np.nan] if seed % 4 == 0 else 0.0
        features = builder.compute_features(batch)
        np.testing.assert_array_equal(features, builder.compute_expected_features(batch), strict=True)
        digest.update(np.where(np.isnan(features), np.float32("nan"), features).tobytes())
    return digest.hexdigest()


@pytest.mark.parametrize("first_seed", [150, 300, 450])
def test_random_backbone_has_the_bits_of_single_operations(first_seed):
    check_random_backbones(first_seed)


def test_other_cpu_target_has_the_same_bits():
    assert run_on_other_target(check_random_backbones, [0]) == [check_random_backbones(0)]


@pytest.fixture
def attention():
    """A block of attention, of whose 70 tokens the features are the first."""
    builder = BackboneBuilder((2, 70, 64))
    add = builder.add_operation
    rows = add("reshape", 0, attributes=(140, 64))
    queries, keys, values = (
        add("reshape", add("matmul", rows, builder.add_tensor(64, 64)), attributes=(2, 70, 64))
        for _ in range(3)
    )
    scores = add("matmul", queries, add("permute", keys, attributes=(0, 2, 1)))
    scores = add("exp", add("subtract", scores, add("max", scores, attributes=[2])))
    scores = add("divide", scores, add("sum", scores, attributes=[2]))
    rows = add("reshape", add("matmul", scores, values), attributes=(140, 64))
    tokens = add("reshape", add("matmul", rows, builder.add_tensor(64, 64)), attributes=(2, 70, 64))
    add("slice", add("add", tokens, 0), attributes=(1, 0, 1, 1))
    return builder


def test_unread_tokens_are_not_multiplied_and_a_softmax_is_one_pass(attention, monkeypatch):
    batch, calls = attention.generator.standard_normal(attention.shapes[0], np.float32), []
    expected, apply_operator, compute_outputs = (
        attention.compute_expected_features(batch),
        interpreter.apply_operator,
        FusedOperations.compute_outputs,
    )

    def record_operator(operator, operands, attributes):
        calls.append((operator, math.prod(operands[0].shape[:-1])))
        return apply_operator(operator, operands, attributes)

    def record_fused_operations(fused, inputs):
        calls.append(("fused", math.prod(inputs[0].shape[:-1])))
        return compute_outputs(fused, inputs)

    monkeypatch.setattr(interpreter, "apply_operator", record_operator)
    monkeypatch.setattr(FusedOperations, "compute_outputs", record_fused_operations)
    np.testing.assert_array_equal(attention.compute_features(batch), expected, strict=True)
    assert [row_count for operator, row_count in calls if operator == "matmul"] == [2, 140, 140, 2, 2, 2]
    operators = [
        operator for operator, _ in calls if operator not in ("reshape", "slice", "permute", "matmul")
    ]
    assert operators == ["fused", "add"]
