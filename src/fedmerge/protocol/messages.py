"""The JSON documents that members exchange with the cluster."""

from typing import Annotated, Literal, Self

from pydantic import AwareDatetime, ConfigDict, Field, NonNegativeInt, TypeAdapter

from fedmerge.errors import UploadRejectedError
from fedmerge.formats.manifest import Manifest
from fedmerge.formats.reference import ReferenceInputs
from fedmerge.formats.schema import Digest, Identifier, Schema, StoredRecord
from fedmerge.formats.settings import MergeSettings
from fedmerge.formats.statements import SignedStatement

MAX_WAIT_SECONDS = 60.0
MAX_BASE_AGE_SECONDS = 7 * 86400
MAX_SMALL_UPDATE_BYTES = 4 * 2**20
"""A smaller update has about one chunk, so one request loses nothing that could resume."""

MISSED_ROUND_HEADER = "Fedmerge-Missed-Round"
"""Set on each response to a member that the last published round did not include; holds that round."""

DISCOUNT_HEADER = "Fedmerge-Discount"
"""Set on each response to a member whose update the last published round discounted: ``ROUND FACTOR``."""

REPEATED_MERGE_CODE = "repeated_merge"
BLINDED_HEADER = "Fedmerge-Blinded"
"""An upload's answer to that refusal: its change repeats none of the member's in an undone merge."""

ALREADY_REJECTED_CODE = "already_rejected"
ALREADY_CANCELLED_CODE = "already_cancelled"
ORIGIN_HEADER = "Fedmerge-Origin"
"""On the start of an upload: an ``UploadOrigin`` as JSON. Nodes of earlier releases ignore it."""

SIGNED_RECEIPT_HEADER = "Fedmerge-Signed-Receipt"
"""On the response to ``upload_file``: the JSON that ``get_signed_receipt`` returns."""

INCLUDING_VERSION_HEADER = "Fedmerge-Including-Version"
"""On the response to ``upload_file``: the published version that already includes the update, if any."""

NODE_FAILURE_HEADER = "Fedmerge-Node-Failure-Age"
"""With a public address: the milliseconds since the latest failure of a node that is still unreachable."""

HEARTBEATS_HEADER = "Fedmerge-Heartbeats"
"""On a request: permits heartbeats during ``wait``. On a response: newlines, then a ``DeferredResponse``."""

BACKLOGS_HEADER = "Fedmerge-Backlogs"
"""On the response to a chunk: a JSON object with the bytes that the busiest nodes buffer, by URL."""
BACKLOGS_ADAPTER = TypeAdapter(dict[str, int], config=ConfigDict(defer_build=True))
MIN_BACKLOG_BYTES = 32 * 2**20

VERSION_STATUS_HEADER = "Fedmerge-Version-Status"
"""Set on the download of a model and of a manifest."""

MAX_SCORE = 1e12

LOSS_METRIC = "negated_loss"
"""The ``metric`` of reports that can approve a version, but withdraw only one with a non-finite loss."""

Score = Annotated[float, Field(ge=-MAX_SCORE, le=MAX_SCORE)]
VersionStatus = Literal["unreviewed", "approved", "withdrawn"]
RoundState = Literal["scheduled", "open", "delayed", "sealed"]
UploadState = Literal["pending", "accepted", "published", "rejected"]


class ErrorDetail(StoredRecord):
    code: str
    message: str


class ErrorResponse(Schema):
    """The body of every 4xx and 5xx response. A 503 also has a ``Retry-After`` header."""

    error: ErrorDetail


class NoQuery(Schema):
    pass


class WaitQuery(Schema):
    """``wait`` is the number of seconds for which the node may hold the request until there is a result."""

    wait: float = Field(default=0, ge=0, le=MAX_WAIT_SECONDS)


class DeferredResponse(Schema):
    """The response to a request that has received heartbeats."""

    status: int
    headers: dict[str, str]
    body: str


class LatestVersionQuery(WaitQuery):
    """The node holds the request until a version above ``newer_than`` exists (any version, if absent)."""

    newer_than: int = Field(default=-1, ge=-1)


class ChainQuery(Schema):
    """The chain ends with the last version whose number is at least ``lowest_version``."""

    lowest_version: int = Field(default=0, ge=0)


class StatusQuery(WaitQuery):
    """The node holds the request until the current round accepts uploads."""


class SpecQuery(Schema):
    """``digest`` selects an earlier spec of the federation, such as the one that a manifest names."""

    digest: Digest | None = None


class UploadFileQuery(Schema):
    """With ``digest``, a body that has another update digest is refused."""

    digest: Digest | None = None


class FederationInfo(Schema):
    """``members``, ``quorum`` and ``deadline_seconds`` are the values for the next round that opens.

    No other federation has the same ``id``. ``generation`` counts the deleted federations of this name.
    ``has_labeled_credentials`` is false if an earlier release created the federation. With a ``generation``
    above 0, its members' credentials files then have the key ``federation_id``.
    """

    name: Identifier
    id: Digest
    generation: int
    has_labeled_credentials: bool = False
    spec_digest: Digest
    settings: MergeSettings
    members: tuple[Identifier, ...]
    quorum: int
    deadline_seconds: float
    max_rounds_per_week: int
    reference_inputs: ReferenceInputs | None = Field(default=None, exclude_if=lambda value: value is None)
    training_config_revision: int = Field(default=0, exclude_if=lambda value: not value)


class RejectedUpload(Schema):
    """``message`` and ``had_receipt`` are present only for the operator and for the member itself.

    With ``had_receipt``, an upload was accepted before it was rejected with ``code``.
    """

    member: Identifier
    code: str
    message: str | None = None
    had_receipt: bool | None = None


class WithheldChange(StoredRecord):
    """A merge left out the member's change of some rows in ``tensor_count`` tensors, for the reason ``code``.

    ``tensor_names`` has the first of them. Only the member and the operator get it.
    """

    member: Identifier
    code: str
    tensor_count: int
    tensor_names: tuple[str, ...]


class Discount(StoredRecord):
    """The merge of ``round`` multiplied the share of an update by ``weight_factor``, which is below 0.5.

    Only the member and the operator get it.
    """

    member: Identifier
    round: int
    weight_factor: float
    message: str


class MergeProgress(StoredRecord):
    completed_task_count: int
    task_count: int


class RoundStatus(Schema):
    """The current round.

    ``deadline`` is null while the round is scheduled. ``not_before`` is the time at which the weekly limit
    lets a scheduled round open or a sealed round publish. ``delay_reason`` says why a round does not
    advance. ``previously_missing_members`` are those that the last published round did not include,
    and ``discounts`` are those of that round.

    ``previous_rejection`` is for a member whose last accepted upload was in a cancelled or rolled back round.
    It is null once a later round has a version.
    """

    federation: Identifier
    round: int
    state: RoundState
    quorum: int
    opened_at: AwareDatetime | None
    deadline: AwareDatetime | None
    not_before: AwareDatetime | None
    delay_reason: ErrorDetail | None
    accepted_members: tuple[Identifier, ...]
    missing_members: tuple[Identifier, ...]
    rejected_uploads: tuple[RejectedUpload, ...]
    previously_missing_members: tuple[Identifier, ...]
    latest_version: int | None
    merge_progress: MergeProgress | None
    discounts: tuple[Discount, ...] = ()
    latest_manifest_digest: Digest | None = None
    previous_rejection: ErrorDetail | None = None


class Receipt(Schema):
    """Proof that an update is durable and counted in ``round``."""

    upload_id: str
    round: int
    digest: Digest


class Training(StoredRecord):
    """One training of a member, from ``start_round`` to its receipt. ``id`` is random.

    It started from ``start_version``, or 0 without one, after the member's earlier updates had ended.
    """

    id: Digest
    start_version: NonNegativeInt


class UploadOrigin(Schema):
    """What an update was derived from. ``source_digest`` is its digest before it was blinded."""

    source_digest: Digest | None = None
    training: Training | None = None

    @property
    def identifiers(self) -> tuple[str, ...]:
        """The values, besides the digest, by which the cluster recognizes a repetition."""
        return tuple(filter(None, (self.source_digest, self.training.id if self.training else None)))


class ChunkTarget(Schema):
    """Chunk ``index`` of ``formats.layout.plan_chunks``. ``urls`` are its holders; any node forwards.

    With ``part_size``, the chunk may also be sent to one node in parts of that size, except the last.
    """

    index: int
    size: int
    urls: tuple[str, ...]
    is_stored: bool
    part_size: int | None = None


class UploadStatus(Schema):
    """``receipt`` is set when accepted or published, ``version`` when published, ``reason`` when rejected.

    ``chunks`` is filled only in the response to ``start_upload``, while the upload is pending.
    """

    upload_id: str
    member: Identifier
    round: int
    digest: Digest
    state: UploadState
    receipt: Receipt | None = None
    version: int | None = None
    reason: ErrorDetail | None = None
    discount: Discount | None = None
    withheld_change: WithheldChange | None = None
    chunks: tuple[ChunkTarget, ...] = ()

    def raise_if_rejected(self) -> Self:
        if self.reason is not None:
            raise UploadRejectedError(self.reason.code, self.reason.message)
        return self


class ModelRange(Schema):
    """Bytes of a model file or a side output, and the nodes that hold them. Any node serves any range.

    ``digest`` is that of a chunk with one block: the SHA-256 of the bytes' binary SHA-256.
    """

    offset: int
    size: int
    digest: Digest
    urls: tuple[str, ...]


class VersionInfo(Schema):
    """Only ``status``, ``refitted_by``, ``is_refit_approved`` and the ranges' nodes change.

    ``refitted_by`` is the version that holds the refitted classifier for this model, and with
    ``is_refit_approved`` the members' reports have accepted that classifier. This version's own
    ``refitted_classifier_ranges`` are those of the classifier for its base. ``unchanged_mask`` marks tensors
    that are those of the base: it is hexadecimal, and bit i stands for the i-th name in sorted order.
    """

    number: int
    status: VersionStatus = "unreviewed"
    model_digest: Digest
    model_size: int
    manifest: Manifest
    ranges: tuple[ModelRange, ...]
    mean_step_ranges: tuple[ModelRange, ...] = Field(default=(), exclude_if=lambda ranges: not ranges)
    refitted_classifier_ranges: tuple[ModelRange, ...] = Field(
        default=(), exclude_if=lambda ranges: not ranges
    )
    model_change_ranges: tuple[ModelRange, ...] = Field(default=(), exclude_if=lambda ranges: not ranges)
    refitted_by: int | None = None
    is_refit_approved: bool = Field(default=False, exclude_if=lambda value: not value)
    unchanged_mask: str | None = Field(default=None, pattern="^[0-9a-f]+$", exclude_if=lambda mask: not mask)


class ChainEntry(Schema):
    signed_manifest: SignedStatement
    status: VersionStatus


class ChainPage(Schema):
    """The start of a chain. The next page is the chain of the last entry's parent version."""

    entries: tuple[ChainEntry, ...] = Field(min_length=1)


class LatestVersion(Schema):
    version: VersionInfo | None


class BestVersion(LatestVersion):
    """With ``is_refitted``, deploy ``version`` with the classifier of its ``refitted_by``."""

    is_refitted: bool


class ReferenceScore(Schema):
    """With ``is_refitted``, the score is that of the version with its refitted classifier."""

    version: NonNegativeInt
    score: Score
    is_refitted: bool = Field(default=False, exclude_if=lambda value: not value)


class Evaluation(Schema):
    """Scores on the member's ``sample_count`` held-out samples; higher is better.

    They are those of a version, of the member's own model, and of the last approved version. Without
    ``reference``, the version is compared with the member's earlier report on the approved one, and can be
    withdrawn only if both name the same ``metric``. ``alternatives`` are the other candidates for production.
    If ``own_score`` was measured with the member's class prior, ``adjusted_score`` is the version's with it.
    """

    published_score: Score
    own_score: Score | None = None
    adjusted_score: Score | None = Field(default=None, exclude_if=lambda value: value is None)
    reference: ReferenceScore | None = Field(default=None, exclude_if=lambda value: value is None)
    alternatives: tuple[ReferenceScore, ...] = Field(
        default=(), max_length=4, exclude_if=lambda value: not value
    )
    sample_count: int | None = Field(default=None, ge=1, le=10**12, exclude_if=lambda value: value is None)
    metric: Identifier | None = Field(default=None, exclude_if=lambda value: value is None)


class EvaluationSummary(Schema):
    """``gain_share`` is the share of reports with ``published_score > own_score``, among those with both.

    A member gets its ``own`` report, and one final ``gain_share`` of at least five reports, in which at least
    two count as gains and two as losses. Only the operator gets means, medians, and the exact, current
    share and counts of ``own_score_count`` reports. An ``adjusted_score`` replaces ``published_score`` there.
    """

    version: int
    report_count: int
    gain_share: float | None
    mean_published_score: float | None = None
    mean_own_score: float | None = None
    median_published_score: float | None = None
    median_own_score: float | None = None
    median_adjusted_score: float | None = None
    own_score_count: int | None = None
    gain_count: int | None = None
    tie_count: int | None = None
    own: Evaluation | None = None


class EvaluationList(Schema):
    evaluations: tuple[EvaluationSummary, ...]


class Health(Schema):
    node: str
