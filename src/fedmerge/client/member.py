"""The member's client."""

import math
import operator
import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING

from fedmerge.client.base import BaseClient, iterate_long_polls
from fedmerge.client.transfer import ProgressCallback
from fedmerge.client.transport import RetryTimer, logger
from fedmerge.client.versions import Version
from fedmerge.errors import ConflictError, IntegrityError, InvalidInputError, UploadRejectedError
from fedmerge.protocol.messages import (
    MAX_SCORE,
    Evaluation,
    Receipt,
    RejectedUpload,
    RoundStatus,
    UploadStatus,
)

if TYPE_CHECKING:
    from fedmerge.formats.update import Update

_STATUS_POLL_SECONDS = 5.0


class Client(BaseClient):
    """A member's connection to its federation: ``Client("chain-07.toml")``.

    Every call fails over between the nodes and is safe to repeat. ``BaseClient`` describes the arguments.
    """

    def upload(
        self,
        update: "Update | str | os.PathLike[str]",
        *,
        wait: bool = False,
        on_progress: ProgressCallback | None = None,
    ) -> Receipt:
        """Upload an update, or the file of one, and return its receipt once it is durable.

        A repeated call resumes the transfer, or returns the original receipt. Between two rounds the call
        raises ``ConflictError`` with the code ``round_not_open``, or with ``wait`` waits for the next round.
        """
        from fedmerge.client.upload import upload_update
        from fedmerge.formats.tensor_file import CREATE_UPDATE_HINT
        from fedmerge.formats.update import Update

        if isinstance(update, str | os.PathLike):
            update = Update.load(update)
        if not isinstance(update, Update):
            raise InvalidInputError(
                "not_an_update",
                f"update is a {type(update).__name__}; expected an Update or its path. {CREATE_UPDATE_HINT}",
            )
        refused_round_number = None
        while True:
            try:
                receipt = upload_update(self.transport, self.federation, self.get_spec, update, on_progress)
                break
            except (ConflictError, UploadRejectedError) as error:
                if error.code not in ("round_not_open", "round_closed"):
                    raise
                if not wait:
                    message = f"{error} Upload with wait=True or --wait to wait for the next round."
                    raise type(error)(error.code, message) from None
                if refused_round_number is None:
                    logger.warning("%s The upload waits for the next round.", error)
            round_number = self.wait_for_open_round().round
            if round_number == refused_round_number:  # A new member is refused until the next round.
                time.sleep(_STATUS_POLL_SECONDS)
            refused_round_number = round_number
        self._evidence.keep_receipt(receipt, self.credentials.member)
        # The cluster accepts a base that is one version behind, so it cannot refuse an omitted base_version.
        if update.is_base_omitted and receipt.round > 1:
            logger.warning(
                "The update counts in round %d with base_version 0, the default. If training started from a "
                "later version, create updates with base_version.",
                receipt.round,
            )
        return receipt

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
        polls = iterate_long_polls(timeout, f"the publication of round {receipt.round}")
        while True:
            status = self._poll("get_upload", UploadStatus, *next(polls), upload_id=receipt.upload_id)
            status.raise_if_rejected()
            if status.version is not None:
                version = self.get_version(status.version)
                self._check_inclusion(receipt, version)
                return version

    def get_upload(self, receipt: Receipt) -> UploadStatus:
        """Return the state of an upload, with the reason of a rejection or a discount."""
        return self._fetch("get_upload", UploadStatus, upload_id=receipt.upload_id)

    def wait_for_pending_version(self) -> Version:
        """Return the latest version once one exists and none is pending, for callers without a receipt.

        A version is pending while its round is sealed or holds an accepted upload of this member.
        """
        member = self.credentials.member
        status = self.get_status()
        if member not in status.accepted_members:
            return self.wait_for_newer_version(status.latest_version if status.state == "sealed" else None)
        known_number = -1 if status.latest_version is None else status.latest_version
        timer = RetryTimer(math.inf)
        while member in status.accepted_members and status.latest_version in (None, known_number):
            self._poll_latest_version(known_number, _STATUS_POLL_SECONDS, timer)
            status = self._poll("get_status", RoundStatus, 0, timer)
        rejections = [rejection for rejection in status.rejected_uploads if rejection.member == member]
        if status.latest_version is not None and status.latest_version > known_number:
            manifest = self._list_chain(self.get_version(), max(known_number + 1, 1))[-1].manifest
            if any(item.member == member for item in manifest.inputs):
                return self.get_version()
            codes = [item.code for item in manifest.rejected_uploads if item.member == member]
            rejections = [RejectedUpload(member=member, code=code) for code in codes]
        code, message = (
            (rejections[-1].code, rejections[-1].message) if rejections else ("round_cancelled", None)
        )
        raise UploadRejectedError(code, message or f"The upload of member {member!r} was rejected: {code}.")

    def report_evaluation(
        self,
        version: Version | int,
        published_score: float,
        own_score: float | None = None,
        *,
        reference: tuple[Version | int, float] | None = None,
        sample_count: int | None = None,
    ) -> None:
        """Report the scores of ``version`` and the member's own model on ``sample_count`` held-out samples.

        Higher is better. ``reference`` is the last approved version with its score on the same samples; the
        default is the member's earlier report on it. Other members see only aggregates and the status.
        """
        document = {
            "published_score": float(published_score),
            "own_score": None if own_score is None else float(own_score),
            "reference": reference
            and {"version": operator.index(reference[0]), "score": float(reference[1])},
            "sample_count": None if sample_count is None else operator.index(sample_count),
        }
        self.transport.send_request(
            "report_evaluation",
            Evaluation.parse_document(document, "invalid_request", "The evaluation"),
            federation=self.federation,
            version=operator.index(version),
        )

    def review_version(
        self,
        version: Version | int,
        score_model: Callable[[Path], float],
        *,
        own_score: float | None = None,
        sample_count: int | Callable[[], int] | None = None,
    ) -> Version:
        """Score ``version`` and the last approved one, report both, and return ``version`` with its status.

        ``score_model`` scores a model file on the member's held-out data; NaN counts as the lowest score. The
        approved model is scored only if the state directory has it, so the call adds no download. A callable
        ``sample_count`` is called after the scoring.
        """

        def score_version(scored: Version) -> float:
            score = float(score_model(self.download_model(scored)))
            return -MAX_SCORE if math.isnan(score) else min(max(score, -MAX_SCORE), MAX_SCORE)

        version, approved, reference = self.get_version(version), self.get_approved_version(), None
        if (
            approved is not None
            and approved.number < version.number
            and self.has_cached_model(approved.model_digest)
        ):
            reference = approved, score_version(approved)  # Before a download can evict it.
        self.report_evaluation(
            version,
            score_version(version),
            own_score,
            reference=reference,
            sample_count=sample_count() if callable(sample_count) else sample_count,
        )
        return self.get_version(version)

    def _check_inclusion(self, receipt: Receipt, version: Version) -> None:
        if all(item.digest != receipt.digest for item in version.manifest.inputs):
            raise IntegrityError(
                "update_not_included",
                f"The manifest of version {version.number} does not list the update {receipt.digest}.",
            )
