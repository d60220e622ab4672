"""The replicated backend. See journal/design/etcd-failover.md.

The gateway sends a transaction to several voters when one is slow, so each must take effect at most once.
It therefore runs inside an outer transaction on a *slot*, a key that only this client writes: the first
attempt to arrive increments the slot's version and records the outcome there, and any other reads it.

``HISTORY_KEY`` identifies the sequence of commits. A restore omits it and a forced quorum deletes it, so a
client that is bound to it never combines its caches with another history. See journal/bugs/k49-stale-node.md.
"""

import asyncio
import base64
import json
import uuid
from collections.abc import Sequence
from contextlib import suppress
from itertools import pairwise
from typing import Any

from fedmerge.errors import UnavailableError
from fedmerge.metadata.checksums import append_checksum, verify_checksum
from fedmerge.metadata.etcd_gateway import EtcdGateway, EtcdRefusedError, EtcdUnavailableError
from fedmerge.metadata.etcd_watch import EtcdWatch
from fedmerge.metadata.paging import MAX_PAGE_KEY_COUNT, may_hold_large_records, split_into_pages
from fedmerge.metadata.store import (
    Changes,
    Delete,
    Entry,
    Guard,
    KeyUnchanged,
    Listing,
    MetadataStore,
    OutcomeUnknownError,
    Put,
    ValueEquals,
    Write,
    compute_prefix_end,
)

INTERNAL_PREFIX = "etcd-internal/"  # Keys that hold no record.

HISTORY_KEY = INTERNAL_PREFIX + "history"
_HISTORY_POLL_SECONDS = 0.5
_COMPACTED_GRPC_CODE = 11
_APPLIED, _REFUSED = b"applied", b"refused"


class EtcdStore(MetadataStore):
    def __init__(self, gateway: EtcdGateway) -> None:
        self._gateway = gateway
        self._idle_slots: list[tuple[str, int]] = []
        self._known_revision = 0  # The highest revision in any response.
        self._bound_history: bytes | None = None
        self._is_history_lost = asyncio.Event()
        self._watch = EtcdWatch(gateway, lambda: self.get(HISTORY_KEY))

    async def bind_to_history(self) -> None:
        while (entry := await self.get_confirmed(HISTORY_KEY)) is None:
            value = json.dumps({"id": uuid.uuid4().hex}).encode()
            await self.commit([KeyUnchanged(HISTORY_KEY, 0)], [Put(HISTORY_KEY, value)])
        self._bound_history = entry.value

    def get_history_id(self) -> str:
        return str(json.loads(self._bound_history)["id"]) if self._bound_history else super().get_history_id()

    async def wait_for_new_history(self) -> None:
        """The first node that starts after the recovery writes the new id."""
        await self._is_history_lost.wait()
        unbound_store = EtcdStore(self._gateway)
        while True:
            with suppress(UnavailableError):
                if await unbound_store.get_confirmed(HISTORY_KEY):
                    return
            await asyncio.sleep(_HISTORY_POLL_SECONDS)

    def _check_history(
        self, history_range: dict[str, Any] | None = None, has_regressed: bool = False
    ) -> None:
        if self._bound_history is None:
            return
        is_replaced = history_range is not None and self._bound_history not in (
            entry.value for entry in _decode_entries(history_range)
        )
        if is_replaced or has_regressed:
            self._is_history_lost.set()
        if self._is_history_lost.is_set():
            raise OutcomeUnknownError("The metadata store has lost commits. This node awaits its recovery.")

    async def get_many(self, keys: Sequence[str]) -> list[Entry | None]:
        return await self._read_keys(keys, is_confirmed=False)

    async def get_many_confirmed(self, keys: Sequence[str]) -> list[Entry | None]:
        return await self._read_keys(keys, is_confirmed=True)

    async def _read_keys(self, keys: Sequence[str], is_confirmed: bool) -> list[Entry | None]:
        if not keys:
            return []
        ranges, _ = await self._read_ranges([{"key": _encode_base64(key)} for key in keys], is_confirmed)
        return [next(iter(_decode_entries(response)), None) for response in ranges]

    async def _read_ranges(
        self, requests: Sequence[dict[str, Any]], is_confirmed: bool
    ) -> tuple[list[dict[str, Any]], int]:
        """Return the responses and their revision, which is at least any that was known before the call.

        After a process pause, etcd's ReadIndex can return stale data (etcd issue 20418). A transaction with
        a write goes through the log instead, and deleting an absent key creates no revision.
        """
        min_revision = self._known_revision
        operations = [*({"request_range": request} for request in requests), _encode_read(HISTORY_KEY)]
        if is_confirmed:
            operations.append(_encode_write(Delete(f"{INTERNAL_PREFIX}absent")))
        response = await self._gateway.call("/v3/kv/txn", {"success": operations})
        revision = self._record_revision(response)
        if revision < min_revision and not is_confirmed:
            return await self._read_ranges(requests, is_confirmed=True)
        *ranges, history_range = (
            item["response_range"] for item in response["responses"][: len(requests) + 1]
        )
        self._check_history(history_range, revision < min_revision)
        return ranges, revision

    def _record_revision(self, response: dict[str, Any]) -> int:
        revision = int(response["header"]["revision"])
        self._known_revision = max(self._known_revision, revision)
        return revision

    async def list_prefix(self, prefix: str, *, after_revision: int = 0) -> Listing:
        while True:
            try:
                return await self._read_pages(prefix, after_revision)
            except EtcdRefusedError as error:
                if error.grpc_code != _COMPACTED_GRPC_CODE:
                    raise

    async def read_changes(self, after_revision: int, min_revision: int = 0) -> Changes | None:
        self._check_history()
        return await self._watch.read_changes(after_revision, max(min_revision, self._known_revision))

    async def list_all(self, after_revision: int) -> Listing:
        while True:
            listing = await self.list_prefix("", after_revision=after_revision)
            try:
                index = await self._read_interval(
                    "\0", compute_prefix_end(""), 0, listing.revision, keys_only=True
                )
            except EtcdRefusedError as error:
                if error.grpc_code != _COMPACTED_GRPC_CODE:
                    raise
            else:
                written = {entry.key: entry for entry in listing.entries}
                return Listing(tuple(written.get(item.key, item) for item in index.entries), index.revision)

    async def _read_pages(self, prefix: str, after_revision: int) -> Listing:
        start, end = prefix or "\0", compute_prefix_end(prefix)
        if not may_hold_large_records(prefix):
            return await self._read_interval(start, end, after_revision)
        index = await self._read_interval(start, end, after_revision, keys_only=True)
        # Keys without values have no checksum. So they only divide the interval, all of which is read.
        keys = sorted(entry.key for entry in index.entries if entry.key.startswith(prefix))
        boundaries = [page[0] for page in split_into_pages(keys)][1:]
        entries: list[Entry] = []
        for page_start, page_end in pairwise([start, *boundaries, end]):
            entries += (
                await self._read_interval(page_start, page_end, after_revision, index.revision)
            ).entries
        return Listing(tuple(entries), index.revision)

    async def _read_interval(
        self, start: str, end: str, after_revision: int, revision: int = 0, keys_only: bool = False
    ) -> Listing:
        """To etcd, ``revision`` 0 means the current one."""
        entries: list[Entry] = []
        while True:
            request = {
                "key": _encode_base64(entries[-1].key + "\0" if entries else start),
                "range_end": _encode_base64(end),
                "limit": MAX_PAGE_KEY_COUNT,
                "keys_only": keys_only,
                "revision": revision,
                "min_mod_revision": after_revision + 1 if after_revision else 0,
            }
            (page,), current_revision = await self._read_ranges([request], is_confirmed=False)
            revision = revision or current_revision
            entries += _decode_entries(page)
            if not page.get("more"):
                return Listing(tuple(entries), revision)

    async def read_size_bytes(self) -> int:
        return int((await self._gateway.call("/v3/maintenance/status", {}))["dbSize"])

    async def _commit(self, guards: Sequence[Guard], writes: Sequence[Write]) -> int | None:
        # The slot is taken with the permit, so that queued commits create no slots.
        async with self._gateway.reserve_call() as call:
            self._check_history()
            min_revision = self._known_revision
            slot, version = self._idle_slots.pop() if self._idle_slots else (_create_slot_key(), 0)
            request = _encode_transaction(guards, writes, slot, version, self._bound_history)
            try:
                response = await call("/v3/kv/txn", request)
            except EtcdUnavailableError as error:
                if error.was_sent:
                    raise OutcomeUnknownError(error.message) from error
                raise
            revision = self._record_revision(response)
            self._check_history(has_regressed=revision < min_revision)
            if response.get("succeeded"):
                was_applied = response["responses"][0]["response_txn"].get("succeeded")
            else:
                slot_range, history_range = (item["response_range"] for item in response["responses"])
                self._check_history(history_range)
                outcome = _decode_outcome(slot_range, version)
                was_applied, revision = outcome.value == _APPLIED, outcome.revision
            # Only a slot with a known outcome is used again: a pending attempt could still write any other.
            self._idle_slots.append((slot, version + 1))
        return revision if was_applied else None

    async def close(self) -> None:
        self._watch.close()
        await self._gateway.close()


def _encode_base64(value: str | bytes) -> str:
    return base64.b64encode(value.encode() if isinstance(value, str) else value).decode()


def _decode_entries(response: dict[str, Any]) -> list[Entry]:
    # The gateway omits empty fields, and writes 64-bit integers as strings.
    entries = []
    for item in response.get("kvs", ()):
        key, stored = base64.b64decode(item["key"]).decode(), base64.b64decode(item.get("value", ""))
        entries.append(Entry(key, verify_checksum(key, stored), int(item["mod_revision"])))
    return entries


def _decode_outcome(slot_range: dict[str, Any], version: int) -> Entry:
    """Return the slot, if an earlier attempt of the transaction for ``version`` wrote it."""
    for item, entry in zip(slot_range.get("kvs", ()), _decode_entries(slot_range), strict=True):
        if int(item["version"]) == version + 1 and entry.value in (_APPLIED, _REFUSED):
            return entry
    raise OutcomeUnknownError("The metadata store has lost the outcome of an earlier transaction.")


def _encode_read(key: str) -> dict[str, Any]:
    return {"request_range": {"key": _encode_base64(key)}}


def _create_slot_key() -> str:
    return f"{INTERNAL_PREFIX}slots/{uuid.uuid4().hex}"


def _encode_transaction(
    guards: Sequence[Guard], writes: Sequence[Write], slot: str, version: int, history: bytes | None
) -> dict[str, Any]:
    transaction = {
        "compare": [_encode_guard(guard) for guard in guards],
        "success": [_encode_write(write) for write in (*writes, Put(slot, _APPLIED))],
        "failure": [_encode_write(Put(slot, _REFUSED))],
    }
    conditions = [{"key": _encode_base64(slot), "target": "VERSION", "result": "EQUAL", "version": version}]
    if history is not None:
        conditions.append(_encode_guard(ValueEquals(HISTORY_KEY, append_checksum(HISTORY_KEY, history))))
    return {
        "compare": conditions,
        "success": [{"request_txn": transaction}],
        "failure": [_encode_read(slot), _encode_read(HISTORY_KEY)],
    }


def _encode_guard(guard: Guard) -> dict[str, Any]:
    if isinstance(guard, KeyUnchanged):
        return {
            "key": _encode_base64(guard.key),
            "target": "MOD",
            "result": "EQUAL",
            "mod_revision": guard.revision,
        }
    if isinstance(guard, ValueEquals):
        return {
            "key": _encode_base64(guard.key),
            "target": "VALUE",
            "result": "EQUAL",
            "value": _encode_base64(guard.value),
        }
    return {
        "key": _encode_base64(guard.prefix),
        "range_end": _encode_base64(compute_prefix_end(guard.prefix)),
        "target": "MOD",
        "result": "LESS",
        "mod_revision": guard.revision + 1,
    }


def _encode_write(write: Write) -> dict[str, Any]:
    if isinstance(write, Put):
        value = append_checksum(write.key, write.value)
        return {"request_put": {"key": _encode_base64(write.key), "value": _encode_base64(value)}}
    return {"request_delete_range": {"key": _encode_base64(write.key)}}
