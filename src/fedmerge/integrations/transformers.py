"""A federation's round around ``transformers.Trainer.train``."""

import copy
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from transformers import EarlyStoppingCallback, Trainer, TrainerCallback

from fedmerge.errors import InvalidInputError
from fedmerge.integrations.script_round import MemberSource, ScriptRound
from fedmerge.integrations.transformers_checkpoints import TrainerFiles
from fedmerge.protocol.messages import Receipt
from fedmerge.torch import Member
from fedmerge.torch.member.ranks import RankGroup

__all__ = ["MemberCallback"]


class MemberCallback(TrainerCallback):
    """Makes each ``trainer.train()`` one round: ``trainer.add_callback(MemberCallback(trainer, config))``.

    ``Trainer`` loads its checkpoint, wraps the model and creates the optimizer before its first event, and a
    round must start earlier. So the callback takes ``trainer``, and wraps its method ``train``.

    Args:
        trainer: The trainer whose model, training data and evaluation data the member uses.
        config: The path of the member's credentials file, a ``Client``, or a ``Member`` of that model.
        options: Arguments of ``Member``, such as ``class_names``. They may replace the trainer's loaders.
    """

    def __init__(self, trainer: Trainer, config: MemberSource, **options: Any) -> None:
        if not isinstance(trainer, Trainer):
            raise InvalidInputError(
                "invalid_argument",
                f"trainer is a {type(trainer).__name__}; expected MemberCallback(trainer, config).",
            )
        if (feature := _find_unsupported_feature(trainer)) is not None:
            raise InvalidInputError("unsupported_model", f"MemberCallback does not support {feature}.")
        if isinstance(config, Member) and config.model is not trainer.model:
            raise InvalidInputError("invalid_argument", "config is a Member of another model than trainer's.")
        self._trainer, self._round = trainer, ScriptRound(config, options)
        self._initial_states: dict[str, tuple[Any, Any]] = {}
        self._files, self._is_data_exhausted = TrainerFiles(trainer, self._round), False
        # The body of a loop over rounds may add a callback to the same trainer in each round.
        for previous in [item for item in trainer.callback_handler.callbacks if type(item) is type(self)]:
            trainer.remove_callback(previous)
        train = vars(trainer).setdefault("_fedmerge_train", trainer.train)
        vars(trainer)["train"] = partial(self._run_round, train)

    @property
    def member(self) -> Member | None:
        """The member of the current or last round."""
        return self._round.member

    @property
    def receipt(self) -> Receipt | None:
        """The receipt of the last ``train`` call's update."""
        return self._round.receipt

    def mark_training_finished(self) -> None:
        """Declare that the stop which the script requests, as its own early stopping, ends the training."""
        self._round.is_marked_finished = True

    def on_train_begin(self, *_: Any, **arguments: Any) -> None:
        self._has_epoch = False
        self._round.attach_optimizers([arguments["optimizer"]])
        self._select_evaluation_weights()  # A resumed round may have no epoch left.

    def on_epoch_end(self, *_: Any, **__: Any) -> None:
        self._select_evaluation_weights()

    def _select_evaluation_weights(self) -> None:
        """A schedule-free optimizer puts its result into the model. ``Trainer``'s next step undoes that."""
        if callable(set_evaluation_mode := getattr(self._trainer.optimizer, "eval", None)):
            set_evaluation_mode()

    def on_optimizer_step(self, *_: Any, **__: Any) -> None:
        self._round.check_first_step()

    def on_epoch_begin(self, *_: Any, **__: Any) -> None:
        """A resumed training can spend its first epoch on skipping batches."""
        self._is_data_exhausted, self._has_epoch = self._has_epoch, True

    def on_step_begin(self, *_: Any, **__: Any) -> None:
        self._is_data_exhausted = False

    def _run_round(
        self, train: Callable[..., Any], resume_from_checkpoint: Any = None, *args: Any, **kwargs: Any
    ) -> Any:
        trainer: Any = self._trainer
        if self not in trainer.callback_handler.callbacks:
            trainer.add_callback(self)
        self._reset_training_state()
        self._round.create_member(
            trainer.model,
            {"loader": trainer.get_train_dataloader, "validation_loader": self._create_validation_loader},
        )
        holders = [*(item for item in trainer.callback_handler.callbacks if item is not self), trainer]
        requested = resume_from_checkpoint or None
        requested = requested if requested in (None, True) else str(Path(requested))
        find_checkpoint = partial(
            RankGroup().run_on_first_rank, partial(self._files.find_checkpoint, requested)
        )
        checkpoint = self._round.start_round(holders, requested, find_checkpoint)
        self._files.convert_saved_models()
        with self._files.mark_checkpoints(), self._files.restore_buffers():
            output = train(checkpoint, *args, **kwargs)
        try:
            self._round.end_training(self._describe_interruption())
        finally:
            if self._round.current is None:
                self._files.stop_conversion()
        trainer.model_wrapped = trainer.model  # DistributedDataParallel has the round's classifier shape.
        return output

    def _describe_interruption(self) -> str | None:
        """Return None if the training has reached its last step, the end of its data or its early stop."""
        state, control = self._trainer.state, self._trainer.control
        if not state.global_step:
            return "before its first step"
        has_converged = any(
            state.best_metric is not None
            and item.early_stopping_patience_counter >= item.early_stopping_patience
            for item in self._list_early_stopping_callbacks()
        )
        if not control.should_training_stop or state.global_step >= state.max_steps or has_converged:
            return None
        if self._is_data_exhausted:
            return None
        return f"at step {state.global_step} of {state.max_steps}"

    def _list_early_stopping_callbacks(self) -> list[EarlyStoppingCallback]:
        return [
            item
            for item in self._trainer.callback_handler.callbacks
            if isinstance(item, EarlyStoppingCallback)
        ]

    def _create_validation_loader(self) -> Any:
        dataset = self._trainer.eval_dataset
        return None if dataset is None or isinstance(dataset, dict) else self._trainer.get_eval_dataloader()

    def _reset_training_state(self) -> None:
        """``Trainer`` would keep the optimizer's state from an earlier round."""
        trainer: Any = self._trainer
        for name in ("optimizer", "lr_scheduler"):
            if name not in self._initial_states:
                item = getattr(trainer, name)
                self._initial_states[name] = item, item and copy.deepcopy(item.state_dict())
                continue
            item, state = self._initial_states[name]
            setattr(trainer, name, item)
            if item is not None:
                item.load_state_dict(copy.deepcopy(state))
        trainer.model_wrapped = trainer.model


def _find_unsupported_feature(trainer: Trainer) -> str | None:
    if trainer.model_init is not None:
        return "model_init; pass model to Trainer"
    if trainer.is_deepspeed_enabled or trainer.is_fsdp_enabled:
        return "DeepSpeed and FSDP; use DistributedDataParallel, or Member with fully_shard"
    if trainer.args.n_gpu > 1:
        return "DataParallel; start one process per GPU with torchrun"
    return None
