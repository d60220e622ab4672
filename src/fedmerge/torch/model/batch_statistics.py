"""Normalises a batch with the statistics of another one, where a BatchNorm has no running statistics.

A batch of a few rare classes would otherwise lose the means of those classes.
"""

from typing import Any

import torch
from torch import Tensor
from torch.nn import functional
from torch.overrides import TorchFunctionMode

from fedmerge.torch.model.operations import Call, has_batch_statistics


class SharedStatistics(TorchFunctionMode):
    """The first pass under this mode measures the statistics, and the second one applies them."""

    def __init__(self) -> None:
        super().__init__()
        self.is_measuring = True
        self._statistics: list[tuple[Tensor, Tensor]] = []

    def __torch_function__(
        self, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        call = Call("batch_norm", func, args, kwargs or {})
        if func is not functional.batch_norm or not has_batch_statistics(call):
            return call.run()
        if self.is_measuring:
            self._statistics.append(torch.var_mean(args[0], [0, *range(2, args[0].ndim)], correction=0))
            return call.run()
        variance, mean = self._statistics.pop(0)
        weight, bias = call.get_argument(3, "weight"), call.get_argument(4, "bias")
        return func(args[0], mean, variance, weight, bias, eps=call.get_argument(7, "eps", 1e-5))
