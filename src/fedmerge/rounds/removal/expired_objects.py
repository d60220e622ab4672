"""Divides the inputs and the versions' files into those that the retention policies keep, and the others."""

import asyncio
from contextlib import suppress
from typing import NamedTuple

from async_lru import alru_cache

from fedmerge.rounds.history.reader import PageLostError
from fedmerge.rounds.merge_requests import read_version_request
from fedmerge.rounds.records import Federation
from fedmerge.rounds.removal.kept_versions import find_kept_versions, list_merges
from fedmerge.rounds.repository import Repository
from fedmerge.rounds.required_objects import find_required_objects
from fedmerge.rounds.retention import Retention, get_retention_key


class ObjectSets(NamedTuple):
    kept_ids: set[str]
    expired_ids: set[str]


class ExpiredObjectFinder:
    def __init__(self, repository: Repository) -> None:
        self._repository = repository
        self._get_input_ids = alru_cache(None)(self._read_input_ids)
        self._results: dict[str, tuple[Federation, Retention, ObjectSets]] = {}

    async def find_objects(self) -> ObjectSets:
        """Return the objects of each federation that has or had a policy."""
        names, result = await self._repository.list_federation_names(), ObjectSets(set(), set())
        for kept_ids, expired_ids in await asyncio.gather(*map(self._find_federation_objects, names)):
            result.kept_ids.update(kept_ids)
            result.expired_ids.update(expired_ids)
        return result

    def find_federation_name(self, expired_id: str) -> str | None:
        """Return the federation of an object that the last ``find_objects`` has listed as expired."""
        return next(
            (name for name, (_, _, sets) in self._results.items() if expired_id in sets.expired_ids), None
        )

    async def _find_federation_objects(self, name: str) -> ObjectSets:
        federation = await self._repository.find_federation(name)
        retention = await self._repository.read_record(get_retention_key(name))
        if federation is None or retention is None:
            return ObjectSets(set(), set())
        if (cached := self._results.get(name)) is None or cached[:2] != (federation, retention):
            cached = federation, retention, await self._divide_objects(federation, retention)
            self._results[name] = cached
        return cached[2]

    async def _divide_objects(self, federation: Federation, retention: Retention) -> ObjectSets:
        name, kept_ids, all_ids = federation.name, set[str](), set[str]()
        merges = [n for n in list_merges(federation) if n > federation.pruned_through_version]
        kept_merges = set(merges if retention.keep_inputs == "all" else merges[-retention.keep_inputs :])
        for number in merges:
            with suppress(PageLostError):  # The inputs of a lost request stay where they are.
                (kept_ids if number in kept_merges else all_ids).update(
                    await self._get_input_ids(name, number)
                )
        required = await find_required_objects(self._repository, name)
        kept_versions = await find_kept_versions(self._repository, federation, retention)
        # A version that was published after the read of ``federation`` is recent.
        latest = max(federation.list_version_numbers(), default=-1)
        kept_versions.update(number for number in required.files if number > latest)
        kept_ids |= required.list_file_ids(kept_versions) | required.configuration_ids
        return ObjectSets(kept_ids, (all_ids | required.list_file_ids()) - kept_ids)

    async def _read_input_ids(self, name: str, number: int) -> tuple[str, ...]:
        federation = await self._repository.read_federation(name)
        request = await read_version_request(self._repository, federation, number)
        return tuple(item.upload_id for item in request.inputs if item.upload_id)
