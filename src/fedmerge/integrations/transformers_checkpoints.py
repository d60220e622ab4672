"""What ``transformers.Trainer`` saves in a round.

A checkpoint has the catalog's rows and names, so that the round can resume. A model that the script saves has
the rows and names of its labels, as after the round.
"""

import copy
import json
import shutil
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from contextvars import ContextVar
from functools import partial
from pathlib import Path
from typing import Any

from torch import nn
from transformers import PreTrainedModel
from transformers.trainer import TRAINER_STATE_NAME
from transformers.trainer_utils import PREFIX_CHECKPOINT_DIR

from fedmerge.formats.catalog import RowNames
from fedmerge.integrations.label_rows import convert_to_label_rows, find_class_tensors, find_label_order
from fedmerge.integrations.script_round import ScriptRound

_ROUND_FILE_NAME = "fedmerge-round.txt"
_is_saving_checkpoint = ContextVar("is_saving_checkpoint", default=False)


@contextmanager
def _replace_attribute(instance: Any, name: str, value: Any) -> Iterator[None]:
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
            if isinstance(module, PreTrainedModel) and find_class_tensors(module):
                stack.enter_context(_replace_attribute(module.config, "id2label", id2label))
                label2id = {name: row for row, name in id2label.items()}
                stack.enter_context(_replace_attribute(module.config, "label2id", label2id))
        yield


def _select_label_state(model: nn.Module, state: dict[str, Any] | None) -> dict[str, Any]:
    state = model.state_dict() if state is None else copy.copy(state)
    state.update(convert_to_label_rows(state, find_class_tensors(model)))
    return state


def _save_pretrained(model: Any, *args: Any, **options: Any) -> Any:
    with ExitStack() as stack:
        order = find_label_order(model)
        if _is_saving_checkpoint.get():
            if isinstance(model, PreTrainedModel):
                # Trainer loads its checkpoints without converting the tensor names of transformers 4 back.
                options["save_original_format"] = False
            if order is not None:
                stack.enter_context(_name_classes(model, order.mapping.row_names))
        elif order is not None:
            state = _select_label_state(model, options.get("state_dict"))
            if "state_dict" in options:
                options["state_dict"] = state
            else:  # Not every save_pretrained has that argument.
                stack.enter_context(
                    _replace_attribute(model, "state_dict", lambda *_, **__: copy.copy(state))
                )
            stack.enter_context(_name_classes(model, order.mapping.label_names))
        return type(model).save_pretrained(model, *args, **options)


def _save_model_files(trainer: Any, output_dir: Any = None, state_dict: dict[str, Any] | None = None) -> None:
    """``Trainer`` itself writes a model that is neither from transformers nor from peft."""
    model = trainer.model
    if not _is_saving_checkpoint.get() and find_label_order(model):
        state_dict = _select_label_state(model, state_dict)
    type(trainer)._save(trainer, output_dir, state_dict)


def _read_round_name(directory: Path) -> str | None:
    path = directory / _ROUND_FILE_NAME
    return path.read_text() if path.is_file() else None


def _list_checkpoints(output_directory: str) -> list[Path]:
    """Return the oldest first. Some file systems have no reliable times."""
    paths = [path for path in Path(output_directory).glob(f"{PREFIX_CHECKPOINT_DIR}-*") if path.is_dir()]
    return sorted(paths, key=lambda path: (path.stat().st_mtime, len(path.name), path.name))


def _is_complete(directory: Path) -> bool:
    """The trainer's state is the last file of a checkpoint."""
    try:
        json.loads((directory / TRAINER_STATE_NAME).read_bytes())
    except (FileNotFoundError, ValueError):
        return False
    return True


class TrainerFiles:
    """The checkpoints and the saved models of ``trainer``."""

    def __init__(self, trainer: Any, script_round: ScriptRound) -> None:
        self._trainer, self._round = trainer, script_round

    def convert_saved_models(self) -> None:
        """The conversion outlasts ``train``, because a round that the script has started does."""
        vars(self._trainer)["_save"] = partial(_save_model_files, self._trainer)
        for module in self._list_pretrained_modules():
            vars(module)["save_pretrained"] = partial(_save_pretrained, module)

    def stop_conversion(self) -> None:
        vars(self._trainer).pop("_save", None)
        for module in self._list_pretrained_modules():
            vars(module).pop("save_pretrained", None)

    def _list_pretrained_modules(self) -> list[nn.Module]:
        return [
            module for module in self._trainer.model.modules() if hasattr(type(module), "save_pretrained")
        ]

    @contextmanager
    def mark_checkpoints(self) -> Iterator[None]:
        """``on_save`` follows the deletion of older checkpoints, and misses those of a SIGTERM."""
        save_checkpoint = partial(self._save_checkpoint, self._trainer._save_checkpoint)
        with _replace_attribute(self._trainer, "_save_checkpoint", save_checkpoint):
            yield

    def _get_directory(self, step: int | None) -> Path:
        return Path(self._trainer.args.output_dir, f"{PREFIX_CHECKPOINT_DIR}-{step}")

    def _save_checkpoint(self, save_checkpoint: Callable[..., None], *args: Any, **options: Any) -> None:
        state, current = self._trainer.state, self._round.current
        assert current is not None
        directory = self._get_directory(state.global_step)
        if self._trainer.args.should_save:
            directory.mkdir(parents=True, exist_ok=True)
            (directory / TRAINER_STATE_NAME).unlink(missing_ok=True)  # An earlier round may have saved here.
            (directory / _ROUND_FILE_NAME).write_text(current.training_name)
            self._rotate_earlier_checkpoints(current.training_name)
        with ExitStack() as stack:
            stack.callback(_is_saving_checkpoint.reset, _is_saving_checkpoint.set(True))
            best_directory = self._get_directory(state.best_global_step)
            if best_directory != directory and _read_round_name(best_directory) != current.training_name:
                # Trainer would take any directory of that step for the best checkpoint.
                stack.enter_context(_replace_attribute(state, "best_global_step", None))
            save_checkpoint(*args, **options)

    def _rotate_earlier_checkpoints(self, round_name: str) -> None:
        """Without reliable times, ``Trainer`` would delete the lowest steps, which are this round's."""
        limit = self._trainer.args.save_total_limit or 0
        paths = _list_checkpoints(self._trainer.args.output_dir)
        if 0 < limit < len(paths):
            earlier_paths = [path for path in paths if _read_round_name(path) not in (None, round_name)]
            for path in earlier_paths[: len(paths) - limit]:
                shutil.rmtree(path, ignore_errors=True)

    def find_checkpoint(self, requested: Any) -> str | None:
        """Return the requested checkpoint if it is this round's, and otherwise the round's latest, if any."""
        candidates = _list_checkpoints(self._trainer.args.output_dir)[::-1]
        if requested is not True:
            candidates.insert(0, Path(requested))
        for directory in candidates:
            if self._round.accepts_checkpoint(_read_round_name(directory)) and _is_complete(directory):
                return str(directory)
        return None
