"""One update's attempts to enter a round, each with the noise that this round needs."""

from collections.abc import Callable, Sequence
from functools import cached_property
from typing import TYPE_CHECKING

from fedmerge.client.repeated_changes import RepeatedChanges, create_sketch
from fedmerge.client.transfer import SLICE_BYTES, ProgressCallback, needs_small_parts
from fedmerge.client.transport import add_request_headers
from fedmerge.client.upload import upload_small_update, upload_update
from fedmerge.errors import ConflictError, InvalidInputError, UploadRejectedError
from fedmerge.formats.manifest import Manifest
from fedmerge.formats.statements import SignedStatement
from fedmerge.formats.update import Update
from fedmerge.formats.update_schema import CLASS_NAMES_KEY, validate_descriptor
from fedmerge.protocol.messages import (
    BLINDED_HEADER,
    ORIGIN_HEADER,
    REPEATED_MERGE_CODE,
    Receipt,
    Training,
    UploadOrigin,
)

if TYPE_CHECKING:
    from fedmerge.client.base import BaseClient


class UploadAttempts:
    """The sketch is saved before the request that commits, so that every accepted update has one."""

    def __init__(
        self,
        client: "BaseClient",
        update: Update,
        training: Training | None,
        on_progress: ProgressCallback | None,
        max_single_request_bytes: int,
    ) -> None:
        self._client, self._update, self._training, self._on_progress = client, update, training, on_progress
        self._max_single_request_bytes = max_single_request_bytes
        self._changes = RepeatedChanges(client)
        # An outage must show before a sketch exists, which would count as that of a possibly lost input.
        self._spec = client.get_spec()

    @cached_property
    def _sketch(self) -> bytes | None:
        """None for an update that does not fit the spec, whose refusal the cluster must record."""
        update, spec = self._update, self._spec
        try:
            update.validate_class_names(spec)
            validate_descriptor(spec, update.importance, update.describe())
        except InvalidInputError:
            return None
        return create_sketch(update, spec.class_tensor_names if CLASS_NAMES_KEY in update.arrays else ())

    def send_update(
        self, list_manifests: Callable[[], Sequence[Manifest]]
    ) -> tuple[Receipt, SignedStatement | None]:
        """Upload to the current round. Each round can repeat another merge, so each call compares again."""
        try:
            return self._send_form(self._changes.restore_blinding(self._update), {})
        except ConflictError as error:
            if error.code != REPEATED_MERGE_CODE:
                raise
        blinded = self._changes.blind_update(self._update, list_manifests())
        return self._send_form(blinded, {BLINDED_HEADER: "true"})

    def _save_sketch(self) -> bool:
        return self._sketch is not None and self._changes.save_sketch(self._update.digest, self._sketch)

    def _send_form(self, form: Update, headers: dict[str, str]) -> tuple[Receipt, SignedStatement | None]:
        """``form`` is the update with or without noise."""
        client, source_digest = (
            self._client,
            None if form.digest == self._update.digest else self._update.digest,
        )
        if (origin := UploadOrigin(source_digest=source_digest, training=self._training)).identifiers:
            headers = headers | {ORIGIN_HEADER: origin.model_dump_json(exclude_none=True)}
        byte_count = sum(array.nbytes for array in form.arrays.values())
        needs_streams = byte_count > SLICE_BYTES and needs_small_parts(client.transport)
        if byte_count < self._max_single_request_bytes and not needs_streams:
            is_new_sketch = self._save_sketch()
            try:
                return upload_small_update(
                    client.transport, client.federation, form, self._on_progress, headers
                )
            except (ConflictError, InvalidInputError, UploadRejectedError) as error:
                if is_new_sketch:
                    self._changes.delete_sketch(self._update.digest)
                if error.code != "digest_mismatch":  # The error of a chunk names the tensor.
                    raise
        _ = self._sketch  # Computing it after the transfer would delay the receipt.
        with add_request_headers(headers):
            receipt = upload_update(
                client.transport,
                client.federation,
                client.get_spec,
                form,
                self._on_progress,
                self._save_sketch,
            )
        self._save_sketch()  # Another machine may have sent it.
        return receipt, None
