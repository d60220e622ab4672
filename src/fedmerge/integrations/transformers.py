"""A federation's round around ``transformers.Trainer.train``."""

import copy
import os
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import Any

from transformers import PreTrainedModel, Trainer, TrainerCallback
from transformers.trainer_utils import PREFIX_CHECKPOINT_DIR

from fedmerge.errors import InvalidInputError
from fedmerge.integrations.script_round import MemberSource, ScriptRound
from fedmerge.protocol.messages import Receipt
from fedmerge.torch import Member
from fedmerge.torch.member.ranks import RankGroup
from fedmerge.torch.model.classifier_rows import update_label_attributes
from fedmerge.torch.model.state import unwrap_model

__all__ = ["MemberCallback"]

_ROUND_FILE_NAME = "fedmerge-round.txt"


@contextmanager
def _replace_method(instance: Any, name: str, method: Callable[..., Any]) -> Iterator[None]:
    previous = vars(instance).get(name)
    vars(instance)[name] = method
    try:
        yield
    finally:
        vars(instance).pop(name)
        if previous is not None:
            vars(instance)[name] = previous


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
        vars(trainer)["train"] = partial(self._run_round, trainer.train)

    @property
    def member(self) -> Member | None:
        """The member of the current or last round."""
        return self._round.member

    @property
    def receipt(self) -> Receipt | None:
        """The receipt of the last ``train`` call's update."""
        return self._round.receipt

    def on_train_begin(self, *_: Any, **arguments: Any) -> None:
        self._round.attach_optimizers([arguments["optimizer"]])

    def on_optimizer_step(self, *_: Any, **__: Any) -> None:
        self._round.check_first_step()

    def on_save(self, args: Any, state: Any, *_: Any, **__: Any) -> None:
        """Mark the checkpoint, which is complete by now, with its round."""
        directory = Path(args.output_dir, f"{PREFIX_CHECKPOINT_DIR}-{state.global_step}")
        if args.should_save and directory.is_dir() and (current := self._round.current):
            (directory / _ROUND_FILE_NAME).write_text(current.training_name)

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
        find_checkpoint = partial(RankGroup().run_on_first_rank, partial(self._find_checkpoint, requested))
        checkpoint = self._round.start_round(holders, requested, find_checkpoint)
        with _replace_method(trainer, "save_model", partial(self._save_catalog_model, trainer.save_model)):
            output = train(checkpoint, *args, **kwargs)
        self._round.finish_round()
        trainer.model_wrapped = trainer.model  # DistributedDataParallel has the round's classifier shape.
        return output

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

    def _find_checkpoint(self, requested: Any) -> str | None:
        """Return the requested checkpoint if it is this round's, and otherwise the round's latest, if any."""
        markers = Path(str(self._trainer.args.output_dir)).glob(
            f"{PREFIX_CHECKPOINT_DIR}-*/{_ROUND_FILE_NAME}"
        )
        candidates = sorted(markers, key=os.path.getmtime, reverse=True)
        if requested is not True:
            candidates.insert(0, Path(requested, _ROUND_FILE_NAME))
        accepted = (p for p in candidates if p.is_file() and self._round.accepts_checkpoint(p.read_text()))
        return next((str(path.parent) for path in accepted), None)

    def _save_catalog_model(self, save_model: Callable[..., None], *args: Any, **kwargs: Any) -> None:
        """During a round, the classifier has the catalog's rows, and the saved configuration names them."""
        model, current = self._trainer.model, self._round.current
        assert model is not None and current is not None
        with ExitStack() as stack:
            if isinstance(model, PreTrainedModel):
                # Trainer loads its checkpoints without converting the tensor names of transformers 4 back.
                save = partial(model.save_pretrained, save_original_format=False)
                stack.enter_context(_replace_method(model, "save_pretrained", save))
            if (mapping := current.mapping) is not None and current.spec.head is None:

                def name_classes(names: tuple[str | None, ...]) -> None:
                    with unwrap_model(model) as root:
                        update_label_attributes(root, names, current.spec.class_tensor_names[0])

                name_classes(mapping.row_names)
                stack.callback(name_classes, mapping.label_names)
            save_model(*args, **kwargs)


def _find_unsupported_feature(trainer: Trainer) -> str | None:
    if trainer.model_init is not None:
        return "model_init; pass model to Trainer"
    if trainer.is_deepspeed_enabled or trainer.is_fsdp_enabled:
        return "DeepSpeed and FSDP; use DistributedDataParallel, or Member with fully_shard"
    if trainer.args.n_gpu > 1:
        return "DataParallel; start one process per GPU with torchrun"
    return None
