"""Saves and restores a round's progress, and refuses a checkpoint that does not belong to the round."""

import logging
from collections import Counter
from functools import partial
from typing import TYPE_CHECKING

from fedmerge.errors import InvalidInputError
from fedmerge.member.state import UNNAMED_TRAINING_ID
from fedmerge.torch.member.checkpoints import RoundProgress, WeightExcerpt
from fedmerge.torch.member.ranks import RankGroup
from fedmerge.torch.member.trainer import RoundTrainer, StartingPoint
from fedmerge.torch.member.training_data import TrainingData

if TYPE_CHECKING:
    from fedmerge.torch.member.round_state import RoundSettings

logger = logging.getLogger("fedmerge")

# A sharpness-aware optimizer undoes its perturbation only up to rounding.
_UNCHANGED_TOLERANCE = 1e-6


def _name_base(start: StartingPoint, number: int | None) -> str:
    if start.model is None:
        return "the member's own initial weights"
    digest = getattr(start.version, "model_digest", "")
    label = getattr(start.version, "number", start.version) if number is None else number
    return f"version {label} (digest {digest[:12]})"


class ProgressTracker:
    """The progress of one round. At construction, the model must have the round's starting weights."""

    def __init__(
        self,
        trainer: RoundTrainer,
        data: TrainingData,
        ranks: RankGroup,
        start: StartingPoint,
        settings: "RoundSettings",
    ) -> None:
        self._trainer, self._data, self._ranks, self._settings = trainer, data, ranks, settings
        self._starting_weights = WeightExcerpt(trainer.model)
        self.base_name = _name_base(start, settings.original_base_number)
        self.training_id = settings.training_id
        self.is_lost = False

    def reset_starting_weights(self) -> None:
        self._starting_weights = WeightExcerpt(self._trainer.model)

    def get_empty_progress(self) -> RoundProgress:
        return RoundProgress(base=self.base_name, training_id=self.training_id)

    def get_progress(self) -> RoundProgress:
        """Return the progress for a checkpoint."""
        if (schedule := self._trainer.hooks.schedule) is not None:
            schedule.history.flush_steps()
        estimated_counts, trained_counts = self._data.name_counts()
        return RoundProgress(
            base=self.base_name,
            training_id=self.training_id,
            rate_sums={} if schedule is None else schedule.rate_sums,
            step_counts={} if schedule is None else schedule.step_counts,
            estimated_counts=estimated_counts,
            trained_counts=trained_counts,
            changed_names=self._starting_weights.list_changed_names(),
            cancelled_margin=self._trainer.get_cancelled_margin(),
        )

    def restore_progress(self, progress: RoundProgress) -> None:
        """Continue from ``progress``, unless it belongs to another round."""
        if progress.base != self.base_name:
            return
        self._data.restore_counts(progress.estimated_counts, progress.trained_counts)
        self._trainer.refresh_prior()
        self._trainer.restore_cancelled_margin(progress.cancelled_margin)
        if progress.has_steps:  # The middle of a sorted stream need not resemble its start.
            self._data.stop_input_check()
        if (schedule := self._trainer.hooks.schedule) is not None:
            schedule.rate_sums = dict(progress.rate_sums)
            schedule.step_counts = Counter(progress.step_counts)

    def has_trained_weights(self) -> bool:
        return self._ranks.run_on_first_rank(
            partial(self._starting_weights.has_changed, _UNCHANGED_TOLERANCE)
        )

    def check_checkpoint(self, checkpoint: RoundProgress | None) -> None:
        """Require that the model's weights and the optimizer's progress belong together and to this round."""
        progress, weights = checkpoint or RoundProgress(base=self.base_name), self._starting_weights
        is_identical, is_trained = self._ranks.run_on_first_rank(
            lambda: (not weights.has_changed(0.0), weights.has_changed(_UNCHANGED_TOLERANCE))
        )
        lost_names = self._ranks.run_on_first_rank(
            partial(weights.select_identical_names, progress.changed_names)
        )
        checkpoint_id = checkpoint and (checkpoint.training_id or UNNAMED_TRAINING_ID)
        if progress.base != self.base_name:
            if is_trained:
                raise InvalidInputError(
                    "invalid_checkpoint",
                    f"The loaded checkpoint was trained from {progress.base}, but this round starts from "
                    f"{self.base_name}. Load only a checkpoint of the version that start_round returned.",
                )
        elif is_trained and checkpoint_id in self._settings.rejected_training_ids:
            name = progress.training_id[:12] if progress.training_id else "of an earlier release"
            raise InvalidInputError(
                "invalid_checkpoint",
                f"The loaded checkpoint belongs to the training {name}, whose update was rejected. "
                "Delete it, or name checkpoints after member.training_id.",
            )
        elif progress.has_steps and is_identical:
            if self._settings.is_continued:
                raise InvalidInputError(
                    "invalid_checkpoint",
                    "The optimizer's checkpoint is loaded, but the model has the round's starting weights. "
                    "Load the model's checkpoint after start_round, which overwrites the model.",
                )
            self.restore_progress(RoundProgress(base=self.base_name))
        elif progress.has_steps and lost_names:
            raise InvalidInputError(
                "invalid_checkpoint",
                f"{len(lost_names)} parameters, such as {lost_names[0]}, had changed when the optimizer's "
                "checkpoint was saved, but have the round's starting values. Load the model's checkpoint "
                "without missing keys, or repeat the round without a checkpoint.",
            )
        elif is_trained and not progress.has_steps and self._settings.is_continued:
            logger.warning(
                "The model's checkpoint was loaded without the state of an attached optimizer, which holds "
                "the round's progress. This round and the next get no drift correction."
            )
            self.is_lost, self._trainer.hooks.schedule = True, None
        if is_trained and progress.training_id:  # The checkpoint can come from another state directory.
            self.training_id = progress.training_id
