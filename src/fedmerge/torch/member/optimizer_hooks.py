"""Gradient clipping and the gradual addition of a drift correction, for the step hooks of an optimizer."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from typing import Any
from weakref import WeakKeyDictionary

import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.utils.weak import WeakIdKeyDictionary

from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import Array
from fedmerge.torch.member.optimizers import (
    WeightCopies,
    has_zero_rates,
    list_parameters,
    replace_hooks,
    unwrap_optimizer,
)
from fedmerge.torch.member.step_history import StepHistory
from fedmerge.torch.model.sharding import distribute_like
from fedmerge.torch.model.state import convert_to_tensors, get_parameters


@torch.no_grad()
def clip_gradients(optimizer: Optimizer, max_norm: float) -> None:
    """Clip the joint norm of the optimizer's gradients.

    A ``GradScaler`` unscales before it calls ``step``, except for a fused optimizer. That receives scaled
    gradients, and their scale in the attribute ``grad_scale``.
    """
    parameters = [p for group in optimizer.param_groups for p in group["params"] if p.grad is not None]
    gradients = [p.grad.coalesce().values() if p.grad.is_sparse else p.grad for p in parameters]
    norm = torch.nn.utils.get_total_norm(gradients)
    if (scale := getattr(optimizer, "grad_scale", None)) is not None:
        norm = norm / scale.to(norm.device)
    torch.nn.utils.clip_grads_with_norm_(parameters, max_norm, norm)


class CorrectionSchedule:
    """Adds ``corrections`` to the parameters over one round, in proportion to each step's learning rate.

    A parameter has received its whole correction once its rates sum to its entry of ``expected_rate_sums``.
    """

    def __init__(self, corrections: Mapping[str, Array], expected_rate_sums: Mapping[str, float]) -> None:
        self._expected_rate_sums = expected_rate_sums
        self._corrections = convert_to_tensors(
            {name: array for name, array in corrections.items() if expected_rate_sums[name]}
        )
        self._rounding_errors = WeakIdKeyDictionary()
        self._trained_names: set[str | None] = set()  # Empty if the optimizer deletes its gradients.
        self.rate_sums: dict[str, float] = {}
        self.step_counts: Counter[str] = Counter()
        self.history = StepHistory()

    @property
    def step_count(self) -> int:
        """The steps of the round. Optimizers of different parameters count once."""
        return max(self.step_counts.values(), default=0)

    def permute_rows(self, names: Iterable[str], rows: Tensor) -> None:
        """Give row i of each correction in ``names`` the values of its row ``rows[i]``."""
        for name in self._corrections.keys() & names:
            self._corrections[name] = self._corrections[name][rows]

    def get_applied_fraction(self, name: str) -> float:
        if name not in self._corrections:
            return 0.0
        return min(self.rate_sums.get(name, 0.0) / self._expected_rate_sums[name], 1.0)

    @torch.no_grad()
    def apply_step(
        self, optimizer: Optimizer, names: Mapping[Tensor, str | None], copies: WeightCopies
    ) -> None:
        """Add one step's part. ``names`` has the name of each optimized parameter, if the model holds it."""
        self._trained_names.update(names[p] for p in list_parameters(optimizer) if p.grad is not None)
        names_by_fraction: dict[float, dict[Tensor, str]] = defaultdict(dict)
        for group in optimizer.param_groups:
            rate = 1.0 if group.get("lr") is None else float(group["lr"])
            for parameter in group["params"]:
                if parameter.requires_grad and (name := names[parameter]) is not None:
                    applied_fraction = self.get_applied_fraction(name)
                    self.rate_sums[name] = self.rate_sums.get(name, 0.0) + rate
                    self.step_counts[name] += rate > 0
                    # The merge would count the correction of an untrained parameter as the member's change.
                    fraction = self.get_applied_fraction(name) - applied_fraction
                    if fraction and (name in self._trained_names or not self._trained_names):
                        names_by_fraction[fraction][parameter] = name
        copied_tensors = copies.find_tensors(optimizer) if names_by_fraction else {}
        for fraction, corrected_names in names_by_fraction.items():
            self._add_corrections(corrected_names, fraction, copied_tensors)

    def record_step(self, optimizer: Optimizer) -> None:
        if has_zero_rates(optimizer):  # The weights may be those of a checkpoint whose progress loads next.
            return
        self.history.record_progress(self.rate_sums, self.step_counts)

    def prepare_step(self, optimizer: Optimizer) -> None:
        if not has_zero_rates(optimizer):
            self.history.select_parameters(list_parameters(optimizer))
            if self.history.has_modified_weights:
                self.discard_undone_steps()

    def discard_undone_steps(self) -> None:
        """If the weights of an earlier step were restored, as by early stopping, restore its progress too."""
        progress = self.history.find_progress()
        if progress and all(count <= self.step_counts[name] for name, (_, count) in progress.items()):
            self.rate_sums = {name: rate_sum for name, (rate_sum, _) in progress.items()}
            self.step_counts = Counter({name: step_count for name, (_, step_count) in progress.items()})

    def _add_corrections(
        self, names: Mapping[Tensor, str], fraction: float, copies: Mapping[Tensor, Iterable[Tensor]]
    ) -> None:
        targets, corrections = [], []
        for parameter, name in names.items():
            correction = self._corrections[name] = distribute_like(self._corrections[name], parameter)
            for target in (parameter, *copies[parameter]):
                if target.element_size() >= correction.element_size():
                    targets.append(target)
                    corrections.append(correction.to(target.device))
                else:  # One step's part would round to 0 in 16 bits, so the rounding error is carried.
                    exact = target + fraction * correction + self._rounding_errors.get(target, 0)
                    self._rounding_errors[target] = exact - target.copy_(exact)
        if targets:
            torch._foreach_add_(targets, corrections, alpha=fraction)


class StepHooks:
    """Clips the gradients before each step of the attached optimizers, and applies ``schedule`` after it."""

    def __init__(self, model: nn.Module, max_gradient_norm: float | None) -> None:
        self.schedule: CorrectionSchedule | None = None
        self._model, self._max_gradient_norm = model, max_gradient_norm
        self._names: dict[Tensor, str | None] = {}
        self._optimizers: WeakKeyDictionary[Optimizer, None] = WeakKeyDictionary()  # An ordered set.

    def attach_optimizer(self, optimizer: Optimizer) -> None:
        """Install the hooks, once for each optimizer. They serve every later round."""
        *wrappers, innermost = unwrap_optimizer(optimizer)
        self._name_parameters(innermost)
        if not any(self._names[parameter] for parameter in list_parameters(innermost)):
            raise InvalidInputError("invalid_argument", "optimizer holds no parameter of the member's model.")
        if self._max_gradient_norm is not None:
            clip = partial(_clip_before_step, self._max_gradient_norm)
            replace_hooks(innermost, "clipping", innermost.register_step_pre_hook(clip))
        correct = partial(self._correct_after_step, WeightCopies(wrappers))
        replace_hooks(innermost, "correction", innermost.register_step_post_hook(correct))
        prepare = torch.compiler.disable(self._prepare_step)
        replace_hooks(innermost, "history", innermost.register_step_pre_hook(prepare))
        self._optimizers[innermost] = None

    def prepare_history(self) -> None:
        """A restarted process may finish its round without a step, which selects the hashed parameters."""
        if self.schedule is not None:
            for optimizer in self._optimizers:
                self.schedule.history.select_parameters(list_parameters(optimizer))

    def _prepare_step(self, optimizer: Optimizer, *_: Any) -> None:
        if self.schedule is not None:
            self.schedule.prepare_step(optimizer)

    def _name_parameters(self, optimizer: Optimizer) -> None:
        """Sharding replaces a model's parameters, so their names are looked up when they first appear."""
        if unnamed := [parameter for parameter in list_parameters(optimizer) if parameter not in self._names]:
            names: dict[Tensor, str] = {value: name for name, value in get_parameters(self._model).items()}
            self._names.update((parameter, names.get(parameter)) for parameter in unnamed)

    def _correct_after_step(self, copies: WeightCopies, optimizer: Optimizer, *_: Any) -> None:
        if self.schedule is not None:
            self._name_parameters(optimizer)
            self.schedule.apply_step(optimizer, self._names, copies)
            torch.compiler.disable(self.schedule.record_step)(optimizer)


def _clip_before_step(
    max_norm: float, optimizer: Optimizer, args: tuple[Any, ...], kwargs: dict[str, Any]
) -> tuple[tuple[Any, ...], dict[str, Any]] | None:
    """``args`` starts with the optimizer. A closure computes the gradients only inside ``step``."""
    closure = args[1] if len(args) > 1 else kwargs.get("closure")
    if closure is None:
        clip_gradients(optimizer, max_norm)
    elif not isinstance(optimizer, torch.optim.LBFGS):  # Its line search needs the true gradients.
        return args[:1], kwargs | {"closure": partial(_run_closure, closure, optimizer, max_norm)}
    return None


def _run_closure(closure: Callable[[], Any], optimizer: Optimizer, max_norm: float) -> Any:
    loss = closure()
    clip_gradients(optimizer, max_norm)
    return loss
