"""Matches the arguments of a call of the model with the inputs of a loader's batch, by parameter name."""

import inspect
from collections.abc import Collection
from typing import Any

from torch import Tensor, nn
from torch.utils._pytree import tree_flatten_with_path

from fedmerge.torch.model.inference import Arguments, split_inputs
from fedmerge.torch.model.state import unwrap_model

ArgumentKey = str | int
"""A parameter's name, or the index of a positional argument that cannot be passed by keyword."""


class InputTemplate:
    """The call of ``model`` for ``inputs``, which come from a batch of the loader."""

    def __init__(self, model: nn.Module, inputs: Any) -> None:
        with unwrap_model(model, allow_sharded=True) as root:
            parameters = inspect.signature(root.forward).parameters.values()
        self._positional_names = {
            index: parameter.name
            for index, parameter in enumerate(parameters)
            if parameter.kind == parameter.POSITIONAL_OR_KEYWORD
        }
        self.call = split_inputs(inputs)
        self.arguments = self.name_arguments(self.call)

    def name_arguments(self, call: Arguments) -> dict[ArgumentKey, Any]:
        args, kwargs = call
        keys = (self._positional_names.get(index, index) for index in range(len(args)))
        return dict([*zip(keys, args, strict=True), *kwargs.items()])

    def restrict_call(self, call: Arguments, keys: Collection[ArgumentKey]) -> Arguments:
        """Return ``call`` with only ``keys``. The arguments after an omitted one are passed by keyword."""
        args: list[Any] = []
        kwargs = {}
        for index, (key, value) in enumerate(self.name_arguments(call).items()):
            if key in keys:
                if isinstance(key, int) or len(args) == index < len(call[0]):
                    args.append(value)
                else:
                    kwargs[key] = value
        return tuple(args), kwargs

    def match_keys(self, call: Arguments) -> dict[ArgumentKey, ArgumentKey] | None:
        """Return the key in ``call`` of each argument that both calls have; None if that is ambiguous.

        With ``forward(*args, **kwargs)``, one call may name the first argument and the other not.
        """
        arguments = self.name_arguments(call)
        keys = {key: key for key in self.arguments if key in arguments}
        missing_keys = [key for key in self.arguments if key not in keys]
        extra_keys = [key for key in arguments if key not in keys and index_tensors(arguments[key])]
        if not (missing_keys and any(isinstance(key, int) for key in (*missing_keys, *extra_keys))):
            return keys
        if len(missing_keys) == 1 and extra_keys and (len(extra_keys) == 1 or extra_keys[0] == 0):
            return keys | {missing_keys[0]: extra_keys[0]}
        return None if extra_keys else keys

    def select_tensors(self, call: Arguments) -> list[Tensor]:
        """Return the tensors of ``call`` in the order of the batch's inputs, or [] if it lacks any."""
        arguments, keys = self.name_arguments(call), self.match_keys(call) or {}
        tensors = index_tensors({key: arguments[call_key] for key, call_key in keys.items()})
        paths = index_tensors(self.arguments)
        return [tensors[path] for path in paths] if paths.keys() <= tensors.keys() else []


def index_tensors(value: Any) -> dict[Any, Tensor]:
    """Return the tensors in the nested containers of ``value``, by path."""
    return {path: leaf for path, leaf in tree_flatten_with_path(value)[0] if isinstance(leaf, Tensor)}
