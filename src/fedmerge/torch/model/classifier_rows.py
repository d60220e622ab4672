"""The class names that ``load_model`` records on a model, and resizing its classifier in place."""

import re
from collections.abc import Mapping, Sequence
from typing import Any

import torch
from torch import Tensor, nn

from fedmerge.errors import InvalidInputError
from fedmerge.formats.catalog import RowNames, find_rows
from fedmerge.formats.head import ClassTensors, HeadSpec
from fedmerge.formats.model_file import ModelArrays
from fedmerge.torch.model.problem_type import reset_problem_type
from fedmerge.torch.model.sharding import is_gathered_parameter

_ATTRIBUTE = "_fedmerge_classes"  # It holds plain tuples, so that it survives deepcopy and pickle.
_HEAD_ATTRIBUTE = "_fedmerge_head"
_CLASS_COUNT_ATTRIBUTE = re.compile(r"out_features|out_channels|(n|num)_?class(es)?|class_?(count|num)")


def is_class_count_name(name: str) -> bool:
    """Whether an argument of a whole model with this name is its number of classes."""
    return name == "num_labels" or ("class" in name and _CLASS_COUNT_ATTRIBUTE.fullmatch(name) is not None)


def record_classes(root: nn.Module, arrays: ModelArrays) -> None:
    if arrays.class_names is not None:
        setattr(root, _ATTRIBUTE, (arrays.class_names, (*arrays.class_tensor_names,)))
        head = arrays.class_tensor_names.head
        setattr(root, _HEAD_ATTRIBUTE, head and head.model_dump_json())
        update_label_attributes(root, arrays.class_names, arrays.class_tensor_names[0])
    elif hasattr(root, _ATTRIBUTE):
        delattr(root, _ATTRIBUTE)


def arrange_classifier_rows(
    root: nn.Module, tensor_names: ClassTensors, source_names: RowNames, target_names: RowNames
) -> None:
    """Permute the classifier's rows in place, from the order ``source_names`` to ``target_names``."""
    rows = torch.tensor(find_rows(target_names, source_names), device="cpu")
    axes = {root.get_parameter(name): tensor_names.get_axis(name) for name in tensor_names}
    for parameter, axis in axes.items():
        parameter.detach().copy_(parameter.detach().index_select(axis, rows.to(parameter.device)))
    setattr(root, _ATTRIBUTE, (target_names, (*tensor_names,)))
    update_label_attributes(root, target_names, tensor_names[0])


def update_label_attributes(root: nn.Module, names: RowNames, weight_name: str) -> None:
    """Update the description of the logits in the transformers and timm models around the classifier."""
    path = weight_name.split(".")
    for depth in range(len(path)):
        attributes = vars(root.get_submodule(".".join(path[:depth])))
        attributes.update({key: len(names) for key in ("num_labels", "num_classes") if key in attributes})
        config: Any = attributes.get("config")
        if hasattr(config, "id2label"):
            if (len(config.id2label or ()) == 1) != (len(names) == 1):
                reset_problem_type(config)
            config.id2label = {row: name or f"LABEL_{row}" for row, name in enumerate(names)}
            config.label2id = {name: row for row, name in config.id2label.items()}


def get_recorded_classes(root: nn.Module) -> tuple[RowNames | None, ClassTensors]:
    """Return the class of each row and the names of the class tensors, unless their size has changed."""
    names, tensor_names = getattr(root, _ATTRIBUTE, (None, ()))
    parameters = dict(root.named_parameters(remove_duplicate=False))
    head = getattr(root, _HEAD_ATTRIBUTE, None)
    tensor_names = ClassTensors(tensor_names, HeadSpec.model_validate_json(head) if head else None)
    is_current = all(
        name in parameters and tensor_names.count_classes(name, parameters[name].shape) == len(names or ())
        for name in tensor_names
    )
    return (names, tensor_names) if is_current else (None, ClassTensors())


def count_classifier_rows(root: nn.Module, tensor_names: Sequence[str]) -> int:
    return ClassTensors(tensor_names).count_classes(
        tensor_names[0], root.get_parameter(tensor_names[0]).shape
    )


def pad_row_names(names: RowNames, row_count: int) -> RowNames:
    return names + (None,) * (row_count - len(names))


def get_original_name(name: str) -> str:
    """Return the name of peft's unused original of a tensor in ``modules_to_save``, or else ``name``."""
    return re.sub(r"modules_to_save\.\w+", "original_module", name)


def list_resized_tensors(tensors: Mapping[str, Tensor], arrays: ModelArrays) -> dict[str, Tensor]:
    """Return a placeholder with the row count of ``arrays`` for each class tensor in ``tensors``.

    peft keeps the unused original of a classifier in ``modules_to_save``. It has the rows of the catalog at
    the time when the model was built, so it is resized too.
    """
    names, placeholders = arrays.class_tensor_names, {}
    for name in names:
        for key in (name, get_original_name(name)):
            if key in tensors and key in arrays:
                class_count = names.count_classes(name, arrays[key].shape)
                shape = names.resize_shape(name, tensors[key].shape, class_count)
                placeholders[key] = tensors[key].new_empty(shape, device="meta")
    return placeholders


def resize_classifier(
    model: nn.Module, root: nn.Module, placeholders: Mapping[str, Tensor], names: ClassTensors
) -> None:
    """Give the class tensors of ``root``, the unwrapped ``model``, the row counts of ``placeholders``.

    Each parameter keeps its identity: an optimizer that holds it goes on updating it, or fails on the shape
    of its state, where a replaced parameter would silently stop training.
    """
    is_replicated = any(isinstance(item, nn.parallel.DistributedDataParallel) for item in model.modules())
    for name, placeholder in placeholders.items():
        parameter = root.get_parameter(name)
        old_count, row_count = (names.count_classes(name, item.shape) for item in (parameter, placeholder))
        if old_count != row_count:
            if is_replicated or is_gathered_parameter(parameter):
                raise InvalidInputError(
                    "unsupported_model",
                    f"Tensor {name!r} must change from {old_count} to {row_count} rows, which "
                    "DistributedDataParallel and fully_shard do not permit. Call start_round or load_model "
                    "before wrapping the model.",
                )
            resized = parameter.new_zeros(placeholder.shape)
            parameter.grad = None
            # A live graph keeps the gradient accumulator and its old shape. A change of dtype discards it.
            parameter.data = parameter.new_empty(0, dtype=torch.complex64)
            parameter.data = resized
        # A margin's one-hot labels need the class count too.
        module = root.get_submodule(re.sub(r"(^|\.)(parametrizations\.\w+\.)?[^.]+$", "", name))
        for key in filter(_CLASS_COUNT_ATTRIBUTE.fullmatch, vars(module)):
            if getattr(module, key) == old_count or isinstance(module, nn.Linear):
                setattr(module, key, row_count)
