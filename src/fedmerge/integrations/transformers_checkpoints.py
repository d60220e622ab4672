"""What ``transformers.Trainer`` saves in a round.

A checkpoint has the catalog's rows and names, so that the round can resume. A model that the script saves has
the rows and names of its labels, as after the round.
"""

import json
import shutil
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import Any

from transformers.trainer import TRAINER_STATE_NAME
from transformers.trainer_utils import PREFIX_CHECKPOINT_DIR

from fedmerge.integrations.adapter_buffers import load_buffers, save_buffers
from fedmerge.integrations.label_rows import find_label_order
from fedmerge.integrations.pretrained_files import (
    convert_pretrained_files,
    is_saving_checkpoint,
    replace_attribute,
    select_label_state,
)
from fedmerge.integrations.script_round import ScriptRound

_ROUND_FILE_NAME = "fedmerge-round.txt"


def _save_model_files(trainer: Any, output_dir: Any = None, state_dict: dict[str, Any] | None = None) -> None:
    """``Trainer`` itself writes a model that is neither from transformers nor from peft."""
    model = trainer.model
    if not is_saving_checkpoint.get() and find_label_order(model):
        state_dict = select_label_state(model, state_dict)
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
        convert_pretrained_files(self._trainer.model)

    def stop_conversion(self) -> None:
        vars(self._trainer).pop("_save", None)

    @contextmanager
    def mark_checkpoints(self) -> Iterator[None]:
        """``on_save`` follows the deletion of older checkpoints, and misses those of a SIGTERM."""
        save_checkpoint = partial(self._save_checkpoint, self._trainer._save_checkpoint)
        with replace_attribute(self._trainer, "_save_checkpoint", save_checkpoint):
            yield

    @contextmanager
    def restore_buffers(self) -> Iterator[None]:
        """Load the file of ``save_buffers`` with the checkpoint to resume from, and with the best one."""
        trainer = self._trainer
        load_checkpoint, load_best_model = trainer._load_from_checkpoint, trainer._load_best_model

        def load_checkpoint_with_buffers(directory: str, *args: Any, **options: Any) -> None:
            load_checkpoint(directory, *args, **options)
            load_buffers(trainer.model, Path(directory))

        def load_best_model_with_buffers() -> None:
            load_best_model()
            load_buffers(trainer.model, Path(trainer.state.best_model_checkpoint))

        with (
            replace_attribute(trainer, "_load_from_checkpoint", load_checkpoint_with_buffers),
            replace_attribute(trainer, "_load_best_model", load_best_model_with_buffers),
        ):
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
            save_buffers(self._trainer.model, directory)
            self._rotate_earlier_checkpoints(current.training_name)
        with ExitStack() as stack:
            stack.callback(is_saving_checkpoint.reset, is_saving_checkpoint.set(True))
            best_directory = self._get_directory(state.best_global_step)
            if best_directory != directory and _read_round_name(best_directory) != current.training_name:
                # Trainer would take any directory of that step for the best checkpoint.
                stack.enter_context(replace_attribute(state, "best_global_step", None))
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
