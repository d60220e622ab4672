"""A round around one run of a training library, as both callbacks need it."""

import logging
import os
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

from torch import nn

from fedmerge.client import Client
from fedmerge.errors import ConflictError, InvalidInputError
from fedmerge.integrations.label_rows import LabelOrder, add_loading_hooks, find_label_order
from fedmerge.integrations.model_copies import ModelCopies, restore_label_order
from fedmerge.integrations.pretrained_files import convert_pretrained_files
from fedmerge.protocol.messages import Receipt
from fedmerge.torch import Member
from fedmerge.torch.member.label_logits import LogitHook
from fedmerge.torch.member.ranks import RankGroup
from fedmerge.torch.member.round_state import CurrentRound
from fedmerge.torch.member.scoring import prepare_baseline

logger = logging.getLogger("fedmerge")

MemberSource = str | os.PathLike[str] | Client | Member


class ScriptRound:
    """``options`` are arguments of ``Member``. The script finishes a round that it has started."""

    def __init__(self, config: MemberSource, options: Mapping[str, Any]) -> None:
        if isinstance(config, Member) and options:
            raise InvalidInputError(
                "invalid_argument", f"config is a Member, so pass {', '.join(options)} to that instead."
            )
        self.config, self.options = config, dict(options)
        self.member = config if isinstance(config, Member) else None
        self.receipt: Receipt | None = None
        self._owns_round = self._may_have_checkpoint = self._is_checked = False
        self._copies: ModelCopies | None = None
        self._hook: LogitHook | None = None
        self.is_marked_finished = False

    @property
    def current(self) -> CurrentRound | None:
        return None if self.member is None else self.member.current_round

    def create_member(self, model: nn.Module, defaults: Mapping[str, Callable[[], Any]]) -> None:
        """``defaults`` create the arguments that the library knows, unless ``options`` has them."""
        if not isinstance(self.config, Member) and not (self.current and self._owns_round):
            options = {name: create() for name, create in defaults.items() if name not in self.options}
            # The next round's Member needs the baseline's weights too.
            if self.options.get("baseline_model") is model:
                self.options["baseline_model"] = prepare_baseline(model, model)
            config = self.config if self.member is None else self.member.client
            self.member = Member(config, model, **options, **self.options)

    def start_round(self, holders: Sequence[Any], requested: Any, find_checkpoint: Callable[[], Any]) -> Any:
        """Return the checkpoint to resume from, if any. ``holders`` may keep copies of the model.

        ``requested`` is the script's checkpoint, True for the latest, or None. ``find_checkpoint`` returns
        one that ``accepts_checkpoint``. Without one, an unfinished round restarts from the latest version.
        """
        self.is_marked_finished = False
        self._load_round(holders, bool(requested))
        selected = find_checkpoint() if requested else None
        if requested and selected is None and self._may_have_checkpoint and self._owns_round:
            self._load_round(holders, has_checkpoint=False)
        if requested not in (None, False, True, selected):
            logger.warning(
                "The checkpoint %s belongs to no unfinished round, so the training starts from %s.",
                requested,
                selected or (self.current and self.current.base_name),
            )
        return selected

    def start_trial(self, holders: Sequence[Any]) -> None:
        """Prepare a run that uploads nothing. It must not discard an unfinished round's checkpoints."""
        self._load_round(holders, has_checkpoint=True)

    def _load_round(self, holders: Sequence[Any], has_checkpoint: bool) -> None:
        member = self.member
        assert member is not None
        is_repeated = self._owns_round and has_checkpoint and member.can_continue_round()
        self._copies = ModelCopies(member.model, holders)
        if self.current is None or (self._owns_round and not is_repeated):
            member.start_round(restart=not has_checkpoint)
            self._owns_round, self.receipt = True, None
        assert member.current_round is not None
        if self._owns_round:  # A script that has called start_round can hold tensors in the catalog's order.
            member.current_round.use_label_order()
        current = member.current_round
        self._may_have_checkpoint, self._is_checked = is_repeated or current.is_continued, False
        self._hook, order = member.adapt_logits(), find_label_order(member.model)
        if current.mapping is not None and order is None:
            path = member.client.get_state_path("label-rows.txt")
            add_loading_hooks(member.model, order := LabelOrder(current.mapping, path, current.is_continued))
            convert_pretrained_files(member.model)
        self._copies.load_starting_point(current, order)

    def accepts_checkpoint(self, training_name: str | None) -> bool:
        """Whether a checkpoint that was saved with ``CurrentRound.training_name`` belongs to this round."""
        current = self.current
        return self._may_have_checkpoint and current is not None and current.training_name == training_name

    def attach_optimizers(self, optimizers: Iterable[Any]) -> None:
        assert self.member is not None
        for optimizer in optimizers:
            self.member.attach_optimizer(optimizer)

    def check_first_step(self) -> None:
        """Call it after each backward pass or optimizer step. Only a round's first call checks."""
        if self._is_checked or (hook := self._hook) is None or (current := self.current) is None:
            return
        if current.mapping is not None and not hook.call_count:
            raise InvalidInputError(
                "invalid_labels",
                "The training step called neither the member's model nor its linear classifier, so its "
                "logits follow the catalog and not class_names. Call the model's forward method.",
            )
        if hook.loss is not None and not hook.loss.call_count:
            logger.warning(
                "The training loss applies neither cross_entropy nor log_softmax to the model's unchanged "
                "logits, so it gets no correction for the member's class mix."
            )
        self._is_checked = True

    def end_training(self, interruption: str | None) -> None:
        """Finish the round, unless ``interruption`` describes a stop before the end of the training.

        The script would finish a round that it has started, so only an error keeps that one unfinished.
        """
        is_finished = interruption is None or self.is_marked_finished
        if any(RankGroup().run_on_all_ranks(lambda: is_finished)):
            self._finish_round()
            return
        message = (
            f"The training stopped {interruption}, so the round stays unfinished and nothing is uploaded. "
            "Resume from the checkpoint. If that stop ends the training, call the callback's "
            "mark_training_finished() where the script requests it."
        )
        if not self._owns_round:
            raise ConflictError("training_interrupted", message)
        logger.warning(message)

    def _finish_round(self) -> None:
        """Upload the update, and give the script its own classifier back."""
        assert self.member is not None and self._copies is not None
        if not self._owns_round or (current := self.current) is None:
            return
        try:
            self.receipt = self.member.finish_round()
        finally:
            if self.current is None:  # The update is saved, even if its upload has failed.
                self._owns_round = False
                self._copies.restore_label_order(current.mapping)
                restore_label_order(self.member.model, current.mapping)
