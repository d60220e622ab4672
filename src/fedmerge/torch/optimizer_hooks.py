"""Gradient clipping and the gradual addition of a drift correction, for the step hooks of an optimizer."""

from collections import defaultdict
from collections.abc import Mapping, Sequence

import torch
from torch import Tensor
from torch.optim import Optimizer

from fedmerge.formats.dtypes import Array
from fedmerge.torch.model_state import convert_to_tensor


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

    def __init__(
        self,
        parameters: Mapping[str, Tensor],
        corrections: Mapping[str, Array],
        expected_rate_sums: Mapping[str, float],
    ) -> None:
        self._names = {parameter: name for name, parameter in parameters.items()}
        self._expected_rate_sums = expected_rate_sums
        self._corrections = {
            name: convert_to_tensor(array) for name, array in corrections.items() if expected_rate_sums[name]
        }
        self._rounding_errors: dict[str, Tensor] = {}
        self.rate_sums: dict[str, float] = {}

    def get_applied_fraction(self, name: str) -> float:
        if name not in self._corrections:
            return 0.0
        return min(self.rate_sums.get(name, 0.0) / self._expected_rate_sums[name], 1.0)

    @torch.no_grad()
    def apply_step(self, optimizer: Optimizer) -> None:
        parameters_by_fraction = defaultdict(list)
        for group in optimizer.param_groups:
            rate = 1.0 if group.get("lr") is None else float(group["lr"])
            for parameter in group["params"]:
                if parameter.requires_grad and (name := self._names.get(parameter)) is not None:
                    applied_fraction = self.get_applied_fraction(name)
                    self.rate_sums[name] = self.rate_sums.get(name, 0.0) + rate
                    if fraction := self.get_applied_fraction(name) - applied_fraction:
                        parameters_by_fraction[fraction].append(parameter)
        for fraction, parameters in parameters_by_fraction.items():
            self._add_corrections(parameters, fraction)

    def _add_corrections(self, parameters: Sequence[Tensor], fraction: float) -> None:
        targets, corrections = [], []
        for parameter in parameters:
            name = self._names[parameter]
            correction = self._corrections[name] = self._corrections[name].to(parameter.device)
            if parameter.element_size() >= correction.element_size():
                targets.append(parameter)
                corrections.append(correction)
            else:  # One step's part would round to 0 in 16 bits, so the rounding error is carried forward.
                exact = parameter + fraction * correction + self._rounding_errors.get(name, 0)
                self._rounding_errors[name] = exact - parameter.copy_(exact)
        if targets:
            torch._foreach_add_(targets, corrections, alpha=fraction)
