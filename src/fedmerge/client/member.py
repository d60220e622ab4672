"""The member's client."""

import operator
import os
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING

from fedmerge.client.base import BaseClient
from fedmerge.client.reviews import Measurement, normalize_measurement
from fedmerge.client.transfer import (
    SLICE_BYTES,
    ProgressCallback,
    is_distant,
    treat_downloads_as_optional,
)
from fedmerge.client.transport import add_request_headers, logger, wait_for_result
from fedmerge.client.versions import Version
from fedmerge.errors import (
    ConflictError,
    FedmergeError,
    IntegrityError,
    InvalidInputError,
    NotFoundError,
    UnavailableError,
    UploadRejectedError,
)
from fedmerge.formats.manifest import Manifest
from fedmerge.protocol.messages import (
    BLINDED_HEADER,
    MAX_SMALL_UPDATE_BYTES,
    ORIGIN_HEADER,
    REPEATED_MERGE_CODE,
    Evaluation,
    Receipt,
    RoundStatus,
    Training,
    UploadOrigin,
    UploadStatus,
)

if TYPE_CHECKING:
    from fedmerge.client.repeated_changes import UploadSketch
    from fedmerge.formats.update import Update

_STATUS_POLL_SECONDS = 5.0


class Client(BaseClient):
    """A member's connection to its federation: ``Client("chain-07.toml")``.

    Every call fails over between the nodes and is safe to repeat. ``BaseClient`` describes the arguments.
    """

    _max_single_request_bytes = MAX_SMALL_UPDATE_BYTES

    def upload(
        self,
        update: "Update | str | os.PathLike[str]",
        *,
        wait: bool = False,
        on_progress: ProgressCallback | None = None,
        training: Training | None = None,
    ) -> Receipt:
        """Upload an update, or the file of one, and return its receipt once it is durable.

        A repeated call resumes the transfer, or returns the original receipt. Between two rounds the call
        raises ``ConflictError`` with the code ``round_not_open``, or with ``wait`` waits for the next round.

        If the update repeats a change that an undone version published, the call adds noise to it, and the
        receipt has the digest of the result.

        With ``training``, the cluster refuses the update if it has rejected that training, or has accepted
        another update of the member since the training started.
        """
        from fedmerge.client.repeated_changes import RepeatedChanges, UploadSketch
        from fedmerge.formats.tensor_file import CREATE_UPDATE_HINT
        from fedmerge.formats.update import Update
        from fedmerge.formats.update_schema import validate_descriptor

        if isinstance(update, str | os.PathLike):
            update = Update.load(update)
        if not isinstance(update, Update):
            raise InvalidInputError(
                "not_an_update",
                f"update is a {type(update).__name__}; expected an Update or its path. {CREATE_UPDATE_HINT}",
            )
        changes, sketch = RepeatedChanges(self), UploadSketch(self, update)
        try:
            form, headers = changes.restore_blinding(update), dict[str, str]()
        except ConflictError as error:  # The noise needs the base, but an earlier receipt does not.
            if error.code != "version_removed" or (receipt := self._find_blinded_receipt(update)) is None:
                raise
            return receipt
        if form is update and changes.may_repeat_lost_merge(update):
            with suppress(ConflictError, InvalidInputError, NotFoundError):  # The cluster gives the reason.
                validate_descriptor(self.get_spec(), update.importance, update.describe())
                form = changes.blind_update(update, self._list_manifests())
        while True:
            source_digest = None if form.digest == update.digest else update.digest
            if (origin := UploadOrigin(source_digest=source_digest, training=training)).identifiers:
                headers[ORIGIN_HEADER] = origin.model_dump_json(exclude_none=True)
            try:
                return self._send_update(form, wait, on_progress, headers, sketch)
            except ConflictError as error:
                if error.code != REPEATED_MERGE_CODE:
                    raise
            form, headers = changes.blind_update(update, self._list_manifests()), {BLINDED_HEADER: "true"}

    def _list_manifests(self) -> list[Manifest]:
        """Return the whole manifest chain in ascending order."""
        versions = self._list_chain(latest, 0) if (latest := self.get_latest_version()) else []
        return [version.manifest for version in reversed(versions)]

    def _find_blinded_receipt(self, update: "Update") -> Receipt | None:
        """Send only the descriptor, because the tensors of ``update`` have no noise."""
        origin = UploadOrigin(source_digest=self.get_uploaded_digest(update.digest))
        with add_request_headers({ORIGIN_HEADER: origin.model_dump_json(exclude_none=True)}):
            status = self.transport.fetch_document(
                "start_upload", UploadStatus, update.describe(), federation=self.federation
            )
        if status.receipt is not None:
            self._evidence.keep_receipt(status.receipt, self.credentials.member, None)
        return status.receipt

    def get_uploaded_digest(self, update_digest: str) -> str:
        """Return the digest that receipts and manifests give an update, to which ``upload`` can add noise."""
        from fedmerge.client.repeated_changes import RepeatedChanges

        blinding = RepeatedChanges(self).read_blinding(update_digest)
        return blinding.digest if blinding else update_digest

    def _send_update(
        self,
        update: "Update",
        wait: bool,
        on_progress: ProgressCallback | None,
        headers: dict[str, str],
        sketch: "UploadSketch | None" = None,
    ) -> Receipt:
        """``update`` may have noise, and ``sketch`` is that of the original."""
        from fedmerge.client.repeated_changes import UploadSketch
        from fedmerge.client.upload import upload_small_update, upload_update

        sketch = sketch or UploadSketch(self, update)
        byte_count = sum(array.nbytes for array in update.arrays.values())
        needs_streams = byte_count > SLICE_BYTES and is_distant(self.transport)
        is_small = byte_count < self._max_single_request_bytes and not needs_streams
        refused_round_number = signed = None
        while True:
            try:
                if is_small:
                    with sketch.delete_after_refusal():
                        receipt, signed = upload_small_update(
                            self.transport, self.federation, update, on_progress, headers, sketch.save_file
                        )
                else:
                    with add_request_headers(headers):
                        receipt = upload_update(
                            self.transport,
                            self.federation,
                            self.get_spec,
                            update,
                            on_progress,
                            sketch.save_file,
                        )
                    sketch.save_file()  # Another machine may have sent it.
                break
            except InvalidInputError as error:
                if not is_small or error.code != "digest_mismatch":
                    raise
                is_small = False  # The error of a chunk names the tensor.
                continue
            except (ConflictError, UploadRejectedError) as error:
                if error.code not in ("round_not_open", "round_closed"):
                    raise
                if not wait:
                    message = f"{error} Upload with wait=True or --wait to wait for the next round."
                    raise type(error)(error.code, message) from None
                if refused_round_number is None:
                    logger.warning("%s The upload waits for the next round.", error)
            refused_round_number = self._wait_for_upload_round(refused_round_number)
            # The next round can repeat another merge, so the cluster must ask for a new comparison.
            headers = {name: value for name, value in headers.items() if name != BLINDED_HEADER}
        try:
            self._evidence.keep_receipt(receipt, self.credentials.member, signed)
        except FedmergeError as error:
            if error.code != "state_directory_unusable":
                raise
            message = f"Round {receipt.round} accepted the update; repeat the upload to keep its receipt."
            raise FedmergeError(error.code, f"{error} {message}") from error
        # The cluster accepts a base that is one version behind, so it cannot refuse an omitted base_version.
        if update.is_base_omitted and receipt.round > 1:
            logger.warning(
                "The update counts in round %d with base_version 0, the default. If training started from a "
                "later version, create updates with base_version.",
                receipt.round,
            )
        return receipt

    def _wait_for_upload_round(self, refused_number: int | None) -> int:
        """Return an open round's number. A new member is refused until the round after ``refused_number``."""

        def poll_round(deadline: float) -> int | None:
            if (number := self.wait_for_open_round().round) == refused_number:
                time.sleep(max(min(_STATUS_POLL_SECONDS, deadline - time.monotonic()), 0))
                if time.monotonic() >= deadline:
                    return None
            return number

        return wait_for_result(poll_round, None, "the next round")

    def wait_for_version(self, receipt: Receipt, timeout: float | None = None) -> Version:
        """Block until the round of ``receipt`` is published, and return the version that includes the update.

        Raises ``UploadRejectedError`` with the reason if the upload is rejected instead, and
        ``UnavailableError`` after ``timeout`` seconds. Without a timeout the call outlasts any outage.
        """
        if not isinstance(receipt, Receipt):
            raise InvalidInputError(
                "invalid_argument",
                f"receipt is a {type(receipt).__name__}; expected the Receipt that upload returned. "
                "To wait without an upload, call wait_for_newer_version.",
            )

        def poll_upload(deadline: float) -> Version | None:
            try:
                status = self._poll("get_upload", UploadStatus, deadline, upload_id=receipt.upload_id)
            except NotFoundError as error:
                if error.code == "upload_not_found" and self._is_lost_in_restore(receipt):
                    raise self._create_loss_error(receipt.round) from None
                raise
            self._keep_receipt(status)
            if status.raise_if_rejected().version is None:
                return None
            version = self.get_version(status.version)
            self._check_inclusion(receipt, version)
            return version

        return wait_for_result(poll_upload, timeout, f"the publication of round {receipt.round}")

    def get_upload(self, receipt: Receipt) -> UploadStatus:
        """Return the state of an upload, with the reason of a rejection or a discount."""
        status = self._fetch("get_upload", UploadStatus, upload_id=receipt.upload_id)
        self._keep_receipt(status)
        return status

    def wait_for_pending_version(self) -> Version:
        """Return the latest version once one exists and none is pending, for callers without a receipt.

        A version is pending while its round is sealed or holds an accepted upload of this member. Raises
        ``UploadRejectedError`` if the member's last accepted upload was rejected, also before the call,
        unless a later round has a version.
        """
        return wait_for_result(lambda _: self._poll_pending_version(), None, "the pending version")

    def report_evaluation(
        self,
        version: Version | int,
        published_score: float,
        own_score: float | None = None,
        *,
        reference: tuple[Version | int, float] | None = None,
        sample_count: int | None = None,
        alternatives: Iterable[tuple[Version | int, float]] = (),
    ) -> None:
        """Report the scores of ``version`` and the member's own model on ``sample_count`` held-out samples.

        Higher is better. ``reference`` is the last approved version with its score on the same samples; the
        default is the member's earlier report on it. ``alternatives`` are such pairs for the other candidates
        for production. Other members see only aggregates and the status.
        """
        measurement = Measurement(float(published_score), sample_count)
        self._send_report(version, measurement, own_score, reference, alternatives)

    def review_version(
        self,
        version: Version | int,
        score_model: Callable[[Path], float | Measurement],
        *,
        own_score: float | None = None,
        sample_count: int | Callable[[], int] | None = None,
    ) -> Version:
        """Score ``version`` and the models that it competes with, report, and return it with its status.

        ``score_model`` scores a model file on the member's held-out data; NaN counts as the lowest score. An
        earlier model is scored only if the state directory has it, or if a new member needs it for an overdue
        review. A callable ``sample_count`` is called after the scoring.
        """
        version, approved, scores = self.get_version(version), self.get_approved_version(), []
        for item in self._list_competitors(version, approved):  # The download of version can evict them.
            try:
                with treat_downloads_as_optional():
                    path = self.download_model(item)
            except (ConflictError, IntegrityError, NotFoundError, UnavailableError) as error:
                logger.warning("The report omits a score of version %d: %s", item.number, error)
            else:
                scores.append((item, normalize_measurement(score_model(path)).score))
        measurement = normalize_measurement(score_model(self.download_model(version)))
        if sample_count is not None:
            measurement = measurement._replace(
                sample_count=sample_count() if callable(sample_count) else sample_count
            )
        reference = scores.pop(0) if scores and scores[0][0] is approved else None
        self._send_report(version, measurement, own_score, reference, scores)
        return self.get_version(version)

    def _list_competitors(self, version: Version, approved: Version | None) -> list[Version]:
        """Return those available of ``approved``, the best version and the refitted base, in this order."""
        candidates = [approved, self.get_best_version()]
        if version.manifest.refitted_classifier_digest is not None:
            base = self.get_version(version.manifest.base_version)
            candidates.append(replace(base, is_refitted=True) if base.refitted_by == version.number else None)
        competitors: dict[tuple[str, bool], Version] = {}
        for item in candidates:
            if item is None or item.number >= version.number:
                continue
            if self.has_cached_model(item.model_digest) or (
                item is approved and self._needs_reference(version, item)
            ):
                competitors.setdefault((item.model_digest, item.is_refitted), item)
        return list(competitors.values())

    def _needs_reference(self, version: Version, reference: Version) -> bool:
        """Whether a version since ``reference`` is undecided, and this member has no score of it."""
        return (version.manifest.base_version or 0) > reference.number and not any(
            item.version == reference.number and item.own for item in self.list_evaluations()
        )

    def _send_report(
        self,
        version: Version | int,
        measurement: Measurement,
        own_score: float | None,
        reference: tuple[Version | int, float] | None,
        alternatives: Iterable[tuple[Version | int, float]],
    ) -> None:
        def describe_score(scored: Version | int, score: float) -> dict[str, object]:
            is_refitted = isinstance(scored, Version) and scored.is_refitted
            return {"version": operator.index(scored), "score": float(score), "is_refitted": is_refitted}

        sample_count = measurement.sample_count
        document = {
            "published_score": measurement.score,
            "own_score": None if own_score is None else float(own_score),
            "adjusted_score": measurement.adjusted_score,
            "reference": reference and describe_score(*reference),
            "alternatives": [describe_score(*item) for item in alternatives],
            "sample_count": None if sample_count is None else operator.index(sample_count),
            "metric": measurement.metric,
        }
        self.transport.send_request(
            "report_evaluation",
            Evaluation.parse_document(document, "invalid_request", "The evaluation"),
            federation=self.federation,
            version=operator.index(version),
        )

    def _keep_receipt(self, status: UploadStatus) -> None:
        receipt = Receipt(upload_id=status.upload_id, round=status.round, digest=status.digest)
        with suppress(ConflictError):  # The cluster signs only an upload whose acceptance it has recorded.
            self._evidence.keep_receipt(receipt, status.member)

    def _poll_pending_version(self) -> Version | None:
        """Return None if the current round is not pending and no version exists yet."""
        status = self.get_status()
        known_number = -1 if status.latest_version is None else status.latest_version
        had_upload = self._wait_while_pending(status, known_number)
        latest = deciding = self.get_latest_version()
        if had_upload and latest is not None:
            is_newer = latest.number > known_number
            deciding = self._list_chain(latest, max(known_number + 1, 1))[-1] if is_newer else None
        self._check_last_upload(
            None if deciding is None else deciding.manifest, status.round if had_upload else None
        )
        if latest is None:
            self._poll_latest_version(-1, time.monotonic() + _STATUS_POLL_SECONDS)
        return latest

    def _wait_while_pending(self, initial: RoundStatus, known_number: int) -> bool:
        """Return whether the round of ``initial`` ended after it held an upload of this member."""
        member, status, had_upload = self.credentials.member, initial, False
        while (status.round, status.latest_version) == (initial.round, initial.latest_version):
            if member in status.accepted_members:
                had_upload = True
            else:
                rejections = [item for item in status.rejected_uploads if item.member == member]
                receipted = [item for item in rejections if item.had_receipt]
                for item in reversed(receipted or (rejections if had_upload else [])):
                    raise self._create_rejection_error(item.code, item.message)
                if (previous := status.previous_rejection) and not had_upload:
                    raise self._create_rejection_error(previous.code, previous.message)
                if status.state != "sealed":
                    break
            self._poll_latest_version(known_number, time.monotonic() + _STATUS_POLL_SECONDS)
            status = self.get_status()
        return had_upload

    def _check_last_upload(self, manifest: Manifest | None, upload_round: int | None) -> None:
        """Raise if the member's last upload, in the round of ``manifest`` or a later one, does not count.

        ``upload_round`` is a round that is known to have held an upload, possibly from another machine.
        """
        member, published_round = self.credentials.member, manifest.round if manifest else 0
        is_included = manifest is not None and any(item.member == member for item in manifest.inputs)
        if is_included and upload_round:
            return
        if (receipt := self._evidence.find_last_receipt()) and receipt.round >= (
            upload_round or (published_round + 1 if is_included else published_round)
        ):
            try:
                self._fetch("get_upload", UploadStatus, upload_id=receipt.upload_id).raise_if_rejected()
            except NotFoundError:  # The receipt precedes a restore, or is an earlier member's of this name.
                if manifest is None or (manifest.first_lost_version and not manifest.inputs):
                    raise self._create_loss_error(receipt.round) from None
        if manifest is not None and not is_included:
            for item in reversed([item for item in manifest.rejected_uploads if item.member == member]):
                if self._evidence.fetch_manifest_statement(manifest.version).get_rejected_digests(item) != ():
                    raise self._create_rejection_error(item.code)
        if upload_round:
            raise self._create_rejection_error("round_cancelled")

    def _is_lost_in_restore(self, receipt: Receipt) -> bool:
        """Whether a restore explains that the cluster lacks ``receipt``, which may be another member's."""
        if (latest := self.get_latest_version()) is None:  # No manifest declares the restore yet.
            kept = self._evidence.find_last_receipt()
            return kept is not None and kept.upload_id == receipt.upload_id
        return any(version.manifest.first_lost_version for version in self._list_chain(latest, 0))

    def _create_loss_error(self, round_number: int) -> UploadRejectedError:
        message = (
            f"A restore of the cluster lost the upload of round {round_number}, "
            "or its member was removed and added again."
        )
        return self._create_rejection_error("round_cancelled", message)

    def _create_rejection_error(self, code: str, message: str | None = None) -> UploadRejectedError:
        default_message = f"The upload of member {self.credentials.member!r} was rejected: {code}."
        return UploadRejectedError(code, message or default_message)

    def _check_inclusion(self, receipt: Receipt, version: Version) -> None:
        digest = self.get_uploaded_digest(receipt.digest)
        if all(item.digest not in (digest, receipt.digest) for item in version.manifest.inputs):
            raise IntegrityError(
                "update_not_included",
                f"The manifest of version {version.number} does not list the update {receipt.digest}.",
            )
