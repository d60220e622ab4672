"""A training's life cycle: started, saved, accepted, and then merged or rejected.

The update is saved before any request, and only the cluster's answer about it ends its training. Any other
error leaves it pending. See journal/design/training-identity.md.
"""

import logging
import secrets
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace

from fedmerge.client import Client, Version
from fedmerge.client.transfer import treat_downloads_as_optional
from fedmerge.client.unfinished_round import pop_returned_revision
from fedmerge.client.versions import is_base_undone, resolve_base_number
from fedmerge.errors import (
    ConflictError,
    FedmergeError,
    InvalidInputError,
    LimitExceededError,
    NotFoundError,
    UploadRejectedError,
)
from fedmerge.formats.mean_step import MeanStep
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.training_config import TrainingConfig
from fedmerge.formats.update import Update
from fedmerge.member.drift import DriftState
from fedmerge.member.recipe import LARGE_DISCOUNT
from fedmerge.member.state import MemberRecord, MemberState, UnfinishedRound
from fedmerge.protocol.messages import ALREADY_REJECTED_CODE, MAX_BASE_AGE_SECONDS, Receipt, Training
from fedmerge.protocol.operator_messages import VersionOverview

logger = logging.getLogger("fedmerge")

_STALE_BASE_CODES = ("base_version_too_old", "unknown_base_version")


@dataclass(frozen=True)
class RoundPlan:
    """What a training starts from. ``training_id`` is None only in a round that an earlier release began.

    ``is_continued`` tells that an earlier process began it. Without ``base``, it trains the member's weights.
    """

    spec: ModelSpec
    base: Version | None
    training_config: TrainingConfig
    training_id: str | None
    is_continued: bool
    row_order: tuple[int, ...] | None = None
    original_base_number: int | None = None  # In a continued round. A restore can have renumbered ``base``.

    @property
    def has_base_preprocessing(self) -> bool:
        """Whether the base's inputs were trained with this configuration.

        Members that were training already keep the earlier revision in the first round of a new one.
        """
        config = self.training_config
        is_initial = config.revision <= 1 and config.first_round <= 1
        return is_initial or (self.base is not None and config.first_round < self.base.manifest.round)


@dataclass(frozen=True)
class NewerBase:
    """A version that ``age`` merges separate from the one that the training started from."""

    version: Version
    model: ModelArrays
    age: int


def _create_duplicate_error() -> UploadRejectedError:
    return UploadRejectedError(
        "already_uploaded",
        "The round has another update of this member, which stands. Call start_round for the next round.",
    )


def _is_base_gone(versions: Sequence[VersionOverview], number: int, digest: str | None) -> bool:
    """Whether the base was undone, lost in a restore, or removed by the retention policy."""
    if digest is None:
        return is_base_undone(versions, number)
    number = resolve_base_number(versions, number, digest)
    is_kept = any(
        (item.version, item.model_digest, item.is_removed) == (number, digest, False) for item in versions
    )
    return not is_kept or is_base_undone(versions, number)


def _is_own_start_too_old(versions: Sequence[VersionOverview]) -> bool:
    """Whether the cluster refuses base 0. Without a base model, no change can move onto a newer version."""
    times = [item.published_at.timestamp() for item in versions if item.restores_version is None]
    is_expired = len(times) > 1 and times[0] < time.time() - MAX_BASE_AGE_SECONDS
    return is_expired or any(item.is_removed for item in versions)


class TrainingLifecycle:
    """The caller owns ``state``. Each method can be repeated after an error or a crash."""

    def __init__(self, client: Client, state: MemberState) -> None:
        self._client, self._state = client, state

    def plan_round(self, restart: bool, review_latest_version: Callable[[], Version | None]) -> RoundPlan:
        """Return the unfinished round, unless ``restart``, or else a new one after the last update's end."""
        if was_pending := self._state.read_record().is_pending:
            self._wait_for_pending_update()
        if not restart and (plan := self.find_unfinished_round()):
            return plan
        if not was_pending:
            self._wait_for_pending_update()
        base, client = review_latest_version(), self._client
        return RoundPlan(
            client.get_spec(), base, client.get_next_training_config(), secrets.token_hex(32), False
        )

    def record_start(self, plan: RoundPlan) -> None:
        if not plan.is_continued:
            started = UnfinishedRound(
                spec_digest=plan.spec.digest,
                base_version=plan.base.number if plan.base else None,
                base_digest=plan.base.model_digest if plan.base else None,
                training_config_revision=plan.training_config.revision,
                training_id=plan.training_id,
            )
            self._state.record_round_start(started)

    def check_training_config(self, revision: int, *, is_required: bool) -> None:
        """Warn or raise if the program was built for an unfinished round that a new one has replaced."""
        returned = pop_returned_revision(self._client.get_state_path("member.json"))
        if returned not in (None, revision):
            message = (
                f"get_training_config returned revision {returned}, that of an unfinished round, but a new "
                f"round has started with revision {revision}. Read the training configuration again, or "
                "restart the program."
            )
            if is_required:
                raise ConflictError("training_config_changed", message)
            logger.warning("%s", message)

    def find_unfinished_round(self) -> RoundPlan | None:
        """Return the round that has no update yet, if the cluster can still merge one."""
        if (started := self._state.read_record().unfinished_round) is None:
            return None
        client, number, revision = self._client, started.base_version, started.training_config_revision
        with suppress(NotFoundError):  # A restore has lost the spec or the configuration.
            spec, versions = client.get_spec(started.spec_digest), client.list_versions()
            if not (
                _is_base_gone(versions, number or 0, started.base_digest)
                or (number is None and _is_own_start_too_old(versions))
                or bool(spec.class_names) != bool(client.get_spec().class_names)
                or self._has_other_upload(number or 0)
            ):
                base = None
                if number is not None:
                    base = client.get_version(resolve_base_number(versions, number, started.base_digest))
                config = client.get_training_config(revision=revision) if revision else TrainingConfig()
                return RoundPlan(spec, base, config, started.training_id, True, started.row_order, number)
        logger.warning(
            "The unfinished round from version %s can no longer be merged, so a new round starts.",
            number or 0,
        )
        return None

    def _has_other_upload(self, start_version: int) -> bool:
        """Whether another job's update is in the current round or in a version after ``start_version``."""
        client, member = self._client, self._client.credentials.member
        return member in client.get_status().accepted_members or any(
            item.member == member
            for overview in client.list_versions()
            if overview.version > start_version
            for item in client.get_version(overview.version).manifest.inputs
        )

    def save_update(
        self, plan: RoundPlan, update: Update, drift: DriftState, trained_counts: Mapping[str, float]
    ) -> None:
        """Save the first update of ``plan``. It sends no request, unless another ``Member`` has saved one."""
        pop_returned_revision(self._client.get_state_path("member.json"))  # It was this round's.
        record, training_id = self._state.read_record(), plan.training_id
        if (receipt := record.get_pending_receipt()) and self._client.get_upload(receipt).state != "rejected":
            raise _create_duplicate_error()
        if record.training and record.training.id == training_id:
            training_id = None  # The program has trained on after that update's end.
        training = Training(
            id=training_id or secrets.token_hex(32), start_version=plan.base.number if plan.base else 0
        )
        self._state.save_update(update, drift, trained_counts, training)

    def fetch_newer_base(self, plan: RoundPlan) -> NewerBase | None:
        """Return the latest version, if it is newer than the round's base and no rollback has undone that."""
        if plan.base is None:
            return None
        versions, base_number = self._client.list_versions(), plan.base.number
        newer = [item for item in versions if item.version > base_number]
        if not newer or is_base_undone(versions, base_number):
            return None
        try:
            version = self._client.get_version(newer[-1].version)
            with treat_downloads_as_optional():
                model = ModelArrays.load(self._client.download_model(version))
        except FedmergeError as error:  # The cluster can move the change too.
            logger.warning("The update keeps version %d as its base: %s", base_number, error)
            return None
        if model.class_names is not None and plan.spec.class_names is None:
            return None  # The operator has named the classes since, and the upload reports that.
        merges = [item for item in newer if item.restores_version is None and item.status != "withdrawn"]
        return NewerBase(version, model, len(merges))

    def upload_update(self, cached: Update | None = None) -> Receipt:
        """Return the receipt of the pending update, after uploading it if it has none."""
        record = self._state.read_record()
        if not record.is_pending:
            raise InvalidInputError("round_not_started", "Call start_round before finish_round.")
        if receipt := record.get_pending_receipt():
            return receipt
        if (update := self._state.read_update(cached)) is None:
            raise InvalidInputError("invalid_state_file", self._describe_damage())
        # Nodes of an earlier release would count a duplicate in the next round.
        if record.is_refused and self._has_other_upload(record.get_training(update).start_version):
            raise _create_duplicate_error()
        return self._send_update(update)

    def _describe_damage(self) -> str:
        return (
            f"{self._client.get_state_path('update.safetensors')} is missing or damaged, and its upload has "
            "no receipt. If the cluster has not accepted it, the training of that round is lost."
        )

    def _send_update(self, update: Update) -> Receipt:
        """Record the receipt, or that the error is a refusal."""
        training = self._state.read_record().get_training(update)
        self._state.record_attempt()
        while True:
            try:
                receipt = self._client.upload(update, wait=True, training=training)
            except FedmergeError as error:
                if error.code == "round_cancelled":  # The transfer was under way, so the next round takes it.
                    continue
                if error.code in _STALE_BASE_CODES and (renumbered := self._renumber_base(update)):
                    update = renumbered
                    continue
                if self._is_refusal(error, update):
                    self._state.record_refusal(
                        is_faulty=error.code in (ALREADY_REJECTED_CODE, "rejected_by_operator"),
                        is_resumable=error.code in _STALE_BASE_CODES and update.base_digest is not None,
                    )
                raise
            self._state.record_receipt(receipt)
            return receipt

    def _renumber_base(self, update: Update) -> Update | None:
        """If a rollback has published the base again, save and return the update with that number."""
        latest = self._client.get_latest_version()
        if (
            latest is None
            or latest.model_digest != update.base_digest
            or latest.number <= update.base_version
        ):
            return None
        renumbered, drift = Update(update.arrays, update.sample_count, latest), self._state.read_drift()
        if drift.pending_digest == update.digest:
            drift = replace(drift, pending_digest=renumbered.digest, base_version=latest.number)
        self._state.replace_update(renumbered, drift)
        return renumbered

    def _is_refusal(self, error: FedmergeError, update: Update) -> bool:
        """Whether the cluster has rejected ``update``, or reports a state in which it cannot accept it."""
        if isinstance(error, UploadRejectedError | LimitExceededError):
            return error.code != "proxy_body_limit"
        if isinstance(error, InvalidInputError):  # The transfer and the state directory cause these too.
            spec, importance = self._client.get_spec(), self._client.get_federation().settings.importance
            try:
                update.validate(spec, importance)
            except InvalidInputError:
                return True
        return error.code in ("version_lost", "version_not_found", "version_removed") and _is_base_gone(
            self._client.list_versions(), update.base_version, update.base_digest
        )

    def _wait_for_pending_update(self) -> None:
        """Wait until the pending update is merged or rejected, and complete or reset its correction."""
        state, version, mean_step = self._state, None, None
        if self._is_merge_lost(state.read_record()):
            state.reopen_update()
        record = state.read_record()
        try:
            if record.is_pending and record.is_refused:
                logger.warning("The last update is discarded, because the cluster has refused it.")
            elif record.is_pending and (outcome := self._wait_for_version(record)):
                receipt, version = outcome
                discount = self._client.get_upload(receipt).discount
                # An aligned merge's mean step is not the mean of the changes that the members subtract.
                if not version.manifest.aligned and (
                    discount is None or discount.weight_factor > LARGE_DISCOUNT
                ):
                    mean_step = self.read_mean_step(version)
        except FedmergeError as error:
            if not state.read_record().is_refused:
                raise
            logger.warning("The last update was not merged (%s): %s", error.code, error)
        if record.is_pending:
            state.complete_update(version.number if version else None, mean_step)
        # The record of this upload was lost, or it is another job's.
        if version is None and self._client.credentials.member in self._client.get_status().accepted_members:
            try:
                self._client.wait_for_pending_version()
            except UploadRejectedError as error:
                logger.warning("The last update was not merged (%s): %s", error.code, error)

    def _wait_for_version(self, record: MemberRecord) -> tuple[Receipt, Version] | None:
        """Send the update until it is merged or refused. Return None if that needs its damaged file."""
        receipt = record.get_pending_receipt()
        while True:
            if receipt is not None:
                try:
                    return receipt, self._client.wait_for_version(receipt)
                except (NotFoundError, UploadRejectedError) as error:
                    if not self._is_upload_lost(error, receipt):
                        if isinstance(error, UploadRejectedError):
                            self._state.record_refusal(is_faulty=error.code != "round_cancelled")
                        raise
                logger.warning(
                    "The cluster has lost the upload of round %d; sending it again.", receipt.round
                )
            if (update := self._state.read_update()) is None:
                logger.warning("The last update cannot be sent: %s", self._describe_damage())
                return None
            receipt = self._send_update(update)

    def _is_merge_lost(self, record: MemberRecord) -> bool:
        """Whether a restore has lost the version that included the last update, or that version's model."""
        receipt = record.model_copy(update={"is_pending": True}).get_pending_receipt()
        if record.is_pending or record.merged_version is None or receipt is None:
            return False
        statuses = {item.version: item.status for item in self._client.list_versions()}
        if (status := statuses.get(record.merged_version)) is None:
            return True
        return status == "withdrawn" and self._find_upload_state(receipt) in (None, "rejected")

    def _find_upload_state(self, receipt: Receipt) -> str | None:
        try:
            return self._client.get_upload(receipt).state
        except NotFoundError:
            return None

    def _is_upload_lost(self, error: FedmergeError, receipt: Receipt) -> bool:
        """Whether a fault of the cluster caused ``error``, rather than the update or the operator."""
        if error.code == "input_lost" or self._find_upload_state(receipt) is None:
            return True
        return error.code == "round_cancelled" and any(
            self._client.get_version(item.version).manifest.first_lost_version
            for item in self._client.list_versions()
            if item.round == receipt.round and item.restores_version is not None
        )

    def read_mean_step(self, version: Version) -> MeanStep | None:
        path = self._client.download_mean_step(version) if version.manifest.mean_step_digest else None
        return None if path is None else MeanStep.load(path)

    def read_drift_state(self) -> DriftState:
        """Return the correction, unless a rollback has followed the version that it was computed from."""
        merged_version = self._state.read_record().merged_version
        if merged_version is None or any(
            item.version > merged_version and item.restores_version is not None
            for item in self._client.list_versions()
        ):
            return DriftState()
        return self._state.read_drift()
