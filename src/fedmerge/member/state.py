"""The files that a ``Member`` keeps between rounds. No method sends a request."""

import logging
import secrets
import shutil
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import TypeVar

from pydantic import ConfigDict, Field

from fedmerge.client import Client
from fedmerge.client.files import translate_state_errors
from fedmerge.errors import FedmergeError, PermissionDeniedError
from fedmerge.formats.files import create_directory, replace_file, sync_directory
from fedmerge.formats.mean_step import MeanStep
from fedmerge.formats.schema import Digest, StoredRecord
from fedmerge.formats.update import Update
from fedmerge.member.drift import DriftState
from fedmerge.member.ownership import Ownership, acquire_ownership
from fedmerge.protocol.messages import Receipt, Training

logger = logging.getLogger("fedmerge")

Content = TypeVar("Content")

_MAX_REJECTED_TRAINING_COUNT = 16
UNNAMED_TRAINING_ID = "0" * 64
"""In ``rejected_training_ids``, a training that an earlier release began. Its checkpoints have no id."""


class StoredReceipt(StoredRecord):
    upload_id: str
    round: int


class RecipeUsage(StoredRecord):
    """Whether a JAX training has called ``compute_loss``, and the ``step_count`` of its ``wrap_optimizer``.

    Its checkpoints hold neither, and a process that resumes after the last step need not repeat the calls.
    """

    uses_loss: bool = False
    step_count: int = 0


class UnfinishedRound(StoredRecord):
    """A round that has started and has no update yet. Without a base, it trains the member's own weights.

    ``row_order`` has the catalog's row for each row of the model, if their orders differ.
    """

    spec_digest: Digest
    base_version: int | None
    base_digest: Digest | None
    training_config_revision: int = 0
    training_id: Digest | None = None
    row_order: tuple[int, ...] | None = None
    recipe_usage: RecipeUsage | None = None


class TrainedCounts(StoredRecord):
    counts: dict[str, float]


class MemberRecord(StoredRecord):
    """``update_digest`` is that of the last update. It is pending until it is merged or rejected.

    With ``is_refused``, only another ``finish_round`` sends it again. ``unfinished_round`` remains beside a
    pending update until its receipt, because a checkpoint can replace an update whose base is refused.
    """

    model_config = ConfigDict(serialize_by_alias=True)

    noise_seed: int = Field(default_factory=lambda: secrets.randbits(128))
    federation_id: Digest | None = None
    update_digest: Digest | None = None
    is_pending: bool = False
    is_refused: bool = Field(default=False, alias="is_duplicate")  # The stored name.
    training: Training | None = None
    has_unnamed_checkpoints: bool = False
    rejected_training_ids: tuple[Digest, ...] = ()
    receipt: StoredReceipt | None = None
    merged_version: int | None = None
    unfinished_round: UnfinishedRound | None = None

    def get_training(self, update: Update) -> Training:
        """An earlier release saved its ``update`` without a training."""
        return self.training or Training(id=update.digest, start_version=update.base_version)

    def get_pending_receipt(self) -> Receipt | None:
        if not (self.is_pending and self.receipt and self.update_digest):
            return None
        return Receipt(upload_id=self.receipt.upload_id, round=self.receipt.round, digest=self.update_digest)


class MemberState:
    """Each file is replaced atomically, and a missing or damaged one reads as empty.

    Writing the record commits an update. Until then it is staged with the next round's correction and counts,
    because a crash must leave the previous ones. Only the owner commits.
    """

    def __init__(self, client: Client) -> None:
        self._client = client
        self._record_path = client.get_state_path("member.json")
        self._update_path = client.get_state_path("update.safetensors")
        self._drift_path = client.get_state_path("drift.safetensors")
        self._counts_path = client.get_state_path("trained-counts.json")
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

    def _get_staging_directory(self, update_digest: str | None) -> Path:
        return self._record_path.with_name(f"staged-{update_digest}")

    @translate_state_errors()
    def _commit_staged_files(self) -> None:
        """Complete or undo an interrupted save. Earlier releases staged in a directory without a digest."""
        for directory in sorted(self._record_path.parent.glob("staged*")) if self._ownership else ():
            record = self.read_record()
            names = (self._get_staging_directory(record.update_digest).name, "staged")
            if record.is_pending and directory.name in names:
                for path in (self._update_path, self._drift_path, self._counts_path):
                    if (directory / path.name).exists():
                        (directory / path.name).replace(path)
                sync_directory(self._record_path.parent)
            shutil.rmtree(directory, ignore_errors=True)

    @translate_state_errors()
    def _write_record(self, record: MemberRecord, **changes: object) -> MemberRecord:
        federation_id = self._client.credentials.issuing_federation_id  # It identifies the directory.
        record = record.model_copy(update=changes | {"federation_id": federation_id})
        self.create_directory()
        with replace_file(self._record_path, 0o600) as file:
            file.write(record.model_dump_json().encode())
        return record

    def record_round_start(self, started: UnfinishedRound) -> None:
        self._write_record(self.read_record(), unfinished_round=started)

    def record_row_order(self, row_order: tuple[int, ...]) -> None:
        if (started := self.read_record().unfinished_round) is not None:
            self.record_round_start(started.model_copy(update={"row_order": row_order}))

    def record_recipe_usage(self, training_id: str | None, usage: RecipeUsage) -> None:
        """It has no effect unless ``training_id`` is that of the unfinished round."""
        started = self.read_record().unfinished_round
        if started is not None and started.training_id == training_id:
            self.record_round_start(started.model_copy(update={"recipe_usage": usage}))

    def read_recipe_usage(self, training_id: str | None) -> RecipeUsage:
        started = self.read_record().unfinished_round
        usage = started.recipe_usage if started is not None and started.training_id == training_id else None
        return usage or RecipeUsage()

    def discard_unfinished_round(self) -> None:
        self._write_record(self.read_record(), unfinished_round=None)

    def read_trained_counts(self) -> Mapping[str, float]:
        """Return the label counts of the last finished round."""

        def load_counts(path: Path) -> dict[str, float]:
            return TrainedCounts.parse_document(path.read_bytes(), "invalid_state_file", "The file").counts

        self._commit_staged_files()
        return self._read_file(self._counts_path, load_counts) or {}

    def read_update(self, cached: Update | None = None) -> Update | None:
        """Return the last saved update. If that is ``cached``, the file is not read."""
        if cached is not None and cached.digest == self.read_record().update_digest:
            return cached
        self._commit_staged_files()
        digest = self.read_record().update_digest
        staged_path = self._get_staging_directory(digest) / self._update_path.name  # For another process.
        update = self._read_file(staged_path, Update.load) or self._read_file(self._update_path, Update.load)
        return update if update and update.digest == digest else None

    def read_drift(self) -> DriftState:
        self._commit_staged_files()
        return self._read_file(self._drift_path, DriftState.load) or DriftState()

    @translate_state_errors()
    def _stage_update(self, update: Update, drift: DriftState) -> Path:
        self._commit_staged_files()
        create_directory(directory := self._get_staging_directory(update.digest))
        update.save(directory / self._update_path.name)
        drift.save(directory / self._drift_path.name)
        return directory

    @translate_state_errors()
    def save_update(
        self, update: Update, drift: DriftState, trained_counts: Mapping[str, float], training: Training
    ) -> None:
        """Replace the last round's update with the first one of ``training``."""
        with replace_file(self._stage_update(update, drift) / self._counts_path.name, 0o600) as file:
            file.write(TrainedCounts(counts=dict(trained_counts)).model_dump_json().encode())
        started = (record := self.read_record()).unfinished_round
        self._write_record(
            record,
            update_digest=update.digest,
            training=training,
            has_unnamed_checkpoints=started is not None and started.training_id is None,
            is_pending=True,
            is_refused=False,
            receipt=None,
            merged_version=None,
        )
        self._commit_staged_files()

    def replace_update(self, update: Update, drift: DriftState) -> None:
        """Replace the pending update with one of the same training, which has the latest base."""
        self._stage_update(update, drift)
        self._write_record(self.read_record(), update_digest=update.digest, receipt=None)
        self._commit_staged_files()

    def record_attempt(self) -> None:
        if (record := self.read_record()).is_refused:
            self._write_record(record, is_refused=False)

    def record_receipt(self, receipt: Receipt) -> None:
        stored_receipt = StoredReceipt(upload_id=receipt.upload_id, round=receipt.round)
        self._write_record(self.read_record(), receipt=stored_receipt, unfinished_round=None)

    def record_refusal(self, *, is_faulty: bool, is_resumable: bool = False) -> None:
        """With ``is_resumable``, an unfinished round stays, whose checkpoint can give another update."""
        record = self.read_record()
        rejected_ids = record.rejected_training_ids
        if is_faulty and record.training:
            rejected_ids += (record.training.id,)
        if is_faulty and (record.training is None or record.has_unnamed_checkpoints):
            rejected_ids += (UNNAMED_TRAINING_ID,)
        self._write_record(
            record,
            is_refused=True,
            rejected_training_ids=rejected_ids[-_MAX_REJECTED_TRAINING_COUNT:],
            unfinished_round=record.unfinished_round if is_resumable else None,
        )

    def reopen_update(self) -> None:
        """Make the last update pending again, after a restore has lost its version."""
        self._write_record(self.read_record(), is_pending=True, merged_version=None, unfinished_round=None)

    @translate_state_errors()
    def complete_update(self, merged_version: int | None, mean_step: MeanStep | None) -> None:
        """End the pending update. Its correction is completed with ``mean_step``, or else reset."""
        drift, record = self.read_drift(), self.read_record()
        if mean_step is None:
            self._drift_path.unlink(missing_ok=True)
        elif drift.pending_digest == record.update_digest:
            drift.add_mean_step(mean_step).save(self._drift_path)
        self._write_record(record, is_pending=False, is_refused=False, merged_version=merged_version)
