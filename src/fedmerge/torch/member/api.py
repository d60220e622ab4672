"""A member's whole part in a federation, around its own training loop."""

import logging
import math
import os
from collections.abc import Callable, Iterable, Iterator
from copy import deepcopy
from dataclasses import replace
from functools import partial
from itertools import count, islice
from operator import length_hint
from pathlib import Path
from typing import Any, NamedTuple, NoReturn, Self, TypeVar

from numpy.typing import ArrayLike
from torch import Tensor, nn
from torch.optim import Optimizer

from fedmerge.client import Client, Version
from fedmerge.client.transport import RetryTimeoutError, wait_for_result
from fedmerge.client.versions import is_base_undone
from fedmerge.errors import FedmergeError, InvalidInputError
from fedmerge.formats.catalog import RowNames, format_class_names, match_class_names
from fedmerge.formats.model_export import ModelExport
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.reference import has_large_backbone
from fedmerge.formats.settings import ImportanceKind
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update import Update
from fedmerge.member.drift import DriftState
from fedmerge.member.instructions import Instructions
from fedmerge.member.offline import CachedVersion, OfflineVersions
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
from fedmerge.torch.member.exporter import ModelExporter
from fedmerge.torch.member.label_logits import LogitHook
from fedmerge.torch.member.metrics import MetricsCallback, describe_update, describe_version
from fedmerge.torch.member.ranks import RankGroup
from fedmerge.torch.member.recording import adopt_sample_directories
from fedmerge.torch.member.reviewer import VersionReviewer
from fedmerge.torch.member.scoring import prepare_baseline
from fedmerge.torch.member.shared_loaders import run_with_shared_loaders
from fedmerge.torch.member.trainer import NewerVersion, StartingPoint
from fedmerge.torch.member.training import CurrentRound, LocalTraining, RoundSettings
from fedmerge.torch.member.training_data import NamedCounts
from fedmerge.torch.model.losses import LossFunction, ScoreFunction, refuse_classifier_options
from fedmerge.torch.model.sharding import is_sharded_module, unshard_model
from fedmerge.torch.model.state import ModelSource, isolate_model, isolate_parameters
from fedmerge.torch.personalization import personalize_model
from fedmerge.torch.unknown_threshold import DEFAULT_REJECTION_RATE

logger = logging.getLogger("fedmerge")

Result = TypeVar("Result")


class _PreparedRound(NamedTuple):
    """What rank 0 sends to the other ranks."""

    version: Version | None
    start: StartingPoint
    drift: DriftState
    importance: ImportanceKind
    is_continued: bool
    instructions: Instructions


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
            self._trainer.compute_log_prior,
            self._source.loader,
            None if baseline_model is None else prepare_baseline(baseline_model, model),
        )
        self._state = MemberState(self.client)
        self._created_update: Update | None = None
        self._base_version: Version | None = None
        self._has_unfinished_round = False
        self._on_metrics = on_metrics
        self._loop_timeout: float | None = None  # Set while iterate_rounds runs.
        self._instructions: Instructions | None = None
        self._offline_versions = OfflineVersions(self.client)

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

        Outages delay the loop, and a withdrawn base costs only that round's update. It raises
        ``UnavailableError`` if one wait exceeds ``timeout`` seconds, and ends after ``round_count`` rounds.
        A ``break`` leaves the round unfinished, unless the body has called ``finish_round``.
        """
        for _ in islice(count(), round_count):
            # An error of optimizer.step() would end the loop, so a withdrawal shows only in the upload.
            self._loop_timeout = math.inf if timeout is None else timeout
            try:
                yield self._start_round(restart=False, monitors_base=False)
                if self._training.is_in_round:
                    self._finish_unattended_round()
            finally:
                self._loop_timeout = None

    def _finish_unattended_round(self) -> None:
        self._save_round({})
        try:
            self._upload_round()
        except FedmergeError as error:
            if error.code not in ("already_uploaded", "base_version_too_old"):
                raise
            logger.warning("The round's update was refused (%s): %s", error.code, error)

    def _call_cluster(self, function: Callable[[], Result], subject: str) -> Result:
        """Call ``function`` on rank 0. Within ``iterate_rounds``, it is repeated until an outage ends."""

        def attempt_call(_deadline: float) -> list[Result] | None:
            try:
                return [function()]
            except RetryTimeoutError as error:  # A transfer has a timeout of its own.
                logger.warning("Still waiting for %s: %s", subject, error)
                return None

        if (timeout := self._loop_timeout) is None:
            return self._ranks.run_on_first_rank(function)
        return self._ranks.run_on_first_rank(lambda: wait_for_result(attempt_call, timeout, subject)[0])

    def _start_round(self, restart: bool, monitors_base: bool) -> Version | None:
        self._training.refuse_destroyed_group()
        self._ranks.run_on_first_rank(self._state.acquire_ownership)
        try:
            version = self._load_round(restart, monitors_base)
            self._call_cluster(partial(self._report_start, version), "the scores")
            return version
        finally:
            self._release_idle_directory()

    def _release_idle_directory(self) -> None:
        if not self._training.is_in_round:
            self._state.release_ownership()

    def _report_start(self, version: Version | None) -> None:
        logger.info(
            "Training from %s.", f"version {version.number}" if version else "the model's own weights"
        )
        if self._on_metrics is not None and version is not None:
            self._on_metrics(describe_version(self.client, version))

    def _load_round(self, restart: bool, monitors_base: bool) -> Version | None:
        restart, self._created_update = restart or self._has_unfinished_round, None
        with unshard_model(self._model):
            self._inspect_data()
            prepared = self._call_cluster(partial(self._prepare_round, restart), "the next round")
            self._base_version, self._trainer.state = prepared.version, prepared.drift
            self._instructions = prepared.instructions
            settings = RoundSettings(
                prepared.importance,
                adopt_sample_directories(self.client.get_state_path("samples"), self._ranks),
                prepared.is_continued,
                BaseMonitor(self.client, prepared.version) if prepared.version and monitors_base else None,
                # The corrected program then starts a new round, and replaces this call's report.
                None if prepared.is_continued or self._ranks.rank else self._state.discard_unfinished_round,
            )
            self._training.start_round(prepared.start, settings)
        self._has_unfinished_round = True
        return prepared.version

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
        self._save_round(update_options)
        return self._upload_round()

    def _save_round(self, update_options: dict[str, Any]) -> None:
        self._training.check_rank_count()
        with unshard_model(self._model):
            if (create_update := self._training.prepare_update(update_options)) is not None:
                # The loader may call all_reduce. start_round has checked the model and loss_function.
                with allow_all_reduce():
                    self._ranks.run_on_first_rank(partial(self._save_update, create_update))
                self._training.complete_round()
                self._has_unfinished_round = False
            else:
                self._ranks.run_on_first_rank(self._state.acquire_ownership)

    def _upload_round(self) -> Receipt:
        try:
            return self._call_cluster(self._upload_update, "the upload")
        finally:
            self._release_idle_directory()

    def load_version(self, version: Version | int | None = None, *, personalize: bool = False) -> Version:
        """Load a version for production, by default the best approved one. It ends a round in progress.

        ``personalize`` fits the version to the member's own data and class mix, with no exchange.
        If the cluster does not answer within 10 s, the version comes from the cache.
        """
        if self._trainer.loss_function is not None:
            refuse_classifier_options(personalize=personalize)
        if personalize or any(map(is_sharded_module, self._model.modules())):
            self._training.refuse_destroyed_group()
        self._training.end_round()
        self._release_idle_directory()
        cached = self._ranks.run_on_first_rank(partial(self._offline_versions.find_fallback, version))
        is_scored = version is None and cached is None and self._reviewer.validation_loader is not None
        needs_counts = self._source.has_labels and self._source.class_counts is None
        # A machine that only deploys may have an empty loader.
        batch_counts = self._ranks.run_on_all_ranks(partial(length_hint, self._source.loader, 1))
        can_check_inputs = self._source.check_inputs and all(batch_counts)
        reviewer = self._reviewer
        if needs_counts and not any(batch_counts):
            needs_counts, reviewer = False, replace(reviewer, compute_prior=None)
        needs_data = personalize or (is_scored and (needs_counts or can_check_inputs))

        def fetch_model(
            rank_batches: Iterable[Any], shards: Iterable[Any]
        ) -> tuple[CachedVersion, ModelArrays]:
            # A loss_function needs its batches on their device, and a dispatched loader has all batches.
            is_shared = self._source.has_labels and not self._source.is_dispatched and any(batch_counts)
            selector = replace(reviewer, training_loader=rank_batches) if is_shared else reviewer
            fetched = cached or self._fetch_version(selector, version)
            return fetched, self._read_model(fetched, shards if personalize else None)

        with unshard_model(self._model):
            if self._ranks.run_on_first_rank(lambda: needs_data):  # Other ranks need no validation_loader.
                self._inspect_data(cached.spec if cached else None)
            loaders = self._source.loader, self._training.select_shard() if personalize else ()
            (loaded, spec, _, self._instructions), arrays = run_with_shared_loaders(
                self._ranks, fetch_model, loaders, partial(isolate_model, self._model, self._source.loader)
            )
            self._trainer.load_model(spec, arrays)
        if self._training.may_assume_label_order(spec):
            logger.warning(
                "The logits follow the catalog and not class_names. member.row_names names them, and "
                "logits[:, member.label_rows] has them in the order of class_names."
            )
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
        reviewer = replace(self._reviewer, trainer=self._trainer.copy_without_round())
        can_report = version is None and not self._training.is_in_round
        exporter = ModelExporter(reviewer, unwrap_loader(unknown_loader, keeps_device=False), rejection_rate)

        def export_version(is_reporting: bool) -> ModelExport:
            with isolate_parameters(self._model, self._source.loader):
                selected = self._select_version(reviewer, version, is_reported=not is_reporting)
            return exporter.export_version(selected, Path(directory))

        with unshard_model(self._model):
            is_reporting = self._ranks.run_on_first_rank(
                lambda: (
                    can_report
                    and reviewer.validation_loader is not None
                    and length_hint(self._source.loader, 1) > 0
                )
            )
            if is_reporting:
                self._inspect_data()
            return self._call_cluster(partial(export_version, is_reporting), "the export")

    def compare_versions(self, versions: Iterable[Version | int] | None = None) -> VersionComparison:
        """Score ``baseline_model`` and ``versions`` on ``validation_loader``, in total and by class.

        The default is the last four versions that are not withdrawn. The call sends no report, and changes
        neither the model nor a round in progress.
        """
        with unshard_model(self._model):
            if not self._training.is_in_round:
                self._inspect_data()
            return self._call_cluster(partial(self._reviewer.compare_versions, versions), "the versions")

    def _inspect_data(self, spec: ModelSpec | None = None) -> None:
        self._training.inspect_data(*self._call_cluster(partial(self._fetch_data_context, spec), "the spec"))
        self._ranks.run_on_first_rank(self._check_validation_inputs)

    def _check_validation_inputs(self) -> None:
        if self._reviewer.validation_loader is not None and self._reviewer.score_function is None:
            self._training.check_validation_inputs(self._reviewer.validation_loader)

    def _fetch_data_context(self, spec: ModelSpec | None) -> tuple[ModelSpec, NamedCounts]:
        spec = spec or self.client.get_spec()
        self._trainer.check_class_names(spec)
        return spec, self._state.read_trained_counts()

    def _prepare_round(self, restart: bool) -> _PreparedRound:
        importance = self.client.get_federation().settings.importance  # finish_round can be offline.
        if not restart and (unfinished := self._state.read_unfinished_round()):
            (spec, version, training_config), is_continued = unfinished, True
            self._report_continued_round(spec, version)
        else:
            self._state.wait_for_pending_update()
            version, is_continued = self._reviewer.review_latest_version(self._state.read_update()), False
            spec, training_config = self.client.get_spec(), self.client.get_training_config()
            self._state.record_round_start(spec, version, training_config.revision)
        start, drift = self._fetch_starting_point(spec, version), self._state.read_drift_state()
        earlier = self._instructions
        if earlier is not None and earlier.revision == training_config:
            return _PreparedRound(version, start, drift, importance, is_continued, earlier)
        if earlier is not None:
            logger.warning(
                "The round uses revision %d of the training configuration, no longer revision %d.",
                training_config.revision,
                earlier.revision.revision,
            )
        instructions = Instructions.download(self.client, training_config)
        return _PreparedRound(version, start, drift, importance, is_continued, instructions)

    def _report_continued_round(self, spec: ModelSpec, base: Version | None) -> None:
        if (latest := self.client.get_latest_version()) is not None and latest != base:
            logger.warning(
                "Continuing the unfinished round from version %d, although version %d exists. Without a "
                "checkpoint of that round, call start_round(restart=True).",
                base.number if base else 0,
                latest.number,
            )
        label_names = match_class_names(self._source.class_names or (), spec.class_names or ())
        if added_names := sorted({*label_names} - {*(spec.class_names or ())}):
            logger.warning(
                "The unfinished round's catalog lacks %s, so their samples are ignored until the next round.",
                format_class_names(added_names),
            )

    def _fetch_starting_point(self, spec: ModelSpec, version: Version | None) -> StartingPoint:
        if version is None:
            return StartingPoint(spec)
        # A memory map outlasts the deletion of the state directory.
        model, manifest = ModelArrays.load(path := self.client.download_model(version)), version.manifest
        try:
            self._offline_versions.record_version(version, path)
        except FedmergeError as error:
            logger.warning("Version %d will not load during an outage: %s", version.number, error)
        mean_step, previous_model = self._state.read_mean_step(version), None
        if mean_step is None and manifest.base_digest and self.client.has_cached_model(manifest.base_digest):
            previous_model = ModelArrays.load(self.client.download_model(manifest.base_version))
        return StartingPoint(spec, version, model, mean_step, previous_model)

    def _fetch_newer_version(self) -> NewerVersion | None:
        """Return the latest version, if it is newer than the round's base and no rollback has undone that."""
        if self._base_version is None:
            return None
        try:
            versions, base_number = self.client.list_versions(), self._base_version.number
            newer = [item for item in versions if item.version > base_number]
            if not newer or is_base_undone(versions, base_number):
                return None
            version = self.client.get_version(newer[-1].version)
            model = ModelArrays.load(self.client.download_model(version))
        except FedmergeError as error:  # The update must still be saved.
            logger.warning("The update keeps version %d as its base: %s", self._base_version.number, error)
            return None
        if model.class_names is not None and self._trainer.class_names is None:
            return None  # The operator has named the classes since, and the upload reports that.
        merges = [item for item in newer if item.restores_version is None and item.status != "withdrawn"]
        return NewerVersion(version, model, len(merges))

    def _fetch_reference_inputs(self) -> Path | None:
        """Nodes run a small backbone themselves, so its members need no file."""
        try:
            is_needed = has_large_backbone(self.client.get_spec())
            return self.client.download_reference_inputs() if is_needed else None
        except FedmergeError as error:  # The update must still be saved.
            logger.warning("The update has no features on the federation's reference inputs: %s", error)
            return None

    def _save_update(self, create_update: Callable[..., Update]) -> None:
        if self._created_update is None:  # After a failure to save it, the update exists already.
            noise_seed = self._state.read_record().noise_seed
            self._created_update = create_update(
                self._fetch_newer_version(),
                noise_seed=noise_seed,
                reference_inputs=self._fetch_reference_inputs(),
            )
        self._state.save_update(
            self._created_update, self._trainer.state, self._training.get_trained_counts()
        )
        self._trainer.state = DriftState()  # It is as large as the model, and start_round reads the file.

    def _upload_update(self) -> Receipt:
        update, self._created_update = self._created_update, None
        if (receipt := self._state.upload_update(update)) is None:
            raise InvalidInputError("round_not_started", "Call start_round before finish_round.")
        logger.info("Round %d has accepted the update.", receipt.round)
        if self._on_metrics is not None and (update := update or self._state.read_update()):
            self._on_metrics(describe_update(update, receipt))
        return receipt

    def _select_version(
        self, reviewer: VersionReviewer, number: Version | int | None, is_reported: bool = False
    ) -> Version:
        if number is None:
            return reviewer.select_version(self._state.read_update(), is_reported=is_reported)
        is_refitted = isinstance(number, Version) and number.is_refitted
        return replace(self.client.get_version(number), is_refitted=is_refitted)

    def _fetch_version(self, reviewer: VersionReviewer, number: Version | int | None) -> CachedVersion:
        version = self._select_version(reviewer, number)
        return self._offline_versions.record_version(
            version, self.client.download_model(version), is_selected=number is None
        )

    def _read_model(self, cached: CachedVersion, shards: Iterable[Any] | None) -> ModelArrays:
        """With ``shards``, the result is personalised."""
        spec, arrays = cached.spec, ModelArrays.load(cached.model_path)
        if shards is not None:
            mapping = self._trainer.load_model(spec, arrays)
            arrays = personalize_model(
                self._model,
                spec,
                self._training.limit_loader(shards),
                self._reviewer.validation_loader,
                self._source.unpack_batch,
                mapping,
                self._trainer.compute_log_prior,
            )
        return arrays
