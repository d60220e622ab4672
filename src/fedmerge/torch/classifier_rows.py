"""The class names that ``load_model`` records on a model, and resizing its classifier in place."""

from collections.abc import Mapping

import torch
from torch import Tensor, nn

from fedmerge.errors import InvalidInputError
from fedmerge.formats.catalog import RowNames
from fedmerge.formats.model_file import ModelArrays

_ATTRIBUTE = "_fedmerge_classes"  # It holds plain tuples, so that it survives deepcopy and pickle.


def record_classes(root: nn.Module, arrays: ModelArrays) -> None:
    if arrays.class_names is not None:
        setattr(root, _ATTRIBUTE, (arrays.class_names, arrays.class_tensor_names))
    elif hasattr(root, _ATTRIBUTE):
        delattr(root, _ATTRIBUTE)


def get_recorded_classes(root: nn.Module) -> tuple[RowNames | None, tuple[str, ...]]:
    """Return the class of each row and the names of the class tensors, unless their size has changed."""
    names, tensor_names = getattr(root, _ATTRIBUTE, (None, ()))
    parameters = dict(root.named_parameters(remove_duplicate=False))
    is_current = all(
        name in parameters and len(parameters[name]) == len(names or ()) for name in tensor_names
    )
    return (names, tensor_names) if is_current else (None, ())


def pad_row_names(names: RowNames, row_count: int) -> RowNames:
    return names + (None,) * (row_count - len(names))


def list_resized_tensors(tensors: Mapping[str, Tensor], arrays: ModelArrays) -> dict[str, Tensor]:
    """Return ``tensors``, with placeholders that have the row count of ``arrays`` for the class tensors."""
    return dict(tensors) | {
        name: tensors[name].new_empty((len(arrays[name]), *tensors[name].shape[1:]), device="meta")
        for name in arrays.class_tensor_names
        if name in tensors
    }


def resize_classifier(model: nn.Module, root: nn.Module, arrays: ModelArrays) -> None:
    """Give the class tensors of ``root``, the unwrapped ``model``, the row count of ``arrays``.

    Each parameter keeps its identity: an optimizer that holds it goes on updating it, or fails on the shape
    of its state, where a replaced parameter would silently stop training.
    """
    for name in arrays.class_tensor_names:
        parameter, row_count = root.get_parameter(name), len(arrays[name])
        module = root.get_submodule(name.rpartition(".")[0])
        if len(parameter) != row_count:
            if any(isinstance(item, nn.parallel.DistributedDataParallel) for item in model.modules()):
                raise InvalidInputError(
                    "unsupported_model",
                    f"Tensor {name!r} must change from {len(parameter)} to {row_count} rows, which "
                    "DistributedDataParallel does not permit. Call load_model before wrapping the model.",
                )
            resized = parameter.new_zeros((row_count, *parameter.shape[1:]))
            parameter.grad = None
            # A live graph keeps the gradient accumulator and its old shape. A change of dtype discards it.
            parameter.data = parameter.new_empty(0, dtype=torch.complex64)
            parameter.data = resized
        if isinstance(module, nn.Linear):
            module.out_features = row_count
