"""The JSON documents that members exchange with the cluster."""

from typing import Annotated, Literal, Self

from pydantic import AwareDatetime, Field, NonNegativeInt

from fedmerge.errors import UploadRejectedError
from fedmerge.formats.manifest import Manifest
from fedmerge.formats.schema import Digest, Identifier, Schema, StoredRecord
from fedmerge.formats.settings import MergeSettings
from fedmerge.formats.statements import SignedStatement

MAX_WAIT_SECONDS = 60.0

MISSED_ROUND_HEADER = "Fedmerge-Missed-Round"
"""Set on each response to a member that the last published round did not include; holds that round."""

DISCOUNT_HEADER = "Fedmerge-Discount"
"""Set on each response to a member whose update the last published round discounted: ``ROUND FACTOR``."""

VERSION_STATUS_HEADER = "Fedmerge-Version-Status"
"""Set on the download of a model and of a manifest."""

MAX_SCORE = 1e12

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


class FederationInfo(Schema):
    """``members``, ``quorum`` and ``deadline_seconds`` are the values for the next round that opens.

    No other federation has the same ``id``. ``generation`` counts the deleted federations of this name.
    """

    name: Identifier
    id: Digest
    generation: int
    spec_digest: Digest
    settings: MergeSettings
    members: tuple[Identifier, ...]
    quorum: int
    deadline_seconds: float
    max_rounds_per_week: int


class RejectedUpload(Schema):
    """``message`` is present only for the operator and for the member itself."""

    member: Identifier
    code: str
    message: str | None = None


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


class Receipt(Schema):
    """Proof that an update is durable and counted in ``round``."""

    upload_id: str
    round: int
    digest: Digest


class ChunkTarget(Schema):
    """Chunk ``index`` of ``formats.layout.plan_chunks``. ``urls`` are preferred; any node forwards."""

    index: int
    size: int
    urls: tuple[str, ...]
    is_stored: bool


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
    chunks: tuple[ChunkTarget, ...] = ()

    def raise_if_rejected(self) -> Self:
        if self.reason is not None:
            raise UploadRejectedError(self.reason.code, self.reason.message)
        return self


class ModelRange(Schema):
    """Bytes of a model file or a mean step, and the nodes that hold them. Any node serves any range.

    ``digest`` is that of a chunk with one block: the SHA-256 of the bytes' binary SHA-256.
    """

    offset: int
    size: int
    digest: Digest
    urls: tuple[str, ...]


class VersionInfo(Schema):
    """``status`` is the only field that changes."""

    number: int
    status: VersionStatus = "unreviewed"
    model_digest: Digest
    model_size: int
    manifest: Manifest
    ranges: tuple[ModelRange, ...]
    mean_step_ranges: tuple[ModelRange, ...] = Field(default=(), exclude_if=lambda ranges: not ranges)


class ChainEntry(Schema):
    signed_manifest: SignedStatement
    status: VersionStatus


class ChainPage(Schema):
    """The start of a chain. The next page is the chain of the last entry's parent version."""

    entries: tuple[ChainEntry, ...] = Field(min_length=1)


class LatestVersion(Schema):
    version: VersionInfo | None


class ReferenceScore(Schema):
    version: NonNegativeInt
    score: Score


class Evaluation(Schema):
    """Scores on the member's ``sample_count`` held-out samples; higher is better.

    They are those of a version, of the member's own model, and of the last approved version. Without
    ``reference``, the version is compared with the member's earlier report on the approved one.
    """

    published_score: Score
    own_score: Score | None = None
    reference: ReferenceScore | None = Field(default=None, exclude_if=lambda value: value is None)
    sample_count: int | None = Field(default=None, ge=1, le=10**12, exclude_if=lambda value: value is None)


class EvaluationSummary(Schema):
    """``gain_share`` is the share of reports with ``published_score > own_score``, among those with both.

    A member gets its ``own`` report, and one final ``gain_share`` of at least five reports, in which at least
    two count as gains and two as losses. Only the operator gets the means, and the exact, current share of
    ``own_score_count`` reports.
    """

    version: int
    report_count: int
    gain_share: float | None
    mean_published_score: float | None = None
    mean_own_score: float | None = None
    own_score_count: int | None = None
    own: Evaluation | None = None


class EvaluationList(Schema):
    evaluations: tuple[EvaluationSummary, ...]


class Health(Schema):
    node: str
