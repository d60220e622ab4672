"""Reads, caches and writes specs in the forms of ``rounds.specs``."""

import asyncio
import json
import logging
from bisect import bisect_right
from collections.abc import Sequence
from functools import partial
from itertools import accumulate

from fedmerge.errors import IntegrityError, NotFoundError, UnavailableError
from fedmerge.formats.spec import ModelSpec
from fedmerge.membership.features import is_upgraded
from fedmerge.membership.view import Membership
from fedmerge.metadata.store import MAX_TRANSACTION_BYTES, KeyUnchanged, MetadataStore, Put
from fedmerge.rounds.keys import FederationKeys, get_deletion_key
from fedmerge.rounds.records import Federation
from fedmerge.rounds.repository import Repository, Transaction
from fedmerge.rounds.specs import (
    AddedNames,
    CatalogBase,
    SpecDifference,
    SpecRecord,
    get_added_names_key,
    get_added_names_prefix,
    get_catalog_base_key,
    get_spec_record_key,
)
from fedmerge.storage.cache import SizeBoundedCache
from fedmerge.storage.object_index import build_commit, build_deletion
from fedmerge.storage.service import StorageService
from fedmerge.storage.version_files import set_object_owner

logger = logging.getLogger(__name__)

MAX_INLINE_SPEC_BYTES = 2**20
_MAX_ADDED_NAMES_BYTES = MAX_TRANSACTION_BYTES * 3 // 4  # Of one record, before compression.
_UNREACHABLE_REVISION = 2**62  # A guard with it makes a transaction start again.
_CACHE_BYTES = 256 * 2**20
_CACHE_LIFETIME_SECONDS = 30 * 86400
_MIN_CACHED_SPEC_COUNT = 4
_MAX_CACHED_SPEC_COUNT = 16
_MEMORY_BYTES_PER_CONTENT_BYTE = 8


def _estimate_cache_bytes(spec: ModelSpec) -> int:
    size = _MEMORY_BYTES_PER_CONTENT_BYTE * len(spec.content)
    return min(max(size, _CACHE_BYTES // _MAX_CACHED_SPEC_COUNT), _CACHE_BYTES // _MIN_CACHED_SPEC_COUNT)


class SpecStore:
    """All methods take a federation's internal name."""

    def __init__(self, repository: Repository, storage: StorageService, membership: Membership) -> None:
        self._repository = repository
        self._storage = storage
        self._membership = membership
        self._cache = SizeBoundedCache[tuple[str, str], ModelSpec](
            _CACHE_BYTES, _CACHE_LIFETIME_SECONDS, _estimate_cache_bytes
        )

    async def get_spec(self, name: str, digest: str) -> ModelSpec:
        async def load_spec() -> tuple[ModelSpec, bool]:
            return await self._read_spec(name, digest), True

        return await self._cache.get_or_load((name, digest), load_spec)

    async def put_spec(
        self, transaction: Transaction, federation: Federation, spec: ModelSpec, previous: ModelSpec | None
    ) -> None:
        """Store a large ``spec`` as a difference, or else whole, with the earlier ones as differences.

        A node of an earlier release reads only specs that are whole in the metadata. An object whose
        transaction fails is reused by the next attempt, or expires.
        """
        name, nodes = federation.name, self._membership.list_nodes()
        is_reducible, is_large = is_upgraded(nodes), len(spec.content) > MAX_INLINE_SPEC_BYTES
        base = await transaction.read_record(get_catalog_base_key(name))
        may_extend = is_large and is_upgraded(nodes, 2)
        if (
            may_extend
            and previous is not None
            and await _extend_catalog(self._repository.store, transaction, name, spec, previous, base)
        ):
            return
        if base is not None:  # ``previous`` is that spec, or already a difference.
            transaction.delete_record(get_catalog_base_key(name))
            previous = None if base.digest == spec.digest else await self.get_spec(name, base.digest)
        whole_key = FederationKeys(name).get_spec_key(spec.digest)
        record_key = get_spec_record_key(name, spec.digest)
        await _delete_object(transaction, name, spec.digest)
        if is_reducible and is_large:
            with set_object_owner(get_deletion_key(federation.id).path):
                stored = await self._storage.store_parts([memoryview(spec.content)], retry_key="spec")
            transaction.include_operations(*build_commit(stored))
            transaction.put_record(record_key, SpecRecord(object_id=stored.object_id))
            transaction.delete_record(whole_key)
        else:
            await asyncio.to_thread(transaction.put_record, whole_key, spec)
            transaction.delete_record(record_key)
        if is_reducible and previous is not None:
            await _reduce_spec(transaction, name, previous, spec)

    async def reduce_earlier_specs(self) -> None:
        """Convert the specs that earlier releases stored whole."""
        for name in await self._repository.list_federation_names():
            prefix = FederationKeys(name).get_spec_key("").path
            for first_digit in "0123456789abcdef":  # All of them together can take gigabytes.
                for entry in (await self._repository.store.list_prefix(prefix + first_digit)).entries:
                    convert = partial(self._convert_spec, name=name, digest=entry.key.removeprefix(prefix))
                    await self._repository.run_transaction(convert)

    async def _convert_spec(self, transaction: Transaction, name: str, digest: str) -> None:
        federation = await transaction.find_federation(name)
        base = await transaction.read_record(get_catalog_base_key(name))
        if federation is not None and digest not in (federation.spec_digest, base and base.digest):
            current = await self.get_spec(name, federation.spec_digest)
            await _reduce_spec(transaction, name, await self._read_spec(name, digest), current)

    async def _read_spec(self, name: str, digest: str) -> ModelSpec:
        """A catalog change between two reads deletes what the first one named, so the reads start again."""
        keys, record_key = FederationKeys(name), get_spec_record_key(name, digest)
        whole_key, base_key = keys.get_spec_key(digest), get_catalog_base_key(name)
        paths = [whole_key.path, record_key.path, keys.federation.path, base_key.path]
        whole, entry, federation, base_entry = await self._repository.store.get_many(paths)
        if whole is not None:
            return await asyncio.to_thread(whole_key.decode_record, whole.value)
        if entry is None or federation is None:
            raise NotFoundError("spec_not_found", f"No spec has the digest {digest}.")
        record = record_key.decode_record(entry.value)
        if record.difference is not None:
            base = base_key.decode_record(base_entry.value) if base_entry else None
            source_digest = (
                base.digest if base else keys.federation.decode_record(federation.value).spec_digest
            )
            added_names = await self._read_added_names(name, base.difference.name_count) if base else []
            # A shared load could be waiting for this one, because an earlier spec can become current again.
            is_cached = (name, source_digest) in self._cache
            source = await (self.get_spec if is_cached else self._read_spec)(name, source_digest)
            return await asyncio.to_thread(record.difference.rebuild_spec, source, digest, added_names)
        try:
            stored = await self._storage.get_object(str(record.object_id))
            content = await self._storage.read_object(stored)
        except (NotFoundError, UnavailableError):
            if await self._repository.read_entry(record_key.path) == entry:
                raise
            return await self._read_spec(name, digest)
        return await asyncio.to_thread(ModelSpec.decode_stored, content)

    async def _read_added_names(self, name: str, first_row: int) -> list[str]:
        listing = await self._repository.store.list_prefix(get_added_names_prefix(name))
        values = {entry.key: entry.value for entry in listing.entries}

        def join_names() -> list[str]:
            names: list[str] = []
            while (key := get_added_names_key(name, first_row + len(names))).path in values:
                names += key.decode_record(values[key.path]).names
            return names

        return await asyncio.to_thread(join_names)


async def _extend_catalog(
    store: MetadataStore,
    transaction: Transaction,
    name: str,
    spec: ModelSpec,
    previous: ModelSpec,
    base: CatalogBase | None,
) -> bool:
    """Store ``spec`` as a difference and its new names. If no difference rebuilds it, write nothing.

    Only the first record of the names is part of ``transaction``. The others are committed before it, and no
    spec reads their rows until it commits. Its guards keep them from replacing the names of another change.
    """
    first_row = len(previous.class_names or ())
    names = (spec.class_names or ())[first_row:]
    if not (difference := await _find_difference(spec, previous, names)):
        return False
    writes = await asyncio.to_thread(_encode_added_names, name, first_row, names)
    for write in writes[1:]:
        if (revision := await store.commit(transaction.guards, [write])) is None:
            transaction.include_operations([KeyUnchanged(write.key, _UNREACHABLE_REVISION)], [])
            break
        transaction.include_operations([KeyUnchanged(write.key, revision)], [])
    transaction.include_operations([], writes[:1])
    if base is None:
        base_difference = await asyncio.to_thread(SpecDifference.from_spec, previous)
        base = CatalogBase(digest=previous.digest, difference=base_difference)
        transaction.put_record(get_catalog_base_key(name), base)
    if spec.digest != base.digest:
        transaction.put_record(get_spec_record_key(name, spec.digest), SpecRecord(difference=difference))
    return True


def _encode_added_names(name: str, first_row: int, names: tuple[str, ...]) -> list[Put]:
    """Divide ``names`` into records that each fit one transaction."""
    offsets = list(accumulate((len(json.dumps(item)) + 1 for item in names), initial=0))
    writes, start = [], 0
    while start < len(names):
        stop = bisect_right(offsets, offsets[start] + _MAX_ADDED_NAMES_BYTES) - 1
        key = get_added_names_key(name, first_row + start)
        writes.append(Put(key.path, key.encode_record(AddedNames(names=names[start:stop]))))
        start = stop
    return writes


async def _find_difference(
    spec: ModelSpec, source: ModelSpec, added_names: Sequence[str] = ()
) -> SpecDifference | None:
    """Return None if the difference fails to rebuild the same bytes."""
    difference = await asyncio.to_thread(SpecDifference.from_spec, spec)
    try:
        await asyncio.to_thread(difference.rebuild_spec, source, spec.digest, added_names)
    except IntegrityError as error:
        logger.warning("%s It stays whole", error.message)
        return None
    return difference


async def _reduce_spec(transaction: Transaction, name: str, spec: ModelSpec, current: ModelSpec) -> None:
    if (difference := await _find_difference(spec, current)) is None:
        return
    await _delete_object(transaction, name, spec.digest)
    transaction.delete_record(FederationKeys(name).get_spec_key(spec.digest))
    transaction.put_record(get_spec_record_key(name, spec.digest), SpecRecord(difference=difference))


async def _delete_object(transaction: Transaction, name: str, digest: str) -> None:
    record = await transaction.read_record(get_spec_record_key(name, digest))
    if record is not None and record.object_id is not None:
        transaction.include_operations(*build_deletion(record.object_id))
