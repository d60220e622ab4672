"""Refuses a loop that trains a model as something other than the classifier that ``Member`` takes it for.

An embedding model and a classifier can have the same layers and labels, so only the loss tells them apart.
A softmax does not change if all logits rise alike, so its gradients sum to 0 over the classes.
"""

from torch import nn

from fedmerge.errors import InvalidInputError
from fedmerge.formats.spec import ModelSpec
from fedmerge.torch.model.sharding import is_distributed_tensor
from fedmerge.torch.model.state import get_parameters

# The norm of the sum of independent rows is about that of the whole gradient.
_MAX_RELATIVE_SUM = 0.2
# The gradient of a batch that the model fits perfectly consists of rounding errors.
_MIN_SUM_NORM = 1e-3


def refuse_other_loss(model: nn.Module, spec: ModelSpec) -> None:
    """Raise if the gradient of a plain linear classifier is not that of a softmax."""
    if spec.classifier is None or spec.head is not None:
        return
    gradient = get_parameters(model)[spec.class_tensor_names[0]].grad
    if gradient is None or is_distributed_tensor(gradient):
        return
    if gradient.float().sum(dim=0).norm() > _MIN_SUM_NORM + _MAX_RELATIVE_SUM * gradient.float().norm():
        raise InvalidInputError(
            "unsupported_task",
            "This step used neither compute_loss nor another softmax over the model's outputs. For an "
            "embedding model or any other task, pass loss_function to Member. If the outputs are the logits "
            "of a single-label classifier, pass check_inputs=False.",
        )
