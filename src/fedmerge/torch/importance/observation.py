"""Observing the output gradient of every call that reads a parameter, without touching ``.grad``."""

from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any

import torch
from torch import Tensor

from fedmerge.errors import InvalidInputError
from fedmerge.torch.importance.parameter_uses import ParameterUse, list_uses
from fedmerge.torch.model.gradient_graph import compute_gradients
from fedmerge.torch.model.operations import Call, OperationMode, list_tensors

# These keep the number and the order of the elements, so their result stands for the parameter itself.
_VIEWS = frozenset(
    {"contiguous", "flatten", "float", "reshape", "squeeze", "to", "type_as", "unsqueeze", "view"}
)


class _GradientTap(torch.autograd.Function):
    """The identity, in place. It makes its tensor depend on ``anchor`` and reports the tensor's gradient."""

    @staticmethod
    def forward(context: Any, tensor: Tensor, anchor: Tensor, report: Callable[[Tensor], None]) -> Tensor:
        context.mark_dirty(tensor)
        context.report = report
        return tensor

    @staticmethod
    def backward(context: Any, gradient: Tensor) -> tuple[Tensor, None, None]:
        context.report(gradient)
        return gradient, None, None


@dataclass(frozen=True)
class ObservedCall:
    """``uses`` is keyed by parameter name and by the number of that parameter's earlier uses in the pass."""

    call: Call
    output_shape: torch.Size
    uses: dict[tuple[str, int], ParameterUse]


class GradientObserver(OperationMode):
    """Records one forward pass. ``unobserved_names`` lists the parameters with a use of no closed form."""

    def __init__(self, parameters: Mapping[str, Tensor]) -> None:
        super().__init__()
        self.calls: list[ObservedCall] = []
        self.unobserved_names: set[str] = set()
        self.use_counts: Counter[str] = Counter()
        self._parameters = {id(parameter): (name, parameter) for name, parameter in parameters.items()}
        self._anchor = torch.zeros((), device="cpu", requires_grad=True)
        # The autograd graph refers to this list only, so that it forms no cycle with the recorded tensors.
        self._receivers: list[Callable[[int, Tensor], None]] = []
        self._read_versions: list[list[tuple[Tensor, int]]] = []

    def handle_call(self, call: Call) -> Any:
        result = call.run()
        if not list_tensors((result,)) and call.name != "setitem":
            return result
        arguments = list_tensors((*call.args, *call.kwargs.values()))
        if call.name in _VIEWS:
            arguments = arguments[:1]
        names = [self._parameters[id(tensor)][0] for tensor in arguments if id(tensor) in self._parameters]
        if names and call.name in (*_VIEWS, "getitem") and _is_full_view(call, result):
            self._parameters[id(result)] = names[0], result
            return result
        uses = {}
        if isinstance(result, Tensor) and torch.is_grad_enabled() and (names or call.name == "batch_norm"):
            for use in list_uses(call, result):
                if id(use.parameter) in self._parameters:
                    name = self._parameters[id(use.parameter)][0]
                    names.remove(name)
                    uses[name, self.use_counts[name]] = use
                    self.use_counts[name] += 1
            # A BatchNorm's gradient serves the layer before it, so those before the first layer are skipped.
            if uses or (call.name == "batch_norm" and self.calls):
                result = self._observe_output(ObservedCall(call, result.shape, uses), result, arguments)
        self.unobserved_names.update(names)
        return result

    def _observe_output(self, observed: ObservedCall, output: Tensor, arguments: list[Tensor]) -> Tensor:
        is_in_place = observed.call.name.endswith("_")
        if output._is_view() and not is_in_place:
            output = output.clone()
        report = partial(_report_gradient, self._receivers, len(self.calls))
        self.calls.append(observed)
        is_read_later = observed.call.name not in ("add", "add_")
        self._read_versions.append([(tensor, tensor._version) for tensor in arguments if is_read_later])
        tapped: Tensor = _GradientTap.apply(output, self._anchor, report)  # type: ignore[no-untyped-call]
        return tapped

    def backpropagate(
        self,
        logits: Tensor,
        probe: Tensor,
        receive: Callable[[ObservedCall, Tensor], None],
        keep_graph: bool = False,
        leaves: Sequence[Tensor] = (),
    ) -> Sequence[Tensor | None]:
        """Call ``receive`` with each observed call and the gradient of Σ probe⊙logits at its output.

        Return the gradients of ``leaves``, which autograd also passes to their hooks.
        """
        for observed, versions in zip(self.calls, self._read_versions, strict=True):
            if any(tensor._version != version for tensor, version in versions):
                raise InvalidInputError(
                    "unsupported_model",
                    f"The model modifies the input of a {observed.call.name} call in place, after that call; "
                    f"the gradient of {[name for name, _ in observed.uses]} needs that input.",
                )
        self._receivers.append(lambda index, gradient: receive(self.calls[index], gradient))
        try:
            return compute_gradients(logits, [self._anchor, *leaves], probe, keep_graph)[1:]
        finally:
            self._receivers.clear()


def _report_gradient(receivers: list[Callable[[int, Tensor], None]], index: int, gradient: Tensor) -> None:
    for receive in receivers:
        receive(index, gradient)


def _is_full_view(call: Call, result: Any) -> bool:
    if call.name == "getitem":
        items = call.args[1] if isinstance(call.args[1], tuple) else (call.args[1],)
        if not all(item is None or item is Ellipsis or isinstance(item, slice | int) for item in items):
            return False
    return isinstance(result, Tensor) and result.numel() == call.args[0].numel()
