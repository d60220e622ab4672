"""What rank 0 of a ``Member`` exchanges with the cluster and the state directory in a round."""

import logging
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from fedmerge.client import Version
from fedmerge.client.transfer import treat_downloads_as_optional
from fedmerge.client.versions import is_base_undone
from fedmerge.errors import FedmergeError, InvalidInputError
from fedmerge.formats.catalog import format_class_names, match_class_names
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.reference import has_large_backbone
from fedmerge.formats.settings import ImportanceKind
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update import Update
from fedmerge.member.drift import DriftState
from fedmerge.member.instructions import Instructions
from fedmerge.member.offline import OfflineVersions
from fedmerge.protocol.messages import Receipt
from fedmerge.torch.member.context import MemberContext
from fedmerge.torch.member.metrics import MetricsCallback, describe_update, describe_version
from fedmerge.torch.member.trainer import NewerVersion, StartingPoint

logger = logging.getLogger("fedmerge")


class PreparedRound(NamedTuple):
    """What rank 0 sends to the other ranks."""

    version: Version | None
    start: StartingPoint
    drift: DriftState
    importance: ImportanceKind
    is_continued: bool
    instructions: Instructions


class RoundExchange:
    """Only rank 0 calls its methods."""

    def __init__(self, context: MemberContext, on_metrics: MetricsCallback | None) -> None:
        self._client, self._state, self._training = context.client, context.state, context.training
        self._trainer, self._reviewer, self._on_metrics = (
            context.training.trainer,
            context.reviewer,
            on_metrics,
        )
        self._offline_versions = OfflineVersions(context.client)
        self._base_version: Version | None = None
        self._created_update: Update | None = None

    def discard_created_update(self) -> None:
        self._created_update = None

    def prepare_round(self, restart: bool, earlier: Instructions | None) -> PreparedRound:
        """``earlier`` is reused if the training configuration has not changed."""
        importance = self._client.get_federation().settings.importance  # finish_round can be offline.
        if not restart and (unfinished := self._state.read_unfinished_round()):
            (spec, version, training_config), is_continued = unfinished, True
            self._report_continued_round(spec, version)
        else:
            self._state.wait_for_pending_update()
            version, is_continued = self._reviewer.review_latest_version(self._state.read_update()), False
            spec, training_config = self._client.get_spec(), self._client.get_training_config()
            self._state.record_round_start(spec, version, training_config.revision)
        start, drift = self._fetch_starting_point(spec, version), self._state.read_drift_state()
        self._base_version = version
        if earlier is not None and earlier.revision == training_config:
            return PreparedRound(version, start, drift, importance, is_continued, earlier)
        if earlier is not None:
            logger.warning(
                "The round uses revision %d of the training configuration, no longer revision %d.",
                training_config.revision,
                earlier.revision.revision,
            )
        instructions = Instructions.download(self._client, training_config)
        return PreparedRound(version, start, drift, importance, is_continued, instructions)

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
        mean_step, previous_model = self._state.read_mean_step(version), None
        if mean_step is None and manifest.base_digest and self._client.has_cached_model(manifest.base_digest):
            previous_model = ModelArrays.load(self._client.download_model(manifest.base_version))
        return StartingPoint(spec, version, model, mean_step, previous_model)

    def report_start(self, version: Version | None) -> None:
        logger.info(
            "Training from %s.", f"version {version.number}" if version else "the model's own weights"
        )
        if self._on_metrics is not None and version is not None:
            self._on_metrics(describe_version(self._client, version))

    def save_update(self, create_update: Callable[..., Update]) -> None:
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

    def upload_update(self) -> Receipt:
        update, self._created_update = self._created_update, None
        if (receipt := self._state.upload_update(update)) is None:
            raise InvalidInputError("round_not_started", "Call start_round before finish_round.")
        logger.info("Round %d has accepted the update.", receipt.round)
        if self._on_metrics is not None and (update := update or self._state.read_update()):
            self._on_metrics(describe_update(update, receipt))
        return receipt

    def _fetch_newer_version(self) -> NewerVersion | None:
        """Return the latest version, if it is newer than the round's base and no rollback has undone that."""
        if self._base_version is None:
            return None
        try:
            versions, base_number = self._client.list_versions(), self._base_version.number
            newer = [item for item in versions if item.version > base_number]
            if not newer or is_base_undone(versions, base_number):
                return None
            version = self._client.get_version(newer[-1].version)
            with treat_downloads_as_optional():
                model = ModelArrays.load(self._client.download_model(version))
        except FedmergeError as error:  # The update must still be saved.
            logger.warning("The update keeps version %d as its base: %s", self._base_version.number, error)
            return None
        if model.class_names is not None and self._trainer.class_names is None:
            return None  # The operator has named the classes since, and the upload reports that.
        merges = [item for item in newer if item.restores_version is None and item.status != "withdrawn"]
        return NewerVersion(version, model, len(merges))

    @treat_downloads_as_optional()
    def _fetch_reference_inputs(self) -> Path | None:
        """Nodes run a small backbone themselves, so its members need no file."""
        try:
            is_needed = has_large_backbone(self._client.get_spec())
            return self._client.download_reference_inputs() if is_needed else None
        except FedmergeError as error:  # The update must still be saved.
            logger.warning("The update has no features on the federation's reference inputs: %s", error)
            return None
