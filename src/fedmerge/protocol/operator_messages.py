"""The JSON documents that only the operator exchanges with the cluster."""

import hashlib
import json
from collections.abc import Mapping
from typing import Annotated, Literal

from pydantic import AwareDatetime, Field, JsonValue, NonNegativeInt, PositiveInt, StringConstraints

from fedmerge.errors import InvalidInputError
from fedmerge.formats.merge_request import MergeRequest
from fedmerge.formats.schema import Digest, Identifier, Schema, StoredRecord
from fedmerge.formats.settings import MergeSettings
from fedmerge.formats.spec import ModelSpec
from fedmerge.protocol.messages import (
    Discount,
    ErrorDetail,
    EvaluationSummary,
    FederationInfo,
    MergeProgress,
    RejectedUpload,
    RoundStatus,
    VersionStatus,
    WithheldChange,
)
from fedmerge.protocol.node_messages import FaultTolerance
from fedmerge.protocol.public_address import PublicAddress
from fedmerge.protocol.retention_messages import RetentionPolicy
from fedmerge.protocol.training_messages import ChangeTrainingConfig

MAX_MEMBER_COUNT = 2000
_MAX_DESCRIBED_VALUE_LENGTH = 200
MIN_PRIVATE_QUORUM = 3

DeadlineSeconds = Annotated[float, Field(gt=0, le=366 * 86400)]
Reason = Annotated[str, StringConstraints(max_length=500)]
# Omitted when false, so that the digest of a request without it does not depend on the release.
AllowSmallQuorum = Annotated[bool, Field(exclude_if=lambda is_allowed: not is_allowed)]


def check_quorum_size(request: "CreateFederation | ChangeLimits") -> None:
    if request.quorum is not None and request.quorum < MIN_PRIVATE_QUORUM and not request.allow_small_quorum:
        raise InvalidInputError(
            "small_quorum",
            f"quorum is {request.quorum}; expected at least {MIN_PRIVATE_QUORUM}, because a member can "
            "compute another member's model from a merge of fewer updates. To accept that, pass "
            "--allow-small-quorum (allow_small_quorum in the SDK and the API).",
        )


class NewMember(Schema):
    """``token_hash`` is ``protocol.tokens.hash_token`` of the member's token."""

    name: Identifier
    token_hash: Digest


class StagedModel(Schema):
    """A model file that ``create_federation`` can use as version 0 within one day."""

    model_id: Identifier
    model_digest: Digest


class FederationOptions(Schema):
    """What a creation and a change can both set. ``reference_inputs_id`` is a ``StagedModel``'s id."""

    reference_inputs_id: Identifier | None = Field(default=None, exclude_if=lambda value: value is None)
    training: ChangeTrainingConfig | None = Field(default=None, exclude_if=lambda value: value is None)
    retention: RetentionPolicy | None = Field(default=None, exclude_if=lambda value: value is None)

    def describe_other_values(self, digests_by_staged_id: Mapping[str, str]) -> str:
        """Return the values beside the retention on which two admins must agree, or an empty string.

        The ids of staged files and the members' tokens differ between equal commands, so they are left out.
        """
        values = self.model_dump(mode="json", exclude={"name", "retention"}, exclude_defaults=True)
        if "members" in values:
            values["members"] = sorted(member["name"] for member in values["members"])
        terms = []
        for name, value in sorted(values.items()):
            if name.endswith("_id"):
                name, value = name.removesuffix("_id"), digests_by_staged_id.get(value, value)
            text = json.dumps(value, sort_keys=True)
            if len(text) > _MAX_DESCRIBED_VALUE_LENGTH:
                text = f"sha256:{hashlib.sha256(text.encode()).hexdigest()}"
            terms.append(f"{name}={text}")
        return f" and {', '.join(terms)}" if terms else ""


class CreateFederation(FederationOptions):
    name: Identifier
    spec: ModelSpec
    members: tuple[NewMember, ...] = Field(min_length=1, max_length=MAX_MEMBER_COUNT)
    quorum: PositiveInt
    deadline_seconds: DeadlineSeconds
    max_rounds_per_week: int = Field(default=4, ge=1, le=10_000)
    settings: MergeSettings = MergeSettings()
    initial_model_id: Identifier | None = None
    allow_small_quorum: AllowSmallQuorum = False


class FederationList(Schema):
    federations: tuple[Identifier, ...]


class ChangeLimits(Schema):
    """Absent fields keep their value. For a round, ``deadline_seconds`` counts from the request."""

    quorum: PositiveInt | None = None
    deadline_seconds: DeadlineSeconds | None = None
    allow_small_quorum: AllowSmallQuorum = False

    @property
    def subject_suffix(self) -> str:
        """The fields that the request sets, as a segment of ``Route.subjects``."""
        names = (name for name, value in self if value is not None and name != "allow_small_quorum")
        return "/" + ",".join(names)


class ChangeFederation(FederationOptions, ChangeLimits):
    """One transaction applies all fields, or none. Absent fields keep their value."""


class ConfirmMembers(Schema):
    """``lost_round_count`` rounds had uploads that the recovery lost. At least one is always counted."""

    lost_round_count: int = Field(default=1, ge=0, le=10**6)


class ReplaceToken(Schema):
    token_hash: Digest


class CancelRound(Schema):
    reason: Reason = ""


class RejectInput(Schema):
    member: Identifier
    reason: Reason = ""


class Rollback(Schema):
    """``round`` is the current round, which is cancelled. It makes a repeated request harmless."""

    version: NonNegativeInt
    round: PositiveInt
    reason: Reason = ""


class ChangeVersionStatus(Schema):
    status: Literal["approved", "withdrawn"]
    reason: Reason = ""


class Prune(Schema):
    """Delete the inputs of all versions up to and including ``through_version``."""

    through_version: NonNegativeInt


class PruneResult(Schema):
    pruned_through_version: int


class VersionInput(Schema):
    member: Identifier
    digest: Digest
    upload_id: str


class VersionInputs(Schema):
    """``version`` is the version that merged the inputs: the restored one, if a rollback was requested.

    ``inputs`` lists the uploads of ``request``, the carried ones included.
    """

    version: int
    inputs: tuple[VersionInput, ...]
    request: MergeRequest


class ReplayStatus(StoredRecord):
    """``model_digest`` is the recomputed digest, set when the state is ``finished``."""

    replay_id: str
    version: int
    state: Literal["running", "finished", "failed"]
    expected_digest: Digest
    model_digest: Digest | None = None
    progress: MergeProgress | None = None
    error: ErrorDetail | None = None


class AuditEntry(Schema):
    """``sequence`` increases with commit order; it is not contiguous.

    ``actor`` is an operator's name, ``member:NAME``, ``node:NAME`` or ``recovery:NODE``, and ``address`` is
    its host. Both are null in the entries of releases before 0.4.0.
    """

    sequence: int = 0
    time: AwareDatetime
    actor: str | None = None
    address: str | None = None
    action: str
    federation: Identifier | None = None
    details: dict[str, JsonValue] = Field(default_factory=dict)


class AuditLog(Schema):
    entries: tuple[AuditEntry, ...]


class NodeStatus(Schema):
    """``state`` is ``active``, ``unreachable``, ``draining``, ``lost`` or ``removed``.

    ``release`` is that of the node's last start, and null before 0.4.0.
    ``free_bytes`` and ``total_bytes`` are those of the replicas' volume. The ``data_`` fields are those of
    the data directory, if that is on another volume.
    """

    name: str
    url: str
    pid: int | None
    state: str
    release: str | None = None
    zone: str | None = None
    free_bytes: int | None = None
    total_bytes: int | None = None
    data_free_bytes: int | None = Field(default=None, exclude_if=lambda value: value is None)
    data_total_bytes: int | None = Field(default=None, exclude_if=lambda value: value is None)
    certificate_expires_at: AwareDatetime | None = None
    commit_log_error: str | None = Field(default=None, exclude_if=lambda value: not value)
    is_voter_failing: bool = Field(default=False, exclude_if=lambda value: not value)


class ClusterStatus(Schema):
    """``replicas`` is the number of hosts that have a chunk before its receipt."""

    coordinator: str | None
    nodes: tuple[NodeStatus, ...]
    replicas: int = 2
    fault_tolerance: tuple[FaultTolerance, ...] = ()
    public_address: PublicAddress | None = Field(default=None, exclude_if=lambda value: not value)


class StorageSummary(Schema):
    """A chunk is under-replicated on too few reachable hosts or zones, and unavailable on none."""

    object_count: int
    stored_bytes: int
    under_replicated_chunk_count: int
    unavailable_chunk_count: int
    replica_count_by_node: dict[str, int]


class Review(StoredRecord):
    """The ``verdict`` of the members' reports on a model, and the reason if the operator set its status.

    ``change`` is the median relative change of the score from ``reference_version``, and ``total_change``
    that from the best approved version. ``time`` is the last decision's, in Unix seconds.
    ``absolute_change`` is the median difference of the scores, if most of them are fractions.

    With ``is_withdrawal_suspended``, only the limit on consecutive withdrawals prevented one. With
    ``is_refit_rejected``, the classifier that this version refitted for its base is not deployed. Nor is it
    if ``is_refit_compared`` is false: too few reports scored the base both with and without it.
    """

    time: float
    verdict: VersionStatus | None = None
    report_count: int = 0
    reference_version: int | None = None
    change: float = 0.0
    absolute_change: float | None = None
    total_change: float = 0.0
    standard_error: float = 0.0
    operator_status: VersionStatus | None = None
    operator_reason: str | None = None
    is_withdrawal_suspended: bool = False
    is_refit_rejected: bool = False
    is_refit_compared: bool | None = None


class VersionOverview(Schema):
    """A manifest with counts in place of its lists, and the status.

    ``refitted_version`` is the base, if this version's merge refitted its classifier. With ``is_removed``,
    the retention policy has removed its files, and ``get_version`` returns no ranges.

    Only the operator gets ``review``, ``status_time`` and ``status_reason``, which is null if the reports on
    this version set its status. Only the operator's ``unavailable_files`` and ``unavailable_inputs`` list the
    kinds of files, and the members' updates, of which a chunk has no reachable replica.
    """

    version: int
    round: int
    published_at: AwareDatetime
    model_digest: Digest
    restores_version: int | None
    objective: float | None
    unaligned_objective: float | None
    aligned: bool
    input_count: int
    missing_member_count: int
    first_missing_members: tuple[Identifier, ...] = ()
    carried_input_count: int = 0
    refitted_version: int | None = None
    rollback_reason: str | None = None
    status: VersionStatus = "unreviewed"
    status_time: AwareDatetime | None = None
    status_reason: str | None = None
    review: Review | None = None
    is_removed: bool = False
    unavailable_files: tuple[str, ...] = ()
    unavailable_inputs: tuple[str, ...] = ()


class VersionList(Schema):
    versions: tuple[VersionOverview, ...]


class EarlierRejection(RejectedUpload):
    """With ``has_accepted_upload``, ``round`` accepted another upload of the member."""

    round: int
    has_accepted_upload: bool = False


class CancelledRound(Schema):
    """The cancellation discarded the uploads of ``accepted_members``."""

    round: int
    reason: str
    accepted_members: tuple[Identifier, ...]


class CatalogOverview(Schema):
    """``published_class_count`` is the latest version's. Without a catalog, ``last_class_names`` is empty.

    A class is unpublished if it is active, but absent from the latest version or retired in it.
    """

    class_count: int
    published_class_count: int | None
    last_class_names: tuple[str, ...]
    retired_class_count: int = 0
    first_retired_class_names: tuple[str, ...] = ()
    unpublished_class_count: int = 0
    first_unpublished_class_names: tuple[str, ...] = ()


class FederationOverview(Schema):
    """``earlier_rejections`` are those of the previous round and of the last merged one.

    ``missing_members``, ``carried_members``, ``discounts`` and ``withheld_changes`` are those of the last
    merge, and ``cancelled_rounds`` the last five. ``catalog`` is null for a spec without a classifier.
    """

    federation: FederationInfo
    status: RoundStatus
    pruned_through_version: int
    versions: tuple[VersionOverview, ...]
    evaluations: tuple[EvaluationSummary, ...]
    earlier_rejections: tuple[EarlierRejection, ...] = ()
    missing_members: tuple[Identifier, ...] = ()
    carried_members: tuple[Identifier, ...] = ()
    discounts: tuple[Discount, ...] = ()
    withheld_changes: tuple[WithheldChange, ...] = ()
    cancelled_rounds: tuple[CancelledRound, ...] = ()
    catalog: CatalogOverview | None = None
    best_version: int | None = None
    is_spec_unavailable: bool = False
    is_best_refitted: bool = False


class Overview(Schema):
    """``time`` is the cluster clock, against which deadlines are measured."""

    time: AwareDatetime
    cluster: ClusterStatus
    storage: StorageSummary
    federations: tuple[FederationOverview, ...]
