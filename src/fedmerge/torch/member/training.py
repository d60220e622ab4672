"""A member's training on all of its ranks: the recipe, with its data, its checkpoints and early checks."""

import logging
import shutil
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any

import torch
from numpy.typing import ArrayLike
from torch import Tensor, nn
from torch.optim import Optimizer

from fedmerge.client.versions import Version
from fedmerge.errors import FedmergeError, InvalidInputError
from fedmerge.formats.catalog import RowNames
from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update import Update
from fedmerge.importance.probe import validate_class_counts
from fedmerge.member.drift import DriftState
from fedmerge.torch.data.batches import BatchUnpacker, check_reiterable
from fedmerge.torch.data.class_mapping import ClassMapping
from fedmerge.torch.data.samplers import unwrap_loader
from fedmerge.torch.data.sharding import Sharding, validate_sharding
from fedmerge.torch.member.checkpoints import RoundProgress, attach_progress
from fedmerge.torch.member.dry_run import DryRun
from fedmerge.torch.member.label_logits import LogitHook, RecipeLoss, add_logit_hook, find_label_rows
from fedmerge.torch.member.loop_checks import LoopInputCheck, LoopLossCheck
from fedmerge.torch.member.optimizers import has_zero_rates, replace_hooks, unwrap_optimizer
from fedmerge.torch.member.progress import ProgressTracker
from fedmerge.torch.member.ranks import RankGroup
from fedmerge.torch.member.round_state import ActiveRound, CurrentRound, RoundSettings
from fedmerge.torch.member.row_order import infer_label_order
from fedmerge.torch.member.step_calls import StepRanks, answer_step_calls, register_step_call
from fedmerge.torch.member.trainer import NewerVersion, RoundTrainer, StartingPoint
from fedmerge.torch.member.training_data import DataSource, NamedCounts, TrainingData
from fedmerge.torch.member.trajectory import Trajectory
from fedmerge.torch.model.classifier_rows import get_recorded_classes
from fedmerge.torch.model.inference import convert_class_counts, extract_logits
from fedmerge.torch.model.losses import LossFunction, refuse_classifier_options
from fedmerge.torch.model.state import adopt_loss_buffers, adopt_tensor_names, isolate_model, unwrap_model

logger = logging.getLogger("fedmerge")

UpdateFactory = Callable[..., tuple[Update, DriftState]]


def _report_overwritten_training(is_continued: bool) -> None:
    logger.warning(
        "The model's weights resemble an unfinished round's training, which start_round overwrites. %s",
        "If they are its checkpoint, load it after start_round."
        if is_continued
        else "A new round starts. With a trainer's callback, resume with ckpt_path or "
        "resume_from_checkpoint instead of loading the weights.",
    )


class LocalTraining:
    """The part of a member that needs no cluster. Every rank makes the same calls.

    The caller unshards the model around ``inspect_data``, ``start_round`` and ``prepare_update``.
    """

    def __init__(
        self,
        model: nn.Module,
        loader: Iterable[Any],
        ranks: RankGroup,
        class_names: Iterable[str] | None,
        class_counts: ArrayLike | Tensor | None,
        unpack_batch: BatchUnpacker | None,
        loss_function: LossFunction | None,
        check_inputs: bool,
        sharding: Sharding | None = None,
    ) -> None:
        validate_sharding(sharding)
        if loss_function is not None:
            refuse_classifier_options(
                class_names=class_names, class_counts=class_counts, unpack_batch=unpack_batch
            )
        check_reiterable(loader, "loader")
        training_loader = loader
        loader = unwrap_loader(loader, keeps_device=loss_function is not None)
        counts = None if class_counts is None else validate_class_counts(convert_class_counts(class_counts))
        self.trainer = RoundTrainer(
            model, loader, self._count_labels, class_names, loss_function=loss_function
        )
        self.source = DataSource(
            loader,
            unpack_batch,
            self.trainer.class_names,
            counts,
            loss_function,
            check_inputs,
            training_loader,
            sharding,
        )
        self._model, self._ranks = model, ranks
        self._last_rank_count = ranks.size
        self._data: TrainingData
        self._round: ActiveRound | None = None
        self._checkpoint: RoundProgress | None = None
        self._finished_progress: RoundProgress | None = None
        self._has_optimizer = False
        self.loss_check = LoopLossCheck(model, self.source)

    @property
    def is_in_round(self) -> bool:
        return self._round is not None

    def describe_round(self) -> CurrentRound | None:
        if (current := self._round) is None:
            return None
        return CurrentRound(
            current.start.spec,
            self.trainer.get_round_mapping(),
            current.progress.base_name,
            current.settings.training_id,
            current.settings.is_continued,
            self._count_labels,
            self.use_label_order,
        )

    def use_label_order(self) -> None:
        """If the labels are the whole catalog in another order, make row i of the classifier label i.

        No shape tells those two orders apart, so every tensor that the script saves or loads must have its
        own. A training keeps the order of its first step, which its checkpoints have.
        """
        current, mapping = self._round, self.trainer.get_round_mapping()
        if current is None or mapping is None or current.logit_hook is not None:
            return
        settings, row_order = current.settings, tuple(find_label_rows(mapping).tolist())
        identity = tuple(range(len(mapping.row_names)))
        if row_order == identity or tuple(sorted(row_order)) != identity or settings.row_order is not None:
            return
        has_steps = self._ranks.run_on_first_rank(lambda: current.trajectory.has_steps)
        is_of_earlier_release = settings.is_continued and settings.training_id is None
        if has_steps or is_of_earlier_release or current.progress.has_trained_weights():
            return
        if settings.record_row_order is not None:
            self._ranks.run_on_first_rank(partial(settings.record_row_order, row_order))
        self.trainer.arrange_rows(row_order)
        current.progress.reset_starting_weights()
        if self._ranks.rank == 0:
            current.trajectory.start_recording()

    def get_row_names(self) -> RowNames | None:
        self.loss_check.has_read_rows = True
        with unwrap_model(self._model, allow_sharded=True) as root:
            return get_recorded_classes(root)[0]

    def get_label_rows(self) -> Tensor | None:
        row_names, class_names = self.get_row_names(), self.source.class_names
        return ClassMapping(class_names, row_names).label_rows if row_names and class_names else None

    def inspect_data(self, spec: ModelSpec, previous_counts: NamedCounts) -> None:
        """Estimate the label counts. It ends a round in progress."""
        self.end_round()
        self._last_rank_count = max(self._last_rank_count, self._ranks.size)
        adopt_tensor_names(self._model, spec.tensors_by_name)
        adopt_loss_buffers(self._model, spec)
        self._data = TrainingData(self._model, self.source, spec, self._ranks)
        self._data.add_previous_counts(previous_counts)

    def get_trained_id(self) -> str | None:
        """Return the id of the training that the model's weights come from."""
        return None if self._round is None else self._round.progress.training_id

    def get_trained_counts(self) -> NamedCounts:
        return self._data.name_counts()[1]

    def check_validation_inputs(self, validation_loader: Iterable[Any]) -> None:
        self._data.check_validation_inputs(validation_loader)

    def has_input_scale(self, version: Version) -> bool:
        """False only if ``inspect_data`` has measured a scale that ``start_round`` would refuse."""
        expected_scale = version.manifest.input_scale
        return not hasattr(self, "_data") or self._data.input_scale.matches_scale(expected_scale)

    def select_shard(self) -> Iterable[Any]:
        return self._data.select_shard()

    def limit_loader(self, shards: Iterable[Any]) -> Iterable[Any]:
        return self._data.limit_loader(shards)

    def compute_scoring_prior(self, mapping: ClassMapping | None, row_count: int) -> Tensor:
        """Return the log prior of the member's data, whose class mix a sampler changes only for training."""
        counts = self._data.get_distinct_counts() if self.source.class_counts is None else None
        return self.trainer.compute_log_prior(mapping, row_count, counts)

    def compute_shard_prior(self, mapping: ClassMapping | None, row_count: int) -> Tensor:
        """Return the log prior of the batches of ``select_shard``."""
        return self.trainer.compute_log_prior(mapping, row_count, self._data.get_shard_counts())

    def _count_labels(self) -> Array:
        return self._data.get_label_counts() if self.source.class_counts is None else self.source.class_counts

    def start_round(self, start: StartingPoint, settings: RoundSettings) -> None:
        """Load the starting point after ``inspect_data``, and refuse whatever would prevent an update."""
        if isinstance(start.version, Version) and settings.checks_input_scale:
            self._ranks.run_on_first_rank(partial(self._check_input_scale, start.version, settings))
        trajectory = Trajectory(self._model, settings.sample_directory)
        has_checkpoint = self._ranks.run_on_first_rank(trajectory.contains_weights)
        if has_checkpoint and start.model is not None and self._ranks.rank == 0:
            _report_overwritten_training(settings.is_continued)
        self.trainer.start_round(start, settings.importance, partial(self._has_label_order, settings))
        if settings.row_order is not None:
            self.trainer.arrange_rows(settings.row_order)
        current = ActiveRound(
            start,
            settings,
            ProgressTracker(self.trainer, self._data, self._ranks, start, settings),
            trajectory,
            DryRun(self._model, self.source, self._ranks, start.spec, settings.importance),
            register_step_call(self._ranks, self._check_first_step),
            register_step_call(self._ranks, self._share_step),
            self._ranks.size,
        )
        self._refuse_ignored_data(start.spec)
        current.dry_run.check_model()
        if not settings.is_continued:
            shutil.rmtree(settings.sample_directory, ignore_errors=True)
        self._ranks.run_on_all_ranks(
            partial(
                self._data.start_recording,
                settings.sample_directory,
                current.progress.base_name,
                current.dry_run.largest_item,
            )
        )
        if (schedule := self.trainer.hooks.schedule) is not None:
            schedule.history.open_file(settings.sample_directory / "steps.jsonl")
        if self._ranks.rank == 0:
            trajectory.start_recording()
        self._round = current
        if self._checkpoint is not None:
            self._restore_progress(self._checkpoint)

    def _has_label_order(self, settings: RoundSettings, mapping: ClassMapping) -> bool:
        source = self.source
        default = len(mapping.label_names) != len(mapping.row_names) or settings.row_order is not None

        def compare_orders() -> bool:
            with isolate_model(self._model, source.loader) as root:
                return infer_label_order(root, source, mapping, default)

        return self._ranks.run_on_first_rank(compare_orders)

    def _check_input_scale(self, version: Version, settings: RoundSettings) -> None:
        if not self.has_input_scale(version) and settings.on_input_mismatch is not None:
            settings.on_input_mismatch()
        self._data.input_scale.check_scale(version.manifest.input_scale)

    def end_round(self) -> None:
        if self._round is not None:
            self._data.stop_recording()
            if (hook := self._round.logit_hook) and hook.loss:
                hook.loss.is_active = False
        self._round = None

    def _refuse_ignored_data(self, spec: ModelSpec) -> None:
        mapping, counts = self.trainer.map_classes(spec), self._count_labels()
        if (
            self._data.is_searchable
            and mapping
            and not any(
                row >= 0 and count for row, count in zip(mapping.label_rows.tolist(), counts, strict=False)
            )
        ):
            raise InvalidInputError("invalid_loader", "loader yielded only samples of retired classes.")

    def attach_optimizer(self, optimizer: Optimizer) -> None:
        self.trainer.attach_optimizer(optimizer)
        optimizers = unwrap_optimizer(optimizer)
        replace_hooks(
            optimizers[-1],
            "training",
            optimizers[-1].register_step_pre_hook(torch.compiler.disable(self._prepare_step)),
            optimizers[-1].register_step_post_hook(torch.compiler.disable(self._complete_step)),
        )
        attach_progress(optimizers, self._get_progress, self._restore_progress)
        self._has_optimizer = True

    def adapt_logits(self) -> LogitHook | None:
        if (current := self._round) is None:
            raise InvalidInputError("round_not_started", "Call start_round before adapt_logits.")
        if current.logit_hook is None and self.source.has_labels:
            mapping = self.trainer.get_round_mapping()
            loss = RecipeLoss(self._compute_row_loss, mapping)
            current.logit_hook = add_logit_hook(self._model, current.start.spec, mapping, loss)
        return current.logit_hook

    def compute_loss(self, logits: Any, labels: Tensor, label_smoothing: float | None = None) -> Tensor:
        if self._round is not None and (hook := self._round.logit_hook) and hook.loss:
            logits = hook.loss.restore_rows(extract_logits(logits))
        return self._compute_row_loss(logits, labels, label_smoothing)

    def _compute_row_loss(self, logits: Any, labels: Tensor, label_smoothing: float | None) -> Tensor:
        if self._round is not None and self.source.has_labels and extract_logits(logits).requires_grad:
            self._round.has_computed_loss = True
            torch.compiler.disable(self._count_batch)(extract_logits(logits), labels)
        return self.trainer.compute_loss(logits, labels, label_smoothing)

    def _count_batch(self, logits: Tensor, labels: Tensor) -> None:
        """In eval mode, only the backward pass distinguishes training from validation without ``no_grad``."""
        if self._model.training:
            self._add_batch(labels)
        else:
            logits.register_hook(lambda _: self._add_batch(labels))

    def check_rank_count(self) -> None:
        if self._round is not None:
            self._ranks.require_size(self._round.rank_count)

    def refuse_destroyed_group(self) -> None:
        """Without the process group, each rank would act as rank 0, with only its own shard."""
        if self._ranks.size == 1:
            self._ranks.require_size(self._last_rank_count)

    @property
    def _input_check(self) -> LoopInputCheck:
        on_input_mismatch = None if self._round is None else self._round.settings.on_input_mismatch
        return LoopInputCheck(self._model, self._data, self._ranks, on_input_mismatch)

    def _add_batch(self, labels: Tensor) -> None:
        self.check_rank_count()
        self._input_check.check_inputs(labels)
        self._data.add_labels(labels)
        if self._round is not None:
            self._round.trajectory.record_step()

    def _prepare_step(self, optimizer: Optimizer, args: tuple[Any, ...], kwargs: dict[str, Any]) -> None:
        self.check_rank_count()
        if self._round is None or has_zero_rates(optimizer):
            return
        self._input_check.check_inputs()  # The loop may not call compute_loss.
        if not self._round.is_checked:
            if not any((*args[1:], *kwargs.values())):  # A closure has not computed its loss yet.
                self.loss_check.check_loss(self._round)
            self._round.check_first_step()

    def _check_first_step(self, _: StepRanks) -> None:
        assert self._round is not None
        self._check_checkpoint(self._round)
        self._round.dry_run.check_changed_model()
        self._input_check.check_arguments()
        self._round.is_checked = True

    def _complete_step(self, *_: Any) -> None:
        if self._round is not None:
            self._data.complete_step()
            if not self._round.has_computed_loss:  # Otherwise _add_batch has recorded the weights.
                self._round.trajectory.record_step()
            self._round.share_step()

    def _share_step(self, step_ranks: StepRanks) -> None:
        """Give every rank the step's label counts, its progress and the error of ``base_monitor``."""
        assert self._round is not None
        monitor, has_failed = self._round.settings.base_monitor, False
        try:
            if monitor and self._ranks.rank == 0:
                monitor.check_base()
        except FedmergeError:
            has_failed = True
        if self._data.sum_counts(has_failed) and monitor:
            self._ranks.run_on_first_rank(monitor.check_base)
        self.trainer.refresh_prior()
        # Join ends by copying the weights to the joined ranks, so this step counts on them too.
        if step_ranks.joined and (schedule := self.trainer.hooks.schedule) is not None:
            progress = self._ranks.run_on_all_ranks(lambda: (schedule.rate_sums, schedule.step_counts))
            if self._ranks.rank in step_ranks.joined:
                schedule.rate_sums, schedule.step_counts = progress[step_ranks.caller]

    def _get_progress(self) -> RoundProgress | None:
        if self._checkpoint is not None or self._round is None:
            return self._checkpoint or self._finished_progress
        return self._round.progress.get_progress()

    def _restore_progress(self, progress: RoundProgress) -> None:
        """The model's checkpoint may be loaded after the optimizer's, so the next step compares the two."""
        self._checkpoint = progress
        if self._round is not None:
            self._round.is_checked = False
            self._round.progress.restore_progress(progress)

    def _check_checkpoint(self, current: ActiveRound) -> None:
        current.progress.check_checkpoint(self._checkpoint)
        self._checkpoint = None

    def prepare_update(self, update_options: dict[str, Any]) -> UpdateFactory | None:
        """Collect the samples, and return the function with which rank 0 creates the update.

        It takes the ``NewerVersion``, if any, and default options, and can be repeated until
        ``complete_round``. Outside a round, the result is None.
        """
        if (current := self._round) is None:
            return None
        answer_step_calls(self._ranks)
        self._ranks.run_on_all_ranks(self._input_check.check_inputs)
        self._input_check.check_arguments()  # The loop may have a closure, or no attached optimizer.
        if not current.is_checked:
            if self._has_optimizer and current.has_computed_loss and self._checkpoint is None:
                logger.warning(
                    "No attached optimizer has called step(), so the round had no clipping and no drift "
                    "correction. Call attach_optimizer with the optimizer that updates the weights."
                )
            self._check_checkpoint(current)
        self.trainer.hooks.prepare_history()
        loader, options = self._data.select_samples(update_options)
        options["importance"] = current.settings.importance
        # The counts include other ranks and the steps before a checkpoint.
        scales_logits = self.source.has_labels and bool(self.get_trained_counts())

        def create_update(newer: NewerVersion | None, **default_options: Any) -> tuple[Update, DriftState]:
            all_options = default_options | options | update_options
            update, state = self.trainer.create_update(newer, loader, scales_logits, **all_options)
            return update, DriftState() if current.progress.is_lost else state

        return create_update

    def has_newer_version(self) -> bool:
        """Whether a poll during the training found a version after the base. It sends no request."""
        monitor = None if self._round is None else self._round.settings.base_monitor
        return monitor is not None and monitor.has_newer_version

    def has_trained_weights(self) -> bool:
        return self._round is not None and self._round.progress.has_trained_weights()

    def complete_round(self) -> None:
        """Discard the round's samples, once its update exists."""
        if self._round is not None:
            shutil.rmtree(self._round.settings.sample_directory, ignore_errors=True)
            self._finished_progress = self._round.progress.get_empty_progress()
            self.trainer.end_round(DriftState())
            self.end_round()
