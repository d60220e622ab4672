"""The function of a classifier's head: logits = features · rowsᵀ + bias_scale · bias.

The *operand* is the tensor that the head multiplies with its weight. The features are the operand times the
head's scale, so a scale, fixed or learned, belongs to the backbone.
"""

from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn
from torch.nn import functional
from torch.utils._pytree import tree_map_only

from fedmerge.errors import InvalidInputError
from fedmerge.formats.head import HeadSpec
from fedmerge.formats.spec import ModelSpec
from fedmerge.torch.data.batches import Batch
from fedmerge.torch.model.inference import compute_logits, prepare_arguments, run_model
from fedmerge.torch.model.operations import (
    CONVOLUTIONS,
    PRODUCTS,
    Call,
    DependencyMode,
    OperationMode,
    list_tensors,
)

_PROBE_COUNT = 4
_MIN_PROBED_LOGIT_COUNT = 32
_MAX_PROBED_CLASS_COUNT = 1024
_MIN_TOLERANCE = 4e-3  # A product in TensorFloat-32 has a relative error of about 1e-3.
_TOLERANCE_ULP_COUNT = 4


class _OperandFound(BaseException):
    """Ends a forward pass. It is no ``Exception``, which the model could catch."""


class OperandRecorder(DependencyMode):
    """Keeps the operand of the last product with a function of ``weight``, with its features last.

    With ``ends_pass``, the first such product raises ``_OperandFound`` instead of running.
    """

    def __init__(self, weight: Tensor, ends_pass: bool = False) -> None:
        super().__init__()
        self._ends_pass, self.product_count = ends_pass, 0
        self._weight = weight
        self.mark_sources([weight])
        self.operand: Tensor | None = None

    def handle_call(self, call: Call) -> Any:
        if call.name in PRODUCTS and self.reads_sources(call):
            factors = [item for item in list_tensors((*call.args, *call.kwargs.values())) if item.ndim > 1]
            # With a tied weight, the operand depends on it too.
            operand = min(factors, key=lambda item: (item is self._weight, self.depends_on_sources(item)))
            self.operand = operand.detach()
            if call.name in CONVOLUTIONS:
                self.operand = self.operand.movedim(1, -1)
            elif call.name in ("matmul", "mm") and operand is not factors[0]:
                self.operand = self.operand.mT
            self.product_count += 1
            if self._ends_pass:
                raise _OperandFound
        return call.run()


class HeadFunction(NamedTuple):
    """With ``normalizes_operand``, the head divides by the operand's norm during or after the product."""

    head: HeadSpec
    feature_count: int
    scale: float = 1.0
    bias_scale: float = 1.0
    normalizes_operand: bool = False

    def convert_operand(self, operand: Tensor) -> Tensor:
        """Return the float32 features [N, D]. A head that pools its logits has the mean over positions."""
        features = operand.float().reshape(len(operand), -1, self.feature_count).mean(dim=1)
        return self.scale * (functional.normalize(features) if self.normalizes_operand else features)

    def get_stored_rows(self, tensors: Mapping[str, Tensor]) -> Tensor:
        return tensors[self.head.weight].detach().movedim(self.head.class_axis, 0).flatten(1)

    def compute_linear_layer(self, tensors: Mapping[str, Tensor]) -> tuple[Tensor, Tensor]:
        """Return the float32 weight [C, D] and bias [C] that map the features to the logits."""
        head, rows = self.head, self.get_stored_rows(tensors).float()
        if head.normalizes_rows:
            rows = functional.normalize(rows)
        if head.magnitude:
            rows = rows * tensors[head.magnitude].detach().float().reshape(-1, 1)
        bias = tensors[head.bias].detach().float() if head.bias else rows.new_zeros(len(rows))
        return rows, self.bias_scale * bias

    @torch.no_grad()
    def compute_features(
        self, model: nn.Module, batch: Batch, substitutes: Mapping[str, Tensor] | None = None
    ) -> tuple[Tensor, Tensor]:
        """Return the float32 features [N, D] and the logits [N, C]. ``substitutes`` must hold the head."""
        name = self.head.weight
        with OperandRecorder(substitutes[name] if substitutes else model.get_parameter(name)) as recorder:
            logits = compute_logits(model, batch, OperationMode(), substitutes)
        return self.convert_operand(recorder.operand), logits

    def prepare_extraction(
        self, model: nn.Module, example: Batch, substitutes: Mapping[str, Tensor] | None = None
    ) -> Callable[[Batch], Tensor]:
        """Return a function that gives the features of ``compute_features``, without the cost of the logits.

        If the weight takes part in several products for ``example``, the function runs the whole model.
        """
        weight = substitutes[self.head.weight] if substitutes else model.get_parameter(self.head.weight)

        def record_operand(batch: Batch, ends_pass: bool) -> OperandRecorder:
            # With statistics_inputs, a pass on those precedes the batch's own.
            recorder = OperandRecorder(weight, ends_pass and batch.statistics_inputs is None)
            with torch.no_grad(), recorder, suppress(_OperandFound):
                compute_logits(model, batch, OperationMode(), substitutes)
            return recorder

        has_one_product = record_operand(example, False).product_count == 1
        return lambda batch: self.convert_operand(record_operand(batch, has_one_product).operand)  # type: ignore[arg-type]


def measure_head(
    model: nn.Module, spec: ModelSpec, tensors: Mapping[str, Tensor], inputs: Any
) -> HeadFunction:
    """Return the function of the classifier of ``spec``, in the isolated ``model`` with ``tensors``."""
    if spec.head is None:
        return HeadFunction(spec.classifier_head, spec.feature_count)
    function = fit_head_function(model, spec.head, tensors, inputs)
    if function is None:
        raise InvalidInputError(
            "unsupported_model", f"The model's logits are not those of the spec's head ({spec.head})."
        )
    return function


@torch.no_grad()
def fit_head_function(
    model: nn.Module, head: HeadSpec, tensors: Mapping[str, Tensor], inputs: Any
) -> HeadFunction | None:
    """Fit the scales to passes with random tensors of ``head``. Return None unless that gives the logits."""
    weight = tensors[head.weight]
    unscaled = HeadFunction(head, weight.numel() // weight.shape[head.class_axis])
    candidates = [unscaled, unscaled._replace(normalizes_operand=True)]
    generator, equations = torch.Generator().manual_seed(0), []
    for _ in range(_PROBE_COUNT):
        substitutes = {**tensors, **_draw_head_tensors(head, tensors, generator)}
        with OperandRecorder(substitutes[head.weight]) as recorder:
            logits = run_model(model, _replace_zeros(model, inputs, generator), None, substitutes)
        rows, bias = unscaled.compute_linear_layer(substitutes)
        operand = recorder.operand
        if (
            operand is None
            or operand[0].numel() % rows.shape[1]
            or logits.numel() != len(operand) * len(rows)
        ):
            return None
        terms = [item.convert_operand(operand) @ rows.T for item in candidates]
        terms += [bias.expand_as(terms[0]), logits.float().reshape_as(terms[0])]
        block = torch.stack([term[:, :_MAX_PROBED_CLASS_COUNT] for term in terms], dim=2).cpu().double()
        # A softmax ignores a sample's common offset, such as that of log_softmax.
        equations.append((block - block.mean(dim=1, keepdim=True)).flatten(0, 1))
        if sum(map(len, equations)) >= _MIN_PROBED_LOGIT_COUNT:
            break
    *products, biases, targets = torch.cat(equations).nan_to_num(0, 0, 0).unbind(dim=1)
    tolerance = max(_MIN_TOLERANCE, _TOLERANCE_ULP_COUNT * torch.finfo(weight.dtype).eps)
    best_function, max_error = None, tolerance * float(targets.norm())
    for candidate, product in zip(candidates, products, strict=True):
        design = torch.column_stack([product, biases] if head.bias else [product])
        scales = torch.linalg.pinv(design) @ targets
        if (error := float(torch.dist(design @ scales, targets))) < max_error and (scales > 0).all():
            bias_scale = float(scales[1]) if head.bias and abs(scales[1] - 1) > tolerance else 1.0
            best_function = candidate._replace(scale=float(scales[0]), bias_scale=bias_scale)
            max_error = error / 2
    return best_function


def _draw_head_tensors(
    head: HeadSpec, tensors: Mapping[str, Tensor], generator: torch.Generator
) -> dict[str, Tensor]:
    """The rows get unequal norms, which tells a head that normalises them from one that does not."""
    drawn = {
        name: torch.randn(tensors[name].shape, generator=generator, device="cpu")
        for name in head.tensor_names
    }
    columns = drawn[head.weight].movedim(head.class_axis, -1)
    norms = 0.5 + 1.5 * torch.rand(columns.shape[-1], generator=generator, device="cpu")
    columns *= norms * (columns.shape[-1] / columns.numel()) ** 0.5
    return {name: tensor.to(tensors[name]) for name, tensor in drawn.items()}


def _replace_zeros(model: nn.Module, inputs: Any, generator: torch.Generator) -> Any:
    """Return the model's arguments. An example input of zeros could give features of zeros."""

    def replace_tensor(tensor: Tensor) -> Tensor:
        if not tensor.is_floating_point() or tensor.any():
            return tensor
        return torch.rand(tensor.shape, generator=generator, device="cpu").to(tensor)

    return tree_map_only(Tensor, replace_tensor, prepare_arguments(model, inputs))
