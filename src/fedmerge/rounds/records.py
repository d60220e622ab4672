"""The records that the metadata store holds for a federation. Times are Unix seconds of the cluster clock."""

import hashlib
from typing import Literal, Self

from fedmerge.formats.manifest import Manifest
from fedmerge.formats.reference import ReferenceInputs
from fedmerge.formats.schema import StoredRecord
from fedmerge.formats.settings import MergeSettings
from fedmerge.formats.side_outputs import SIDE_OUTPUT_KINDS, FileKind
from fedmerge.protocol.messages import Discount, ErrorDetail, Evaluation, MergeProgress, VersionStatus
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


class VersionSummary(StoredRecord):
    number: int
    model_digest: str
    manifest_digest: str
    manifest_format_version: int = 1


class NameReuse(StoredRecord):
    """Separates a member from a removed one with the same name. ``generation`` never repeats."""

    generation: int
    first_round: int


class Federation(StoredRecord):
    """All state that requests are checked against. Uploads read it and guard on it, but never write it.

    ``token_generation`` changes with the token table, and ``revocation_count`` whenever an accepted upload is
    rejected, so that one read of this record tells a node which of its cached answers are stale.

    ``open_times`` has the opening time of the current round, and the last acceptance time of an ended one.

    ``name`` is internal and never recurs, so no key, cache entry or transaction of a deleted federation
    reaches its successor. Users see ``public_name``. With ``is_deleted``, the record is a tombstone.
    """

    name: str
    creation_digest: str
    spec_digest: str
    settings: MergeSettings
    max_rounds_per_week: int
    members: tuple[str, ...]
    quorum: int
    deadline_seconds: float
    round: Round
    has_initial_model: bool = False
    reference_inputs: ReferenceInputs | None = None
    training_config_rounds: tuple[int, ...] = ()  # The first round of each revision, from revision 1 on.
    latest_version: VersionSummary | None = None
    oldest_base_version: int = 0
    pruned_through_version: int = 0
    open_times: tuple[float, ...] = ()
    publication_times: tuple[float, ...] = ()
    last_published_round: int = 0
    previously_missing_members: tuple[str, ...] = ()
    discounts: tuple[Discount, ...] = ()
    token_generation: int = 0
    revocation_count: int = 0
    migrated_spec_digest: str | None = None
    is_deleted: bool = False
    erasure_stop_rounds: dict[str, int] = {}  # noqa: RUF012 (pydantic copies the default)
    erasure_stop_generations: dict[str, int] = {}  # noqa: RUF012 (a restore renumbers rounds, but not holders)
    lost_version_ranges: tuple[tuple[int, int], ...] = ()  # Ascending (start, stop); see recovery/.
    unused_version_ranges: tuple[tuple[int, int], ...] = ()  # The lost ranges that had no version.
    reused_names: dict[str, NameReuse] = {}  # noqa: RUF012 (pydantic copies the default)
    version_statuses: dict[int, VersionStatus] = {}  # noqa: RUF012 (by origin; see version_status.py)
    rollback_origins: dict[int, int] = {}  # noqa: RUF012
    best_origin: int | None = None
    former_best_origins: tuple[int | None, ...] = ()
    # By origin: the version with whose refitted classifier that model replaced another best one.
    best_refit_versions: dict[int, int] = {}  # noqa: RUF012 (pydantic copies the default)
    # The version whose refitted classifier won the initial model its approval, which depends on that one's.
    initial_refit_version: int | None = None
    has_labeled_credentials: bool = False
    suspended_members: tuple[str, ...] = ()  # A recovery may have lost the revocation of their tokens.

    def get_origin(self, number: int) -> int:
        """Return the version that first published the model of version ``number``."""
        return self.rollback_origins.get(number, number)

    def get_version_status(self, number: int) -> VersionStatus:
        origin, source = self.get_origin(number), self.initial_refit_version
        if origin == 0 and source is not None and self.version_statuses.get(source) != "approved":
            return "unreviewed"
        return self.version_statuses.get(origin, "unreviewed")

    def get_approved_number(self) -> int | None:
        numbers = (*self.version_statuses, *self.rollback_origins)
        return max((n for n in numbers if self.get_version_status(n) == "approved"), default=None)

    def get_reference_number(self) -> int | None:
        """Return the version that reports compare a new one with, and that a withdrawal restores."""
        if (number := self.get_approved_number()) is not None:
            return number
        return 0 if self.has_initial_model and self.get_version_status(0) != "withdrawn" else None

    def get_best_number(self) -> int | None:
        """Return the newest version of ``best_origin`` while that is approved, or the latest approved one."""
        if self.best_origin is None or self.get_version_status(self.best_origin) != "approved":
            return self.get_approved_number()
        rollbacks = (n for n, origin in self.rollback_origins.items() if origin == self.best_origin)
        return max(rollbacks, default=self.best_origin)

    def list_best_origins(self) -> tuple[int | None, ...]:
        """Return every value that ``best_origin`` has had, the current one last."""
        return *self.former_best_origins, self.best_origin

    def replace_best_origin(self, origin: int | None) -> Self:
        changes = {"best_origin": origin, "former_best_origins": self.list_best_origins()}
        return self if origin == self.best_origin else self.model_copy(update=changes)

    def get_required_version(self, best_origin: int) -> int:
        """Return the newest version without which ``best_origin`` would not have become the best model."""
        return self.best_refit_versions.get(best_origin, best_origin)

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

    def is_erased(self, member: str, round_number: int) -> bool:
        return round_number < self.erasure_stop_rounds.get(member, 0)

    def mark_erased(self, member: str, stop_round: int) -> Self:
        return self.model_copy(
            update={"erasure_stop_rounds": self.erasure_stop_rounds | {member: stop_round}}
        )

    def get_epoch(self, number: int | None = None) -> int:
        """Return the epoch (see ``formats.statements``) of a version, by default of the current round."""
        return max(
            (stop for _, stop in self.lost_version_ranges if number is None or stop <= number), default=0
        )

    def is_lost_version(self, number: int) -> bool:
        return any(start <= number < stop for start, stop in self.lost_version_ranges)

    def list_version_numbers(self) -> list[int]:
        """Return the numbers of all versions, in ascending order."""
        numbers: list[int] = []
        first = 0 if self.has_initial_model else 1
        for start, stop in self.lost_version_ranges:
            numbers += range(first, start)
            first = stop
        return [*numbers, *range(first, self.latest_version.number + 1 if self.latest_version else 0)]

    def get_member_id(self, member: str) -> str:
        """Return an identifier that no earlier or later member with the name ``member`` shares."""
        reuse = self.reused_names.get(member)
        return member if reuse is None else f"{member}@{reuse.generation}"

    def get_holder(self, member: str) -> NameReuse:
        """Return the present or last holder of the name ``member``."""
        return self.reused_names.get(member) or NameReuse(generation=0, first_round=0)

    def is_own_round(self, member: str, round_number: int) -> bool:
        """Whether the records of a round under the name ``member`` belong to the name's present holder."""
        return member not in self.reused_names or round_number >= self.reused_names[member].first_round

    def is_visible_to(self, viewer: str | None, member: str, round_number: int) -> bool:
        """Whether ``viewer``, or the operator if it is None, may read private records of ``member``."""
        return viewer is None or (viewer == member and self.is_own_round(member, round_number))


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
