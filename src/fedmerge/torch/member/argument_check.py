"""Refuses a training loop whose logits depend on other arguments than those of the loader's batches."""

import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_map_only

from fedmerge.errors import InvalidInputError
from fedmerge.torch.data.batches import LABEL_KEYS
from fedmerge.torch.model.arguments import ArgumentKey, InputTemplate, index_tensors
from fedmerge.torch.model.inference import Arguments, prepare_arguments, run_model
from fedmerge.torch.model.state import isolate_model

# Relative to the largest logit. A mask of ones can select another attention kernel, which rounds differently.
_MIN_TOLERANCE = 1e-3
_TOLERANCE_ULP_COUNT = 4


class ArgumentCheck:
    """Compares the loop's ``call`` with ``template``. ``labels`` are those of ``compute_loss``, if any.

    Flags and labels among the arguments only control the training, so they are omitted.
    """

    def __init__(self, template: InputTemplate, call: Arguments, labels: Tensor | None) -> None:
        self._template = template
        self._differences: list[tuple[str, Arguments, list[ArgumentKey], list[ArgumentKey]]] = []
        if not (keys := template.match_keys(call)):
            return
        for subject, subject_call, shared_keys in (
            ("the training loop", call, [*keys.values()]),
            ("a batch of loader", template.call, [*keys]),
        ):
            extra_keys = [
                key
                for key, value in template.name_arguments(subject_call).items()
                if key not in (*shared_keys, *LABEL_KEYS)
                and not all(_is_label_tensor(tensor, labels) for tensor in index_tensors(value).values())
            ]
            if extra_keys:
                self._differences.append((subject, subject_call, shared_keys, extra_keys))

    @property
    def has_differences(self) -> bool:
        return bool(self._differences)

    def refuse_differences(self, model: nn.Module) -> None:
        """Raise if an argument that only one of the calls has can change the logits of ``model``."""
        for subject, call, shared_keys, extra_keys in self._differences:
            error = InvalidInputError(
                "invalid_batch",
                f"Only {subject} gives the model the arguments {extra_keys}, which change its output. The "
                "update, the scores and personalisation use the loaders' batches, so pass an unpack_batch "
                "that returns the loop's keyword arguments as a dictionary, and the labels. If the "
                "difference is an augmentation, pass check_inputs=False.",
            )
            try:
                expected = _compute_output(model, self._template.restrict_call(call, shared_keys))
                for variant in (call, self._vary_arguments(call, extra_keys)):
                    actual = _compute_output(
                        model, self._template.restrict_call(variant, shared_keys + extra_keys)
                    )
                    if is_different := not _is_close(actual, expected):
                        break
            except Exception as cause:  # The model requires one of extra_keys, or checks its values.
                raise error from cause
            if is_different:
                raise error
        self._differences = []

    def _vary_arguments(self, call: Arguments, keys: list[ArgumentKey]) -> Arguments:
        """The first batch's values may have no effect, like a mask of ones, unlike those of later batches."""
        values = [
            tree_map_only(Tensor, _create_alternating_values, value) if key in keys else value
            for key, value in self._template.name_arguments(call).items()
        ]
        return tuple(values[: len(call[0])]), dict(zip(call[1], values[len(call[0]) :], strict=True))


def _create_alternating_values(tensor: Tensor) -> Tensor:
    return (torch.arange(1, tensor.numel() + 1, device=tensor.device) % 2).view(tensor.shape).to(tensor.dtype)


def _is_close(actual: Tensor, expected: Tensor) -> bool:
    tolerance = max(_MIN_TOLERANCE, _TOLERANCE_ULP_COUNT * torch.finfo(expected.dtype).eps)
    limit = tolerance * float(expected.nan_to_num(0, 0, 0).abs().max())
    return actual.shape == expected.shape and torch.allclose(actual, expected, 0, limit, True)


def _is_label_tensor(tensor: Tensor, labels: Tensor | None) -> bool:
    return labels is not None and torch.equal(tensor.cpu(), labels.cpu())


def _compute_output(model: nn.Module, call: Arguments) -> Tensor:
    """Each call starts from the same state of the model and of the random generators."""
    with isolate_model(model) as root:
        return run_model(root, (prepare_arguments(root, call[0])[0], prepare_arguments(root, call[1])[1]))
