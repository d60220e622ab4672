"""Refusing models that are not single-label classifiers.

The Fisher, the class statistics and the scores assume a softmax over the model's outputs. For any other
objective they would be wrong without an error.
"""

import torch
from torch import Tensor

from fedmerge.errors import InvalidInputError
from fedmerge.torch.data.batches import LOSS_FUNCTION_HINT
from fedmerge.torch.spec.tracing import Trace, find_producer

# Soft labels may be rounded, or smoothed without normalisation. A multi-label row sums to 0, 2 or more.
_ROW_SUM_TOLERANCE = 0.1
# With fewer samples, the outputs of a classifier can be close to its soft labels by chance.
_MIN_REGRESSION_SAMPLE_COUNT = 8
_UNIT_NORM_TOLERANCE = 1e-5
_EMBEDDING_EVIDENCE = "The model's output is normalised to length 1, like an embedding."
_NORMS = ("norm", "linalg_norm", "linalg_vector_norm")
_NORM_ADJUSTMENTS = ("add", "clamp", "clamp_min", "expand", "expand_as")


def _create_task_error(evidence: str) -> InvalidInputError:
    return InvalidInputError("unsupported_task", f"{evidence} {LOSS_FUNCTION_HINT}")


def refuse_embedding_output(trace: Trace) -> None:
    """Raise if the traced model divides its output by that output's norm."""
    operation = find_producer(trace.logits)
    if operation is None:
        return
    is_normalized = operation.call.name == "normalize"
    if operation.call.name.removesuffix("_") in ("div", "truediv") and len(operation.inputs) == 2:
        norm = find_producer(operation.inputs[1], _NORM_ADJUSTMENTS)
        is_normalized = (
            norm is not None and norm.call.name in _NORMS and norm.inputs[0] is operation.inputs[0]
        )
    if is_normalized:
        raise _create_task_error(_EMBEDDING_EVIDENCE)


def validate_targets(labels: Tensor, logits: Tensor) -> None:
    """Raise unless ``labels`` [N, ...] can be the targets of a softmax over ``logits`` [N, C].

    A model with one output z has the logits (0, z). Negative integers mark samples without a label.
    """
    _refuse_unit_vectors(logits.detach().cpu().double())
    rows = labels.detach().cpu().reshape(len(labels), -1).double()
    if rows.shape[1] == 1:
        _validate_scalar_targets(rows[:, 0], logits.detach().cpu().double())
    elif rows.shape[1] != logits.shape[1]:
        raise _create_task_error(
            f"The labels have shape {list(labels.shape)}; expected one class index, or {logits.shape[1]} "
            "class probabilities, per sample."
        )
    else:
        is_distribution = (rows >= 0).all(dim=1) & ((rows.sum(dim=1) - 1).abs() <= _ROW_SUM_TOLERANCE)
        if not is_distribution.all():
            row = rows[~is_distribution][0]
            raise _create_task_error(
                f"A row of the labels has the sum {row.sum():.3g} and the minimum {row.min():.3g}, like a "
                "multi-label or regression target; expected non-negative values with the sum 1."
            )


def _refuse_unit_vectors(logits: Tensor) -> None:
    """Detect a normalisation that ``refuse_embedding_output`` does not recognise among the operations."""
    has_unit_norms = ((logits.norm(dim=1) - 1).abs() < _UNIT_NORM_TOLERANCE).all()
    if has_unit_norms and len(logits.unique(dim=0)) >= _MIN_REGRESSION_SAMPLE_COUNT:
        raise _create_task_error(_EMBEDDING_EVIDENCE)


def _validate_scalar_targets(labels: Tensor, logits: Tensor) -> None:
    has_one_output = logits.shape[1] == 2 and not logits[:, 0].any()
    fractions = labels[labels != labels.round()]
    if len(fractions) and not (has_one_output and ((fractions > 0) & (fractions < 1)).all()):
        extreme = fractions[(fractions - 0.5).abs().argmax()]
        raise _create_task_error(
            f"A label is {extreme:.4g}, like a regression target; expected a class index."
        )
    if has_one_output and labels.max() > 1:
        raise _create_task_error(
            f"The model has one output and a label is {labels.max():.4g}, like a regression target; "
            "expected labels from 0 to 1."
        )
    if len(fractions) >= _MIN_REGRESSION_SAMPLE_COUNT:
        outputs = logits[:, 1]
        if 2 * torch.dist(outputs, labels) < torch.dist(outputs.sigmoid(), labels):
            raise _create_task_error(
                "The model's output approximates the labels without a sigmoid, like that of a regression."
            )
    if labels.max() >= logits.shape[1]:
        raise InvalidInputError(
            "invalid_labels",
            f"A label is {labels.max():.0f}; expected class indices from 0 to {logits.shape[1] - 1}, one for "
            "each output of the model. An embedding model needs loss_function.",
        )
