"""The files that a ``Member`` keeps between rounds, and the way from a saved update to its version."""

import logging
import secrets
import shutil
from collections.abc import Callable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from pydantic import Field

from fedmerge.client import Client, Version
from fedmerge.client.files import translate_state_errors
from fedmerge.client.versions import is_base_undone, resolve_base_number
from fedmerge.errors import (
    ConflictError,
    FedmergeError,
    InvalidInputError,
    NotFoundError,
    PermissionDeniedError,
    UploadRejectedError,
)
from fedmerge.formats.files import create_directory, replace_file, sync_directory
from fedmerge.formats.mean_step import MeanStep
from fedmerge.formats.schema import Digest, StoredRecord
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.training_config import TrainingConfig
from fedmerge.formats.update import Update
from fedmerge.member.drift import DriftState
from fedmerge.member.ownership import Ownership, acquire_ownership
from fedmerge.member.recipe import LARGE_DISCOUNT
from fedmerge.protocol.messages import Receipt

logger = logging.getLogger("fedmerge")

Content = TypeVar("Content")

# These errors are no answer of the cluster to an upload, so its update stays pending.
_LOCAL_ERROR_CODES = ("invalid_state_file", "sdk_too_old")
_DUPLICATE_ERROR_CODES = ("already_uploaded", "upload_superseded")


class StoredReceipt(StoredRecord):
    upload_id: str
    round: int


class UnfinishedRound(StoredRecord):
    """A round that has started and has no update yet. Without a base, it trains the member's own weights."""

    spec_digest: Digest
    base_version: int | None
    base_digest: Digest | None
    training_config_revision: int = 0


class TrainedCounts(StoredRecord):
    counts: dict[str, float]


class MemberRecord(StoredRecord):
    """``update_digest`` is that of the last update. It is pending until it is merged or rejected.

    ``is_duplicate`` tells that the cluster refused it, because its round has another update of the member.
    """

    noise_seed: int = Field(default_factory=lambda: secrets.randbits(128))
    federation_id: Digest | None = None
    update_digest: Digest | None = None
    is_pending: bool = False
    is_duplicate: bool = False
    receipt: StoredReceipt | None = None
    merged_version: int | None = None
    unfinished_round: UnfinishedRound | None = None

    def get_pending_receipt(self) -> Receipt | None:
        if not (self.is_pending and self.receipt and self.update_digest):
            return None
        return Receipt(upload_id=self.receipt.upload_id, round=self.receipt.round, digest=self.update_digest)


def _create_duplicate_error() -> UploadRejectedError:
    return UploadRejectedError(
        "already_uploaded",
        "The round has another update of this member, which stands. Call start_round for the next round.",
    )


class MemberState:
    """Each file is replaced atomically, and a missing or damaged one reads as empty.

    Writing the record commits an update. The next round's correction and counts are staged until then,
    because a round that resumes after a crash needs the previous ones. Only the owner commits.
    """

    def __init__(self, client: Client) -> None:
        self._client = client
        self._record_path = client.get_state_path("member.json")
        self._update_path = client.get_state_path("update.safetensors")
        self._drift_path = client.get_state_path("drift.safetensors")
        self._counts_path = client.get_state_path("trained-counts.json")
        self._staging_directory = client.get_state_path("staged")
        self._ownership: Ownership | None = None

    def acquire_ownership(self) -> None:
        if self._client.credentials.read_only:
            message = "The credentials are read-only; a round needs the member's own credentials file."
            raise PermissionDeniedError("permission_denied", message)
        self._ownership = acquire_ownership(self._client.get_state_path("member.lock"))

    def release_ownership(self) -> None:
        self._ownership = None

    @translate_state_errors()
    def create_directory(self) -> None:
        self._record_path.parent.mkdir(parents=True, exist_ok=True)

    @translate_state_errors()
    def _read_file(self, path: Path, load: Callable[[Path], Content]) -> Content | None:
        try:
            return load(path)
        except FileNotFoundError:
            return None
        except FedmergeError as error:
            logger.warning("Continuing without %s, which is damaged: %s", path, error)
            path.unlink(missing_ok=True)
            return None

    def read_record(self) -> MemberRecord:
        def load_record(path: Path) -> MemberRecord:
            return MemberRecord.parse_document(path.read_bytes(), "invalid_state_file", "The file")

        return self._read_file(self._record_path, load_record) or self._write_record(MemberRecord())

    @translate_state_errors()
    def _commit_staged_files(self) -> None:
        if self._ownership and self._staging_directory.exists() and self.read_record().is_pending:
            for path in (self._drift_path, self._counts_path):
                with suppress(FileNotFoundError):
                    (self._staging_directory / path.name).replace(path)
            sync_directory(self._record_path.parent)
            shutil.rmtree(self._staging_directory, ignore_errors=True)

    @translate_state_errors()
    def _write_record(self, record: MemberRecord, **changes: object) -> MemberRecord:
        federation_id = self._client.credentials.issuing_federation_id  # It identifies the directory.
        record = record.model_copy(update=changes | {"federation_id": federation_id})
        self.create_directory()
        with replace_file(self._record_path, 0o600) as file:
            file.write(record.model_dump_json().encode())
        return record

    def record_round_start(
        self, spec: ModelSpec, base: Version | None, training_config_revision: int
    ) -> None:
        started = UnfinishedRound(
            spec_digest=spec.digest,
            base_version=base.number if base else None,
            base_digest=base.model_digest if base else None,
            training_config_revision=training_config_revision,
        )
        self._write_record(self.read_record(), unfinished_round=started)

    def discard_unfinished_round(self) -> None:
        self._write_record(self.read_record(), unfinished_round=None)

    def read_unfinished_round(self) -> tuple[ModelSpec, Version | None, TrainingConfig] | None:
        """Return the spec, base and configuration of an unfinished round, if it can still be merged."""
        if (started := self.read_record().unfinished_round) is None:
            return None
        with suppress(NotFoundError):  # A restore has lost one of them.
            spec, versions = self._client.get_spec(started.spec_digest), self._client.list_versions()
            if started.base_version is None:
                base, is_mergeable = None, not is_base_undone(versions, 0)
            else:
                number = resolve_base_number(versions, started.base_version, started.base_digest)
                base = self._client.get_version(number)
                is_replaced = base.model_digest != started.base_digest
                is_removed = any(item.is_removed for item in versions if item.version == number)
                is_mergeable = not (is_replaced or is_removed or is_base_undone(versions, base.number))
            if is_mergeable and bool(spec.class_names) == bool(self._client.get_spec().class_names):
                return spec, base, self._read_training_config(started)
        logger.warning(
            "The unfinished round from version %s can no longer be merged, so a new round starts.",
            started.base_version or 0,
        )
        return None

    def _read_training_config(self, started: UnfinishedRound) -> TrainingConfig:
        revision = started.training_config_revision
        return self._client.get_training_config(revision=revision) if revision else TrainingConfig()

    def read_trained_counts(self) -> Mapping[str, float]:
        """Return the label counts of the last finished round."""

        def load_counts(path: Path) -> dict[str, float]:
            return TrainedCounts.parse_document(path.read_bytes(), "invalid_state_file", "The file").counts

        self._commit_staged_files()
        return self._read_file(self._counts_path, load_counts) or {}

    def read_update(self) -> Update | None:
        """Return the last saved update."""
        update = self._read_file(self._update_path, Update.load)
        return update if update and update.digest == self.read_record().update_digest else None

    @translate_state_errors()
    def save_update(self, update: Update, drift: DriftState, trained_counts: Mapping[str, float]) -> None:
        record = self.read_record()
        # Another Member of this process may have finished the round.
        if (receipt := record.get_pending_receipt()) and self._client.get_upload(receipt).state != "rejected":
            raise _create_duplicate_error()
        update.save(self._update_path)
        create_directory(self._staging_directory)
        drift.save(self._staging_directory / self._drift_path.name)
        with replace_file(self._staging_directory / self._counts_path.name, 0o600) as file:
            file.write(TrainedCounts(counts=dict(trained_counts)).model_dump_json().encode())
        self._write_record(
            record,
            update_digest=update.digest,
            is_pending=True,
            is_duplicate=False,
            receipt=None,
            merged_version=None,
            unfinished_round=None,
        )
        self._commit_staged_files()

    def upload_update(self, update: Update | None = None) -> Receipt | None:
        """Return the receipt of the pending update, after uploading it if it has none."""
        record = self.read_record()
        if record.is_pending and record.receipt is None:
            if (update := update or self.read_update()) is None:
                raise InvalidInputError(
                    "invalid_state_file",
                    f"{self._update_path} is missing or damaged, and its upload has no receipt. If the "
                    "cluster has not accepted it, the training of that round is lost.",
                )
            if record.is_duplicate and not self._is_first_update_rejected(update):
                raise _create_duplicate_error()
            return self._send_update(update)
        return record.get_pending_receipt()

    def _is_first_update_rejected(self, duplicate: Update) -> bool:
        """Whether the update that displaced ``duplicate`` is neither in a round nor in a version."""
        status = self._client.get_status()
        is_accepted = self._client.credentials.member in status.accepted_members
        return not is_accepted and (status.latest_version or 0) == duplicate.base_version

    def _send_update(self, update: Update) -> Receipt:
        try:
            receipt = self._client.upload(update, wait=True)
        except UploadRejectedError as error:
            if error.code in _DUPLICATE_ERROR_CODES:
                self._write_record(self.read_record(), is_duplicate=True)
            raise
        stored_receipt = StoredReceipt(upload_id=receipt.upload_id, round=receipt.round)
        self._write_record(self.read_record(), receipt=stored_receipt, is_duplicate=False)
        return receipt

    def _upload_intact_update(self) -> Receipt | None:
        """The cluster may have accepted an update whose file is damaged, so that is only a warning."""
        try:
            return self.upload_update()
        except InvalidInputError as error:
            if error.code != "invalid_state_file":
                raise
            logger.warning("The last update cannot be sent: %s", error)
            return None

    def wait_for_pending_update(self) -> None:
        """Wait until the pending update is merged or rejected, and complete or reset its correction."""
        self._commit_staged_files()
        version, weight_factor = None, 1.0
        try:
            if self.read_record().is_duplicate:
                logger.warning("The last update is discarded: its round has another update of this member.")
                self._discard_duplicate()
            if self._is_merge_lost(record := self.read_record()):
                self._write_record(record, is_pending=True, merged_version=None)
            if receipt := self._upload_intact_update():
                receipt, version = self._wait_for_version(receipt)
                discount = self._client.get_upload(receipt).discount
                weight_factor = discount.weight_factor if discount else 1.0
            elif self._client.credentials.member in self._client.get_status().accepted_members:
                self._client.wait_for_pending_version()  # The record of this upload was lost.
        except (ConflictError, InvalidInputError, NotFoundError, UploadRejectedError) as error:
            if error.code in _LOCAL_ERROR_CODES:
                raise
            logger.warning("The last update was not merged (%s): %s", error.code, error)
        if (record := self.read_record()).is_pending:
            drift = self._read_file(self._drift_path, DriftState.load)
            with translate_state_errors():
                # An aligned merge's mean step is not the mean of the changes that the members subtract.
                if version is None or version.manifest.aligned or weight_factor <= LARGE_DISCOUNT:
                    self._drift_path.unlink(missing_ok=True)
                elif drift is not None and drift.pending_digest == record.update_digest:
                    drift.add_mean_step(self.read_mean_step(version)).save(self._drift_path)
            self._write_record(record, is_pending=False, merged_version=version and version.number)

    @translate_state_errors()
    def _discard_duplicate(self) -> None:
        self._drift_path.unlink(missing_ok=True)
        self._write_record(self.read_record(), is_pending=False, is_duplicate=False)

    def _wait_for_version(self, receipt: Receipt) -> tuple[Receipt, Version]:
        while True:
            try:
                return receipt, self._client.wait_for_version(receipt)
            except UploadRejectedError as error:
                if not self._has_lost_upload(error, receipt) or (update := self.read_update()) is None:
                    raise
            receipt = self._send_update(update)

    def _is_merge_lost(self, record: MemberRecord) -> bool:
        """Whether a restore has lost the version that included the last update, or that version's model."""
        receipt = record.model_copy(update={"is_pending": True}).get_pending_receipt()
        if record.is_pending or record.merged_version is None or receipt is None:
            return False
        statuses = {item.version: item.status for item in self._client.list_versions()}
        if (status := statuses.get(record.merged_version)) is None:
            return True
        return status == "withdrawn" and self._client.get_upload(receipt).state == "rejected"

    def _has_lost_upload(self, error: UploadRejectedError, receipt: Receipt) -> bool:
        """Whether a fault of the cluster caused ``error``, rather than the update or the operator."""
        if error.code != "round_cancelled":
            return error.code == "input_lost"
        return any(
            self._client.get_version(item.version).manifest.first_lost_version
            for item in self._client.list_versions()
            if item.round == receipt.round and item.restores_version is not None
        )

    def read_mean_step(self, version: Version) -> MeanStep | None:
        path = self._client.download_mean_step(version) if version.manifest.mean_step_digest else None
        return None if path is None else MeanStep.load(path)

    def read_drift_state(self) -> DriftState:
        """Return the correction, unless a rollback has followed the version that it was computed from."""
        merged_version = self.read_record().merged_version
        if merged_version is None or any(
            item.version > merged_version and item.restores_version is not None
            for item in self._client.list_versions()
        ):
            return DriftState()
        return self._read_file(self._drift_path, DriftState.load) or DriftState()
