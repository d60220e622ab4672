"""A member's whole part in a federation, around its own training loop."""

import hashlib
import math
import os
from collections.abc import Iterable, Iterator
from copy import deepcopy
from functools import partial
from itertools import count, islice
from pathlib import Path
from typing import Any, NoReturn, Self

from numpy.typing import ArrayLike
from torch import Tensor, nn
from torch.optim import Optimizer

from fedmerge.client import Client, Version
from fedmerge.errors import InvalidInputError
from fedmerge.formats.catalog import RowNames
from fedmerge.formats.model_export import ModelExport
from fedmerge.formats.reference import has_large_backbone
from fedmerge.member.instructions import Instructions
from fedmerge.member.state import MemberState
from fedmerge.protocol.messages import Receipt
from fedmerge.torch.augmentation import jitter_colors
from fedmerge.torch.comparison import VersionComparison
from fedmerge.torch.data.batches import BatchUnpacker, check_reiterable
from fedmerge.torch.data.label_alignment import align_validation_labels
from fedmerge.torch.data.samplers import unwrap_loader
from fedmerge.torch.data.sharding import Sharding
from fedmerge.torch.member.base_monitor import BaseMonitor
from fedmerge.torch.member.collectives import allow_all_reduce
from fedmerge.torch.member.context import MemberContext
from fedmerge.torch.member.deployment import Deployment
from fedmerge.torch.member.label_logits import LogitHook
from fedmerge.torch.member.metrics import MetricsCallback
from fedmerge.torch.member.ranks import RankGroup
from fedmerge.torch.member.recording import adopt_sample_directories
from fedmerge.torch.member.reviewer import VersionReviewer
from fedmerge.torch.member.round_exchange import RoundExchange
from fedmerge.torch.member.round_state import CurrentRound, RoundSettings
from fedmerge.torch.member.scoring import prepare_baseline
from fedmerge.torch.member.training import LocalTraining
from fedmerge.torch.model.losses import LossFunction, ScoreFunction, refuse_classifier_options
from fedmerge.torch.model.sharding import is_sharded_module, unshard_model
from fedmerge.torch.model.state import ModelSource
from fedmerge.torch.unknown_threshold import DEFAULT_REJECTION_RATE


class _UnpickledMember:
    def __getattr__(self, name: str) -> NoReturn:
        raise AttributeError(f"An unpickled Member has no {name}; create a Member in each process.")


class Member:
    """Trains ``model`` in a federation's rounds, with the recipe and drift correction.

    What must last between rounds is in the client's state directory, so each round can be a new process.
    With ``torch.distributed``, every rank makes the same calls, and rank 0 talks to the cluster.

    Args:
        config: The path of the member's credentials file, or a ``Client``.
        model: The member's model, with or without parallel and ``torch.compile`` wrappers.
        loader: A re-iterable of the member's training batches.
        class_names: The class of each of the member's labels. A federation with a catalog requires it.
        validation_loader: Held-out batches, on which the member scores and reports each version.
        class_counts: The number of training samples of each label; by default they are counted.
        unpack_batch: Returns ``(inputs, labels)`` for a batch that is neither a pair nor a dictionary.
        loss_function: For any model but a single-label classifier. ``loss_function(model, batch)`` returns
            the mean training loss of one item of a loader.
        score_function: ``score_function(model, validation_loader)`` returns the score to report, where higher
            is better. It requires ``loss_function``, from which the default is derived.
        check_inputs: Whether to refuse a training loop or a ``validation_loader`` whose inputs have another
            scale than those of ``loader``, and a loop that gives the model other arguments.
        sharding: "disjoint" if each rank's ``loader`` has other samples, or "replicated" if each has all.
            Several ranks require it, unless a ``DistributedSampler`` or accelerate shards ``loader``.
        baseline_model: The model that the member has trained alone, which its reports compare each version
            with. It is a module, or a file of ``save_model`` with the architecture of ``model``.
        on_metrics: Rank 0 calls it with a flat dictionary of numbers when a round starts and when it ends.
    """

    def __init__(
        self,
        config: str | os.PathLike[str] | Client,
        model: nn.Module,
        loader: Iterable[Any],
        *,
        class_names: Iterable[str] | None = None,
        validation_loader: Iterable[Any] | None = None,
        class_counts: ArrayLike | Tensor | None = None,
        unpack_batch: BatchUnpacker | None = None,
        loss_function: LossFunction | None = None,
        score_function: ScoreFunction | None = None,
        check_inputs: bool = True,
        sharding: Sharding | None = None,
        baseline_model: nn.Module | ModelSource | None = None,
        on_metrics: MetricsCallback | None = None,
    ) -> None:
        if score_function is not None and loss_function is None:
            raise InvalidInputError("invalid_argument", "score_function requires loss_function.")
        check_reiterable(validation_loader, "validation_loader")
        validation_loader = unwrap_loader(validation_loader, keeps_device=loss_function is not None)
        self._model, self._ranks = model, RankGroup()
        self._training = LocalTraining(
            model,
            loader,
            self._ranks,
            class_names,
            class_counts,
            unpack_batch,
            loss_function,
            check_inputs,
            sharding,
        )
        self._trainer, self._source = self._training.trainer, self._training.source
        if validation_loader is not None and loss_function is None:
            validation_loader = align_validation_labels(
                model, self._source.loader, validation_loader, self._source.class_names, unpack_batch
            )
        self.client = config if isinstance(config, Client) else Client(config)
        self._reviewer = VersionReviewer(
            self.client,
            self._trainer,
            validation_loader,
            unpack_batch,
            score_function,
            self._training.compute_scoring_prior,
            self._source.loader,
            None if baseline_model is None else prepare_baseline(baseline_model, model),
            self._training.has_input_scale,
        )
        self._state = MemberState(self.client)
        self._context = MemberContext(
            model, self.client, self._state, self._ranks, self._training, self._reviewer
        )
        self._exchange = RoundExchange(self._context, on_metrics)
        self._deployment = Deployment(self._context)
        self._has_unfinished_round = False
        self._instructions: Instructions | None = None

    def __deepcopy__(self, memo: dict[int, Any]) -> Self:
        """A module may keep its member as an attribute. A copy of that module, as for EMA, shares it."""
        return self

    def __reduce__(self) -> tuple[Any, ...]:
        """A pickle of such a module must not hold the credentials."""
        return _UnpickledMember, ()

    @property
    def model(self) -> nn.Module:
        return self._model

    @property
    def current_round(self) -> CurrentRound | None:
        """The round between ``start_round`` and the creation of its update; otherwise None."""
        return self._training.describe_round()

    @property
    def training_id(self) -> str | None:
        """Identifies the training in progress, also after a restart. Name its checkpoints after it."""
        if (current := self.current_round) is None:
            return None
        return current.training_id or hashlib.sha256(current.base_name.encode()).hexdigest()

    @property
    def row_names(self) -> RowNames | None:
        """The class of each of the model's logits, once a version with a catalog is loaded."""
        return self._training.get_row_names()

    @property
    def label_rows(self) -> Tensor | None:
        """The index of each label's logit, so that ``logits[:, label_rows]`` follows ``class_names``."""
        return self._training.get_label_rows()

    @property
    def training_config(self) -> dict[str, Any]:
        """The operator's JSON object for the round of ``start_round``, or the version of ``load_version``.

        Before either call, it is the one that the cluster has for the next upload.
        """
        return deepcopy(self._get_instructions().revision.config)

    def get_attachment(self, name: str) -> bytes:
        """Return the content of a file that the operator has published with ``training_config``."""
        return self._get_instructions().get_attachment(name)

    def _get_instructions(self) -> Instructions:
        """Any rank may call this alone. It contacts the cluster only outside a round."""
        if self._instructions is None:
            self._instructions = Instructions.download(self.client, self.client.get_training_config())
        return self._instructions

    def start_round(self, *, restart: bool = False) -> Version | None:
        """Load the round's starting point into the model, and return the version that it comes from.

        The call first waits until the member's pending upload, if any, is merged or rejected. If the
        federation has no version yet, the model keeps its weights and the result is None.

        A round that an earlier process left unfinished continues with its base and catalog, unless
        ``restart`` is true or that base can no longer be merged. Load the checkpoints of the model and the
        optimizer after this call.

        Until the round ends, another process that calls this with the same state directory is refused.
        """
        return self._start_round(restart, monitors_base=True)

    def iterate_rounds(
        self, timeout: float | None = None, *, round_count: int | None = None
    ) -> Iterator[Version | None]:
        """Yield the result of ``start_round``, and call ``finish_round`` after the loop's body has trained.

        Outages and recoveries delay the loop, and a refusal costs only that round's update. It raises
        ``UnavailableError`` if one wait exceeds ``timeout`` seconds, and ends after ``round_count`` rounds.
        A ``break`` leaves the round unfinished, unless the body has called ``finish_round``.
        """
        for _ in islice(count(), round_count):
            # An error of optimizer.step() would end the loop, so a withdrawal shows only in the upload.
            self._context.loop_timeout = math.inf if timeout is None else timeout
            try:
                yield self._start_round(restart=False, monitors_base=False)
                if self._training.is_in_round:
                    self._finish_unattended_round()
            finally:
                self._context.loop_timeout = None

    def _finish_unattended_round(self) -> None:
        try:
            self._save_round({})
            self._ranks.run_on_first_rank(self._exchange.upload_unattended)
        finally:
            self._release_idle_directory()

    def can_continue_round(self) -> bool:
        """Whether a round is in progress, and the cluster can still merge its update."""
        return self._training.is_in_round and self._context.run_round_step(
            self._exchange.can_continue_round, "the versions"
        )

    def _start_round(self, restart: bool, monitors_base: bool) -> Version | None:
        self._training.refuse_destroyed_group()
        self._ranks.run_on_first_rank(self._state.acquire_ownership)
        try:
            version = self._load_round(restart, monitors_base)
            self._context.run_round_step(partial(self._exchange.report_start, version), "the scores")
            return version
        finally:
            self._release_idle_directory()

    def _release_idle_directory(self) -> None:
        if not self._training.is_in_round:
            self._state.release_ownership()

    def _load_round(self, restart: bool, monitors_base: bool) -> Version | None:
        restart = restart or self._has_unfinished_round
        self._exchange.discard_created_update()
        with unshard_model(self._model):
            self._context.inspect_data()
            prepared = self._context.run_round_step(
                partial(self._exchange.prepare_round, restart, self._instructions), "the next round"
            )
            self._trainer.state, self._instructions, plan = (
                prepared.drift,
                prepared.instructions,
                prepared.plan,
            )
            monitor = None
            if plan.base and (monitors_base or has_large_backbone(plan.spec)):
                monitor = BaseMonitor(self.client, plan.base, ends_training=monitors_base)
            settings = RoundSettings(
                prepared.importance,
                adopt_sample_directories(self.client.get_state_path("samples"), self._ranks),
                plan.is_continued,
                monitor,
                # The corrected program then starts a new round, and replaces this call's report.
                None if plan.is_continued or self._ranks.rank else self._state.discard_unfinished_round,
                plan.training_id,
                prepared.rejected_training_ids,
                plan.has_base_preprocessing,
                plan.row_order,
                self._state.record_row_order,
                plan.original_base_number,
            )
            self._training.start_round(prepared.start, settings)
        self._has_unfinished_round = True
        return plan.base

    def attach_optimizer(self, optimizer: Optimizer) -> None:
        """Make each ``optimizer.step()`` clip the gradients and add a part of the drift correction.

        ``optimizer.state_dict()`` then also holds the round's progress.
        """
        self._training.attach_optimizer(optimizer)

    def augment_inputs(self, inputs: Tensor) -> Tensor:
        """Return a batch of training images (N, C, H, W) as other members' cameras might show it.

        A batch of vectors (N, D) has no colours, and is returned unchanged.
        """
        return inputs if isinstance(inputs, Tensor) and inputs.ndim == 2 else jitter_colors(inputs)

    def adapt_logits(self) -> LogitHook | None:
        """Make the logits follow the member's labels, and give the loop's own cross-entropy the recipe.

        It lasts until the next ``start_round`` or ``load_version``. With ``loss_function``, it does nothing.
        """
        return self._training.adapt_logits()

    def compute_loss(self, logits: Any, labels: Tensor, *, label_smoothing: float | None = None) -> Tensor:
        """Return the recipe's loss of the model's output, for the member's own label indices.

        ``label_smoothing`` moves that share of each target to the member's class prior.
        """
        return self._training.compute_loss(logits, labels, label_smoothing)

    def finish_round(self, **update_options: Any) -> Receipt:
        """Create, save and upload the update; wait for an open round, but not for publication.

        ``update_options`` go to ``create_update``. After a failure, a repeated call or the next
        ``start_round`` resumes the upload.
        """
        try:
            self._save_round(update_options)
            return self._ranks.run_on_first_rank(self._exchange.upload_update)
        finally:
            self._release_idle_directory()

    def _save_round(self, update_options: dict[str, Any]) -> None:
        self._training.check_rank_count()
        with unshard_model(self._model):
            if (create_update := self._training.prepare_update(update_options)) is None:
                self._ranks.run_on_first_rank(self._state.acquire_ownership)
                return
            # The loader may call all_reduce. start_round has checked the model and loss_function.
            with allow_all_reduce():
                self._ranks.run_on_first_rank(partial(self._exchange.save_update, create_update))
                try:
                    self._ranks.run_on_first_rank(partial(self._exchange.refresh_update, create_update))
                finally:
                    self._training.complete_round()
                    self._has_unfinished_round = False

    def load_version(self, version: Version | int | None = None, *, personalize: bool = False) -> Version:
        """Load a version for production, by default the best approved one. It ends a round in progress.

        ``personalize`` fits the version to the member's own data and class mix, with no exchange.
        If the cluster does not answer within 10 s, the version comes from the cache. In the body of
        ``iterate_rounds``, the call uploads the round's training first.
        """
        if self._trainer.loss_function is not None:
            refuse_classifier_options(personalize=personalize)
        if personalize or any(map(is_sharded_module, self._model.modules())):
            self._training.refuse_destroyed_group()
        if self._context.loop_timeout is not None and self._training.is_in_round:
            if not self._training.has_trained_weights():
                message = "load_version would end the round of iterate_rounds; call it after the training."
                raise InvalidInputError("invalid_argument", message)
            self._finish_unattended_round()
        self._training.end_round()
        self._release_idle_directory()
        loaded, self._instructions = self._deployment.load_version(version, personalize)
        return loaded

    def export_model(
        self,
        directory: str | os.PathLike[str],
        version: Version | int | None = None,
        *,
        unknown_loader: Iterable[Any] | None = None,
        rejection_rate: float = DEFAULT_REJECTION_RATE,
    ) -> ModelExport:
        """Write a version for stores, by default the one that ``load_version`` selects, and describe it.

        The threshold for unknown products rejects ``rejection_rate`` of ``validation_loader``. Its false
        acceptances are measured on ``unknown_loader``, or else estimated. The call replaces an earlier export
        in ``directory``, and changes neither the model nor a round in progress.
        """
        if not 0 <= rejection_rate < 1:
            raise InvalidInputError(
                "invalid_argument", f"rejection_rate is {rejection_rate}; expected 0 to below 1."
            )
        if unknown_loader is not None and self._trainer.loss_function is not None:
            refuse_classifier_options(unknown_loader=True)
        return self._deployment.export_model(Path(directory), version, unknown_loader, rejection_rate)

    def compare_versions(self, versions: Iterable[Version | int] | None = None) -> VersionComparison:
        """Score ``baseline_model`` and ``versions`` on ``validation_loader``, in total and by class.

        The default is the last four stored versions that are not withdrawn, and the model that
        ``load_version`` selects. The call sends no report, and changes neither the model nor a round.
        """
        with unshard_model(self._model):
            if not self._training.is_in_round:
                self._context.inspect_data()
            return self._context.call_cluster(
                partial(self._reviewer.compare_versions, versions), "the versions"
            )
