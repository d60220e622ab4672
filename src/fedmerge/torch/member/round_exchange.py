"""What rank 0 of a ``Member`` exchanges with the cluster and the state directory in a round."""

import logging
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

from fedmerge.client import Version
from fedmerge.client.transfer import treat_downloads_as_optional
from fedmerge.errors import ConflictError, FedmergeError, NotFoundError
from fedmerge.formats.catalog import format_class_names, match_class_names
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.reference import has_large_backbone
from fedmerge.formats.settings import ImportanceKind
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update import Update
from fedmerge.formats.update_schema import validate_descriptor
from fedmerge.member.drift import DriftState
from fedmerge.member.instructions import Instructions
from fedmerge.member.lifecycle import RoundPlan, TrainingLifecycle
from fedmerge.member.offline import OfflineVersions
from fedmerge.member.retries import is_transient
from fedmerge.protocol.messages import Receipt
from fedmerge.torch.importance.reference_features import omit_reference_features
from fedmerge.torch.member.context import MemberContext
from fedmerge.torch.member.metrics import MetricsCallback, describe_update, describe_version
from fedmerge.torch.member.trainer import NewerVersion, StartingPoint
from fedmerge.torch.member.training import UpdateFactory

logger = logging.getLogger("fedmerge")


class PreparedRound(NamedTuple):
    """What rank 0 sends to the other ranks."""

    plan: RoundPlan
    start: StartingPoint
    drift: DriftState
    importance: ImportanceKind
    instructions: Instructions
    rejected_training_ids: tuple[str, ...]


class _StartedRound(NamedTuple):
    """What ``save_update`` needs, so that it sends no request."""

    plan: RoundPlan
    importance: ImportanceKind
    reference_inputs: Path | None


class RoundExchange:
    """Only rank 0 calls its methods."""

    def __init__(self, context: MemberContext, on_metrics: MetricsCallback | None) -> None:
        self._client, self._state, self._training = context.client, context.state, context.training
        self._context, self._reviewer, self._on_metrics = context, context.reviewer, on_metrics
        self.lifecycle = TrainingLifecycle(context.client, context.state)
        self._offline_versions = OfflineVersions(context.client)
        self._started: _StartedRound
        self._created: tuple[Update, DriftState] | None = None
        self._saved_update: Update | None = None
        self._lacks_features = False  # Of the update that save_update created last.

    def discard_created_update(self) -> None:
        self._created = self._saved_update = None

    def prepare_round(self, restart: bool, earlier: Instructions | None) -> PreparedRound:
        """``earlier`` is reused if the training configuration has not changed."""
        importance = self._client.get_federation().settings.importance
        plan = self.lifecycle.plan_round(
            restart, lambda: self._reviewer.review_latest_version(self._state.read_update())
        )
        if plan.is_continued:
            self._report_continued_round(plan.spec, plan.base)
        start, drift = self._fetch_starting_point(plan.spec, plan.base), self.lifecycle.read_drift_state()
        instructions = earlier
        if instructions is None or instructions.revision != plan.training_config:
            if earlier is not None:
                logger.warning(
                    "The round uses revision %d of the training configuration, no longer revision %d.",
                    plan.training_config.revision,
                    earlier.revision.revision,
                )
            instructions = Instructions.download(self._client, plan.training_config)
        self._started = _StartedRound(plan, importance, self._fetch_reference_inputs(plan.spec))
        self.lifecycle.record_start(plan)
        is_attended = self._context.loop_timeout is None  # A loop's body reads training_config in each round.
        self.lifecycle.check_training_config(plan.training_config.revision, is_required=is_attended)
        rejected_ids = self._state.read_record().rejected_training_ids
        return PreparedRound(plan, start, drift, importance, instructions, rejected_ids)

    def can_continue_round(self) -> bool:
        plan = self.lifecycle.find_unfinished_round()
        return plan is not None and plan.training_id == self._started.plan.training_id

    def _report_continued_round(self, spec: ModelSpec, base: Version | None) -> None:
        if (latest := self._client.get_latest_version()) is not None and latest != base:
            logger.warning(
                "Continuing the unfinished round from version %d, although version %d exists. Without a "
                "checkpoint of that round, call start_round(restart=True).",
                base.number if base else 0,
                latest.number,
            )
        label_names = match_class_names(self._training.source.class_names or (), spec.class_names or ())
        if added_names := sorted({*label_names} - {*(spec.class_names or ())}):
            logger.warning(
                "The unfinished round's catalog lacks %s, so their samples are ignored until the next round.",
                format_class_names(added_names),
            )

    def _fetch_starting_point(self, spec: ModelSpec, version: Version | None) -> StartingPoint:
        if version is None:
            return StartingPoint(spec)
        # A memory map outlasts the deletion of the state directory.
        model, manifest = ModelArrays.load(path := self._client.download_model(version)), version.manifest
        try:
            self._offline_versions.record_version(version, path)
        except FedmergeError as error:
            logger.warning("Version %d will not load during an outage: %s", version.number, error)
        mean_step, previous_model = self.lifecycle.read_mean_step(version), None
        if mean_step is None and manifest.base_digest and self._client.has_cached_model(manifest.base_digest):
            with suppress(ConflictError, NotFoundError):  # The retention policy has removed it.
                previous_model = ModelArrays.load(self._client.download_model(manifest.base_version))
        return StartingPoint(spec, version, model, mean_step, previous_model)

    def report_start(self, version: Version | None) -> None:
        logger.info(
            "Training from %s.", f"version {version.number}" if version else "the model's own weights"
        )
        if self._on_metrics is not None and version is not None:
            self._on_metrics(describe_version(self._client, version))

    def save_update(self, create_update: UpdateFactory) -> None:
        """Save the update for the base that the training started from.

        If a newer version is known, ``refresh_update`` will replace it, so it gets no reference features.
        """
        if self._created is None:  # After a failure to save it, the update exists already.
            self._lacks_features = self._training.has_newer_version() and has_large_backbone(
                self._started.plan.spec
            )
            with omit_reference_features(self._lacks_features):
                self._created = self._create_update(create_update, None, self._started.reference_inputs)
        plan = replace(self._started.plan, training_id=self._training.get_trained_id())
        self.lifecycle.save_update(plan, *self._created, self._training.get_trained_counts())
        self._saved_update, self._created = self._created[0], None

    def refresh_update(self, create_update: UpdateFactory) -> None:
        """Replace the saved update, if a version or reference inputs were published during the training."""
        plan, _, saved_inputs = self._started
        try:
            newer, inputs = self._context.retry_in_loop(
                lambda: (self.lifecycle.fetch_newer_base(plan), self._fetch_reference_inputs(plan.spec)),
                "the latest version",
            )
        except FedmergeError:
            if self._lacks_features:  # A later call sends the saved update with its own base.
                self._replace_update(create_update, None, saved_inputs)
            raise
        if newer is not None or inputs not in (None, saved_inputs) or self._lacks_features:
            version = NewerVersion(newer.version, newer.model, newer.age) if newer else None
            self._replace_update(create_update, version, inputs or saved_inputs)

    def _replace_update(
        self, create_update: UpdateFactory, newer: NewerVersion | None, reference_inputs: Path | None
    ) -> None:
        self._saved_update = None  # It is as large as the model.
        update, drift = self._create_update(create_update, newer, reference_inputs)
        self._state.replace_update(update, drift)
        self._saved_update = update

    def _create_update(
        self, create_update: UpdateFactory, newer: NewerVersion | None, reference_inputs: Path | None
    ) -> tuple[Update, DriftState]:
        """An update that the cluster would refuse raises here, which leaves the round unfinished."""
        if reference_inputs is not None and not reference_inputs.exists():  # The directory was deleted.
            reference_inputs = None
        noise_seed = self._state.read_record().noise_seed
        update, drift = create_update(newer, noise_seed=noise_seed, reference_inputs=reference_inputs)
        validate_descriptor(self._started.plan.spec, self._started.importance, update.describe())
        return update, drift

    def upload_update(self) -> Receipt:
        update, self._saved_update = self._saved_update, None
        receipt = self._context.retry_in_loop(
            lambda: self.lifecycle.upload_update(update), "the upload", self._should_resend
        )
        logger.info("Round %d has accepted the update.", receipt.round)
        if self._on_metrics is not None and (sent := self._state.read_update(update)):
            self._on_metrics(describe_update(sent, receipt))
        return receipt

    def _should_resend(self, error: FedmergeError) -> bool:
        return is_transient(error) and not self._state.read_record().is_refused

    def upload_unattended(self) -> None:
        """A refusal costs only this round's update."""
        try:
            self.upload_update()
        except FedmergeError as error:
            if not self._state.read_record().is_refused:
                raise
            logger.warning("The round's update was refused (%s): %s", error.code, error)

    @treat_downloads_as_optional()
    def _fetch_reference_inputs(self, spec: ModelSpec) -> Path | None:
        """Nodes run a small backbone themselves, so its members need no file."""
        try:
            return self._client.download_reference_inputs() if has_large_backbone(spec) else None
        except FedmergeError as error:  # The update does without them.
            logger.warning("The federation's reference inputs are unavailable: %s", error)
            return None
