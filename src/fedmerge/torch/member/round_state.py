"""The settings and the state of a member's round in progress."""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from fedmerge.formats.dtypes import Array
from fedmerge.formats.settings import ImportanceKind
from fedmerge.formats.spec import ModelSpec
from fedmerge.torch.data.class_mapping import ClassMapping
from fedmerge.torch.member.base_monitor import BaseMonitor
from fedmerge.torch.member.dry_run import DryRun
from fedmerge.torch.member.label_logits import LogitHook
from fedmerge.torch.member.progress import ProgressTracker
from fedmerge.torch.member.trainer import StartingPoint
from fedmerge.torch.member.trajectory import Trajectory


@dataclass(frozen=True)
class RoundSettings:
    """``is_continued`` tells that an earlier process began the round, so that a checkpoint may be loaded.

    Rank 0 consults ``base_monitor`` after each step, and every rank raises its error. ``on_input_mismatch``
    is called before the loop's inputs are refused. A checkpoint of one of ``rejected_training_ids`` is too.
    ``row_order`` is what an earlier process of the round has passed to ``record_row_order``.
    """

    importance: ImportanceKind
    sample_directory: Path
    is_continued: bool = False
    base_monitor: BaseMonitor | None = None
    on_input_mismatch: Callable[[], None] | None = None
    training_id: str | None = None
    rejected_training_ids: tuple[str, ...] = ()
    checks_input_scale: bool = True
    row_order: tuple[int, ...] | None = None
    record_row_order: Callable[[tuple[int, ...]], None] | None = None
    original_base_number: int | None = None  # Checkpoints have it, also after a restore renumbers the base.


@dataclass(frozen=True)
class CurrentRound:
    """What a library around ``Member`` needs to know about the round in progress.

    ``base_name`` identifies the starting point. Only a round that ``is_continued`` from an earlier process
    can have a checkpoint at its start. ``mapping`` is None without a catalog. ``use_label_order`` is
    ``LocalTraining.use_label_order``.
    """

    spec: ModelSpec
    mapping: ClassMapping | None
    base_name: str
    training_id: str | None
    is_continued: bool
    count_labels: Callable[[], Array]
    use_label_order: Callable[[], None]

    @property
    def training_name(self) -> str:
        """Marks the checkpoints of this training. A round that an earlier release began has no id."""
        return f"{self.base_name}, training {self.training_id}" if self.training_id else self.base_name


@dataclass
class ActiveRound:
    """What ``LocalTraining`` keeps from the start of a round to its end."""

    start: StartingPoint
    settings: RoundSettings
    progress: ProgressTracker
    trajectory: Trajectory
    dry_run: DryRun
    check_first_step: Callable[[], None]
    share_step: Callable[[], None]
    rank_count: int
    is_checked: bool = False
    has_computed_loss: bool = False
    logit_hook: LogitHook | None = None
