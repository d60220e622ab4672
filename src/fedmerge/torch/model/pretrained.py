"""The files with which a model's own ``from_pretrained`` loads a published model."""

import json
import sys
from contextlib import suppress
from copy import deepcopy
from pathlib import Path
from typing import Any

from torch import nn

from fedmerge.formats.model_export import MODEL_CONFIG_NAME, MODEL_NAME, UNMERGED_MODEL_NAME
from fedmerge.formats.model_file import ModelArrays
from fedmerge.torch.model.classifier_rows import is_class_count_name
from fedmerge.torch.model.state import load_model


def _is_instance(model: nn.Module, module_name: str, class_name: str) -> bool:
    return module_name in sys.modules and isinstance(model, getattr(sys.modules[module_name], class_name))


def write_pretrained_files(root: nn.Module, arrays: ModelArrays, directory: Path) -> str:
    """Complete ``directory``, which has the attachments and ``arrays`` as ``MODEL_NAME``.

    Return the name that the file of ``arrays`` has afterwards. An attached configuration keeps the keys that
    the model's own lacks.
    """
    config_path, model_name = directory / MODEL_CONFIG_NAME, MODEL_NAME
    attached_config: dict[str, Any] = {}
    with suppress(FileNotFoundError, TypeError, ValueError):
        attached_config = {**json.loads(config_path.read_bytes())}
    if _is_instance(root, "peft", "PeftModel"):
        model: Any = deepcopy(root)
        load_model(model, arrays, class_names=[*filter(None, arrays.class_names or ())] or None)
        if not _is_instance(root := model.merge_and_unload(), "transformers", "PreTrainedModel"):
            return model_name
        (directory / MODEL_NAME).rename(directory / (model_name := UNMERGED_MODEL_NAME))
        root.save_pretrained(directory, max_shard_size=sys.maxsize)
    if (config := _describe_model(root, arrays)) is not None:
        config_path.write_text(json.dumps(attached_config | config, indent=2) + "\n")
    return model_name


def _describe_model(root: Any, arrays: ModelArrays) -> dict[str, Any] | None:
    names = arrays.class_names
    if _is_instance(root, "transformers", "PreTrainedModel"):
        config = deepcopy(root.config)
        config.architectures = [next(c for c in type(root).__mro__ if c.__name__[:4] != "FSDP").__name__]
        document = dict(json.loads(config.to_json_string()))
        if names:
            document["id2label"] = dict(enumerate(names))
            document["label2id"] = {name: row for row, name in enumerate(names)}
    elif _is_instance(root, "huggingface_hub", "PyTorchModelHubMixin"):
        config = root._hub_mixin_config or {}
        document = dict(config if isinstance(config, dict) else vars(config))
    else:
        return None
    return document | {key: len(names) for key in document if names and is_class_count_name(key)}
