"""Finds the samples whose activations or gradients are not finite, or are extreme outliers.

A training loop survives such a sample if its ``GradScaler`` skips the step, or if it never draws it. The
inputs do not identify them, because a model may accept NaN as a missing value, or -inf as a mask.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from typing import Any, TypeVar

import torch
from torch import Tensor, nn

from fedmerge.errors import InvalidInputError
from fedmerge.torch.data.batches import Batch, merge_batches
from fedmerge.torch.data.skipping import SkipCounter
from fedmerge.torch.importance.observation import GradientObserver
from fedmerge.torch.importance.outlier_samples import MAX_MAGNITUDE_RATIO, OutlierDetector
from fedmerge.torch.model.inference import compute_logits
from fedmerge.torch.model.losses import LossFunction, compute_batch_loss
from fedmerge.torch.model.memory import BatchSizeLimit
from fedmerge.torch.model.operations import CONVOLUTIONS, OperationMode

Result = TypeVar("Result")

_BATCH_SIZE = 8


class SampleScreen:
    """It costs a second pass per sample, so it is only active once an attempt without it has failed."""

    def __init__(self, size_limit: BatchSizeLimit) -> None:
        self._size_limit = size_limit
        self._counter: SkipCounter | None = None
        self._first_message = ""
        self._detector = OutlierDetector()

    def run_attempts(self, function: Callable[[], Result], unit: str) -> Result:
        """``function`` reads its ``unit``, samples or batches, through this object."""
        if self._counter is None:
            try:
                return function()
            except InvalidInputError as error:
                if error.code != "non_finite_value":
                    raise
                self._first_message = error.message
        self._counter = SkipCounter(
            f"{unit} whose logits, loss or gradients hold NaN, infinity or extreme values"
        )
        result = function()
        self._counter.log_counts()
        return result

    def select_samples(self, root: nn.Module, batches: Iterable[Batch]) -> Iterator[Batch]:
        if (counter := self._counter) is None:
            for batch in batches:
                if self._detector.find_outlier_rows(root, batch):
                    raise InvalidInputError(
                        "non_finite_value",
                        "A sample's activations hold NaN or infinity, or exceed those of a median sample "
                        f"by a factor of {MAX_MAGNITUDE_RATIO:.0f}.",
                    )
                yield batch
            return
        for batch in merge_batches(batches, self._size_limit.limit_size(_BATCH_SIZE)):
            rows = sorted({*range(len(batch))}.difference(self._detector.find_outlier_rows(root, batch)))
            if not _is_finite(root, partial(_compute_log_partition, root, batch)):
                rows = [
                    row
                    for row in rows
                    if _is_finite(root, partial(_compute_log_partition, root, batch.select_rows([row, row])))
                ]
            counter.total_count += len(batch)
            counter.skipped_count += len(batch) - len(rows)
            if rows:
                yield batch.select_rows(rows)
        self._refuse_excess(counter)

    def select_batches(
        self, root: nn.Module, loss_function: LossFunction, batches: Iterable[tuple[Any, int]]
    ) -> Iterator[tuple[Any, int]]:
        """A loss may couple the samples, so their whole batch is skipped."""
        if (counter := self._counter) is None:
            yield from batches
            return
        for batch, size in batches:
            counter.total_count += 1
            if _is_finite(root, partial(compute_batch_loss, root, loss_function, batch)):
                yield batch, size
            else:
                counter.skipped_count += 1
        self._refuse_excess(counter)

    def _refuse_excess(self, counter: SkipCounter) -> None:
        if counter.is_excessive:
            raise InvalidInputError(
                "non_finite_value",
                f"{self._first_message} loader has {counter.format_counts()}, which are too many to skip.",
            )


def _compute_log_partition(root: nn.Module, batch: Batch, mode: OperationMode) -> Tensor:
    """It is finite also if a masked class has the logit -inf."""
    return compute_logits(root, batch, mode).float().logsumexp(dim=1).sum()


def _is_finite(root: nn.Module, compute_output: Callable[[OperationMode], Tensor]) -> bool:
    """Check the output, and the squares that the importance sums."""
    parameters: Mapping[str, Tensor] = dict(root.named_parameters())
    observer = GradientObserver(parameters)
    with torch.enable_grad():
        output = compute_output(observer)
    results = [bool(output.isfinite())]

    def check_squares(tensor: Tensor) -> None:
        results.append(bool(tensor.detach().float().square().sum().isfinite()))

    for observed in observer.calls:
        if observed.call.name in ("linear", *CONVOLUTIONS):
            check_squares(observed.call.args[0])
    observer.backpropagate(output, torch.ones_like(output), lambda _, gradient: check_squares(gradient))
    return all(results)
