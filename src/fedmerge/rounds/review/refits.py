"""Finds the version that holds a model's refitted classifier."""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from itertools import pairwise

from fedmerge.protocol.operator_messages import Review
from fedmerge.rounds.history.reader import PageLostError
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation, Version
from fedmerge.rounds.repository import Reader

ReadVersion = Callable[[str, int], Awaitable[Version]]
"""Takes a federation's name and a version number."""


async def read_review(reader: Reader, name: str, origin: int) -> Review | None:
    """A lost review counts as absent, so that it blocks no later decision."""
    with suppress(PageLostError):
        return await reader.read_version_record(name, origin, FederationKeys(name).get_review_key(origin))
    return None


async def find_refitting_version(
    read_version: ReadVersion, federation: Federation, number: int
) -> int | None:
    """Return the newest version that is not withdrawn and has a refitted classifier for ``number``'s model.

    A merge's base is its predecessor, and a rollback can make one model the base of several merges.
    """
    origin = federation.get_origin(number)
    for successor, base in pairwise(reversed(federation.list_version_numbers())):
        if federation.get_origin(base) == origin and federation.get_version_status(successor) != "withdrawn":
            version = await read_version(federation.name, successor)
            is_stored = not federation.removed_versions.is_removed(successor)
            if is_stored and version.manifest.refitted_classifier_digest is not None:
                return successor
    return None


def approves_refit(review: Review) -> bool:
    """Whether the reports in ``review`` accepted the classifier that the reviewed version refitted."""
    if review.is_refit_compared is None:  # The operator's decision, or a review of an earlier release.
        return review.verdict is not None and not review.is_refit_rejected
    return review.is_refit_compared and not review.is_refit_rejected


def is_refit_required(federation: Federation, source: int) -> bool:
    """Whether a model has won only with the classifier that version ``source`` refitted."""
    return source in (federation.initial_refit_version, *federation.best_refit_versions.values())


async def is_refit_approved(reader: Reader, federation: Federation, source: int | None) -> bool:
    """Whether reports have approved the classifier that version ``source`` refitted."""
    if source is None:
        return False
    if is_refit_required(federation, source):  # Even if its review is lost.
        return True
    review = await read_review(reader, federation.name, source)
    return review is not None and approves_refit(review)


async def find_deployed_refit(
    reader: Reader, read_version: ReadVersion, federation: Federation, number: int | None
) -> int | None:
    """Return the refitting version of ``number``, if reports have approved its classifier."""
    source = None if number is None else await find_refitting_version(read_version, federation, number)
    return source if await is_refit_approved(reader, federation, source) else None
