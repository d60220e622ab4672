"""Interception of the torch functions that a model calls.

A ``TorchFunctionMode`` sees the real calls of any Python model, whatever its control flow.
"""

import inspect
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any
from weakref import WeakValueDictionary

import torch
from torch import Tensor
from torch.nn import functional
from torch.overrides import TorchFunctionMode

CONVOLUTIONS = ("conv1d", "conv2d", "conv3d")
PRODUCTS = (*CONVOLUTIONS, "linear", "matmul", "mm", "addmm", "einsum", "inner", "cosine_similarity")
_OPERATOR_NAMES = {"__iadd__": "add_", "__isub__": "sub_", "__imul__": "mul_", "__itruediv__": "div_"}


@dataclass(frozen=True)
class Call:
    """One intercepted call. In-place variants end in ``_``; operators and properties have plain names."""

    name: str
    function: Callable[..., Any]
    args: tuple[Any, ...]
    kwargs: dict[str, Any]

    def get_argument(self, index: int, keyword: str, default: Any = None) -> Any:
        return self.args[index] if index < len(self.args) else self.kwargs.get(keyword, default)

    def run(self) -> Any:
        return self.function(*self.args, **self.kwargs)


def list_tensors(values: Iterable[Any]) -> list[Tensor]:
    """Flatten one level of sequences, which is all that torch functions take or return."""
    items = (item for value in values for item in (value if isinstance(value, tuple | list) else (value,)))
    return [item for item in items if isinstance(item, Tensor)]


def _get_operation_name(function: Any) -> str:
    name: str = getattr(function, "__name__", repr(function))
    if name == "__get__":
        return str(getattr(function.__self__, "__name__", name))
    if function in (torch.batch_norm, torch.instance_norm):  # Their arguments are in another order.
        return f"torch.{name}"
    return _OPERATOR_NAMES.get(name) or (name.strip("_") if name.startswith("__") else name.lstrip("_"))


def _attend(query: Tensor, key: Tensor, value: Tensor, head_count: int, options: dict[str, Any]) -> Any:
    """Run multi-head attention on projected inputs. Identity projections keep torch's mask semantics."""
    identity = torch.eye(query.shape[-1], dtype=query.dtype, device=query.device)
    projections: dict[str, Any] = dict.fromkeys(("in_proj_weight", "in_proj_bias", "out_proj_bias"))
    for name in ("q_proj_weight", "k_proj_weight", "v_proj_weight", "out_proj_weight"):
        projections[name] = identity
    options = options | projections | {"use_separate_proj_weight": True, "num_heads": head_count}
    return functional.multi_head_attention_forward(query, key, value, **options)


class DependencyMode(TorchFunctionMode):
    """Passes every call to ``handle_call``, and tracks which tensors depend on the marked ones."""

    def __init__(self) -> None:
        super().__init__()
        self._dependents: WeakValueDictionary[int, Tensor] = WeakValueDictionary()

    def mark_sources(self, values: Iterable[Any]) -> None:
        """Track the tensors in ``values``, such as a model's inputs, and all that are computed from them."""
        for tensor in list_tensors(values):
            self._dependents[id(tensor)] = tensor

    def depends_on_sources(self, value: Any) -> bool:
        return id(value) in self._dependents

    def reads_sources(self, call: Call) -> bool:
        return any(map(self.depends_on_sources, list_tensors((*call.args, *call.kwargs.values()))))

    def handle_call(self, call: Call) -> Any:
        return call.run()

    def _dispatch_call(self, call: Call, is_dependent: bool) -> Any:
        return self.handle_call(call)

    def __torch_function__(
        self, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        kwargs = dict(kwargs or {})
        if not args and "input" in kwargs:
            args = (kwargs.pop("input"),)
        call = Call(_get_operation_name(func), func, args, kwargs)
        is_dependent = self.reads_sources(call)
        result = self._dispatch_call(call, is_dependent)
        # A conversion such as weight.to(inputs) reads no value of its second argument.
        if is_dependent and (call.name not in ("to", "type_as") or self.depends_on_sources(args[0])):
            self.mark_sources(args[:1] if call.name == "setitem" else (result,))
        return result


class OperationMode(DependencyMode):
    """Also rewrites two functions that hide their structure."""

    def _dispatch_call(self, call: Call, is_dependent: bool) -> Any:
        if call.name == "multi_head_attention_forward":
            return self._decompose_attention(call)
        if call.name == "batch_norm" and is_dependent and has_batch_statistics(call):
            return self.handle_call(_detach_batch_statistics(call))
        return self.handle_call(call)

    def _invoke(self, function: Callable[..., Any], *args: Any) -> Any:
        return self.handle_call(Call(_get_operation_name(function), function, args, {}))

    def _decompose_attention(self, call: Call) -> Any:
        """Expose the projections of ``nn.MultiheadAttention`` as ``linear`` calls around ``attend``."""
        options = dict(inspect.signature(call.function).bind(*call.args, **call.kwargs).arguments)
        inputs = [options.pop(name) for name in ("query", "key", "value")]
        if any(options.get(name) is not None for name in ("bias_k", "static_k", "static_v")):
            return self.handle_call(call)
        bias = options["in_proj_bias"]
        if options.get("use_separate_proj_weight"):
            biases = (None,) * 3 if bias is None else self._invoke(torch.chunk, bias, 3)
            projected = [
                self._invoke(functional.linear, tensor, options[f"{name}_proj_weight"], part)
                for tensor, name, part in zip(inputs, "qkv", biases, strict=True)
            ]
        else:
            parts = {}
            for tensor in inputs:
                if id(tensor) not in parts:
                    packed = self._invoke(functional.linear, tensor, options["in_proj_weight"], bias)
                    parts[id(tensor)] = self._invoke(torch.chunk, packed, 3, -1)
            projected = [parts[id(tensor)][index] for index, tensor in enumerate(inputs)]
        projection = options["out_proj_weight"], options["out_proj_bias"]
        options = {name: value for name, value in options.items() if "proj" not in name}
        output, attention_weights = self._invoke(_attend, *projected, options["num_heads"], options)
        return self._invoke(functional.linear, output, *projection), attention_weights


def has_batch_statistics(call: Call) -> bool:
    """Instance normalisation is also written as ``batch_norm``, on one row of all samples' channels."""
    features = call.args[0]
    is_one_row = len(features) == 1 and features.numel() > features.shape[1]
    return call.get_argument(1, "running_mean") is None and not is_one_row


def _detach_batch_statistics(call: Call) -> Call:
    """Treat the statistics of a BatchNorm without running ones as constants, so samples stay independent."""
    features = call.args[0]
    axes = [axis for axis in range(features.ndim) if axis != 1]
    variance, mean = torch.var_mean(features.detach(), axes, correction=0)
    args = (features, mean, variance, call.get_argument(3, "weight"), call.get_argument(4, "bias"))
    return Call("batch_statistics_norm", call.function, args, {"eps": call.get_argument(7, "eps", 1e-5)})
