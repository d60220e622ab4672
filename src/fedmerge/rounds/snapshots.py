"""The state of a federation that each node keeps outside the metadata store, for a recovery."""

import asyncio

from fedmerge.formats.schema import Schema
from fedmerge.protocol.catalog_messages import Catalog
from fedmerge.protocol.messages import VersionStatus
from fedmerge.protocol.operator_messages import Review
from fedmerge.rounds.catalog import describe_catalog
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation, TokenTable
from fedmerge.rounds.repository import Repository


class FederationSnapshot(Schema):
    """``tokens`` has the generation of ``federation``. ``statuses`` and ``reviews`` are by origin.

    They and the fields after them include lost versions, which a later backup brings back.
    """

    federation: Federation
    tokens: TokenTable
    catalog: Catalog
    statuses: dict[int, VersionStatus]
    reviews: dict[int, Review]
    pruned_through_version: int
    best_origins: tuple[int | None, ...]

    @property
    def withdrawn_origins(self) -> frozenset[int]:
        return frozenset(origin for origin, status in self.statuses.items() if status == "withdrawn")


def get_membership_position(federation: Federation) -> tuple[int, int]:
    """Return a key that increases with each change of the members or tokens, and with each recovery."""
    return federation.get_epoch(), federation.token_generation


def get_position(federation: Federation) -> tuple[int, int, int]:
    """Return a key that increases with every change."""
    return *get_membership_position(federation), federation.change_count


async def read_snapshot(
    repository: Repository, federation: Federation | None, previous: FederationSnapshot | None
) -> FederationSnapshot | None:
    """Return the state of ``federation`` or a later one, or None if the federation was deleted since."""
    if previous is not None and previous.federation == federation:
        return previous
    while federation is not None:
        keys, is_lost = FederationKeys(federation.name), federation.is_lost_version
        tokens, catalog, reviews = await asyncio.gather(
            repository.read_record(keys.tokens),
            _read_catalog(repository, federation, previous),
            repository.list_records(keys.review_prefix, Review),
        )
        if catalog is not None and tokens is not None and tokens.generation == federation.token_generation:
            old_statuses, old_reviews = (previous.statuses, previous.reviews) if previous else ({}, {})
            lost_statuses = {origin: status for origin, status in old_statuses.items() if is_lost(origin)}
            lost_reviews = {origin: review for origin, review in old_reviews.items() if is_lost(origin)}
            return FederationSnapshot(
                federation=federation,
                tokens=tokens,
                catalog=catalog,
                statuses=lost_statuses | federation.version_statuses,
                reviews=lost_reviews | {int(origin): review for origin, review in reviews.items()},
                pruned_through_version=_get_pruned_number(federation, previous),
                best_origins=_list_best_origins(federation, previous),
            )
        federation = await repository.find_federation(federation.name)
    return None


def _get_pruned_number(federation: Federation, previous: FederationSnapshot | None) -> int:
    """Keep a prune of lost versions, unless a restore has undone it for the surviving ones."""
    number, earlier = federation.pruned_through_version, previous.pruned_through_version if previous else 0
    is_undone = any(number < n <= earlier for n in federation.list_version_numbers())
    return number if is_undone else max(number, earlier)


def _list_best_origins(federation: Federation, previous: FederationSnapshot | None) -> tuple[int | None, ...]:
    """Keep the lost origins, unless a restore has undone a change among the surviving ones."""
    current, earlier = federation.list_best_origins(), previous.best_origins if previous else ()
    kept = tuple(
        origin
        for origin in earlier
        if origin is None or not federation.is_lost_version(federation.get_required_version(origin))
    )
    return earlier + current[len(kept) :] if current[: len(kept)] == kept else current


async def _read_catalog(
    repository: Repository, federation: Federation, previous: FederationSnapshot | None
) -> Catalog | None:
    if previous is not None and previous.catalog.spec_digest == federation.spec_digest:
        return previous.catalog
    spec = await repository.read_record(FederationKeys(federation.name).get_spec_key(federation.spec_digest))
    return None if spec is None else describe_catalog(spec)
