"""Finds the matrix products and convolutions of a model's weights in its jaxpr, and observes them.

The model may transpose and reshape a weight. Applying the same operations to the indices of its elements
tells which row and column of the spec's layout each operand's unit is.
"""

from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import jax
import numpy as np
from jax import lax
from jax import numpy as jnp
from jax.extend.core import Jaxpr, JaxprEqn, Literal

from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import Array

Tensors = Mapping[str, Any]
Apply = Callable[[Tensors, Any], Any]
"""Returns the logits [N, classes] in evaluation mode, from the tensors by name and a batch of inputs."""

_INLINED_PRIMITIVES = ("jit", "remat2", "checkpoint")
_LAYOUT_PRIMITIVES = ("transpose", "reshape", "squeeze", "broadcast_in_dim")
_WINDOW_PARAMETERS = ("window_strides", "padding", "lhs_dilation", "rhs_dilation", "dimension_numbers")
_COPY_PRIMITIVES = ("convert_element_type", "copy", "stop_gradient", "sharding_constraint")

Evaluate = Callable[[JaxprEqn, list[Any]], Any]


def _bind_equation(equation: JaxprEqn, operands: Sequence[Any]) -> Any:
    with equation.ctx.manager:
        return equation.primitive.bind(*operands, **equation.primitive.get_bind_params(equation.params))


def _interpret(
    jaxpr: Jaxpr, constants: Sequence[Any], arguments: Sequence[Any], evaluate: Evaluate
) -> list[Any]:
    values = dict(zip((*jaxpr.constvars, *jaxpr.invars), (*constants, *arguments), strict=True))

    def read_values(atoms: Sequence[Any]) -> list[Any]:
        return [atom.val if isinstance(atom, Literal) else values[atom] for atom in atoms]

    for equation in jaxpr.eqns:
        operands = read_values(equation.invars)
        if equation.primitive.name in _INLINED_PRIMITIVES:
            inner = equation.params["jaxpr"]
            results = _interpret(
                getattr(inner, "jaxpr", inner), getattr(inner, "consts", ()), operands, evaluate
            )
        else:
            results = evaluate(equation, operands)
            results = results if equation.primitive.multiple_results else [results]
        values.update(zip(equation.outvars, results, strict=True))
    return read_values(jaxpr.outvars)


@dataclass(frozen=True)
class _WeightView:
    """``indices`` has the position in the flattened weight of each element."""

    name: str
    shape: tuple[int, ...]
    indices: Array


@dataclass(frozen=True)
class WeightUse:
    """One product with a weight, which is operand ``side``. The orders sort its units as in the spec."""

    name: str
    equation: JaxprEqn
    side: int
    input_order: Array
    output_order: Array

    @property
    def is_convolution(self) -> bool:
        return self.equation.primitive.name == "conv_general_dilated"

    @property
    def output_type(self) -> Any:
        return self.equation.outvars[0].aval

    @property
    def row_count(self) -> int:
        return int(self.output_type.size) // len(self.output_order)

    def arrange_inputs(self, operand: Any, rows: Any) -> Any:
        """Return ``rows`` of the matrix [row_count, inputs] that the weight multiplies."""
        parameters = self.equation.params
        if self.is_convolution:
            numbers, kernel_shape = parameters["dimension_numbers"], self.equation.invars[1].aval.shape  # type: ignore[attr-defined]
            patches = lax.conv_general_dilated_patches(
                operand,
                [kernel_shape[axis] for axis in numbers.rhs_spec[2:]],
                **{key: parameters[key] for key in _WINDOW_PARAMETERS},
            )
            operand = jnp.moveaxis(patches, numbers.out_spec[1], -1)
        else:
            axes = parameters["dimension_numbers"][0][1 - self.side]
            operand = jnp.moveaxis(operand, axes, tuple(range(-len(axes), 0)))
        return operand.reshape(self.row_count, -1)[rows][:, self.input_order].astype(jnp.float32)

    def arrange_outputs(self, output: Any, rows: Any) -> Any:
        """Return ``rows`` of the matrix [row_count, outputs], for a tensor with the product's shape."""
        if self.is_convolution:
            output = jnp.moveaxis(output, self.equation.params["dimension_numbers"].out_spec[1], -1)
        matrix = output.reshape(self.row_count, -1) if self.side else output.reshape(-1, self.row_count).T
        return matrix[rows][:, self.output_order].astype(jnp.float32)


def _describe_use(equation: JaxprEqn, side: int, view: _WeightView) -> WeightUse | None:
    """Return None unless the product contracts exactly the weight's axes after the first."""
    numbers, output_count = equation.params["dimension_numbers"], view.shape[0]
    if equation.primitive.name == "dot_general":
        axes = numbers[0][side]
        if numbers[1][side]:
            return None
        indices = np.moveaxis(view.indices, axes, range(-len(axes), 0))
        indices = indices.reshape(-1, np.prod([view.indices.shape[axis] for axis in axes], dtype=int))
    else:
        if not side or equation.params["feature_group_count"] * equation.params["batch_group_count"] != 1:
            return None
        indices = view.indices.transpose(numbers.rhs_spec)
        indices = indices.reshape(len(indices), -1)
    rows, columns = indices[:, 0] // indices.shape[1], indices[0] % indices.shape[1]
    if len(indices) != output_count or not np.array_equal(indices, rows[:, None] * len(columns) + columns):
        return None
    return WeightUse(view.name, equation, side, np.argsort(columns), np.argsort(rows))


class TracedModel:
    """``apply`` for one sample like ``example``. ``uses`` are those of ``weight_names``, in order."""

    def __init__(self, apply: Apply, tensors: Tensors, example: Any, weight_names: Collection[str]) -> None:
        self._names = list(tensors)

        def apply_to_sample(values: Sequence[Any], sample: Any) -> Any:
            return apply(dict(zip(self._names, values, strict=True)), sample[None])

        self._jaxpr, output = jax.make_jaxpr(apply_to_sample, return_shape=True)([*tensors.values()], example)
        if not isinstance(output, jax.ShapeDtypeStruct) or len(output.shape) != 2 or output.shape[0] != 1:
            message = f"apply returned {output} for one sample; expected logits of shape (1, class count)."
            raise InvalidInputError("unsupported_output", message)
        self.class_count: int = output.shape[1]
        self._products = self._find_products(tensors, weight_names)
        self.uses = [use for use in self._products if use is not None]

    def _find_products(self, tensors: Tensors, weight_names: Collection[str]) -> list[WeightUse | None]:
        products: list[WeightUse | None] = []

        def track_layout(equation: JaxprEqn, operands: list[Any]) -> Any:
            name, views = equation.primitive.name, [isinstance(item, _WeightView) for item in operands]
            if _is_product(equation):
                side = int(views[1])
                products.append(_describe_use(equation, side, operands[side]) if sum(views) == 1 else None)
            elif views == [True] and name in _COPY_PRIMITIVES:
                return operands[0]
            elif views == [True] and name in _LAYOUT_PRIMITIVES:
                view = operands[0]
                if equation.outvars[0].aval.size == view.indices.size:  # type: ignore[attr-defined]
                    return _WeightView(
                        view.name, view.shape, np.asarray(_bind_equation(equation, [view.indices]))
                    )
            return [None] * len(equation.outvars) if equation.primitive.multiple_results else None

        views = [
            _WeightView(name, tensor.shape, np.arange(tensor.size, dtype=np.int32).reshape(tensor.shape))
            if name in weight_names
            else None
            for name, tensor in tensors.items()
        ]
        _interpret(self._jaxpr.jaxpr, self._jaxpr.consts, [*views, None], track_layout)
        return products

    def compute_logits(
        self, tensors: Tensors, sample: Any, offsets: Sequence[Any] = ()
    ) -> tuple[Any, list[Any]]:
        """Return the logits [classes] and the other operand of each use.

        ``offsets`` are added to the uses' results, so their gradients are those at the layers' outputs.
        """
        products, operands_by_use = iter(self._products), list[Any]()

        def evaluate(equation: JaxprEqn, operands: list[Any]) -> Any:
            result = _bind_equation(equation, operands)
            if _is_product(equation) and (use := next(products)) is not None:
                result = result + offsets[len(operands_by_use)] if offsets else result
                operands_by_use.append(operands[1 - use.side])
            return result

        arguments = [*(tensors[name] for name in self._names), sample]
        (logits,) = _interpret(self._jaxpr.jaxpr, self._jaxpr.consts, arguments, evaluate)
        return logits[0], operands_by_use


def _is_product(equation: JaxprEqn) -> bool:
    return equation.primitive.name in ("dot_general", "conv_general_dilated")
