"""Says which versions a retention policy keeps. A higher limit never keeps fewer."""

from contextlib import suppress
from functools import partial
from itertools import pairwise

from fedmerge.rounds import merge_requests, uploads
from fedmerge.rounds.history.reader import PageLostError
from fedmerge.rounds.records import Federation
from fedmerge.rounds.repository import Repository
from fedmerge.rounds.retention import Retention, list_base_versions
from fedmerge.rounds.review.refits import find_refitting_version
from fedmerge.rounds.versions import read_version

_KEPT_APPROVAL_COUNT = 2  # The withdrawal of the deployed version deploys the previous one.
_KEPT_FORMER_BEST_COUNT = 2


def list_merges(federation: Federation) -> list[int]:
    return [n for n in federation.list_version_numbers() if n and federation.get_origin(n) == n]


def list_deployable_origins(federation: Federation) -> set[int]:
    """Return the deployed model, and the bounded set of models that a withdrawal can deploy instead."""
    approved = dict.fromkeys(map(federation.get_origin, reversed(federation.list_approved_numbers())))
    origins = {*[*approved, 0][:_KEPT_APPROVAL_COUNT]}
    if (best := federation.get_best_number()) is not None:
        origins.add(federation.get_origin(best))
    # A model that won with a refitted classifier yields to its predecessor if that classifier is withdrawn.
    best_origins = [*dict.fromkeys(reversed(federation.list_best_origins()))][: _KEPT_FORMER_BEST_COUNT + 1]
    for origin, predecessor in pairwise(best_origins):
        if origin not in federation.best_refit_versions or predecessor is None:
            break
        origins.add(predecessor)
    return origins | _select_unconfirmed_origins(federation).keys()


def keep_deployable_origins(federation: Federation) -> Federation:
    """Call this before a restore removes the approvals, so that the operator can repeat them."""
    latest = federation.latest_version.number if federation.latest_version else 0
    approved = (
        n for n in list_deployable_origins(federation) if federation.get_version_status(n) == "approved"
    )
    origins = _select_unconfirmed_origins(federation) | dict.fromkeys(approved, latest)
    return federation.model_copy(update={"unconfirmed_origins": origins})


def keep_origin(federation: Federation, origin: int) -> Federation:
    """Exempt a model from retention, like one whose approval a restore has removed."""
    latest = federation.latest_version.number if federation.latest_version else 0
    origins = federation.unconfirmed_origins | {origin: latest}
    return federation.model_copy(update={"unconfirmed_origins": origins})


def _select_unconfirmed_origins(federation: Federation) -> dict[int, int]:
    """Such an origin stays until it is withdrawn, or enough models from after its restore are approved."""
    approved = [origin for origin, status in federation.version_statuses.items() if status == "approved"]
    return {
        origin: latest
        for origin, latest in federation.unconfirmed_origins.items()
        if federation.get_version_status(origin) != "withdrawn"
        and sum(number > latest for number in approved) < _KEPT_APPROVAL_COUNT
    }


async def find_kept_versions(
    repository: Repository, federation: Federation, retention: Retention
) -> set[int]:
    """Return the recent versions, and those that members, a withdrawal, the round or a replay needs.

    The result can include versions that are already removed.
    """
    name, numbers = federation.name, federation.list_version_numbers()
    if len(kept := set(retention.list_recent_versions(federation))) == len(numbers):
        return kept
    origins = list_deployable_origins(federation).intersection(numbers)
    kept.update(number for number in numbers if federation.get_origin(number) in origins)
    for origin in origins:
        if federation.get_version_status(origin) == "approved" or origin in federation.unconfirmed_origins:
            source = await find_refitting_version(partial(read_version, repository), federation, origin)
            kept.add(source or origin)
    for participation in await repository.list_participations(name, federation.round.number):
        for reference in filter(None, (*participation.pending, participation.accepted)):
            kept.add((await uploads.read_upload(repository, name, reference.upload_id)).base_version)
    # A member needs the base of its update to compare that with the latest version.
    for number in list_merges(federation)[-retention.get_replayable_merge_count() :]:
        kept.add(number)
        with suppress(PageLostError):  # The merge has lost its replay with its request.
            request = await merge_requests.read_version_request(repository, federation, number)
            kept.update(list_base_versions(request))
    return kept
