"""Lets a training script that does not know the federation keep its own labels, loss and metrics.

A forward hook gives the script the logits of its own labels. Every cross-entropy is linear in the
log-probabilities, so the gradient that reaches them is -(sample weight) · (target), whatever mixup, label
smoothing, gradient accumulation or loss scaling the script applies. The backward pass reads the targets from
it, and continues with the gradient of the recipe's loss on all of the catalog's logits.
journal/design/trainer-callbacks.md has the alternatives.
"""

import logging
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn
from torch.nn import functional
from torch.utils._pytree import tree_map

from fedmerge.formats.catalog import find_rows
from fedmerge.formats.spec import ModelSpec
from fedmerge.torch.data.class_mapping import ClassMapping
from fedmerge.torch.model.classifier_rows import update_label_attributes
from fedmerge.torch.model.inference import extract_logits
from fedmerge.torch.model.problem_type import add_problem_type_hooks, remove_problem_type_hooks
from fedmerge.torch.model.state import unwrap_model

logger = logging.getLogger("fedmerge")

_LOG_SOFTMAX_FUNCTIONS = (functional.log_softmax, torch.log_softmax, Tensor.log_softmax)
_CONVERSION_NAMES = frozenset(
    {
        "bfloat16",
        "clone",
        "contiguous",
        "flatten",
        "float",
        "half",
        "reshape",
        "squeeze",
        "to",
        "type",
        "view",
    }
)
_SCALING_NAMES = frozenset({"__mul__", "__rmul__", "__truediv__", "div", "mul"})
_MIN_ONE_HOT_PROBABILITY = 1 - 1e-4


class RecipeLoss:
    """``compute_loss(logits, labels, label_smoothing)`` takes the logits of the classifier's rows."""

    def __init__(self, compute_loss: Callable[..., Tensor], mapping: ClassMapping | None) -> None:
        self._compute_loss, self._mapping = compute_loss, mapping
        self.is_active, self.call_count = True, 0
        self._has_reported_weights = False

    def compute_gradient(self, logits: Tensor, weighted_targets: Tensor) -> Tensor:
        """Return the gradient [N, rows] of Σ_i w_i loss(logits_i, t_i), for ``weighted_targets`` w_i t_i.

        Uniform smoothing would raise a class by the inverse of its prior, so the recipe's smoothing replaces
        it. Its share is the label count times the smallest probability in the batch's targets, or 0 with
        a single label, whose probability is always 1.
        """
        self.call_count += 1
        weights = weighted_targets.sum(dim=1)
        if not (has_target := weights > 0).any():
            return torch.zeros_like(logits)
        targets = weighted_targets / weights.where(has_target, 1)[:, None]
        floor = float(targets[has_target].min()) if targets.shape[1] > 1 else 0.0
        smoothing = min(floor * targets.shape[1], 1.0)
        if smoothing < _MIN_ONE_HOT_PROBABILITY:
            targets = (targets - floor) / (1 - smoothing)
        probabilities, indices = targets.max(dim=1)
        if (probabilities[has_target] > _MIN_ONE_HOT_PROBABILITY).all():
            labels = indices.where(has_target, -1)
        else:
            labels = targets.where(has_target[:, None], -1)
        if self._mapping is not None:
            has_target = has_target & (self._mapping.map_labels(indices) >= 0)
        with torch.enable_grad():
            inputs = logits.detach().float().requires_grad_()
            loss = self._compute_loss(inputs, labels, smoothing)
            (gradient,) = torch.autograd.grad(loss, inputs)
        return (gradient * (weights * has_target.sum())[:, None]).to(logits.dtype)

    def restore_rows(self, label_logits: Tensor) -> Tensor:
        """Return the logits of the classifier's rows, for a script that calls ``compute_loss`` itself."""
        self.call_count += label_logits.requires_grad
        if isinstance(label_logits, _TrainingLogits) and (forward_pass := label_logits.get_forward_pass()):
            return forward_pass.logits
        if self._mapping is None:
            return label_logits
        rows, row_count = self._mapping.label_rows.to(label_logits.device), len(self._mapping.row_names)
        logits = label_logits.new_full((len(label_logits), row_count + 1), -torch.inf)
        return logits.index_copy(1, rows % (row_count + 1), label_logits)[:, :-1]

    def report_class_weights(self) -> None:
        if not self._has_reported_weights:
            logger.warning(
                "The loss's class weights get no gradient, because the recipe balances the classes."
            )
        self._has_reported_weights = True


class _RecipeGradient(torch.autograd.Function):
    """The identity on the log-probabilities. A positive gradient is no target, and passes unchanged."""

    @staticmethod
    def forward(context: Any, log_probabilities: Tensor, logits: Tensor, loss: RecipeLoss) -> Tensor:
        context.save_for_backward(logits)
        context.loss = loss
        return log_probabilities.clone()

    @staticmethod
    def backward(context: Any, *gradients: Any) -> tuple[Tensor, Tensor | None, None]:
        (gradient,), (logits,) = gradients, context.saved_tensors
        if not context.loss.is_active:
            return gradient, None, None
        return gradient.clamp(min=0), context.loss.compute_gradient(logits, (-gradient).clamp(min=0)), None


@dataclass(eq=False)
class _ForwardPass:
    """All losses of one pass share its ``log_probabilities``, so the two of mixup give one soft target."""

    logits: Tensor
    label_logits: Tensor
    loss: RecipeLoss

    @cached_property
    def log_probabilities(self) -> Tensor:
        values = self.label_logits.float().log_softmax(dim=1)
        result: Tensor = _RecipeGradient.apply(values, self.logits, self.loss)  # type: ignore[no-untyped-call]
        return result

    def compute_cross_entropy(
        self, target: Tensor, weight: Tensor | None = None, *args: Any, **options: Any
    ) -> Tensor:
        def compute_loss(class_weights: Tensor | None) -> Tensor:
            return _compute_likelihood_loss(self.log_probabilities, target, class_weights, *args, **options)

        loss = compute_loss(None)
        if weight is None:
            return loss
        self.loss.report_class_weights()
        return loss + (compute_loss(weight.float()) - loss).detach()


def _compute_likelihood_loss(
    log_probabilities: Tensor,
    target: Tensor,
    weight: Tensor | None,
    size_average: bool | None = None,
    ignore_index: int = -100,
    reduce: bool | None = None,
    reduction: str = "mean",
    label_smoothing: float = 0.0,
) -> Tensor:
    """Return ``functional.cross_entropy``, which would normalise again and so mix the targets' gradient."""
    if size_average is not None or reduce is not None:
        reduction = "none" if reduce is False else "sum" if size_average is False else "mean"
    terms = -log_probabilities if weight is None else -log_probabilities * weight
    if target.shape == terms.shape:
        losses, total_weight = (terms * target).sum(dim=1), terms.new_tensor(len(terms))
        uniform_losses = terms.mean(dim=1)
    else:
        is_counted = target != ignore_index
        losses = functional.nll_loss(-terms, target, ignore_index=ignore_index, reduction="none")
        total_weight = is_counted.sum() if weight is None else weight[target[is_counted]].sum()
        uniform_losses = terms.mean(dim=1) * is_counted
    if label_smoothing:
        losses = torch.lerp(losses, uniform_losses, label_smoothing)
    return losses if reduction == "none" else losses.sum() / (total_weight if reduction == "mean" else 1)


class _TrainingLogits(Tensor):
    """The logits of one pass. A conversion or a scale keeps this class; any other result is plain."""

    _forward_pass: _ForwardPass
    _initial_version: int

    @classmethod
    def wrap_tensor(cls, tensor: Tensor, forward_pass: _ForwardPass) -> Tensor:
        result = tensor.as_subclass(cls)
        result._forward_pass, result._initial_version = forward_pass, tensor._version
        return result

    def get_forward_pass(self) -> _ForwardPass | None:
        """Return None after an in-place operation, which gives other logits."""
        with torch._C.DisableTorchFunctionSubclass():
            return self._forward_pass if self._version == self._initial_version else None

    @classmethod
    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def __torch_function__(
        cls, function: Any, types: Any, args: Sequence[Any] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        options, name = dict(kwargs or {}), getattr(function, "__name__", "")
        if name in ("__mul__", "mul") and len(args) == 2 and not isinstance(args[0], cls):
            args = args[::-1]
        logits = args[0] if args else None
        with torch._C.DisableTorchFunctionSubclass():
            if not isinstance(logits, cls) or (forward_pass := logits.get_forward_pass()) is None:
                return function(*args, **options)
            if torch.is_grad_enabled() and logits.requires_grad:
                if function is functional.cross_entropy:
                    return forward_pass.compute_cross_entropy(*args[1:], **options)
                if function in _LOG_SOFTMAX_FUNCTIONS and (*args[1:], options.get("dim"))[0] in (None, 1, -1):
                    return cls.wrap_tensor(forward_pass.log_probabilities, forward_pass)
            result = function(*args, **options)
            if name in _SCALING_NAMES and len(args) == 2 and torch.as_tensor(args[1]).numel() == 1:
                scaled_logits = function(forward_pass.logits, args[1], **options)
                return cls.wrap_tensor(result, _ForwardPass(scaled_logits, result, forward_pass.loss))
            if name in _CONVERSION_NAMES and isinstance(result, Tensor) and result.shape == logits.shape:
                return cls.wrap_tensor(result, forward_pass)
            return result


class RowOrder(NamedTuple):
    """The class of each row of a classifier that permutes the catalog of ``spec``."""

    spec: ModelSpec
    row_names: tuple[str, ...]


class LogitHook:
    """A forward hook that selects the logits ``rows``. A negative row, of a missing class, gives their mean.

    A copy or a pickle of the model, as for EMA, has the selection without ``loss``. ``row_order`` is None if
    the classifier has the catalog's order.
    """

    def __init__(
        self, rows: Tensor | None, loss: RecipeLoss | None = None, row_order: RowOrder | None = None
    ) -> None:
        self.rows, self.loss, self.row_order, self.call_count = rows, loss, row_order, 0
        self._has_missing_rows = rows is not None and bool((rows < 0).any())

    def __reduce__(self) -> tuple[Any, ...]:
        return LogitHook, (self.rows, None, self.row_order)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def __call__(self, _module: nn.Module, _args: Any, output: Any) -> Any:
        self.call_count += 1
        logits = result = extract_logits(output)
        if self.rows is not None:
            if self._has_missing_rows:
                result = torch.cat([logits, logits.detach().mean(dim=-1, keepdim=True)], dim=-1)
            result = result[..., self.rows.to(logits.device)]
        if self.loss is not None and self.loss.is_active and logits.requires_grad and logits.ndim == 2:
            result = _TrainingLogits.wrap_tensor(result, _ForwardPass(logits, result, self.loss))
        return tree_map(lambda leaf: result if leaf is logits else leaf, output)


class LoadingHook:
    """The base of a pre-hook of ``load_state_dict`` that is valid only beside the model's ``LogitHook``."""


def find_label_rows(mapping: ClassMapping) -> Tensor:
    """Return the row of each label, also of a retired class; -1 if the catalog lacks it."""
    return torch.tensor(find_rows(mapping.label_names, mapping.row_names), device="cpu")


def add_logit_hook(
    model: nn.Module, spec: ModelSpec, mapping: ClassMapping | None, loss: RecipeLoss | None = None
) -> LogitHook:
    """Hook a linear classifier itself, which precedes a loss inside ``forward``, or else the model."""
    rows = None if mapping is None else find_label_rows(mapping)
    row_order = None
    if mapping is not None and mapping.row_names != spec.class_names:
        row_order = RowOrder(spec, (*filter(None, mapping.row_names),))
    with unwrap_model(model) as root:
        module = root
        if spec.classifier is not None and spec.head is None:
            weight_name = spec.class_tensor_names[0]
            module = root.get_submodule(weight_name.rpartition(".")[0])
            if mapping is not None:
                update_label_attributes(root, mapping.label_names, weight_name)
                add_problem_type_hooks(root, weight_name)
        module.register_forward_hook(hook := LogitHook(rows, loss, row_order))
    return hook


def find_logit_hook(model: nn.Module) -> LogitHook | None:
    hooks = (hook for module in model.modules() for hook in module._forward_hooks.values())
    return next((hook for hook in hooks if isinstance(hook, LogitHook)), None)


def has_logit_hook(model: nn.Module) -> bool:
    return find_logit_hook(model) is not None


def remove_logit_hooks(model: nn.Module) -> None:
    for module in model.modules():
        remove_problem_type_hooks(module)
        for key, hook in list(module._forward_hooks.items()):
            if isinstance(hook, LogitHook):
                del module._forward_hooks[key]
        for key, wrapper in list(module._load_state_dict_pre_hooks.items()):
            if isinstance(getattr(wrapper, "hook", None), LoadingHook):
                del module._load_state_dict_pre_hooks[key]
