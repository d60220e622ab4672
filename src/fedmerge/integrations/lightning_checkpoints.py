"""Lightning's checkpoints in a round: the script's own rows, with the catalog's beside them."""

import copy
import math
import warnings
from collections.abc import Iterator, Mapping
from typing import Any

from torch import nn

from fedmerge.integrations.label_rows import (
    ClassTensor,
    convert_to_label_rows,
    find_class_tensors,
    find_label_order,
)
from fedmerge.integrations.model_copies import restore_label_order
from fedmerge.torch.member.label_logits import has_logit_hook

_CHECKPOINT_KEY = "fedmerge_round"
_MAX_STATE_DEPTH = 4  # The state dictionary of a callback's model has depth 3.


def convert_checkpoint(
    checkpoint: dict[str, Any], module: nn.Module, round_name: str | None
) -> dict[str, Any]:
    """Return a checkpoint that loads into the script's own module. It continues the round ``round_name``."""
    if not has_logit_hook(module) and round_name is None:
        return checkpoint
    converted, class_tensors = _convert_state(checkpoint, find_class_tensors(module), _MAX_STATE_DEPTH)
    is_resumable = "optimizer_states" in checkpoint
    entry = {"base_name": round_name if is_resumable else None, "class_tensors": class_tensors}
    return {**converted, _CHECKPOINT_KEY: entry}


def _convert_state(state: Any, tensors: Mapping[str, ClassTensor], depth: int) -> tuple[Any, dict[Any, Any]]:
    """Return the converted ``state``, and the replaced tensors under the same nested keys.

    ``state`` stays unchanged, because a callback may return its own attributes.
    """
    if isinstance(state, nn.Module) and (order := find_label_order(state)):  # A hyperparameter.
        state = copy.deepcopy(state)
        restore_label_order(state, order.mapping)
    if not isinstance(state, dict) or not depth:
        return state, {}
    changes: dict[Any, Any] = convert_to_label_rows(state, tensors)
    replaced = {key: state[key] for key in changes}
    for key, value in state.items():
        converted, nested = _convert_state(value, tensors, depth - 1)
        if converted is not value:
            changes[key] = converted
        if nested:
            replaced[key] = nested
    if changes:
        state = copy.copy(state)
        state.update(changes)
    return state, replaced


def _restore_tensors(state: dict[Any, Any], replaced: Mapping[Any, Any]) -> None:
    for key, value in replaced.items():
        if isinstance(value, dict):
            _restore_tensors(state[key], value)
        else:
            state[key] = value


def reopen_epoch(checkpoint: dict[str, Any]) -> None:
    """Lightning counts an epoch that ``should_stop`` has cut short, and would resume after its end."""
    for counts in checkpoint["loops"]["fit_loop"]["epoch_progress"].values():
        counts["processed"] = counts["completed"] = counts["started"] - 1


def skip_trained_batches(trainer: Any) -> None:
    """Lightning starts a stream again in a resumed epoch, so shorter jobs would never end that epoch.

    It counts the batches of a loader with a length, and restores the position of one with a ``state_dict``.
    """
    loop = trainer.fit_loop
    progress, fetcher = loop.epoch_loop.batch_progress, loop._data_fetcher
    is_stream = trainer.num_training_batches == math.inf and not loop._combined_loader._state_dicts()
    if is_stream and trainer.max_epochs > 0 and loop.restarted_mid_epoch and not progress.is_last_batch:
        fetched_count = fetcher.fetched
        for _ in range(progress.current.processed):
            next(fetcher, None)
        fetcher.fetched = fetched_count  # The epoch's loop adds the trained batches itself.


def read_checkpoint_file(connector: Any, module: nn.Module, *args: Any, **options: Any) -> None:
    """While the model has the catalog's rows, a checkpoint loads those, also for ``Tuner`` and ``test``."""
    type(connector).resume_start(connector, *args, **options)
    checkpoint = connector._loaded_checkpoint
    if _CHECKPOINT_KEY in checkpoint and has_logit_hook(module):
        _restore_tensors(checkpoint, checkpoint[_CHECKPOINT_KEY]["class_tensors"])


def get_round_name(checkpoint: Mapping[str, Any]) -> Any:
    return checkpoint.get(_CHECKPOINT_KEY, {}).get("base_name")


def iterate_checkpoint_paths(trainer: Any, requested: Any) -> Iterator[Any]:
    """``ModelCheckpoint`` keeps an earlier round's last.ckpt, and names the new one last-v1.ckpt."""
    yield requested
    with warnings.catch_warnings(action="ignore"):  # It warns if there is none.
        last = trainer._checkpoint_connector._parse_ckpt_path(trainer.state.fn, "last", True, True)
    if last and last != requested:
        yield last
