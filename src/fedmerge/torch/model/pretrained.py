"""The files with which a model's own ``from_pretrained`` loads a published model."""

import json
import sys
import tempfile
from collections.abc import Sequence
from contextlib import suppress
from copy import deepcopy
from pathlib import Path
from typing import Any

from torch import nn

from fedmerge.errors import InvalidInputError
from fedmerge.formats.model_export import MODEL_CONFIG_NAME, MODEL_NAME, UNMERGED_MODEL_NAME
from fedmerge.formats.model_file import ModelArrays
from fedmerge.torch.model.classifier_rows import is_class_count_name
from fedmerge.torch.model.state import isolate_parameters, load_model, unwrap_model


def _is_instance(model: nn.Module, module_name: str, class_name: str) -> bool:
    return module_name in sys.modules and isinstance(model, getattr(sys.modules[module_name], class_name))


def write_pretrained_files(model: nn.Module, arrays: ModelArrays, directory: Path) -> str:
    """Complete ``directory``, which has the attachments and ``arrays`` as ``MODEL_NAME``.

    Return the name that the file of ``arrays`` has afterwards. An attached configuration keeps the keys that
    the model's own lacks. ``model`` is unchanged.
    """
    class_names = [*filter(None, arrays.class_names or ())]
    with unwrap_model(model) as root:
        if _is_instance(root, "peft", "PeftModel"):
            adapted: Any = deepcopy(root)
            load_model(adapted, arrays, class_names=class_names or None)
            merged = adapted.merge_and_unload()
            name = _write_model_files(merged, class_names, directory)
            if name == MODEL_NAME and _is_instance(merged, "huggingface_hub", "PyTorchModelHubMixin"):
                # Its from_pretrained would silently skip every tensor, because they have peft's names.
                (directory / MODEL_NAME).rename(directory / (name := UNMERGED_MODEL_NAME))
                merged._save_pretrained(directory)
            return name
        if not _is_instance(root, "transformers", "PreTrainedModel"):
            return _write_model_files(root, class_names, directory)
    with isolate_parameters(model) as root:
        load_model(root, arrays, class_names=class_names or None)
        return _write_model_files(root, class_names, directory)


def _write_model_files(root: Any, class_names: Sequence[str], directory: Path) -> str:
    if _is_instance(root, "transformers", "PreTrainedModel"):
        # The published file lacks the tensor names and the metadata that every release of transformers reads.
        (directory / MODEL_NAME).rename(directory / UNMERGED_MODEL_NAME)
        _write_config(_save_pretrained(root, directory), class_names, directory, has_label_maps=True)
        return UNMERGED_MODEL_NAME
    if _is_instance(root, "huggingface_hub", "PyTorchModelHubMixin"):
        config = root._hub_mixin_config or {}
        _write_config(config if isinstance(config, dict) else vars(config), class_names, directory)
    return MODEL_NAME


def _save_pretrained(root: Any, directory: Path) -> dict[str, Any]:
    """Add the model's files to ``directory``, without replacing an attachment. Return its configuration."""
    if getattr(root, "_hf_peft_config_loaded", False):
        raise InvalidInputError(
            "unsupported_model",
            "The model has adapters of add_adapter, which from_pretrained would not find in the export. "
            "Wrap the model with peft.get_peft_model, or copy the result of Client.download_model.",
        )
    with tempfile.TemporaryDirectory(dir=directory) as saved_directory:
        # save_pretrained converts from the modules' own names, which unwrap_model may have hidden.
        # The instance's own method can be a callback's, which would write the rows of the member's labels.
        type(root).save_pretrained(
            root, saved_directory, state_dict=type(root).state_dict(root), max_shard_size=sys.maxsize
        )
        config: dict[str, Any] = json.loads(Path(saved_directory, MODEL_CONFIG_NAME).read_bytes())
        for path in Path(saved_directory).iterdir():
            if path.name != MODEL_CONFIG_NAME and not (directory / path.name).exists():
                path.rename(directory / path.name)
    return config


def _write_config(
    config: dict[str, Any], class_names: Sequence[str], directory: Path, *, has_label_maps: bool = False
) -> None:
    """Each key that describes the classes gets ``class_names``, because loaders differ in which they read."""
    path = directory / MODEL_CONFIG_NAME
    with suppress(FileNotFoundError, TypeError, ValueError):
        config = {**json.loads(path.read_bytes()), **config}
    if class_names:
        values: dict[str, Any] = {key: len(class_names) for key in config if is_class_count_name(key)}
        if "label_names" in config:  # The wrapper of timm's models prefers it to id2label.
            values["label_names"] = class_names
        if has_label_maps:
            values["id2label"] = dict(enumerate(class_names))
            values["label2id"] = {name: row for row, name in enumerate(class_names)}
        config = config | values
    path.write_text(json.dumps(config, indent=2) + "\n")
