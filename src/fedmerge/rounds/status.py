"""The views of a federation that the API returns, as pure functions of its records."""

from collections.abc import Sequence
from datetime import UTC, datetime

from fedmerge.formats.manifest import Manifest
from fedmerge.protocol.messages import (
    ErrorDetail,
    FederationInfo,
    RejectedUpload,
    RoundState,
    RoundStatus,
)
from fedmerge.protocol.operator_messages import VersionOverview
from fedmerge.rounds import lifecycle
from fedmerge.rounds.records import Federation, MergeActivity, Participation

_LISTED_MEMBER_COUNT = 3


def describe_federation(federation: Federation) -> FederationInfo:
    fields = {field: getattr(federation, field) for field in FederationInfo.model_fields}
    return FederationInfo.model_validate(fields | {"name": federation.public_name})


def describe_version(manifest: Manifest, rollback_reason: str | None) -> VersionOverview:
    return VersionOverview(
        **manifest.model_dump(include=set(VersionOverview.model_fields)),
        input_count=len(manifest.inputs),
        missing_member_count=len(manifest.missing_members),
        first_missing_members=manifest.missing_members[:_LISTED_MEMBER_COUNT],
        carried_input_count=len(manifest.carried_inputs),
        refitted_version=manifest.base_version if manifest.refitted_classifier_digest else None,
        rollback_reason=rollback_reason,
    )


def add_status_reasons(versions: Sequence[VersionOverview]) -> tuple[VersionOverview, ...]:
    """Give each version the time and the reason of the decision that set its present status."""
    rollbacks = [item for item in versions if item.restores_version is not None]
    decisions = (_find_decision(version, rollbacks) for version in versions)
    return tuple(
        version.model_copy(update={"status_time": time, "status_reason": reason})
        for version, (time, reason) in zip(versions, decisions, strict=True)
    )


def _find_decision(
    version: VersionOverview, rollbacks: Sequence[VersionOverview]
) -> tuple[datetime | None, str | None]:
    """A rollback withdraws any number of versions in one transaction, so it rewrites no review."""
    review = version.review
    if review and review.operator_reason is None and review.verdict == version.status:
        return _convert_time(review.time), None
    review_time = _convert_time(review.time if review else None)
    is_undone = version.status == "withdrawn" and not (review and review.operator_status == "withdrawn")
    for rollback in rollbacks:
        is_later = review_time is None or rollback.published_at >= review_time
        if is_undone and is_later and (rollback.restores_version or 0) < version.version < rollback.version:
            return rollback.published_at, f"Undone by version {rollback.version}. {rollback.rollback_reason}"
        # The operator's rollback approves the restored model in the same transaction.
        if version.status == "approved" and rollback.published_at == review_time:
            return review_time, f"Restored as version {rollback.version}. {rollback.rollback_reason}"
    if review and review.operator_reason is not None and review.operator_status in (None, version.status):
        return _convert_time(review.time), f"Status set by the operator. {review.operator_reason}".strip()
    return None, None


def describe_round(
    federation: Federation,
    participations: Sequence[Participation],
    activity: MergeActivity | None,
    now: float,
    viewer: str | None,
) -> RoundStatus:
    """Describe the current round to the member ``viewer``, or to the operator if it is None."""
    current = federation.round
    accepted = tuple(entry.member for entry in participations if entry.accepted)
    activity = activity or MergeActivity()
    state: RoundState
    state, not_before, delay_reason = "open", 0.0, None
    if current.is_scheduled:
        state, not_before = "scheduled", lifecycle.get_earliest_open_time(federation)
    elif current.seal_id is not None:
        state, not_before = "sealed", lifecycle.get_earliest_publication_time(federation)
        delay_reason = activity.error
        if (
            delay_reason is not None and viewer is not None
        ):  # The message can describe another member's input.
            delay_reason = ErrorDetail(code=delay_reason.code, message="The merge cannot finish yet.")
    elif len(accepted) < current.quorum:
        message = f"The quorum is {current.quorum}."
        if lifecycle.is_past_deadline(current, now):
            state = "delayed"
            message = (
                f"The deadline has passed with {len(accepted)} accepted uploads; "
                f"the quorum is {current.quorum}."
            )
        if is_unreachable := len({*current.members, *accepted}) < current.quorum:
            message += " Too few members remain in the round: lower its quorum or cancel it."
        if is_unreachable or state == "delayed":
            delay_reason = ErrorDetail(code="below_quorum", message=message)
    if not_before > now:
        message = f"The limit of {federation.max_rounds_per_week} rounds per week is reached."
        delay_reason = ErrorDetail(code="weekly_limit", message=message)
    members = federation.members if current.is_scheduled else current.members
    return RoundStatus(
        federation=federation.public_name,
        round=current.number,
        state=state,
        quorum=federation.quorum if current.is_scheduled else current.quorum,
        opened_at=_convert_time(current.opened_at),
        deadline=_convert_time(current.deadline),
        not_before=_convert_time(not_before if not_before > now else None),
        delay_reason=delay_reason,
        accepted_members=accepted,
        missing_members=lifecycle.list_missing_members(members, participations),
        rejected_uploads=tuple(
            RejectedUpload(
                member=entry.member,
                code=rejection.code,
                message=rejection.message if is_visible else None,
                had_receipt=bool(rejection.digests) if is_visible else None,
            )
            for entry in participations
            for is_visible in [federation.is_visible_to(viewer, entry.member, current.number)]
            for rejection in entry.rejections
        ),
        previously_missing_members=federation.previously_missing_members,
        latest_version=federation.latest_version.number if federation.latest_version else None,
        latest_manifest_digest=federation.latest_version.manifest_digest
        if federation.latest_version
        else None,
        merge_progress=activity.progress,
        discounts=federation.list_discounts(viewer),
    )


def _convert_time(time: float | None) -> datetime | None:
    return None if time is None else datetime.fromtimestamp(time, UTC)
