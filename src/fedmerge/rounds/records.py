"""The records that the metadata store holds for a federation. Times are Unix seconds of the cluster clock."""

import hashlib
from typing import Literal, Self

from pydantic import ConfigDict, Field

from fedmerge.formats.manifest import Manifest
from fedmerge.formats.reference import ReferenceInputs
from fedmerge.formats.schema import StoredRecord
from fedmerge.formats.settings import MergeSettings
from fedmerge.formats.side_outputs import SIDE_OUTPUT_KINDS, FileKind
from fedmerge.protocol.messages import Discount, ErrorDetail, Evaluation, MergeProgress, WithheldChange
from fedmerge.rounds.member_roster import MemberRoster
from fedmerge.rounds.version_state import VersionState
from fedmerge.storage.records import FileLayout

MAX_REJECTION_COUNT = 8


def qualify_name(public_name: str, generation: int) -> str:
    """Return the internal name of the federation that follows ``generation`` deleted ones of its name."""
    return f"{public_name}@{generation}" if generation else public_name


def get_public_name(name: str) -> str:
    return name.partition("@")[0]


class Round(StoredRecord):
    """The unpublished round. ``members``, ``quorum`` and ``deadline`` are set when it opens.

    A removed member leaves ``members`` at once, but its accepted upload stays in the round.

    While ``seal_id`` is set, the accepted uploads of the round cannot change: each transaction that rejects
    one also clears or replaces it. A seal gets one merge request, ``request_digest``, which a replaced seal
    lacks until the coordinator has written it. ``excluded_digests`` are the old base models that the
    request omits, because the merge could not use them.
    """

    number: int
    members: tuple[str, ...] = ()
    quorum: int = 0
    opened_at: float | None = None
    deadline: float | None = None
    seal_id: str | None = None
    sealed_input_count: int = 0
    request_digest: str | None = None
    excluded_digests: tuple[str, ...] = ()

    @property
    def is_scheduled(self) -> bool:
        return self.opened_at is None

    @property
    def is_open(self) -> bool:
        return self.opened_at is not None and self.seal_id is None


class Federation(MemberRoster, VersionState):
    """All state that requests are checked against. Uploads read it and guard on it, but never write it.

    The base classes add their fields to the same flat record. ``rejection_count`` counts the rejections of
    accepted uploads, so that one read of this record tells a node which of its cached answers are stale.

    ``open_times`` has the opening time of the current round, and the last acceptance time of an ended one.

    ``name`` is internal and never recurs, so no key, cache entry or transaction of a deleted federation
    reaches its successor. Users see ``public_name``. With ``is_deleted``, the record is a tombstone.
    """

    model_config = ConfigDict(serialize_by_alias=True)

    name: str
    creation_digest: str
    spec_digest: str
    settings: MergeSettings
    max_rounds_per_week: int
    quorum: int
    deadline_seconds: float
    round: Round
    reference_inputs: ReferenceInputs | None = None
    training_config_rounds: tuple[int, ...] = ()  # The first round of each revision, from revision 1 on.
    open_times: tuple[float, ...] = ()
    publication_times: tuple[float, ...] = ()
    last_published_round: int = 0
    previously_missing_members: tuple[str, ...] = ()
    discounts: tuple[Discount, ...] = ()
    rejection_count: int = Field(default=0, alias="revocation_count")  # The stored name.
    migrated_spec_digest: str | None = None
    is_deleted: bool = False

    def list_discounts(self, viewer: str | None) -> tuple[Discount, ...]:
        """Return those of the latest version that ``viewer`` may read."""
        return tuple(item for item in self.discounts if self.is_visible_to(viewer, item.member, item.round))

    def get_upload_spec_digest(self, upload: "Upload") -> str:
        """An upload of storage format 1 names no spec, because its federation had only one."""
        return upload.spec_digest or self.migrated_spec_digest or self.spec_digest

    @property
    def public_name(self) -> str:
        return get_public_name(self.name)

    @property
    def training_config_revision(self) -> int:
        return len(self.training_config_rounds)

    @property
    def generation(self) -> int:
        return int(self.name.partition("@")[2] or 0)

    @property
    def id(self) -> str:
        """The creation request holds token hashes, so the id is unique across clusters and restores."""
        return hashlib.sha256(f"{self.name}/{self.creation_digest}".encode()).hexdigest()


class TokenTable(StoredRecord):
    generation: int
    members_by_token_hash: dict[str, str]
    removed_members: tuple[str, ...] = ()
    # An earlier release refuses these tokens, instead of taking them for the members' own.
    read_only_owners: dict[str, str] = {}  # noqa: RUF012 (by token hash)

    def find_owner(self, token_hash: str) -> str | None:
        return self.members_by_token_hash.get(token_hash) or self.read_only_owners.get(token_hash)


class UploadReference(StoredRecord):
    upload_id: str
    digest: str


class Acceptance(UploadReference):
    """The upload that a federation accepted last. Earlier releases stored no ``time``."""

    time: float | None = None


class Rejection(ErrorDetail):
    """A member's last rejection with one code. ``digests`` are as in ``RejectedReceipts``."""

    digests: tuple[str, ...] | None = None


class Participation(StoredRecord):
    """One member's uploads in one round. Members write different records, so their commits never conflict."""

    member: str
    pending: tuple[UploadReference, ...] = ()
    accepted: UploadReference | None = None
    rejections: tuple[Rejection, ...] = ()
    upload_count: int = 0

    def has_rejection(self, reason: ErrorDetail) -> bool:
        return any((item.code, item.message) == (reason.code, reason.message) for item in self.rejections)

    def add_rejection(self, reason: ErrorDetail, accepted_digest: str | None = None) -> Self:
        """Keep the last ``MAX_REJECTION_COUNT`` codes, and each earlier one that can explain a receipt."""
        rejections = {item.code: item for item in self.rejections}
        digests = rejections.pop(reason.code).digests if reason.code in rejections else ()
        if digests is not None and accepted_digest is not None:
            digests += (accepted_digest,)
        rejections[reason.code] = Rejection(code=reason.code, message=reason.message, digests=digests)
        recent_codes = list(rejections)[-MAX_REJECTION_COUNT:]
        kept = tuple(item for item in rejections.values() if item.code in recent_codes or item.digests != ())
        return self.model_copy(update={"rejections": kept})


class Upload(StoredRecord):
    """``state`` is as of the last write. ``uploads.resolve_upload`` adds the end of the round."""

    upload_id: str
    member: str
    member_index: int
    round: int
    digest: str
    base_version: int
    spec_digest: str | None = None
    origin_identifiers: tuple[str, ...] = Field(default=(), exclude_if=lambda value: not value)
    """Those of ``UploadOrigin``. Each gets a receipt key when the upload is accepted."""
    training_id: str | None = Field(default=None, exclude_if=lambda value: not value)
    state: Literal["pending", "accepted", "rejected"] = "pending"
    reason: ErrorDetail | None = None
    was_accepted: bool = False
    """A later rejection keeps this, so that it cannot withhold the receipt."""
    statistics: dict[str, object] | None = None
    """Earlier releases stored an accepted update's norms here, instead of ``was_accepted``."""


class RoundOutcome(StoredRecord):
    """A publication sets ``version``, a cancellation ``reason``, and a rollback both."""

    version: int | None = None
    reason: ErrorDetail | None = None
    discounts: tuple[Discount, ...] = ()
    withheld_changes: tuple[WithheldChange, ...] = Field(default=(), exclude_if=lambda items: not items)


class PendingRejections(StoredRecord):
    """The merge's rejections that did not fit into one transaction. No round is sealed while any remain."""

    reasons_by_upload_id: dict[str, ErrorDetail]


class ReportedDelay(StoredRecord):
    round: int
    deadline: float | None


class Version(StoredRecord):
    """With a ``model_layout``, the object ``object_id`` lacks the tensors that earlier versions hold."""

    manifest: Manifest
    object_id: str
    request_digest: str | None = None
    mean_step_object_id: str | None = None
    rollback_reason: str | None = None
    refitted_classifier_object_id: str | None = None
    model_change_object_id: str | None = None
    unchanged_mask: str | None = None
    model_layout: FileLayout | None = None
    rejected_digests: dict[str, dict[str, tuple[str, ...]]] = {}  # noqa: RUF012 (by member and code)

    @property
    def object_ids(self) -> dict[FileKind, str]:
        """The stored object of the model, and of each side output that the version has."""
        side_ids = ((kind, getattr(self, f"{kind}_object_id")) for kind in SIDE_OUTPUT_KINDS)
        return {"model": self.object_id, **{kind: object_id for kind, object_id in side_ids if object_id}}


class StoredEvaluation(Evaluation):
    """``spec_digest`` was the federation's when the report arrived, so it identifies the catalog."""

    spec_digest: str | None = None


class PublicEvaluation(StoredRecord):
    """The one aggregate of a version's reports that members read. It never changes."""

    report_count: int
    gain_share: float


class CleanupCursor(StoredRecord):
    """``spared_upload_ids`` are inputs of pruned versions that an unpruned version lists as carried.

    The merge requests and participations of the versions up to ``compacted_version`` are deleted.
    """

    round: int = 0
    compacted_version: int = 0
    pruned_version: int = 0
    pruned_state: tuple[int, ...] = ()  # Storage format 2 began with a longer state, which spared more.
    spared_upload_ids: tuple[str, ...] = ()


class Deletion(StoredRecord):
    """Deletes a federation, or with ``member`` that member's uploads of the rounds before ``stop_round``."""

    federation: str
    requested_at: float
    member: str | None = None
    stop_round: int = 0
    state: Literal["purging", "collecting", "complete"] = "purging"


class ReferenceFile(StoredRecord):
    """A file of reference inputs, or an attachment."""

    object_id: str


class StagedModelRecord(StoredRecord):
    model_digest: str
    staged_at: float


class Interruption(StoredRecord):
    """An attempt whose ``process_ids`` stopped answering. It was noticed at ``time``."""

    time: float
    process_ids: tuple[str, ...]


class MergeAttempts(StoredRecord):
    """``process_ids`` were live when the unfinished attempt started, and the smallest had ``memory_bytes``.

    ``failure_count`` attempts reported a lack of memory, the last at ``failure_time``.
    """

    process_ids: tuple[str, ...] = ()
    memory_bytes: int = 0
    failure_count: int = 0
    failure_time: float = 0.0
    interruptions: tuple[Interruption, ...] = ()


class GracefulStops(StoredRecord):
    """The last processes of one node that stopped on request."""

    process_ids: tuple[str, ...] = ()


class MergeActivity(StoredRecord):
    """What the coordinator reports about a running merge or replay. It is informational."""

    progress: MergeProgress | None = None
    error: ErrorDetail | None = None
