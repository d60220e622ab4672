"""The round state machine, as pure functions of (state, event, time).

    scheduled -> open -> sealed -> published
                   ^--------'  an input was rejected, which broke the quorum

Cancellation ends a round in any state. Publication and cancellation schedule the next round. A cancelled
round that accepted no upload does not count toward the weekly limit.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from datetime import UTC, datetime

from fedmerge.errors import ConflictError, InvalidInputError, UploadRejectedError
from fedmerge.formats.manifest import Manifest, ManifestRejection
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION
from fedmerge.protocol.messages import MAX_BASE_AGE_SECONDS
from fedmerge.protocol.operator_messages import MAX_MEMBER_COUNT
from fedmerge.rounds.member_roster import NameReuse
from fedmerge.rounds.records import Federation, Participation, Round
from fedmerge.rounds.version_state import VersionSummary
from fedmerge.system import MAX_CLOCK_SKEW_SECONDS

# Two events can be timed by different clocks. The margin keeps them 7 real days apart in the worst case.
LIMIT_WINDOW_SECONDS = 7 * 86400 + MAX_CLOCK_SKEW_SECONDS


def get_earliest_time(event_times: Sequence[float], limit: int) -> float:
    """Return the first time at which one more event keeps every window at ``limit`` events or fewer."""
    return event_times[-limit] + LIMIT_WINDOW_SECONDS if len(event_times) >= limit else 0.0


def get_earliest_open_time(federation: Federation) -> float:
    return get_earliest_time(federation.open_times, federation.max_rounds_per_week)


def get_earliest_publication_time(federation: Federation) -> float:
    return get_earliest_time(federation.publication_times, federation.max_rounds_per_week)


def _record_event(event_times: Sequence[float], now: float) -> tuple[float, ...]:
    horizon = now - LIMIT_WINDOW_SECONDS - MAX_CLOCK_SKEW_SECONDS
    return (*(time for time in event_times if time > horizon), max([now, *event_times[-1:]]))


def _replace_round(federation: Federation, **changes: object) -> Federation:
    return federation.model_copy(update={"round": federation.round.model_copy(update=changes)})


def validate_membership(members: Sequence[str], quorum: int) -> None:
    for name, count in Counter(members).items():
        if count > 1:
            raise InvalidInputError("duplicate_member", f"Member {name!r} is listed {count} times.")
    if len(members) > MAX_MEMBER_COUNT:
        raise InvalidInputError("too_many_members", f"A federation has at most {MAX_MEMBER_COUNT} members.")
    if quorum > len(members):
        raise InvalidInputError(
            "invalid_quorum", f"The quorum ({quorum}) must not exceed the member count ({len(members)})."
        )


def open_round_if_allowed(federation: Federation, now: float) -> Federation:
    if not federation.round.is_scheduled or now < get_earliest_open_time(federation):
        return federation
    opened = _replace_round(
        federation,
        members=federation.members,
        quorum=federation.quorum,
        opened_at=now,
        deadline=now + federation.deadline_seconds,
    )
    return opened.model_copy(update={"open_times": _record_event(federation.open_times, now)})


def schedule_next_round(federation: Federation, now: float) -> Federation:
    scheduled = federation.model_copy(update={"round": Round(number=federation.round.number + 1)})
    return open_round_if_allowed(scheduled, now)


def end_round(federation: Federation, last_acceptance_time: float | None, now: float) -> Federation:
    """Count the round toward the weekly limit from its last accepted upload, or without one not at all."""
    if not federation.round.is_scheduled:
        times = federation.open_times[:-1]
        if last_acceptance_time is not None:
            times += (max([last_acceptance_time, *federation.open_times[-1:]]),)
        federation = federation.model_copy(update={"open_times": times})
    return schedule_next_round(federation, now)


def restart_deadline(federation: Federation, now: float) -> Federation:
    """Give the members of an open round their whole training time again."""
    if federation.round.deadline is None:
        return federation
    return _replace_round(
        federation, deadline=max(federation.round.deadline, now + federation.deadline_seconds)
    )


def is_past_deadline(current: Round, now: float) -> bool:
    return current.deadline is not None and now >= current.deadline


def is_ready_to_seal(current: Round, participations: Collection[Participation], now: float) -> bool:
    if not current.is_open or sum(entry.accepted is not None for entry in participations) < current.quorum:
        return False
    return is_past_deadline(current, now) or not list_missing_members(current.members, participations)


def reuse_name(federation: Federation, member: str) -> Federation:
    """Record that the name ``member`` has a new holder, from the next round that opens."""
    current = federation.round
    reuse = NameReuse(
        generation=federation.token_generation, first_round=current.number + (not current.is_scheduled)
    )
    return federation.model_copy(update={"reused_names": federation.reused_names | {member: reuse}})


def remove_member(federation: Federation, member: str) -> Federation:
    """Remove ``member`` from the federation, and stop awaiting it in the current round."""

    def exclude_member(names: Sequence[str]) -> tuple[str, ...]:
        return tuple(name for name in names if name != member)

    return _replace_round(federation, members=exclude_member(federation.round.members)).model_copy(
        update={
            "members": exclude_member(federation.members),
            "previously_missing_members": exclude_member(federation.previously_missing_members),
        }
    )


def _list_eligible_members(federation: Federation) -> tuple[str, ...]:
    """A reused name cannot join the current round, which has its predecessor's records."""
    return tuple(
        name for name in federation.members if federation.is_own_round(name, federation.round.number)
    )


def make_quorum_reachable(federation: Federation, removed_upload_count: int) -> Federation:
    """Admit the added members to the open round, then lower its quorum as far as the federation's allows.

    ``removed_upload_count`` accepted uploads are of members that have left the round.
    """
    current, members = federation.round, _list_eligible_members(federation)
    participant_count = len(members) + removed_upload_count
    if participant_count < min(federation.quorum, current.quorum):
        raise ConflictError(
            "invalid_quorum",
            f"Round {current.number} would have {participant_count} members for its quorum of "
            f"{current.quorum}, because a member with a reused name joins the next round. Lower the round's "
            "quorum or cancel the round first. To revoke access now, rotate the member's token.",
        )
    return _replace_round(federation, members=members, quorum=min(current.quorum, participant_count))


def seal_round(federation: Federation, seal_id: str, input_count: int) -> Federation:
    assert input_count >= federation.round.quorum
    return _replace_round(federation, seal_id=seal_id, sealed_input_count=input_count, request_digest=None)


def attach_request(federation: Federation, request_digest: str) -> Federation:
    assert federation.round.seal_id is not None and federation.round.request_digest is None
    return _replace_round(federation, request_digest=request_digest)


def replace_seal(
    federation: Federation, new_seal_id: str, excluded_digests: Iterable[str] = ()
) -> Federation:
    """Seal the same uploads again, for a new merge request that omits ``excluded_digests`` too."""
    sealed = seal_round(federation, new_seal_id, federation.round.sealed_input_count)
    return _replace_round(sealed, excluded_digests=(*federation.round.excluded_digests, *excluded_digests))


def remove_input(federation: Federation, new_seal_id: str) -> Federation:
    """Reject one accepted upload. A sealed round gets a new seal, or reopens if it loses its quorum."""
    remaining_count = federation.round.sealed_input_count - 1
    if federation.round.seal_id is not None and remaining_count >= federation.round.quorum:
        changed = seal_round(federation, new_seal_id, remaining_count)
    else:
        changed = _replace_round(federation, seal_id=None, sealed_input_count=0, request_digest=None)
    changed = _replace_round(changed, excluded_digests=())  # The rejected upload may have been the cause.
    if changed.round.is_open and len(changed.round.members) < changed.round.quorum:
        # The quorum relied on the upload of a removed member, so the added members join.
        changed = _replace_round(changed, members=_list_eligible_members(changed))
    return changed.model_copy(update={"rejection_count": federation.rejection_count + 1})


def has_resolved_uploads(earlier: Federation, later: Federation) -> bool:
    """Whether an accepted upload can have been published or rejected between the two states."""
    return (later.round.number, later.rejection_count) != (earlier.round.number, earlier.rejection_count)


def list_missing_members(
    members: Collection[str], participations: Collection[Participation]
) -> tuple[str, ...]:
    return tuple(sorted(set(members) - {entry.member for entry in participations if entry.accepted}))


def _get_successor_number(federation: Federation) -> int:
    return federation.latest_version.number + 1 if federation.latest_version else 1


def is_recovering(federation: Federation) -> bool:
    """Whether no version has followed a loss of metadata yet."""
    return federation.is_lost_version(_get_successor_number(federation))


def skip_versions(federation: Federation, next_number: int) -> Federation:
    """Give the next version at least ``next_number``, and declare the numbers before it lost."""
    start, ranges = _get_successor_number(federation), dict(federation.lost_version_ranges)
    ranges[start] = max(next_number, ranges.get(start, start + 1))
    return federation.model_copy(update={"lost_version_ranges": tuple(ranges.items())})


def create_manifest(federation: Federation, model_digest: str, now: float, **fields: object) -> Manifest:
    """Create the manifest that follows the latest version. ``fields`` replace the defaults."""
    latest = federation.latest_version
    successor = _get_successor_number(federation)
    number = dict(federation.lost_version_ranges).get(successor, successor)
    new_fields = (
        "base_weight",
        "carried_inputs",
        "input_scale",
        "mean_step_digest",
        "model_change_digest",
        "refitted_classifier_digest",
        "noise_variance",
        "withheld_code",
    )
    has_new_fields = any(map(fields.get, new_fields)) or number != successor
    defaults = {
        "format_version": 2 if has_new_fields else latest.manifest_format_version if latest else 1,
        "federation": federation.public_name,
        "version": number,
        "first_lost_version": successor if number != successor else None,
        "round": federation.round.number,
        "published_at": datetime.fromtimestamp(now, UTC),
        "model_digest": model_digest,
        "spec_digest": federation.spec_digest,
        "parent_digest": latest.manifest_digest if latest else None,
        "settings": federation.settings,
        "algorithm_version": NEWEST_ALGORITHM_VERSION,
    }
    return Manifest.model_validate(defaults | fields)


def describe_participation(
    federation: Federation, participations: Collection[Participation]
) -> dict[str, object]:
    """Return the manifest fields that the seal fixes, other than those of the merge request."""
    entries = sorted(participations, key=lambda entry: entry.member)
    return {
        "quorum": federation.round.quorum,
        "missing_members": list_missing_members(federation.round.members, entries),
        "rejected_uploads": [
            ManifestRejection(member=entry.member, code=rejection.code)
            for entry in entries
            for rejection in entry.rejections
        ],
    }


def collect_rejected_digests(
    participations: Collection[Participation],
) -> dict[str, dict[str, tuple[str, ...]]]:
    """Return ``Version.rejected_digests``. A rejection that an earlier release recorded has no entry."""
    return {
        entry.member: {item.code: item.digests for item in entry.rejections if item.digests is not None}
        for entry in participations
        if entry.rejections
    }


def append_version(federation: Federation, manifest: Manifest) -> Federation:
    latest = VersionSummary(
        number=manifest.version,
        model_digest=manifest.model_digest,
        manifest_digest=manifest.digest,
        manifest_format_version=manifest.format_version,
    )
    return federation.model_copy(update={"latest_version": latest})


def publish_round(
    federation: Federation, manifest: Manifest, last_acceptance_time: float, now: float
) -> Federation:
    """Publish the sealed round. The caller waits for ``get_earliest_publication_time``."""
    assert federation.round.seal_id is not None and len(manifest.inputs) >= federation.round.quorum
    assert now >= get_earliest_publication_time(federation)
    published = append_version(federation, manifest).model_copy(
        update={
            "publication_times": _record_event(federation.publication_times, now),
            "last_published_round": federation.round.number,
            "previously_missing_members": manifest.missing_members,
        }
    )
    return end_round(published, last_acceptance_time, now)


def count_lost_publication(federation: Federation, now: float) -> Federation:
    """Count a publication that may have happened by ``now``, unless the weekly limit has prevented it."""
    if now < get_earliest_publication_time(federation):
        return federation
    publication_times = _record_event(federation.publication_times, now)
    return federation.model_copy(update={"publication_times": publication_times})


def restore_version(
    federation: Federation, manifest: Manifest, oldest_base_version: int | None = None
) -> Federation:
    """Append a rollback. It merges no update, so the weekly publication limit does not apply.

    It invalidates all earlier bases. A recovery that republishes the latest model has undone no known merge,
    so it passes ``oldest_base_version``, and invalidates only the bases before that.
    """
    assert federation.latest_version is not None
    if oldest_base_version is None or manifest.model_digest != federation.latest_version.model_digest:
        oldest_base_version = manifest.version
    oldest_base_version = max(oldest_base_version, federation.oldest_base_version)
    return append_version(federation, manifest).model_copy(
        update={"oldest_base_version": min(oldest_base_version, manifest.version), "discounts": ()}
    )


def _list_merged_versions(federation: Federation) -> list[int]:
    return [n for n in federation.list_version_numbers() if n and n not in federation.rollback_origins]


def count_merges(federation: Federation, base_version: int, last_version: int) -> int:
    """Return the number of merges after ``base_version``, up to and including ``last_version``."""
    return sum(base_version < number <= last_version for number in _list_merged_versions(federation))


def check_current_round(federation: Federation, number: int) -> None:
    if number != federation.round.number:
        raise ConflictError(
            "round_not_current",
            f"Round {number} is not the current round, which is {federation.round.number}.",
        )


def check_round_open(federation: Federation) -> None:
    current = federation.round
    if current.is_scheduled:
        opening = datetime.fromtimestamp(get_earliest_open_time(federation), UTC)
        raise ConflictError(
            "round_not_open",
            f"Round {current.number} is scheduled: the limit of {federation.max_rounds_per_week} rounds per "
            f"week lets it open at {opening:%Y-%m-%d %H:%M} UTC.",
        )
    if not current.is_open:
        raise ConflictError(
            "round_not_open", f"Round {current.number} is sealed. The next round follows its publication."
        )


def change_round(
    federation: Federation, quorum: int | None, deadline_seconds: float | None, now: float
) -> Federation:
    check_round_open(federation)
    current = federation.round
    if quorum is not None:
        validate_membership(current.members, quorum)
    deadline = current.deadline if deadline_seconds is None else now + deadline_seconds
    return _replace_round(federation, quorum=quorum or current.quorum, deadline=deadline)


def check_base_version(
    federation: Federation, base_version: int, now: float, is_omitted: bool = False
) -> None:
    """Accept the previous version, and any that was the latest within a week, but none before a rollback.

    An omitted base counts as 0 but can be any version, so it does not get the week. A recovery's version
    is no merge, so it makes no base older.
    """
    latest = federation.latest_version.number if federation.latest_version else 0
    recent_count = sum(time >= now - MAX_BASE_AGE_SECONDS for time in federation.publication_times)
    max_age = 1 if is_omitted else max(recent_count, 1)
    oldest = max([*_list_merged_versions(federation)[:-max_age], federation.oldest_base_version])
    if base_version > latest:
        raise UploadRejectedError(
            "unknown_base_version", f"base_version {base_version} does not exist; the latest is {latest}."
        )
    if base_version < oldest:
        hint = " An update created without base_version has base_version 0." if base_version == 0 else ""
        if federation.get_version_status(base_version) == "withdrawn":
            hint = f" Version {base_version} was withdrawn."
        raise UploadRejectedError(
            "base_version_too_old",
            f"base_version {base_version} is older than {oldest}, the oldest that is accepted. "
            f"Download version {latest} and train from it.{hint}",
        )
