"""Makes ``save_pretrained`` write the rows and names of the script's labels during a round."""

import copy
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from contextvars import ContextVar
from functools import partial
from typing import Any

from torch import nn

from fedmerge.formats.catalog import RowNames
from fedmerge.integrations.label_rows import convert_to_label_rows, find_class_tensors, find_label_order

is_saving_checkpoint = ContextVar("is_saving_checkpoint", default=False)
"""True while ``transformers.Trainer`` saves a checkpoint, which keeps all rows of the model."""


def _is_transformers_model(module: nn.Module) -> bool:
    """A Lightning script need not have transformers."""
    return "transformers" in sys.modules and isinstance(module, sys.modules["transformers"].PreTrainedModel)


@contextmanager
def replace_attribute(instance: Any, name: str, value: Any) -> Iterator[None]:
    attributes = vars(instance)
    previous = {name: attributes[name]} if name in attributes else {}
    attributes[name] = value
    try:
        yield
    finally:
        del attributes[name]
        attributes.update(previous)


@contextmanager
def _name_classes(model: nn.Module, names: RowNames) -> Iterator[None]:
    """Make the configurations around the classifier name these rows."""
    id2label = {row: name or f"LABEL_{row}" for row, name in enumerate(names)}
    with ExitStack() as stack:
        for module in model.modules():
            if _is_transformers_model(module) and find_class_tensors(module):
                stack.enter_context(replace_attribute(module.config, "id2label", id2label))
                label2id = {name: row for row, name in id2label.items()}
                stack.enter_context(replace_attribute(module.config, "label2id", label2id))
        yield


def select_label_state(model: nn.Module, state: dict[str, Any] | None) -> dict[str, Any]:
    state = model.state_dict() if state is None else copy.copy(state)
    state.update(convert_to_label_rows(state, find_class_tensors(model)))
    return state


def _save_pretrained(model: Any, *args: Any, **options: Any) -> Any:
    with ExitStack() as stack:
        order = find_label_order(model)
        if is_saving_checkpoint.get():
            if _is_transformers_model(model):
                # Trainer loads its checkpoints without converting the tensor names of transformers 4 back.
                options["save_original_format"] = False
            if order is not None:
                stack.enter_context(_name_classes(model, order.mapping.row_names))
        elif order is not None:
            state = select_label_state(model, options.get("state_dict"))
            if "state_dict" in options:
                options["state_dict"] = state
            else:  # Not every save_pretrained has that argument.
                stack.enter_context(replace_attribute(model, "state_dict", lambda *_, **__: copy.copy(state)))
            stack.enter_context(_name_classes(model, order.mapping.label_names))
        return type(model).save_pretrained(model, *args, **options)


def convert_pretrained_files(model: nn.Module) -> None:
    """A later copy of ``model`` converts its files too."""
    for module in model.modules():
        if hasattr(type(module), "save_pretrained"):
            vars(module)["save_pretrained"] = partial(_save_pretrained, module)


def stop_pretrained_conversion(model: nn.Module) -> None:
    for module in model.modules():
        vars(module).pop("save_pretrained", None)
